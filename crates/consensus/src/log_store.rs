//! openraft's log storage: reads come from memory, and writes are queued for the disk.

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::{Arc, Mutex};

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogState, RaftLogReader};
use tokio::sync::{mpsc, oneshot};

use crate::disk::{Write, WriteRequest};
use crate::durable_state::{Change, DurableState};
use crate::message::CHUNK_BYTE_COUNT;
use crate::types::{Entry, LogId, SnapshotData, SnapshotMeta, Types, Vote, lock_mutex};

struct SharedLog {
    /// Includes the queued writes.
    state: DurableState,
    purged: Option<LogId>,
    /// `None` once the session has ended.
    writes: Option<mpsc::Sender<WriteRequest>>,
}

impl SharedLog {
    fn queue_write(&self, write: Write, on_durable: impl FnOnce() + Send + 'static) -> io::Result<()> {
        let writes = self.writes.as_ref().ok_or_else(create_closed_error)?;
        let result = writes.try_send((write, Box::new(on_durable)));
        result.map_err(|error| io::Error::other(format!("cannot queue a write to raft.log: {error}")))
    }
}

pub(crate) fn create_closed_error() -> io::Error {
    io::Error::other("the consensus session has ended")
}

/// Returns a write callback and a future that resolves when it is called.
fn create_completion() -> (impl FnOnce() + Send, impl Future<Output = io::Result<()>>) {
    let (sender, receiver) = oneshot::channel();
    (move || sender.send(()).unwrap_or(()), async { receiver.await.map_err(|_| create_closed_error()) })
}

/// A shared handle to one session's log.
#[derive(Clone)]
pub(crate) struct LogStore {
    log: Arc<Mutex<SharedLog>>,
}

impl LogStore {
    pub fn new(state: DurableState, writes: mpsc::Sender<WriteRequest>) -> Self {
        let purged = state.get_snapshot_log_id();
        Self { log: Arc::new(Mutex::new(SharedLog { state, purged, writes: Some(writes) })) }
    }

    pub fn read_state<T>(&self, read: impl FnOnce(&DurableState) -> T) -> T {
        read(&lock_mutex(&self.log).state)
    }

    /// Refuses further writes, which lets the writer finish.
    pub fn close_queue(&self) {
        lock_mutex(&self.log).writes = None;
    }

    /// Compacts the stored log to this snapshot, unless a newer one is stored.
    pub async fn save_snapshot(&self, meta: SnapshotMeta, data: SnapshotData) -> io::Result<()> {
        let (on_durable, completion) = create_completion();
        {
            let mut log = lock_mutex(&self.log);
            if meta.last_log_id > log.state.get_snapshot_log_id() {
                log.state.snapshot = Some((meta, data));
            }
            log.queue_write(Write::Checkpoint(log.state.create_checkpoint()), on_durable)?;
        }
        completion.await
    }

    fn submit_change(&self, change: Change, on_durable: impl FnOnce() + Send + 'static) -> io::Result<()> {
        let mut log = lock_mutex(&self.log);
        log.queue_write(Write::Change(change.clone()), on_durable)?;
        log.state.apply_change(change);
        Ok(())
    }
}

fn estimate_byte_count(entry: &Entry) -> usize {
    match &entry.payload {
        EntryPayload::Blank => 0,
        EntryPayload::Normal(command) => command.0.len(),
        EntryPayload::Membership(membership) => membership.nodes().count() * 128,
    }
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let log = lock_mutex(&self.log);
        let entries =
            log.state.entries.range(range).skip_while(|(index, _)| log.purged.is_some_and(|id| **index <= id.index));
        Ok(entries.map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut entries = self.try_get_log_entries(start..end).await?;
        let mut byte_count = 0;
        let fitting_entries = entries.iter().take_while(|entry| {
            byte_count += estimate_byte_count(entry);
            byte_count <= CHUNK_BYTE_COUNT
        });
        entries.truncate(fitting_entries.count().max(1));
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.read_state(|state| state.vote))
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let log = lock_mutex(&self.log);
        Ok(LogState { last_purged_log_id: log.purged, last_log_id: log.state.get_last_log_id().max(log.purged) })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let (on_durable, completion) = create_completion();
        let is_new_promise = self.read_state(|state| state.vote.is_none_or(|saved| saved.leader_id != vote.leader_id));
        self.submit_change(Change::Vote(*vote), on_durable)?;
        // Marking a saved vote as committed promises nothing new. Waiting would delay the leader's first heartbeat.
        if is_new_promise { completion.await } else { Ok(()) }
    }

    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        self.submit_change(Change::Commit(committed), || {})
    }

    async fn read_committed(&mut self) -> io::Result<Option<LogId>> {
        Ok(self.read_state(|state| state.committed))
    }

    async fn append<I: IntoIterator<Item = Entry> + Send>(
        &mut self,
        entries: I,
        callback: IOFlushed<Types>,
    ) -> io::Result<()> {
        self.submit_change(Change::Append(entries.into_iter().collect()), move || callback.io_completed(Ok(())))
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        self.submit_change(Change::TruncateAfter(last_log_id), || {})
    }

    /// Frees memory only: the checkpoint that stored the snapshot has already removed these entries from the disk.
    /// Entries after the stored snapshot are only hidden, because a checkpoint needs them until a newer one is stored.
    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        let mut log = lock_mutex(&self.log);
        log.purged = Some(log_id);
        if let Some(snapshot_log_id) = log.state.get_snapshot_log_id() {
            log.state.entries = log.state.entries.split_off(&(log_id.index.min(snapshot_log_id.index) + 1));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use openraft::StorageError;
    use openraft::testing::log::{StoreBuilder, Suite};

    use super::*;
    use crate::StateMachine;
    use crate::state_machine::{Applier, StateMachineAdapter};
    use crate::types::RaftId;

    impl From<u64> for RaftId {
        fn from(nonce: u64) -> Self {
            Self { nonce, ..Self::default() }
        }
    }

    struct CommandList(Vec<u8>);

    impl StateMachine for CommandList {
        fn apply(&mut self, _: u64, command: &[u8]) -> Result<(), String> {
            self.0.extend(command);
            Ok(())
        }

        fn snapshot(&self) -> Vec<u8> {
            self.0.clone()
        }

        fn restore(&mut self, snapshot: &[u8]) -> Result<(), String> {
            self.0 = snapshot.to_vec();
            Ok(())
        }
    }

    /// The suite never reopens a store, so writes are acknowledged without a disk.
    struct MemoryStoreBuilder;

    impl StoreBuilder<Types, LogStore, StateMachineAdapter> for MemoryStoreBuilder {
        async fn build(&self) -> Result<((), LogStore, StateMachineAdapter), StorageError<Types>> {
            let (writes, mut requests) = mpsc::channel::<WriteRequest>(1024);
            tokio::spawn(async move {
                while let Some((_, on_durable)) = requests.recv().await {
                    on_durable();
                }
            });
            let log_store = LogStore::new(DurableState::default(), writes);
            let applier = Applier::new(Box::new(CommandList(Vec::new())), Arc::new(drop));
            Ok(((), log_store.clone(), StateMachineAdapter::new(Arc::new(Mutex::new(applier)), log_store)))
        }
    }

    #[tokio::test]
    async fn passes_the_storage_suite_of_openraft() {
        Suite::test_all(MemoryStoreBuilder).await.unwrap();
    }
}
