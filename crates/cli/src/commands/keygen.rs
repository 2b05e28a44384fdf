//! `shapeshift keygen`.

use std::io::IsTerminal;
use std::path::PathBuf;

use crate::founder::{create_key, read_key};

/// On a terminal, the public key ends with a checksum, by which every command refuses a mistyped key. A pipe or a file gets
/// the 64 digits that `status` and the genesis have.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Arguments {
    /// Write a new secret key to this file, which must not exist, and print its public key.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Print the public key of this key file.
    #[arg(long, value_name = "FILE")]
    show: Option<PathBuf>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let key = match arguments.output {
        Some(path) => create_key(&path)?,
        None => read_key(&arguments.show.unwrap_or_default())?,
    };
    let public_key = key.get_public_key();
    if std::io::stdout().is_terminal() {
        println!("{}", public_key.to_checksummed_string());
    } else {
        println!("{public_key}");
        eprintln!(
            "For anyone who types this key, pass it on with its checksum: {}",
            public_key.to_checksummed_string()
        );
    }
    Ok(())
}
