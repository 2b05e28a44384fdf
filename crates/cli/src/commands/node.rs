//! `shapeshift node`: runs one volunteer's node.

use std::collections::BTreeSet;
use std::fs::File;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use shapeshift_node::{NodeDirectory, NodeError, NodeHandle, NodeSettings, StartOptions, StartedNode, write_json};
use shapeshift_protocol::io::TICK_INTERVAL;
use shapeshift_protocol::ledger::admission::InvitationToken;
use shapeshift_protocol::{Genesis, Input, SecretKey};
use shapeshift_testbed::cluster::exit_with_supervisor;
use shapeshift_testbed::units::{BitRate, ByteCount};

use crate::address::{check_http_address, parse_listen_address, parse_relay_url};
use crate::data_directory::{check_unused_directory, lock_directory};
use crate::device::DeviceOption;
use crate::exit_code::InvalidOption;
use crate::founder::{generate_random_bytes, read_genesis, read_key, write_key};
use crate::progress::{print_error_line, print_line, write_with_timeout};
use crate::runtime::{StopSignals, block_on, raise_descriptor_limit};
use crate::status_line::StatusDisplay;

/// How long a graceful leave may take before the process exits anyway.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(30);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// How long an exit without a handover waits for the write of a gateway's uncommitted charges.
const CHARGE_WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// After this part of `CHARGE_WRITE_TIMEOUT`, the wait is reported and a signal can end it.
const CHARGE_NOTICE_DELAY: Duration = Duration::from_secs(2);

type NodeTask = tokio::task::JoinHandle<Result<(), NodeError>>;

/// Every option is stored in the data directory, so a restart needs only --data-dir.
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory for the node's key, settings and stage.
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The invitation to join with.
    #[arg(long, value_name = "TOKEN", env = "SHAPESHIFT_INVITE", hide_env_values = true)]
    invite: Option<String>,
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
    /// The threads for one computation. [default: all cores]
    #[arg(long, value_name = "N", help_heading = "Limits")]
    threads: Option<NonZeroUsize>,
    /// The upload rate, such as 20mbit. [default: unlimited]
    #[arg(long, value_name = "RATE", help_heading = "Limits")]
    max_upload: Option<BitRate>,
    /// The memory budget, such as 8GB. The node recomputes and waits to stay within it. [default: what the stage can
    /// use of the available memory]
    #[arg(long, value_name = "SIZE", help_heading = "Limits")]
    max_memory: Option<ByteCount>,
    /// The disk space for the stage, such as 20GB. [default: what is free]
    #[arg(long, value_name = "SIZE", help_heading = "Limits")]
    max_disk: Option<ByteCount>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    crate::process_tuning::configure_node_memory();
    raise_descriptor_limit();
    let (options, _lock) = prepare_directory(arguments)?;
    crate::logging::log_to_file(&options.directory.get_log_path())?;
    block_on(run_node(options)).inspect_err(|error| tracing::error!(error = format!("{error:#}"), "stopped"))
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
        settings.invitation = self.invite.as_ref().map(|token| token.trim().to_owned()).or(settings.invitation.take());
        settings.listen = self.listen.or(settings.listen);
        settings.relay = self.relay.clone().or(settings.relay.take());
        settings.is_relay_only = self.relay_only.unwrap_or(settings.is_relay_only);
        settings.region = self.region.clone().or(settings.region.take());
        settings.uplink_bits_per_second = self.uplink.map(|rate| rate.0).or(settings.uplink_bits_per_second);
        settings.http = self.http.or(settings.http);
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
        let limits = &mut settings.limits;
        limits.thread_count = self.threads.or(limits.thread_count);
        limits.upload_bits_per_second = self.max_upload.map(|rate| rate.0).or(limits.upload_bits_per_second);
        limits.memory_bytes = self.max_memory.map(|size| size.0).or(limits.memory_bytes);
        limits.disk_bytes = self.max_disk.map(|size| size.0).or(limits.disk_bytes);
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
    let invitation = settings.invitation.as_deref().map(str::parse::<InvitationToken>).transpose();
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
    let options = StartOptions {
        directory: directory.clone(),
        settings,
        secret_key,
        key_path: given_key_path,
        genesis,
        invitation,
    };
    options.validate()?;
    let lock = lock_directory(&directory.0)?;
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

/// Says why the stage of a leaving node may still need its copy. A node that has just left no longer answers.
async fn find_handover_failure(handle: &NodeHandle) -> Option<String> {
    // A second signal can arrive while a gateway still settles its requests, before it has started to leave.
    handle.send_input(Input::Leave);
    match tokio::time::timeout(STATUS_TIMEOUT, handle.get_status()).await {
        Ok(reply) => reply.ok()?.status.handover_wait_reason,
        Err(_) => Some(format!("it did not report its state within {STATUS_TIMEOUT:?}")),
    }
}

