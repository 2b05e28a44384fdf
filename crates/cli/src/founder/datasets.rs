//! Checks the datasets that a proposal names, and gives them to a member of stage 0.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, ensure};
use shapeshift_data::{Dataset, DatasetManifest, HuggingFaceTokenizer};
use shapeshift_node::locate_dataset;
use shapeshift_protocol::genesis::Genesis;
use shapeshift_protocol::ledger::amendments::{Mixture, ScheduledChange};
use shapeshift_protocol::ledger::serving::ServingConfig;
use shapeshift_protocol::version::Digest;

use crate::corpus::{fit_config_to_dataset, warn_of_split_conversations};

pub const CHAT_TEMPLATE_SETTING: &str = "serving.chat_template";
/// The sum of a mixture's weights in the ledger.
const WEIGHT_SCALE: f64 = 1e9;

/// The value of `DIR[=WEIGHT]`.
#[derive(Clone)]
pub struct WeightedDataset {
    directory: PathBuf,
    weight: Option<f64>,
}

impl FromStr for WeightedDataset {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let Some((directory, weight)) = text.rsplit_once('=').filter(|_| !Path::new(text).is_dir()) else {
            return Ok(Self { directory: text.into(), weight: None });
        };
        let weight = weight.parse().ok().filter(|weight| (1e-30..=1e30).contains(weight));
        Ok(Self { directory: directory.into(), weight: Some(weight.context("expected a positive number as WEIGHT")?) })
    }
}

/// `first_directory` has the manifest of the genesis's dataset. Unless `is_uploaded`, it receives each of the other
/// `datasets` as a subdirectory. The change also sets the chat template of their conversations.
pub fn install_mixture(
    genesis: &Genesis,
    datasets: &[WeightedDataset],
    first_directory: &Path,
    is_uploaded: bool,
) -> anyhow::Result<ScheduledChange> {
    let has_weights = datasets.iter().all(|dataset| dataset.weight.is_some());
    ensure!(has_weights || datasets.len() == 1, "each dataset of a mixture needs a weight, as in web=0.8 code=0.2");
    let first =
        DatasetManifest::read(first_directory).ok().filter(|first| first.get_digest() == genesis.dataset_digest);
    let first = first.with_context(|| {
        format!("--first-dataset {} does not hold the manifest of the genesis's dataset", first_directory.display())
    })?;
    let (first_tokenizer, first_template) = split_chat_template(&first);
    let total_weight: f64 = datasets.iter().map(|dataset| dataset.weight.unwrap_or(1.0)).sum();
    let (mut mixture, mut new_datasets) = (Mixture(Vec::new()), Vec::new());
    let mut templates = BTreeSet::new();
    for WeightedDataset { directory, weight } in datasets {
        let name = directory.display().to_string();
        let manifest = DatasetManifest::read(directory)
            .with_context(|| format!("{name} is not an output of `shapeshift prepare`"))?;
        let (tokenizer, template) = split_chat_template(&manifest);
        ensure!(
            tokenizer == first_tokenizer && (template.is_some() || first_template.is_none()),
            "the tokenizer of {name} differs from the run's; prepare it with --tokenizer {}",
            first_directory.display()
        );
        templates.extend((manifest.has_conversations() || template != first_template).then_some(template));
        fit_config_to_dataset(&mut genesis.config.clone(), &manifest, &name)?;
        warn_of_split_conversations(&genesis.config, &manifest, directory);
        let digest = Digest(manifest.get_digest());
        if digest.0 != genesis.dataset_digest && !is_uploaded {
            new_datasets.push((manifest, directory, digest));
        }
        mixture.0.push((digest, (weight.unwrap_or(1.0) / total_weight * WEIGHT_SCALE).round() as u32));
    }
    mixture.validate()?;
    ensure!(templates.len() <= 1, "the datasets of a mixture must be prepared with the same --chat-template");
    // Only the ledger knows the template at the change's first step, so the change always sets it. Without the setting,
    // the API takes the dataset's own, which may exceed the setting's limit.
    let fits_setting = |text: &String| text.len() <= ServingConfig::MAX_CHAT_TEMPLATE_BYTES;
    let format_setting = |template: Option<String>| match template {
        Some(text) if fits_setting(&text) || Some(&text) != first_template.as_ref() => text,
        _ => "none".to_owned(),
    };
    let settings = templates.pop_first().map(|template| (CHAT_TEMPLATE_SETTING.to_owned(), format_setting(template)));
    for (manifest, directory, digest) in new_datasets {
        link_dataset(&manifest, directory, &locate_dataset(first_directory, genesis.dataset_digest, digest))?;
    }
    Ok(ScheduledChange { first_step: None, settings: settings.into_iter().collect(), mixture: Some(mixture) })
}

/// Returns the tokenizer of `manifest` without its chat template, and that template.
fn split_chat_template(manifest: &DatasetManifest) -> (Option<HuggingFaceTokenizer>, Option<String>) {
    let mut tokenizer = manifest.tokenizer.clone();
    let template = tokenizer.as_mut().and_then(|tokenizer| tokenizer.config.chat_template.take());
    (tokenizer, template)
}

fn link_dataset(manifest: &DatasetManifest, directory: &Path, destination: &Path) -> anyhow::Result<()> {
    Dataset::open(directory)?;
    manifest.link_files(directory, destination)?;
    eprintln!(
        "The dataset is in {}. A member of stage 0 must find that subdirectory in its --dataset or --dataset-url.",
        destination.display()
    );
    Ok(())
}
