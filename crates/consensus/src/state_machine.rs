//! The caller's state machine and its adapter to openraft.

use std::io;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};

use crate::event::EventHandler;
use crate::log_store::{LogStore, create_closed_error};
use crate::types::{Entry, LogId, RaftSnapshot, SnapshotData, SnapshotMeta, StoredMembership, Types, lock_mutex};
use crate::{ConsensusError, Event};

/// A deterministic state machine. A member keeps its own instance, from which it takes snapshots.
pub trait StateMachine: Send + 'static {
    /// Applies the committed command at `index`, or returns the reason why it is unreadable. No later command is
    /// applied after a failure.
    fn apply(&mut self, index: u64, command: &[u8]) -> Result<(), String>;
    /// Serializes the state.
    fn snapshot(&self) -> Vec<u8>;
    /// Replaces the state with a snapshot, or returns the reason why the snapshot is invalid.
    fn restore(&mut self, snapshot: &[u8]) -> Result<(), String>;
    /// Returns true, once, after a command has removed data that must also leave the stored snapshot and log.
    fn take_compaction_request(&mut self) -> bool {
        false
    }
}

/// Applies entries and reports each command once, even when a later session replays it.
pub(crate) struct Applier {
    state_machine: Box<dyn StateMachine>,
    on_event: EventHandler,
    applied: SnapshotMeta,
    command_index: u64,
    reported_index: u64,
    /// Number of the session whose adapter may use this applier.
    session_number: u64,
}

impl Applier {
    pub fn new(state_machine: Box<dyn StateMachine>, on_event: EventHandler) -> Self {
        Self {
            state_machine,
            on_event,
            applied: SnapshotMeta::default(),
            command_index: 0,
            reported_index: 0,
            session_number: 0,
        }
    }

    pub fn restore_snapshot(&mut self, meta: &SnapshotMeta, data: &SnapshotData) -> Result<(), ConsensusError> {
        let index = data.command_index;
        self.state_machine.restore(&data.bytes).map_err(|reason| ConsensusError::InvalidSnapshot { index, reason })?;
        self.applied = meta.clone();
        self.report_event(index, Event::Restored { index, snapshot: data.bytes.clone() });
        Ok(())
    }

    pub fn take_compaction_request(&mut self) -> bool {
        self.state_machine.take_compaction_request()
    }

    fn apply_entry(&mut self, entry: Entry) -> Result<(), ConsensusError> {
        match entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Membership(membership) => {
                self.applied.last_membership = StoredMembership::new(Some(entry.log_id), membership);
            }
            EntryPayload::Normal(command) => {
                let index = entry.log_id.index;
                let result = self.state_machine.apply(index, &command.0);
                let previous_index = self.command_index;
                // An unreadable command is reported too, so that the caller learns why this member stops.
                self.report_event(index, Event::Committed { previous_index, index, bytes: command.0 });
                if let Err(reason) = result {
                    self.command_index = previous_index;
                    return Err(ConsensusError::InvalidCommand { index, reason });
                }
            }
        }
        self.applied.last_log_id = Some(entry.log_id);
        Ok(())
    }

    fn report_event(&mut self, index: u64, event: Event) {
        self.command_index = index;
        if index > self.reported_index {
            self.reported_index = index;
            (self.on_event)(event);
        }
    }

    fn create_snapshot(&self) -> SnapshotData {
        SnapshotData { command_index: self.command_index, bytes: Bytes::from(self.state_machine.snapshot()) }
    }
}

/// One session's access to the applier.
#[derive(Clone)]
pub(crate) struct StateMachineAdapter {
    applier: Arc<Mutex<Applier>>,
    session_number: u64,
    log_store: LogStore,
}

impl StateMachineAdapter {
    /// Revokes the previous session's access. openraft then restores the stored snapshot and replays the log.
    pub fn new(applier: Arc<Mutex<Applier>>, log_store: LogStore) -> Self {
        let session_number = {
            let mut applier = lock_mutex(&applier);
            applier.applied = SnapshotMeta::default();
            applier.session_number += 1;
            applier.session_number
        };
        Self { applier, session_number, log_store }
    }

    fn use_applier<T>(&self, operation: impl FnOnce(&mut Applier) -> T) -> io::Result<T> {
        let mut applier = lock_mutex(&self.applier);
        if applier.session_number == self.session_number {
            Ok(operation(&mut applier))
        } else {
            Err(create_closed_error())
        }
    }
}

impl RaftSnapshotBuilder<Types> for StateMachineAdapter {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<RaftSnapshot> {
        let (meta, snapshot) = self.use_applier(|applier| (applier.applied.clone(), applier.create_snapshot()))?;
        self.log_store.save_snapshot(meta.clone(), snapshot.clone()).await?;
        Ok(RaftSnapshot { meta, snapshot })
    }
}

impl RaftStateMachine<Types> for StateMachineAdapter {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        self.use_applier(|applier| (applier.applied.last_log_id, applier.applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.use_applier(|applier| applier.apply_entry(entry))?.map_err(io::Error::other)?;
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, snapshot: SnapshotData) -> io::Result<()> {
        self.use_applier(|applier| applier.restore_snapshot(meta, &snapshot))?.map_err(io::Error::other)?;
        // At startup openraft installs the snapshot that is already stored.
        if meta.last_log_id == self.log_store.read_state(|state| state.get_snapshot_log_id()) {
            return Ok(());
        }
        self.log_store.save_snapshot(meta.clone(), snapshot).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<RaftSnapshot>> {
        Ok(self
            .log_store
            .read_state(|state| state.snapshot.clone())
            .map(|(meta, snapshot)| RaftSnapshot { meta, snapshot }))
    }
}
