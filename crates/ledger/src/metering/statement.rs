//! Accounting periods and their statements. A statement is the difference between the running totals at two closings.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Account, Metering, MeteringError, format_unix_time};
use crate::identity::PublicKey;
use crate::segments::Segmented;

/// The oldest closings are dropped while there are more, or while they have more rows in all.
const MAX_CLOCK_SKEW_SECONDS: u64 = 600;
pub(super) const MAX_CLOSING_COUNT: usize = 25;
const MAX_CLOSING_ROW_COUNT: usize = 8192;
/// The statement of the last closed period needs this many, whatever their size.
const MIN_CLOSING_COUNT: usize = 2;

/// The running totals at the end of a period. The default is the start of the run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Closing {
    period: u64,
    unix_time: Option<u64>,
    /// Requests, prompt tokens, completion tokens, charges and balance, by account ID.
    accounts: BTreeMap<String, [u64; 5]>,
    /// Training tokens, served tokens, earnings and payouts.
    volunteers: Segmented<BTreeMap<PublicKey, [u64; 4]>>,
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
    fn count_rows(&self) -> usize {
        self.accounts.len() + self.volunteers.len()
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
        self.closings.last().map_or(1, |closing| closing.period.saturating_add(1))
    }

    /// Returns the statement of a retained or of the open period.
    pub fn create_statement(&self, period: u64) -> Result<Statement, MeteringError> {
        let (start, present) = (Closing::default(), self.create_closing(None));
        let closings: Vec<_> = [&start].into_iter().chain(&self.closings).chain([&present]).collect();
        let mut periods = closings.windows(2).filter(|pair| pair[0].period.saturating_add(1) == pair[1].period);
        let first_period = periods.clone().next().map_or(present.period, |pair| pair[1].period);
        let statement = periods.find(|pair| pair[1].period == period).map(|pair| pair[1].create_statement(pair[0]));
        statement.ok_or(MeteringError::UnknownPeriod { period, first_period, open_period: present.period })
    }

    /// `unix_time` is the proposer's label. With the coordinator's `present_time`, a label from the future is refused,
    /// and one that an earlier protocol version has accepted blocks nothing.
    pub(crate) fn close_period(&mut self, unix_time: u64, present_time: Option<u64>) -> Result<(), MeteringError> {
        let is_future = |time: u64| present_time.is_some_and(|now| time > now.saturating_add(MAX_CLOCK_SKEW_SECONDS));
        if let Some(present_time) = present_time.filter(|_| is_future(unix_time)) {
            return Err(MeteringError::FutureClosing { unix_time, present_time });
        }
        let previous_time = self.closings.last().and_then(|closing| closing.unix_time).unwrap_or(0);
        if unix_time < previous_time && !is_future(previous_time) {
            return Err(MeteringError::OutdatedClosing { unix_time, previous_time });
        }
        self.closings.push(self.create_closing(Some(unix_time)));
        while self.closings.len() > MAX_CLOSING_COUNT
            || (self.closings.len() > MIN_CLOSING_COUNT
                && self.closings.iter().map(Closing::count_rows).sum::<usize>() > MAX_CLOSING_ROW_COUNT)
        {
            self.closings.remove(0);
        }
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
            volunteers: BTreeMap::from_iter(volunteers).into(),
        }
    }
}
