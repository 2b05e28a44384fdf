//! Finds out whether this node's disk may lack votes that it has signed (`journal/lost-votes.md`).
//!
//! `Environment::has_lost_votes` holds the result. It lasts, also across restarts, until a quorum has committed this
//! process's registration, which shows that every height at which the node could have voted is decided.

use std::time::Duration;

use shapeshift_bft::NodeId;

use crate::context::Environment;
use crate::feed::{LEDGER_LOG_NAME, LedgerFeed, VOTE_LOG_NAME};
use crate::io::{StorageRequest, StoredContents};
use crate::ledger::Ledger;

/// It exists while `Environment::has_lost_votes` is true.
pub(crate) const MARKER_LOG_NAME: &str = "lost-votes.log";
/// A validator syncs the ledger before an entry with its vote for that entry, whose index is higher by at most this.
const MAX_ENTRY_INDEX_STEP: u64 = 2;
/// The ledger shows a crashed validator as live for a few seconds, or for an eighth of a long step, which both take fewer
/// saves than this. The number of entries is no measure, because paying clients can cause dozens a second.
const MAX_LIVE_STEP_COUNT: u64 = 100;
/// Exceeds the longest grace period and timeout of a crashed validator.
const MAX_LIVE_DURATION: Duration = Duration::from_secs(120);
/// One epoch may have spanned a stop of everything, and another may have been about to end.
const UNTIMED_EPOCH_COUNT: u64 = 2;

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

/// How far the run had come when this node's disk was last written.
#[derive(Clone, Copy)]
struct StoredProgress {
    /// The highest ledger index in either log.
    index: u64,
    step: u64,
    rotation_count: u64,
}

impl StoredProgress {
    /// Whether `ledger` is so much later that a validator which had crashed at this point would no longer be live.
    fn is_outdated(self, ledger: &Ledger) -> bool {
        let epoch_count = ledger.rotation_count.saturating_sub(self.rotation_count + UNTIMED_EPOCH_COUNT);
        ledger.get_saved_step() > self.step + MAX_LIVE_STEP_COUNT
            || ledger.rotation_interval.saturating_mul(epoch_count.try_into().unwrap_or(u32::MAX)) > MAX_LIVE_DURATION
    }
}

/// Compares the ledger with what this process has found on its disk, until it votes.
pub(super) struct DiskCheck {
    /// `None` once nothing further can show that the disk is old.
    stored: Option<StoredProgress>,
}

impl DiskCheck {
    pub fn new(stored_ledger: &Ledger, vote_log_index: u64) -> Self {
        let index = vote_log_index.max(stored_ledger.index);
        Self {
            stored: Some(StoredProgress {
                index,
                step: stored_ledger.get_saved_step(),
                rotation_count: stored_ledger.rotation_count,
            }),
        }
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
        self.stored.take_if(|_| is_registered || is_voting || is_first_height);
        if self.stored.is_some_and(|stored| contradicts_disk(environment, feed, stored)) {
            set_lost_votes(environment, true);
        }
    }
}

/// Whether the ledger shows that this node has run after its disk reached `stored`.
fn contradicts_disk(environment: &Environment, feed: &LedgerFeed, stored: StoredProgress) -> bool {
    let ledger = feed.get_ledger();
    // A node stores the first ledger of a later generation before it takes any part in that.
    let last_voted_index = ledger.get_generation().first_index.max(stored.index + MAX_ENTRY_INDEX_STEP);
    if ledger.index <= last_voted_index {
        return false;
    }
    let Some(member_id) = ledger.find_member_id(&environment.public_key) else { return false };
    let has_signed = feed.get_endorsement().is_some_and(|endorsement| {
        let committee = endorsement.previous_committee.clone().unwrap_or_else(|| ledger.get_committee());
        endorsement.certificate.list_voters(&committee).any(|signer| signer == NodeId(environment.public_key.0))
    });
    let has_run = ledger.members[&member_id].incarnation_index > last_voted_index || stored.is_outdated(ledger);
    has_signed || (has_run && ledger.is_live(member_id) && ledger.is_validator(member_id))
}
