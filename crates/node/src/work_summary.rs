//! One node's work and its operator's earnings, or the reason for none.

use serde::{Deserialize, Serialize};
use shapeshift_protocol::Ledger;
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::ledger::MemberId;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkSummary {
    /// The node's part of the next step.
    pub microbatch_count: usize,
    /// Why that is 0 although the run trains.
    pub no_work_reason: Option<String>,
    /// The trained and served tokens of all machines of the node's operator.
    pub credited_tokens: u64,
    /// The operator's revenue, in the run's unit of account.
    pub revenue: u64,
    /// Why that is 0.
    pub no_revenue_reason: Option<String>,
}

fn describe_missing_work(ledger: &Ledger, member_id: MemberId) -> &'static str {
    if ledger.get_quarantine_cause(member_id).is_some() {
        "this node is quarantined"
    } else if !ledger.is_available(member_id) {
        "this node is not an available replica"
    } else {
        "the plan gives every microbatch to other replicas"
    }
}

impl WorkSummary {
    /// Returns `None` unless `identity` is a member.
    pub(crate) fn from_ledger(ledger: &Ledger, identity: PublicKey) -> Option<Self> {
        let member_id = ledger.find_member_id(&identity)?;
        let plan = ledger.get_plan(ledger.get_saved_step() + 1).filter(|_| ledger.is_training());
        let stage_plan = plan.and_then(|plan| plan.stages.get(ledger.members[&member_id].stage_index));
        let microbatch_count =
            stage_plan.map(|plan| plan.get_microbatch_owners().iter().filter(|owner| **owner == member_id).count());
        let operator = ledger.get_operator(member_id).unwrap_or(identity);
        let (credited_tokens, revenue) = ledger.metering.get_tokens_and_revenue(&operator);
        let prices = ledger.metering.get_prices();
        let no_revenue_reason = (revenue == 0).then_some(if prices.prompt == 0 && prices.completion == 0 {
            "answers are free"
        } else {
            "too few answers sold"
        });
        Some(Self {
            microbatch_count: microbatch_count.unwrap_or(0),
            no_work_reason: (microbatch_count == Some(0)).then(|| describe_missing_work(ledger, member_id).to_owned()),
            credited_tokens,
            revenue,
            no_revenue_reason: no_revenue_reason.map(str::to_owned),
        })
    }

    /// Omits the part that an outdated ledger cannot tell.
    pub(crate) fn without_assignment(self) -> Self {
        Self { microbatch_count: 0, no_work_reason: None, ..self }
    }
}
