//! A model of consensus: one log, which a leader extends while it reaches a majority of the voters.
//!
//! It has the behavior that the protocol must tolerate: elections take time, a deposed leader learns of it late, and
//! an entry in flight during a failure may or may not commit. Each voter holds a prefix of the log, and the production
//! restart rule decides whether it votes. The consensus crate has its own fault tests.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use rand::seq::IteratorRandom;
use shapeshift_consensus::{LogPosition, LogSummary, RaftId};
use shapeshift_protocol::io::{ConsensusEvent, ConsensusRequest, SettledVoters};
use shapeshift_protocol::ledger::{Command, Entry};
use shapeshift_protocol::{Input, Ledger};

use crate::checkers::Promise;
use crate::checkers::StepSchedule;
use crate::machine::MachineIndex;
use crate::scenario::{VOTER_COUNT, draw_milliseconds};
use crate::voter::{Voter, VoterDisk};
use crate::world::World;

/// A voter that is further behind than this receives a snapshot.
const MAX_REPLAY_COUNT: usize = 30;

pub(crate) struct Consensus {
    /// The state after every committed entry.
    pub ledger: Ledger,
    /// The state before `log`.
    first_ledger: Ledger,
    log: Vec<Entry>,
    /// The last committed entry. As in Raft, each election and each change of voters takes an index.
    pub last_entry: LogPosition,
    pub voters: BTreeSet<MachineIndex>,
    /// The Raft IDs of `voters`. A voter with another ID does not count until a leader has replaced the old one.
    voter_ids: BTreeSet<RaftId>,
    requested_voters: Option<BTreeSet<MachineIndex>>,
    /// The answers to `ConsensusRequest::SurveyVoters` that the next tick delivers.
    survey_results: Vec<(MachineIndex, ConsensusEvent)>,
    pub leader: Option<MachineIndex>,
    term: u64,
    election_time: Option<Duration>,
    /// Entries with their earliest commit time.
    pub proposals: VecDeque<(Duration, Bytes)>,
    /// The encoding of each command that a lying coordinator has proposed.
    pub forged_commands: BTreeSet<Vec<u8>>,
    /// The processes of stage 0.
    pub members: BTreeMap<MachineIndex, Voter>,
}

impl Consensus {
    pub fn new(ledger: Ledger) -> Self {
        Self {
            voter_ids: ledger
                .genesis
                .voters
                .iter()
                .map(|voter| RaftId { peer: voter.public_key.0, nonce: 0 })
                .collect(),
            first_ledger: ledger.clone(),
            ledger,
            last_entry: LogPosition::default(),
            log: Vec::new(),
            voters: (0..VOTER_COUNT).collect(),
            requested_voters: None,
            survey_results: Vec::new(),
            leader: None,
            term: 0,
            election_time: None,
            proposals: VecDeque::new(),
            forged_commands: BTreeSet::new(),
            members: BTreeMap::new(),
        }
    }

    /// Drops the entries after `last_entry`, and returns the ledger that had them.
    pub fn truncate_log(&mut self, last_entry: LogPosition) -> Ledger {
        self.log.retain(|entry| entry.index <= last_entry.index);
        self.last_entry = last_entry;
        self.proposals.clear();
        self.members.values_mut().for_each(|voter| voter.delivered.0 = voter.delivered.0.min(self.log.len()));
        let mut ledger = self.first_ledger.clone();
        for entry in &self.log {
            ledger.apply_entry(entry.index, &entry.bytes).expect("this build encoded the entry");
        }
        std::mem::replace(&mut self.ledger, ledger)
    }

    pub fn remove_process(&mut self, index: MachineIndex) {
        self.members.remove(&index);
        self.leader.take_if(|leader| *leader == index);
    }
}

