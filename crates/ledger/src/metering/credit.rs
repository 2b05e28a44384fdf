//! Volunteers' credit for training and serving.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shapeshift_model::ModelConfig;

use super::hosting::HostCredit;
use super::revenue::{RevenueOffset, RevenuePool, ScaledAmount};
use super::stage_costs::StageCosts;
use super::{Metering, MeteringError};
use crate::identity::PublicKey;
use crate::segments::Segmented;
use crate::view::RunView;
use crate::{MemberId, Plan, Save};

/// A trained token costs a forward and a backward pass, about three times the work of a served token.
const TRAINING_TOKEN_WEIGHT: u64 = 3;

/// The tokens that one identity has processed in its stage, and what it has been paid for them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credit {
    /// Tokens of saved training steps.
    pub training_tokens: u64,
    /// Tokens of charged answers.
    pub served_tokens: u64,
    /// The sum of recorded payouts.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub paid_amount: u64,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    revenue_offset: RevenueOffset,
    /// `None` as long as it equals `get_unweighted_work`.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    weighted_work: Option<u64>,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub(super) host: HostCredit,
}

impl Credit {
    /// Returns the work in units of one served token in the average stage.
    pub fn get_work(&self) -> u64 {
        self.weighted_work.unwrap_or(self.get_unweighted_work())
    }

    fn get_unweighted_work(&self) -> u64 {
        self.training_tokens.saturating_mul(TRAINING_TOKEN_WEIGHT).saturating_add(self.served_tokens)
    }
}

/// Credit by operator. An entry outlives the eviction of its machines.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Credits(pub Segmented<BTreeMap<PublicKey, Credit>>);

impl Metering {
    /// Applies to later work. Earlier credit keeps its value.
    pub(crate) fn weight_credit_by_operations(&mut self, model: &ModelConfig) {
        self.stage_costs = StageCosts::new(model);
    }

    /// Credits `identity` with its share of a saved step.
    pub fn add_training_tokens(&mut self, identity: PublicKey, stage_index: usize, token_count: u64) {
        self.update_credit(identity, stage_index, |credit| {
            credit.training_tokens = credit.training_tokens.saturating_add(token_count)
        });
    }

    /// Credits `identity` with tokens of answers whose route it was on.
    pub fn add_served_tokens(&mut self, identity: PublicKey, stage_index: usize, token_count: u64) {
        self.update_credit(identity, stage_index, |credit| {
            credit.served_tokens = credit.served_tokens.saturating_add(token_count)
        });
    }

    fn update_credit(&mut self, identity: PublicKey, stage_index: usize, add_tokens: impl FnOnce(&mut Credit)) {
        let credit = self.credits.0.entry(identity).or_default();
        let previous = *credit;
        add_tokens(credit);
        let added_work =
            self.stage_costs.convert_tokens(stage_index, credit.get_unweighted_work() - previous.get_unweighted_work());
        let work = previous.get_work().saturating_add(added_work);
        credit.weighted_work = (work != credit.get_unweighted_work()).then_some(work);
        if let Some(pool) = &mut self.revenue_pool {
            pool.add_work(&mut credit.revenue_offset, work - previous.get_work());
        }
    }

    /// Returns the work of training on `token_count` tokens in `stage_index`.
    pub(crate) fn compute_training_work(&self, stage_index: usize, token_count: u64) -> u64 {
        self.stage_costs.convert_tokens(stage_index, token_count.saturating_mul(TRAINING_TOKEN_WEIGHT))
    }

    /// Ends the share in later revenue of at most `max_work` of the past work of `operator`. Its token counts stay.
    pub(crate) fn cancel_work(&mut self, operator: PublicKey, max_work: u64) {
        let Some(credit) = self.credits.0.get_mut(&operator) else { return };
        let work = credit.get_work().min(max_work);
        credit.weighted_work = Some(credit.get_work() - work);
        self.revenue_pool.iter_mut().for_each(|pool| pool.remove_work(&mut credit.revenue_offset, work));
    }

