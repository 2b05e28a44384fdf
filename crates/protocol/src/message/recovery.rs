//! The messages of the founders' recovery.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{LedgerStateId, LockedEntry, Message, Priority, Snapshot};
use crate::identity::{PublicKey, Signature};
use crate::ledger::MemberId;
use crate::ledger::admission::Proposal;
use crate::ledger::recovery::{LedgerId, LedgerSummary, RestartDocument, RestartWitness};
use crate::version::{Digest, Version};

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
    /// From the first voter, to the verifying committee of the restart that the recipient has promised.
    Draft(Box<RestartDraft>),
    /// The answer to `Draft`.
    Countersignature(Signature),
}

/// The inputs from which a validator computes the first ledger of a restart.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestartDraft {
    /// `Ledger::compute_state_digest` of the ledger that the restart continues.
    pub base_digest: Digest,
    /// The last entry of that ledger, unless the first voter knows it to be committed.
    pub locked_entry: Option<LockedEntry>,
    /// A member with the committed part of that ledger, and its index.
    pub source: Option<(PublicKey, u64)>,
    pub unix_time: Duration,
    pub answered_ids: BTreeSet<MemberId>,
    /// Those of the validators that have answered.
    pub final_states: Vec<FinalState>,
}

/// A member's signed statement of where it has stopped voting for a restart.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinalState {
    pub signer: PublicKey,
    pub state: LedgerStateId,
    /// The state after its locked entry, and the height and the round of that entry's prevotes.
    pub lock: Option<(LedgerStateId, (u64, u32))>,
    pub signature: Signature,
}

/// What a node holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LedgerReport {
    pub ledger: LedgerSummary,
    /// The ledger that the last restart has replaced, until its generation saves a version.
    pub archived_ledger: Option<LedgerSummary>,
    /// The restarts of the highest generation that the node has promised or seen, and those that precede a running one.
    pub restarts: Vec<Proposal>,
    /// The entry after `ledger` that may be committed with this node's precommit.
    pub locked_entry: Option<LockedEntry>,
    /// False while the node has decided an entry whose votes are not synced, which is in neither of the two.
    pub is_settled: bool,
    /// The requested version, once the node has verified it and written a separate copy.
    pub retained_version: Option<Version>,
    /// The node is still replaying or writing the requested version.
    pub is_loading_version: bool,
    /// `Proposal::compute_restart_digest` of the restart for which the node's promise is durable. It signs no further vote.
    pub promised_id: Option<Digest>,
    /// The node's signature of that promise.
    pub witness: Option<RestartWitness>,
    /// Present with `witness`, if the restart has a verifying committee and the node is settled.
    pub final_state: Option<FinalState>,
    /// For such a restart, `Ledger::compute_state_digest` of the node's ledger, and of that after `locked_entry`.
    pub base_digests: [Option<Digest>; 2],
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
    /// See `Proposal::compute_restart_digest`.
    pub restart_digest: Digest,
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
