//! The treasurer: one key that creates accounts and revokes API keys without the founders (`journal/treasurer.md`).
//!
//! It changes no balance, and adds no API key to an account that the founders have created.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::name::{MAX_MEMBER_NAME_LENGTH, SEAL_OVERHEAD_BYTES};
use super::{AccountUpdate, DelegatedSealer, KeyHash, Metering, MeteringError, NameSealer, SealedName};
use crate::genesis::Genesis;
use crate::identity::{PublicKey, SecretKey};
use crate::view::RunView;

const LABEL_BYTES: usize = SEAL_OVERHEAD_BYTES + MAX_MEMBER_NAME_LENGTH;

/// What a majority of founders signs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TreasurerAppointment {
    pub treasurer: PublicKey,
    /// The API keys that it may still add. It bounds what a stolen key can add to the ledger.
    pub key_quota: u64,
    pub sealer: DelegatedSealer,
}

/// What the treasurer signs. A *label* is an account's name, encrypted for the treasurer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TreasuryCommand {
    /// Creates the account of `name` if there is none.
    AddKey {
        name: SealedName,
        label: ByteBuf,
        key_hash: KeyHash,
    },
    RevokeKey(KeyHash),
    /// Labels an account that has no label.
    AddLabel {
        account_id: String,
        label: ByteBuf,
    },
    /// Like `AddKey`, but the account must be new.
    CreateAccount {
        name: SealedName,
        label: ByteBuf,
        key_hash: KeyHash,
    },
}

/// Why the ledger refuses an appointment or a treasurer's command.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum TreasuryError {
    #[error("{0} is not the treasurer; a replacement of a founder also ends an appointment")]
    NotTreasurer(PublicKey),
    #[error("the appointment was written for earlier founders; propose it again")]
    OutdatedAppointment,
    #[error("the treasurer has used its quota of API keys; `propose treasurer` sets a new one")]
    QuotaReached,
    #[error("the founders have created this account, so only `propose account` adds an API key to it")]
    FoundersAccount,
    #[error("a treasurer has created an account with this name; choose another, or omit --create to change that one")]
    TreasurersAccount,
    #[error("the name or the label is malformed, or the account already has a label")]
    InvalidName,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Treasury {
    appointment: Option<TreasurerAppointment>,
    /// The key that opens `labels`: that of the last appointment.
    label_key: Option<PublicKey>,
    /// By account ID.
    labels: BTreeMap<String, ByteBuf>,
    /// The accounts that any treasurer has created.
    created_ids: BTreeSet<String>,
}

/// Returns the name by which commands list and select an API key.
pub fn format_key_id(key_hash: &KeyHash) -> String {
    hex::encode(&key_hash.0[..8])
}

impl fmt::Display for TreasurerAppointment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "appoint treasurer {} for {} API keys", self.treasurer, self.key_quota)
    }
}

impl fmt::Display for TreasuryCommand {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::AddKey { key_hash, .. } | Self::CreateAccount { key_hash, .. } => {
                write!(formatter, "add the API key {}", format_key_id(key_hash))
            }
            Self::RevokeKey(key_hash) => write!(formatter, "revoke the API key {}", format_key_id(key_hash)),
            Self::AddLabel { account_id, .. } => write!(formatter, "record the name of account {account_id:?}"),
        }
    }
}

impl Metering {
    pub(crate) fn appoint_treasurer(
        &mut self,
        genesis: &Genesis,
        appointment: Option<&TreasurerAppointment>,
    ) -> Result<(), MeteringError> {
        if let Some(TreasurerAppointment { treasurer, sealer, .. }) = appointment {
            if !sealer.is_current(genesis) {
                return Err(TreasuryError::OutdatedAppointment.into());
            }
            if self.treasury.label_key.replace(*treasurer) != Some(*treasurer) {
                self.treasury.labels.clear();
            }
        }
        self.treasury.appointment = appointment.cloned();
        Ok(())
    }

    pub(super) fn end_treasurer_appointment(&mut self) {
        self.treasury.appointment = None;
    }

    fn get_appointment(&self, treasurer: PublicKey) -> Result<&TreasurerAppointment, TreasuryError> {
        let appointment = self.treasury.appointment.as_ref().filter(|it| it.treasurer == treasurer);
        appointment.ok_or(TreasuryError::NotTreasurer(treasurer))
    }

    pub(crate) fn is_treasurer(&self, key: PublicKey) -> bool {
        self.get_appointment(key).is_ok()
    }

    /// The ledger cannot check that the founders can decrypt the name of such an account.
    pub fn is_treasury_account(&self, account_id: &str) -> bool {
        self.treasury.created_ids.contains(account_id)
    }

    pub(super) fn remove_treasury_account(&mut self, account_id: &str) {
        self.treasury.created_ids.remove(account_id);
        self.treasury.labels.remove(account_id);
    }

