//! When a replica may delete a file that its ledger no longer needs.
//!
//! A committed entry is final. After a power loss, a recovery may still continue from this node's stored ledger, which
//! therefore names a deleted version only on a full disk.

use std::time::{Duration, Instant};

use crate::context::Context;
use crate::version::Position;

/// After this long, the nodes with working disks have synced an entry and deleted the versions that it supersedes.
const WRITE_FAILURE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub(super) struct PendingDeletion {
    /// The ledger with this index does not need the file.
    ledger_index: u64,
    /// The position of the oldest version in the file, if it is known.
    position: Option<Position>,
    start_time: Instant,
}

impl PendingDeletion {
    pub fn new(context: &Context, position: Option<Position>) -> Self {
        Self { ledger_index: context.ledger.index, position, start_time: context.now }
    }

    pub fn is_ledger_durable(self, context: &Context) -> bool {
        self.ledger_index <= context.environment.ledger_log.durable_index
    }

    /// Whether the deletion waits only for a ledger write that is failing.
    pub fn is_blocked_by_write_failure(self, context: &Context) -> bool {
        context.environment.ledger_log.failure.is_some()
    }

    /// Whether a failing ledger write blocks the deletion, although the stored ledger precedes every version in the file.
    pub fn is_unknown_to_stored_ledger(self, context: &Context) -> bool {
        let written_position = context.environment.ledger_log.written_position;
        self.is_blocked_by_write_failure(context) && written_position.is_some() && self.position > written_position
    }

    /// Whether a failing ledger write still blocks the deletion after `WRITE_FAILURE_TIMEOUT`. It may need the file's space.
    pub fn has_write_timed_out(self, context: &Context) -> bool {
        self.is_blocked_by_write_failure(context) && context.now - self.start_time >= WRITE_FAILURE_TIMEOUT
    }

    /// Requests the sync that the deletion needs. Returns whether it is permitted. The caller polls.
    pub fn request_permission(self, context: &mut Context) -> bool {
        let log = &mut context.environment.ledger_log;
        log.required_index = log.required_index.max(self.ledger_index);
        self.is_ledger_durable(context)
    }
}
