//! Opens a node's directory and socket, and assembles its event loop.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use shapeshift_network::{Incoming, Network, NetworkConfig, NetworkError, is_emulated_address, is_relay_url};
use shapeshift_protocol::Node;
use shapeshift_protocol::genesis::{Contact, Genesis};
use shapeshift_protocol::identity::SecretKey;
use shapeshift_protocol::io::{ExitReason, NodeOptions};
use shapeshift_protocol::ledger::admission::InvitationToken;
use shapeshift_protocol::protocol_version::PROTOCOL_VERSION;
use shapeshift_protocol::validator::Formation;
use shapeshift_storage::{DiskConditions, DiskEmulator, OsFileSystem, Store};
use tokio::sync::mpsc;

use crate::applications::serve_applications;
use crate::backend::create_backend;
use crate::capacity::check_capacity;
use crate::compute::ComputePool;
use crate::contacts::ContactFiles;
use crate::control::{Listener, serve_control};
use crate::controls::{ControlMonitor, Controls};
use crate::directory::NodeDirectory;
use crate::disk::{StorageThread, report_truncated_logs};
use crate::driver::Driver;
use crate::error::NodeError;
use crate::handle::NodeHandle;
use crate::history::{HistoryWriter, get_unix_seconds};
use crate::machine_claim::check_speed;
use crate::memory::MemoryBudget;
use crate::recording::Recorder;
use crate::serving::Inference;
use crate::settings::NodeSettings;
use crate::tensorboard::TensorBoardLog;
use crate::transport::{Transport, list_addresses};

const MESSAGE_QUEUE_CAPACITY: usize = 4096;
const APPLICATION_QUEUE_CAPACITY: usize = 256;
/// A first voter without any files does not vote for this long, so the run cannot form. If the run already exists, its
/// coordinator reaches the node meanwhile: its dials are at most 3.5 s apart.
const FORMATION_DELAY: Duration = Duration::from_secs(6);
/// Below the ports that Linux assigns to other programs.
const DEFAULT_PORTS: Range<u16> = 16_384..32_768;

/// Everything that a node starts from.
pub struct StartOptions {
    /// Where the node keeps its state.
    pub directory: NodeDirectory,
    /// The node's local settings.
    pub settings: NodeSettings,
    /// The node's identity.
    pub secret_key: SecretKey,
    /// The file outside `directory` from which `secret_key` was read, if any.
    pub key_path: Option<PathBuf>,
    /// Required by a first voter.
    pub genesis: Option<Genesis>,
    /// Required by every other node.
    pub invitation: Option<InvitationToken>,
}

/// A node that listens, and whose event loop has yet to be run.
pub struct StartedNode(Driver);

