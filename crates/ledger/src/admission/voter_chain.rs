//! The chain of voter sets from the genesis. A majority of each set signs the next.
//!
//! The ledger stores the chain, but a node does not trust the ledger for it: [`VerifiedVoterChain`] checks every link.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::draw::Draw;
use super::proposal::Proposal;
use super::signatures::SignatureSet;
use super::state::AdmissionState;
use crate::Ledger;
use crate::genesis::Genesis;
use crate::identity::{PublicKey, compute_digest};

pub const VOTER_SET_DOMAIN: &str = "shapeshift voter set v1";

/// One set of voters, bound to the run and to its position in the chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoterSet {
    /// The run that the voters belong to.
    pub run_id: [u8; 32],
    /// Position in the chain; the genesis voters have index 0.
    pub index: usize,
    /// The voters in ascending order.
    pub voters: Vec<PublicKey>,
}

/// The difference between one voter set and the next, with the signatures that authorize it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VoterSetChange {
    /// Identities that enter or leave the set.
    pub toggled: Vec<PublicKey>,
    /// Who signed the next set.
    pub authority: ChangeAuthority,
}

/// The signers of a [`VoterSetChange`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ChangeAuthority {
    /// A majority of the previous voter set.
    Voters(SignatureSet),
    /// A majority of founders, in a recovery that names the next set.
    Founders(Proposal),
}

impl VoterSetChange {
    /// Returns the generation that this change starts, if it is a founders' recovery.
    fn get_generation_number(&self) -> Option<u64> {
        let ChangeAuthority::Founders(proposal) = &self.authority else { return None };
        proposal.get_recovery_generation()
    }
}

fn find_generation_number(changes: &[VoterSetChange]) -> Option<u64> {
    changes.iter().rev().find_map(VoterSetChange::get_generation_number)
}

impl AdmissionState {
    /// Returns the generation that the last recovery in the voter chain names. Unlike the index, the founders sign it.
    pub fn get_chain_generation_number(&self) -> Option<u64> {
        find_generation_number(&self.voter_set_changes)
    }

    /// Whether this voter chain starts with that of `other`, or claims a later recovery.
    pub fn supersedes_voter_chain(&self, other: &Self) -> bool {
        self.voter_set_changes.starts_with(&other.voter_set_changes)
            || self.get_chain_generation_number() > other.get_chain_generation_number()
    }

    /// Whether the two chains end with different recoveries of one generation.
    pub fn has_rival_recovery(&self, other: &Self) -> bool {
        self.get_chain_generation_number() == other.get_chain_generation_number()
            && self.find_last_recovery() != other.find_last_recovery()
    }

    /// Returns the founders' proposals in the voter chain, oldest first.
    pub fn list_recoveries(&self) -> impl DoubleEndedIterator<Item = &Proposal> {
        self.voter_set_changes.iter().filter_map(|change| match &change.authority {
            ChangeAuthority::Founders(proposal) => Some(proposal),
            ChangeAuthority::Voters(_) => None,
        })
    }

    pub fn find_last_recovery(&self) -> Option<&Proposal> {
        self.list_recoveries().next_back()
    }

    /// Makes `toggled` enter or leave the voter set on the authority of the restart `proposal`, and cancels the draw.
    pub(crate) fn restart_voter_chain(&mut self, proposal: &Proposal, toggled: Vec<PublicKey>, skipped_count: u64) {
        self.voter_set = self.voter_set.derive_next(&toggled);
        self.voter_set_changes.push(VoterSetChange { toggled, authority: ChangeAuthority::Founders(proposal.clone()) });
        (self.pending_change, self.proposed_voters) = Default::default();
        self.draw = Draw::new(self.draw.round + skipped_count);
    }

    pub(super) fn extend_voter_chain(&mut self) {
        let (toggled, signatures) = std::mem::take(&mut self.pending_change);
        self.voter_set = self.voter_set.derive_next(&toggled);
        self.voter_set_changes.push(VoterSetChange { toggled, authority: ChangeAuthority::Voters(signatures) });
        self.draw.handle_voter_set_change();
    }
}

