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
/// A recovery waits this long for the first answers.
const MIN_SURVEY_DURATION: Duration = Duration::from_secs(3);
/// A node that is still running ends its survey this long after it has last received the other ledger.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(30);
/// If no longer ledger of an unconfirmed recovery arrives for this long, its holders' later entries count as confirmed.
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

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
    start_time: Instant,
    receipt_time: Instant,
    request_time: Option<Instant>,
    /// The indices of the own and the other ledger, each if a holder is ahead of it, and when they last changed.
    outdated_indices: ([Option<u64>; 2], Instant),
    /// `BothConfirmed` is deferred until a holder's ledger arrives or `FETCH_TIMEOUT` elapses.
    awaits_ledger: bool,
    verdict: Verdict,
}

impl ForkSurvey {
    pub fn new(other: EndorsedLedger, now: Instant) -> Self {
        Self {
            other,
            lineages: BTreeMap::new(),
            start_time: now,
            receipt_time: now,
            request_time: None,
            outdated_indices: ([None; 2], now),
            awaits_ledger: false,
            verdict: Verdict::Undecided,
        }
    }

    pub fn replace_ledger(&mut self, other: EndorsedLedger, now: Instant) {
        self.receipt_time = now;
        // A lagging holder must not undo a fetch.
        let is_ancestor = self.other.ledger.get_lineage().contains_history(other.ledger.get_lineage()) == Some(true);
        if !(is_ancestor && other.ledger.has_unconfirmed_recovery()) {
            self.other = other;
        }
    }

    pub fn record_lineage(&mut self, member_id: MemberId, lineage: Lineage) {
        if lineage.is_bounded() {
            self.lineages.insert(member_id, lineage);
        }
    }

    pub fn awaits_first_answers(&self, now: Instant) -> bool {
        now - self.start_time < MIN_SURVEY_DURATION || self.awaits_ledger
    }

    /// Says why a recovery must not continue this node's history, if it could discard confirmed entries.
    pub fn describe_refusal(&self) -> Option<String> {
        let is_refused = !matches!(self.verdict, Verdict::Undecided | Verdict::BothConfirmed);
        is_refused.then(|| {
            format!(
                "a recovery cannot name this node first, because a conflicting history with saved step {} may be \
                 confirmed; name first a voter that holds it",
                self.other.ledger.get_saved_step()
            )
        })
    }

    pub fn is_expired(&self, now: Instant) -> bool {
        now - self.receipt_time > SURVEY_TIMEOUT && !self.awaits_ledger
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
        let own_old_disk_count = self.count_old_disks(own, &own_holders);
        let may_be_confirmed = |ledger: &Ledger, holders: &BTreeSet<_>| {
            let old_disk_count = self.count_old_disks(ledger, holders);
            // The count is 0 only for an unconfirmed recovery, which no quorum of holders makes confirmed.
            old_disk_count > 0
                && ledger.has_confirmation_quorum(SetSelection::Oldest, |id| holders.contains(&id), old_disk_count)
        };
        // A silent replica that the other history has evicted will never answer.
        let is_silent = |id| !self.lineages.contains_key(&id) && other.is_replica(id);
        let has_confirmed_own = confirmed_prefix.conflicts_with(other.get_lineage());
        let is_own_holder = |id| (own_old_disk_count > 0 && own_holders.contains(&id)) || is_silent(id);
        let may_confirm_own = has_confirmed_own || may_be_confirmed(own, &own_holders);
        self.verdict = if !may_be_confirmed(other, &other_holders) {
            Verdict::Undecided
        } else if may_confirm_own {
            Verdict::BothConfirmed
        } else if !other.has_confirmation_quorum(SetSelection::All, |id| other_holders.contains(&id), 0) {
            Verdict::OtherMayBeConfirmed
        } else if own.has_confirmation_quorum(SetSelection::Oldest, is_own_holder, own_old_disk_count) {
            Verdict::OtherConfirmed
        } else {
            Verdict::OnlyOtherConfirmed
        };
        let is_fetching = self.request_longer_ledgers(context, [&own_holders, &other_holders]);
        self.awaits_ledger = is_fetching && self.verdict == Verdict::BothConfirmed;
        (!self.awaits_ledger).then_some(self.verdict)
    }

    /// Requests the ledgers of the `holders` of the own and the other history that are ahead of an unconfirmed
    /// recovery, because a lineage does not show a confirmation. Returns whether an answer is still expected.
    fn request_longer_ledgers(&mut self, context: &mut Context, holders: [&BTreeSet<MemberId>; 2]) -> bool {
        let ledgers = [context.ledger, &self.other.ledger];
        let sources = [0, 1].map(|side| self.list_holders_ahead(ledgers[side], holders[side]));
        let indices = [0, 1].map(|side| {
            (ledgers[side].has_unconfirmed_recovery() && !sources[side].is_empty()).then_some(ledgers[side].index)
        });
        if self.outdated_indices.0 != indices {
            self.outdated_indices = (indices, context.now);
        }
        if indices == [None; 2] || context.now - self.outdated_indices.1 >= FETCH_TIMEOUT {
            return false;
        }
        for member_id in (0..2).filter(|side| indices[*side].is_some()).flat_map(|side| &sources[side]) {
            let Some(member) = ledgers.iter().rev().find_map(|ledger| ledger.members.get(member_id)) else { continue };
            // The holder may have set its history aside since its last answer.
            context.environment.send_public_message(member.public_key, FeedMessage::LineageRequest);
            // Outside stage 0, a node accepts snapshots only from stage 0 and its own stage.
            if context.stage_index == 0 || [0, context.stage_index].contains(&member.stage_index) {
                context.environment.send_public_message(member.public_key, FeedMessage::SnapshotRequest);
            }
        }
        true
    }

    /// Returns the `holders` whose last entry `ledger` is not known to have.
    fn list_holders_ahead(&self, ledger: &Ledger, holders: &BTreeSet<MemberId>) -> Vec<MemberId> {
        let is_ahead = |id: &MemberId| ledger.get_lineage().contains_history(&self.lineages[id]) != Some(true);
        holders.iter().copied().filter(is_ahead).collect()
    }

    /// Returns how many disks of each stage may have lost a confirmed entry of `ledger`. None has if the history of its
    /// `holders` ends before its recovery was confirmed. Otherwise old disks alone would be a quorum of sole survivors.
    fn count_old_disks(&self, ledger: &Ledger, holders: &BTreeSet<MemberId>) -> usize {
        let is_unconfirmed = ledger.has_unconfirmed_recovery() && self.list_holders_ahead(ledger, holders).is_empty();
        if is_unconfirmed { 0 } else { TOLERATED_OLD_DISK_COUNT }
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
