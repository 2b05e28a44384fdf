//! A cluster of node processes on one machine.

mod coalition;
mod directory;
mod disruption;
mod faults;
mod host;
mod node;
mod process;
mod save_log;
mod supervisor;

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::num::{NonZeroU64, NonZeroUsize};

use anyhow::Context;
use rayon::prelude::*;
use shapeshift_network::is_emulated_address;
use shapeshift_node::{Breakpoints, DeviceSelection, Limits, NodeSettings, Supervision, write_json};
use shapeshift_protocol::genesis::Contact;
use shapeshift_protocol::{Genesis, PublicKey, RunConfig};

pub use self::coalition::{Coalition, Recording, StoppedCluster, Strategy};
pub use self::directory::{ClusterDirectory, DEFAULT_DATA_DIRECTORY, FORMAT_VERSION, Manifest, NodeRecord};
pub use self::disruption::Disruption;
pub use self::host::{ClusterHost, PendingAnswer, ProgressObserver};
pub use self::process::{exit_with_supervisor, is_supervised_child};
pub use self::supervisor::{Supervisor, rank_status};
use crate::scenario::{NodeProfile, Scenario};

/// Below the ephemeral range, so that no outgoing socket takes a node's port between sessions.
const PORT_RANGE: std::ops::Range<u16> = 10_000..32_000;
pub const MAX_NODE_COUNT: usize = 8192;

/// A locked cluster directory whose nodes are ready to start.
pub struct Cluster {
    pub directory: ClusterDirectory,
    pub genesis: Genesis,
    pub scenario: Scenario,
    pub manifest: Manifest,
    profiles: Vec<NodeProfile>,
    outputs: ClusterOutputs,
    device: DeviceSelection,
    host: Box<dyn ClusterHost>,
    _locks: [File; 2],
}

pub fn count_nodes(config: &RunConfig) -> usize {
    (0..config.model.stage_count).map(|stage_index| config.placement.get_formation_size(stage_index)).sum()
}

/// The settings of these names that only the first node gets.
pub struct ClusterOutputs {
    pub http: Option<SocketAddr>,
    pub tensorboard_directory: Option<std::path::PathBuf>,
    pub draft_model_directory: Option<std::path::PathBuf>,
}

impl Cluster {
    /// Opens the existing run in `directory`, and holds `locks` until it is dropped.
    pub fn open(
        directory: ClusterDirectory,
        locks: [File; 2],
        genesis: Genesis,
        scenario: Scenario,
        outputs: ClusterOutputs,
        device: DeviceSelection,
        host: Box<dyn ClusterHost>,
    ) -> anyhow::Result<Self> {
        let (manifest, profiles) = (directory.read_manifest()?, scenario.assign_profiles(count_nodes(&genesis.config)));
        Ok(Self { directory, genesis, scenario, manifest, profiles, outputs, device, host, _locks: locks })
    }

    fn get_profile(&self, node_index: usize) -> &NodeProfile {
        &self.profiles[self.manifest.nodes[node_index].profile_index % self.profiles.len()]
    }

    /// Returns the node that has `--http` and `--tensorboard`: the first that has not departed. First voters come first.
    fn get_gateway_index(&self) -> usize {
        self.manifest.nodes.iter().position(|node| !node.has_departed).unwrap_or(0)
    }

    /// Creates the identity that replaces a departed node, and returns its index.
    fn add_replacement(&mut self, departed_index: usize) -> anyhow::Result<usize> {
        let departed = &mut self.manifest.nodes[departed_index];
        let record = NodeRecord { is_vetted: true, has_departed: false, ..departed.clone() };
        departed.has_departed = true;
        self.add_node(record)
    }

    /// Adds `record` with a free port, and returns its index.
    fn add_node(&mut self, record: NodeRecord) -> anyhow::Result<usize> {
        let last_port = self.manifest.nodes.iter().map(|node| node.port).max().unwrap_or(PORT_RANGE.start);
        let port = list_free_ports(self.manifest.host, last_port + 1).next().context("no free UDP port")?;
        self.manifest.nodes.push(NodeRecord { port, ..record });
        self.directory.write_manifest(&self.manifest)?;
        Ok(self.manifest.nodes.len() - 1)
    }

