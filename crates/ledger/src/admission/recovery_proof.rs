//! Shows that a recovery has taken effect, to a peer that cannot verify the sender or may not receive the ledger.
//!
//! The founders' signatures alone do not, because the run may have refused the recovery. The sender must also be one of
//! its voters, as the signer of a snapshot must.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::proposal::Proposal;
use super::signatures::get_majority_size;
use super::voter_chain::{ChangeAuthority, VoterSet, VoterSetChange};
use crate::Ledger;
use crate::identity::PublicKey;

/// Any peer can request a proof, so its size is bounded.
const MAX_CHANGE_COUNT: usize = 256;

/// The voter chain from the last recovery to the first set that contains the sender.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecoveryProof {
    /// The replacements of founders, whose new keys may have signed `recovery`.
    pub founder_changes: Vec<Proposal>,
    /// The founders' proposal.
    pub recovery: Proposal,
    /// The chain index of the set that `recovery` names.
    pub voter_set_index: u32,
    /// The changes that follow that set.
    pub changes: Vec<VoterSetChange>,
}

impl RecoveryProof {
    /// Returns `None` unless `sender` has been a voter since the last recovery in `ledger`.
    pub fn new(ledger: &Ledger, sender: &PublicKey) -> Option<Self> {
        let chain = &ledger.admission.voter_set_changes;
        let (index, recovery) = chain.iter().enumerate().rev().find_map(|(index, change)| match &change.authority {
            ChangeAuthority::Founders(proposal) => Some((index + 1, proposal)),
            ChangeAuthority::Voters(_) => None,
        })?;
        let change_count = match recovery.get_recovery_voters()?.contains(sender) {
            true => 0,
            false => 1 + chain[index..].iter().take(MAX_CHANGE_COUNT).position(|it| it.toggled.contains(sender))?,
        };
        Some(Self {
            founder_changes: ledger.amendments.founder_changes.clone(),
            recovery: recovery.clone(),
            voter_set_index: index.try_into().ok()?,
            changes: chain[index..][..change_count].to_vec(),
        })
    }

    /// Whether the proof claims a later generation than that of `ledger`.
    pub fn supersedes_ledger(&self, ledger: &Ledger) -> bool {
        self.recovery.get_recovery_generation() > Some(ledger.get_generation_number())
    }

    /// Whether the proof claims another recovery than the one that has begun the generation of `ledger`.
    pub fn conflicts_with(&self, ledger: &Ledger) -> bool {
        let own_authority = ledger.admission.find_last_recovery().map(|change| &change.authority);
        self.recovery.get_recovery_generation() == Some(ledger.get_generation_number())
            && matches!(own_authority, Some(ChangeAuthority::Founders(own)) if own.terms != self.recovery.terms)
    }

    /// Whether the founders of `ledger`, or their successors, have signed the recovery, and `sender` is its voter.
    pub fn verify_sender(&self, ledger: &Ledger, sender: &PublicKey) -> bool {
        self.derive_last_set(ledger).is_some_and(|voter_set| voter_set.contains(sender))
    }

    fn derive_last_set(&self, ledger: &Ledger) -> Option<VoterSet> {
        // A recovery that has given up a replacement needs the present founders of `ledger`.
        let later_changes =
            self.founder_changes.strip_prefix(&ledger.amendments.founder_changes[..]).unwrap_or_default();
        let genesis = (later_changes.iter())
            .try_fold((*ledger.genesis).clone(), |genesis, change| genesis.apply_founder_change(change).ok())?;
        let mut founder_sets = genesis.list_founder_sets().take(later_changes.len() + 1);
        founder_sets.find(|founders| self.recovery.verify_signatures(founders).is_ok())?;
        let voters = BTreeSet::from_iter(self.recovery.get_recovery_voters()?).into_iter().copied().collect();
        let first_set = VoterSet { run_id: ledger.get_run_id(), index: self.voter_set_index as usize, voters };
        let is_removed =
            |voter: &&PublicKey| ledger.find_member_id(voter).is_some_and(|id| ledger.admission.is_removed(id));
        self.changes.iter().take(MAX_CHANGE_COUNT).try_fold(first_set, |voter_set, change| {
            // Removed voters could otherwise appoint a new identity of theirs.
            let is_revoked =
                voter_set.voters.iter().filter(is_removed).count() >= get_majority_size(voter_set.voters.len());
            let is_accepted = !is_revoked && matches!(change.authority, ChangeAuthority::Voters(_));
            is_accepted.then(|| voter_set.verify_change(&genesis, change))?
        })
    }
}
