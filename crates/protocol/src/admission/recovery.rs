//! The founders' recovery after stage 0, and possibly other stages, have lost their majorities for good.
//!
//! The first voter that the proposal names surveys the members, which are the witnesses of every commit record, and
//! adopts the newest ledger. It then starts a new generation from that ledger. The new generation's index exceeds all
//! earlier ones, so the ordinary ledger feed carries it to every node.
//!
//! The members stop the old generation while they are asked. Once a replica of every stage has archived the saved
//! version, they promise to confirm nothing more in it, and the new generation starts from a ledger that has every index
//! which they have promised.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;

use super::role::take_timeout;
use super::suspension::{describe_possible_loss, get_recovery_rank};
use crate::context::Context;
use crate::ledger::admission::{Proposal, get_majority_size};
use crate::ledger::{Ledger, Lineage, MemberId, SetSelection};
use crate::message::{AdmissionMessage, FeedMessage, Message};
use crate::version::Version;

/// The lost voters' last entries may still be in transit, so the survey repeats its question for at least this long.
const MIN_SURVEY_DURATION: Duration = Duration::from_secs(3);
/// With answers from only a majority of some stage, the survey waits this long for the rest.
const SURVEY_DURATION: Duration = Duration::from_secs(5);
/// With answers from only a minority of some stage, it waits this long, which covers a redial of every connection.
const MINORITY_SURVEY_DURATION: Duration = Duration::from_secs(12);
/// Without a holder of some stage's saved version, it waits this long before it accepts the holder of a checkpoint.
const SAVED_VERSION_TIMEOUT: Duration = Duration::from_secs(40);
/// A survey that cannot finish is dropped. `submit` starts it again.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(60);
/// A recovery that has warned of giving up confirmed entries continues only if it is still submitted this long after.
const WARNING_DURATION: Duration = Duration::from_secs(7);
/// A witness that does not supply the ledger that it claims within this time counts as not having answered. The survey
/// keeps waiting for a vetted one that still answers, unless the other answers rule out a later confirmed entry.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);
/// The number of further witnesses that are asked for their ledger in each interval.
const LEDGER_REQUEST_COUNT: usize = 8;
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
const PROMISE_REQUEST_INTERVAL: Duration = Duration::from_millis(250);
/// The number of members of each stage that the first voter tells about the new generation. They relay it.
const NOTIFIED_MEMBER_COUNT: usize = 3;
/// The number of restarted witnesses of each stage that may have an old disk.
const TOLERATED_OLD_DISK_COUNT: usize = 1;

/// Whether `proposal` is a valid recovery that `member_id` has to carry out.
pub(crate) fn is_responsible_for_recovery(context: &Context, member_id: MemberId, proposal: &Proposal) -> bool {
    let first_voter = proposal.get_recovery_voters().and_then(<[_]>::first);
    first_voter.and_then(|voter| context.ledger.find_member_id(voter)) == Some(member_id)
        && proposal.verify_signatures(&context.ledger.genesis).is_ok()
        && context.ledger.check_proposal(proposal, context.environment.get_unix_time().as_secs()).is_ok()
}

/// A recovery that this node has passed to its first voter.
pub(super) struct SubmittedRecovery {
    pub proposal: Proposal,
    pub time: Instant,
}

impl SubmittedRecovery {
    pub fn describe_wait(&self, ledger: &Ledger, now: Instant) -> Option<String> {
        let voter = self.proposal.get_recovery_voters()?.first()?;
        (now - self.time < SURVEY_TIMEOUT && !ledger.has_executed_proposal(&self.proposal)).then(|| {
            format!("the recovery waits for its first voter {voter}; if that node is running, its status says why")
        })
    }
}

/// A member's latest claim.
struct Answer {
    ledger_index: u64,
    time: Instant,
}

/// The second round of a survey, in which only the members that have promised count.
struct PromiseRound {
    start_time: Instant,
    /// The members that have answered the first round.
    expected_members: BTreeSet<MemberId>,
    promised_members: BTreeSet<MemberId>,
}

