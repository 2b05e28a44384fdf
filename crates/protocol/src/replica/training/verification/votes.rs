//! Collects the votes of disputes that this node has won, and proposes the verdicts.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use crate::context::Context;
use crate::identity::Signature;
use crate::ledger::{Command, MemberId, Offense, Verdict};

const MAX_VOTES_PER_VOTER: usize = 16;
const PROPOSAL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct VoteCollector {
    /// Each voter's newest votes, with the members that they accuse.
    votes: BTreeMap<MemberId, VecDeque<(MemberId, Offense, Signature)>>,
    /// The verdicts that the ledger lacks, with the time of their last proposal.
    verdicts: BTreeMap<MemberId, (Verdict, Instant)>,
}

impl VoteCollector {
    pub fn add_vote(&mut self, context: &mut Context, voter: MemberId, vote: (MemberId, Offense, Signature)) {
        let ((member_id, offense, signature), ledger) = (vote, context.ledger);
        if !offense.verify_vote(ledger, member_id, voter, &signature) {
            return;
        }
        let votes = self.votes.entry(voter).or_default();
        votes.push_front(vote);
        votes.truncate(MAX_VOTES_PER_VOTER);
        let votes = self.votes.iter().filter_map(|(voter, votes)| {
            let vote = votes.iter().find(|vote| (vote.0, vote.1) == (member_id, offense))?;
            ledger.may_check_work(*voter, member_id).then_some((*voter, vote.2))
        });
        let verdict = Verdict { member_id, offense, votes: votes.collect() };
        let is_earliest = self.verdicts.get(&member_id).is_none_or(|(other, _)| offense.step < other.offense.step);
        if is_earliest && ledger.check_verdict(&verdict).is_ok() {
            context.propose(Command::Verdict(verdict.clone()));
            self.verdicts.insert(member_id, (verdict, context.now));
        }
    }

    pub fn repeat_proposals(&mut self, context: &mut Context) {
        self.verdicts.retain(|_, (verdict, proposal_time)| {
            if context.now - *proposal_time < PROPOSAL_INTERVAL + context.environment.timeout_margin {
                return true;
            }
            *proposal_time = context.now;
            context.ledger.check_verdict(verdict).map(|()| context.propose(Command::Verdict(verdict.clone()))).is_ok()
        });
    }
}
