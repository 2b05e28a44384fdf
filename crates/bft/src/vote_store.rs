//! The verified votes of one height. Unlike the driver, it keeps conflicting votes, which certificates may need.

use std::collections::BTreeMap;

use crate::{Digest, Vote, VoteSet, VoteSubject};

#[derive(Default)]
pub struct VoteStore(BTreeMap<VoteSubject, BTreeMap<u16, Vote>>);

impl VoteStore {
    pub fn insert_votes(&mut self, set: &VoteSet) {
        self.0.entry(set.subject).or_default().extend(set.votes.iter().map(|vote| (vote.validator_index, *vote)));
    }

    pub fn get_vote(&self, subject: VoteSubject, validator_index: u16) -> Option<&Vote> {
        self.0.get(&subject)?.get(&validator_index)
    }

    pub fn count_votes(&self, subject: VoteSubject) -> usize {
        self.0.get(&subject).map_or(0, BTreeMap::len)
    }

    pub fn get_vote_set(&self, subject: VoteSubject) -> VoteSet {
        VoteSet { subject, votes: self.0.get(&subject).into_iter().flat_map(BTreeMap::values).copied().collect() }
    }

    /// The order is by round, and then by kind.
    pub fn list_subjects(&self) -> impl DoubleEndedIterator<Item = VoteSubject> {
        self.0.keys().copied()
    }

    pub fn list_vote_sets(&self) -> impl Iterator<Item = VoteSet> {
        self.0.keys().map(|subject| self.get_vote_set(*subject))
    }

    /// Returns a validator's votes, for any block or nil, in the round and of the kind of `subject`.
    pub fn find_cast_votes(&self, subject: VoteSubject, validator_index: u16) -> impl Iterator<Item = VoteSet> {
        let first = VoteSubject { block_digest: None, ..subject };
        let last = VoteSubject { block_digest: Some(Digest([u8::MAX; 32])), ..subject };
        self.0.range(first..=last).filter_map(move |(subject, votes)| {
            Some(VoteSet { subject: *subject, votes: vec![*votes.get(&validator_index)?] })
        })
    }
}