/// The search for the newest surviving ledger.
pub(super) struct Survey {
    proposal: Proposal,
    /// The generation that `proposal` ends.
    generation_number: u64,
    start_time: Instant,
    submission_time: Instant,
    request_time: Option<Instant>,
    answers: BTreeMap<MemberId, Answer>,
    /// When each witness was first asked for its ledger.
    ledger_request_times: BTreeMap<MemberId, Instant>,
    retained_versions: BTreeMap<MemberId, Option<Version>>,
    lineages: BTreeMap<MemberId, Lineage>,
    /// The members on the other side of a fork.
    conflicting_members: BTreeSet<MemberId>,
    /// The members with an unconfirmed recovery that this node defers. They count as silent.
    excluded_members: BTreeSet<MemberId>,
    /// This node has examined the fork, and its history may continue.
    is_fork_accepted: bool,
    /// The members that answer from a process that is not registered or not verified, so that their disks may be old.
    restarted_members: BTreeSet<MemberId>,
    /// Since when the answers have failed to rule out a later confirmed entry.
    warning_time: Option<Instant>,
    /// The last `warning_time`, even if later answers have ended that warning.
    last_warning_time: Option<Instant>,
    promise_round: Option<PromiseRound>,
}

impl Survey {
    /// Returns `None` unless `proposal` is a valid recovery that this node has to carry out.
    pub fn start(context: &Context, proposal: Proposal) -> Option<Self> {
        is_responsible_for_recovery(context, context.member_id, &proposal).then(|| Self {
            proposal,
            generation_number: context.ledger.get_generation_number(),
            start_time: context.now,
            submission_time: context.now,
            request_time: None,
            answers: BTreeMap::new(),
            ledger_request_times: BTreeMap::new(),
            retained_versions: BTreeMap::new(),
            lineages: BTreeMap::new(),
            conflicting_members: BTreeSet::new(),
            excluded_members: BTreeSet::new(),
            is_fork_accepted: false,
            restarted_members: BTreeSet::new(),
            warning_time: None,
            last_warning_time: None,
            promise_round: None,
        })
    }

    /// Continues with `proposal` if it corrects the present one, which may name a voter that never answers.
    pub fn replace_proposal(&mut self, context: &Context, proposal: Proposal) {
        let (terms, present_terms) = (&proposal.terms, &self.proposal.terms);
        if terms.id != present_terms.id
            && terms.expires_at >= present_terms.expires_at
            && is_responsible_for_recovery(context, context.member_id, &proposal)
        {
            (self.proposal, self.submission_time) = (proposal, context.now);
        } else if terms.id == present_terms.id {
            self.submission_time = context.now;
        }
    }

    /// A new survey holds no lease until its first request arrives, so the lease cannot protect it from `other`.
    pub fn outranks_proposal(&self, other: &Proposal) -> bool {
        get_recovery_rank(&self.proposal) > get_recovery_rank(other)
    }

    /// After another recovery, this one's requests would keep the members from fetching the new generation.
    pub fn is_expired(&self, ledger: &Ledger, now: Instant) -> bool {
        let start_time = self.promise_round.as_ref().map_or(self.start_time, |round| round.start_time);
        now - start_time > SURVEY_TIMEOUT || ledger.get_generation_number() != self.generation_number
    }

    pub fn record_index(&mut self, now: Instant, member_id: MemberId, ledger_index: u64) {
        if !self.excluded_members.contains(&member_id) {
            self.answers.insert(member_id, Answer { ledger_index, time: now });
        }
    }

    pub fn exclude_member(&mut self, member_id: MemberId) {
        self.excluded_members.insert(member_id);
        self.answers.remove(&member_id);
    }

    pub fn record_retention(
        &mut self,
        context: &Context,
        member_id: MemberId,
        version: Option<Version>,
        lineage: &Lineage,
        promised_index: Option<u64>,
    ) {
        if lineage.conflicts_with(context.ledger.get_lineage()) {
            self.record_conflict(member_id);
        }
        if lineage.is_bounded() {
            self.lineages.insert(member_id, lineage.clone());
        }
        match (&mut self.promise_round, promised_index) {
            (None, _) => {}
            (Some(_), None) => return,
            (Some(round), Some(ledger_index)) => {
                round.promised_members.insert(member_id);
                self.record_index(context.now, member_id, ledger_index);
            }
        }
        self.retained_versions.insert(member_id, version);
    }

    pub fn record_restart(&mut self, member_id: MemberId) {
        self.restarted_members.insert(member_id);
    }

