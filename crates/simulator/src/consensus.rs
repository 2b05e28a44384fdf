//! A model of consensus: one log, which a leader extends while it reaches a majority of the voters.
//!
//! It has the behavior that the protocol must tolerate: elections take time, a deposed leader learns of it late, and
//! an entry in flight during a failure may or may not commit. The consensus crate has its own fault tests.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use rand::seq::IteratorRandom;
use shapeshift_protocol::io::{ConsensusEvent, ConsensusRequest};
use shapeshift_protocol::ledger::Entry;
use shapeshift_protocol::{Input, Ledger};

use crate::checkers::Promise;
use crate::machine::MachineIndex;
use crate::scenario::{VOTER_COUNT, draw_milliseconds};
use crate::world::World;

/// A voter that is further behind than this receives a snapshot.
const MAX_REPLAY_COUNT: usize = 30;

pub(crate) struct Consensus {
    /// The state after every committed entry.
    pub ledger: Ledger,
    log: Vec<Entry>,
    pub voters: BTreeSet<MachineIndex>,
    /// Voters with a damaged disk. They do not vote until a leader has been elected without them.
    pub amnesiac_voters: BTreeSet<MachineIndex>,
    requested_voters: Option<BTreeSet<MachineIndex>>,
    pub leader: Option<MachineIndex>,
    term: u64,
    election_time: Option<Duration>,
    /// Entries with their earliest commit time.
    proposals: VecDeque<(Duration, Bytes)>,
    /// For each process of stage 0, the number of entries and the term that it has been told.
    pub followers: BTreeMap<MachineIndex, (usize, u64)>,
}

impl Consensus {
    pub fn new(ledger: Ledger) -> Self {
        Self {
            ledger,
            log: Vec::new(),
            voters: (0..VOTER_COUNT).collect(),
            amnesiac_voters: BTreeSet::new(),
            requested_voters: None,
            leader: None,
            term: 0,
            election_time: None,
            proposals: VecDeque::new(),
            followers: BTreeMap::new(),
        }
    }

    pub fn remove_process(&mut self, index: MachineIndex) {
        self.followers.remove(&index);
        self.leader.take_if(|leader| *leader == index);
    }
}

impl World {
    pub(crate) fn handle_consensus_request(&mut self, index: MachineIndex, request: ConsensusRequest) {
        let is_current = self.consensus.followers.get(&index).is_some_and(|(_, term)| *term == self.consensus.term);
        match request {
            ConsensusRequest::SetWitnessedIndex(ledger_index) if ledger_index > self.consensus.ledger.index => {
                self.report_violation(
                    Promise::Progress,
                    format!("machine {index} witnesses the uncommitted index {ledger_index}"),
                );
            }
            ConsensusRequest::SetWitnessedTerm(term) if term > self.consensus.term => {
                self.report_violation(Promise::Progress, format!("machine {index} witnesses the future term {term}"));
            }
            _ if self.consensus.leader != Some(index) || !is_current => {}
            ConsensusRequest::Propose(bytes) => {
                self.consensus.proposals.push_back((self.now + 2 * self.network.one_way_delay, bytes));
            }
            ConsensusRequest::SetVoters(keys) => {
                self.consensus.requested_voters =
                    keys.iter().map(|key| self.machine_indices.get(key).copied()).collect();
            }
            ConsensusRequest::SetWitnessedIndex(_) | ConsensusRequest::SetWitnessedTerm(_) => {}
        }
    }

    fn can_reach(&self, source: MachineIndex, target: MachineIndex) -> bool {
        [source, target]
            .iter()
            .all(|index| self.machines[*index].is_running() && self.consensus.followers.contains_key(index))
            && self.network.is_connected(source, target)
    }

    fn has_majority(&self, leader: MachineIndex, voters: &BTreeSet<MachineIndex>) -> bool {
        let voting = voters.difference(&self.consensus.amnesiac_voters);
        voting.filter(|voter| self.can_reach(leader, **voter)).count() > voters.len() / 2
    }

