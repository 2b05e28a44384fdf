//! Replicas that compute no answers because two other operators have contradicted one of their inference results.
//!
//! A report needs the three signed results. Two accomplices can sign false ones, so it costs neither training work nor
//! the vote, and the first two apply only to one process (`journal/bugs/contradicted-replica-serves-other-gateways.md`).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Ledger, MemberId, Refusal};

/// The operators that a verified answer needs in each stage.
const MIN_SERVING_OPERATOR_COUNT: usize = 2;
/// A restart reloads the weights, which repairs corrupt memory. After this many contradictions, the cause is another.
const MAX_CONTRADICTION_COUNT: u8 = 3;

/// A gateway's report of the process that has computed a wrong inference result.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contradiction {
    pub member_id: MemberId,
    pub incarnation: u64,
}

impl Ledger {
    pub fn is_contradicted(&self, member_id: MemberId) -> bool {
        self.members.get(&member_id).is_some_and(|member| member.is_contradicted)
    }

    /// So that false witnesses cannot stop a stage, at least two of its voting operators, and at least half, must remain.
    fn can_exclude_replica(&self, member_id: MemberId, stage_index: usize) -> bool {
        let replicas = self.replicas[stage_index].iter().copied().filter(|id| self.is_quorum_member(*id));
        let remaining_replicas = replicas.clone().filter(|id| *id != member_id && !self.is_contradicted(*id));
        let operator_count = BTreeSet::from_iter(replicas.map(|id| self.get_operator(id))).len();
        let remaining_count = BTreeSet::from_iter(remaining_replicas.map(|id| self.get_operator(id))).len();
        remaining_count >= MIN_SERVING_OPERATOR_COUNT.max(operator_count.div_ceil(2))
    }

    /// Whether `report` is new and names the present process of a replica that its stage can do without.
    pub fn accepts_contradiction(&self, report: Contradiction) -> bool {
        let Some(member) = self.members.get(&report.member_id) else { return false };
        self.is_replica(report.member_id)
            && member.incarnation == report.incarnation
            && !member.is_contradicted
            && self.can_exclude_replica(report.member_id, member.stage_index)
    }

    /// Whether the next process of `member_id` computes no answers either.
    pub(super) fn stays_contradicted(&self, member_id: MemberId) -> bool {
        self.members.get(&member_id).is_some_and(|member| {
            member.contradiction_count >= MAX_CONTRADICTION_COUNT
                && self.can_exclude_replica(member_id, member.stage_index)
        })
    }

    pub(super) fn record_contradiction(&mut self, report: Contradiction) -> Result<(), Refusal> {
        if !self.accepts_contradiction(report) {
            return Err(Refusal::UnknownMember(report.member_id));
        }
        // The reports of earlier releases had no evidence.
        let added_count = u8::from(!self.awaits_upgrade());
        self.members.entry(report.member_id).and_modify(|member| {
            (member.is_contradicted, member.contradiction_count) =
                (true, member.contradiction_count.saturating_add(added_count));
        });
        Ok(())
    }
}
