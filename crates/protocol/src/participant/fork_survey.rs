//! Finds out which of two conflicting histories has confirmed entries after their split.
//!
//! A confirmed entry was on the disks of a quorum, of which one disk a stage may have become old since. The survey asks
//! the replicas of both ledgers which history they hold.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use crate::context::Context;
use crate::control::TOLERATED_OLD_DISK_COUNT;
use crate::feed::EndorsedLedger;
use crate::ledger::{Ledger, Lineage, MemberId, SetSelection};
use crate::message::FeedMessage;

const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// A node that is still running ends its survey this long after it has last received the other ledger.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// The known holders of the other history are too few for a confirmation, even with old disks.
    Undecided,
    /// With old disks, the known holders of the other history suffice, but not those of this node's.
    OtherMayBeConfirmed,
    /// The other history is confirmed, but silent replicas may have confirmed this node's too.
    OtherConfirmed,
    OnlyOtherConfirmed,
    /// Both histories have the holders that a confirmation would have left.
    BothConfirmed,
}

pub(super) struct ForkSurvey {
    pub other: EndorsedLedger,
    lineages: BTreeMap<MemberId, Lineage>,
    receipt_time: Instant,
    request_time: Option<Instant>,
}

impl ForkSurvey {
    pub fn new(other: EndorsedLedger, now: Instant) -> Self {
        Self { other, lineages: BTreeMap::new(), receipt_time: now, request_time: None }
    }

    pub fn replace_ledger(&mut self, other: EndorsedLedger, now: Instant) {
        (self.other, self.receipt_time) = (other, now);
    }

    pub fn record_lineage(&mut self, member_id: MemberId, lineage: Lineage) {
        if lineage.is_bounded() {
            self.lineages.insert(member_id, lineage);
        }
    }

    pub fn is_expired(&self, now: Instant) -> bool {
        now - self.receipt_time > SURVEY_TIMEOUT
    }

    /// Once per `REQUEST_INTERVAL`, evaluates the answers and asks the replicas that are on neither side.
    pub fn poll_verdict(&mut self, context: &mut Context) -> Option<Verdict> {
        if self.request_time.is_some_and(|time| context.now - time < REQUEST_INTERVAL) {
            return None;
        }
        self.request_time = Some(context.now);
        let (own, other) = (context.ledger, &self.other.ledger);
        let (own_holders, other_holders) = (self.find_holders(own, other), self.find_holders(other, own));
        let replicas = BTreeSet::from_iter([own, other].into_iter().flat_map(list_possible_holders));
        for member_id in replicas.iter().filter(|id| !own_holders.contains(id) && !other_holders.contains(id)) {
            let member = other.members.get(member_id).or(own.members.get(member_id))?;
            context.environment.send_public_message(member.public_key, FeedMessage::LineageRequest);
        }

        let confirmed_prefix = own.get_lineage().get_prefix(context.environment.confirmation.ledger_index);
        let may_be_confirmed = |ledger: &Ledger, holders: &BTreeSet<_>| {
            ledger.has_confirmation_quorum(SetSelection::Oldest, |id| holders.contains(&id), TOLERATED_OLD_DISK_COUNT)
        };
        // A silent replica that the other history has evicted will never answer.
        let is_silent = |id| !self.lineages.contains_key(&id) && other.is_replica(id);
        let has_confirmed_own = confirmed_prefix.conflicts_with(other.get_lineage());
        let is_own_holder = |id| own_holders.contains(&id) || is_silent(id);
        let may_confirm_own = has_confirmed_own || may_be_confirmed(own, &own_holders);
        Some(if !may_be_confirmed(other, &other_holders) {
            Verdict::Undecided
        } else if may_confirm_own {
            Verdict::BothConfirmed
        } else if !other.has_confirmation_quorum(SetSelection::All, |id| other_holders.contains(&id), 0) {
            Verdict::OtherMayBeConfirmed
        } else if own.has_confirmation_quorum(SetSelection::Oldest, is_own_holder, TOLERATED_OLD_DISK_COUNT) {
            Verdict::OtherConfirmed
        } else {
            Verdict::OnlyOtherConfirmed
        })
    }

    /// Returns the members that hold an entry of `ledger` which `rival` lacks.
    fn find_holders(&self, ledger: &Ledger, rival: &Ledger) -> BTreeSet<MemberId> {
        let holders = self.lineages.iter().filter(|(_, lineage)| {
            lineage.conflicts_with(rival.get_lineage()) && !lineage.conflicts_with(ledger.get_lineage())
        });
        holders.map(|(member_id, _)| *member_id).collect()
    }
}

/// Returns the replicas of `ledger`, and the former ones that its confirmations still need.
fn list_possible_holders(ledger: &Ledger) -> Vec<MemberId> {
    let sets = ledger.get_witness_sets();
    let witnesses = (0..ledger.get_stage_count()).flat_map(|index| sets.list_members(index));
    witnesses.chain(ledger.replicas.iter().flatten().copied()).collect()
}
