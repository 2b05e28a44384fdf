//! The messages of the founders' recovery.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{LockedEntry, Message, Priority, Snapshot};
use crate::ledger::admission::Proposal;
use crate::ledger::recovery::{LedgerId, LedgerSummary, RestartDocument, RestartWitness};
use crate::version::Version;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RecoveryMessage {
    /// Asks for a `Report` that compares with the sender's ledger, and changes nothing.
    Query(Box<LedgerId>),
    /// A signed restart, for the first voter that it names.
    Submit(Box<Proposal>),
    /// The first voter's answer to `Submit`.
    Refused(RecoveryRefusal),
    /// The first voter's answer to `Submit`, while the restart waits for a member that replays its log.
    AwaitsReplay,
    /// From the first voter: suspend the run, archive `version`, and send a `Report`.
    Prepare {
        document: Box<RestartDocument>,
        version: Option<Version>,
        /// The ledger with which the report compares.
        named_ledger: Box<LedgerId>,
        /// The recipient also ends every earlier generation permanently.
        requires_promise: bool,
    },
    Report(Box<LedgerReport>),
    /// From the first voter, for the recipient's present or archived ledger.
    LedgerRequest {
        is_archived: bool,
    },
    Ledger(Box<Snapshot>),
    Handshake(Box<Handshake>),
}

/// What a node holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LedgerReport {
    pub ledger: LedgerSummary,
    /// The ledger that the last restart has replaced, until its generation saves a version.
    pub archived_ledger: Option<LedgerSummary>,
    /// The restarts of the highest generation that the node has promised or seen.
    pub restarts: Vec<Proposal>,
    /// The entry after `ledger` that may be committed with this node's precommit.
    pub locked_entry: Option<LockedEntry>,
    /// False while the node has decided an entry whose votes are not synced, which is in neither of the two.
    pub is_settled: bool,
    /// The requested version, once the node has verified it and written a separate copy.
    pub retained_version: Option<Version>,
    /// The node is still replaying or writing the requested version.
    pub is_loading_version: bool,
    /// The ID of the restart for which the node's promise is durable. It signs no further vote.
    pub promised_id: Option<[u8; 16]>,
    /// The node's signature of that promise.
    pub witness: Option<RestartWitness>,
    /// The node has halted, because it knows of another history.
    pub is_halted: bool,
    /// The node may have voted for entries that it no longer has.
    pub has_lost_votes: bool,
    pub unix_time: Duration,
}

/// Tells a peer, which need not be a member, which generation and history the sender is in.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Handshake {
    /// The sealed restart of the highest generation that the sender knows, or two if they conflict.
    pub documents: Vec<RestartDocument>,
    pub ledger: LedgerId,
    /// The sender's ledger names the recipient.
    pub is_member: bool,
    /// The sender's generation has saved a version, so the founders can no longer return to the previous one.
    pub has_saved: bool,
    /// The sender does not follow the document, because its own history exceeds the accepted loss.
    pub exceeds_accepted_loss: bool,
    /// The sender's history lacks the last entry of the recipient's, which is of the same generation.
    pub has_conflict: bool,
    /// The replacements of founders because of which a history does not accept the recipient's restart.
    pub revoking_changes: Vec<Proposal>,
    pub is_reply: bool,
}

/// Why a restart has not taken effect, and will not unless it is submitted again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[error("{reason}")]
pub struct RecoveryRefusal {
    pub proposal_id: [u8; 16],
    pub reason: String,
}

impl RecoveryMessage {
    pub(crate) fn get_priority(&self) -> Priority {
        if matches!(self, Self::Ledger(_)) { Priority::Serving } else { Priority::Control }
    }
}

impl From<RecoveryMessage> for Message {
    fn from(message: RecoveryMessage) -> Self {
        Self::Recovery(message)
    }
}
