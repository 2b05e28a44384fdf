//! `shapeshift node`: runs one volunteer's node.

use std::collections::BTreeSet;
use std::fs::File;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use shapeshift_node::{NodeDirectory, NodeSettings, StartOptions, validate_applicant_name, write_json};
use shapeshift_platform::process::Restarter;
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::ledger::admission::InvitationToken;
use shapeshift_protocol::{Genesis, SecretKey};
use shapeshift_testbed::cluster::exit_with_supervisor;
use shapeshift_testbed::units::BitRate;

use crate::address::{check_http_address, parse_listen_address, parse_relay_url};
use crate::data_directory::{check_unused_directory, lock_directory};
use crate::device::DeviceOption;
use crate::exit_code::InvalidOption;
use crate::founder::{generate_random_bytes, read_genesis, read_key, write_key};
use crate::import::{is_directory_of, resolve_draft_model};
use crate::limit_options::LimitOptions;
use crate::node_process::run_node;
use crate::progress::print_error_line;
use crate::runtime::{block_on, raise_process_limits};

/// Every option is stored in the data directory, so a restart needs only --data-dir.
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory for the node's key, settings and stage.
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The invitation to join with, or the token with which to apply for one.
    #[arg(long, value_name = "TOKEN", env = "SHAPESHIFT_INVITE", hide_env_values = true)]
    invite: Option<String>,
    /// With an application token: who you are and how the founders can reach you.
    #[arg(long, value_name = "TEXT")]
    name: Option<String>,
    /// The key from `keygen` that a vetted invitation or the genesis names. [default: a new key]
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// The genesis from `init`. A first voter passes it instead of an invitation.
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// The dataset from `prepare`. At least one first voter needs it; the rest of stage 0 fetches it.
    #[arg(long, value_name = "DIR")]
    dataset: Option<PathBuf>,
    /// An http://, https:// or s3:// URL with the output of `prepare`, instead of --dataset. A member of stage 0 reads
    /// verified ranges from it on demand.
    #[arg(long, value_name = "URL")]
    dataset_url: Option<String>,
    /// A TOML file for an s3:// URL: endpoint, region, access_key_id and secret_access_key.
    #[arg(long, value_name = "FILE")]
    s3_config: Option<PathBuf>,
    /// The output of `import`. At least one first voter needs it, and sends each member only its own stage.
    #[arg(long, value_name = "DIR")]
    import: Option<PathBuf>,
    /// The UDP address to bind. [default: a port that follows from the identity, on IPv4 and IPv6]
    #[arg(long, value_name = "ADDR", value_parser = parse_listen_address)]
    listen: Option<SocketAddr>,
    /// An address to publish instead of the detected ones. Repeatable.
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Vec<String>,
    /// The collective's relay, such as http://relay.example.org:3340. [default: the invitation's, if it names one]
    #[arg(long, value_name = "URL", value_parser = parse_relay_url)]
    relay: Option<String>,
    /// Another relay through which this node may dial the peers that use it. Its operator learns this machine's IP
    /// address. Repeatable. [default: only --relay and the relays of the genesis]
    #[arg(long, value_name = "URL", value_parser = parse_relay_url)]
    allow_relay: Vec<String>,
    /// Send all traffic through the relay, which hides this machine's IP address from other nodes.
    #[arg(long, value_name = "BOOL", num_args = 0..=1, default_missing_value = "true")]
    relay_only: Option<bool>,
    /// Serve the dashboard and metrics, and on a node of stage 0 the API.
    #[arg(long, value_name = "ADDR", value_parser = parse_listen_address)]
    http: Option<SocketAddr>,
    /// On a node of stage 0, a small public model with the run's tokenizer that drafts tokens: its name on Hugging Face,
    /// or its directory. Answers do not depend on it. An empty value removes it.
    #[arg(long, value_name = "MODEL")]
    draft_model: Option<String>,
    /// Write the run's losses, learning rates and gradient norms to this directory, for TensorBoard.
    #[arg(long, value_name = "DIR")]
    tensorboard: Option<PathBuf>,
    #[command(flatten)]
    device: DeviceOption,
    /// This machine's region, as the collective names it, such as europe. The draw prefers a stage that lacks it.
    #[arg(long, value_name = "NAME", help_heading = "Placement")]
    region: Option<String>,
    /// The rate of this machine's uplink, such as 50mbit. The draw prefers a stage that lacks capacity, and the
    /// node's work is planned for at most this rate. [default: measured]
    #[arg(long, value_name = "RATE", help_heading = "Placement")]
    uplink: Option<BitRate>,
    /// Accept a stage for which this machine is far too slow. It holds that stage for life.
    #[arg(long, help_heading = "Placement")]
    allow_slow: bool,
    #[command(flatten)]
    limits: LimitOptions,
    /// The node passes this when it restarts itself.
    #[arg(long, hide = true)]
    restarted: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let restarter = {
        let mut directory_option = std::ffi::OsString::from("--data-dir=");
        directory_option.push(&arguments.data_dir);
        // The first command's options would undo `limit`.
        Restarter::new(&["node".as_ref(), &directory_option, "--restarted".as_ref()])
            .context("cannot prepare this process's restarts")?
    };
    crate::process_tuning::configure_node_memory();
    raise_process_limits();
    let is_restart = arguments.restarted;
    let (options, _lock) = prepare_directory(arguments)?;
    crate::logging::log_to_file(&options.directory.get_log_path())?;
    block_on(run_node(options, restarter, is_restart))
        .inspect_err(|error| tracing::error!(error = format!("{error:#}"), "stopped"))
}

