//! `shapeshift import`.

use std::path::PathBuf;

use crate::import::{CONFIG_FILE_NAME, ImportOptions, import_model};
use crate::run_config::RunOptions;

#[derive(clap::Args)]
pub struct Arguments {
    /// A Llama, Mistral or Qwen model: its name on Hugging Face, or its directory.
    model: String,
    /// The directory to create. Whoever can read it has the whole model.
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    #[command(flatten)]
    import: ImportOptions,
    #[command(flatten)]
    run: RunOptions,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { model, output, import, run } = arguments;
    anyhow::ensure!(!output.exists(), "--output {} exists", output.display());
    let config = import_model(&model, &import, &run, None, run.build_initial_config(true)?, &output)?;
    let (stage_count, output) = (config.model.stage_count, output.display());
    println!("Wrote {stage_count} stages to {output}. To start a run from them:");
    println!("  shapeshift prepare --tokenizer {output} ...");
    println!("  shapeshift init --config {output}/{CONFIG_FILE_NAME} ...");
    println!("  shapeshift node --import {output} ...    (on at least one first voter)");
    Ok(())
}
