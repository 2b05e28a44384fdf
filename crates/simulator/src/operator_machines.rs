//! With `Options::adds_operator_machines`, the first operators invite further machines during the fault phase.

use std::collections::BTreeSet;

use rand::Rng;
use shapeshift_protocol::ledger::admission::{InvitationToken, Vetting};
use shapeshift_protocol::{PublicKey, SecretKey};

use crate::checkers::Promise;
use crate::machine::MachineIndex;
use crate::world::World;

const MAX_INVITED_MACHINE_COUNT: usize = 6;

impl World {
    /// This does not ask the ledger, whose rule is under test.
    pub(crate) fn get_operator(&self, index: MachineIndex) -> PublicKey {
        let machine = &self.machines[index];
        let vetting = machine.invitation.as_ref().and_then(InvitationToken::get_vetting);
        vetting.map_or(machine.public_key, |vetting| vetting.operator)
    }

    fn is_invited_by_operator(&self, index: MachineIndex) -> bool {
        self.get_operator(index) != self.machines[index].public_key
    }

    pub(crate) fn add_operator_machine(&mut self) {
        if !self.options.adds_operator_machines {
            return;
        }
        let (genesis, indices) = (&self.scenario.genesis, 0..self.machines.len());
        let invited_count = indices.filter(|index| self.is_invited_by_operator(*index)).count();
        let operator = &self.machines[self.rng.random_range(0..self.scenario.initial_keys.len())];
        let vetting = Vetting::from_genesis(genesis, operator.public_key);
        let vetting = vetting.or_else(|| operator.invitation.as_ref()?.get_vetting());
        let Some(vetting) = vetting.filter(|_| invited_count < MAX_INVITED_MACHINE_COUNT) else { return };
        let mut token =
            InvitationToken::for_machine(genesis, (&operator.secret_key, vetting), self.rng.random(), u64::MAX);
        token.contacts = self.consensus.ledger.get_voter_contacts();
        let secret_key = SecretKey::from_bytes(self.rng.random());
        self.add_invited_machine(secret_key, Some(token));
    }

    /// No operator may have two votes in a stage.
    pub(crate) fn check_voting_machines(&mut self, replicas: &[MachineIndex]) {
        let has_successor = replicas.iter().any(|index| self.is_invited_by_operator(*index));
        self.statistics.successor_vote_count += u64::from(has_successor);
        if BTreeSet::from_iter(replicas.iter().map(|index| self.get_operator(*index))).len() < replicas.len() {
            self.report_violation(
                Promise::Durability,
                format!("two of the voting machines {replicas:?} have one operator"),
            );
        }
    }
}
