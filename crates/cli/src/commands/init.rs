//! `shapeshift init`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use shapeshift_data::{DatasetManifest, Tokenizer};
use shapeshift_network::is_relay_url;
use shapeshift_protocol::genesis::{Contact, Genesis, GenesisContents};
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::ledger::metering::format_unix_time;

use crate::address::parse_relay_url;
use crate::corpus::{fit_config_to_dataset, print_dataset_use, warn_of_split_conversations};
use crate::founder::{DEFAULT_VALIDITY, compute_expiry_time, create_genesis, parse_contact};
use crate::import::check_dataset_tokenizer;
use crate::run_config::RunOptions;

#[derive(clap::Args)]
pub struct Arguments {
    /// A founder's public key. Give at least three.
    #[arg(long = "founder", value_name = "PUBLIC_KEY", required = true)]
    founders: Vec<PublicKey>,
    /// A first voter's public key and its addresses, separated by commas. Give at least three.
    #[arg(long = "voter", value_name = "PUBLIC_KEY@HOST:PORT", required = true, value_parser = parse_contact)]
    voters: Vec<Contact>,
    /// The collective's relay, such as http://relay.example.org:3340. Every node then uses it to traverse NAT.
    #[arg(long, value_name = "URL", value_parser = parse_relay_url)]
    relay: Option<String>,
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
    let Arguments { founders, mut voters, relay, dataset, output, run } = arguments;
    ensure!(!output.exists(), "{} exists; a new genesis would be a different run", output.display());
    for key in founders.iter().chain(voters.iter().map(|voter| &voter.public_key)) {
        ensure!(key.is_in_prime_order_subgroup(), "public key {key} is mistyped; compare it with `keygen --show FILE`");
    }
    let manifest = DatasetManifest::read(&dataset).context("--dataset is not an output of `shapeshift prepare`")?;
    if let Some(relay) = relay {
        // Invitations copy the voters' addresses, and a node's default relay is the first one among them.
        for voter in voters.iter_mut().filter(|voter| !voter.addresses.contains(&relay)) {
            voter.addresses.push(relay.clone());
        }
    }
    let mut config = run.build_config()?;
    // An unset value means stage 1 in stored runs, so the genesis states the default explicitly.
    config.placement.unguarded_stages.get_or_insert_default();
    fit_config_to_dataset(&mut config, &manifest, "--dataset")?;
    if !config.imported_digests.is_empty() || config.model.document_separator.is_some() {
        let tokenizer = Tokenizer::load_from_dataset(&dataset, &manifest)?;
        check_dataset_tokenizer(&config, &tokenizer, run.config.as_deref().and_then(Path::parent))?;
        run.resolve_document_separator(&mut config, &tokenizer)?;
        warn_of_split_conversations(&config, &manifest, &dataset);
    }
    run.derive_defaults(&mut config)?;
    let start_deadline = compute_expiry_time(humantime::parse_duration(DEFAULT_VALIDITY)?);
    let contents = GenesisContents::clone(&*create_genesis(config, founders, voters, manifest.get_digest())?);
    let genesis = Genesis::with_start_deadline(contents, Some(start_deadline));
    shapeshift_node::write_json(&output, &genesis)?;
    let (placement, stage_count) = (&genesis.config.placement, genesis.config.model.stage_count);
    let count_volunteers =
        |index| placement.get_formation_size(index).saturating_sub(if index == 0 { genesis.voters.len() } else { 0 });
    println!("Wrote {} for run {}.", output.display(), hex::encode(genesis.get_run_id()));
    println!(
        "Training starts once the {} voters and {} vetted volunteers have joined.",
        genesis.voters.len(),
        (0..stage_count).map(count_volunteers).sum::<usize>()
    );
    println!("The voters must first start by {}.", format_unix_time(start_deadline));
    if placement.guards_every_stage(stage_count) {
        println!("placement.unguarded_stages is [], so the run will never admit open volunteers.");
    }
    print_dataset_use(&genesis.config, &manifest);
    if !genesis.voters.iter().flat_map(|voter| &voter.addresses).any(|address| is_relay_url(address)) {
        eprintln!(
            "warning: without --relay, volunteers behind NAT are reachable only if all nodes pass one `node --relay URL`"
        );
    }
    Ok(())
}
