//! Creates a local cluster's run, or reopens it, with the code of `init` and `invite`.

use std::fs::File;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use shapeshift_audit::Pipeline;
use shapeshift_data::Dataset;
use shapeshift_network::format_emulated_address;
use shapeshift_node::write_json;
use shapeshift_protocol::RunConfig;
use shapeshift_protocol::genesis::Contact;
use shapeshift_protocol::ledger::admission::MINIMUM_VOTER_COUNT;
use shapeshift_testbed::cluster::{
    Cluster, ClusterDirectory, ClusterOutputs, DEFAULT_DATA_DIRECTORY, FORMAT_VERSION, MAX_NODE_COUNT, Manifest,
    NodeRecord, choose_loopback_address, count_nodes, has_emulated_links, list_free_ports,
};
use shapeshift_testbed::scenario::{Scenario, UniformLink};

use super::host::{CommandLineHost, ensure_identity};
use crate::address::parse_listen_address;
use crate::corpus::CorpusOptions;
use crate::data_directory::{check_unused_directory, lock_directory};
use crate::device::DeviceOption;
use crate::founder::{Founders, read_genesis};
use crate::import::{ImportOptions, check_dataset_tokenizer, compare_imported_model, import_model, write_stages};
use crate::progress::print_line;
use crate::run_config::{RunOptions, list_differences, read_toml};

/// More steps than a fast machine computes within the time limit of a demonstration, which spans three rotations.
const DEMONSTRATION_STEP_COUNT: u64 = 2000;

#[derive(clap::Args)]
pub struct ClusterOptions {
    /// All state, with one subdirectory per node. A run that it already holds is resumed.
    #[arg(long, value_name = "DIR", default_value = DEFAULT_DATA_DIRECTORY)]
    pub data_dir: PathBuf,
    #[command(flatten)]
    pub run: RunOptions,
    #[command(flatten)]
    corpus: CorpusOptions,
    /// Start from a Llama, Mistral or Qwen model: its name on Hugging Face, or its directory. It is only served unless
    /// --steps is given.
    #[arg(long, value_name = "MODEL")]
    import: Option<String>,
    #[command(flatten)]
    import_options: ImportOptions,
    /// A TOML file with replicas per stage, link classes, regions, compute and disk speeds, churn and faults.
    #[arg(long, value_name = "FILE")]
    scenario: Option<PathBuf>,
    /// Uniform emulated links, such as 100mbit,80ms. [default: unshaped]
    #[arg(long, value_name = "RATE,RTT")]
    link: Option<UniformLink>,
    /// Fixes the initial weights and the data order, never transforms or keys. [default: random]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Serve the API and the dashboard. DIR/api-key then holds a key.
    #[arg(long, value_name = "ADDR", value_parser = parse_listen_address)]
    pub http: Option<SocketAddr>,
    /// A small public model with the run's tokenizer that drafts the first node's answers: its name on Hugging Face, or
    /// its directory.
    #[arg(long, value_name = "MODEL")]
    draft_model: Option<String>,
    /// Write the run's losses, learning rates and gradient norms to this directory, for TensorBoard.
    #[arg(long, value_name = "DIR")]
    tensorboard: Option<PathBuf>,
    #[command(flatten)]
    device: DeviceOption,
    /// A model to serve without training, with its configuration.
    #[arg(skip)]
    trained_model: Option<Box<(RunConfig, Pipeline)>>,
}

impl ClusterOptions {
    /// Returns the options of a cluster that only serves and rotates `stages`.
    pub fn from_trained_model(
        data_dir: PathBuf,
        corpus: CorpusOptions,
        config: RunConfig,
        stages: Pipeline,
        link: Option<UniformLink>,
    ) -> Self {
        let (run, import, scenario, seed, http, tensorboard, device) = Default::default();
        let (import_options, trained_model) =
            (ImportOptions { context_length: None }, Some(Box::new((config, stages))));
        Self {
            data_dir,
            run,
            corpus,
            import,
            import_options,
            scenario,
            link,
            seed,
            http,
            draft_model: None,
            tensorboard,
            device,
            trained_model,
        }
    }

    /// Whether no option says what to train for how long.
    pub fn is_demonstration(&self) -> bool {
        self.import.is_none()
            && self.trained_model.is_none()
            && self.run.steps.is_none()
            && self.run.config.is_none()
            && self.scenario.is_none()
            && !self.corpus.is_specified()
    }

    /// An imported model brings its own tokenizer.
    fn get_corpus(&self, directory: &ClusterDirectory) -> CorpusOptions {
        let path = directory.get_import_path().join("tokenizer.json");
        self.corpus.with_default_tokenizer(path.exists().then_some(path))
    }

