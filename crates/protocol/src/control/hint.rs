//! Signed statements that name the coordinator.
//!
//! Heartbeats and reports carry only the version of the sender's hint, and a peer with a newer hint answers with it.
//! The coordinator renews its hint periodically, which shows a member that its lead really reaches the coordinator.

use std::cmp::Ordering;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::ControlMessage;
use crate::context::Context;
use crate::identity::{SecretKey, Signature};
use crate::io::{ConsensusRequest, Output, StoredContents};
use crate::ledger::{Ledger, MemberId};
use crate::message::Message;
use crate::stored_records::{CHECKED_AT_START, RecordError};

const HINT_DOMAIN: &str = "shapeshift coordinator hint v1";
/// Holds a hint of the highest term, so that a node stays a witness of that term across a restart.
const HINT_LOG_NAME: &str = "hint.log";
/// Every node verifies one signature per interval.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(3);

/// Orders hints.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HintVersion {
    /// The coordinator's consensus term. An entry of this term is committed.
    pub term: u64,
    /// The number of renewals within the term.
    pub sequence: u64,
}

/// A voter's statement that `member_id` is the coordinator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoordinatorHint {
    pub version: HintVersion,
    pub member_id: MemberId,
    /// The index of the signer's ledger.
    pub ledger_index: u64,
    pub signer: MemberId,
    pub signature: Signature,
}

impl CoordinatorHint {
    /// Signs as the member `signer` of the run of `ledger`.
    pub fn new(
        ledger: &Ledger,
        version: HintVersion,
        member_id: MemberId,
        signer: MemberId,
        secret_key: &SecretKey,
    ) -> Self {
        let signature = secret_key.sign(HINT_DOMAIN, &(ledger.get_run_id(), version, member_id, ledger.index));
        Self { version, member_id, ledger_index: ledger.index, signer, signature }
    }
}

pub(crate) fn read_stored_hint(contents: &StoredContents) -> Result<Option<CoordinatorHint>, RecordError> {
    Ok(contents.read_records::<CoordinatorHint, _>(HINT_LOG_NAME)?.pop())
}

/// The newest hint that this node has verified or signed.
#[derive(Default)]
pub(crate) struct HintTracker {
    hint: Option<CoordinatorHint>,
    /// The term and the leader that consensus has named to this node.
    consensus_leader: Option<(u64, MemberId)>,
    renewal_time: Option<Instant>,
    stored_hint: Option<CoordinatorHint>,
}

impl HintTracker {
    pub fn load_stored_hint(&mut self, contents: &StoredContents) {
        self.stored_hint = read_stored_hint(contents).expect(CHECKED_AT_START);
    }

    /// Writes the hint to disk once per term.
    pub fn store_hint(&mut self, context: &mut Context) {
        let get_term = |hint: Option<CoordinatorHint>| {
            hint.filter(|hint| context.ledger.is_voter(hint.signer)).map(|hint| hint.version.term)
        };
        if let Some(hint) = self.hint.filter(|_| get_term(self.hint) > get_term(self.stored_hint)) {
            context.environment.store_record(HINT_LOG_NAME, &hint);
            self.stored_hint = Some(hint);
        }
    }

    /// Returns the hint with the highest term that this node has seen, before or since its restart.
    pub fn get_witnessed_hint(&self) -> Option<CoordinatorHint> {
        self.hint.into_iter().chain(self.stored_hint).max_by_key(|hint| hint.version)
    }

    pub fn get_hint(&self) -> Option<&CoordinatorHint> {
        self.hint.as_ref()
    }

    /// The hint of a former voter has the lowest version, so that a false term does not outlast its signer.
    pub fn get_version(&self, context: &Context) -> HintVersion {
        let hint = self.hint.filter(|hint| hint.signer == context.member_id || context.ledger.is_voter(hint.signer));
        hint.map(|hint| hint.version).unwrap_or_default()
    }

    pub fn set_consensus_leader(&mut self, context: &Context, leader: Option<(u64, MemberId)>) {
        (self.consensus_leader, self.renewal_time) = (leader, None);
        self.renew_hint(context);
    }

    /// Signs a hint if consensus has named a newer leader, or if this node leads and its hint is due for renewal.
    pub fn renew_hint(&mut self, context: &Context) {
        let Some((term, member_id)) = self.consensus_leader else { return };
        let (current, is_leader) = (self.get_version(context), member_id == context.member_id);
        let is_due = is_leader && self.renewal_time.is_none_or(|time| context.now - time >= RENEWAL_INTERVAL);
        let sequence = match term.cmp(&current.term) {
            Ordering::Greater => u64::from(is_leader),
            Ordering::Equal if is_due => current.sequence.saturating_add(1),
            _ => return,
        };
        let (version, secret_key) = (HintVersion { term, sequence }, &context.environment.secret_key);
        self.hint = Some(CoordinatorHint::new(context.ledger, version, member_id, context.member_id, secret_key));
        self.renewal_time = Some(context.now);
    }

    /// Sends this node's hint to `peer` if it is newer than `peer_version`.
    pub fn answer_version(&self, context: &mut Context, peer: MemberId, peer_version: HintVersion) {
        if let Some(hint) = self.hint.filter(|_| self.get_version(context) > peer_version) {
            context.send(peer, Message::Control(ControlMessage::Hint(Box::new(hint))));
        }
    }

    /// Adopts `hint` if it is newer and a voter has signed it. At stage 0 its term then becomes witnessed.
    pub fn handle_hint(&mut self, context: &mut Context, sender: MemberId, hint: CoordinatorHint) {
        let (ledger, current) = (context.ledger, self.get_version(context));
        let CoordinatorHint { version, member_id, ledger_index, signer, signature } = hint;
        // The signer may be a voter in a newer ledger. The sender repeats the hint.
        if version <= current || !ledger.is_voter(signer) {
            return;
        }
        let content = (ledger.get_run_id(), version, member_id, ledger_index);
        if !ledger.members[&signer].public_key.verify(HINT_DOMAIN, &content, &signature) {
            let term = version.term;
            return context.reject_message(sender, format_args!("the hint for term {term} has an invalid signature"));
        }
        self.hint = Some(hint);
        if context.stage_index == 0 && version.term > current.term {
            context.environment.outputs.push_back(Output::Consensus(ConsensusRequest::SetWitnessedTerm(version.term)));
        }
    }
}
