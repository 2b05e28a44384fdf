//! Finds out whether this node's disk may lack votes that it has signed (`journal/lost-votes.md`).
//!
//! `Environment::has_lost_votes` holds the result. It lasts, also across restarts, until a quorum has committed this
//! process's registration, which shows that every height at which the node could have voted is decided.

use shapeshift_bft::NodeId;

use crate::context::Environment;
use crate::feed::{LEDGER_LOG_NAME, LedgerFeed, VOTE_LOG_NAME};
use crate::io::{StorageRequest, StoredContents};

/// It exists while `Environment::has_lost_votes` is true.
const MARKER_LOG_NAME: &str = "lost-votes.log";
/// A validator syncs the ledger before an entry with its vote for that entry, whose index is higher by at most this.
const MAX_ENTRY_INDEX_STEP: u64 = 2;
/// The ledger shows a crashed validator as live for a few seconds, which take fewer entries than this.
const MAX_LIVE_ENTRY_COUNT: u64 = 100;

pub(crate) fn set_lost_votes(environment: &mut Environment, has_lost_votes: bool) {
    match (std::mem::replace(&mut environment.has_lost_votes, has_lost_votes), has_lost_votes) {
        (false, true) => environment.store_record(MARKER_LOG_NAME, &true),
        (true, false) => _ = environment.store(StorageRequest::Delete { name: MARKER_LOG_NAME.to_owned() }),
        _ => {}
    }
}

/// Must precede the first write of the ledger, after which an empty disk looks like an intact one.
pub(crate) fn detect_empty_disk(environment: &mut Environment, contents: &StoredContents) {
    let has_records = |name| contents.logs.get(name).is_some_and(|records| !records.is_empty());
    environment.has_lost_votes = has_records(MARKER_LOG_NAME);
    if !has_records(LEDGER_LOG_NAME) && !has_records(VOTE_LOG_NAME) {
        set_lost_votes(environment, true);
    }
}

/// Compares the ledger with what this process has found on its disk, until it votes.
pub(super) struct DiskCheck {
    /// The highest ledger index in either log. `None` once nothing further can show that the disk is old.
    stored_index: Option<u64>,
}

impl DiskCheck {
    pub fn new(stored_index: u64) -> Self {
        Self { stored_index: Some(stored_index) }
    }

    pub fn update_lost_votes(
        &mut self,
        environment: &mut Environment,
        feed: &LedgerFeed,
        is_registered: bool,
        is_voting: bool,
    ) {
        let ledger = feed.get_ledger();
        let (generation_number, first_index) = (ledger.get_generation_number(), ledger.get_generation().first_index);
        // The first entry needs every first voter, and a restart that this node has witnessed voids its earlier votes.
        let is_first_height = match generation_number.checked_sub(1) {
            None => ledger.index == 0 && is_voting,
            Some(previous) => ledger.index == first_index && environment.promised_generation >= Some(previous),
        };
        if is_registered || is_first_height {
            set_lost_votes(environment, false);
        }
        self.stored_index.take_if(|_| is_registered || is_voting || is_first_height);
        if self.stored_index.is_some_and(|index| contradicts_disk(environment, feed, index)) {
            set_lost_votes(environment, true);
        }
    }
}

/// Whether the ledger shows that this node has run after its disk reached `stored_index`.
fn contradicts_disk(environment: &Environment, feed: &LedgerFeed, stored_index: u64) -> bool {
    let (ledger, last_voted_index) = (feed.get_ledger(), stored_index + MAX_ENTRY_INDEX_STEP);
    if ledger.index <= last_voted_index || ledger.compare_generation(stored_index).is_ne() {
        return false;
    }
    let Some(member_id) = ledger.find_member_id(&environment.public_key) else { return false };
    let has_signed = feed.get_endorsement().is_some_and(|endorsement| {
        let committee = endorsement.previous_committee.clone().unwrap_or_else(|| ledger.get_committee());
        endorsement.certificate.list_voters(&committee).any(|signer| signer == NodeId(environment.public_key.0))
    });
    let has_run = ledger.members[&member_id].incarnation_index > last_voted_index
        || ledger.index > stored_index + MAX_LIVE_ENTRY_COUNT;
    has_signed || (has_run && ledger.is_live(member_id) && ledger.is_validator(member_id))
}