    /// Applies a command whose signature the caller has verified.
    pub(crate) fn apply_treasury_command(
        &mut self,
        run: RunView,
        treasurer: PublicKey,
        command: &TreasuryCommand,
    ) -> Result<(), MeteringError> {
        let key_quota = self.get_appointment(treasurer)?.key_quota;
        match command {
            TreasuryCommand::CreateAccount { name, .. } if self.find_account_id(name).is_some() => {
                return Err(MeteringError::ExistingAccount);
            }
            TreasuryCommand::AddKey { name, label, key_hash }
            | TreasuryCommand::CreateAccount { name, label, key_hash } => {
                let key_quota = key_quota.checked_sub(1).ok_or(TreasuryError::QuotaReached)?;
                if label.len() != LABEL_BYTES || !name.has_bounded_slots() {
                    return Err(TreasuryError::InvalidName.into());
                }
                let existing_id = self.find_account_id(name);
                if existing_id.as_ref().is_some_and(|account_id| !self.is_treasury_account(account_id)) {
                    return Err(TreasuryError::FoundersAccount.into());
                }
                let update = AccountUpdate::<String> { new_key: Some(*key_hash), ..AccountUpdate::default() };
                self.update_sealed_account(run, &update.replace_member(name.clone()), false, true)?;
                let account_id = existing_id.unwrap_or_else(|| name.derive_account_id());
                self.treasury.labels.insert(account_id.clone(), label.clone());
                self.treasury.created_ids.insert(account_id);
                self.treasury.appointment.iter_mut().for_each(|appointment| appointment.key_quota = key_quota);
            }
            TreasuryCommand::RevokeKey(key_hash) => {
                self.get_member(key_hash)?;
                Arc::make_mut(&mut self.members_by_key).remove(key_hash);
            }
            TreasuryCommand::AddLabel { account_id, .. } if !self.accounts.contains_key(account_id) => {
                return Err(MeteringError::UnknownAccount);
            }
            TreasuryCommand::AddLabel { account_id, label } => {
                if label.len() != LABEL_BYTES || self.treasury.labels.contains_key(account_id) {
                    return Err(TreasuryError::InvalidName.into());
                }
                self.treasury.labels.insert(account_id.clone(), label.clone());
            }
        }
        Ok(())
    }
}

/// The view of the appointed treasurer's key.
pub struct Treasurer<'a> {
    key: &'a SecretKey,
    sealer: NameSealer<'a>,
    metering: &'a Metering,
}

impl<'a> Treasurer<'a> {
    pub fn open(genesis: &'a Genesis, metering: &'a Metering, key: &'a SecretKey) -> Result<Self, TreasuryError> {
        let sealer = metering.get_appointment(key.get_public_key())?.sealer.open_sealer(genesis, key);
        Ok(Self { key, sealer: sealer.ok_or(TreasuryError::OutdatedAppointment)?, metering })
    }

    /// Returns the names of the labelled accounts, by account ID.
    pub fn decrypt_labels(&self) -> BTreeMap<String, String> {
        let decrypt_label = |(account_id, label): (&String, &ByteBuf)| {
            let name = String::from_utf8(self.key.unseal_bytes(label)?).ok()?;
            Some((account_id.clone(), name.trim_end_matches('\0').to_owned()))
        };
        self.metering.treasury.labels.iter().filter_map(decrypt_label).collect()
    }

    pub fn find_account_id(&self, name: &str) -> Result<Option<String>, MeteringError> {
        Ok(self.metering.find_account_id(&self.sealer.seal_name(name)?))
    }

    fn seal_label(&self, name: &str) -> ByteBuf {
        let mut padded_name = name.as_bytes().to_vec();
        padded_name.resize(MAX_MEMBER_NAME_LENGTH, 0);
        let seed = self.key.derive_secret("shapeshift account label v1", &padded_name);
        self.key.get_public_key().seal_bytes(&padded_name, seed).unwrap_or_default().into()
    }

    pub fn create_key_command(&self, name: &str, key_hash: KeyHash) -> Result<TreasuryCommand, MeteringError> {
        Ok(TreasuryCommand::AddKey { name: self.sealer.seal_name(name)?, label: self.seal_label(name), key_hash })
    }

    /// Like [`Self::create_key_command`], but the ledger refuses it if another command has created the account meanwhile.
    pub fn create_account_command(&self, name: &str, key_hash: KeyHash) -> Result<TreasuryCommand, MeteringError> {
        Ok(TreasuryCommand::CreateAccount {
            name: self.sealer.seal_name(name)?,
            label: self.seal_label(name),
            key_hash,
        })
    }

    /// Returns `None` if the account has a label.
    pub fn create_label_command(&self, name: &str, account_id: &str) -> Option<TreasuryCommand> {
        let command = TreasuryCommand::AddLabel { account_id: account_id.to_owned(), label: self.seal_label(name) };
        (!self.metering.treasury.labels.contains_key(account_id)).then_some(command)
    }
}
