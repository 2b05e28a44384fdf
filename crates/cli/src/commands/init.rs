//! `shapeshift init`.

use std::path::PathBuf;

use anyhow::ensure;
use shapeshift_data::DatasetManifest;
use shapeshift_protocol::genesis::Contact;
use shapeshift_protocol::identity::PublicKey;

use crate::founder::{create_genesis, parse_contact};
use crate::run_config::RunOptions;

#[derive(clap::Args)]
pub struct Arguments {
    /// A founder's public key. Give at least three.
    #[arg(long = "founder", value_name = "PUBLIC_KEY", required = true)]
    founders: Vec<PublicKey>,
    /// A first voter's public key and its addresses, separated by commas. Give at least three.
    #[arg(long = "voter", value_name = "PUBLIC_KEY@HOST:PORT", required = true, value_parser = parse_contact)]
    voters: Vec<Contact>,
    /// The output directory of `shapeshift prepare`.
    #[arg(long, value_name = "DIR")]
    dataset: PathBuf,
    /// The genesis file to create.
    #[arg(long, value_name = "FILE", default_value = "genesis.json")]
    output: PathBuf,
    #[command(flatten)]
    run: RunOptions,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { founders, voters, dataset, output, run } = arguments;
    ensure!(!output.exists(), "{} exists; a new genesis would be a different run", output.display());
    let manifest = DatasetManifest::read(&dataset)?;
    let mut config = run.build_config()?;
    config.model.vocabulary_size = config.model.vocabulary_size.max(manifest.vocabulary_size);
    let genesis = create_genesis(config, founders, voters, manifest.get_digest())?;
    shapeshift_node::write_json(&output, &genesis)?;
    let (placement, stage_count) = (&genesis.config.placement, genesis.config.model.stage_count);
    let count_members = |is_guarded| -> usize {
        let stages = (0..stage_count).filter(|index| placement.is_guarded(*index, stage_count) == is_guarded);
        stages
            .map(|index| {
                placement.get_formation_size(index).saturating_sub(if index == 0 { genesis.voters.len() } else { 0 })
            })
            .sum()
    };
    println!("Wrote {} for run {}.", output.display(), hex::encode(genesis.get_run_id()));
    println!(
        "Training starts once the {} voters, {} vetted volunteers and {} other volunteers have joined.",
        genesis.voters.len(),
        count_members(true),
        count_members(false)
    );
    Ok(())
}
