//! What may be used only once, whoever signs the proposal: a new account's name, an API key and a payment's reference.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;

use super::{AccountUpdate, KeyHash, Metering, MeteringCommand, MeteringError, SealedName, TreasuryCommand};
use crate::Ledger;
use crate::admission::{FounderAction, ProposalTerms, derive_top_up_id};
use crate::segments::Segmented;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct UsedValues {
    revoked_keys: Segmented<BTreeSet<ByteArray<32>>>,
    /// The IDs of the founders' deposits. A top-up's reference follows from its own ID.
    deposit_ids: Segmented<BTreeSet<ByteArray<16>>>,
}

fn get_account_update(action: &FounderAction) -> Option<&AccountUpdate<SealedName>> {
    match action {
        FounderAction::Metering(
            MeteringCommand::UpdateSealedAccount { update, .. } | MeteringCommand::CreateSealedAccount(update),
        ) => Some(update),
        _ => None,
    }
}

fn is_founders_deposit(action: &FounderAction) -> bool {
    get_account_update(action).is_some_and(|update| update.deposit > 0)
}

fn get_new_key(action: &FounderAction) -> Option<KeyHash> {
    match action {
        FounderAction::Treasury { command, .. }
            if let TreasuryCommand::AddKey { key_hash, .. } | TreasuryCommand::CreateAccount { key_hash, .. } =
                **command =>
        {
            Some(key_hash)
        }
        _ => get_account_update(action)?.new_key,
    }
}

impl Metering {
    fn is_revoked_key(&self, key_hash: KeyHash) -> bool {
        self.used_values.revoked_keys.contains(&key_hash.0)
    }

    pub(crate) fn revoke_key(&mut self, key_hash: KeyHash) {
        Arc::make_mut(&mut self.members_by_key).remove(&key_hash);
        self.used_values.revoked_keys.insert(key_hash.0.into());
    }

    /// Checks a command that creates the existing account `account_id` with `key_hash`. It passes only if it may repeat that
    /// account's creation, whose outcome the ledger then reports.
    pub fn check_repeated_creation(&self, account_id: &str, key_hash: KeyHash) -> Result<(), MeteringError> {
        let is_repetition = self.get_member(&key_hash) == Ok(account_id) || self.is_revoked_key(key_hash);
        is_repetition.then_some(()).ok_or(MeteringError::ExistingAccount)
    }

    pub(crate) fn record_deposit_id(&mut self, id: [u8; 16]) {
        self.used_values.deposit_ids.insert(id.into());
    }

    /// Records the values that an executed proposal has used. `previous_keys` were valid before it.
    pub(crate) fn record_used_values(&mut self, terms: &ProposalTerms, previous_keys: &Arc<BTreeMap<KeyHash, String>>) {
        if is_founders_deposit(&terms.action) {
            self.record_deposit_id(terms.id);
        }
        if !Arc::ptr_eq(previous_keys, &self.members_by_key) {
            for key_hash in previous_keys.keys().filter(|key_hash| !self.members_by_key.contains_key(key_hash)) {
                self.used_values.revoked_keys.insert(key_hash.0.into());
            }
        }
    }
}

impl Ledger {
    pub(crate) fn check_used_values(
        &self,
        ProposalTerms { id, action, .. }: &ProposalTerms,
    ) -> Result<(), MeteringError> {
        // Earlier releases have executed such proposals.
        if self.awaits_upgrade() {
            return Ok(());
        }
        let metering = &self.metering;
        if get_new_key(action).is_some_and(|key_hash| metering.is_revoked_key(key_hash)) {
            return Err(MeteringError::RevokedKey);
        }
        match action {
            FounderAction::TopUp { reference, .. } if metering.used_values.deposit_ids.contains(reference) => {
                Err(MeteringError::RecordedPayment(hex::encode(reference)))
            }
            _ if is_founders_deposit(action) && self.has_executed_id(derive_top_up_id(id)) => {
                Err(MeteringError::RecordedPayment(hex::encode(id)))
            }
            FounderAction::Metering(MeteringCommand::CreateSealedAccount(update))
                if metering.find_account_id(&update.member).is_some_and(|it| !metering.is_treasury_account(&it)) =>
            {
                Err(MeteringError::ExistingAccount)
            }
            _ => Ok(()),
        }
    }
}
