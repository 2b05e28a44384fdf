//! Makes all copies of a migrated ledger identical.
//!
//! Each node migrates its own snapshot and entries, so two copies with one history may differ in their state. The first
//! coordinator therefore commits its state in chunks, before any other command, and every node adopts that state.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::size_limits::MAX_ENTRY_BYTES;
use crate::version::Digest;
use crate::{Command, Ledger, Lineage, Refusal};

const MAX_CHUNK_BYTES: usize = MAX_ENTRY_BYTES / 2;

/// A part of the coordinator's encoded ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StateChunk {
    /// The index of that ledger. The chunk is refused after any other entry, whose effect it would lack.
    ledger_index: u64,
    offset: usize,
    /// The lineage of that ledger, in the last chunk only. Each chunk extends it, so it is not part of `bytes`.
    lineage: Option<Lineage>,
    bytes: Bytes,
}

impl Ledger {
    /// Whether this ledger was migrated, and may still differ from the other nodes' copies.
    pub fn awaits_adoption(&self) -> bool {
        self.adopted_bytes.is_some()
    }

    /// Returns the only command of the next entry, while [`Self::awaits_adoption`].
    pub fn create_adoption_command(&self) -> Option<Command> {
        let adopted_bytes = self.adopted_bytes.as_ref()?;
        // The fields that each chunk's entry changes are omitted, so that all chunks are parts of one encoding.
        let (history_digest, lineage) = (Digest([0; 32]), Default::default());
        let state = Self { index: 0, history_digest, lineage, adopted_bytes: None, ..self.clone() };
        let bytes = Bytes::from(state.to_bytes());
        let offset = if bytes.starts_with(adopted_bytes) { adopted_bytes.len() } else { 0 };
        let end = bytes.len().min(offset + MAX_CHUNK_BYTES);
        let (lineage, bytes) = ((end == bytes.len()).then(|| self.lineage.clone()), bytes.slice(offset..end));
        Some(Command::AdoptState(StateChunk { ledger_index: self.index, offset, lineage, bytes }))
    }

    pub(crate) fn adopt_state(&mut self, chunk: &StateChunk, previous_index: u64) -> Result<(), Refusal> {
        let &StateChunk { ledger_index, offset, ref lineage, ref bytes } = chunk;
        let refusal = Refusal::UnexpectedStateChunk { ledger_index, offset };
        let adopted_bytes = self.adopted_bytes.as_ref().filter(|_| ledger_index == previous_index);
        let Some(prefix) = adopted_bytes.and_then(|bytes| bytes.get(..offset)) else { return Err(refusal) };
        let bytes = [prefix, bytes].concat();
        if let Some(lineage) = lineage.clone() {
            let state = Self::from_bytes(&bytes).ok().filter(|state| state.genesis == self.genesis).ok_or(refusal)?;

            *self = Self { index: self.index, history_digest: self.history_digest, lineage, ..state };
            self.extend_lineage();
            // Unsaved work followed the rules of the earlier release.
            self.abort_attempt();
        } else {
            self.adopted_bytes = Some(bytes.into());
        }
        Ok(())
    }
}
