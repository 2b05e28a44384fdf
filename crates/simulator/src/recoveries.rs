//! The founders' recoveries: after lost majorities, and of a healthy run.
//!
//! The first proposal names any members of stage 0 in any order. Later ones name those that run, in any order. A proposal
//! names a ledger from the founders' last query, or none.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use shapeshift_protocol::ledger::admission::{FounderAction, Proposal};
use shapeshift_protocol::ledger::recovery::{LedgerSummary, RestartTerms};
use shapeshift_protocol::status::LedgerQueryResult;
use shapeshift_protocol::version::Position;
use shapeshift_protocol::{Input, Ledger, read_stored_ledger};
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
    proposal: Option<Proposal>,
    submission_count: u32,
    /// The founders accept a loss only after a node has reported that it cannot be ruled out.
    accepts_loss: bool,
    /// Nodes of an ended generation have saved after the seal, so the founders must choose the current history again.
    confirms_history: bool,
    founder_time: Duration,
    /// The machine that queries the ledgers for the founders.
    query_index: Option<MachineIndex>,
    query_result: Option<LedgerQueryResult>,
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

    pub(crate) fn get_recovery_proposal(&self) -> Option<&Proposal> {
        self.faults.recovery.as_ref()?.proposal.as_ref()
    }

    /// Acts as the founders do.
    pub(crate) fn advance_recovery(&mut self) {
        let voters = self.get_recovery_proposal().and_then(Proposal::get_recovery_voters).unwrap_or_default();
        self.advance_voter_crash(&Vec::from_iter(voters.iter().map(|key| self.machine_indices[key])));
        let Some(mut recovery) = self.faults.recovery.take_if(|recovery| self.now >= recovery.founder_time) else {
            return;
        };
        recovery.founder_time = self.now + FOUNDER_INTERVAL;
        if recovery.submission_count == 0 {
            self.faults.voter_crash = self.draw_voter_crash();
        }
        let signed_generation = recovery.proposal.as_ref().and_then(Proposal::get_recovery_generation).unwrap_or(1);
        let mut is_recovered = self.consensus.ledger.get_generation_number() >= signed_generation;
        if is_recovered && self.has_warning("has continued after the last recovery") {
            (recovery.confirms_history, recovery.proposal, is_recovered) = (true, None, false);
        }
        let running = Vec::from_iter((0..self.machines.len()).filter(|index| self.get_node_ledger(*index).is_some()));
        let submitter = running.into_iter().choose(&mut self.rng).filter(|_| !is_recovered);
        if let Some(index) = submitter {
            self.update_ledger_query(&mut recovery, index);
            let is_refused = !recovery.accepts_loss && self.has_warning("--accept-loss");
            recovery.accepts_loss |= is_refused;
            if is_refused || recovery.proposal.is_none() || recovery.submission_count.is_multiple_of(SUBMISSION_COUNT) {
                recovery.proposal = Some(self.draw_recovery_proposal(&recovery));
            }
        }
        recovery.submission_count += 1;
        if let Some((proposal, index)) = self.faults.recovery.insert(recovery).proposal.clone().zip(submitter) {
            self.handle_input(index, Input::SubmitProposal(Box::new(proposal)));
        } else if (0..self.consensus.ledger.get_stage_count()).any(|index| self.lacks_vetted_members(index)) {
            self.add_joiner(true);
        }
    }

    /// Takes the result of the running query, and then starts another on `next_index`.
    fn update_ledger_query(&mut self, recovery: &mut Recovery, next_index: MachineIndex) {
        let process = recovery.query_index.and_then(|index| self.machines[index].process.as_ref());
        let result = process.and_then(|process| process.node.get_ledger_query_result().cloned());
        if process.is_none() || result.is_some() {
            (recovery.query_index, recovery.query_result) = (Some(next_index), result.or(recovery.query_result.take()));
        }
        recovery.query_index.into_iter().for_each(|index| self.handle_input(index, Input::QueryLedgers));
    }

    fn draw_recovery_proposal(&mut self, recovery: &Recovery) -> Proposal {
        let (proposal_index, accepts_loss) = (recovery.submission_count / SUBMISSION_COUNT, recovery.accepts_loss);
        let mut voters: Vec<_> =
            (0..self.machines.len()).filter(|index| self.machines[*index].stage_index == Some(0)).collect();
        voters.shuffle(&mut self.rng);
        let mut replicas = self.list_vetted_replicas(0);
        // An entry in flight may have evicted the survivors.
        if !replicas.iter().any(|index| self.machines[*index].is_running()) {
            replicas.extend(voters.iter().find(|index| self.machines[**index].is_running()));
        }
        voters.retain(|index| match (proposal_index, self.machines[*index].is_running()) {
            (0, is_running) => self.rng.random_bool(if is_running { 0.75 } else { 0.05 }),
            (_, is_running) => is_running && replicas.contains(index),
        });
        let histories = recovery.query_result.iter().flat_map(|result| &result.histories);
        let ledgers = histories.map(|history| &history.newest_ledger);
        let ledger = ledgers.choose(&mut self.rng);
        let mut ledger = ledger.filter(|_| self.rng.random_bool(0.7)).cloned();
        let mut generation = recovery.query_result.as_ref().map_or(1, |result| result.next_generation);
        if recovery.confirms_history {
            ledger = Some(LedgerSummary::from_ledger(&self.consensus.ledger).id);
            generation = generation.max(self.consensus.ledger.get_generation_number() + 1);
        }
        self.trace(
            0,
            format_args!("the founders name the voters {voters:?} and {ledger:?}, accepts_loss={accepts_loss}"),
        );
        let voters = voters.iter().map(|index| self.machines[*index].public_key).collect();
        let mut histories = recovery.query_result.iter().flat_map(|result| &result.histories);
        let history = histories.find(|history| Some(&history.newest_ledger) == ledger.as_ref());
        let committee = history.and_then(|history| history.verifying_committee.clone());
        let action =
            FounderAction::create_restart(RestartTerms { generation, voters, ledger, accepts_loss }, committee);
        self.scenario.sign_proposal(action, self.rng.random(), self.now)
    }

    fn has_warning(&self, text: &str) -> bool {
        let processes = self.machines.iter().filter_map(|machine| machine.process.as_ref());
        processes.flat_map(|process| process.node.get_status().warnings).any(|warning| warning.contains(text))
    }

    fn lacks_vetted_members(&self, stage_index: usize) -> bool {
        let ledger = &self.consensus.ledger;
        let required_count =
            if ledger.saved.is_some() { 2 } else { ledger.get_config().placement.get_formation_size(stage_index) };
        let members = self.machines.iter().enumerate().filter(|(_, machine)| machine.stage_index == Some(stage_index));
        let members = members.filter(|(index, machine)| machine.is_running() && self.is_vetted(*index));
        BTreeSet::from_iter(members.map(|(index, _)| self.get_operator(index))).len() < required_count
    }

    /// Follows the node at `index` into a generation that it has just begun.
    pub(crate) fn follow_recovery(&mut self, index: MachineIndex) {
        let Some((recovery, ledger)) = self.faults.recovery.as_ref().zip(self.get_node_ledger(index)) else { return };
        if ledger.get_generation_number() <= self.consensus.ledger.get_generation_number() {
            return;
        }
        if self.faults.voter_crash == VoterCrash::AtGenerationStart {
            return self.crash_voter(index);
        }
        let witnessed_position = recovery.witnessed_positions.values().copied().max().flatten();
        self.begin_generation(index, ledger.clone());
        self.trace(index, format_args!("recovered {:?}", self.consensus.ledger.get_saved_position()));
        self.statistics.recovery_count += 1;
        self.check_recovery(witnessed_position);
    }

    /// After a power loss, the survivor at `index` remains a witness of the saves that are on its disk.
    pub(crate) fn drop_unsynced_saves(&mut self, index: MachineIndex) {
        let Some(recovery) = &mut self.faults.recovery else { return };
        let Some(witnessed_position) = recovery.witnessed_positions.get_mut(&index) else { return };
        let contents = read_contents(&self.machines[index].disk.duplicate_disk()).ok();
        if let Some(ledger) = contents.and_then(|contents| read_stored_ledger(&contents.into()).ok().flatten()) {
            let required_position = ledger.get_saved_position();
            *witnessed_position = required_position.min(*witnessed_position);
        }
    }
}