impl StartedNode {
    /// Opens the node's state and sockets. The current Tokio runtime becomes the network thread.
    pub async fn start(options: StartOptions, controls: Arc<Controls>) -> Result<Self, NodeError> {
        shapeshift_model::run_self_test()?;
        let network_config = options.build_network_config()?;
        let (run_id, run_contacts) = options.get_run_contacts()?;
        let contact_addresses = list_addresses(run_contacts);
        let contact_files = ContactFiles::new(run_id, options.list_contact_paths());
        let StartOptions { directory, settings, secret_key, genesis, invitation, .. } = options;
        if let Some(genesis) = genesis.as_ref().filter(|_| invitation.is_none() && !directory.get_state_path().exists())
        {
            check_capacity(&genesis.config, &settings, &directory.0, &[0])?;
            if !contact_files.has_run_begun() {
                check_speed(&genesis.config, &settings)?;
            }
        }
        crate::controls::delete_handover_result(&directory)?;
        let backend = create_backend(&settings);
        let memory_budget = MemoryBudget::new(&settings);
        let supervision = settings.supervision.clone().unwrap_or_default();
        let disk_emulator = DiskEmulator::new(DiskConditions {
            sync_latency: supervision.disk_sync_latency,
            write_bytes_per_second: supervision.disk_bytes_per_second,
            is_full: false,
        });
        let file_system = disk_emulator.wrap_file_system(OsFileSystem::open(directory.get_state_path())?);
        let (store, contents) = Store::open(file_system)?;
        report_truncated_logs(&contents);
        let mut contents = shapeshift_migration::migrate_contents(contents.into())?;
        let history_path = directory.get_history_path();
        let history = HistoryWriter::open(&history_path).map_err(NodeError::describe_io("open", &history_path))?;
        let listener = Listener::bind(&directory.0);
        let listener = listener.map_err(NodeError::describe_io("create the control socket in", &directory.0))?;

        let (network, incoming) = bind_network(network_config.clone(), settings.listen.is_none()).await?;
        network.trust_addresses(contact_addresses.into_iter().chain(settings.allowed_relays.clone()));
        let addresses = network.get_local_addresses();
        let transport = Transport { network, stage_zero_routes: Arc::default(), import_route: Arc::default() };
        let (message_sender, messages) = mpsc::channel(MESSAGE_QUEUE_CAPACITY);
        let (command_sender, commands) = mpsc::unbounded_channel();
        let handle = NodeHandle(command_sender);
        let storage = StorageThread::start(store, &contents, settings.limits.disk_bytes, handle.clone());

        let identity = secret_key.get_public_key();
        let node_options = NodeOptions {
            secret_key,
            genesis: genesis.map(Arc::new),
            invitation,
            addresses: addresses.clone(),
            entropy: rand::random(),
            unix_time: Duration::from_secs_f64(get_unix_seconds()),
        };
        let inference = Inference::new(handle.clone());
        settings.draft_model_directory.iter().for_each(|path| inference.clone().load_draft_model(path.clone()));
        inference.open_delivery_log(&directory.get_deliveries_path(), settings.http.is_some(), &mut contents);
        let mut node = Node::new(node_options, contents, Instant::now())?;
        node.add_fallback_contacts(&contact_files.read_contacts());
        let deadline =
            node.get_ledger().and_then(|it| it.genesis.find_passed_start_deadline(get_unix_seconds() as u64));
        // A supervisor creates the genesis itself, and keeps each key with the node's files.
        let formation_time = Instant::now() + settings.supervision.as_ref().map_or(FORMATION_DELAY, |_| Duration::ZERO);
        node.set_formation(match (contact_files.has_run_begun(), deadline) {
            (true, _) => Formation::Never,
            (false, Some(_)) => Formation::PastDeadline(formation_time),
            (false, None) => Formation::NotBefore(formation_time),
        });
        if node.get_ledger().is_some_and(|ledger| contact_files.exposes_old_committee(ledger)) {
            node.record_old_disk();
        }
        let has_lost_ledger = contact_files.has_run_begun() && node.get_ledger().is_none_or(|ledger| ledger.index == 0);
        let mut dataset_paths = [directory.get_dataset_path()].into_iter().chain(settings.dataset_directory.clone());
        if has_lost_ledger && dataset_paths.any(|path| crate::dataset::contains_shard(&path, 2)) {
            node.record_shards_without_ledger();
        }
        let (application_sender, applications) = mpsc::channel(APPLICATION_QUEUE_CAPACITY);
        let (network, queue_path) = (transport.network.clone(), directory.get_applications_path());
        tokio::spawn(serve_applications(applications, network, handle.clone(), queue_path));
        tokio::spawn(transport.clone().route_messages(incoming, message_sender, application_sender));
        settings.http.map(|address| inference.start_http(address, directory.get_curves_path())).transpose()?;
        tokio::spawn(serve_control(listener, handle.clone(), inference.clone()));
        tracing::info!(%identity, ?addresses, "started");
        Ok(Self(Driver {
            node,
            identity,
            inference,
            compute: ComputePool::start(
                backend,
                settings.limits.get_thread_count(),
                supervision.compute_slowdown,
                handle.clone(),
            )
            .map_err(NodeError::Thread)?,
            storage: storage.map_err(NodeError::Thread)?,
            breakpoints: supervision.breakpoints,
            recorder: supervision.recording_byte_limit.map(|limit| Recorder::open(&directory, limit)).transpose()?,
            tensorboard: settings.tensorboard_directory.clone().map(TensorBoardLog::open).transpose()?,
            directory,
            settings,
            controls,
            handle,
            commands,
            messages,
            transport,
            network_config,
            memory_budget,
            history,
            addresses,
            contact_files,
            state: Default::default(),
        }))
    }