    fn apply_scenario(&self, mut config: RunConfig, scenario: &Scenario) -> anyhow::Result<RunConfig> {
        if self.run.replicas.is_none() {
            scenario.set_replica_counts(&mut config)?;
        }
        scenario.allow_pinned_draw(&mut config).context("invalid --scenario")?;
        let node_count = count_nodes(&config);
        ensure!(node_count <= MAX_NODE_COUNT, "stages and replicas give {node_count} nodes, above {MAX_NODE_COUNT}");
        scenario.validate(config.model.stage_count, node_count).context("invalid --scenario")?;
        scenario.check_gpu_emulation().context("invalid --scenario")?;
        Ok(config)
    }
}

/// Creates or reopens the cluster. An error in the options leaves the directory as it was.
pub fn open_cluster(options: &ClusterOptions) -> anyhow::Result<Cluster> {
    let scenario: Option<Scenario> =
        options.scenario.as_deref().map(|path| read_toml("--scenario", path)).transpose()?;
    let scenario = scenario.unwrap_or_default().with_link(options.link)?;
    let directory = ClusterDirectory(std::path::absolute(&options.data_dir)?);
    if !directory.get_manifest_path().exists() {
        options.apply_scenario(options.run.build_initial_config(options.import.is_some())?, &scenario)?;
        if !directory.get_lock_path().exists() {
            check_unused_directory(&directory.0, "a local cluster's directory")?;
        }
    }
    let device = options.device.check_selection()?.unwrap_or_default();
    let is_new_directory = !directory.0.exists();
    let directory_lock = lock_directory(&directory.0)?;
    let lock_path = directory.get_lock_path();
    let supervisor_lock = File::create(&lock_path).and_then(|file| file.lock().map(|()| file));
    let supervisor_lock = supervisor_lock.with_context(|| format!("cannot lock {}", lock_path.display()))?;
    if directory.get_manifest_path().exists() {
        check_resumption(&directory, options, &scenario)?;
    } else {
        let has_state = directory.get_node_directory(0).get_state_path().exists();
        ensure!(!has_state, "{} is missing, but the nodes hold state", directory.get_manifest_path().display());
        create_run(&directory, options, &scenario).inspect_err(|_| {
            let _ = remove_incomplete_run(&directory).and_then(|()| std::fs::remove_file(&lock_path));
            let _ = is_new_directory.then(|| std::fs::remove_dir(&directory.0));
        })?;
    }
    let genesis = read_genesis(&directory.get_genesis_path())?;
    let host = Box::new(CommandLineHost {
        directory: directory.0.clone(),
        founders: Founders::open(&directory.0)?,
        vetted_signer: None,
    });
    let tensorboard_directory = options.tensorboard.as_ref().map(std::path::absolute).transpose()?;
    let draft_model_directory = options.draft_model.as_deref().map(crate::import::resolve_draft_model).transpose()?;
    let outputs = ClusterOutputs { http: options.http, tensorboard_directory, draft_model_directory };
    Cluster::open(directory, [supervisor_lock, directory_lock], genesis, scenario, outputs, device, host)
}

/// Deletes what an interrupted or failed creation left. No node has run in such a directory.
fn remove_incomplete_run(directory: &ClusterDirectory) -> std::io::Result<()> {
    let voter_paths = (0..MINIMUM_VOTER_COUNT).map(|index| directory.get_node_directory(index).0);
    let paths =
        voter_paths.chain([directory.get_dataset_path(), directory.get_import_path(), directory.0.join("founders")]);
    paths.filter(|path| path.exists()).try_for_each(std::fs::remove_dir_all)?;
    [directory.get_genesis_path()].into_iter().filter(|path| path.exists()).try_for_each(std::fs::remove_file)
}

