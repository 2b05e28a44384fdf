//! The ledger's record of members' API keys, balances and usage, and of volunteers' credit.
//!
//! A gateway reserves a request's largest possible cost before the work and settles the actual cost after it. The
//! ledger applies both in one order on every node, so concurrent requests at different gateways cannot exceed a quota.

mod account;
mod charge;
mod credit;
mod report;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use thiserror::Error;

pub use account::{Account, Idempotency, KeyHash, Prices, TokenCounts};
pub use charge::{Reservation, ReservationRequest};
pub use credit::{Credit, Credits};
pub use report::{MemberUsage, UsageReport, VolunteerShare};

const MAX_ACCOUNT_COUNT: usize = 4096;
const MAX_KEY_COUNT: usize = 16_384;
const MAX_MEMBER_NAME_LENGTH: usize = 64;

/// A change that a majority of founders signs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MeteringCommand {
    /// Sets the prices of requests that are reserved from now on.
    SetPrices(Prices),
    /// Creates or changes an account.
    UpdateAccount(AccountUpdate),
}

/// Changes to one account, applied together or not at all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AccountUpdate {
    /// The account's name.
    pub member: String,
    /// Revokes the member's existing API keys.
    pub revoke_keys: bool,
    /// An API key to add.
    pub new_key: Option<KeyHash>,
    /// An amount to add to the balance.
    pub deposit: u64,
    /// Replaces the token quota; the inner `None` removes the limit.
    #[serde(with = "crate::encoding::nested_option")]
    pub token_quota: Option<Option<u64>>,
}

/// Why the ledger refuses a command or a reservation.
#[derive(Clone, Debug, PartialEq, Eq, Error, Serialize, Deserialize)]
pub enum MeteringError {
    /// The key is unknown or revoked.
    #[error("the API key is unknown or revoked")]
    UnknownKey,
    /// The request could exceed the member's quota.
    #[error("the request needs up to {required_tokens} tokens, but the quota has {available_tokens} left")]
    QuotaExceeded { required_tokens: u64, available_tokens: u64 },
    /// The request could cost more than the member's balance.
    #[error("the request costs up to {required_amount}, but the available balance is {available_amount}")]
    InsufficientBalance { required_amount: u64, available_amount: u64 },
    /// The idempotency key belongs to another request.
    #[error("the Idempotency-Key was already used with a different prompt or different parameters")]
    IdempotencyKeyReused,
    /// The name cannot be stored or displayed.
    #[error("member={0:?} must have 1 to {MAX_MEMBER_NAME_LENGTH} bytes and no control characters")]
    InvalidMemberName(String),
    /// The key already belongs to an account.
    #[error("the API key already belongs to member={0:?}")]
    DuplicateKey(String),
    /// The ledger is full.
    #[error("the ledger holds at most {MAX_ACCOUNT_COUNT} accounts and {MAX_KEY_COUNT} API keys")]
    CapacityExceeded,
}

/// Accounts, prices and credit.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Metering {
    /// Volunteers' attested work.
    pub credits: Credits,
    prices: Prices,
    accounts: BTreeMap<String, Account>,
    members_by_key: Arc<BTreeMap<KeyHash, String>>,
    receipt_count: usize,
}

impl MeteringCommand {
    /// Checks what can be checked without the ledger.
    pub fn validate(&self) -> Result<(), MeteringError> {
        match self {
            Self::UpdateAccount(AccountUpdate { member, .. })
                if !(1..=MAX_MEMBER_NAME_LENGTH).contains(&member.len()) || member.contains(char::is_control) =>
            {
                Err(MeteringError::InvalidMemberName(member.clone()))
            }
            _ => Ok(()),
        }
    }
}

/// The description that a founder reads before signing.
impl fmt::Display for MeteringCommand {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let AccountUpdate { member, revoke_keys, new_key, deposit, token_quota } = match self {
            Self::SetPrices(Prices { prompt, completion }) => {
                return write!(
                    formatter,
                    "set the price of a prompt token to {prompt} and of a generated token to {completion}"
                );
            }
            Self::UpdateAccount(update) => update,
        };
        let changes = [
            revoke_keys.then(|| "revoke its API keys".to_owned()),
            new_key.map(|key_hash| format!("add the API key with hash {}", hex::encode(key_hash.0))),
            Some(format!("deposit {deposit}")),
            token_quota.map(|quota| {
                quota.map_or("remove its quota".to_owned(), |quota| format!("set its quota to {quota} tokens"))
            }),
        ];
        write!(formatter, "update account {member:?}: {}", changes.into_iter().flatten().collect::<Vec<_>>().join(", "))
    }
}

impl Metering {
    /// Applies a command whose founder signatures the caller has verified.
    pub fn apply_command(&mut self, command: &MeteringCommand) -> Result<(), MeteringError> {
        command.validate()?;
        match command {
            MeteringCommand::SetPrices(prices) => self.prices = *prices,
            MeteringCommand::UpdateAccount(update) => self.update_account(update)?,
        }
        Ok(())
    }

    /// Returns the owner of every valid key, without copying.
    pub fn get_keys(&self) -> Arc<BTreeMap<KeyHash, String>> {
        self.members_by_key.clone()
    }

    /// Returns the name of the member who owns a key.
    pub fn get_member(&self, key_hash: &KeyHash) -> Result<&str, MeteringError> {
        self.members_by_key.get(key_hash).map(String::as_str).ok_or(MeteringError::UnknownKey)
    }

    fn update_account(&mut self, update: &AccountUpdate) -> Result<(), MeteringError> {
        if let Some(owner) = update.new_key.and_then(|key_hash| self.members_by_key.get(&key_hash)) {
            return Err(MeteringError::DuplicateKey(owner.clone()));
        }
        let exceeds_accounts = self.accounts.len() >= MAX_ACCOUNT_COUNT && !self.accounts.contains_key(&update.member);
        if exceeds_accounts || (update.new_key.is_some() && self.members_by_key.len() >= MAX_KEY_COUNT) {
            return Err(MeteringError::CapacityExceeded);
        }
        let members_by_key = Arc::make_mut(&mut self.members_by_key);
        if update.revoke_keys {
            members_by_key.retain(|_, member| *member != update.member);
        }
        members_by_key.extend(update.new_key.map(|key_hash| (key_hash, update.member.clone())));
        let account = self.accounts.entry(update.member.clone()).or_default();
        account.balance = account.balance.saturating_add(update.deposit);
        account.token_quota = update.token_quota.unwrap_or(account.token_quota);
        Ok(())
    }
}