    /// Returns a handle. Its requests are answered once [`Self::run_to_exit`] is running.
    pub fn get_handle(&self) -> NodeHandle {
        self.0.handle.clone()
    }

    /// Returns the monitor that the caller must poll for the controls to take effect.
    pub fn create_control_monitor(&self) -> ControlMonitor {
        let (controls, network) = (self.0.controls.clone(), self.0.transport.network.clone());
        ControlMonitor { controls, network, initial_limits: self.0.settings.limits.clone() }
    }

    /// Returns a cell that is set once the node is replaced or removed, before a gateway sends its last charges.
    pub fn get_exclusion_reason(&self) -> Arc<OnceLock<ExitReason>> {
        self.0.state.exclusion_reason.clone()
    }

    /// Returns the lines that describe the lost proposals, once the node has exited as removed or without its admission.
    pub fn get_exit_warnings(&self) -> Arc<parking_lot::Mutex<Vec<String>>> {
        self.0.state.exit_warnings.clone()
    }

    /// Returns a future that stops the HTTP server, for a caller that exits before [`Self::run_to_exit`] has ended.
    pub fn prepare_http_shutdown(&self) -> impl Future<Output = ()> + use<> {
        let inference = self.0.inference.clone();
        async move { inference.stop_http().await }
    }

    /// Returns a future that precedes a departure. A gateway commits its charges, which needs its membership.
    pub fn prepare_departure(&self) -> impl Future<Output = ()> + use<> {
        let inference = self.0.inference.clone();
        async move { inference.stop_http_and_settle().await }
    }

    /// Returns a future that requests a pause, and ends if the process may stop without a confirmed handover.
    pub fn prepare_pause(&self) -> impl Future<Output = ()> + use<> {
        crate::controls::drive_pause(self.get_handle(), self.0.inference.clone())
    }

    /// Runs the event loop until the node has left the run or fails, then closes its connections.
    pub async fn run_to_exit(self) -> Result<(), NodeError> {
        let (network, http_shutdown) = (self.0.transport.network.clone(), self.prepare_http_shutdown());
        let result = tokio::spawn(self.0.run_to_exit()).await.unwrap_or(Err(NodeError::Stopped));
        tokio::join!(network.close(), http_shutdown);
        result
    }
}

impl StartOptions {
    /// Checks the settings without touching the disk or the network.
    pub fn validate(&self) -> Result<(), NodeError> {
        Ok(self.build_network_config()?.validate()?)
    }

    /// Returns the run ID, and the members that the genesis or else the invitation names.
    pub(crate) fn get_run_contacts(&self) -> Result<([u8; 32], &[Contact]), NodeError> {
        match (&self.genesis, &self.invitation) {
            (Some(genesis), _) => Ok((genesis.get_run_id(), &genesis.voters)),
            (None, Some(invitation)) => Ok((invitation.run_id, &invitation.contacts)),
            (None, None) => Err(NodeError::NoRun(self.directory.0.clone())),
        }
    }

