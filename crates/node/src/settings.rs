//! A node's local settings. They are stored in its directory, so that a restart needs no options.

use std::net::SocketAddr;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shapeshift_backend_gpu::{DeviceSelection, GpuProfile};
use shapeshift_model::compute::ArithmeticFault;
use shapeshift_network::LinkConditions;
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::ledger::admission::{ApplicationToken, InvitationToken, TextError};

use crate::breakpoint::Breakpoints;
use crate::controls::{DailySchedule, ManualPause};
use crate::directory::{NodeDirectory, read_json, write_json};
use crate::error::NodeError;

const FORMAT_VERSION: u32 = 1;

/// The contents of `node.json`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeSettings {
    /// The invitation token, kept so that a node whose state is lost can find its run again.
    pub invitation: Option<String>,
    /// The reusable token with which the node obtains `invitation`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub application_token: Option<String>,
    /// How the volunteer identifies itself in the application.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub applicant_name: Option<String>,
    /// The text of a first voter's genesis, kept for the same purpose.
    #[serde(skip)]
    pub genesis: Option<String>,
    /// The UDP address to bind. `None` is a port that follows from the identity, or else a free one.
    pub listen: Option<SocketAddr>,
    /// Addresses, as `HOST:PORT`, to publish instead of the bound ones.
    pub advertise: Vec<String>,
    /// The URL of the collective's relay.
    pub relay: Option<String>,
    /// Relays, besides `relay` and those of the genesis, through which this node may dial peers.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub allowed_relays: Vec<String>,
    /// Whether all traffic passes through the relay.
    pub is_relay_only: bool,
    /// Where to serve the API and the dashboard.
    pub http: Option<SocketAddr>,
    /// Where to write TensorBoard event files.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tensorboard_directory: Option<PathBuf>,
    /// A prepared dataset that the node only reads. `None` makes a replica of stage 0 fetch its own copy.
    pub dataset_directory: Option<PathBuf>,
    /// The URL of a prepared dataset, from which a replica of stage 0 reads what it lacks.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub dataset_url: Option<String>,
    /// The file with the endpoint and the credentials of an `s3://` URL.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub s3_config_path: Option<PathBuf>,
    /// The output of `shapeshift import`, from which this node sends each member its stage.
    pub import_directory: Option<PathBuf>,
    /// A Hugging Face model whose predictions are the drafts of this gateway's answers.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub draft_model_directory: Option<PathBuf>,
    /// Where the node computes.
    #[serde(skip_serializing_if = "DeviceSelection::is_auto")]
    pub device: DeviceSelection,
    /// The name of the machine's region, for the placement draw.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
    /// The rate of the machine's uplink, for the placement draw and the planner.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uplink_bits_per_second: Option<u64>,
    /// What the node may use of its machine.
    pub limits: Limits,
    /// Whether the node may take a stage for which it is far too slow.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub allows_slow_machine: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pause: Option<ManualPause>,
    /// Set by `local` for the nodes of its cluster.
    pub supervision: Option<Supervision>,
}

/// A volunteer's limits. `None` is unlimited.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Threads for one compute job.
    pub thread_count: Option<NonZeroUsize>,
    /// Upload rate.
    pub upload_bits_per_second: Option<u64>,
    /// The budget for the process's resident memory.
    pub memory_bytes: Option<u64>,
    /// Disk space for the stage's versions.
    pub disk_bytes: Option<u64>,
    /// The bytes exchanged with other nodes in one calendar month, in both directions.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub monthly_traffic_bytes: Option<u64>,
    /// The times of day at which the node works.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub schedule: Option<DailySchedule>,
}

impl Limits {
    pub fn get_thread_count(&self) -> NonZeroUsize {
        self.thread_count.or_else(|| std::thread::available_parallelism().ok()).unwrap_or(NonZeroUsize::MIN)
    }
}

