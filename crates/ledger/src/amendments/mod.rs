//! What proposals have changed of the genesis (`journal/amendments.md`).
//!
//! `Ledger::genesis` has the amended contents, and the original text and run ID.

mod learning_rate;
mod mixture;
mod schedule;
mod settings;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::learning_rate::LearningRateChange;
use self::learning_rate::LearningRatePeriod;
pub(crate) use self::mixture::{DataPosition, MAX_DATASET_COUNT, MAX_SKIPPED_POSITION};
pub use self::mixture::{DatasetSequences, Mixture};
pub use self::schedule::ScheduledChange;
pub use self::settings::{SettingChanges, list_changeable_settings};
use crate::admission::{FounderAction, Proposal, QuorumError};
use crate::identity::PublicKey;
use crate::version::Digest;
use crate::{Genesis, Ledger, Refusal};

/// Every node verifies all changes whenever it decodes a ledger.
const MAX_FOUNDER_CHANGE_COUNT: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Amendments {
    /// Each replaces one key, and is signed by the founders before it.
    pub founder_changes: Vec<Proposal>,
    /// The changes of a migrated run. `schedule` overrides them and `dataset_digest`.
    settings: SettingChanges,
    learning_rate_periods: Vec<LearningRatePeriod>,
    dataset_digest: Option<Digest>,
    /// What each billing key may still deposit.
    pub deposit_allowances: BTreeMap<PublicKey, u64>,
    /// In the order of their first steps.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    schedule: Vec<ScheduledChange>,
    /// The saved step when the present settings took effect.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    last_change_step: u64,
    /// The replicas a stage with which the founders let the run start, if that is below its formation size.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    start_size: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum AmendmentRefusal {
    #[error("{0:?} cannot be changed; expected one of {names}", names = list_changeable_settings().join(", "))]
    FixedSetting(String),
    #[error("{0}")]
    InvalidValue(String),
    #[error("the first step is {first_step}, but must be at least {next_step}, the next unsaved one")]
    SavedStep { first_step: u64, next_step: u64 },
    #[error("the proposal does not replace a founder")]
    OtherAction,
    #[error("the replacement of a founder has {0}")]
    Unsigned(QuorumError),
    #[error("key {0} is not a founder")]
    UnknownFounder(PublicKey),
    #[error("key {0} is or was a founder")]
    ReusedKey(PublicKey),
    #[error("the run has reached the limit of {MAX_FOUNDER_CHANGE_COUNT} replaced founder keys")]
    TooManyFounderChanges,
    #[error("amount={amount} exceeds the remaining allowance of {allowance} of billing key {billing_key}")]
    ExceededAllowance { billing_key: PublicKey, amount: u64, allowance: u64 },
    #[error("key {0} is not a billing key, or its allowance is used up")]
    UnknownBillingKey(PublicKey),
}

// The message includes the cause, so `#[from]` would repeat it in an error chain.
impl From<QuorumError> for AmendmentRefusal {
    fn from(error: QuorumError) -> Self {
        Self::Unsigned(error)
    }
}

impl AmendmentRefusal {
    fn from_error(error: impl ToString) -> Self {
        Self::InvalidValue(error.to_string())
    }
}

impl Genesis {
    /// Returns this genesis after `proposal`, which replaces a founder.
    pub fn apply_founder_change(&self, proposal: &Proposal) -> Result<Self, AmendmentRefusal> {
        let (old_key, new_key, renews_name_keys) = match proposal.terms.action {
            FounderAction::ReplaceFounder { old_key, new_key } => (old_key, new_key, false),
            FounderAction::ReplaceFounderAndNameKeys { old_key, new_key } => (old_key, new_key, true),
            _ => return Err(AmendmentRefusal::OtherAction),
        };
        proposal.verify_signatures(self)?;
        let index =
            self.founders.iter().position(|key| *key == old_key).ok_or(AmendmentRefusal::UnknownFounder(old_key))?;
        // A returning key would make the proposal that replaced it valid again.
        if self.has_had_founder(&new_key) {
            return Err(AmendmentRefusal::ReusedKey(new_key));
        }
        if self.list_founder_sets().count() > MAX_FOUNDER_CHANGE_COUNT {
            return Err(AmendmentRefusal::TooManyFounderChanges);
        }
        Ok(self.replace_founder(index, new_key, renews_name_keys))
    }