    pub fn record_conflict(&mut self, member_id: MemberId) {
        self.conflicting_members.insert(member_id);
    }

    pub fn accept_fork(&mut self) {
        self.is_fork_accepted = true;
    }

    /// Whether `member_id` has reported a ledger that is newer than this node's.
    pub fn is_newer_witness(&self, ledger: &Ledger, member_id: MemberId) -> bool {
        self.answers.get(&member_id).is_some_and(|answer| answer.ledger_index > ledger.index)
            && !self.conflicting_members.contains(&member_id)
    }

    /// Whether `member_id` claims a newer ledger, or a conflicting one that this node has not examined.
    fn has_pending_ledger(&self, ledger: &Ledger, member_id: MemberId) -> bool {
        let is_unexamined = !self.is_fork_accepted && self.conflicting_members.contains(&member_id);
        self.is_newer_witness(ledger, member_id) || (is_unexamined && ledger.is_quorum_member(member_id))
    }

    fn has_answered(&self, ledger: &Ledger, member_id: MemberId) -> bool {
        self.answers.contains_key(&member_id)
            && !self.has_pending_ledger(ledger, member_id)
            && self.promise_round.as_ref().is_none_or(|round| round.promised_members.contains(&member_id))
    }

    fn list_answered_members<'a>(&'a self, ledger: &'a Ledger) -> impl Iterator<Item = &'a MemberId> {
        self.answers.keys().filter(|member_id| self.has_answered(ledger, **member_id))
    }

    /// Whether an entry that `ledger` lacks may be confirmed, now or later, if up to `old_disk_count` restarted witnesses
    /// of each stage have old disks.
    fn may_lack_confirmed_entry(&self, ledger: &Ledger, old_disk_count: usize) -> bool {
        let is_possible_holder = |id| !self.has_answered(ledger, id) || self.conflicting_members.contains(&id);
        let list_old_disks = |stage_index| {
            let restarted = ledger.get_witnesses(stage_index).filter(|id| self.restarted_members.contains(id));
            restarted.filter(|id| !is_possible_holder(*id)).take(old_disk_count)
        };
        let old_disks = BTreeSet::from_iter((0..ledger.get_stage_count()).flat_map(list_old_disks));
        ledger.has_confirmation_quorum(SetSelection::Present, |id| is_possible_holder(id) || old_disks.contains(&id), 0)
    }

    /// Whether the stage has witnesses, of which no majority has answered.
    fn lacks_majority(&self, ledger: &Ledger, stage_index: usize) -> bool {
        let witness_count = ledger.get_witnesses(stage_index).count();
        let answer_count = ledger.get_witnesses(stage_index).filter(|id| self.has_answered(ledger, *id)).count();
        witness_count > 0 && answer_count < get_majority_size(witness_count)
    }

    /// Without a majority of some stage, one disk that loses its promise lets the previous generation confirm again.
    fn may_lose_entries(&self, ledger: &Ledger) -> bool {
        self.may_lack_confirmed_entry(ledger, TOLERATED_OLD_DISK_COUNT)
            || (1..ledger.get_stage_count()).any(|stage_index| self.lacks_majority(ledger, stage_index))
            || self.may_follow_other_recovery(ledger)
    }

    /// Whether an earlier recovery may have ended this generation, with members that have since been evicted from it.
    fn may_follow_other_recovery(&self, ledger: &Ledger) -> bool {
        let has_answered = |id| self.has_answered(ledger, id);
        let is_verified = |id| has_answered(id) && !self.restarted_members.contains(&id);
        !ledger.get_witness_sets().rules_out_recovery(ledger, has_answered, is_verified)
    }

    /// Whether this node's history may be confirmed after its split from that of `member_id`. A fork survey then permits
    /// the recovery whatever the other ledger contains, which a former voter may be unable to endorse.
    fn may_be_confirmed_against(&self, ledger: &Ledger, member_id: MemberId) -> bool {
        self.lineages.get(&member_id).filter(|_| self.conflicting_members.contains(&member_id)).is_some_and(|rival| {
            let is_holder = |id| {
                !self.conflicting_members.contains(&id)
                    && self.lineages.get(&id).is_some_and(|lineage| lineage.conflicts_with(rival))
            };
            let old_disk_count = if ledger.has_unconfirmed_recovery() { 0 } else { TOLERATED_OLD_DISK_COUNT };
            ledger.has_confirmation_quorum(SetSelection::Oldest, is_holder, old_disk_count)
        })
    }