/// What `local` adds to a node's settings.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Supervision {
    /// The file that `local` keeps locked while it runs.
    pub lock_path: PathBuf,
    /// The value of `--seed`, which fixes the initial weights and the data order.
    pub seed: Option<u64>,
    /// The stage that a scenario's `pinned_draw` gives the node.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub requested_stage: Option<usize>,
    /// The number of nodes that share the memory of this machine.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub machine_node_count: Option<NonZeroU64>,
    /// The emulated link.
    pub link: Option<LinkConditions>,
    /// How many times longer each compute job takes. Values up to 1 have no effect.
    pub compute_slowdown: f64,
    /// The emulated disk's write rate.
    pub disk_bytes_per_second: Option<NonZeroU64>,
    /// The emulated disk's added latency for each sync.
    #[serde(with = "humantime_serde")]
    pub disk_sync_latency: Duration,
    /// The events that fire faults.
    pub breakpoints: Breakpoints,
    /// Keeps up to this many bytes of the newest versions, seeds, activations and gradients on disk. It gives the
    /// extraction audit its coalition. It is off because an honest node must not store seeds, and only
    /// `shapeshift audit` turns it on (`journal/extraction-audit.md`).
    pub recording_byte_limit: Option<u64>,
    /// Replaces the passes by noise that takes this GPU's time, which lets CPUs rehearse a run at its real size. It is
    /// off because the model then learns nothing (`journal/rehearsal.md`).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub emulated_gpu: Option<GpuProfile>,
    /// Makes the node's training results wrong, to test their detection (`journal/verified-work.md`).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub arithmetic_fault: Option<ArithmeticFault>,
}

#[derive(Serialize, Deserialize)]
struct SettingsFile<T> {
    format_version: u32,
    settings: T,
    /// Earlier releases refuse an unknown field only within `settings`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    genesis: Option<String>,
}

impl NodeSettings {
    pub(crate) fn get_emulated_gpu(&self) -> Option<GpuProfile> {
        self.supervision.as_ref()?.emulated_gpu
    }

    /// Stores the value of `--invite`, which is an invitation or an application token.
    pub fn set_token(&mut self, text: &str) {
        self.application_token = ApplicationToken::has_prefix(text).then(|| text.trim().to_owned());
        if self.application_token.is_none() {
            self.invitation = Some(text.trim().to_owned());
        }
    }

    /// Whether the node must apply before it starts. Until it has joined, its approved invitation may lapse.
    pub fn needs_approval(&self, directory: &NodeDirectory) -> bool {
        self.application_token.is_some() && !directory.get_contacts_path().exists()
    }

    /// Returns the invitation, or with an application token and `is_applying` a placeholder for the one that an application of `identity` would obtain.
    pub fn parse_invitation(
        &self,
        is_applying: bool,
        identity: PublicKey,
    ) -> Result<Option<InvitationToken>, TextError> {
        match self.application_token.as_deref().map(str::parse::<ApplicationToken>).transpose()? {
            Some(token) if is_applying => Ok(Some(token.create_placeholder(identity))),
            _ => self.invitation.as_deref().map(str::parse).transpose(),
        }
    }

    /// Reads the settings of the node in `directory`.
    pub fn read(directory: &NodeDirectory) -> Result<Self, NodeError> {
        let path = directory.get_settings_path();
        let SettingsFile { format_version, settings, genesis } = read_json(&path)?;
        let settings = match format_version {
            FORMAT_VERSION => serde_json::from_value(settings).map_err(|error| error.to_string()),
            _ => Err(format!("format_version is {format_version}, expected {FORMAT_VERSION}")),
        };
        settings.map(|settings| Self { genesis, ..settings }).map_err(|reason| NodeError::InvalidFile { path, reason })
    }

    /// Replaces the settings of the node in `directory`.
    pub fn write(&self, directory: &NodeDirectory) -> Result<(), NodeError> {
        let file = SettingsFile { format_version: FORMAT_VERSION, settings: self, genesis: self.genesis.clone() };
        write_json(&directory.get_settings_path(), &file)
    }
}