    pub fn has_had_founder(&self, key: &PublicKey) -> bool {
        self.list_founder_sets().any(|genesis| genesis.founders.contains(key))
    }

    /// Verifies something that the run has already accepted, and that earlier founders may have signed.
    pub fn verify_with_any_founders<E>(&self, verify: impl Fn(&Self) -> Result<(), E>) -> Result<(), E> {
        verify(self)
            .or_else(|error| self.list_founder_sets().skip(1).find_map(|genesis| verify(genesis).ok()).ok_or(error))
    }
}

impl Ledger {
    /// Amends the genesis of a decoded ledger.
    pub(crate) fn restore_amendments(&mut self) -> Result<(), AmendmentRefusal> {
        for proposal in std::mem::take(&mut self.amendments.founder_changes) {
            self.replace_founder(&proposal)?;
        }
        if !self.amendments.settings.is_empty() || !self.amendments.schedule.is_empty() {
            self.get_config().validate().map_err(AmendmentRefusal::from_error)?;
            self.validate_schedule()?;
            self.refresh_config();
        }
        Ok(())
    }

    pub(crate) fn replace_founder(&mut self, proposal: &Proposal) -> Result<(), AmendmentRefusal> {
        self.genesis = Arc::new(self.genesis.apply_founder_change(proposal)?);
        self.amendments.founder_changes.push(proposal.clone());
        Ok(())
    }

    pub(crate) fn change_dataset(&mut self, digest: Digest) -> Result<(), AmendmentRefusal> {
        let mixture = Mixture::from_dataset(digest);
        self.schedule_change(&ScheduledChange { mixture: Some(mixture), ..Default::default() })
    }

    /// Returns the replicas that `stage_index` needs before training starts. The draw still fills its formation size.
    pub fn get_start_size(&self, stage_index: usize) -> usize {
        let size = self.amendments.start_size.unwrap_or(usize::MAX);
        let size = if stage_index == 0 { size.max(crate::admission::MINIMUM_VOTER_COUNT) } else { size };
        size.min(self.get_config().placement.get_formation_size(stage_index))
    }

    pub(crate) fn set_start_size(&mut self, replica_count: usize) -> Result<(), AmendmentRefusal> {
        let placement = &self.get_config().placement;
        let planned_count = (0..self.get_stage_count()).map(|index| placement.get_formation_size(index)).max();
        let reason = match planned_count.unwrap_or(0) {
            _ if self.saved.is_some() => "the run has already started".to_owned(),
            planned_count if !(2..=planned_count).contains(&replica_count) => {
                format!("--replicas is {replica_count}, but must be from 2 to the formation size of {planned_count}")
            }
            _ => {
                self.amendments.start_size = Some(replica_count);
                return Ok(());
            }
        };
        Err(AmendmentRefusal::InvalidValue(reason))
    }

    pub(crate) fn set_deposit_allowance(&mut self, billing_key: PublicKey, allowance: u64) {
        self.amendments.deposit_allowances.insert(billing_key, allowance);
        self.amendments.deposit_allowances.retain(|_, allowance| *allowance > 0);
    }

    pub(crate) fn top_up_account(
        &mut self,
        billing_key: PublicKey,
        account_id: &str,
        amount: u64,
    ) -> Result<(), Refusal> {
        let allowance = *self
            .amendments
            .deposit_allowances
            .get(&billing_key)
            .ok_or(AmendmentRefusal::UnknownBillingKey(billing_key))?;
        if amount == 0 {
            return Err(AmendmentRefusal::InvalidValue("the amount is 0, but must be positive".to_owned()).into());
        }
        let remainder = allowance.checked_sub(amount).ok_or(AmendmentRefusal::ExceededAllowance {
            billing_key,
            amount,
            allowance,
        })?;
        self.metering.add_deposit(account_id, amount)?;
        self.set_deposit_allowance(billing_key, remainder);
        Ok(())
    }

    /// The settings apply from the next unsaved step.
    pub(crate) fn change_settings(&mut self, settings: &SettingChanges) -> Result<(), AmendmentRefusal> {
        self.schedule_change(&ScheduledChange { settings: settings.clone(), ..Default::default() })
    }
}
