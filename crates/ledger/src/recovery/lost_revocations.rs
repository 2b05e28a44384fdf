//! Repeats a revocation of API keys that a restart has given up, from its signed proposal.
//!
//! The founders revoke all keys of an account. A repetition revokes only those that precede the accepted loss, and has none
//! of the proposal's other effects.
//!
//! A replaced signer's key may be stolen, and a proposal does not show when it was signed. Such a revocation is repeated once
//! more operators than may lie have stated that their ledger has executed it. The keys that their ledger lacks are revoked in
//! the same way, which covers a proposal whose signer or sealed name this ledger does not know, and releases up to 0.5.0.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;

use super::{Ancestry, RestartRecord, extract_generation_number};
use crate::Ledger;
use crate::admission::{FounderAction, Proposal};
use crate::identity::{PublicKey, Signature, Signer, compute_digest};
use crate::metering::{AccountUpdate, KeyHash, MeteringCommand, SealedName, TreasuryCommand};
use crate::version::Digest;

const CLAIM_DOMAIN: &str = "shapeshift lost revocation v1";
/// Bounds the claims of one operator that await those of others.
const MAX_PENDING_CLAIM_COUNT: usize = 256;

/// The digests of the revocations that each operator has claimed, and that are not repeated yet.
pub(super) type PendingClaims = BTreeMap<PublicKey, BTreeSet<Digest>>;

/// A proposal that revokes API keys, and the generation that has first executed it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExecutedRevocation {
    pub proposal: Proposal,
    pub generation_number: u64,
}

/// What a member knows of a revocation that a restart has given up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LostRevocation {
    Proposal(Box<ExecutedRevocation>),
    Key(KeyHash),
}

/// A member's signed statement that a ledger which it has given up had `revocation`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RevocationClaim {
    revocation: LostRevocation,
    witness: PublicKey,
    signature: Signature,
}

impl LostRevocation {
    fn compute_digest(&self) -> Digest {
        Digest(compute_digest(CLAIM_DOMAIN, self))
    }

    pub fn sign_claim(&self, ledger: &Ledger, signer: &Signer) -> RevocationClaim {
        let signature = signer.sign(CLAIM_DOMAIN, &(ledger.get_run_id(), self.compute_digest()));
        let witness = signer.get_public_key();
        RevocationClaim { revocation: self.clone(), witness, signature }
    }
}

enum Revocation<'a> {
    Account(&'a AccountUpdate<SealedName>),
    Key(KeyHash),
}

fn parse_revocation(proposal: &Proposal) -> Option<Revocation<'_>> {
    match &proposal.terms.action {
        FounderAction::Metering(MeteringCommand::UpdateSealedAccount { update, .. }) if update.revoke_keys => {
            Some(Revocation::Account(update))
        }
        FounderAction::Treasury { command, .. } if let TreasuryCommand::RevokeKey(key_hash) = **command => {
            Some(Revocation::Key(key_hash))
        }
        _ => None,
    }
}

impl Ledger {
    /// Keeps the executed `proposal` if it is a revocation, so that another history can verify it.
    pub(super) fn record_revocation(&mut self, proposal: &Proposal, generation_number: u64) {
        if parse_revocation(proposal).is_some() && !self.awaits_upgrade() {
            let revocation = ExecutedRevocation { proposal: proposal.clone(), generation_number };
            self.history.revocations.insert(proposal.terms.id.into(), revocation);
        }
    }

    /// Records the API keys of this first ledger of a restart that accepts a loss.
    pub(super) fn record_keys_before_loss(&mut self) {
        let earlier_numbers = BTreeMap::from_iter(self.history.keys_before_loss.iter().copied());
        let add_number =
            |hash: ByteArray<32>| (hash, earlier_numbers.get(&hash).copied().unwrap_or(self.get_generation_number()));
        self.history.keys_before_loss =
            Vec::from_iter(self.metering.get_keys().keys().map(|it| add_number(it.0.into()))).into();
    }

    fn has_present_signers(&self, revocation: &LostRevocation) -> bool {
        let LostRevocation::Proposal(executed) = revocation else { return false };
        let proposal = &executed.proposal;
        !matches!(proposal.terms.action, FounderAction::Treasury { treasurer, .. } if !self.metering.is_treasurer(treasurer))
            && proposal.verify_signatures(&self.genesis).is_ok()
    }

    /// Returns the operator of `witness`, if that is a vetted member whose claim of `revocation` the ledger can still record.
    fn find_new_claimant(&self, revocation: &LostRevocation, witness: &PublicKey) -> Option<PublicKey> {
        let member_id =
            self.find_member_id(witness).filter(|id| self.is_quorum_member(*id) && !self.admission.is_removed(*id));
        self.get_operator(member_id?).filter(|operator| {
            let digests = self.history.pending_claims.get(operator);
            digests.is_none_or(|it| it.len() < MAX_PENDING_CLAIM_COUNT && !it.contains(&revocation.compute_digest()))
        })
    }