    /// Returns the new generation's first ledger once this node's ledger is the newest that survives.
    pub fn poll_recovered_ledger(&mut self, context: &mut Context) -> Option<Ledger> {
        let (ledger, now) = (context.ledger, context.now);
        self.record_index(now, context.member_id, ledger.index);
        if now - self.start_time >= SURVEY_DURATION && !self.awaits_promises(now) {
            self.warning_time = self.may_lose_entries(ledger).then(|| self.warning_time.unwrap_or(now));
            self.last_warning_time = self.warning_time.or(self.last_warning_time);
        }
        let interval = if self.awaits_promises(now) { PROMISE_REQUEST_INTERVAL } else { REQUEST_INTERVAL };
        if take_timeout(&mut self.request_time, now, interval) {
            self.send_requests(context);
            self.request_ledgers(context);
        }
        if self.describe_wait(ledger, now).is_some() {
            return None;
        }
        let mut recovered = ledger.clone();
        recovered.execute_proposal(&self.proposal, context.environment.get_unix_time().as_secs()).ok()?;
        if self.promise_round.is_none() {
            let expected_members = self.list_answered_members(ledger).copied().collect();
            let round = PromiseRound { start_time: now, expected_members, promised_members: BTreeSet::new() };
            (self.promise_round, self.request_time) = (Some(round), None);
            self.retained_versions.clear();
            return None;
        }
        self.deactivate_lost_replicas(ledger, &mut recovered);
        self.replace_lost_witnesses(ledger, &mut recovered);
        recovered.seal_generation();
        self.announce_generation(context, &recovered);
        Some(recovered)
    }

    fn send_requests(&self, context: &mut Context) {
        let (ledger, voters) = (context.ledger, self.proposal.get_recovery_voters().unwrap_or_default());
        // An evicted member may have its stage's last copy. It connects to the voters when it returns.
        let is_returning = |id: MemberId| ledger.is_quorum_member(id) && context.get_link(id).is_some();
        let is_asked = |id: &MemberId| {
            ledger.is_replica(*id)
                || ledger.admission.is_active(*id)
                || is_returning(*id)
                || voters.contains(&ledger.members[id].public_key)
        };
        for member_id in Vec::from_iter(ledger.members.keys().copied().filter(is_asked)) {
            context.send(member_id, AdmissionMessage::LedgerIndexRequest.into());
            let request = AdmissionMessage::RetentionRequest {
                proposal: Box::new(self.proposal.clone()),
                version: ledger.get_saved_version(ledger.members[&member_id].stage_index),
                requires_promise: self.promise_round.is_some(),
                may_lose_entries: self.warning_time.is_some(),
            };
            context.send(member_id, request.into());
        }
    }

    fn request_ledgers(&mut self, context: &mut Context) {
        let (ledger, now) = (context.ledger, context.now);
        // The other ledger makes this node find out which history is confirmed.
        if let Some(member_id) = self.conflicting_members.iter().choose(&mut context.environment.rng) {
            context.send(*member_id, Message::Feed(FeedMessage::SnapshotRequest));
        }
        self.conflicting_members
            .iter()
            .for_each(|member_id| _ = self.ledger_request_times.entry(*member_id).or_insert(now));
        let mut newer_witnesses =
            Vec::from_iter(self.answers.keys().copied().filter(|id| self.is_newer_witness(ledger, *id)));
        newer_witnesses
            .sort_by_key(|id| (self.ledger_request_times.contains_key(id), Reverse(self.answers[id].ledger_index)));
        let unasked_count = newer_witnesses.iter().filter(|id| !self.ledger_request_times.contains_key(id)).count();
        let (unasked, asked) = newer_witnesses.split_at(unasked_count);
        for witness in unasked.iter().take(LEDGER_REQUEST_COUNT).chain(asked) {
            self.ledger_request_times.entry(*witness).or_insert(now);
            context.send(*witness, AdmissionMessage::LedgerRequest.into());
        }
    }