    /// A first voter keeps a second copy beside its key, which outlasts a deleted directory.
    fn list_contact_paths(&self) -> Vec<PathBuf> {
        let identity = self.secret_key.get_public_key();
        let genesis = self.genesis.as_ref().filter(|genesis| genesis.get_voter_keys().contains(&identity));
        let copy_path = self.key_path.as_ref().zip(genesis).map(|(key_path, genesis)| {
            key_path.with_added_extension(format!("contacts-{}.json", hex::encode(&genesis.get_run_id()[..8])))
        });
        [self.directory.get_contacts_path()].into_iter().chain(copy_path).collect()
    }

    pub(crate) fn build_network_config(&self) -> Result<NetworkConfig, NodeError> {
        Ok(build_network_config(&self.settings, &self.secret_key, self.get_run_contacts()?))
    }
}

/// Peers learn a new address only through other members, so every start of an identity uses the same port.
fn derive_default_port(secret_key: &SecretKey) -> u16 {
    let [low, high, ..] = secret_key.get_public_key().0;
    DEFAULT_PORTS.start + u16::from_le_bytes([low, high]) % (DEFAULT_PORTS.end - DEFAULT_PORTS.start)
}

/// Settings that the volunteer left open follow the contacts: their relay, their link emulation, and loopback if
/// the whole run is on this machine.
pub(crate) fn build_network_config(
    settings: &NodeSettings,
    secret_key: &SecretKey,
    (run_id, contacts): ([u8; 32], &[Contact]),
) -> NetworkConfig {
    let addresses = list_addresses(contacts);
    let default_relay = addresses.iter().find(|address| is_relay_url(address));
    let default_link = addresses.iter().any(|address| is_emulated_address(address)).then(Default::default);
    let link = settings.supervision.as_ref().and_then(|supervision| supervision.link.clone());
    NetworkConfig {
        listen: settings.listen.unwrap_or((choose_default_ip(&addresses), derive_default_port(secret_key)).into()),
        advertise: settings.advertise.clone(),
        relay: settings.relay.clone().or(default_relay.map(ToString::to_string)),
        is_relay_only: settings.is_relay_only,
        emulated_link: link.or(default_link),
        upload_limit_bits_per_second: settings.limits.upload_bits_per_second,
        declared_uplink_bits_per_second: settings.uplink_bits_per_second,
        ..NetworkConfig::new(secret_key.to_bytes(), run_id, PROTOCOL_VERSION)
    }
}

/// With `may_change_port`, binds a free port if that of `config` is in use.
async fn bind_network(
    mut config: NetworkConfig,
    may_change_port: bool,
) -> Result<(Network, mpsc::Receiver<Incoming>), NetworkError> {
    match Network::bind(config.clone()).await {
        Err(error @ NetworkError::Bind { .. }) if may_change_port => {
            tracing::warn!(%error, "using a free port");
            config.listen.set_port(0);
            Network::bind(config).await
        }
        result => result,
    }
}

/// Returns loopback if all `contact_addresses` are there, and otherwise `[::]`, which binds IPv4 and IPv6.
fn choose_default_ip(contact_addresses: &[String]) -> IpAddr {
    let parse_ip = |address: &String| {
        let address = address.split_once("://").map_or(address.as_str(), |(_, rest)| rest).trim_end_matches('/');
        address.parse::<SocketAddr>().ok().map(|address| address.ip())
    };
    let ips: Vec<_> = contact_addresses.iter().map(parse_ip).collect();
    if ips.iter().all(|ip| matches!(ip, Some(IpAddr::V4(ip)) if ip.is_loopback())) {
        Ipv4Addr::LOCALHOST.into()
    } else if ips.iter().all(|ip| *ip == Some(Ipv6Addr::LOCALHOST.into())) {
        Ipv6Addr::LOCALHOST.into()
    } else if contact_addresses.iter().any(|address| is_emulated_address(address)) {
        // The emulator's tunnel has one address family.
        Ipv4Addr::UNSPECIFIED.into()
    } else {
        Ipv6Addr::UNSPECIFIED.into()
    }
}
