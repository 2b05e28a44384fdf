//! Stage 0 and some other stages permanently lose their majorities, and the founders recover the run.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use shapeshift_protocol::Ledger;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::version::Position;

use crate::machine::MachineIndex;
use crate::world::World;

/// How often the founders repeat their proposal, or invite a volunteer for a stage that has a single survivor.
const FOUNDER_INTERVAL: Duration = Duration::from_secs(3);

pub(crate) struct MajorityLoss {
    /// The surviving replicas of stage 0.
    voters: Vec<MachineIndex>,
    /// The newest save that a surviving replica has seen.
    witnessed_position: Option<Position>,
    founder_time: Duration,
}

impl World {
    pub(crate) fn get_node_ledger(&self, index: MachineIndex) -> Option<&Ledger> {
        self.machines[index].process.as_ref()?.node.get_ledger()
    }

    /// Returns the machines to destroy, which exclude one holder of the saved version in each stage. Returns `None`
    /// while the voters are changing.
    pub(crate) fn select_lost_majorities(&mut self) -> Option<BTreeSet<MachineIndex>> {
        if self.consensus.voters != BTreeSet::from_iter(self.list_vetted_replicas(0)) {
            return None;
        }
        let (mut lost_machines, mut survivors) = (BTreeSet::new(), Vec::new());
        for stage_index in 0..self.consensus.ledger.get_stage_count() {
            let version = self.consensus.ledger.get_saved_version(stage_index)?;
            let mut replicas = self.list_vetted_replicas(stage_index);
            replicas.shuffle(&mut self.rng);
            let holder_index =
                replicas.iter().position(|index| self.restore_after_power_loss(*index, version).is_some())?;
            replicas.swap(0, holder_index);
            if stage_index == 0 || self.rng.random_bool(0.7) {
                lost_machines.extend(replicas.split_off(self.rng.random_range(1..=replicas.len() / 2)));
            }
            survivors.push(replicas);
        }
        let ledgers = survivors.iter().flatten().filter_map(|index| self.get_node_ledger(*index));
        let witnessed_position = ledgers.filter_map(Ledger::get_saved_position).max();
        let mut voters = survivors.swap_remove(0);
        voters.shuffle(&mut self.rng);
        self.faults.majority_loss = Some(MajorityLoss { voters, witnessed_position, founder_time: self.now });
        Some(lost_machines)
    }

    /// Acts as the founders do after the loss.
    pub(crate) fn advance_recovery(&mut self) {
        let Some(loss) = self.faults.majority_loss.as_mut().filter(|loss| self.now >= loss.founder_time) else {
            return;
        };
        loss.founder_time = self.now + FOUNDER_INTERVAL;
        let ledger = &self.consensus.ledger;
        if ledger.get_generation_number() == 0 {
            let voters = loss.voters.iter().map(|index| self.machines[*index].public_key).collect();
            let first_voter = loss.voters[0];
            self.submit_proposal(first_voter, FounderAction::Recover { generation: 1, voters });
        } else if (0..ledger.get_stage_count()).any(|stage_index| self.lacks_vetted_members(stage_index)) {
            self.add_joiner(true);
        }
    }

    fn lacks_vetted_members(&self, stage_index: usize) -> bool {
        let ledger = &self.consensus.ledger;
        let required_count =
            if ledger.saved.is_some() { 2 } else { ledger.get_config().placement.get_formation_size(stage_index) };
        let members = self.machines.iter().enumerate().filter(|(_, machine)| machine.stage_index == Some(stage_index));
        members.filter(|(index, machine)| machine.is_running() && self.is_vetted(*index)).count() < required_count
    }

    /// Starts the next generation of consensus if the node at `index` has just finished a recovery, and that node's
    /// consensus member once the recovery has reached it.
    pub(crate) fn follow_recovery(&mut self, index: MachineIndex) {
        let Some((loss, ledger)) = self.faults.majority_loss.as_ref().zip(self.get_node_ledger(index)) else { return };
        let generation_number = ledger.get_generation_number();
        if generation_number > self.consensus.ledger.get_generation_number() {
            let witnessed_position = loss.witnessed_position;
            self.begin_generation(ledger.clone(), loss.voters.iter().copied().collect());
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
