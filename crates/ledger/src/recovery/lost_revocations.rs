//! Repeats a revocation of API keys that a restart has given up, from its signed proposal.
//!
//! The founders revoke all keys of an account. A repetition revokes only those that precede the accepted loss, and has none
//! of the proposal's other effects.

use crate::Ledger;
use crate::admission::{FounderAction, Proposal};
use crate::metering::{KeyHash, MeteringCommand, SealedName, TreasuryCommand};

enum Revocation<'a> {
    Account(&'a SealedName),
    Key(KeyHash),
}

fn parse_revocation(proposal: &Proposal) -> Option<Revocation<'_>> {
    match &proposal.terms.action {
        FounderAction::Metering(MeteringCommand::UpdateSealedAccount { update, .. }) if update.revoke_keys => {
            Some(Revocation::Account(&update.member))
        }
        FounderAction::Treasury { command, .. } if let TreasuryCommand::RevokeKey(key_hash) = **command => {
            Some(Revocation::Key(key_hash))
        }
        _ => None,
    }
}

impl Ledger {
    /// Keeps the executed `proposal` if it is a revocation, so that another history can verify it.
    pub(super) fn record_revocation(&mut self, proposal: &Proposal) {
        if parse_revocation(proposal).is_some() && !self.awaits_upgrade() {
            self.history.revocations.insert(proposal.terms.id.into(), proposal.clone());
        }
    }

    /// Whether `proposal` is an authentic revocation that an accepted loss may have given up, and that is not repeated yet.
    pub fn lacks_revocation(&self, proposal: &Proposal) -> bool {
        let is_applicable = match (parse_revocation(proposal), &proposal.terms.action) {
            (Some(Revocation::Key(key_hash)), FounderAction::Treasury { treasurer, .. }) => {
                self.metering.is_treasurer(*treasurer) && self.metering.get_member(&key_hash).is_ok()
            }
            (revocation, _) => revocation.is_some(),
        };
        is_applicable
            && self.admission.list_recoveries().any(Proposal::accepts_loss)
            && !self.has_executed_proposal(proposal)
            && !self.history.revocations.contains_key(&proposal.terms.id)
            && proposal.verify_signatures(&self.genesis).is_ok()
    }

    pub(crate) fn repeat_revocation(&mut self, proposal: &Proposal) {
        match parse_revocation(proposal).filter(|_| self.lacks_revocation(proposal)) {
            Some(Revocation::Account(name)) => {
                let account_id = self.metering.find_account_id(name);
                let is_revoked = |key_hash: &KeyHash| self.metering.get_member(key_hash).ok() == account_id.as_deref();
                let key_hashes = self.history.keys_before_loss.iter().map(|bytes| KeyHash(**bytes));
                Vec::from_iter(key_hashes.filter(is_revoked)).into_iter().for_each(|it| self.metering.revoke_key(it));
                self.record_revocation(proposal);
            }
            Some(Revocation::Key(key_hash)) => {
                self.metering.revoke_key(key_hash);
                self.record_execution(proposal);
            }
            None => {}
        }
    }
}
