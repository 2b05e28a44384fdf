//! Accounting periods and their statements. A statement is the difference between the running totals at two closings.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Account, Metering, MeteringError, format_unix_time};
use crate::encoding::append_tagged;
use crate::identity::PublicKey;
use crate::segments::{Collection, Segmented};
use crate::size_limits::MAX_LEDGER_BYTES;

const MAX_CLOCK_SKEW_SECONDS: u64 = 600;
/// Limits the closings to half of `MAX_LEDGER_BYTES`. A row takes less than 128 bytes.
pub(super) const MAX_CLOSING_ROW_COUNT: usize = MAX_LEDGER_BYTES / 2 / 128;

/// The running totals at the end of a period. The default is the start of the run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Closing {
    period: u64,
    unix_time: Option<u64>,
    /// Requests, prompt tokens, completion tokens, charges and balance, by account ID.
    accounts: BTreeMap<String, [u64; 5]>,
    /// Training tokens, served tokens, earnings and payouts.
    volunteers: BTreeMap<PublicKey, [u64; 4]>,
}

/// All closings, oldest first. Each may omit the rows that have not changed since its predecessor. They share one
/// allocation and one cached segment, so their number does not affect the cost of a ledger's clone or digest.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "Arc<Vec<Closing>>", into = "Arc<Vec<Closing>>")]
pub(super) struct Closings {
    changes: Arc<Vec<Closing>>,
    row_count: usize,
}

impl From<Arc<Vec<Closing>>> for Closings {
    fn from(changes: Arc<Vec<Closing>>) -> Self {
        Self { row_count: changes.iter().map(Closing::count_rows).sum(), changes }
    }
}

impl From<Closings> for Arc<Vec<Closing>> {
    fn from(closings: Closings) -> Self {
        closings.changes
    }
}

impl Collection for Closings {
    fn count_elements(&self) -> usize {
        self.changes.len()
    }

    fn count_rows(&self) -> usize {
        self.row_count
    }

    fn count_segments(&self) -> usize {
        1
    }

    fn encode_segment(&self, _index: usize) -> Vec<u8> {
        self.changes.iter().fold(Vec::new(), append_tagged)
    }
}

impl Closings {
    /// Whether any closing has recorded a balance or a request of the account.
    pub(super) fn has_amounts(&self, account_id: &str) -> bool {
        self.changes.iter().any(|closing| closing.accounts.get(account_id).is_some_and(|row| *row != [0; 5]))
    }

    /// Returns all rows at the end of `period`.
    fn compute_totals(&self, period: u64) -> Closing {
        let mut totals = Closing::default();
        for closing in self.changes.iter().take_while(|closing| closing.period <= period) {
            (totals.period, totals.unix_time) = (closing.period, closing.unix_time);
            totals.accounts.extend(closing.accounts.clone());
            totals.volunteers.extend(&closing.volunteers);
        }
        totals
    }
}

/// What happened in one accounting period.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Statement {
    /// The period's number. The first is 1.
    pub period: u64,
    /// `None` for the first period.
    pub opened_at: Option<String>,
    /// `None` for the open period.
    pub closed_at: Option<String>,
    /// The sum of the period's charges.
    pub revenue: u64,
    /// The sum of the volunteers' fractions of a unit, at the start and at the end of the period.
    pub opening_unallocated_revenue: u64,
    pub closing_unallocated_revenue: u64,
    pub members: Vec<MemberStatement>,
    pub volunteers: Vec<VolunteerStatement>,
}

/// One account in one period.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct MemberStatement {
    /// The account ID, which a founder can replace by the name.
    pub member: String,
    pub request_count: u64,
    pub prompt_tokens: u64,
    pub completion_tokens: u64,
    pub opening_balance: u64,
    /// Net of reversals.
    pub deposited_amount: i128,
    pub charged_amount: u64,
    pub closing_balance: u64,
}

/// One volunteer in one period.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct VolunteerStatement {
    /// The public key in hexadecimal.
    pub identity: String,
    pub training_tokens: u64,
    pub served_tokens: u64,
    pub opening_unpaid_amount: u64,
    pub revenue: u64,
    /// Net of reversals.
    pub paid_amount: i128,
    pub closing_unpaid_amount: u64,
}

fn subtract_totals<const LENGTH: usize>(end: [u64; LENGTH], start: [u64; LENGTH]) -> [u64; LENGTH] {
    std::array::from_fn(|index| end[index].saturating_sub(start[index]))
}

impl Closing {
    /// Includes one for `period` and `unix_time`.
    fn count_rows(&self) -> usize {
        1 + self.accounts.len() + self.volunteers.len()
    }

    fn sum_revenue(&self) -> u64 {
        self.accounts.values().map(|&[.., charged_amount, _]| charged_amount).fold(0, u64::saturating_add)
    }

    fn compute_unallocated_revenue(&self) -> u64 {
        self.volunteers.values().map(|&[.., earnings, _]| earnings).fold(self.sum_revenue(), u64::saturating_sub)
    }