/// Waits until a gateway's uncommitted charges are on disk. If its event loop has ended, returns the result of
/// `node_task`, in which a replaced or removed gateway sends them to the voters.
async fn wait_for_stored_charges(handle: &NodeHandle, node_task: NodeTask) -> anyhow::Result<()> {
    while let Ok(reply) = handle.get_status().await {
        if !reply.status.serving.has_unstored_charges {
            return Ok(());
        }
        tokio::time::sleep(TICK_INTERVAL).await;
    }
    Ok(node_task.await??)
}

/// Returns whether `wait_for_stored_charges` ends before `CHARGE_WRITE_TIMEOUT` and a further signal. The write may be
/// queued behind that of a snapshot.
async fn confirm_stored_charges(
    handle: &NodeHandle,
    node_task: NodeTask,
    signals: &mut StopSignals,
) -> anyhow::Result<bool> {
    let wait_for_signal = async {
        tokio::time::sleep(CHARGE_NOTICE_DELAY).await;
        let notice = format!("Waiting up to {CHARGE_WRITE_TIMEOUT:?} to store uncommitted charges.");
        write_with_timeout(move || print_error_line(&format!("{notice} Another signal exits at once."))).await;
        signals.wait_for_signal().await
    };
    let limit = tokio::select! {
        result = wait_for_stored_charges(handle, node_task) => return result.map(|()| true),
        signal = wait_for_signal => format!("before another {signal}"),
        () = tokio::time::sleep(CHARGE_WRITE_TIMEOUT) => format!("within {CHARGE_WRITE_TIMEOUT:?}"),
    };
    write_with_timeout(move || {
        print_error_line(&format!("warning: no write of uncommitted charges was confirmed {limit}"))
    })
    .await;
    Ok(false)
}

async fn run_node(options: StartOptions) -> anyhow::Result<()> {
    tokio::spawn(crate::process_tuning::purge_heap_under_pressure());
    let mut signals = StopSignals::register()?;
    let has_status_line = !shapeshift_testbed::cluster::is_supervised_child();
    let identity = options.secret_key.get_public_key();
    write_with_timeout(move || print_line(&format!("Identity {identity}"))).await;
    let is_gateway = options.settings.http.is_some();
    let node = StartedNode::start(options).await?;
    let (handle, http_shutdown) = (node.get_handle(), node.prepare_http_shutdown());
    let (leave_run, exclusion_reason) = (node.prepare_departure(), node.get_exclusion_reason());
    let leave_on_signal = async {
        signals.wait_for_signal().await;
        tracing::info!("leaving");
        tokio::spawn(leave_run);
        tokio::select! {
            signal = signals.wait_for_signal() => format!("Stopped by a second {signal}."),
            () = tokio::time::sleep(LEAVE_TIMEOUT) => format!("Stopped after waiting {LEAVE_TIMEOUT:?} to hand over."),
        }
    };
    let mut node_task = tokio::spawn(node.run_to_exit());
    let display = has_status_line.then(StatusDisplay::start_thread).transpose()?;
    let (outcome, is_driver_running) = tokio::select! {
        result = &mut node_task => (result?.map(|()| "Left the run.".to_owned()), false),
        outcome = leave_on_signal => (Ok(outcome), true),
        Some(never) = async { Some(display.as_ref()?.show_status_line(&handle).await) } => match never {},
    };
    if let Some(display) = display {
        display.stop_thread().await;
    }
    let outcome = outcome?;
    http_shutdown.await;
    let mut failure = if is_driver_running { find_handover_failure(&handle).await } else { None };
    if is_driver_running && is_gateway && !confirm_stored_charges(&handle, node_task, &mut signals).await? {
        failure.get_or_insert_with(|| "its last charges are neither committed nor stored".to_owned());
    }
    // After exit code 1 the service would restart this node, which would replace the newer process.
    if let Some(reason) = exclusion_reason.get() {
        bail!(NodeError::Exited(reason.clone()));
    }
    if let Some(reason) = failure {
        tracing::error!(reason, "stopped without a handover");
        let message = format!(
            "error: the node stopped before it had handed over: {reason}. Keep its --data-dir and start it again, \
             because the run may need this copy."
        );
        write_with_timeout(move || print_error_line(&message)).await;
        shapeshift_node::flush_background_writers();
        std::process::exit(1);
    }
    write_with_timeout(move || print_line(&format!("{outcome} Start the node with the same --data-dir to return.")))
        .await;
    if is_driver_running {
        // The driver's thread would panic on its next timer if the runtime shut down first.
        shapeshift_node::flush_background_writers();
        std::process::exit(0);
    }
    Ok(())
}