/// Stores the `given` path, and returns it if it is new. Only then is it checked: a service repeats its options at
/// every start, and the node runs without files that have since disappeared.
fn update_path<'a>(stored: &mut Option<PathBuf>, given: &'a Option<PathBuf>) -> std::io::Result<Option<&'a PathBuf>> {
    let Some(path) = given else { return Ok(None) };
    let absolute_path = std::path::absolute(path)?;
    Ok((stored.replace(absolute_path.clone()) != Some(absolute_path)).then_some(path))
}

impl Arguments {
    fn override_settings(&self, settings: &mut NodeSettings) -> anyhow::Result<()> {
        self.invite.iter().for_each(|token| settings.set_token(token));
        self.name.as_deref().map(validate_applicant_name).transpose().map_err(InvalidOption)?;
        settings.applicant_name = self.name.clone().or(settings.applicant_name.take());
        settings.listen = self.listen.or(settings.listen);
        settings.relay = self.relay.clone().or(settings.relay.take());
        settings.is_relay_only = self.relay_only.unwrap_or(settings.is_relay_only);
        settings.region = self.region.clone().or(settings.region.take());
        settings.uplink_bits_per_second = self.uplink.map(|rate| rate.0).or(settings.uplink_bits_per_second);
        settings.http = self.http.or(settings.http);
        // As with `update_path`, only a new model is checked. The node drafts from n-grams without its files.
        let is_stored =
            |source: &str| settings.draft_model_directory.as_deref().is_some_and(|it| is_directory_of(it, source));
        if let Some(source) = self.draft_model.as_deref().filter(|source| !is_stored(source)) {
            settings.draft_model_directory = (!source.is_empty()).then(|| resolve_draft_model(source)).transpose()?;
        }
        update_path(&mut settings.tensorboard_directory, &self.tensorboard)?;
        settings.device = self.device.check_selection()?.unwrap_or(settings.device);
        if !self.advertise.is_empty() {
            settings.advertise.clone_from(&self.advertise);
        }
        if !self.allow_relay.is_empty() {
            settings.allowed_relays.clone_from(&self.allow_relay);
        }
        if let Some(path) = update_path(&mut settings.dataset_directory, &self.dataset)? {
            shapeshift_data::DatasetManifest::read(path).context("invalid --dataset")?;
        }
        let is_new_store = update_path(&mut settings.s3_config_path, &self.s3_config)?.is_some()
            || (self.dataset_url.is_some() && self.dataset_url != settings.dataset_url);
        settings.dataset_url = self.dataset_url.clone().or(settings.dataset_url.take());
        if let Some(url) = settings.dataset_url.as_ref().filter(|_| is_new_store) {
            let source = shapeshift_node::HttpSource::new(url, settings.s3_config_path.as_deref());
            // The file of --s3-config may be repaired before a restart, so its error is not that of an option.
            source.map_err(|error| InvalidOption(error.to_string()))?.check_request()?;
        }
        if let Some(path) = update_path(&mut settings.import_directory, &self.import)? {
            ensure!(path.is_dir(), "--import {} is not a directory", path.display());
        }
        settings.allows_slow_machine |= self.allow_slow;
        self.limits.apply_to(settings);
        Ok(())
    }
}

