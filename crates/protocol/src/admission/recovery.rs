//! The founders' recovery after stage 0, and possibly other stages, have lost their majorities for good.
//!
//! The first voter that the proposal names surveys the members, which are the witnesses of every commit record, and
//! adopts the newest ledger. It then starts a new generation from that ledger. The new generation's index exceeds all
//! earlier ones, so the ordinary ledger feed carries it to every node.
//!
//! The members stop the old generation while they are asked, and the new one starts only once a replica of every stage
//! has archived the saved version.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;

use super::role::take_timeout;
use crate::context::Context;
use crate::ledger::admission::{Proposal, get_majority_size};
use crate::ledger::{Ledger, Lineage, MemberId};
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
/// A witness that does not supply the ledger that it claims within this time counts as not having answered.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);
/// The number of further witnesses that are asked for their ledger in each interval.
const LEDGER_REQUEST_COUNT: usize = 8;
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);

/// A member resumes the old generation this long after the last request of a survey.
const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(4);

/// Whether `proposal` is a valid recovery that `member_id` has to carry out.
fn is_responsible_for_recovery(context: &Context, member_id: MemberId, proposal: &Proposal) -> bool {
    let first_voter = proposal.get_recovery_voters().and_then(<[_]>::first);
    first_voter.and_then(|voter| context.ledger.find_member_id(voter)) == Some(member_id)
        && proposal.verify_signatures(&context.ledger.genesis).is_ok()
        && context.ledger.check_proposal(proposal, context.environment.get_unix_time().as_secs()).is_ok()
}

/// The recovery for which this member has stopped the old generation.
pub(super) struct Suspension {
    generation_number: u64,
    /// Of two concurrent recoveries, only the one with the later expiry continues.
    rank: (u64, [u8; 16]),
    deadline: Instant,
}

impl Suspension {
    /// Returns `None` if `proposal` is not a valid recovery of `sender`, or if `present` outranks it.
    pub fn start(context: &Context, sender: MemberId, proposal: &Proposal, present: Option<&Self>) -> Option<Self> {
        let (ledger, now, rank) = (context.ledger, context.now, (proposal.terms.expires_at, proposal.terms.id));
        let is_outranked = present.is_some_and(|present| present.is_active(ledger, now) && present.rank > rank);
        let suspension =
            Self { generation_number: ledger.get_generation_number(), rank, deadline: now + SUSPENSION_TIMEOUT };
        (!is_outranked && is_responsible_for_recovery(context, sender, proposal)).then_some(suspension)
    }

    pub fn is_active(&self, ledger: &Ledger, now: Instant) -> bool {
        self.generation_number == ledger.get_generation_number() && now < self.deadline
    }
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

/// The search for the newest surviving ledger.
pub(super) struct Survey {
    proposal: Proposal,
    /// The generation that `proposal` ends.
    generation_number: u64,
    start_time: Instant,
    request_time: Option<Instant>,
    ledger_indices: BTreeMap<MemberId, u64>,
    /// When each witness was first asked for its ledger.
    ledger_request_times: BTreeMap<MemberId, Instant>,
    retained_versions: BTreeMap<MemberId, Option<Version>>,
    /// The members on the other side of a fork.
    conflicting_members: BTreeSet<MemberId>,
}

impl Survey {
    /// Returns `None` unless `proposal` is a valid recovery that this node has to carry out.
    pub fn start(context: &Context, proposal: Proposal) -> Option<Self> {
        let is_valid = is_responsible_for_recovery(context, context.member_id, &proposal);
        let ledger_indices = [(context.member_id, context.ledger.index)].into();
        let ledger_request_times = BTreeMap::new();
        is_valid.then_some(Self {
            proposal,
            generation_number: context.ledger.get_generation_number(),
            start_time: context.now,
            request_time: None,
            ledger_indices,
            ledger_request_times,
            retained_versions: BTreeMap::new(),
            conflicting_members: BTreeSet::new(),
        })
    }

    /// Continues with `proposal` if it corrects the present one, which may name a voter that never answers.
    pub fn replace_proposal(&mut self, context: &Context, proposal: Proposal) {
        let (terms, present_terms) = (&proposal.terms, &self.proposal.terms);
        if terms.id != present_terms.id
            && terms.expires_at >= present_terms.expires_at
            && let Some(survey) = Self::start(context, proposal)
        {
            self.proposal = survey.proposal;
        }
    }

    /// After another recovery, this one's requests would keep the members from fetching the new generation.
    pub fn is_expired(&self, ledger: &Ledger, now: Instant) -> bool {
        now - self.start_time > SURVEY_TIMEOUT || ledger.get_generation_number() != self.generation_number
    }

    pub fn record_index(&mut self, member_id: MemberId, ledger_index: u64) {
        self.ledger_indices.insert(member_id, ledger_index);
    }

    pub fn record_retention(
        &mut self,
        ledger: &Ledger,
        member_id: MemberId,
        version: Option<Version>,
        lineage: &Lineage,
    ) {
        self.retained_versions.insert(member_id, version);
        if lineage.conflicts_with(ledger.get_lineage()) {
            self.record_conflict(member_id);
        }
    }

    pub fn record_conflict(&mut self, member_id: MemberId) {
        self.conflicting_members.insert(member_id);
    }

    /// Whether `member_id` has reported a ledger that is newer than this node's.
    pub fn is_newer_witness(&self, ledger: &Ledger, member_id: MemberId) -> bool {
        self.ledger_indices.get(&member_id).is_some_and(|index| *index > ledger.index)
            && !self.conflicting_members.contains(&member_id)
    }

