//! One simulated machine: a disk that outlives its processes, and the process that runs on it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shapeshift_model::compute::Executor;
use shapeshift_protocol::io::{JobLane, ScheduledJob, StorageRequest};
use shapeshift_protocol::ledger::admission::InvitationToken;
use shapeshift_protocol::version::Version;
use shapeshift_protocol::{Input, Node, PublicKey, SecretKey};
use shapeshift_storage::{MemoryFileSystem, Store};

use crate::faulty_device::FaultyDevice;
use crate::voter::VoterDisk;

pub(crate) type MachineIndex = usize;

pub(crate) struct Process {
    pub node: Node,
    pub backend: Executor<FaultyDevice>,
    pub store: Store<MemoryFileSystem>,
    /// While the process is paused, its inputs wait here.
    pub paused_inputs: Option<Vec<Input>>,
    /// The waiting jobs of each busy lane.
    pub job_queues: BTreeMap<JobLane, Vec<ScheduledJob>>,
    /// The first request is in progress.
    pub storage_queue: VecDeque<(u64, StorageRequest)>,
}

pub(crate) struct Machine {
    pub secret_key: SecretKey,
    pub public_key: PublicKey,
    pub invitation: Option<InvitationToken>,
    pub disk: MemoryFileSystem,
    pub voter_disk: VoterDisk,
    /// An earlier copy of the disk, which a fault may bring back.
    pub backup: Option<(MemoryFileSystem, VoterDisk)>,
    pub process: Option<Process>,
    /// Counts the starts, so that timers of an earlier process are ignored.
    pub generation: u64,
    pub stage_index: Option<usize>,
    pub job_duration: Duration,
    pub write_duration: Duration,
    pub tape_byte_limit: usize,
    /// A fault has destroyed data on the disk, and the node has not yet held a saved version again.
    pub has_damaged_disk: bool,
    /// The saved versions that the node has held in memory since that fault, oldest first.
    pub confirmed_versions: Vec<Version>,
}

impl Machine {
    pub fn create_backup(&self) -> (MemoryFileSystem, VoterDisk) {
        (self.disk.duplicate_disk(), self.voter_disk.clone())
    }

    pub fn is_running(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.paused_inputs.is_none())
    }
}
