//! Each voter's consensus disk, and the production restart rule that decides when the voter may use it.

use std::collections::BTreeSet;

use rand::Rng;
use shapeshift_consensus::{
    DEFAULT_INQUIRY_TIMEOUT, LogPosition, LogSummary, RaftId, RestartDecision, RestartRule, VoteFloor, Witnessed,
};
use shapeshift_protocol::Input;
use shapeshift_protocol::io::ConsensusEvent;

use crate::PlantedBug;
use crate::machine::MachineIndex;
use crate::world::World;

/// The probability that a reachable voter's report arrives in one world tick.
const REPORT_PROBABILITY: f64 = 0.15;

/// The contents of a member's consensus directory.
#[derive(Clone, Default)]
pub(crate) struct VoterDisk {
    /// A member that knows that it has lost data continues under a new nonce.
    pub nonce: u64,
    pub log: LogSummary,
}

enum Phase {
    Inquiring(RestartRule),
    Participating(VoteFloor),
}

/// The consensus member of one process of stage 0.
pub(crate) struct Voter {
    phase: Phase,
    pub witnessed: Witnessed,
    has_requested_witnesses: bool,
    pub is_candidate: bool,
    /// The number of entries, and the term, that the process has been told.
    pub delivered: (usize, u64),
}

impl World {
    pub(crate) fn get_raft_id(&self, index: MachineIndex) -> RaftId {
        let machine = &self.machines[index];
        RaftId { peer: machine.public_key.0, nonce: machine.voter_disk.nonce }
    }

    pub(crate) fn start_voter(&mut self, index: MachineIndex) {
        let log = self.machines[index].voter_disk.log.clone();
        let phase = if log.voter_sets.is_empty() {
            Phase::Participating(VoteFloor::default())
        } else {
            Phase::Inquiring(RestartRule::new(self.get_raft_id(index), log, DEFAULT_INQUIRY_TIMEOUT))
        };
        let has_quorum = self.options.planted_bug == Some(PlantedBug::TrustBareMajority);
        let witnessed = Witnessed { has_quorum, ..Witnessed::default() };
        self.consensus.members.insert(
            index,
            Voter { phase, witnessed, has_requested_witnesses: false, is_candidate: true, delivered: (0, 0) },
        );
    }

    /// Returns whether the process on machine `index` has finished its inquiry.
    pub(crate) fn is_participating(&self, index: MachineIndex) -> bool {
        self.consensus.members.get(&index).is_some_and(|voter| matches!(voter.phase, Phase::Participating(_)))
    }

    /// Returns whether machine `index` would vote for a log that ends at `last_entry`.
    pub(crate) fn grants_vote(&self, index: MachineIndex, last_entry: LogPosition) -> bool {
        let Some(Voter { phase: Phase::Participating(floor), witnessed, .. }) = self.consensus.members.get(&index)
        else {
            return false;
        };
        last_entry >= self.machines[index].voter_disk.log.last_entry
            && floor.permits_candidate(last_entry, *witnessed, self.get_instant())
    }

    pub(crate) fn advance_voters(&mut self) {
        let running = self.consensus.members.keys().copied().filter(|index| self.machines[*index].is_running());
        for index in running.collect::<BTreeSet<_>>() {
            self.collect_reports(index);
            self.apply_restart_rule(index);
        }
    }

    /// A member asks the voters that it knows, and a leader that contacts it.
    fn collect_reports(&mut self, index: MachineIndex) {
        let Some(Voter { phase: Phase::Inquiring(rule), .. }) = self.consensus.members.get(&index) else { return };
        let recipients = rule.get_recipients();
        for peer in 0..self.machines.len() {
            let id = self.get_raft_id(peer);
            let is_asked = recipients.contains(&id.peer) || self.consensus.leader == Some(peer);
            if is_asked && self.can_reach(index, peer) && self.rng.random_bool(REPORT_PROBABILITY) {
                let witnessed = self.consensus.members[&peer].witnessed;
                if let Some(Voter { phase: Phase::Inquiring(rule), .. }) = self.consensus.members.get_mut(&index) {
                    rule.add_report(id, self.machines[peer].voter_disk.log.clone(), witnessed);
                }
            }
        }
    }

    fn apply_restart_rule(&mut self, index: MachineIndex) {
        let now = self.get_instant();
        let Some(voter) = self.consensus.members.get_mut(&index) else { return };
        let log = &mut self.machines[index].voter_disk.log;
        let requires_witnesses = match &mut voter.phase {
            Phase::Participating(floor) => floor.requires_witnesses(log.last_entry, now),
            Phase::Inquiring(rule) => match rule.evaluate_evidence(voter.witnessed, now) {
                RestartDecision::AwaitVoters => false,
                RestartDecision::AwaitWitnesses => true,
                RestartDecision::Participate { term, floor } => {
                    (log.term, voter.phase) = (term, Phase::Participating(floor));
                    self.statistics.witnessed_restart_count += u64::from(voter.witnessed.has_quorum);
                    return self.trace(index, format_args!("participates with {floor:?}"));
                }
            },
        };
        if requires_witnesses && !std::mem::replace(&mut voter.has_requested_witnesses, true) {
            self.handle_input(index, Input::Consensus(ConsensusEvent::WitnessesRequired));
        }
    }
}
