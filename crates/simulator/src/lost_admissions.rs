//! The machines whose admission or invitation a recovery has given up.

use shapeshift_protocol::ledger::recovery::extract_generation_number;

use crate::machine::MachineIndex;
use crate::world::World;

impl World {
    /// Whether only a generation that a recovery has ended names the machine at `index`, or the next generation has
    /// drawn another stage for it.
    pub(crate) fn has_superseded_admission(&self, index: MachineIndex) -> bool {
        let (ledger, machine) = (&self.consensus.ledger, &self.machines[index]);
        match ledger.find_member_id(&machine.public_key) {
            Some(id) => ledger.get_generation_number() > 0 && ledger.get_member_stage(id) != machine.stage_index,
            None => self.get_node_ledger(index).is_some_and(|own| ledger.compare_generation(own.index).is_gt()),
        }
    }

    /// Whether the machine at `index` was invited for another history or before an accepted loss, and is no member.
    ///
    /// This judges the nodes' rule, so it reads only the signed recoveries. The founders here use no generation twice.
    pub(crate) fn has_void_invitation(&self, index: MachineIndex) -> bool {
        let (ledger, machine) = (&self.consensus.ledger, &self.machines[index]);
        let number = machine.invitation.as_ref().map_or(0, |it| extract_generation_number(it.get_terms().generation));
        let restarts = Vec::from_iter(ledger.admission.list_recoveries());
        let precedes_loss = restarts.iter().any(|it| it.accepts_loss() && it.get_recovery_generation() > Some(number));
        let is_abandoned = (1..ledger.get_generation_number()).contains(&number)
            && restarts.iter().all(|it| it.get_recovery_generation() != Some(number));
        ledger.find_member_id(&machine.public_key).is_none() && (precedes_loss || is_abandoned)
    }

    pub(crate) fn retire_machine(&mut self, index: MachineIndex) {
        self.stop_process(index, false);
        let machine = &mut self.machines[index];
        (machine.is_retired, machine.stage_index, machine.has_damaged_disk) = (true, None, false);
    }
}
