//! Replicas that compute no answers because two other operators have contradicted one of their inference results.
//!
//! Only the reporting gateway can verify the attestations, so a report costs neither training work nor the vote, and
//! applies only to one process (`journal/bugs/contradicted-replica-serves-other-gateways.md`).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Ledger, MemberId, Refusal};

/// The operators that a verified answer needs in each stage.
const MIN_SERVING_OPERATOR_COUNT: usize = 2;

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

    /// Whether `report` is new and names a replica's present process. So that a lying gateway cannot stop a stage, at
    /// least two of its voting operators, and at least half, must remain.
    pub fn accepts_contradiction(&self, report: Contradiction) -> bool {
        let Some(member) = self.members.get(&report.member_id) else { return false };
        let replicas = self.replicas[member.stage_index].iter().copied().filter(|id| self.is_quorum_member(*id));
        let remaining_replicas = replicas.clone().filter(|id| *id != report.member_id && !self.is_contradicted(*id));
        let operator_count = BTreeSet::from_iter(replicas.map(|id| self.get_operator(id))).len();
        let remaining_count = BTreeSet::from_iter(remaining_replicas.map(|id| self.get_operator(id))).len();
        self.is_replica(report.member_id)
            && member.incarnation == report.incarnation
            && !member.is_contradicted
            && remaining_count >= MIN_SERVING_OPERATOR_COUNT.max(operator_count.div_ceil(2))
    }

    pub(super) fn record_contradiction(&mut self, report: Contradiction) -> Result<(), Refusal> {
        if !self.accepts_contradiction(report) {
            return Err(Refusal::UnknownMember(report.member_id));
        }
        self.members.entry(report.member_id).and_modify(|member| member.is_contradicted = true);
        Ok(())
    }
}
