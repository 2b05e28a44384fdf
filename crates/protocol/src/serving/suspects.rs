//! The replicas that a gateway's streams avoid because they were involved in invalid or missing results.
//!
//! The likely cause of a non-finite result is the replica in which it arose, but a huge finite input from its
//! predecessor has the same effect, so both get a penalty. Routes prefer the lowest penalties.
//! A penalty never excludes a replica: a prompt that overflows on all of them does not block other requests.
//! A replica that two other operators have contradicted gets the highest penalty, and is reported to the ledger, which
//! excludes it for all gateways.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::lease::PROPOSAL_RETRY_INTERVAL;
use super::verification::WrongReplica;
use crate::context::Context;
use crate::identity::PublicKey;
use crate::ledger::evidence::{Evidence, Submission};
use crate::ledger::{Command, Contradiction, Ledger, MemberId};

/// Bounds the list in a chunk.
pub(super) const MAX_SUSPECT_COUNT: usize = 64;
/// After this long without a failure a replica is tried again, which costs one traversal if it is still faulty.
pub const SUSPICION_DURATION: Duration = Duration::from_secs(120);
/// The penalties of the likely cause of a failure and of the other suspect.
const PENALTIES: [u32; 2] = [16, 1];
/// Exceeds the penalties that failures can add up to within `SUSPICION_DURATION`.
const WRONG_RESULT_PENALTY: u32 = 1 << 24;

#[derive(Default)]
pub(super) struct Suspects {
    /// Each replica's total penalty, and the time of its last failure.
    penalties: BTreeMap<MemberId, (u32, Instant)>,
    /// The contradicted process of each wrong replica.
    wrong_incarnations: BTreeMap<MemberId, u64>,
    /// The report of each wrong replica whose contradiction has a proof.
    reports: BTreeMap<MemberId, Submission>,
    report_time: Option<Instant>,
}

impl Suspects {
    /// Records a failure whose likely cause is `suspects[0]`, and returns whether that is new for the replica.
    pub fn record_failure(&mut self, suspects: [MemberId; 2], now: Instant) -> bool {
        let is_new = self.penalties.get(&suspects[0]).is_none_or(|(total, _)| *total < PENALTIES[0]);
        self.add_penalties(suspects, PENALTIES, now);
        is_new
    }

    /// Records that `replicas` did not verify each other, which does not show which is faulty.
    pub fn record_unverified_result(&mut self, replicas: [MemberId; 2], now: Instant) {
        self.add_penalties(replicas, [PENALTIES[1]; 2], now);
    }

    /// Records that only the lane that ends in `member_id` returned nothing.
    pub fn record_missing_result(&mut self, member_id: MemberId, now: Instant) {
        self.add_penalties([member_id], [PENALTIES[1]], now);
    }

    fn add_penalties<const N: usize>(&mut self, suspects: [MemberId; N], penalties: [u32; N], now: Instant) {
        for (member_id, penalty) in suspects.into_iter().zip(penalties) {
            let (total, time) = self.penalties.entry(member_id).or_insert((0, now));
            (*total, *time) = (total.saturating_add(penalty), now);
        }
    }

    /// Records that two operators have contradicted `member_id`, and returns whether that is new for its process.
    pub fn record_wrong_result(&mut self, (member_id, proof): WrongReplica, ledger: &Ledger) -> bool {
        let incarnation = ledger.members[&member_id].incarnation;
        let command = Command::Contradiction(Contradiction { member_id, incarnation });
        let evidence = proof.map(Evidence::Results).filter(|it| ledger.check_evidence(&command, it).is_ok());
        self.reports.extend(evidence.map(|evidence| (member_id, Submission { command, evidence })));
        self.wrong_incarnations.insert(member_id, incarnation) != Some(incarnation)
    }

    pub fn list_wrong_replicas(&self, ledger: &Ledger) -> Vec<PublicKey> {
        let is_wrong = |id: &&MemberId| ledger.is_contradicted(**id) || self.wrong_incarnations.contains_key(id);
        ledger.replicas.iter().flatten().filter(is_wrong).map(|id| ledger.members[id].public_key).collect()
    }

    /// Proposes the contradictions that the ledger lacks, and removes what has expired.
    pub fn handle_tick(&mut self, context: &mut Context) {
        let (ledger, now) = (context.ledger, context.now);
        self.wrong_incarnations
            .retain(|id, incarnation| ledger.members.get(id).is_some_and(|member| member.incarnation == *incarnation));
        self.reports.retain(|member_id, _| self.wrong_incarnations.contains_key(member_id));
        if self.report_time.is_none_or(|time| now - time >= PROPOSAL_RETRY_INTERVAL) {
            for (&member_id, submission) in &self.reports {
                if ledger.accepts_contradiction(Contradiction {
                    member_id,
                    incarnation: self.wrong_incarnations[&member_id],
                }) {
                    self.report_time = Some(now);
                    context.environment.proposals.push(submission.clone());
                }
            }
        }
        self.penalties.retain(|_, (_, time)| now - *time < SUSPICION_DURATION);
    }

    /// Returns the highest penalties for a stream, which add the lowest one for each count of its `blocked_replicas`.
    pub fn list_penalties(&self, blocked_replicas: &BTreeMap<MemberId, u32>) -> Vec<(MemberId, u32)> {
        let totals = self.penalties.iter().map(|(member_id, (total, _))| (*member_id, *total));
        let wrong_replicas = self.wrong_incarnations.keys().map(|member_id| (*member_id, WRONG_RESULT_PENALTY));
        let mut penalties = BTreeMap::from_iter(totals.chain(wrong_replicas));
        for (member_id, count) in blocked_replicas {
            let total = penalties.entry(*member_id).or_default();
            *total = total.saturating_add(PENALTIES[1].saturating_mul(*count));
        }
        let mut penalties = Vec::from_iter(penalties);
        penalties.sort_by_key(|(_, total)| Reverse(*total));
        penalties.truncate(MAX_SUSPECT_COUNT);
        penalties
    }
}
