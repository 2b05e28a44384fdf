//! Decides whose replies a pledge needs, so that the quorums of any two pledges share an honest member.
//!
//! A pledge needs either a *strict quorum* of voters, or a majority of voters and a majority of the other stages'
//! replicas as witnesses. Two witnessed quorums share a witness. A strict quorum shares two voters with every other
//! quorum, even with a majority of a set that has shrunk since, so the Byzantine voter is never the only common one.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use crate::context::Context;
use crate::identity::PublicKey;
use crate::ledger::admission::{Redemption, get_majority_size};
use crate::ledger::{Ledger, MemberId};

/// A Byzantine coordinator can evict members. Quorums therefore follow a shrinking population only after this long.
const SHRINK_DELAY: Duration = Duration::from_secs(600);

/// The largest recent size of a population.
struct PeakSize {
    size: usize,
    observation_time: Instant,
}

impl PeakSize {
    fn observe_size(&mut self, now: Instant, size: usize) {
        if size >= self.size || now - self.observation_time > SHRINK_DELAY {
            *self = Self { size, observation_time: now };
        }
    }
}

pub(super) struct PledgeQuorum {
    start_time: Instant,
    /// The generation and the index of the newest verified voter set.
    newest_set: (Option<u64>, usize),
    voter_count: PeakSize,
    witness_count: PeakSize,
    /// The voters that a quorum with witnesses needs.
    witnessed_quorum_size: usize,
    /// A ledger index, with its number of available witnesses.
    available_witness_count: Option<(u64, usize)>,
    /// Members without a certificate that have shown their vetted invitation.
    vetted_identities: BTreeSet<PublicKey>,
}

/// Returns the fewest voters of a witnessed quorum, however far a set of `voter_count` has shrunk.
fn get_witnessed_quorum_floor(voter_count: usize) -> usize {
    voter_count.div_ceil(3).max(2).min(voter_count)
}

/// Returns the size of the smallest set of voters that shares two with every witnessed quorum, or 1 for a sole voter.
fn get_strict_quorum_size(voter_count: usize) -> usize {
    (voter_count + 2 - get_witnessed_quorum_floor(voter_count)).min(voter_count)
}

/// Returns the quorum replicas of all stages but the first. While the run forms, their vetted members count too, because
/// none of them can become a replica without a certificate.
pub(super) fn list_witnesses(ledger: &Ledger) -> impl Iterator<Item = MemberId> + '_ {
    let member_ids = ledger.list_present_members().filter(|(_, member)| member.stage_index > 0).map(|(id, _)| *id);
    member_ids.filter(|id| {
        ledger.is_quorum_replica(*id)
            || (ledger.saved.is_none() && ledger.admission.is_vetted(*id) && ledger.admission.is_active(*id))
    })
}

impl PledgeQuorum {
    pub fn new(now: Instant) -> Self {
        let [voter_count, witness_count] = [(); 2].map(|()| PeakSize { size: 0, observation_time: now });
        Self {
            start_time: now,
            newest_set: (None, 0),
            voter_count,
            witness_count,
            witnessed_quorum_size: usize::MAX,
            available_witness_count: None,
            vetted_identities: BTreeSet::new(),
        }
    }

