//! One simulated machine: a disk that outlives its processes, and the process that runs on it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shapeshift_model::compute::Executor;
use shapeshift_protocol::MemoryLimits;
use shapeshift_protocol::io::{JobLane, ScheduledJob, StorageRequest};
use shapeshift_protocol::ledger::admission::InvitationToken;
use shapeshift_protocol::version::{Position, Version};
use shapeshift_protocol::{Input, Node, PublicKey, SecretKey};
use shapeshift_storage::{MemoryFileSystem, Store};

use crate::faulty_device::FaultyDevice;

pub(crate) type MachineIndex = usize;

pub(crate) struct Process {
    pub node: Node,
    pub backend: Arc<Executor<FaultyDevice>>,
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
    /// An earlier copy of the disk, which a fault may bring back.
    pub backup: Option<MemoryFileSystem>,
    pub process: Option<Process>,
    /// Counts the starts, so that timers of an earlier process are ignored.
    pub generation: u64,
    pub stage_index: Option<usize>,
    pub job_duration: Duration,
    pub write_duration: Duration,
    pub memory_limits: MemoryLimits,
    /// A fault has destroyed data on the disk, and the node has not yet held a saved version again.
    pub has_damaged_disk: bool,
    /// A fault has damaged the disk at any time, possibly in a file that the node has not read since.
    pub had_damaged_disk: bool,
    /// The saved position when a file of this machine was last corrupted.
    pub corruption_position: Option<Position>,
    /// The machine never starts again.
    pub is_retired: bool,
    /// The saved versions that the node has held in memory since that fault, oldest first.
    pub confirmed_versions: Vec<Version>,
}

impl Machine {
    /// A machine with an empty disk, whose jobs and writes take no time.
    pub fn new(secret_key: SecretKey, invitation: Option<InvitationToken>) -> Self {
        Self {
            public_key: secret_key.get_public_key(),
            secret_key,
            invitation,
            disk: MemoryFileSystem::new(),
            backup: None,
            process: None,
            generation: 0,
            stage_index: None,
            job_duration: Duration::ZERO,
            write_duration: Duration::ZERO,
            memory_limits: MemoryLimits::UNLIMITED,
            has_damaged_disk: false,
            had_damaged_disk: false,
            corruption_position: None,
            is_retired: false,
            confirmed_versions: Vec::new(),
        }
    }

    pub fn create_backup(&self) -> MemoryFileSystem {
        self.disk.duplicate_disk()
    }

    pub fn is_running(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.paused_inputs.is_none())
    }
}

/// Returns the bytes that `request` writes.
pub(crate) fn get_payloads(request: &StorageRequest) -> &[Bytes] {
    match request {
        StorageRequest::AppendLog { record: bytes, .. } => std::slice::from_ref(bytes),
        StorageRequest::WriteFile { parts, .. } | StorageRequest::ReplaceLog { records: parts, .. } => parts,
        StorageRequest::Delete { .. } => &[],
    }
}
