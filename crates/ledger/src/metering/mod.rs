//! The ledger's record of members' API keys, balances and usage, and of volunteers' credit.
//!
//! A gateway reserves a request's largest possible cost before the work and settles the actual cost after it. The
//! ledger applies both in one order on every node, so concurrent requests at different gateways cannot exceed a quota.

mod account;
#[cfg(test)]
mod accounting_tests;
mod charge;
mod command;
mod credit;
mod debt;
mod hosting;
mod name;
mod registry;
mod report;
mod revenue;
mod reversal;
mod single_use;
mod stage_costs;
mod statement;
#[cfg(test)]
mod tests;
mod treasury;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use thiserror::Error;

pub use account::{Account, Idempotency, KeyHash, LaterChoice, Prices, TokenCounts};
pub(crate) use charge::AttemptPayments;
pub use charge::{AvailableVersions, Reservation, ReservationRequest};
pub(crate) use command::is_future_label;
pub use command::{AccountUpdate, MeteringCommand, format_unix_time};
pub use credit::Credit;
pub use hosting::RevenueSplit;
pub use name::{DelegatedSealer, NameSealer, SealedName, normalize_name, validate_name};
pub use report::{MemberUsage, UsageReport, VolunteerShare};
pub use statement::{MemberStatement, Statement, VolunteerStatement};
pub use treasury::{Treasurer, TreasurerAppointment, TreasuryCommand, TreasuryError, format_key_id};

use self::charge::MAX_STEP_CHANGE_COUNT;
use self::credit::Credits;
use self::name::MAX_MEMBER_NAME_LENGTH;
use self::registry::{MAX_ACCOUNT_COUNT, MAX_KEY_COUNT, replace_name};
use self::revenue::RevenuePool;
use self::statement::{Closings, MAX_CLOSING_ROW_COUNT};
use crate::Genesis;
use crate::identity::{PublicKey, SecretKey, compute_digest};
use crate::segments::Segmented;
use crate::version::Digest;

/// Why the ledger refuses a command or a reservation.
#[derive(Clone, Debug, PartialEq, Eq, Error, Serialize, Deserialize)]
pub enum MeteringError {
    /// The key is unknown or revoked.
    #[error("the API key is unknown or revoked")]
    UnknownKey,
    /// The request could exceed the member's quota.
    #[error(
        "the request needs up to {required_tokens} tokens, but the quota has {available_tokens} left; a lower \
         max_tokens needs fewer"
    )]
    QuotaExceeded { required_tokens: u64, available_tokens: u64 },
    /// The request could cost more than the member's balance.
    #[error(
        "the request costs up to {required_amount}, but the available balance is {available_amount}; add a deposit \
         or lower max_tokens"
    )]
    InsufficientBalance { required_amount: u64, available_amount: u64 },
    /// The idempotency key belongs to another request.
    #[error("the Idempotency-Key was already used with a different prompt or different parameters")]
    IdempotencyKeyReused,
    /// The name cannot be stored or displayed.
    #[error("member={0:?} must have 1 to {MAX_MEMBER_NAME_LENGTH} bytes and no control characters")]
    InvalidMemberName(String),
    /// The key already belongs to an account.
    #[error("the API key already belongs to an account (ID {0})")]
    DuplicateKey(String),
    /// The update neither names an account nor creates one.
    #[error("no account has this name; an account is created by --api-key-file without --revoke-keys")]
    UnknownAccount,
    /// The name is probably a misspelling.
    #[error("no account has this name, but another one's name differs from it only in case or spacing")]
    SimilarName,
    /// The name may belong to an account that an upgrade has converted.
    #[error("this run has accounts from version 1, so `propose account` needs --data-dir to look up the name")]
    UncheckedName,
    /// Executing the proposal would reveal a name.
    #[error("the proposal is from version 1 and holds the name in plaintext; create it again with `propose account`")]
    PlaintextName,
    /// The sum of all deposits would overflow.
    #[error("deposit={deposit} exceeds {max_deposit}, the most that the ledger can still count")]
    ExcessiveDeposit { deposit: u64, max_deposit: u64 },
    /// The volunteer is not owed the amount.
    #[error("amount={amount} exceeds the unpaid revenue of {unpaid_amount} of identity {identity}")]
    ExcessivePayout { identity: PublicKey, amount: u64, unpaid_amount: u64 },
    /// A later proposal has closed a period.
    #[error(
        "the proposal is from {}, but a period has been closed as of {}",
        format_unix_time(*unix_time),
        format_unix_time(*previous_time)
    )]
    OutdatedClosing { unix_time: u64, previous_time: u64 },
    /// The period has not begun or a release up to 0.4.0 has deleted it.
    #[error("period={period} is not available; the ledger holds periods {first_period} to {open_period}")]
    UnknownPeriod { period: u64, first_period: u64, open_period: u64 },
    /// The ledger is full.
    #[error("the ledger holds at most {MAX_ACCOUNT_COUNT} accounts and {MAX_KEY_COUNT} API keys")]
    CapacityExceeded,
    /// The balance and the quota would cover the request without the member's other reservations.
    #[error(
        "the account's requests in progress hold {reserved_amount} of its balance and {reserved_tokens} tokens of its quota"
    )]
    FundsReserved { reserved_amount: u64, reserved_tokens: u64 },
    /// An attempt under the same idempotency key uses a step that this one cannot get.
    #[error("an earlier attempt with the same Idempotency-Key is still in progress at step {step}")]
    AttemptInProgress { step: u64 },
    /// The member has spent or reserved part of the amount.
    #[error("amount={amount} exceeds the account's available balance of {available_amount}")]
    ExcessiveDepositReversal { amount: u64, available_amount: u64 },
    /// Less than the amount has been recorded as paid.
    #[error("amount={amount} exceeds the recorded payouts of {paid_amount} to identity {identity}")]
    ExcessivePayoutReversal { identity: PublicKey, amount: u64, paid_amount: u64 },
    /// A new name cannot be compared with those that are sealed for earlier founders.
    #[error("{0} account names are encrypted for earlier founders; run `shapeshift propose reseal-names` first")]
    OutdatedNames(usize),
    /// A new founder could neither read the name nor find its account.
    #[error(
        "the proposal's account name is encrypted for earlier founders; create it again with this release, and with \
         --data-dir or the present founder-changes.txt"
    )]
    OutdatedFounderSet,
    /// The label would block every closing until that time.
    #[error(
        "the proposal is from {}, but it is {}; correct the proposer's clock",
        format_unix_time(*unix_time),
        format_unix_time(*present_time)
    )]
    FutureClosing { unix_time: u64, present_time: u64 },
    /// Nobody has compared the new name with the existing ones, so it may be a misspelling.
    #[error("no account has this name; if it is a new member, propose again with --create or --data-dir")]
    UnconfirmedName,
    /// A further answer would exceed what one charge buys.
    #[error("the Idempotency-Key has had answers from {} steps for one charge; use a new key", MAX_STEP_CHANGE_COUNT + 1)]
    RetryLimitExceeded,
    /// The ledger has no room for another closed period.
    #[error(
        "the closed periods would have row_count={row_count}, but the ledger holds at most {MAX_CLOSING_ROW_COUNT}"
    )]
    StatementCapacityExceeded { row_count: usize },
    /// The parts of a charge would not add up to it.
    #[error("the revenue split must add up to 100%, but is {0}")]
    InvalidRevenueSplit(RevenueSplit),
    #[error(transparent)]
    Treasury(#[from] TreasuryError),
    /// Two customers would share one balance.
    #[error("an account with this name exists; choose another name, or omit --create to change that account")]
    ExistingAccount,
    #[error("this API key was revoked, and cannot become valid again; pass a new file as --api-key-file")]
    RevokedKey,
    /// The founders and a billing key have both recorded one payment.
    #[error("a deposit with the --id {0} was already executed, so nothing has changed")]
    RecordedPayment(String),
}

