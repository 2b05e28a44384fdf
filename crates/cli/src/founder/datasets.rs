//! Checks the dataset that a proposal names, and gives it to a member of stage 0.

use std::path::Path;

use anyhow::{Context, ensure};
use shapeshift_data::{Dataset, DatasetManifest};
use shapeshift_node::{create_private_directory, locate_dataset};
use shapeshift_protocol::genesis::Genesis;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::version::Digest;

use crate::corpus::fit_config_to_dataset;

/// `first_directory` has the manifest of the genesis's dataset, and receives the one in `directory` as a subdirectory.
pub fn create_dataset_action(
    genesis: &Genesis,
    directory: &Path,
    first_directory: &Path,
) -> anyhow::Result<FounderAction> {
    let manifest = DatasetManifest::read(directory).context("DIR is not an output of `shapeshift prepare`")?;
    let first =
        DatasetManifest::read(first_directory).ok().filter(|first| first.get_digest() == genesis.dataset_digest);
    let first = first.with_context(|| {
        format!("--first-dataset {} does not hold the manifest of the genesis's dataset", first_directory.display())
    })?;
    ensure!(manifest.tokenizer == first.tokenizer, "the tokenizer of {} differs from the run's", directory.display());
    fit_config_to_dataset(&mut genesis.config.clone(), &manifest, "the new dataset")?;
    Dataset::open(directory)?;
    let digest = Digest(manifest.get_digest());
    let destination = locate_dataset(first_directory, genesis.dataset_digest, digest);
    create_private_directory(&destination)?;
    for file in manifest.find_missing_files(&destination) {
        let (source_path, path) = (directory.join(&file.name), destination.join(&file.name));
        let _ = std::fs::remove_file(&path);
        let result = std::fs::hard_link(&source_path, &path).or_else(|_| std::fs::copy(&source_path, &path).map(drop));
        result.with_context(|| format!("cannot write {}", path.display()))?;
    }
    manifest.write(&destination)?;
    eprintln!(
        "The dataset is in {}. A member of stage 0 must find that subdirectory in its --dataset or --dataset-url.",
        destination.display()
    );
    Ok(FounderAction::SetDataset(digest))
}
