//! Writes to the store on a blocking thread, so that a slow disk does not delay heartbeats.

use std::sync::{Arc, Mutex};

use shapeshift_storage::{FileSystem, StorageError, Store};
use tokio::sync::mpsc;

use crate::ConsensusError;
use crate::durable_state::{
    Change, DiskPosition, DurableState, RAFT_LOG_NAME, SEQUENCE_LOG_NAME, StoredLog, encode_batch, encode_checkpoint,
};
use crate::transport::Transport;
use crate::types::{encode_value, lock_mutex};

const MAX_BATCH_REQUEST_COUNT: usize = 256;

/// A write, applied in queue order.
pub(crate) enum Write {
    Change(Change),
    /// Replaces the log with this state, which includes every earlier change.
    Checkpoint(DurableState),
}

/// A write and the function to call once it is durable. After an error the function is dropped instead.
pub(crate) type WriteRequest = (Write, Box<dyn FnOnce() + Send>);

/// A member's directory.
pub(crate) struct Disk<F> {
    store: Arc<Mutex<Store<F>>>,
}

impl<F: FileSystem> Disk<F> {
    pub fn open(file_system: F) -> Result<(Self, StoredLog), ConsensusError> {
        let (store, contents) = Store::open(file_system)?;
        Ok((Self { store: Arc::new(Mutex::new(store)) }, StoredLog::decode_contents(&contents)?))
    }

    pub fn share_store(&self) -> Self {
        Self { store: self.store.clone() }
    }

    pub async fn read_log(&self) -> Result<StoredLog, ConsensusError> {
        StoredLog::decode_contents(&self.run_blocking(Store::reload_contents).await?)
    }

    pub async fn write_checkpoint(&self, position: DiskPosition, state: DurableState) -> Result<(), ConsensusError> {
        self.run_blocking(move |store| {
            store.replace_log(RAFT_LOG_NAME, &[encode_checkpoint(position, &state)])?;
            store.replace_log(SEQUENCE_LOG_NAME, &[encode_value(&position)])
        })
        .await
    }

    /// Writes the queued requests, several per sync, until the queue closes or a write fails.
    pub async fn run_writer(
        self,
        mut requests: mpsc::Receiver<WriteRequest>,
        transport: Arc<Transport>,
    ) -> Result<(), ConsensusError> {
        let mut batch = Vec::new();
        while requests.recv_many(&mut batch, MAX_BATCH_REQUEST_COUNT).await > 0 {
            let (writes, callbacks): (Vec<_>, Vec<_>) = batch.drain(..).unzip();
            let position = self.write_batch(transport.get_position(), writes).await?;
            // Every acknowledgement of the batch must carry the batch's sequence number.
            transport.set_sequence(position.sequence);
            callbacks.into_iter().for_each(|callback| callback());
        }
        Ok(())
    }

    async fn write_batch(
        &self,
        mut position: DiskPosition,
        writes: Vec<Write>,
    ) -> Result<DiskPosition, ConsensusError> {
        let mut checkpoint = None;
        let mut changes = Vec::new();
        for write in writes {
            match write {
                Write::Change(change) => changes.push(change),
                Write::Checkpoint(state) => (checkpoint, changes) = (Some(state), Vec::new()),
            }
        }
        if let Some(state) = checkpoint {
            position.sequence += 1;
            self.write_checkpoint(position, state).await?;
        }
        if !changes.is_empty() {
            let sync = changes.iter().any(Change::requires_sync);
            position.sequence += u64::from(sync);
            self.run_blocking(move |store| {
                store.append_log(RAFT_LOG_NAME, &encode_batch(position.sequence, &changes), sync)?;
                if sync { store.append_log(SEQUENCE_LOG_NAME, &encode_value(&position), false) } else { Ok(()) }
            })
            .await?;
        }
        Ok(position)
    }

    async fn run_blocking<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Store<F>) -> Result<T, StorageError> + Send + 'static,
    ) -> Result<T, ConsensusError> {
        let store = self.store.clone();
        let result = tokio::task::spawn_blocking(move || operation(&mut lock_mutex(&store))).await;
        Ok(result.map_err(ConsensusError::from_runtime_error)??)
    }
}
