//! Finds the entry that other validators may have committed, although this one has no certificate of it.

use std::collections::BTreeMap;

use shapeshift_bft::{Input, Record, VoteKind, VoteSet};

use super::application::decode_entry;
use crate::message::LockedEntry;

/// Returns the entry of the last round in which `quorum` validators have prevoted one, according to one height's `inputs`.
///
/// A validator precommits only such a block, and once a block is committed, no later round has a quorum for another.
pub(super) fn find_locked_entry(inputs: &[Record], quorum: usize) -> Option<LockedEntry> {
    let (mut prevotes, mut blocks) = (BTreeMap::<_, BTreeMap<_, _>>::new(), BTreeMap::new());
    for Record { input, .. } in inputs {
        match input {
            Input::Votes(VoteSet { subject, votes }) if subject.kind == VoteKind::Prevote => {
                prevotes.entry(*subject).or_default().extend(votes.iter().map(|vote| (vote.validator_index, *vote)))
            }
            Input::Proposal { proposal, .. } => {
                blocks.insert(proposal.block.header.compute_digest(), &proposal.block);
            }
            Input::Votes(_) | Input::Timeout { .. } => {}
        }
    }
    prevotes.into_iter().rev().filter(|(_, votes)| votes.len() >= quorum).find_map(|(subject, votes)| {
        let block = blocks.get(&subject.block_digest?)?;
        decode_entry(&block.commands)?;
        Some(LockedEntry {
            block: (*block).clone(),
            prevotes: VoteSet { subject, votes: votes.into_values().collect() },
        })
    })
}