    /// Writes the key, invitation and settings of every node that has not departed. Returns all identities.
    fn prepare_nodes(&self) -> anyhow::Result<Vec<PublicKey>> {
        let prepare_node = |node_index| self.prepare_node(node_index, &self.genesis.voters, 0);
        (0..self.manifest.nodes.len()).into_par_iter().map(prepare_node).collect()
    }

    /// Updates a node's directory for this session. A new invitation is for `generation`, and names `contacts`.
    fn prepare_node(&self, node_index: usize, contacts: &[Contact], generation: u64) -> anyhow::Result<PublicKey> {
        let directory = self.directory.get_node_directory(node_index);
        let identity = self.host.ensure_identity(&directory)?;
        let is_first_voter = self.genesis.voters.iter().any(|voter| voter.public_key == identity);
        let has_settings = directory.get_settings_path().exists();
        let mut invitation = if has_settings { NodeSettings::read(&directory)?.invitation } else { None };
        if is_first_voter {
            write_json(&directory.get_genesis_path(), &self.genesis)?;
        } else if invitation.is_none() {
            let invitee = self.manifest.nodes[node_index].is_vetted.then_some(identity);
            invitation =
                Some(self.host.issue_invitation(&self.genesis, invitee, contacts.to_vec(), generation)?.to_string());
        }
        let profile = self.get_profile(node_index);
        let faults = self.scenario.faults.iter().enumerate();
        let filters = faults.filter_map(|(index, fault)| Some((index, fault.on.clone()?))).collect();
        let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let thread_count = profile.thread_count.or(NonZeroUsize::new((core_count / self.profiles.len()).max(1)));
        let profile_index = self.manifest.nodes[node_index].profile_index;
        let machine = profile.build_settings(self.scenario.get_pinned_stage(&self.genesis.config, profile_index));
        let settings = NodeSettings {
            invitation,
            listen: Some(self.manifest.get_address(node_index)),
            http: self.outputs.http.filter(|_| node_index == self.get_gateway_index()),
            draft_model_directory: (self.outputs.draft_model_directory.clone())
                .filter(|_| node_index == self.get_gateway_index()),
            tensorboard_directory: self
                .outputs
                .tensorboard_directory
                .clone()
                .filter(|_| node_index == self.get_gateway_index()),
            // Training would otherwise start on three replicas of stage 0. Later joiners fetch their own copies.
            dataset_directory: (node_index < self.profiles.len()).then(|| self.directory.get_dataset_path()),
            import_directory: Some(self.directory.get_import_path()).filter(|path| is_first_voter && path.exists()),
            device: self.device,
            limits: Limits { thread_count, ..Limits::default() },
            supervision: Some(Supervision {
                lock_path: self.directory.get_lock_path(),
                seed: self.manifest.seed,
                machine_node_count: NonZeroU64::new(self.profiles.len() as u64),
                link: profile.link.clone().or(has_emulated_links(&self.genesis).then(Default::default)),
                recording_byte_limit: self.manifest.nodes[node_index].recording_byte_limit,
                breakpoints: Breakpoints { supervisor_directory: self.directory.0.clone(), filters },
                ..machine.supervision.unwrap_or_default()
            }),
            ..machine
        };
        settings.write(&directory)?;
        Ok(identity)
    }
}

pub fn has_emulated_links(genesis: &Genesis) -> bool {
    genesis.voters.iter().flat_map(|voter| &voter.addresses).any(|address| is_emulated_address(address))
}

/// Returns a loopback address of its own where all of 127/8 is usable, so that concurrent clusters never compete for a
/// port that one of them has yet to bind, and the first port to try.
pub fn choose_loopback_address() -> (Ipv4Addr, u16) {
    let [second, third, fourth] = [(); 3].map(|()| rand::random_range(1..255));
    let host = Ipv4Addr::new(127, second, third, fourth);
    // Under Wine the bind succeeds, but no handshake on such an address completes.
    let host = if cfg!(unix) && UdpSocket::bind((host, 0)).is_ok() { host } else { Ipv4Addr::LOCALHOST };
    (host, rand::random_range(PORT_RANGE.start..PORT_RANGE.end - MAX_NODE_COUNT as u16))
}

pub fn list_free_ports(host: Ipv4Addr, first_port: u16) -> impl Iterator<Item = u16> {
    (first_port..u16::MAX).filter(move |port| UdpSocket::bind((host, *port)).is_ok())
}
