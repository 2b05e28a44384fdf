//! A restart has lost unconfirmed entries, and their holders return with another history than the run's.

use std::time::Duration;

use rand::Rng;
use shapeshift_protocol::Ledger;

use crate::machine::MachineIndex;
use crate::recoveries::Recovery;
use crate::world::World;

/// How long after the last fault the founders wait for a fork to resolve itself, unless they recover at once.
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct LostHistory {
    ledger: Ledger,
    /// The index of the last entry that both histories have.
    split_index: u64,
    recovery_time: Option<Duration>,
}

impl LostHistory {
    pub fn new(ledger: Ledger, split_index: u64) -> Self {
        Self { ledger, split_index, recovery_time: None }
    }

    pub fn contains_ledger(&self, ledger: &Ledger) -> bool {
        (self.split_index + 1..=self.ledger.index).contains(&ledger.index) && !ledger.conflicts_with(&self.ledger)
    }
}

impl World {
    /// Whether only the lost history has admitted the machine. Voters may have pledged its stage, and then certify no
    /// other, so its key cannot join again.
    fn has_lost_admission(&self, index: MachineIndex) -> bool {
        let is_member = |ledger: &Ledger| ledger.find_member_id(&self.machines[index].public_key).is_some();
        self.lost_history.as_ref().is_some_and(|lost| is_member(&lost.ledger) && !is_member(&self.consensus.ledger))
    }

    /// Whether only a generation that a recovery has ended names the machine at `index`, or the next generation has
    /// drawn another stage for it.
    pub(crate) fn has_superseded_admission(&self, index: MachineIndex) -> bool {
        let (ledger, machine) = (&self.consensus.ledger, &self.machines[index]);
        match ledger.find_member_id(&machine.public_key) {
            Some(id) => ledger.get_generation_number() > 0 && ledger.get_member_stage(id) != machine.stage_index,
            None => self.get_node_ledger(index).is_some_and(|own| ledger.compare_generation(own.index).is_gt()),
        }
    }

    /// Whether the machine at `index` was invited before a recovery that has accepted a loss, and is no member.
    pub(crate) fn has_void_invitation(&self, index: MachineIndex) -> bool {
        let (ledger, machine) = (&self.consensus.ledger, &self.machines[index]);
        let mut lossy_restarts = ledger.admission.list_recoveries().filter(|proposal| proposal.accepts_loss());
        ledger.find_member_id(&machine.public_key).is_none()
            && lossy_restarts.any(|restart| {
                restart.get_recovery_generation() > machine.invitation.as_ref().map(|it| it.get_terms().generation)
            })
    }

    pub(crate) fn retire_unadmitted_machines(&mut self) {
        for index in Vec::from_iter((0..self.machines.len()).filter(|index| self.has_lost_admission(*index))) {
            self.retire_machine(index);
        }
    }

    pub(crate) fn retire_machine(&mut self, index: MachineIndex) {
        self.stop_process(index, false);
        let machine = &mut self.machines[index];
        (machine.is_retired, machine.stage_index, machine.has_damaged_disk) = (true, None, false);
    }

    pub(crate) fn holds_lost_entries(&self, index: MachineIndex) -> bool {
        self.lost_history
            .as_ref()
            .zip(self.get_node_ledger(index))
            .is_some_and(|(lost, ledger)| lost.contains_ledger(ledger))
    }

    /// Lets the founders recover from a fork. Returns whether one is unresolved.
    pub(crate) fn advance_fork(&mut self) -> bool {
        let is_unresolved = self.consensus.ledger.get_generation_number() == 0
            && (self.statistics.reported_fork_count > 0
                || !self.consensus.voters.iter().all(|index| self.is_current_voter(*index))
                || (0..self.machines.len()).any(|index| {
                    self.holds_lost_entries(index)
                        || !(self.machines[index].is_running() || self.machines[index].is_retired)
                }));
        let Some(lost) = self.lost_history.as_mut().filter(|_| is_unresolved) else { return false };
        let draw_time = || self.now + RESOLUTION_TIMEOUT * u32::from(self.rng.random_bool(0.6));
        if self.now >= *lost.recovery_time.get_or_insert_with(draw_time) && self.faults.recovery.is_none() {
            self.faults.recovery = Some(Recovery::default());
            self.checkers.restart_liveness_check(&self.consensus.ledger, self.now);
        }
        true
    }
}
