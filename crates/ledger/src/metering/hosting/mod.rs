//! Pays the hosts: a part of each charge goes to its answer's route, and a part to the present holders of all stages.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use super::revenue::{RevenueOffset, RevenuePool, ScaledAmount};
use super::{Metering, MeteringError};
use crate::identity::PublicKey;
use crate::view::{RunView, borrow_run_view};
use crate::{Ledger, MemberId};

const TOTAL_PERCENT: u64 = 100;
/// The weight of the average stage. It is a multiple of 1 to 20, so that its operators' weights are usually exact.
const STAGE_WEIGHT: u64 = 232_792_560;

/// The percentages in which each charge is divided.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevenueSplit {
    /// For all past work.
    pub training: u8,
    /// For the replicas that computed the charged answer.
    pub serving: u8,
    /// For the available replicas of all stages.
    pub holding: u8,
}

/// The split of a run that a release up to 0.4.0 has created.
impl Default for RevenueSplit {
    fn default() -> Self {
        Self { training: 100, serving: 0, holding: 0 }
    }
}

impl RevenueSplit {
    /// The split with which a run starts.
    const INITIAL: Self = Self { training: 50, serving: 25, holding: 25 };

    pub fn validate_sum(self) -> Result<Self, MeteringError> {
        let sum: u64 = [self.training, self.serving, self.holding].map(u64::from).iter().sum();
        if sum == TOTAL_PERCENT { Ok(self) } else { Err(MeteringError::InvalidRevenueSplit(self)) }
    }
}

impl fmt::Display for RevenueSplit {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "training {}%, serving {}%, holding {}%", self.training, self.serving, self.holding)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Hosting {
    pub split: RevenueSplit,
    /// The members from which each `HostCredit::weight` was computed.
    holder_ids: Vec<MemberId>,
    /// Divides `holding_revenue` by `HostCredit::weight`.
    pool: RevenuePool,
    holding_revenue: ScaledAmount,
    /// The serving and holding parts of all charges.
    pub revenue: ScaledAmount,
}

/// One operator's state in [`Hosting`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct HostCredit {
    weight: u64,
    /// Includes the earnings from serving.
    revenue_offset: RevenueOffset,
}

impl Hosting {
    pub fn compute_earnings(&self, credit: HostCredit) -> ScaledAmount {
        self.pool.compute_earnings(credit.revenue_offset, credit.weight)
    }

    /// Returns the expected fraction of the next charge, if answers are spread evenly over each stage's operators.
    pub fn compute_share(&self, credit: HostCredit, work_share: f64) -> f64 {
        let Some(host_share) = self.pool.compute_share(credit.weight) else { return work_share };
        let training_fraction = f64::from(self.split.training) / TOTAL_PERCENT as f64;
        training_fraction * work_share + (1.0 - training_fraction) * host_share
    }
}

impl Metering {
    pub(crate) fn set_initial_revenue_split(&mut self) {
        self.hosting.split = RevenueSplit::INITIAL;
    }

    /// Applies to later charges.
    pub(crate) fn set_revenue_split(&mut self, split: RevenueSplit) -> Result<(), MeteringError> {
        self.hosting.split = split.validate_sum()?;
        Ok(())
    }

    /// Pays the serving and holding parts of a charge of `amount`. `route` has the operator and the stage index of each
    /// replica that computed the answer. A part without any recipient is added to the training part.
    pub(crate) fn pay_hosts(&mut self, amount: u64, route: &[(PublicKey, usize)]) {
        let Self { hosting, credits, stage_costs, .. } = self;
        let amount = ScaledAmount::from_whole(amount);
        let serving_percent = if route.is_empty() { 0 } else { hosting.split.serving.into() };
        let holding_percent = if hosting.holder_ids.is_empty() { 0 } else { hosting.split.holding.into() };
        let get_weight = |stage_index| stage_costs.convert_tokens(stage_index, STAGE_WEIGHT);
        let total_weight: u64 = route.iter().map(|(_, stage_index)| get_weight(*stage_index)).sum();
        for &(operator, stage_index) in route {
            let earnings =
                amount.compute_fraction(serving_percent * get_weight(stage_index), TOTAL_PERCENT * total_weight);
            credits.0.entry(operator).or_default().host.revenue_offset.add_earnings(earnings);
        }
        hosting.holding_revenue += amount.compute_fraction(holding_percent, TOTAL_PERCENT);
        hosting.pool.allocate_revenue(hosting.holding_revenue);
        let training_percent = TOTAL_PERCENT - serving_percent - holding_percent;
        hosting.revenue += amount - amount.compute_fraction(training_percent, TOTAL_PERCENT);
    }

    /// Divides each stage's weight equally among the operators of its `holder_ids`, which are in the order of the stages.
    /// An operator has one stage, so a stage whose holders and weight are unchanged is skipped.
    fn set_holders(&mut self, run: RunView, holder_ids: Vec<MemberId>) {
        let mut weights = BTreeMap::new();
        let mut remainders = [&self.hosting.holder_ids[..], &holder_ids[..]];
        for stage_index in 0..run.genesis.config.model.stage_count {
            let is_in_stage = |id: &MemberId| run.members.get(id).is_some_and(|it| it.stage_index <= stage_index);
            let stage_ids = remainders.each_mut().map(|ids| ids.split_off(..ids.partition_point(is_in_stage)));
            let stage_weight = self.stage_costs.convert_tokens(stage_index, STAGE_WEIGHT);
            let has_equal_weight = |ids: &[MemberId]| {
                let credit = ids.first().and_then(|id| self.credits.0.get(&run.get_operator(*id)?));
                credit.is_some_and(|credit| credit.host.weight == stage_weight / ids.len() as u64)
            };
            if stage_ids[0] == stage_ids[1] && stage_ids[1].is_some_and(has_equal_weight) {
                continue;
            }
            let [previous_operators, operators] = stage_ids
                .map(|ids| BTreeSet::from_iter(ids.into_iter().flatten().filter_map(|id| run.get_operator(*id))));
            weights.extend(previous_operators.into_iter().map(|operator| (operator, 0)));
            let weight = stage_weight / operators.len().max(1) as u64;
            weights.extend(operators.into_iter().map(|operator| (operator, weight)));
        }
        // A mutable borrow of a credit discards the cached encoding of its segment.
        weights.retain(|operator, weight| self.credits.0.get(operator).is_none_or(|it| it.host.weight != *weight));
        for (operator, weight) in weights {
            let credit = &mut self.credits.0.entry(operator).or_default().host;
            self.hosting.pool.remove_work(&mut credit.revenue_offset, credit.weight);
            self.hosting.pool.add_work(&mut credit.revenue_offset, weight);
            credit.weight = weight;
        }
        self.hosting.holder_ids = holder_ids;
    }
}

impl Ledger {
    /// Lets exactly the vetted replicas that may compute answers share in later holding revenue. An open identity costs
    /// nothing, and earlier releases have paid it.
    pub(crate) fn update_paid_holders(&mut self) {
        let stage_count = if self.metering.hosting.split == RevenueSplit::default() { 0 } else { self.replicas.len() };
        let is_paid = |id: &MemberId| {
            self.members.get(id).is_some_and(|member| member.is_available && !member.is_contradicted)
                && (self.is_quorum_member(*id) || self.awaits_upgrade())
                && !self.verdicts.contains_key(id)
        };
        let holder_ids = Vec::from_iter(self.replicas[..stage_count].iter().flatten().copied().filter(is_paid));
        if holder_ids != self.metering.hosting.holder_ids {
            self.metering.set_holders(borrow_run_view!(self), holder_ids);
        }
    }
}
