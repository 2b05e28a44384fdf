//! The founders' recoveries: after lost majorities, at a fork that does not resolve itself, and of a healthy run.
//!
//! The first proposal names any members of stage 0 in any order. Later ones name those that run, in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use shapeshift_protocol::ledger::admission::{FounderAction, Proposal};
use shapeshift_protocol::message::FeedMessage;
use shapeshift_protocol::version::Position;
use shapeshift_protocol::{Input, Ledger, Message, PublicKey, read_stored_ledger};
use shapeshift_storage::read_contents;

use crate::machine::MachineIndex;
use crate::recovery_crashes::VoterCrash;
use crate::world::World;

/// How often the founders repeat their proposal, or invite a volunteer for a stage that has a single survivor.
const FOUNDER_INTERVAL: Duration = Duration::from_secs(3);
/// After this many submissions, the founders name other voters.
const SUBMISSION_COUNT: u32 = 6;

/// A recovery on which the founders have decided.
#[derive(Default)]
pub(crate) struct Recovery {
    /// The newest save that each surviving replica has seen. Empty if no machine is lost.
    witnessed_positions: BTreeMap<MachineIndex, Option<Position>>,
    /// The newest committed index when the founders first submitted a proposal.
    start_index: u64,
    proposal: Option<Proposal>,
    submission_count: u32,
    /// The founders accept a loss only after a node has reported that it cannot be ruled out.
    accepts_loss: bool,
    founder_time: Duration,
}

impl Recovery {
    pub fn after_loss(witnessed_positions: BTreeMap<MachineIndex, Option<Position>>) -> Self {
        Self { witnessed_positions, ..Self::default() }
    }
}

impl World {
    pub(crate) fn get_node_ledger(&self, index: MachineIndex) -> Option<&Ledger> {
        self.machines[index].process.as_ref()?.node.get_ledger()
    }

    /// Acts as the founders do.
    pub(crate) fn advance_recovery(&mut self) {
        let proposal = self.faults.recovery.as_ref().and_then(|recovery| recovery.proposal.as_ref());
        let voters = proposal.and_then(Proposal::get_recovery_voters).unwrap_or_default();
        self.advance_voter_crash(&Vec::from_iter(voters.iter().map(|key| self.machine_indices[key])));
        // The consensus model has one group a generation, so the founders wait for the voter that has started it.
        if matches!(self.faults.voter_crash, VoterCrash::Down { has_new_generation: true, .. }) {
            return;
        }
        let Some(mut recovery) = self.faults.recovery.take_if(|recovery| self.now >= recovery.founder_time) else {
            return;
        };
        recovery.founder_time = self.now + FOUNDER_INTERVAL;
        if recovery.submission_count == 0 {
            (recovery.start_index, self.faults.voter_crash) = (self.consensus.ledger.index, self.draw_voter_crash());
        }
        let is_recovered = self.consensus.ledger.get_generation_number() > 0;
        if !is_recovered && recovery.submission_count.is_multiple_of(SUBMISSION_COUNT) {
            recovery.proposal =
                Some(self.draw_recovery_proposal(recovery.submission_count / SUBMISSION_COUNT, recovery.accepts_loss));
        }
        if !is_recovered
            && !recovery.accepts_loss
            && self.has_loss_refusal()
            && let Some(voters) = recovery.proposal.as_ref().and_then(Proposal::get_recovery_voters)
        {
            (recovery.proposal, recovery.accepts_loss) = (Some(self.sign_recovery(voters.to_vec(), true)), true);
        }
        recovery.submission_count += 1;
        let proposal = self.faults.recovery.insert(recovery).proposal.clone().filter(|_| !is_recovered);
        let running = (0..self.machines.len()).filter(|index| self.get_node_ledger(*index).is_some());
        if let Some((proposal, index)) = proposal.zip(Vec::from_iter(running).into_iter().choose(&mut self.rng)) {
            self.handle_input(index, Input::SubmitProposal(Box::new(proposal)));
        } else if (0..self.consensus.ledger.get_stage_count()).any(|index| self.lacks_vetted_members(index)) {
            self.add_joiner(true);
        }
    }

