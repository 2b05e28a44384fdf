//! The changes to accounts, prices and payouts that a majority of founders signs.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use humantime_serde::re::humantime::format_rfc3339_seconds;
use serde::{Deserialize, Serialize};

use super::{KeyHash, Metering, MeteringError, Prices, RevenueSplit, SealedName, TreasuryError};
use crate::identity::{PublicKey, compute_digest};
use crate::view::RunView;

/// A change that a majority of founders signs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MeteringCommand {
    /// Sets the prices of requests that are reserved from now on.
    SetPrices(Prices),
    /// Creates or changes an account by its plaintext name. Release 0.1.0 signed it, and the ledger refuses it.
    UpdateAccount(AccountUpdate),
    /// Changes an account, or creates it if [`AccountUpdate::may_create_account`].
    UpdateSealedAccount {
        update: Box<AccountUpdate<SealedName>>,
        /// Whether the proposer compared the name with the existing ones. The ledger cannot.
        has_checked_names: bool,
    },
    /// Records amounts that the collective has paid to volunteers.
    RecordPayouts(BTreeMap<PublicKey, u64>),
    /// Ends the open accounting period. The ledger has no clock, so the proposer's time labels the period.
    ClosePeriod { unix_time: u64 },
    /// Sets an account's `max_top_count`. Top log-probabilities make distillation cheaper, so it starts at zero.
    GrantTopLogProbabilities { member: Box<SealedName>, max_count: u8 },
    /// Subtracts a mistaken or refunded deposit from a balance.
    ReverseDeposit { member: Box<SealedName>, amount: u64 },
    /// Makes amounts that were recorded as paid unpaid again.
    ReversePayouts(BTreeMap<PublicKey, u64>),
    /// Like `UpdateSealedAccount`, from a proposer who has not seen the existing names and states that this one is new.
    CreateSealedAccount(Box<AccountUpdate<SealedName>>),
    /// Sets the division of the charges that commit from now on.
    SetRevenueSplit(RevenueSplit),
}

/// Changes to one account, applied together or not at all.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AccountUpdate<Name = String> {
    /// Identifies the account.
    pub member: Name,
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

impl<Name> AccountUpdate<Name> {
    /// Returns the same changes for `member`.
    pub fn replace_member<Other>(&self, member: Other) -> AccountUpdate<Other> {
        let Self { revoke_keys, new_key, deposit, token_quota, .. } = *self;
        AccountUpdate { member, revoke_keys, new_key, deposit, token_quota }
    }

    /// An account starts with its first key. Any other update of an unknown name is a mistake.
    pub fn may_create_account(&self) -> bool {
        self.new_key.is_some() && !self.revoke_keys
    }

    fn describe_update(&self, name: Option<&str>) -> String {
        let changes = [
            self.revoke_keys.then(|| "revoke its API keys".to_owned()),
            self.new_key.map(|key_hash| format!("add the API key with hash {}", hex::encode(key_hash.0))),
            Some(format!("deposit {}", self.deposit)),
            self.token_quota.map(|quota| {
                quota.map_or("remove its quota".to_owned(), |quota| format!("set its quota to {quota} tokens"))
            }),
        ];
        let account = describe_account(name);
        let verb = if self.may_create_account() { "create or update" } else { "update" };
        format!("{verb} {account}: {}", changes.into_iter().flatten().collect::<Vec<_>>().join(", "))
    }
}

/// Formats `unix_time` according to RFC 3339, which has no year after 9999.
pub fn format_unix_time(unix_time: u64) -> String {
    const MAX_UNIX_TIME: u64 = 253_402_300_799;
    format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_secs(unix_time.min(MAX_UNIX_TIME))).to_string()
}

/// Whether the label of a closing is further ahead of `present_time` than clocks may differ.
pub(crate) fn is_future_label(label: u64, present_time: u64) -> bool {
    const MAX_CLOCK_SKEW_SECONDS: u64 = 600;
    label > present_time.saturating_add(MAX_CLOCK_SKEW_SECONDS)
}

fn describe_account(name: Option<&str>) -> String {
    name.map_or("an account".to_owned(), |name| format!("account {name:?}"))
}

fn describe_payouts(payouts: &BTreeMap<PublicKey, u64>) -> String {
    Vec::from_iter(payouts.iter().map(|(identity, amount)| format!("{amount} to {identity}"))).join(", ")
}

