//! The verdicts of the run, and this node's checks of training results.

use serde::{Deserialize, Serialize};

use crate::identity::PublicKey;
use crate::ledger::{Ledger, MemberId, Offense};

/// `status` warns of a verdict for this many steps.
const WARNING_STEP_COUNT: u64 = 1000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct VerificationStatus {
    pub verdicts: Vec<VerdictStatus>,
    /// The results that this process has challenged, and how many of them got no approval in time.
    pub challenge_count: u64,
    pub timeout_count: u64,
    /// The results of other replicas that this process has recomputed.
    pub check_count: u64,
    /// The largest error that this process has approved, as a fraction of the limit.
    pub max_error_ratio: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VerdictStatus {
    pub identity: PublicKey,
    pub operator: PublicKey,
    pub stage_index: usize,
    /// The earliest confirmed one.
    pub offense: Offense,
    pub is_removed: bool,
}

impl VerificationStatus {
    pub(super) fn from_ledger(ledger: &Ledger) -> Self {
        let describe_verdict = |(member_id, offense): (&MemberId, &Offense)| {
            let member = ledger.members.get(member_id)?;
            Some(VerdictStatus {
                identity: member.public_key,
                operator: ledger.get_operator(*member_id)?,
                stage_index: member.stage_index,
                offense: *offense,
                is_removed: ledger.find_executed_verdict(*member_id).is_some(),
            })
        };
        Self { verdicts: ledger.verdicts.iter().filter_map(describe_verdict).collect(), ..Self::default() }
    }

    pub(super) fn list_warnings(&self, saved_step: u64) -> impl Iterator<Item = String> {
        let is_recent =
            move |verdict: &&VerdictStatus| saved_step.saturating_sub(verdict.offense.step) < WARNING_STEP_COUNT;
        self.verdicts.iter().filter(is_recent).map(
            |VerdictStatus { identity, stage_index, offense, is_removed, .. }| {
                let consequence = if *is_removed { "was removed" } else { "gets no work" };
                format!("replica {identity} of stage {stage_index} {consequence}, because it {offense}")
            },
        )
    }
}