/// Returns the schedule under which each save of `entry` was computed: that of `ledger` after the earlier saves.
fn list_save_schedules(ledger: &Ledger, entry: &Entry) -> VecDeque<StepSchedule> {
    let mut saves = ledger.decode_entry(&entry.bytes).expect("this build encoded the entry");
    saves.retain(|command| matches!(command, Command::Save(_)));
    let later_schedules = (1..saves.len()).map(|save_count| {
        let mut later = ledger.clone();
        later
            .apply_entry(entry.index, &ledger.encode_entry(&saves[..save_count]))
            .expect("this build encoded the saves");
        StepSchedule::new(&later)
    });
    std::iter::once(StepSchedule::new(ledger)).chain(later_schedules).collect()
}

impl World {
    /// Continues from the first `ledger` of a founders' recovery. No process takes part until it has that generation.
    pub(crate) fn begin_generation(&mut self, ledger: Ledger) {
        let voters = BTreeSet::from_iter(ledger.get_generation().voters.iter().map(|key| self.machine_indices[key]));
        let last_entry = LogPosition { term: ledger.index, index: ledger.index };
        let log = LogSummary { term: last_entry.term, last_entry, committed: last_entry, voter_sets: Vec::new() };
        self.machines.iter_mut().for_each(|machine| machine.voter_disk = VoterDisk { nonce: 0, log: log.clone() });
        let voter_ids = voters.iter().map(|index| self.get_raft_id(*index)).collect();
        self.consensus = Consensus { voters, voter_ids, last_entry, term: ledger.index, ..Consensus::new(ledger) };
    }

    pub(crate) fn handle_consensus_request(&mut self, index: MachineIndex, request: ConsensusRequest) {
        self.follow_recovery(index);
        let has_lost_entries = self.holds_lost_entries(index);
        let Some(voter) = self.consensus.members.get_mut(&index) else { return };
        let is_current = voter.delivered.1 == self.consensus.term;
        match request {
            ConsensusRequest::SetWitnessedIndex(ledger_index)
                if ledger_index > self.consensus.ledger.index && !has_lost_entries =>
            {
                self.report_violation(
                    Promise::Progress,
                    format!("machine {index} witnesses the uncommitted index {ledger_index}"),
                );
            }
            ConsensusRequest::SetWitnessedTerm(term) if term > self.consensus.term => {
                self.report_violation(Promise::Progress, format!("machine {index} witnesses the future term {term}"));
            }
            ConsensusRequest::SetWitnessedIndex(ledger_index) => {
                voter.witnessed.index = voter.witnessed.index.max(ledger_index)
            }
            ConsensusRequest::SetWitnessedTerm(term) => voter.witnessed.term = voter.witnessed.term.max(term),
            ConsensusRequest::ConfirmWitnessQuorum => voter.witnessed.has_quorum = true,
            ConsensusRequest::SetCandidacy(is_candidate) => {
                voter.is_candidate = is_candidate;
                self.consensus.leader.take_if(|leader| *leader == index && !is_candidate);
            }
            ConsensusRequest::DiscardLog => {
                self.machines[index].voter_disk = VoterDisk { nonce: self.rng.random(), ..VoterDisk::default() };
                self.consensus.remove_process(index);
                self.start_voter(index);
            }
            ConsensusRequest::SurveyVoters(_) => {
                let responders = self.consensus.voters.iter().copied().filter(|voter| {
                    self.can_reach(index, *voter) && self.consensus.voter_ids.contains(&self.get_raft_id(*voter))
                });
                let (voters, responders) = (Vec::from_iter(self.consensus.voters.clone()), Vec::from_iter(responders));
                let event = self.create_voters_event(&voters, &responders);
                self.consensus.survey_results.push((index, event));
            }
            _ if self.consensus.leader != Some(index) || !is_current => {}
            ConsensusRequest::Propose(bytes) => {
                let bytes = self.falsify_proposal(index, bytes);
                self.consensus.proposals.push_back((self.now + 2 * self.network.one_way_delay, bytes));
            }
            // The next election may choose any voter, as it does after a failed transfer.
            ConsensusRequest::TransferLeadership(_) => self.consensus.leader = None,
            ConsensusRequest::SetVoters { voters: keys, .. } => {
                self.consensus.requested_voters =
                    keys.iter().map(|key| self.machine_indices.get(key).copied()).collect();
            }
        }
    }