    fn draw_recovery_proposal(&mut self, proposal_index: u32, accepts_loss: bool) -> Proposal {
        let mut voters: Vec<_> =
            (0..self.machines.len()).filter(|index| self.machines[*index].stage_index == Some(0)).collect();
        voters.shuffle(&mut self.rng);
        let replicas = self.list_vetted_replicas(0);
        voters.retain(|index| match (proposal_index, self.machines[*index].is_running()) {
            (0, is_running) => self.rng.random_bool(if is_running { 0.75 } else { 0.05 }),
            (_, is_running) => is_running && replicas.contains(index),
        });
        // After two refusals the founders follow the advice of `status`.
        voters.sort_by_key(|index| proposal_index > 1 && self.holds_lost_entries(*index));
        self.trace(0, format_args!("the founders name the voters {voters:?}"));
        let voters = voters.iter().map(|index| self.machines[*index].public_key).collect();
        self.sign_recovery(voters, accepts_loss)
    }

    fn sign_recovery(&mut self, voters: Vec<PublicKey>, accepts_loss: bool) -> Proposal {
        self.scenario.sign_proposal(
            FounderAction::create_recovery(1, voters, accepts_loss),
            self.rng.random(),
            self.now,
        )
    }

    fn has_loss_refusal(&self) -> bool {
        let processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        processes
            .flat_map(|process| process.node.get_status().warnings)
            .any(|warning| warning.contains("--accept-loss"))
    }

    fn lacks_vetted_members(&self, stage_index: usize) -> bool {
        let ledger = &self.consensus.ledger;
        let required_count =
            if ledger.saved.is_some() { 2 } else { ledger.get_config().placement.get_formation_size(stage_index) };
        let members = self.machines.iter().enumerate().filter(|(_, machine)| machine.stage_index == Some(stage_index));
        let members = members.filter(|(index, machine)| machine.is_running() && self.is_vetted(*index));
        BTreeSet::from_iter(members.map(|(index, _)| self.get_operator(index))).len() < required_count
    }

    pub(crate) fn record_attested_index(&mut self, sender: MachineIndex, message: &Message) {
        if let Message::Feed(FeedMessage::Durable(state) | FeedMessage::DurableAfterRestart(state)) = message {
            let index = self.checkers.attested_indices.entry((sender, self.machines[sender].generation)).or_default();
            *index = state.index.max(*index);
        }
    }

    /// After a power loss, the survivor at `index` remains a witness of the saves that are on its disk, of those up to
    /// the `confirmed_index` of its last process, and of those that this process has reported as synced.
    pub(crate) fn drop_unsynced_saves(&mut self, index: MachineIndex, confirmed_index: u64) {
        let Some(recovery) = &mut self.faults.recovery else { return };
        let Some(witnessed_position) = recovery.witnessed_positions.get_mut(&index) else { return };
        let contents = read_contents(&self.machines[index].disk.duplicate_disk()).ok();
        if let Some(ledger) = contents.and_then(|contents| read_stored_ledger(&contents.into()).ok().flatten()) {
            let attested_index = self.checkers.attested_indices.get(&(index, self.machines[index].generation));
            let required_index = confirmed_index.max(attested_index.copied().unwrap_or(0));
            let required_position = ledger.get_saved_position().max(self.checkers.find_saved_position(required_index));
            *witnessed_position = required_position.min(*witnessed_position);
        }
    }

    /// Starts the next generation of consensus if the node at `index` has just finished a recovery, and that node's
    /// consensus member once the recovery has reached it.
    pub(crate) fn follow_recovery(&mut self, index: MachineIndex) {
        let Some((recovery, ledger)) = self.faults.recovery.as_ref().zip(self.get_node_ledger(index)) else { return };
        let generation_number = ledger.get_generation_number();
        if generation_number > self.consensus.ledger.get_generation_number() {
            if self.faults.voter_crash == VoterCrash::AtGenerationStart {
                return self.crash_voter(index, true);
            }
            let witnessed_position = recovery.witnessed_positions.values().copied().max().flatten();
            let witnessed_position = witnessed_position.or(self.checkers.reported_position);
            let (recovered, start_index) = (ledger.clone(), recovery.start_index);
            self.check_reported_entries(&recovered, start_index);
            self.begin_generation(recovered);
            self.trace(index, format_args!("recovered {:?}", self.consensus.ledger.get_saved_position()));
            self.statistics.recovery_count += 1;
            self.check_recovery(witnessed_position);
        }
        if generation_number > 0
            && self.machines[index].stage_index == Some(0)
            && !self.consensus.members.contains_key(&index)
        {
            self.start_voter(index);
        }
    }
}