fn create_run(directory: &ClusterDirectory, options: &ClusterOptions, scenario: &Scenario) -> anyhow::Result<()> {
    remove_incomplete_run(directory).with_context(|| format!("cannot clear {}", directory.0.display()))?;
    let mut config = options.apply_scenario(options.run.build_initial_config(options.import.is_some())?, scenario)?;
    if let Some((trained_config, stages)) = options.trained_model.as_deref() {
        config = trained_config.clone();
        config.training.steps = 0;
        // A coalition's identities could take turns, so the audit admits them all at once.
        config.placement.max_open_members_per_stage = MAX_NODE_COUNT;
        config.imported_digests = write_stages(stages, &directory.get_import_path())?;
    } else if let Some(source) = &options.import {
        print_line(&format!("Importing {source}"));
        config = import_model(
            source,
            &options.import_options,
            &options.run,
            options.seed,
            config,
            &directory.get_import_path(),
        )?;
    } else {
        ensure!(options.import_options.context_length.is_none(), "--context-length requires --import");
        ensure!(
            config.imported_digests.is_empty(),
            "--config has imported_digests, but `local` takes a model from --import"
        );
    }
    let dataset =
        options.get_corpus(directory).prepare_for_run(&options.run, &mut config, &directory.get_dataset_path())?;
    check_dataset_tokenizer(&config, &dataset.get_tokenizer(), None)?;
    if options.trained_model.is_none() {
        options.run.derive_defaults(&mut config)?;
    }
    let node_count = count_nodes(&config);
    let (host, first_port) = choose_loopback_address();
    let create_record = |(index, port)| NodeRecord {
        port,
        is_vetted: true,
        profile_index: index,
        has_departed: false,
        recording_byte_limit: None,
    };
    let nodes: Vec<_> = list_free_ports(host, first_port).take(node_count).enumerate().map(create_record).collect();
    ensure!(nodes.len() == node_count, "{host} has {} free UDP ports, but {node_count} are needed", nodes.len());
    let is_demonstration = options.is_demonstration();
    if is_demonstration {
        config.training.steps = DEMONSTRATION_STEP_COUNT;
    }
    let manifest = Manifest { format_version: FORMAT_VERSION, is_demonstration, seed: options.seed, host, nodes };

    let create_voter = |node_index| {
        let address = manifest.get_address(node_index);
        let address =
            if scenario.has_emulated_links() { format_emulated_address(address) } else { address.to_string() };
        Ok(Contact {
            public_key: ensure_identity(&directory.get_node_directory(node_index))?,
            addresses: vec![address],
        })
    };
    let voters = (0..MINIMUM_VOTER_COUNT).map(create_voter).collect::<anyhow::Result<_>>()?;
    let genesis = Founders::create(&directory.0)?.create_genesis(config, voters, get_digest(&dataset)?)?;
    write_json(&directory.get_genesis_path(), &genesis)?;
    directory.write_manifest(&manifest)
}

fn get_digest(dataset: &Dataset) -> anyhow::Result<[u8; 32]> {
    Ok(dataset.get_manifest().context("the dataset has no manifest")?.get_digest())
}

/// Refuses options that contradict the stored run. Omitted options keep their stored values. The step count and the
/// rotation interval may differ, because founders can change them.
fn check_resumption(directory: &ClusterDirectory, options: &ClusterOptions, scenario: &Scenario) -> anyhow::Result<()> {
    let (manifest, genesis) = (directory.read_manifest()?, read_genesis(&directory.get_genesis_path())?);
    let is_imported = !genesis.config.imported_digests.is_empty();
    let config = if is_imported {
        options.run.override_imported_config(&genesis, options.import_options.context_length)?
    } else {
        options.run.override_config(genesis.config.clone())?
    };
    let mut config = options.apply_scenario(config, scenario)?;
    ensure!(
        !scenario.emulate_gpus,
        "emulate_gpus needs a new --data-dir, because its noise would destroy the stored model"
    );
    let mut differences = Vec::new();
    let stored_dataset = Dataset::open(&directory.get_dataset_path())?;
    // The import's directory may have been deleted, but the dataset has a copy of its tokenizer.
    let tokenizer_path = directory.get_dataset_path().join("tokenizer.json");
    let tokenizer_path = (is_imported && tokenizer_path.exists()).then_some(tokenizer_path);
    let corpus = options.get_corpus(directory).with_default_tokenizer(tokenizer_path);
    if options.corpus.is_specified() && !corpus.matches_dataset(&directory.get_dataset_path())? {
        differences.push("the tokens differ from those of --corpus and --validation-corpus".to_owned());
    }
    match &options.import {
        Some(source) if is_imported => {
            differences.extend(compare_imported_model(source, &genesis.config, &directory.get_import_path())?);
        }
        Some(_) => differences.push("the initial weights were random, not those of --import".to_owned()),
        None => {}
    }
    let vocabulary_size = stored_dataset.get_tokenizer().get_vocabulary_size();
    config.model.vocabulary_size = config.model.vocabulary_size.max(vocabulary_size);
    config.training.steps = genesis.config.training.steps;
    config.rotation.interval = genesis.config.rotation.interval;
    differences.extend(list_differences(&genesis.config, &config)?);
    if let Some(seed) = options.seed.filter(|seed| manifest.seed != Some(*seed)) {
        let stored_seed = manifest.seed.map_or("random".to_owned(), |seed| seed.to_string());
        differences.push(format!("--seed is {stored_seed}, not {seed}"));
    }
    if scenario.has_emulated_links() && !has_emulated_links(&genesis) {
        differences
            .push("links are not emulated, so --link and a scenario's links and partitions are unavailable".into());
    }
    if !differences.is_empty() {
        let (path, differences) = (directory.0.display(), differences.join("; "));
        bail!("cannot resume the run in {path}, where {differences}. Use another --data-dir for a new run");
    }
    Ok(())
}