/// Accounts, prices and credit.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Metering {
    /// Volunteers' attested work.
    credits: Credits,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    stage_costs: stage_costs::StageCosts,
    prices: Prices,
    /// By account ID, which reveals nothing about the name.
    accounts: BTreeMap<String, Account>,
    members_by_key: Arc<BTreeMap<KeyHash, String>>,
    receipt_count: usize,
    /// By account ID.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    names: BTreeMap<String, SealedName>,
    /// `None` until revenue is first allocated.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    revenue_pool: Option<RevenuePool>,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    closings: Segmented<Closings>,
    /// The accounts whose names are sealed for earlier founders.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    outdated_name_ids: Vec<String>,
    /// By account ID, the name before the last renewal of the tags' keys. Proposals from before then still match it.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    previous_names: BTreeMap<String, SealedName>,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    hosting: hosting::Hosting,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    treasury: treasury::Treasury,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    used_values: single_use::UsedValues,
    /// By account ID, oldest first.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    debts: BTreeMap<String, Vec<debt::Debt>>,
}

impl Metering {
    /// Seals the names of a version 1 run, and fixes the shares of its revenue at the values that version 1 reported.
    ///
    /// Every node derives the same sealing key, from values that a member that joins later does not receive.
    pub(crate) fn convert_accounts<'a>(
        &mut self,
        genesis: &Genesis,
        history_digest: Digest,
        reservations: impl Iterator<Item = &'a mut Reservation>,
    ) {
        let names: Vec<_> = self.accounts.keys().collect();
        let author = SecretKey::from_bytes(compute_digest("shapeshift name conversion v1", &(history_digest, names)));
        let account_ids = self.seal_names(genesis, &author);
        reservations.for_each(|reservation| replace_name(&mut reservation.member, &account_ids));
        self.allocate_revenue();
    }
}

impl Metering {
    /// Returns the owner of every valid key, without copying.
    pub fn get_keys(&self) -> Arc<BTreeMap<KeyHash, String>> {
        self.members_by_key.clone()
    }

    pub fn find_account(&self, key_hash: &KeyHash) -> Option<&Account> {
        self.accounts.get(self.members_by_key.get(key_hash)?)
    }

    pub(crate) fn find_account_by_id(&self, account_id: &str) -> Option<&Account> {
        self.accounts.get(account_id)
    }

    /// Returns the ID of the account that owns a key.
    pub fn get_member(&self, key_hash: &KeyHash) -> Result<&str, MeteringError> {
        self.members_by_key.get(key_hash).map(String::as_str).ok_or(MeteringError::UnknownKey)
    }
}