    /// Makes the new voters and some members of every other stage request `recovered`.
    fn announce_generation(&self, context: &mut Context, recovered: &Ledger) {
        let ledger = context.ledger;
        let list_members = |stage_index| {
            let members = self.list_answered_members(ledger).copied();
            members.filter(move |id| ledger.get_member_stage(*id) == Some(stage_index)).take(NOTIFIED_MEMBER_COUNT)
        };
        for member_id in (1..ledger.get_stage_count()).flat_map(list_members).chain(recovered.get_voter_ids()) {
            context.send(member_id, AdmissionMessage::LedgerIndex(recovered.index).into());
        }
    }

    /// Counts the quorum replicas that have answered, or the vetted learners if `ledger` names no replica yet.
    fn count_answers(&self, ledger: &Ledger, stage_index: usize) -> usize {
        let replicas = &ledger.replicas[stage_index];
        let members =
            self.list_answered_members(ledger).filter(|id| ledger.get_member_stage(**id) == Some(stage_index));
        ledger.count_quorum_members(members.filter(|member_id| replicas.is_empty() || replicas.contains(member_id)))
    }

    /// Spares each stage without a quorum the eviction timeout. Its silent replicas stay in the replica set until the
    /// coordinator sees that the others hold the saved version, and they can return.
    fn deactivate_lost_replicas(&self, ledger: &Ledger, recovered: &mut Ledger) {
        let stages = (1..ledger.get_stage_count())
            .filter(|stage_index| self.count_answers(ledger, *stage_index) < ledger.get_quorum_size(*stage_index));
        let replicas = stages.flat_map(|stage_index| ledger.get_quorum_replicas(stage_index));
        replicas.filter(|id| !self.has_answered(ledger, *id)).for_each(|id| recovered.deactivate_lost_replica(id));
    }

    /// Replicas that an earlier recovery has found lost count toward a stage's quorum, but are no witnesses. Without a
    /// majority of its witnesses the stage could never confirm `recovered`, so those replicas replace the silent ones.
    fn replace_lost_witnesses(&self, ledger: &Ledger, recovered: &mut Ledger) {
        let stages = (1..ledger.get_stage_count()).filter(|stage_index| self.lacks_majority(ledger, *stage_index));
        for member_id in stages.flat_map(|stage_index| ledger.get_quorum_replicas(stage_index)) {
            if self.has_answered(ledger, member_id) {
                recovered.activate_returned_replica(member_id);
            } else {
                recovered.deactivate_lost_replica(member_id);
            }
        }
    }

    /// Says why the recovery cannot be carried out yet.
    pub fn describe_wait(&self, ledger: &Ledger, now: Instant) -> Option<String> {
        if now - self.start_time < MIN_SURVEY_DURATION {
            return Some("the recovery asks the members for their ledgers".to_owned());
        }
        if self.awaits_promises(now) {
            return Some("the recovery waits for the members to end the previous generation".to_owned());
        }
        (self.describe_missing_ledger(ledger, now))
            .or_else(|| self.describe_missing_answer(ledger, now))
            .or_else(|| self.describe_missing_version(ledger, now))
            .or_else(|| self.describe_unaccepted_loss(ledger))
            .or_else(|| self.describe_missing_submission(ledger))
    }

    fn describe_unaccepted_loss(&self, ledger: &Ledger) -> Option<String> {
        (!self.proposal.terms.action.accepts_loss() && self.may_lose_entries(ledger))
            .then(|| describe_possible_loss(false))
    }

    fn awaits_promises(&self, now: Instant) -> bool {
        self.promise_round.as_ref().is_some_and(|round| {
            now - round.start_time < SURVEY_DURATION && !round.expected_members.is_subset(&round.promised_members)
        })
    }

    fn describe_missing_ledger(&self, ledger: &Ledger, now: Instant) -> Option<String> {
        let is_recent = |time: &Instant| now - *time <= DELIVERY_TIMEOUT;
        let is_awaited = |(id, answer): &(&MemberId, &Answer)| {
            self.has_pending_ledger(ledger, **id)
                && (self.ledger_request_times.get(id).is_none_or(is_recent)
                    || (ledger.is_quorum_member(**id)
                        && is_recent(&answer.time)
                        && self.may_lack_confirmed_entry(ledger, 0)
                        && !self.may_be_confirmed_against(ledger, **id)))
        };
        let (member_id, _) = self.answers.iter().find(is_awaited)?;
        Some(format!("the recovery waits for the ledger of {}", ledger.members.get(member_id)?.public_key))
    }

