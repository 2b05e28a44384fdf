//! The boundary of the state machine: what its driver feeds in and what the driver must carry out.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use shapeshift_data::Dataset;
use shapeshift_model::Seed;
use shapeshift_model::compute::Backend;
pub use shapeshift_storage::StorageRequest;
use shapeshift_storage::{Contents, Spool};

use crate::encoding::DecodeError;
use crate::event::Event;
use crate::genesis::Genesis;
use crate::identity::{PublicKey, SecretKey};
use crate::inference::{ServingRequest, ServingResponse};
use crate::ledger::Entry;
use crate::ledger::admission::{InvitationError, InvitationToken, Proposal};
use crate::ledger::evidence::Submission;
use crate::memory_limits::MemoryLimits;
use crate::message::{EntryBatch, Message, Snapshot};
use crate::protocol_version::UnsupportedProtocolVersion;

/// How often the driver feeds `Input::Tick`, unless `Node::get_max_tick_interval` allows a longer interval.
pub const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// The longest interval between the ticks of a replica that only follows its lead.
pub(crate) const FOLLOWER_TICK_INTERVAL: Duration = Duration::from_millis(150);

/// The requests for a validator's votes have IDs from here on. At most one of them is unanswered.
pub const FIRST_VOTE_REQUEST_ID: u64 = 1 << 63;

/// What a node needs to start.
pub struct NodeOptions {
    pub secret_key: SecretKey,
    /// Given to the genesis voters. Other nodes learn it when they join.
    pub genesis: Option<Arc<Genesis>>,
    /// Given to every other node at its first start. The node stores it.
    pub invitation: Option<InvitationToken>,
    /// Where peers can reach this process.
    pub addresses: Vec<String>,
    /// Seeds the generator of transform seeds and incarnations. It must come from the operating system.
    pub entropy: [u8; 32],
    /// Wall-clock time at the start. Safety never depends on it.
    pub unix_time: Duration,
}

/// Replaces the random initial weights of this node's stage.
#[derive(Clone)]
pub enum InitialWeights {
    Seed(Seed),
    /// A verified `safetensors` file.
    Imported(Bytes),
}

/// Where a node keeps the snapshots and updates that learners have pinned, beyond `memory_byte_limit`.
pub struct TransferSpool {
    pub files: Arc<dyn Spool>,
    pub memory_byte_limit: usize,
}

/// The start of the name of each file that holds a checkpoint.
pub const CHECKPOINT_PREFIX: &str = "checkpoint";

/// The files and logs of the node's directory at the start.
#[derive(Default)]
pub struct StoredContents {
    pub files: BTreeMap<String, Bytes>,
    pub logs: BTreeMap<String, Vec<Bytes>>,
    /// The size of each file that is read only on `Output::ReadFile`.
    pub archives: BTreeMap<String, u64>,
}

impl From<Contents> for StoredContents {
    fn from(contents: Contents) -> Self {
        Self { files: contents.files, logs: contents.logs, archives: contents.archives }
    }
}

/// Something that happened.
pub enum Input {
    Tick,
    /// A message from an authenticated peer.
    Message {
        peer: PublicKey,
        message: Message,
    },
    JobFinished(JobResult),
    /// Every storage request is answered, in the order of its execution. The error text is shown to the user.
    StorageFinished {
        request_id: u64,
        result: Result<(), String>,
    },
    /// Answers `Output::ReadFile`. The contents are `None` if the file does not exist.
    FileRead(Result<Option<Bytes>, String>),
    /// Answers `Output::ReadContents`.
    ContentsRead(Result<StoredContents, String>),
    Consensus(ConsensusEvent),
    /// Answers `Output::Proposal`. The node proposes `submissions` without checking them.
    Proposal {
        ledger_index: u64,
        submissions: Vec<Submission>,
    },
    /// The state of the transport, a few times a second.
    Links {
        peers: BTreeMap<PublicKey, LinkState>,
        uplink_bytes_per_second: Option<u64>,
    },
    /// Answers `Output::RequestCredit`.
    SendCredit(SendCredit),
    AddressesChanged(Vec<String>),
    /// All datasets that are open. A replica of stage 0 takes no work without those of the ledger's mixture.
    Datasets(Vec<Arc<Dataset>>),
    /// The open datasets of which this node reads some files from its peers.
    PartialDatasets(Vec<crate::version::Digest>),
    /// Follows `Output::Admitted`. Without it, a learner that falls far behind loses its pin.
    Spool(TransferSpool),
    /// Follows `Output::Admitted`, and every change of the device. Without it, memory is unlimited.
    MemoryLimits(MemoryLimits),
    /// A seed must directly follow `Output::Admitted`. An imported stage may come at any time.
    InitialWeights(InitialWeights),
    /// Passes a founder proposal toward the ledger. It may be lost, so the caller repeats it until it is executed.
    SubmitProposal(Box<Proposal>),
    /// Asks the members for their ledgers. `Node::get_ledger_query_result` has the answers a few seconds later.
    QueryLedgers,
    /// An inference request, which `Output::Serving` answers.
    Serving {
        request_id: u64,
        request: ServingRequest,
    },
    /// Requests the stages' metrics, which a later status shows, unless they were requested recently.
    RefreshStageMetrics,
    /// Hands this node's work to its peers. `Output::Exit` follows within a few seconds.
    Leave,
    /// Like `Leave`, but the node keeps working while the run needs it, and repeats the handover until it succeeds.
    Pause,
    /// Like `Pause`, for a node that serves HTTP. Each handover is preceded by [`PausePhase::Draining`].
    GatewayPause,
    /// Ends [`PausePhase::Draining`].
    HttpStopped,
}