    /// Returns the new generation's first ledger once this node's ledger is the newest that survives.
    pub fn poll_recovered_ledger(&mut self, context: &mut Context) -> Option<Ledger> {
        let (ledger, now) = (context.ledger, context.now);
        self.record_index(context.member_id, ledger.index);
        let is_overdue =
            |id: &MemberId| self.ledger_request_times.get(id).is_some_and(|time| now - *time > DELIVERY_TIMEOUT);
        self.ledger_indices.retain(|member_id, index| {
            *index <= ledger.index || !is_overdue(member_id) || self.conflicting_members.contains(member_id)
        });
        let mut newer_witnesses: Vec<_> =
            self.ledger_indices.keys().copied().filter(|member_id| self.is_newer_witness(ledger, *member_id)).collect();
        if take_timeout(&mut self.request_time, now, REQUEST_INTERVAL) {
            // An evicted member may have its stage's last copy. It connects to the voters when it returns.
            let is_returning = |id: MemberId| ledger.is_quorum_member(id) && context.get_link(id).is_some();
            let is_asked =
                |id: &MemberId| ledger.is_replica(*id) || ledger.admission.is_active(*id) || is_returning(*id);
            for member_id in Vec::from_iter(ledger.members.keys().copied().filter(is_asked)) {
                context.send(member_id, AdmissionMessage::LedgerIndexRequest.into());
                let (proposal, version) =
                    (Box::new(self.proposal.clone()), ledger.get_saved_version(ledger.members[&member_id].stage_index));
                context.send(member_id, AdmissionMessage::RetentionRequest { proposal, version }.into());
            }
            // The other ledger makes this node find out which history is confirmed.
            if let Some(member_id) = self.conflicting_members.iter().choose(&mut context.environment.rng) {
                context.send(*member_id, Message::Feed(FeedMessage::SnapshotRequest));
            }
            newer_witnesses
                .sort_by_key(|id| (self.ledger_request_times.contains_key(id), Reverse(self.ledger_indices[id])));
            let unasked_count = newer_witnesses.iter().filter(|id| !self.ledger_request_times.contains_key(id)).count();
            let (unasked, asked) = newer_witnesses.split_at(unasked_count);
            for witness in unasked.iter().take(LEDGER_REQUEST_COUNT).chain(asked) {
                self.ledger_request_times.entry(*witness).or_insert(now);
                context.send(*witness, AdmissionMessage::LedgerRequest.into());
            }
        }
        if !newer_witnesses.is_empty() || self.describe_wait(ledger, now).is_some() {
            return None;
        }
        let mut recovered = ledger.clone();
        recovered.execute_proposal(&self.proposal, context.environment.get_unix_time().as_secs()).ok()?;
        self.deactivate_lost_replicas(&mut recovered);
        Some(recovered)
    }

    /// Counts the quorum replicas that have answered, or the vetted learners if `ledger` names no replica yet.
    fn count_answers(&self, ledger: &Ledger, stage_index: usize) -> usize {
        let replicas = &ledger.replicas[stage_index];
        let members = self.ledger_indices.keys().filter(|id| ledger.get_member_stage(**id) == Some(stage_index));
        ledger.count_quorum_members(members.filter(|member_id| replicas.is_empty() || replicas.contains(member_id)))
    }

    /// Spares each stage without a quorum the eviction timeout. Its silent replicas stay in the replica set until the
    /// coordinator sees that the others hold the saved version, and they can return.
    fn deactivate_lost_replicas(&self, ledger: &mut Ledger) {
        let stages = (1..ledger.get_stage_count())
            .filter(|stage_index| self.count_answers(ledger, *stage_index) < ledger.get_quorum_size(*stage_index));
        let replicas = stages.flat_map(|stage_index| ledger.get_quorum_replicas(stage_index));
        let lost: Vec<_> = replicas.filter(|member_id| !self.ledger_indices.contains_key(member_id)).collect();
        for member_id in lost {
            ledger.deactivate_lost_replica(member_id);
        }
    }

    /// Says why the recovery cannot be carried out yet.
    pub fn describe_wait(&self, ledger: &Ledger, now: Instant) -> Option<String> {
        if now - self.start_time < MIN_SURVEY_DURATION {
            return Some("the recovery asks the members for their ledgers".to_owned());
        }
        self.describe_missing_answer(ledger, now).or_else(|| self.describe_missing_version(ledger, now))
    }

    fn describe_missing_version(&self, ledger: &Ledger, now: Instant) -> Option<String> {
        let (position, voters) = (ledger.get_saved_position()?, self.proposal.get_recovery_voters()?);
        let has_fork = !self.conflicting_members.is_empty();
        let accepts_checkpoint = !has_fork && now - self.start_time >= SAVED_VERSION_TIMEOUT;
        let held_stages = self.retained_versions.iter().filter_map(|(member_id, version)| {
            let member = ledger.members.get(member_id)?;
            // The claim of an open replica must not supersede another history.
            let is_source = match member.stage_index {
                0 => voters.contains(&member.public_key),
                _ => ledger.is_quorum_member(*member_id) || (ledger.is_replica(*member_id) && !has_fork),
            };
            let is_holder = *version == ledger.get_saved_version(member.stage_index)
                || (accepts_checkpoint && ledger.may_hold_complete_checkpoint(*member_id));
            (is_source && is_holder).then_some(member.stage_index)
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
        let has_answered = |member_id: &MemberId| self.ledger_indices.contains_key(member_id);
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
                now - self.start_time >= MINORITY_SURVEY_DURATION && self.ledger_indices.keys().any(is_witness);
            let answer_count = self.count_answers(ledger, stage_index).max(usize::from(has_last_witness));
            (answer_count < required_count).then(|| {
                format!(
                    "the recovery has {answer_count} of the {required_count} witnesses it needs in stage {stage_index}"
                )
            })
        })
    }
}