    fn describe_missing_submission(&self, ledger: &Ledger) -> Option<String> {
        let is_unaccepted = |warning_time| self.submission_time < warning_time + WARNING_DURATION;
        let is_missing = if self.may_lose_entries(ledger) {
            self.warning_time.is_none_or(is_unaccepted)
        } else {
            // The founders may have followed the warning: interrupted the submission and started the missing nodes.
            self.promise_round.is_none() && self.last_warning_time.is_some_and(is_unaccepted)
        };
        is_missing
            .then(|| format!("the recovery continues only if it is submitted {WARNING_DURATION:?} after its warning"))
    }

    fn describe_missing_version(&self, ledger: &Ledger, now: Instant) -> Option<String> {
        let (position, voters) = (ledger.get_saved_position()?, self.proposal.get_recovery_voters()?);
        let has_fork = !self.conflicting_members.is_empty();
        let accepts_checkpoint = !has_fork && now - self.start_time >= SAVED_VERSION_TIMEOUT;
        let get_source_stage = |member_id: &MemberId| {
            let member = ledger.members.get(member_id)?;
            // The claim of an open replica must not supersede another history.
            let is_source = match member.stage_index {
                0 => voters.contains(&member.public_key),
                _ => ledger.is_quorum_member(*member_id) || (ledger.is_replica(*member_id) && !has_fork),
            };
            is_source.then_some(member.stage_index)
        };
        let held_stages = self.retained_versions.iter().filter_map(|(member_id, version)| {
            let stage_index = get_source_stage(member_id)?;
            let is_holder = *version == ledger.get_saved_version(stage_index)
                || (accepts_checkpoint && ledger.may_hold_complete_checkpoint(*member_id));
            is_holder.then_some(stage_index)
        });
        let held_stages = BTreeSet::from_iter(held_stages);
        let stage_index = (0..ledger.get_stage_count()).find(|stage_index| !held_stages.contains(stage_index))?;
        let holder = if stage_index == 0 { "named voter" } else { "running replica" };
        let remedy = if has_fork {
            ", or name first a voter of the fork's other history".to_owned()
        } else {
            format!("; after {SAVED_VERSION_TIMEOUT:?} the holder of a checkpoint suffices, and a rollback must follow")
        };
        Some(format!(
            "the recovery is refused while no {holder} of stage {stage_index} has retained step {} of epoch {}; add one \
             that holds it{remedy}",
            position.step, position.epoch
        ))
    }

    fn describe_missing_answer(&self, ledger: &Ledger, now: Instant) -> Option<String> {
        let has_answered = |member_id: &MemberId| self.has_answered(ledger, *member_id);
        let mut voters = self.proposal.get_recovery_voters()?.iter();
        if let Some(voter) = voters.find(|voter| !ledger.find_member_id(voter).is_some_and(|id| has_answered(&id))) {
            return Some(format!("the recovery waits for its voter {voter}"));
        }
        (1..ledger.get_stage_count()).find_map(|stage_index| {
            let replica_count = ledger.get_quorum_replicas(stage_index).count();
            // Without any answer the stage could not continue, and this node's ledger may be arbitrarily old.
            let required_count = match now - self.start_time {
                elapsed if elapsed < SURVEY_DURATION => replica_count.max(1),
                elapsed if elapsed < MINORITY_SURVEY_DURATION => get_majority_size(replica_count),
                _ => 1,
            };
            // A learner or a secondary machine has no vote, but suffices as the last witness.
            let is_witness =
                |id: &MemberId| ledger.get_member_stage(*id) == Some(stage_index) && ledger.is_quorum_member(*id);
            let has_last_witness =
                now - self.start_time >= MINORITY_SURVEY_DURATION && self.list_answered_members(ledger).any(is_witness);
            let answer_count = self.count_answers(ledger, stage_index).max(usize::from(has_last_witness));
            (answer_count < required_count).then(|| {
                format!(
                    "the recovery has {answer_count} of the {required_count} witnesses it needs in stage {stage_index}"
                )
            })
        })
    }
}