    fn create_statement(&self, previous: &Self) -> Statement {
        let members = self.accounts.iter().map(|(account_id, &end)| {
            let start = previous.accounts.get(account_id).copied().unwrap_or_default();
            let [request_count, prompt_tokens, completion_tokens, charged_amount, _] = subtract_totals(end, start);
            let [opening_balance, closing_balance] = [start, end].map(|[.., balance]| balance);
            MemberStatement {
                member: account_id.clone(),
                request_count,
                prompt_tokens,
                completion_tokens,
                opening_balance,
                deposited_amount: i128::from(closing_balance) + i128::from(charged_amount)
                    - i128::from(opening_balance),
                charged_amount,
                closing_balance,
            }
        });
        let volunteers = self.volunteers.iter().map(|(identity, &end)| {
            let start = previous.volunteers.get(identity).copied().unwrap_or_default();
            let [training_tokens, served_tokens, revenue, _] = subtract_totals(end, start);
            let [opening_payouts, closing_payouts] = [start, end].map(|[.., payouts]| i128::from(payouts));
            let [opening_unpaid_amount, closing_unpaid_amount] =
                [start, end].map(|[.., earnings, payouts]| earnings.saturating_sub(payouts));
            VolunteerStatement {
                identity: identity.to_string(),
                training_tokens,
                served_tokens,
                opening_unpaid_amount,
                revenue,
                paid_amount: closing_payouts - opening_payouts,
                closing_unpaid_amount,
            }
        });
        Statement {
            period: self.period,
            opened_at: previous.unix_time.map(format_unix_time),
            closed_at: self.unix_time.map(format_unix_time),
            revenue: self.sum_revenue().saturating_sub(previous.sum_revenue()),
            opening_unallocated_revenue: previous.compute_unallocated_revenue(),
            closing_unallocated_revenue: self.compute_unallocated_revenue(),
            members: members.collect(),
            volunteers: volunteers.collect(),
        }
    }
}

impl Metering {
    /// Returns the number of the period that has not been closed.
    pub fn get_open_period(&self) -> u64 {
        self.closings.changes.last().map_or(1, |closing| closing.period.saturating_add(1))
    }

    /// Returns the statement of a closed or of the open period.
    pub fn create_statement(&self, period: u64) -> Result<Statement, MeteringError> {
        // Releases up to 0.4.0 deleted old closings, and a statement needs the previous period's.
        let oldest_closing = self.closings.changes.first().filter(|closing| closing.period > 1);
        let first_period = oldest_closing.map_or(1, |closing| closing.period.saturating_add(1));
        let open_period = self.get_open_period();
        if !(first_period..=open_period).contains(&period) {
            return Err(MeteringError::UnknownPeriod { period, first_period, open_period });
        }
        let end = if period == open_period { self.create_closing(None) } else { self.closings.compute_totals(period) };
        Ok(end.create_statement(&self.closings.compute_totals(period - 1)))
    }

    /// `unix_time` is the proposer's label. With the coordinator's `present_time`, a label from the future is refused,
    /// and one that an earlier protocol version has accepted blocks nothing.
    pub(crate) fn close_period(&mut self, unix_time: u64, present_time: Option<u64>) -> Result<(), MeteringError> {
        let is_future = |time: u64| present_time.is_some_and(|now| time > now.saturating_add(MAX_CLOCK_SKEW_SECONDS));
        if let Some(present_time) = present_time.filter(|_| is_future(unix_time)) {
            return Err(MeteringError::FutureClosing { unix_time, present_time });
        }
        let previous_time = self.closings.changes.last().and_then(|closing| closing.unix_time).unwrap_or(0);
        if unix_time < previous_time && !is_future(previous_time) {
            return Err(MeteringError::OutdatedClosing { unix_time, previous_time });
        }
        let (mut closing, previous) = (self.create_closing(Some(unix_time)), self.closings.compute_totals(u64::MAX));
        closing.accounts.retain(|account_id, row| previous.accounts.get(account_id) != Some(row));
        closing.volunteers.retain(|identity, row| previous.volunteers.get(identity) != Some(row));
        let row_count = self.closings.row_count + closing.count_rows();
        if row_count > MAX_CLOSING_ROW_COUNT {
            return Err(MeteringError::StatementCapacityExceeded { row_count });
        }
        let changes = self.closings.changes.iter().cloned().chain([closing]).collect::<Vec<_>>();
        self.closings = Segmented::from(Closings::from(Arc::new(changes)));
        Ok(())
    }

    fn create_closing(&self, unix_time: Option<u64>) -> Closing {
        let accounts = self.accounts.iter().map(|(account_id, account)| {
            let Account { request_count, usage, charged_amount, balance, .. } = *account;
            (account_id.clone(), [request_count, usage.prompt, usage.completion, charged_amount, balance])
        });
        let volunteers = self.credits.0.iter().map(|(identity, credit)| {
            (
                *identity,
                [credit.training_tokens, credit.served_tokens, self.compute_earnings(credit), credit.paid_amount],
            )
        });
        Closing {
            period: self.get_open_period(),
            unix_time,
            accounts: accounts.collect(),
            volunteers: volunteers.collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::metering::AccountUpdate;

    #[test]
    #[should_panic(expected = "known issue: old closings are never pruned")]
    fn known_issue_period_closes_after_the_row_limit() {
        const VOLUNTEER_COUNT: usize = 4096;
        let identities =
            (0..VOLUNTEER_COUNT).map(|index| PublicKey(crate::identity::compute_digest("identity", &index)));
        let identities = std::collections::BTreeSet::from_iter(identities);
        let closings = (1..=(MAX_CLOSING_ROW_COUNT / VOLUNTEER_COUNT) as u64).map(|period| Closing {
            period,
            unix_time: Some(period),
            volunteers: identities.iter().map(|identity| (*identity, [period, 0, 0, 0])).collect(),
            ..Closing::default()
        });
        let closings = Segmented::from(Closings::from(Arc::new(Vec::from_iter(closings))));
        let mut metering = Metering { closings, ..Metering::default() };
        metering.update_account(&AccountUpdate { member: "alice".into(), deposit: 1, ..Default::default() }).unwrap();
        let result = metering.close_period(metering.get_open_period(), None);
        let is_full = matches!(result, Err(MeteringError::StatementCapacityExceeded { .. }));
        assert!(!is_full, "known issue: old closings are never pruned");
        result.unwrap();
    }
}
