//! P3: an identity receives the weights and gradients of one stage only, and a seed stays at its boundary.

use std::collections::{BTreeMap, VecDeque};

use shapeshift_protocol::io::StorageRequest;
use shapeshift_protocol::message::{SeedMessage, StepBody, StepMessage, TransferMessage};
use shapeshift_protocol::{Ledger, Message};

use super::{Checkers, Promise};
use crate::machine::{MachineIndex, get_payloads};
use crate::world::World;

/// Enough for the rotations that can be in progress or pinned.
const RECENT_SEED_COUNT: usize = 12;

#[derive(Default)]
pub(super) struct Exposure {
    /// The stage of which each identity has held or received state.
    stages: BTreeMap<MachineIndex, usize>,
    recent_seeds: VecDeque<[u8; 32]>,
}

impl Checkers {
    pub fn contains_seed(&self, request: &StorageRequest) -> bool {
        let payloads = get_payloads(request);
        payloads.iter().any(|bytes| self.has_recent_seed(bytes))
    }

    fn has_recent_seed(&self, bytes: &[u8]) -> bool {
        self.exposure.recent_seeds.iter().any(|seed| memchr::memmem::find(bytes, seed).is_some())
    }
}

impl World {
    pub(super) fn check_spooled_files(&mut self) {
        if self.spool.take_new_files().iter().any(|bytes| self.checkers.has_recent_seed(bytes)) {
            self.report_violation(Promise::Confinement, "a node has written a seed to its spool".to_owned());
        }
    }

    pub(crate) fn check_message(&mut self, sender: MachineIndex, recipient: MachineIndex, message: &Message) {
        if let Message::Step(StepMessage { body: StepBody::Shard(part), .. }) = message {
            self.statistics.delegated_sum_count += u64::from(part.delegation.is_some());
        }
        self.record_locked_entry(message);
        let Some(sender_stage) = self.machines[sender].stage_index else { return };
        let find_stage = |ledger: &Ledger| {
            ledger.find_member_id(&self.machines[recipient].public_key).and_then(|id| ledger.get_member_stage(id))
        };
        // A sender may still follow a generation whose last admissions a recovery has given up.
        let generation_number = self.consensus.ledger.get_generation_number();
        let ended_ledger = self.get_node_ledger(sender).filter(|it| it.get_generation_number() < generation_number);
        let (present_stage, ended_stage) = (find_stage(&self.consensus.ledger), ended_ledger.and_then(find_stage));
        let ended_epoch = ended_ledger.and_then(Ledger::get_saved_position).map(|position| position.epoch);
        let exposure = &mut self.checkers.exposure;
        let recipient_stage = present_stage.or(ended_stage);
        let is_allowed = match message {
            Message::Transfer(TransferMessage::Checkpoint(_))
                if self.scenario.open_identities.contains(&self.machines[recipient].public_key) =>
            {
                false
            }
            Message::Step(StepMessage { body: StepBody::Contribution(_) | StepBody::Shard(_), .. })
            | Message::Transfer(TransferMessage::Checkpoint(_))
            | Message::Transfer(TransferMessage::Chunk { bytes: Some(_), .. } | TransferMessage::Successors { .. }) => {
                let mut is_only_stage = |index| *exposure.stages.entry(index).or_insert(sender_stage) == sender_stage;
                is_only_stage(sender) && is_only_stage(recipient) && recipient_stage == Some(sender_stage)
            }
            Message::Seed(SeedMessage::Seed { epoch, boundary_index, seed }) => {
                self.checkers.fold_seeds.seeds.insert(seed.get_commitment(), seed.clone());
                if !exposure.recent_seeds.contains(seed.as_bytes()) {
                    exposure.recent_seeds.push_front(*seed.as_bytes());
                    exposure.recent_seeds.truncate(RECENT_SEED_COUNT);
                }
                // The seeds of the first epoch determine initial weights, so they stay within one stage.
                let first_epoch = self.checkers.saved_models.keys().next().map(|first| first.epoch);
                let is_rotation = first_epoch.or(ended_epoch).is_some_and(|saved_epoch| saved_epoch < *epoch);
                recipient_stage.is_some_and(|stage| {
                    // A stage from an ended generation must remain the recipient's only one.
                    (present_stage.is_some() || *exposure.stages.entry(recipient).or_insert(stage) == stage)
                        && (stage == *boundary_index || (is_rotation && stage + 1 == *boundary_index))
                })
            }
            _ => true,
        };
        if !is_allowed {
            let description =
                format!("stage {sender_stage} sent a secret to machine {recipient} of stage {recipient_stage:?}");
            self.report_violation(Promise::Confinement, description);
        }
    }
}
