//! `shapeshift export-stage`: writes a node's own saved stage.

use std::fs::File;
use std::io::{BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::ensure;
use shapeshift_node::control::ControlClient;
use shapeshift_node::{NodeDirectory, NodeError, StoppedNode};

use crate::data_directory::lock_directory;
use crate::founder::read_key;
use crate::progress::print_line;
use crate::report::write_output_file;
use crate::runtime::block_on;
use crate::target::is_node_directory;

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of one node, running or stopped.
    #[arg(long, value_name = "NODE_DIR")]
    data_dir: PathBuf,
    /// The safetensors file to write. Its metadata holds the step and the epoch. Only an earlier export is replaced.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let directory = NodeDirectory(arguments.data_dir);
    ensure!(
        is_node_directory(&directory.0),
        "--data-dir {} is not a node's directory; those of a local cluster are DIR/node-NNN",
        directory.0.display()
    );
    let output = &arguments.output;
    let has_contents = output.metadata().is_ok_and(|metadata| metadata.is_file() && metadata.len() > 0);
    ensure!(
        !has_contents || is_stage_export(output).unwrap_or(false),
        "--output {} exists and is not an exported stage",
        output.display()
    );
    let (position, bytes) = match block_on(async { Ok(ControlClient::export_stage(&directory.0).await) })? {
        Err(NodeError::NotRunning { .. }) => {
            let _lock = lock_directory(&directory.0)?;
            let node = StoppedNode::read(&directory)?.ok_or_else(|| NodeError::NoSavedStage(directory.0.clone()))?;
            node.export_stage(&read_key(&directory.get_key_path())?.get_public_key())?
        }
        result => result?,
    };
    write_output_file(&arguments.output, &bytes)?;
    print_line(&format!("Wrote step {} of epoch {} to {}", position.step, position.epoch, arguments.output.display()));
    Ok(())
}

/// Returns whether `path` is a safetensors file whose metadata has a step and an epoch. The files of nodes and
/// imports have the same format, so their names exclude them.
fn is_stage_export(path: &Path) -> std::io::Result<bool> {
    let (mut file, mut header_length) = (BufReader::new(File::open(path)?), [0; 8]);
    file.read_exact(&mut header_length)?;
    let header: serde_json::Value = serde_json::from_reader(file.take(u64::from_le_bytes(header_length)))?;
    let metadata = &header["__metadata__"];
    let path = path.canonicalize()?;
    let name = path.file_stem().unwrap_or_default().to_string_lossy();
    let is_number = |text: &str| text.parse::<u64>().is_ok();
    let is_reserved = match Vec::from_iter(name.split('-'))[..] {
        [.., "stage", step, epoch, digest] => is_number(step) && is_number(epoch) && hex::decode(digest).is_ok(),
        ["stage", stage_index] => is_number(stage_index) && metadata["step"] == "0" && metadata["epoch"] == "0",
        _ => false,
    };
    Ok(!is_reserved && ["format_version", "step", "epoch"].iter().all(|key| metadata.get(key).is_some()))
}