    pub(crate) fn can_reach(&self, source: MachineIndex, target: MachineIndex) -> bool {
        [source, target]
            .iter()
            .all(|index| self.machines[*index].is_running() && self.consensus.members.contains_key(index))
            && self.network.is_connected(source, target)
    }

    /// Returns whether machine `index` is a voter that follows the present leader and holds its whole log.
    pub(crate) fn is_current_voter(&self, index: MachineIndex) -> bool {
        self.consensus.leader.is_some()
            && self.is_participating(index)
            && self.consensus.voter_ids.contains(&self.get_raft_id(index))
            && self.machines[index].voter_disk.log.last_entry == self.consensus.last_entry
    }

    /// Returns those of `machines` that accept requests from `leader`.
    fn find_followers(&self, leader: MachineIndex, machines: &BTreeSet<MachineIndex>) -> Vec<MachineIndex> {
        machines
            .iter()
            .copied()
            .filter(|index| {
                self.can_reach(leader, *index) && self.is_participating(*index) && !self.holds_lost_entries(*index)
            })
            .collect()
    }

    fn is_quorum(&self, machines: &[MachineIndex]) -> bool {
        let voters = machines.iter().filter(|index| self.consensus.voter_ids.contains(&self.get_raft_id(**index)));
        voters.count() > self.consensus.voters.len() / 2
    }

    /// Returns the result of a survey of `voters` that `responders` have answered.
    pub(crate) fn create_voters_event(&self, voters: &[MachineIndex], responders: &[MachineIndex]) -> ConsensusEvent {
        let list_keys =
            |indices: &[MachineIndex]| indices.iter().map(|index| self.machines[*index].public_key).collect();
        let settled = SettledVoters { voters: list_keys(voters), responders: list_keys(responders) };
        ConsensusEvent::Voters((responders.len() > voters.len() / 2).then_some(settled))
    }

    pub(crate) fn advance_consensus(&mut self) {
        for (index, event) in std::mem::take(&mut self.consensus.survey_results) {
            self.handle_input(index, Input::Consensus(event));
        }
        let Some(leader) = self.consensus.leader else { return self.advance_election() };
        let followers = self.find_followers(leader, &self.consensus.voters);
        if !self.is_quorum(&followers) {
            return self.advance_election();
        }
        self.consensus.election_time = None;
        self.set_voters(self.consensus.voters.clone(), &followers);
        while let Some((_, bytes)) = self.consensus.proposals.pop_front_if(|(time, _)| *time <= self.now) {
            self.commit_entry(bytes);
        }
        if let Some(voters) = self.consensus.requested_voters.clone() {
            let next_followers = self.find_followers(leader, &voters);
            if next_followers.len() > voters.len() / 2 {
                self.consensus.requested_voters = None;
                self.set_voters(voters, &next_followers);
                self.replicate_log(&next_followers);
            }
        }
        self.replicate_log(&followers);
        for follower in followers {
            // Followers learn of a commit later than the leader does.
            if follower == leader || self.rng.random_bool(0.4) {
                self.update_follower(follower, leader);
            }
        }
        if !self.consensus.voters.contains(&leader) {
            self.consensus.leader = None;
            let event = ConsensusEvent::Leader { peer: None, term: self.consensus.term };
            self.handle_input(leader, Input::Consensus(event));
        }
    }

