//! When a replica may delete a file that its ledger no longer needs.
//!
//! A restart may lose an unconfirmed entry, and the run then needs the files that the entry has superseded. After a power
//! loss, a recovery may also continue from this node's stored ledger, which names a deleted version only on a full disk.

use std::time::{Duration, Instant};

use crate::context::Context;
use crate::version::Position;

/// After this long, the nodes with working disks have synced a confirmed entry and deleted the versions that it supersedes.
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

    /// Later saves substitute for a confirmation that is unavailable, which bounds the number of retained files.
    fn needs_confirmation(self, context: &Context) -> bool {
        let confirmation = &context.environment.confirmation;
        // A restarted process first sees a replaced set long after the position that the ledger has recorded.
        let recorded_position = context.ledger.get_witness_sets().find_replacement_position();
        let replacement_position = confirmation.replaced_set_position.into_iter().chain(recorded_position).min();
        let is_witnessed = self.ledger_index <= confirmation.witnessed_index
            && replacement_position.is_none_or(|position| self.position > Some(position));
        context.ledger.is_quorum_member(context.member_id)
            && self.ledger_index > confirmation.ledger_index
            && !is_witnessed
    }

    pub fn is_permitted(self, context: &Context) -> bool {
        self.is_ledger_durable(context) && !self.needs_confirmation(context)
    }

    /// Whether the deletion waits only for a ledger write that is failing, although other nodes have confirmed the entry.
    pub fn is_blocked_by_write_failure(self, context: &Context) -> bool {
        context.environment.ledger_log.failure.is_some()
            && self.ledger_index <= context.environment.confirmation.ledger_index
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

    /// Requests the sync and the confirmation that the deletion needs. Returns whether it is permitted. The caller polls.
    pub fn request_permission(self, context: &mut Context) -> bool {
        if self.needs_confirmation(context) {
            let confirmation = &mut context.environment.confirmation;
            confirmation.deletion_index = confirmation.deletion_index.max(self.ledger_index);
        }
        let log = &mut context.environment.ledger_log;
        log.required_index = log.required_index.max(self.ledger_index);
        self.is_permitted(context)
    }
}