impl MeteringCommand {
    /// Returns the name of the account that the command changes.
    pub fn get_sealed_name(&self) -> Option<&SealedName> {
        match self {
            Self::UpdateSealedAccount { update, .. } | Self::CreateSealedAccount(update) => Some(&update.member),
            Self::GrantTopLogProbabilities { member, .. } => Some(member),
            Self::ReverseDeposit { member, .. } => Some(member),
            _ => None,
        }
    }

    /// Whether executing the command twice has twice the effect.
    pub fn is_cumulative(&self) -> bool {
        match self {
            Self::SetPrices(_) | Self::SetRevenueSplit(_) | Self::GrantTopLogProbabilities { .. } => false,
            Self::UpdateAccount(update) => update.deposit > 0,
            Self::UpdateSealedAccount { update, .. } | Self::CreateSealedAccount(update) => update.deposit > 0,
            Self::RecordPayouts(_)
            | Self::ClosePeriod { .. }
            | Self::ReverseDeposit { .. }
            | Self::ReversePayouts(_) => true,
        }
    }

    /// Covers everything but [`Self::get_sealed_name`] and who proposed the command when.
    pub(crate) fn compute_effect_digest(&self) -> [u8; 32] {
        match self {
            Self::UpdateSealedAccount { update, .. } | Self::CreateSealedAccount(update) => {
                compute_digest("shapeshift account update effect v1", &update.replace_member(()))
            }
            Self::GrantTopLogProbabilities { max_count, .. } => compute_digest("shapeshift grant effect v1", max_count),
            Self::ReverseDeposit { amount, .. } => compute_digest("shapeshift deposit reversal effect v1", amount),
            Self::ClosePeriod { .. } => compute_digest("shapeshift period closing effect v1", &()),
            _ => compute_digest("shapeshift metering effect v1", self),
        }
    }

    /// Returns the description that a founder reads before signing. `name` is the decrypted [`Self::get_sealed_name`].
    pub fn describe_command(&self, name: Option<&str>) -> String {
        match self {
            Self::SetPrices(Prices { prompt, completion }) => {
                format!("set the price of a prompt token to {prompt} and of a generated token to {completion}")
            }
            Self::SetRevenueSplit(split) => format!("set the revenue split to {split}"),
            Self::UpdateAccount(update) => update.describe_update(Some(&update.member)),
            Self::UpdateSealedAccount { update, .. } | Self::CreateSealedAccount(update) => {
                update.describe_update(name)
            }
            Self::GrantTopLogProbabilities { max_count, .. } => {
                let account = describe_account(name);
                format!("allow {account} {max_count} top log-probabilities a token")
            }
            Self::RecordPayouts(payouts) => format!("record a payout of {}", describe_payouts(payouts)),
            Self::ReversePayouts(payouts) => format!("reverse a payout of {}", describe_payouts(payouts)),
            Self::ReverseDeposit { amount, .. } => {
                format!("reverse a deposit of {amount} to {}", describe_account(name))
            }
            Self::ClosePeriod { unix_time } => {
                format!("close the accounting period as of {}", format_unix_time(*unix_time))
            }
        }
    }
}

impl Metering {
    /// Applies a command whose founder signatures the caller has verified.
    pub(crate) fn apply_command(&mut self, run: RunView, command: &MeteringCommand) -> Result<(), MeteringError> {
        match command {
            MeteringCommand::SetPrices(prices) => self.prices = *prices,
            MeteringCommand::SetRevenueSplit(split) => self.set_revenue_split(*split)?,
            MeteringCommand::UpdateAccount(_) => return Err(MeteringError::PlaintextName),
            MeteringCommand::UpdateSealedAccount { update, has_checked_names } => {
                let may_create = *has_checked_names || self.names.is_empty();
                self.update_sealed_account(run, update, *has_checked_names, may_create)?
            }
            MeteringCommand::CreateSealedAccount(update) => {
                if self.find_account_id(&update.member).is_some_and(|account_id| self.is_treasury_account(&account_id))
                {
                    return Err(TreasuryError::TreasurersAccount.into());
                }
                self.update_sealed_account(run, update, false, true)?
            }
            MeteringCommand::GrantTopLogProbabilities { member, max_count } => {
                self.find_account_mut(member)?.max_top_count = *max_count;
            }
            MeteringCommand::ReverseDeposit { member, amount } => self.reverse_deposit(member, *amount)?,
            MeteringCommand::ReversePayouts(payouts) => self.reverse_payouts(payouts)?,
            MeteringCommand::RecordPayouts(payouts) => self.record_payouts(payouts)?,
            MeteringCommand::ClosePeriod { unix_time } => self.close_period(*unix_time, None)?,
        }
        Ok(())
    }
}