/// What a pending pause requires of the driver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PausePhase {
    /// The node works, and a gateway serves its clients.
    Deferred,
    /// The driver stops the HTTP server, commits its charges, and then sends `Input::HttpStopped`.
    Draining,
    /// `Output::Exit` follows, unless the handover is cancelled.
    HandingOver,
    /// Nothing can confirm the handover, and the run gains nothing from this process. The driver may stop it, but the run
    /// may need its directory.
    Unconfirmed,
}

/// Bytes of `Priority::Tensor` messages to one peer.
#[derive(Clone, Copy, Debug)]
pub struct SendCredit {
    pub peer: PublicKey,
    pub(crate) byte_count: usize,
}

/// The transport's view of one peer.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkState {
    pub round_trip_time: Duration,
    pub queued_tensor_bytes: usize,
    /// For how long messages to the peer have been undeliverable.
    pub unreachable_duration: Duration,
    pub is_relayed: bool,
    /// The peer says that it now sends to a newer process with this node's identity.
    pub is_superseded: bool,
    /// The run's protocol version according to a peer that refuses this node as too old.
    pub required_protocol_version: Option<u32>,
}

/// An output of this node's validator. As an input it is trusted, which only tests use.
#[derive(Clone, Debug)]
pub enum ConsensusEvent {
    Committed(Box<EntryBatch>),
    /// This validator has voted against a proposal of the entry after `ledger_index`.
    ProposalRefused {
        ledger_index: u64,
        reason: String,
    },
    /// Replaces the ledger with a later one.
    Restored(Box<Snapshot>),
    /// A node is named as leader to itself only after every earlier entry was delivered.
    Leader {
        peer: Option<PublicKey>,
        term: u64,
    },
}

/// A request of the coordinator to this node's validator.
#[derive(Clone, Debug)]
pub enum ConsensusRequest {
    /// The entry that follows `ledger_index`.
    Propose { ledger_index: u64, submissions: Vec<Submission> },
    /// Ignored unless this node leads and the named voter has caught up.
    TransferLeadership(PublicKey),
}

