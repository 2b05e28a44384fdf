//! The `--report` option, and the writing of output files.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::Serialize;

use crate::founder::{read_genesis, read_key};

#[derive(Clone, clap::Args)]
pub struct ReportOptions {
    /// Write the JSON report to FILE at the end.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

impl ReportOptions {
    /// Fails before training, not after it, if the report's directory is missing. `data_directory` need not exist.
    pub fn check_path(&self, data_directory: Option<&Path>) -> anyhow::Result<()> {
        let Some(path) = &self.report else { return Ok(()) };
        ensure!(!path.is_dir(), "--report {} is a directory", path.display());
        let is_irreplaceable = path.is_file() && (read_key(path).is_ok() || read_genesis(path).is_ok());
        ensure!(!is_irreplaceable, "--report {} exists and is not a report, but a key or a genesis", path.display());
        let absolute_path = std::path::absolute(path)?;
        let parent = absolute_path.parent().unwrap_or(&absolute_path);
        let is_created_later = data_directory.is_some_and(|directory| directory.starts_with(parent));
        ensure!(parent.is_dir() || is_created_later, "--report {}: no directory {}", path.display(), parent.display());
        Ok(())
    }

    /// Writes `report` if a file was requested. A regular file appears atomically.
    pub fn write_report(&self, report: &impl Serialize) -> anyhow::Result<()> {
        let Some(path) = &self.report else { return Ok(()) };
        let text = serde_json::to_string_pretty(report)? + "\n";
        write_output_file(path, text.as_bytes()).context("cannot write --report")
    }
}

/// Replaces a regular file atomically. A device, a pipe or a symbolic link is written in place.
pub fn write_output_file(path: &Path, contents: &[u8]) -> anyhow::Result<()> {
    if path.symlink_metadata().is_ok_and(|metadata| !metadata.is_file()) {
        return std::fs::write(path, contents).with_context(|| format!("cannot write {}", path.display()));
    }
    Ok(shapeshift_node::write_private_file(path, contents)?)
}
