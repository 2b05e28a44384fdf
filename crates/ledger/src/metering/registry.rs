//! Finds, creates and changes accounts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::{Account, AccountUpdate, Metering, MeteringError, NameSealer, SealedName, validate_name};
use crate::genesis::Genesis;
use crate::identity::SecretKey;
use crate::view::RunView;

pub(super) const MAX_ACCOUNT_COUNT: usize = 4096;
pub(super) const MAX_KEY_COUNT: usize = 16_384;

impl Metering {
    /// Returns every account's name, by account ID.
    pub fn get_sealed_names(&self) -> &BTreeMap<String, SealedName> {
        &self.names
    }

    /// Returns every account's ID with its name, and again with its name before the last renewal of the tags' keys.
    pub(crate) fn list_matchable_names(&self) -> impl Iterator<Item = (&String, &SealedName)> {
        self.names.iter().chain(&self.previous_names)
    }

    pub(crate) fn find_account_id(&self, member: &SealedName) -> Option<String> {
        self.list_matchable_names().find_map(|(id, name)| name.is_same_name(member).then(|| id.clone()))
    }

    pub(super) fn find_account_mut(&mut self, member: &SealedName) -> Result<&mut Account, MeteringError> {
        self.find_account_id(member).and_then(|id| self.accounts.get_mut(&id)).ok_or(MeteringError::UnknownAccount)
    }