    pub(crate) fn advance_consensus(&mut self) {
        let Some(leader) = self.consensus.leader.filter(|leader| self.has_majority(*leader, &self.consensus.voters))
        else {
            return self.advance_election();
        };
        self.consensus.election_time = None;
        let rejoined: Vec<_> =
            self.consensus.amnesiac_voters.iter().filter(|voter| self.can_reach(leader, **voter)).copied().collect();
        self.consensus.amnesiac_voters.retain(|voter| !rejoined.contains(voter));
        while let Some((_, bytes)) = self.consensus.proposals.pop_front_if(|(time, _)| *time <= self.now) {
            self.commit_entry(bytes);
        }
        let followers = self.consensus.voters.iter().copied().filter(|voter| self.can_reach(leader, *voter));
        for follower in followers.collect::<Vec<_>>() {
            // Followers learn of a commit later than the leader does.
            if follower == leader || self.rng.random_bool(0.4) {
                self.update_follower(follower, leader);
            }
        }
        if let Some(voters) = self.consensus.requested_voters.clone().filter(|voters| self.has_majority(leader, voters))
        {
            (self.consensus.voters, self.consensus.requested_voters) = (voters, None);
            if !self.consensus.voters.contains(&leader) {
                self.consensus.leader = None;
                self.handle_input(
                    leader,
                    Input::Consensus(ConsensusEvent::Leader { peer: None, term: self.consensus.term }),
                );
            }
        }
    }

    fn advance_election(&mut self) {
        let timeout = draw_milliseconds(&mut self.rng, 700..2000);
        if self.now < *self.consensus.election_time.get_or_insert(self.now + timeout) {
            return;
        }
        let voters = &self.consensus.voters;
        let candidates =
            voters.difference(&self.consensus.amnesiac_voters).filter(|voter| self.has_majority(**voter, voters));
        let Some(leader) = candidates.copied().collect::<Vec<_>>().into_iter().choose(&mut self.rng) else { return };
        let surviving_count = self.rng.random_range(0..=self.consensus.proposals.len());
        for (_, bytes) in std::mem::take(&mut self.consensus.proposals).into_iter().take(surviving_count) {
            self.commit_entry(bytes);
        }
        self.consensus.term += 1;
        (self.consensus.leader, self.consensus.election_time, self.consensus.requested_voters) =
            (Some(leader), None, None);
        self.trace(leader, format_args!("elected in term {}", self.consensus.term));
    }

    fn commit_entry(&mut self, bytes: Bytes) {
        let previous_index = self.consensus.ledger.index;
        let entry = Entry { previous_index, index: previous_index + self.rng.random_range(1..=2), bytes };
        let total_steps = self.consensus.ledger.total_steps;
        let results =
            self.consensus.ledger.apply_entry(entry.index, &entry.bytes).expect("this build encoded the entry");
        self.consensus.log.push(entry);
        self.check_entry(&results, total_steps);
    }

    fn update_follower(&mut self, follower: MachineIndex, leader: MachineIndex) {
        let consensus = &mut self.consensus;
        let Some(progress) = consensus.followers.get_mut(&follower) else { return };
        let (entry_count, term) = std::mem::replace(progress, (consensus.log.len(), consensus.term));
        let mut events: Vec<_> = match &consensus.log[entry_count..] {
            entries if entries.len() > MAX_REPLAY_COUNT => {
                vec![ConsensusEvent::Restored(consensus.ledger.to_bytes().into())]
            }
            entries => entries.iter().cloned().map(ConsensusEvent::Committed).collect(),
        };
        if term != consensus.term {
            events.push(ConsensusEvent::Leader { peer: Some(self.machines[leader].public_key), term: consensus.term });
        }
        events.into_iter().for_each(|event| self.handle_input(follower, Input::Consensus(event)));
    }
}