    /// Divides the training part of the charges since the previous call in proportion to the present work.
    pub fn allocate_revenue(&mut self) {
        let mut pool = self.revenue_pool.unwrap_or_else(|| RevenuePool::new(self.sum_work()));
        pool.allocate_revenue(ScaledAmount::from_whole(self.sum_revenue()) - self.hosting.revenue);
        self.revenue_pool = Some(pool);
    }

    pub(super) fn sum_work(&self) -> u64 {
        self.credits.0.values().map(Credit::get_work).fold(0, u64::saturating_add)
    }

    /// Returns the sum of the charges of the account with `account_id`.
    pub(crate) fn get_charged_amount(&self, account_id: &str) -> u64 {
        self.accounts.get(account_id).map_or(0, |account| account.charged_amount)
    }

    pub(crate) fn sum_revenue(&self) -> u64 {
        self.accounts.values().map(|account| account.charged_amount).fold(0, u64::saturating_add)
    }

    /// Returns the trained and served tokens of `operator`, and the whole units that it has earned.
    pub fn get_tokens_and_revenue(&self, operator: &PublicKey) -> (u64, u64) {
        self.credits.0.get(operator).map_or((0, 0), |credit| {
            (credit.training_tokens.saturating_add(credit.served_tokens), self.compute_earnings(credit))
        })
    }

    pub fn get_prices(&self) -> super::Prices {
        self.prices
    }

    /// Returns the whole units that an identity has earned. Its fraction is kept, and counts toward its next unit.
    pub(super) fn compute_earnings(&self, credit: &Credit) -> u64 {
        let mut earnings = self.hosting.compute_earnings(credit.host);
        if let Some(pool) = self.revenue_pool {
            earnings += pool.compute_earnings(credit.revenue_offset, credit.get_work());
        }
        earnings.get_whole_part()
    }

    pub(super) fn compute_unpaid_amount(&self, credit: &Credit) -> u64 {
        self.compute_earnings(credit).saturating_sub(credit.paid_amount)
    }

    /// Records all of `payouts` or none.
    pub(super) fn record_payouts(&mut self, payouts: &BTreeMap<PublicKey, u64>) -> Result<(), MeteringError> {
        for (&identity, &amount) in payouts {
            let unpaid_amount = self.credits.0.get(&identity).map_or(0, |credit| self.compute_unpaid_amount(credit));
            if amount > unpaid_amount {
                return Err(MeteringError::ExcessivePayout { identity, amount, unpaid_amount });
            }
        }
        for (identity, amount) in payouts {
            self.credits.0.entry(*identity).and_modify(|credit| credit.paid_amount += amount);
        }
        Ok(())
    }

    /// Credits a step that is being saved to the owners of its microbatches. The coordinator assigned them, and a
    /// majority of each stage has signed the digest of an update that needs every one of them.
    pub(crate) fn credit_training_step(
        &mut self,
        run: RunView,
        plan: &Plan,
        save: &Save,
        has_verdict: impl Fn(MemberId) -> bool,
    ) {
        let config = &run.genesis.config;
        for (stage_index, stage) in plan.stages.iter().enumerate() {
            let is_in_stage = |id: &MemberId| run.members.get(id).is_some_and(|it| it.stage_index == stage_index);
            let computed_tokens = save.computed_tokens.iter().filter(|(member_id, _)| is_in_stage(member_id));
            let mut token_counts = Vec::from_iter(computed_tokens.map(|(member_id, count)| (*member_id, *count)));
            let total_count = token_counts.iter().map(|(_, count)| *count).fold(0, u64::saturating_add);
            if total_count != config.training.batch_tokens as u64 {
                // A stage can finish a step and become unavailable before the other stages let it be saved.
                token_counts = stage.list_token_counts(config, save.position.step, true);
            }
            for (member_id, token_count) in token_counts {
                if let Some(operator) = run.get_operator(member_id) {
                    self.add_training_tokens(operator, stage_index, token_count);
                    // A verdict for a false accusation aborts no step, so the member's earlier work is saved after it.
                    if has_verdict(member_id) {
                        self.cancel_work(operator, self.compute_training_work(stage_index, token_count));
                    }
                }
            }
        }
    }
}