    /// Creates or changes the account whose ID is `update.member`.
    pub fn update_account(&mut self, update: &AccountUpdate) -> Result<(), MeteringError> {
        validate_name(&update.member)?;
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

    fn check_deposit(&self, deposit: u64) -> Result<(), MeteringError> {
        // Every other amount is at most the sum of all deposits, so none can overflow.
        let deposited_amounts = self.accounts.values().flat_map(|account| [account.balance, account.charged_amount]);
        let max_deposit = deposited_amounts.fold(u64::MAX, u64::saturating_sub);
        if deposit > max_deposit {
            return Err(MeteringError::ExcessiveDeposit { deposit, max_deposit });
        }
        Ok(())
    }

    pub(crate) fn add_deposit(&mut self, account_id: &str, deposit: u64) -> Result<(), MeteringError> {
        self.check_deposit(deposit)?;
        self.accounts.get_mut(account_id).ok_or(MeteringError::UnknownAccount)?.balance += deposit;
        Ok(())
    }

    /// Whether `name` is new, and the ledger can establish that without the proposer's comparison of the names.
    pub fn can_create_account(&self, genesis: &Genesis, name: &SealedName) -> bool {
        self.find_account_id(name).is_none() && self.names.values().all(|other| other.is_sealed_by_founder(genesis))
    }

    pub(super) fn update_sealed_account(
        &mut self,
        run: RunView,
        update: &AccountUpdate<SealedName>,
        has_checked_names: bool,
        may_create: bool,
    ) -> Result<(), MeteringError> {
        self.check_deposit(update.deposit)?;
        let (genesis, name) = (run.genesis, &update.member);
        if let Some(account_id) = self.find_account_id(name) {
            // The revoked keys make room for the new one, even in a full ledger.
            let is_new = |key_hash| !self.members_by_key.contains_key(&key_hash);
            if update.revoke_keys && update.new_key.is_some_and(is_new) {
                Arc::make_mut(&mut self.members_by_key).retain(|_, member| *member != account_id);
            }
            return self.update_account(&update.replace_member(account_id));
        }
        if self.names.values().any(|existing| existing.is_similar_name(name)) {
            return Err(MeteringError::SimilarName);
        }
        if !self.outdated_name_ids.is_empty() {
            return Err(MeteringError::OutdatedNames(self.outdated_name_ids.len()));
        }
        if !has_checked_names && !self.names.values().all(|existing| existing.is_sealed_by_founder(genesis)) {
            return Err(MeteringError::UncheckedName);
        }
        if !update.may_create_account() || !name.is_sealed_by_founder(genesis) {
            return Err(MeteringError::UnknownAccount);
        }
        name.check_founder_set(run)?;
        if !may_create {
            return Err(MeteringError::UnconfirmedName);
        }
        let is_full = self.accounts.len() >= MAX_ACCOUNT_COUNT && !run.awaits_upgrade;
        match is_full.then(|| self.find_unused_account_id()).flatten() {
            Some(account_id) => self.replace_unused_account(&account_id, update),
            None => self.insert_sealed_account(update),
        }
    }

    /// Returns an account that a treasurer has created, and that has no key, no funds and no history.
    fn find_unused_account_id(&self) -> Option<String> {
        let key_owners = BTreeSet::from_iter(self.members_by_key.values());
        let is_unused = |(account_id, account): &(&String, &Account)| {
            self.is_treasury_account(account_id)
                && !key_owners.contains(account_id)
                && **account == Account { rollback_count: account.rollback_count, ..Account::default() }
                && !self.closings.has_amounts(account_id)
        };
        self.accounts.iter().find(is_unused).map(|(account_id, _)| account_id.clone())
    }

    fn replace_unused_account(
        &mut self,
        account_id: &str,
        update: &AccountUpdate<SealedName>,
    ) -> Result<(), MeteringError> {
        let account = self.accounts.remove_entry(account_id);
        self.insert_sealed_account(update).inspect_err(|_| self.accounts.extend(account))?;
        self.names.remove(account_id);
        self.previous_names.remove(account_id);
        self.remove_treasury_account(account_id);
        Ok(())
    }

    pub(crate) fn insert_sealed_account(&mut self, update: &AccountUpdate<SealedName>) -> Result<(), MeteringError> {
        let account_id = update.member.derive_account_id();
        self.update_account(&update.replace_member(account_id.clone()))?;
        self.names.insert(account_id, update.member.clone());
        Ok(())
    }

    /// Applies an update of release 0.1.0, unless the names have been sealed.
    pub(crate) fn update_plaintext_account(&mut self, update: &AccountUpdate) -> Result<(), MeteringError> {
        if self.names.is_empty() { self.update_account(update) } else { Err(MeteringError::PlaintextName) }
    }

    /// A new founder can neither read the existing names nor compare a new name with them.
    pub(crate) fn require_resealing(&mut self) {
        self.outdated_name_ids = self.names.keys().cloned().collect();
        self.end_treasurer_appointment();
    }

    /// After a further replacement, too few founders might be able to read the names, and so to reseal them.
    pub(crate) fn check_founder_replacement(&self, _run: RunView) -> Result<(), MeteringError> {
        let outdated_count = self.outdated_name_ids.len();
        if outdated_count > 0 {
            return Err(MeteringError::OutdatedNames(outdated_count));
        }
        Ok(())
    }

    pub(crate) fn reseal_names(
        &mut self,
        run: RunView,
        names: &[(SealedName, SealedName)],
    ) -> Result<(), MeteringError> {
        names.iter().try_for_each(|(_, new_name)| new_name.check_founder_set(run))?;
        let find_account = |(old_name, new_name): &(SealedName, SealedName)| {
            let (account_id, _) = self.names.iter().find(|(_, name)| *name == old_name)?;
            new_name.is_sealed_by_founder(run.genesis).then(|| (account_id.clone(), new_name.clone()))
        };
        let new_names: BTreeMap<_, _> =
            names.iter().map(find_account).collect::<Option<_>>().ok_or(MeteringError::UnknownAccount)?;
        self.outdated_name_ids.retain(|account_id| !new_names.contains_key(account_id));
        for (account_id, new_name) in new_names {
            let generation = new_name.find_key_generation(run.genesis);
            let old_name = self.names.insert(account_id.clone(), new_name);
            let old_name = old_name.filter(|name| name.find_key_generation(run.genesis) != generation);
            self.previous_names.extend(old_name.map(|name| (account_id, name)));
        }
        Ok(())
    }

    /// Replaces the plaintext names by which version 1 identified accounts, and returns each name's account ID.
    pub(super) fn seal_names(&mut self, genesis: &Genesis, author: &SecretKey) -> BTreeMap<String, String> {
        let sealer = NameSealer::new(genesis, author);
        let mut account_ids = BTreeMap::new();
        for (name, account) in std::mem::take(&mut self.accounts) {
            // Only a malformed snapshot holds a name that cannot be sealed.
            let sealed_name = sealer.seal_name(&name).ok();
            let account_id = sealed_name.as_ref().map_or_else(|| name.clone(), SealedName::derive_account_id);
            self.names.extend(sealed_name.map(|sealed_name| (account_id.clone(), sealed_name)));
            self.accounts.insert(account_id.clone(), account);
            account_ids.insert(name, account_id);
        }
        Arc::make_mut(&mut self.members_by_key).values_mut().for_each(|member| replace_name(member, &account_ids));
        account_ids
    }
}

pub(super) fn replace_name(member: &mut String, account_ids: &BTreeMap<String, String>) {
    if let Some(account_id) = account_ids.get(member) {
        member.clone_from(account_id);
    }
}