/// Something that the driver must do.
pub enum Output {
    /// Best effort, and in order for one peer and `Message::get_priority`.
    Send {
        peer: PublicKey,
        message: Message,
    },
    /// The driver returns the credit exactly once, when the earlier `Priority::Tensor` messages to its peer have left
    /// the transport's queue, sent or not.
    RequestCredit(SendCredit),
    SetAddresses {
        peer: PublicKey,
        addresses: Vec<String>,
    },
    /// Opens a connection that will be needed soon.
    Connect(PublicKey),
    RunJob(ScheduledJob),
    /// Buffers whose total size grows with the stage. The driver drops them on another thread.
    Free(Box<dyn Send>),
    /// Storage requests run in order. Those from [`FIRST_VOTE_REQUEST_ID`] on may overtake the others.
    Store {
        request_id: u64,
        request: StorageRequest,
    },
    /// Reads the file with this name.
    ReadFile(String),
    /// Reads the directory as at the start.
    ReadContents,
    /// This node has seen the entry become final. Only checkers need this.
    Committed(Entry),
    /// The coordinator's entry after `ledger_index`. See `Node::divert_proposals`.
    Proposal {
        ledger_index: u64,
        submissions: Vec<Submission>,
    },
    /// A joining node has learned its run. The next output spends its invitation.
    GenesisReceived(Arc<Genesis>),
    /// The node knows its run and stage, once per process.
    Admitted {
        genesis: Arc<Genesis>,
        stage_index: usize,
    },
    Serving {
        request_id: u64,
        response: ServingResponse,
    },
    Event(Event),
    Exit(ExitReason),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExitReason {
    #[error("the node has left the run")]
    Left,
    #[error("a newer process with the same identity has registered")]
    Fenced,
    #[error("the identity was removed from the run")]
    Removed,
    #[error("the identity was removed from the run, because it {0}; check its hardware")]
    RemovedByVerdict(crate::ledger::Offense),
    #[error("the run has continued a history that lacks this admission; join with a new key and invitation")]
    AdmissionLost,
    #[error("the run refused this node: {0}")]
    Refused(InvitationError),
    #[error(transparent)]
    Outdated(#[from] UnsupportedProtocolVersion),
    #[error("cannot read the committed ledger at index {index}: {reason}")]
    UnreadableLedger { index: u64, reason: String },
}

impl ExitReason {
    pub(crate) fn from_decode_error(index: u64, error: DecodeError) -> Self {
        match error {
            DecodeError::UnsupportedProtocolVersion(error) => Self::Outdated(error),
            error => Self::UnreadableLedger { index, reason: error.to_string() },
        }
    }
}

/// Begins the wait reason of a node that lacks data. The cause that follows this text may name the object store.
pub const DATASET_WAIT_REASON: &str = "this node cannot obtain intact training data";

/// Jobs of one lane run one at a time. Lanes run in parallel, so that a long fold does not delay a forward pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum JobLane {
    /// Forward and backward passes.
    Pipeline,
    /// Inference and validation, which must not wait for a long pass.
    Inference,
    /// The passes of a draft model, which must not delay those of the stage.
    Draft,
    /// Updates, folds and snapshots.
    State,
    /// Sums and checks the shards of a striped gradient, which peers must not wait for while a matrix is updated.
    Reduction,
    /// Snapshots and spooled files for learners, which must not wait for a long update.
    Transfer,
    /// Reads, compresses and verifies the chunks of a transfer, on one thread.
    Chunk,
    /// Reads training tokens, on one thread. It may wait for a remote store.
    Data,
    /// Waits for a grammar worker. Its jobs run in parallel, because a customer's schema decides how long each takes.
    Grammar,
}

/// Within a lane, the first priority runs first, and equal priorities run in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum JobPriority {
    CriticalPath,
    /// The passes of a step. All work of an older step goes first, because later steps wait for its update.
    Step {
        step: u64,
        is_deferred: bool,
    },
    Deferred,
    /// No step waits for the job, so its age is no sign of a straggler. It does not start in a short gap between other jobs.
    Idle,
}

pub(crate) type Task = Box<dyn FnOnce(&dyn Backend) -> JobOutput + Send>;

/// A backend's job, or a function of encoded bytes, with the address of its result.
/// Its only I/O is on the corpus and the spool.
pub struct ScheduledJob {
    pub lane: JobLane,
    pub priority: JobPriority,
    /// Whether the job may run at the same time as others of its lane.
    pub is_independent: bool,
    pub(crate) id: Option<u64>,
    /// The job is cancelled if this is dropped before the job starts.
    pub(crate) owner: Option<Weak<()>>,
    pub(crate) task: Task,
}

impl ScheduledJob {
    /// Whether [`Self::run`] would return at once, because nothing needs the result any more.
    pub fn is_cancelled(&self) -> bool {
        self.owner.as_ref().is_some_and(|owner| owner.strong_count() == 0)
    }

    /// Runs the job. All jobs of a node need the same `backend`. The driver then sets `JobResult::duration`.
    pub fn run(self, backend: &dyn Backend) -> JobResult {
        // Memory that was released before the job is available to it.
        drop(backend.take_garbage());
        let output = (!self.is_cancelled()).then(|| (self.task)(backend));
        JobResult { id: self.id, output, duration: Duration::ZERO }
    }
}

pub struct JobResult {
    pub(crate) id: Option<u64>,
    /// `None` if the job was cancelled.
    pub(crate) output: Option<JobOutput>,
    /// How long the job ran, without its time in the queue. The planner derives the node's speed from it.
    pub duration: Duration,
}

/// A job's result, in a type of the role that submitted the job.
pub(crate) type JobOutput = Box<dyn RoleOutput>;

/// The result types that `Participant` passes to a role.
pub(crate) trait RoleOutput: Any + Send {}
