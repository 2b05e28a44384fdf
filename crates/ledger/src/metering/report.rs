//! Usage and revenue shares, as `shapeshift usage` prints them.

use serde::{Deserialize, Serialize};

use super::{Metering, Prices, RevenueSplit};

/// A summary of the metering state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UsageReport {
    /// The current prices.
    pub prices: Prices,
    /// The division of the next charge.
    pub revenue_split: RevenueSplit,
    /// The sum of all charges.
    pub revenue: u64,
    /// The revenue less the volunteers' revenues: the sum of their fractions of a unit.
    pub unallocated_revenue: u64,
    /// Every account, by ID.
    pub members: Vec<MemberUsage>,
    /// Every identity with credit, by public key.
    pub volunteers: Vec<VolunteerShare>,
}

/// One account. See [`super::Account`] for the fields.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberUsage {
    pub member: String,
    pub account_id: String,
    pub request_count: u64,
    pub prompt_tokens: u64,
    pub completion_tokens: u64,
    pub reserved_tokens: u64,
    pub token_quota: Option<u64>,
    pub charged_amount: u64,
    pub balance: u64,
}

/// One identity's credit and its part of the revenue.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VolunteerShare {
    /// The public key in hexadecimal.
    pub identity: String,
    /// Tokens of saved training steps.
    pub training_tokens: u64,
    /// Tokens of charged answers.
    pub served_tokens: u64,
    /// The identity's expected fraction of the next charge.
    pub share: f64,
    /// Its `share` of the present price of a million generated tokens.
    pub revenue_per_million_tokens: u64,
    /// The sum of its shares of all charges, rounded down. It never decreases.
    pub revenue: u64,
    /// The sum of its recorded payouts.
    pub paid_amount: u64,
    /// What the collective still owes it.
    pub unpaid_amount: u64,
}

impl Metering {
    /// Summarizes usage and earnings.
    pub fn create_report(&self) -> UsageReport {
        let (revenue, total_work) = (self.sum_revenue(), self.sum_work().max(1));
        let members = self.accounts.iter().map(|(member, account)| MemberUsage {
            member: member.clone(),
            account_id: member.clone(),
            request_count: account.request_count,
            prompt_tokens: account.usage.prompt,
            completion_tokens: account.usage.completion,
            reserved_tokens: account.reserved_tokens,
            token_quota: account.token_quota,
            charged_amount: account.charged_amount,
            balance: account.balance,
        });
        let volunteers = self.credits.0.iter().map(|(identity, credit)| {
            let share = self.hosting.compute_share(credit.host, credit.get_work() as f64 / total_work as f64);
            VolunteerShare {
                identity: identity.to_string(),
                training_tokens: credit.training_tokens,
                served_tokens: credit.served_tokens,
                share,
                revenue_per_million_tokens: (share * self.prices.completion as f64 * 1e6).round() as u64,
                revenue: self.compute_earnings(credit),
                paid_amount: credit.paid_amount,
                unpaid_amount: self.compute_unpaid_amount(credit),
            }
        });
        let volunteers: Vec<_> = volunteers.collect();
        let unallocated_revenue =
            volunteers.iter().map(|volunteer| volunteer.revenue).fold(revenue, u64::saturating_sub);
        UsageReport {
            prices: self.prices,
            revenue_split: self.hosting.split,
            revenue,
            unallocated_revenue,
            members: members.collect(),
            volunteers,
        }
    }
}