impl Ledger {
    /// Whether this ledger adds a recovery that needs the signature of a key which `current` has replaced, or undoes
    /// such a replacement without a recovery.
    pub fn relies_on_replaced_founders(&self, current: &Self) -> bool {
        let changes = self.admission.voter_set_changes.iter();
        let recoveries = Vec::from_iter(changes.filter_map(|change| match &change.authority {
            ChangeAuthority::Founders(proposal) if !current.admission.voter_set_changes.contains(change) => {
                Some(proposal)
            }
            _ => None,
        }));
        let founder_sets = match self.amendments.founder_changes.strip_prefix(&current.amendments.founder_changes[..]) {
            Some(later_changes) => self.genesis.list_founder_sets().take(later_changes.len() + 1).collect(),
            None if recoveries.is_empty() => return true,
            None => vec![&*current.genesis],
        };
        recoveries
            .iter()
            .any(|proposal| founder_sets.iter().all(|genesis| proposal.verify_signatures(genesis).is_err()))
    }
}

impl VoterSet {
    /// Returns the first set of the chain.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self { run_id: genesis.get_run_id(), index: 0, voters: genesis.get_voter_keys() }
    }

    /// Returns whether `identity` is in the set.
    pub fn contains(&self, identity: &PublicKey) -> bool {
        self.voters.binary_search(identity).is_ok()
    }

    /// Returns the next set, in which each of `toggled` has entered or left.
    pub fn derive_next(&self, toggled: &[PublicKey]) -> Self {
        let retained = self.voters.iter().filter(|voter| !toggled.contains(voter));
        let mut voters: Vec<_> = retained.chain(toggled.iter().filter(|key| !self.contains(key))).copied().collect();
        voters.sort_unstable();
        voters.dedup();
        Self { run_id: self.run_id, index: self.index + 1, voters }
    }

    /// Returns the next set if `change` is authorized.
    pub fn verify_change(&self, genesis: &Genesis, change: &VoterSetChange) -> Option<Self> {
        let next = self.derive_next(&change.toggled);
        let is_authorized = match &change.authority {
            ChangeAuthority::Voters(signatures) => {
                signatures.verify_majority(&self.voters, VOTER_SET_DOMAIN, &next).is_ok()
            }
            ChangeAuthority::Founders(proposal) => {
                let named_voters = BTreeSet::from_iter(proposal.get_recovery_voters()?);
                named_voters.into_iter().eq(&next.voters)
                    && genesis.verify_with_any_founders(|genesis| proposal.verify_signatures(genesis)).is_ok()
            }
        };
        is_authorized.then_some(next)
    }
}

/// The voter sets whose links this node has verified itself.
pub struct VerifiedVoterChain {
    sets: Vec<VoterSet>,
    /// Digests of the verified changes, to notice that a founders' recovery replaced the end of the chain.
    change_digests: Vec<[u8; 32]>,
}

impl VerifiedVoterChain {
    /// Starts with the genesis voters.
    pub fn new(genesis: &Genesis) -> Self {
        Self { sets: vec![VoterSet::from_genesis(genesis)], change_digests: Vec::new() }
    }

    /// Returns the set at `index`, after verifying the links in `ledger` that lead to it.
    pub fn verify_set(&mut self, ledger: &Ledger, index: usize) -> Option<&VoterSet> {
        let changes = &ledger.admission.voter_set_changes;
        let get_digest = |change| compute_digest(VOTER_SET_DOMAIN, change);
        while let Some(last_digest) = self.change_digests.last()
            && changes.get(self.change_digests.len() - 1).is_none_or(|change| get_digest(change) != *last_digest)
        {
            self.change_digests.pop();
            self.sets.pop();
        }
        while self.sets.len() <= index {
            let (earlier_changes, change) = (changes.get(..self.sets.len() - 1)?, changes.get(self.sets.len() - 1)?);
            // A replayed recovery would return the chain to the voters that it names.
            if change
                .get_generation_number()
                .is_some_and(|number| Some(number) <= find_generation_number(earlier_changes))
            {
                return None;
            }
            self.sets.push(self.sets.last()?.verify_change(&ledger.genesis, change)?);
            self.change_digests.push(get_digest(change));
        }
        self.sets.get(index)
    }
}