    /// Commits a membership if it differs. A voter keeps its Raft ID unless it is among `followers`.
    fn set_voters(&mut self, voters: BTreeSet<MachineIndex>, followers: &[MachineIndex]) {
        let select_id = |index: &MachineIndex| {
            let id = self.get_raft_id(*index);
            let previous_id = self.consensus.voter_ids.iter().copied().find(|previous| previous.peer == id.peer);
            previous_id.filter(|_| !followers.contains(index)).unwrap_or(id)
        };
        let voter_ids = voters.iter().map(select_id).collect();
        self.consensus.last_entry.index += u64::from(voter_ids != self.consensus.voter_ids);
        (self.consensus.voters, self.consensus.voter_ids) = (voters, voter_ids);
    }

    /// Writes the whole log to the disks of `followers`. A disk's commit index lags by one write.
    fn replicate_log(&mut self, followers: &[MachineIndex]) {
        let Consensus { term, last_entry, ref voter_ids, .. } = self.consensus;
        for follower in followers {
            let log = &mut self.machines[*follower].voter_disk.log;
            if log.last_entry != last_entry {
                *log = LogSummary { term, last_entry, committed: log.last_entry, voter_sets: vec![voter_ids.clone()] };
            }
        }
    }

    /// Returns the voters that would elect `candidate`, if they are a quorum.
    fn find_electors(&self, candidate: MachineIndex) -> Option<Vec<MachineIndex>> {
        let last_entry = self.machines[candidate].voter_disk.log.last_entry;
        let mut electors = self.find_followers(candidate, &self.consensus.voters);
        electors.retain(|voter| self.grants_vote(*voter, last_entry));
        let is_voter = self.consensus.voter_ids.contains(&self.get_raft_id(candidate));
        let is_candidate = electors.contains(&candidate) && self.consensus.members[&candidate].is_candidate;
        (is_voter && is_candidate && self.is_quorum(&electors)).then_some(electors)
    }

    fn advance_election(&mut self) {
        let timeout = draw_milliseconds(&mut self.rng, 700..2000);
        if self.now < *self.consensus.election_time.get_or_insert(self.now + timeout) {
            return;
        }
        let candidates = self.consensus.voters.iter().filter_map(|voter| Some((*voter, self.find_electors(*voter)?)));
        let Some((leader, electors)) = candidates.collect::<Vec<_>>().into_iter().choose(&mut self.rng) else { return };
        let (last_entry, committed) = (self.machines[leader].voter_disk.log.last_entry, self.consensus.last_entry);
        if last_entry < committed && !self.lose_entries(leader, last_entry) {
            return;
        }
        let surviving_count = self.rng.random_range(0..=self.consensus.proposals.len());
        for (_, bytes) in std::mem::take(&mut self.consensus.proposals).into_iter().take(surviving_count) {
            self.commit_entry(bytes);
        }
        self.consensus.term += 1;
        self.consensus.last_entry =
            LogPosition { term: self.consensus.term, index: self.consensus.last_entry.index + 1 };
        self.replicate_log(&electors);
        (self.consensus.leader, self.consensus.election_time, self.consensus.requested_voters) =
            (Some(leader), None, None);
        self.trace(leader, format_args!("elected in term {}", self.consensus.term));
    }

    fn commit_entry(&mut self, bytes: Bytes) {
        let (previous_index, bytes) = (self.consensus.ledger.index, self.verify_proposal(&bytes));
        self.consensus.last_entry.index += 1;
        let entry = Entry { previous_index, index: self.consensus.last_entry.index, bytes };
        let schedules = list_save_schedules(&self.consensus.ledger, &entry);
        let results =
            self.consensus.ledger.apply_entry(entry.index, &entry.bytes).expect("this build encoded the entry");
        self.consensus.log.push(entry);
        self.check_entry(&results, schedules);
        self.check_forged_commands(&results);
    }

    fn update_follower(&mut self, follower: MachineIndex, leader: MachineIndex) {
        let consensus = &mut self.consensus;
        let Some(voter) = consensus.members.get_mut(&follower) else { return };
        let (entry_count, term) = std::mem::replace(&mut voter.delivered, (consensus.log.len(), consensus.term));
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