    /// Returns whether the ledger's voter set is the end of a valid chain, and no older than one that this process has
    /// seen. Otherwise the ledger is forged, and a voter signs nothing.
    pub fn verify_voter_set(&mut self, context: &mut Context) -> bool {
        let Context { ledger, now, .. } = *context;
        let voter_set = &ledger.admission.voter_set;
        let position = (ledger.admission.get_chain_generation_number(), ledger.admission.voter_set_changes.len());
        let chain = &mut context.environment.gate.get_verifier(ledger).chain;
        if position < self.newest_set || chain.verify_set(ledger, position.1) != Some(voter_set) {
            return false;
        }
        if std::mem::replace(&mut self.newest_set, position).0 != position.0 {
            // The founders have named these voters, and declared the absent members lost.
            (self.voter_count.size, self.witness_count.size) = (0, 0);
        }
        let cached = self.available_witness_count.filter(|(index, _)| *index == ledger.index);
        let is_present = |id: &MemberId| ledger.is_live(*id) || !ledger.is_replica(*id);
        let count_available =
            || (ledger.index, ledger.count_quorum_members(&Vec::from_iter(list_witnesses(ledger).filter(is_present))));
        let (_, witness_count) = *self.available_witness_count.insert(cached.unwrap_or_else(count_available));
        self.voter_count.observe_size(now, voter_set.voters.len());
        self.witnessed_quorum_size =
            get_majority_size(voter_set.voters.len()).max(get_witnessed_quorum_floor(self.voter_count.size));
        self.witness_count.observe_size(now, witness_count);
        true
    }

    /// Whether `reply_count` voters are a majority, but not a strict quorum.
    pub fn requires_witnesses(&self, reply_count: usize) -> bool {
        (self.witnessed_quorum_size..get_strict_quorum_size(self.voter_count.size)).contains(&reply_count)
    }

    /// Whether `reply_count` voters and `witnesses` are a quorum.
    pub fn is_reached<'a>(
        &self,
        context: &Context,
        reply_count: usize,
        witnesses: impl Iterator<Item = &'a PublicKey>,
    ) -> bool {
        if !self.requires_witnesses(reply_count) {
            return reply_count >= get_strict_quorum_size(self.voter_count.size);
        }
        if self.witness_count.size == 0 {
            return context.now - self.start_time > SHRINK_DELAY;
        }
        self.count_witnesses(context, witnesses) >= get_majority_size(self.witness_count.size)
    }

    /// Says what `reply_count` voters and `witnesses`, which are no quorum, lack.
    pub fn describe_shortfall<'a>(
        &self,
        context: &Context,
        reply_count: usize,
        witnesses: impl Iterator<Item = &'a PublicKey>,
    ) -> String {
        if !self.requires_witnesses(reply_count) {
            return format!("{reply_count} of the {} required voters have answered", self.witnessed_quorum_size);
        }
        format!(
            "with {reply_count} of {} voters it needs {} vetted replicas of other stages as witnesses, and {} have \
             answered; departed members stop counting after {} s",
            self.voter_count.size,
            get_majority_size(self.witness_count.size),
            self.count_witnesses(context, witnesses),
            SHRINK_DELAY.as_secs()
        )
    }

    pub fn accept_vetting(&mut self, ledger: &Ledger, identity: PublicKey, redemption: &Redemption) {
        if redemption.terms.is_vetted
            && ledger.genesis.verify_with_any_founders(|genesis| redemption.verify(genesis, identity)).is_ok()
        {
            self.vetted_identities.insert(identity);
        }
    }

    /// A forged ledger can invent members, so a witness counts only with a verified certificate or vetted invitation.
    fn count_witnesses<'a>(&self, context: &Context, witnesses: impl Iterator<Item = &'a PublicKey>) -> usize {
        let (ledger, gate) = (context.ledger, &context.environment.gate);
        let is_counted = |witness: &&PublicKey| {
            let certified_stage = gate.get_certified_stage(ledger, witness);
            certified_stage.map_or_else(|| self.vetted_identities.contains(witness), |stage_index| stage_index > 0)
        };
        let member_ids = witnesses.filter(is_counted).filter_map(|witness| ledger.find_member_id(witness));
        ledger.count_quorum_members(&Vec::from_iter(member_ids))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strict_quorum_shares_two_voters_with_every_other_quorum() {
        for voter_count in 2..100 {
            let size = get_strict_quorum_size(voter_count);
            assert_eq!(size + get_witnessed_quorum_floor(voter_count), voter_count + 2);
            assert!(2 * size >= voter_count + 2);
            assert!(get_witnessed_quorum_floor(voter_count) <= get_majority_size(voter_count));
        }
    }
}
