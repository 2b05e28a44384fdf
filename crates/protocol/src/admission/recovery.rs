//! The founders' recovery after stage 0, and possibly other stages, have lost their majorities for good.
//!
//! The first voter that the proposal names surveys the members, which are the witnesses of every commit record, and
//! adopts the newest ledger. It then starts a new generation from that ledger. The new generation's index exceeds all
//! earlier ones, so the ordinary ledger feed carries it to every node.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::role::take_timeout;
use crate::context::Context;
use crate::ledger::admission::{Proposal, get_majority_size};
use crate::ledger::{Ledger, MemberId};
use crate::message::AdmissionMessage;

/// The lost voters' last entries may still be in transit, so the survey repeats its question for at least this long.
const MIN_SURVEY_DURATION: Duration = Duration::from_secs(3);
/// With answers from only a majority of some stage, the survey waits this long for the rest.
const SURVEY_DURATION: Duration = Duration::from_secs(5);
/// With answers from only a minority of some stage, it waits this long, which covers a redial of every connection.
const MINORITY_SURVEY_DURATION: Duration = Duration::from_secs(12);
/// A survey that cannot finish is dropped. `submit` starts it again.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(60);
/// A witness that does not supply the ledger that it claims within this time counts as not having answered.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);
/// The number of further witnesses that are asked for their ledger in each interval.
const LEDGER_REQUEST_COUNT: usize = 8;
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);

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
    start_time: Instant,
    request_time: Option<Instant>,
    ledger_indices: BTreeMap<MemberId, u64>,
    /// When each witness was first asked for its ledger.
    ledger_request_times: BTreeMap<MemberId, Instant>,
}

impl Survey {
    /// Returns `None` unless `proposal` is a valid recovery that this node has to carry out.
    pub fn start(context: &Context, proposal: Proposal) -> Option<Self> {
        let is_responsible = proposal.get_recovery_voters()?.first() == Some(&context.environment.public_key);
        let is_valid = is_responsible
            && proposal.verify_signatures(&context.ledger.genesis).is_ok()
            && context.ledger.check_proposal(&proposal, context.environment.get_unix_time().as_secs()).is_ok();
        let ledger_indices = [(context.member_id, context.ledger.index)].into();
        let ledger_request_times = BTreeMap::new();
        is_valid.then_some(Self {
            proposal,
            start_time: context.now,
            request_time: None,
            ledger_indices,
            ledger_request_times,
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

    pub fn is_expired(&self, now: Instant) -> bool {
        now - self.start_time > SURVEY_TIMEOUT
    }

    pub fn record_index(&mut self, member_id: MemberId, ledger_index: u64) {
        self.ledger_indices.insert(member_id, ledger_index);
    }

    /// Whether `member_id` has reported a ledger that is newer than this node's.
    pub fn is_newer_witness(&self, ledger: &Ledger, member_id: MemberId) -> bool {
        self.ledger_indices.get(&member_id).is_some_and(|index| *index > ledger.index)
    }

    /// Returns the new generation's first ledger once this node's ledger is the newest that survives.
    pub fn poll_recovered_ledger(&mut self, context: &mut Context) -> Option<Ledger> {
        let (ledger, now) = (context.ledger, context.now);
        self.record_index(context.member_id, ledger.index);
        let is_overdue =
            |id: &MemberId| self.ledger_request_times.get(id).is_some_and(|time| now - *time > DELIVERY_TIMEOUT);
        self.ledger_indices.retain(|member_id, index| *index <= ledger.index || !is_overdue(member_id));
        let mut newer_witnesses: Vec<_> =
            self.ledger_indices.keys().copied().filter(|member_id| self.is_newer_witness(ledger, *member_id)).collect();
        let members =
            ledger.members.keys().copied().filter(|id| ledger.is_replica(*id) || ledger.admission.is_active(*id));
        if take_timeout(&mut self.request_time, now, REQUEST_INTERVAL) {
            for member_id in members {
                context.send(member_id, AdmissionMessage::LedgerIndexRequest.into());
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
        if now - self.start_time < MIN_SURVEY_DURATION
            || !newer_witnesses.is_empty()
            || self.describe_wait(ledger, now).is_some()
        {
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

    /// Says whose answers the survey still needs.
    pub fn describe_wait(&self, ledger: &Ledger, now: Instant) -> Option<String> {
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
            let answer_count = self.count_answers(ledger, stage_index);
            (answer_count < required_count).then(|| {
                format!(
                    "the recovery has {answer_count} of the {required_count} witnesses it needs in stage {stage_index}"
                )
            })
        })
    }
}