    /// Returns the keys that this ledger has revoked after the base of a restart of `successor`.
    pub fn list_lost_key_revocations(&self, successor: &Self) -> Vec<KeyHash> {
        let is_branch = |it: &&RestartRecord| self.compare_history(&it.base) == Ancestry::Ancestor;
        let Some(restart) = successor.history.restarts.iter().rfind(is_branch) else { return Vec::new() };
        let earlier_keys = successor
            .history
            .keys_before_loss
            .iter()
            .filter(|it| it.1 <= extract_generation_number(restart.generation_id));
        earlier_keys.map(|it| KeyHash(*it.0)).filter(|key_hash| self.metering.get_member(key_hash).is_err()).collect()
    }

    /// Whether the present or former signers have signed `proposal`, and it revokes keys that this ledger may still have.
    fn lacks_revocation(&self, proposal: &Proposal) -> bool {
        let is_applicable = match parse_revocation(proposal) {
            Some(Revocation::Key(key_hash)) => self.metering.get_member(&key_hash).is_ok(),
            Some(Revocation::Account(update)) => self.metering.find_account_id(&update.member).is_some(),
            None => false,
        };
        is_applicable
            && !self.has_executed_proposal(proposal)
            && !self.history.revocations.contains_key(&proposal.terms.id)
            && self.genesis.verify_with_any_founders(|genesis| proposal.verify_signatures(genesis)).is_ok()
    }

    /// Whether an accepted loss may have given up `revocation`, and its claim by `witness` changes the ledger.
    pub fn awaits_revocation_claim(&self, revocation: &LostRevocation, witness: &PublicKey) -> bool {
        let is_missing = match revocation {
            LostRevocation::Proposal(executed) => self.lacks_revocation(&executed.proposal),
            LostRevocation::Key(key_hash) => self.metering.get_member(key_hash).is_ok(),
        };
        is_missing
            && self.admission.list_recoveries().any(Proposal::accepts_loss)
            && (self.has_present_signers(revocation) || self.find_new_claimant(revocation, witness).is_some())
    }

    pub(crate) fn accepts_revocation_claim(
        &self,
        RevocationClaim { revocation, witness, signature }: &RevocationClaim,
    ) -> bool {
        self.awaits_revocation_claim(revocation, witness)
            && witness.verify(CLAIM_DOMAIN, &(self.get_run_id(), revocation.compute_digest()), signature)
    }

    pub(crate) fn apply_revocation_claim(
        &mut self,
        claim @ RevocationClaim { revocation, witness, .. }: &RevocationClaim,
    ) {
        if !self.accepts_revocation_claim(claim) {
            return;
        }
        let digest = revocation.compute_digest();
        if !self.has_present_signers(revocation) {
            let Some(operator) = self.find_new_claimant(revocation, witness) else { return };
            self.history.pending_claims.entry(operator).or_default().insert(digest);
            let operator_count =
                self.history.pending_claims.values().filter(|digests| digests.contains(&digest)).count();
            if operator_count <= self.get_committee().get_fault_tolerance().max(1) {
                return;
            }
        }
        self.remove_pending_claims(&digest);
        match revocation {
            LostRevocation::Proposal(executed) => self.repeat_revocation(executed),
            LostRevocation::Key(key_hash) => self.revoke_lost_key(*key_hash),
        }
    }

    fn remove_pending_claims(&mut self, digest: &Digest) {
        self.history.pending_claims.retain(|_, digests| !(digests.remove(digest) && digests.is_empty()));
    }

    fn revoke_lost_key(&mut self, key_hash: KeyHash) {
        self.metering.revoke_key(key_hash);
        self.remove_pending_claims(&LostRevocation::Key(key_hash).compute_digest());
    }

    fn repeat_revocation(&mut self, &ExecutedRevocation { ref proposal, generation_number }: &ExecutedRevocation) {
        match parse_revocation(proposal) {
            Some(Revocation::Account(update)) => {
                let losses = self.admission.list_recoveries().filter(|restart| restart.accepts_loss());
                let loss_number =
                    losses.filter_map(Proposal::get_recovery_generation).find(|it| *it > generation_number);
                let earlier_keys =
                    self.history.keys_before_loss.iter().filter(|it| it.1 <= loss_number.unwrap_or(u64::MAX));
                let account_id = self.metering.find_account_id(&update.member);
                // The founders may have added the proposal's own key in this history too.
                let is_revoked = |key_hash: &KeyHash| {
                    Some(*key_hash) != update.new_key
                        && self.metering.get_member(key_hash).ok() == account_id.as_deref()
                };
                let key_hashes = Vec::from_iter(earlier_keys.map(|it| KeyHash(*it.0)).filter(is_revoked));
                key_hashes.into_iter().for_each(|key_hash| self.revoke_lost_key(key_hash));
                self.record_revocation(proposal, generation_number);
            }
            Some(Revocation::Key(key_hash)) => {
                self.revoke_lost_key(key_hash);
                self.record_execution(proposal);
            }
            None => {}
        }
    }
}