/// Validates the options against the directory, and only then locks and updates it.
fn prepare_directory(arguments: Arguments) -> anyhow::Result<(StartOptions, File)> {
    let directory = NodeDirectory(arguments.data_dir.clone());
    let (key_path, genesis_path) = (directory.get_key_path(), directory.get_genesis_path());
    let mut settings = NodeSettings::default();
    if directory.get_settings_path().exists() {
        settings = NodeSettings::read(&directory)?;
    } else if !key_path.exists() && !arguments.key.iter().any(|path| path.parent() == Some(&directory.0)) {
        check_unused_directory(&directory.0, "a node's directory")?;
    }
    if let Some(supervision) = &settings.supervision {
        exit_with_supervisor(&supervision.lock_path)?;
    }
    let stored_genesis = genesis_path.exists().then(|| read_genesis(&genesis_path)).transpose()?;
    let parse_copy = |text| serde_json::from_str::<Genesis>(text).context("node.json has an invalid genesis");
    let stored_genesis = stored_genesis.map(Ok).or_else(|| settings.genesis.as_deref().map(parse_copy)).transpose()?;
    let stored_invitation = settings.invitation.as_deref().and_then(|token| token.parse::<InvitationToken>().ok());
    let stored_run_id = stored_genesis.as_ref().map(Genesis::get_run_id).or(stored_invitation.map(|it| it.run_id));
    let stored_tensorboard_directory = settings.tensorboard_directory.clone();
    arguments.override_settings(&mut settings)?;
    let is_applying = settings.needs_approval(&directory);
    // The identity is not known yet, and only the run ID is used.
    let invitation = settings.parse_invitation(is_applying, PublicKey([0; 32]));
    let invitation = invitation.map_err(|error| InvalidOption(format!("invalid --invite: {error}")))?;
    let genesis = arguments.genesis.as_deref().map(read_genesis).transpose()?.or(stored_genesis);
    let run_ids = stored_run_id.into_iter().chain(genesis.as_ref().map(Genesis::get_run_id));
    let run_ids: BTreeSet<_> = run_ids.chain(invitation.as_ref().map(|it| it.run_id)).map(hex::encode).collect();
    ensure!(
        run_ids.len() <= 1,
        InvalidOption(format!(
            "--data-dir {}, --invite and --genesis name different runs: {run_ids:?}",
            directory.0.display()
        ))
    );
    if arguments.import.is_some() && genesis.as_ref().is_some_and(|genesis| genesis.config.imported_digests.is_empty())
    {
        let message =
            "the genesis has no imported_digests, so the run starts from random weights, not those of --import";
        // A node that has already started with this command must be able to return.
        ensure!(
            genesis_path.exists(),
            InvalidOption(format!("{message}; pass the import's config.toml to `init --config`"))
        );
        print_error_line(&format!("warning: {message}"));
    }

    let stored_key = key_path.exists().then(|| read_key(&key_path)).transpose()?;
    let given_key = arguments.key.as_deref().map(read_key).transpose()?;
    if let Some((stored, given)) = stored_key.as_ref().zip(given_key.as_ref()) {
        let (stored, given) = (stored.get_public_key(), given.get_public_key());
        ensure!(
            stored == given,
            InvalidOption(format!("{} belongs to identity {stored}, but --key is {given}", directory.0.display()))
        );
    }
    let is_new_key = stored_key.is_none() && given_key.is_none();
    let secret_key = stored_key.or(given_key).unwrap_or(SecretKey::from_bytes(generate_random_bytes()?));
    let identity = secret_key.get_public_key();
    let invitation = settings.parse_invitation(is_applying, identity)?;
    ensure!(
        settings.applicant_name.is_some() || !is_applying,
        InvalidOption("an application needs --name, with who you are and how the founders can reach you".into())
    );
    match (&invitation, &genesis) {
        (Some(invitation), _) => {
            let hint = if is_new_key { "; pass its key with --key" } else { "" };
            invitation.redeem(identity).map_err(|error| InvalidOption(format!("invalid --invite: {error}{hint}")))?;
        }
        (None, Some(genesis)) if !genesis.get_voter_keys().contains(&identity) => {
            bail!(InvalidOption(format!(
                "identity {identity} is not a first voter of the genesis; pass a voter's --key, or --invite"
            )))
        }
        _ => {}
    }

    settings.genesis = genesis.as_ref().map(|genesis| genesis.get_json().to_owned());
    let given_key_path = arguments.key.clone().filter(|path| path.parent() != Some(&directory.0));
    let mut options = StartOptions {
        directory: directory.clone(),
        settings,
        secret_key,
        key_path: given_key_path,
        genesis,
        invitation,
    };
    options.validate()?;
    let lock = lock_directory(&directory.0)?;
    // `pause` or `limit` may have held the lock since the settings were read.
    if directory.get_settings_path().exists() {
        let NodeSettings { pause, limits, .. } = NodeSettings::read(&directory)?;
        (options.settings.pause, options.settings.limits) = (pause, limits);
        arguments.limits.apply_to(&mut options.settings);
    }
    // A stored --http that cannot be bound would also fail every later start.
    arguments.http.map(check_http_address).transpose()?;
    if let Some(path) = &arguments.tensorboard
        && options.settings.tensorboard_directory != stored_tensorboard_directory
    {
        let result = std::fs::create_dir_all(path).and_then(|()| tempfile::tempfile_in(path));
        result.with_context(|| format!("cannot write to --tensorboard {}", path.display()))?;
    }
    if !key_path.exists() {
        write_key(&key_path, &options.secret_key)?;
    }
    if let Some(genesis) = options.genesis.as_ref().filter(|_| arguments.genesis.is_some() || !genesis_path.exists()) {
        write_json(&genesis_path, genesis)?;
    }
    options.settings.write(&directory)?;
    Ok((options, lock))
}
