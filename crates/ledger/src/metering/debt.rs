//! The parts of late charges that no free funds have covered. They are charged as soon as funds become free, so a
//! delivered answer is paid in full without exceeding a balance or a quota (`journal/bugs/late-charge-dropped-whole.md`).

use serde::{Deserialize, Serialize};

use super::{Metering, Prices, TokenCounts};

/// What one account owes at one price.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Debt {
    pub prices: Prices,
    pub tokens: TokenCounts,
    /// The prompt tokens of `tokens` that prefix caches have supplied, and the amount that they save.
    pub cached_tokens: u64,
    pub discount: u64,
}

impl Metering {
    pub(super) fn add_debt(&mut self, member: &str, debt: Debt) {
        let debts = self.debts.entry(member.to_owned()).or_default();
        match debts.iter_mut().find(|other| other.prices == debt.prices) {
            Some(sum) => {
                sum.tokens.add_counts(debt.tokens);
                sum.cached_tokens = sum.cached_tokens.saturating_add(debt.cached_tokens);
                sum.discount = sum.discount.saturating_add(debt.discount);
            }
            None => debts.push(debt),
        }
    }

    /// Charges all debts as far as free funds cover them. A debt has no route, so its serving part pays for training.
    pub(crate) fn collect_debts(&mut self) {
        let mut total_cost = 0;
        for (member, debts) in &mut self.debts {
            let Some(account) = self.accounts.get_mut(member) else { continue };
            for debt in debts.iter_mut() {
                let tokens = account.limit_to_free_funds(debt.tokens, debt.prices);
                let cached_tokens = debt.cached_tokens.min(tokens.prompt);
                let discount = debt.discount.min(debt.prices.prompt.saturating_mul(tokens.prompt));
                let cost = debt.prices.compute_cost(tokens) - discount;
                account.record_payment(tokens, cached_tokens, cost);
                debt.tokens = debt.tokens.get_excess(tokens);
                (debt.cached_tokens, debt.discount) = (debt.cached_tokens - cached_tokens, debt.discount - discount);
                total_cost += cost;
            }
            debts.retain(|debt| debt.tokens.get_total() > 0);
        }
        self.debts.retain(|_, debts| !debts.is_empty());
        if total_cost > 0 {
            self.pay_hosts(total_cost, &[]);
            self.allocate_revenue();
        }
    }
}
