//! `shapeshift keygen`.

use std::path::PathBuf;

use crate::founder::{create_key, read_key};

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
    println!("{}", key.get_public_key());
    Ok(())
}
