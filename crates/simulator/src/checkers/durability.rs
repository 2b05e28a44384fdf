//! P1: a saved version is durable on a majority of each stage's vetted replicas, and on at least two.

use std::collections::BTreeMap;
use std::sync::Arc;

use shapeshift_model::StageState;
use shapeshift_protocol::io::StorageRequest;
use shapeshift_protocol::ledger::admission::Proposal;
use shapeshift_protocol::ledger::{Command, Entry, Save, StageShrink};
use shapeshift_protocol::version::{Digest, Position, Version};
use shapeshift_protocol::{Ledger, StoredContents, restore_stored_version};
use shapeshift_storage::{FileSystem, read_contents};

use super::Promise;
use crate::machine::MachineIndex;
use crate::world::World;

/// How many of the newest saved versions are looked for on a recovering disk.
const MAX_DISK_LAG: usize = 8;

fn contains_version(models: &BTreeMap<Position, Vec<Arc<StageState>>>, stage_index: usize, version: Version) -> bool {
    models.get(&version.position).is_some_and(|stages| stages[stage_index].get_digest() == version.digest.0)
}

fn accepts_loss(ledger: &Ledger) -> bool {
    ledger.admission.find_last_recovery().is_some_and(Proposal::accepts_loss)
}

impl World {
    /// Reads `version` from what the machine's disk would hold after a power loss.
    pub(crate) fn restore_after_power_loss(&mut self, index: MachineIndex, version: Version) -> Option<StageState> {
        let machine = &self.machines[index];
        let disk = machine.disk.duplicate_disk();
        disk.crash(&mut self.rng);
        let (contents, stage_index) = (StoredContents::from(read_contents(&disk).ok()?), machine.stage_index?);
        let config = &self.scenario.genesis.config;
        restore_stored_version(&contents, &self.scenario.genesis, stage_index, version).ok().or_else(|| {
            let files = contents.archives.keys().filter_map(|name| disk.read_file(name).ok());
            let mut states =
                files.filter_map(|bytes| StageState::from_safetensors(&config.model, stage_index, &bytes).ok());
            states.find(|state| state.get_digest() == version.digest.0)
        })
    }

    /// Returns the saved model if enough disks hold each stage. A disk that a fault has destroyed counts, but one
    /// real copy must remain.
    pub(super) fn check_durability(&mut self, save: &Save) -> Option<Vec<Arc<StageState>>> {
        let mut stages = Vec::new();
        for (stage_index, stage) in save.stages.iter().enumerate() {
            let version = Version { position: save.position, digest: stage.digest };
            let replicas = self.list_vetted_replicas(stage_index);
            self.check_voting_machines(&replicas);
            let required_count = (replicas.len() / 2 + 1).max(2);
            let (mut copy_count, mut state) = (0, None);
            for index in replicas {
                if copy_count < required_count || state.is_none() {
                    let copy = self.restore_after_power_loss(index, version);
                    copy_count += usize::from(copy.is_some() || self.machines[index].has_damaged_disk);
                    state = state.or(copy);
                }
            }
            let Some(state) = state.filter(|_| copy_count >= required_count) else {
                let description =
                    format!("stage {stage_index} has {copy_count} of {required_count} copies of {version:?}");
                self.report_violation(Promise::Durability, description);
                return None;
            };
            stages.push(Arc::new(state));
        }
        Some(stages)
    }

    /// A majority of the new set, and at least two, hold the saved version. A disk that a fault has destroyed counts.
    pub(super) fn check_shrunk_stage(&mut self, shrink: &StageShrink) {
        let StageShrink { stage_index, position, .. } = *shrink;
        let version = self.consensus.ledger.get_saved_version(stage_index);
        let Some(version) = version.filter(|version| version.position == position) else { return };
        let mut replicas = self.list_vetted_replicas(stage_index);
        let required_count = (replicas.len() / 2 + 1).max(2);
        replicas.retain(|index| {
            self.machines[*index].has_damaged_disk || self.restore_after_power_loss(*index, version).is_some()
        });
        if replicas.len() < required_count {
            let copy_count = replicas.len();
            let description = format!("shrunk stage {stage_index} has {copy_count} of {required_count} copies");
            self.report_violation(Promise::Durability, description);
        }
    }

    /// After every deletion, a surviving machine of that stage still holds the saved version.
    pub(crate) fn check_deletion(&mut self, index: MachineIndex, request: &StorageRequest) {
        if let (StorageRequest::Delete { name }, Some(stage_index), None) =
            (request, self.machines[index].stage_index, &self.script)
        {
            if self.may_delete_saved_copy(index, stage_index) {
                self.revive_last_holders();
            }
            self.check_saved_copy(stage_index, &format!("machine {index} has deleted {name}"));
        }
    }

    /// Whether the saved version does not rely on the machine, and its node has not learned of that save or has had a
    /// file corrupted since. Such a node may delete a copy from before its restart, so a fault must not leave it as the only
    /// holder.
    fn may_delete_saved_copy(&self, index: MachineIndex, stage_index: usize) -> bool {
        let ledger = &self.consensus.ledger;
        let (Some(saved), Some(node_ledger)) = (&ledger.saved, self.get_node_ledger(index)) else { return false };
        let member_id = ledger.find_member_id(&self.machines[index].public_key);
        let is_corrupted = self.machines[index].corruption_position == Some(saved.position);
        (node_ledger.get_saved_position() < Some(saved.position) || is_corrupted)
            && member_id.is_some_and(|id| !saved.stages[stage_index].holders.contains(&id))
    }

    pub(super) fn check_saved_copy(&mut self, stage_index: usize, occasion: &str) {
        let Some(version) = self.consensus.ledger.get_saved_version(stage_index) else { return };
        let has_copy = (0..self.machines.len()).any(|index| {
            self.machines[index].stage_index == Some(stage_index)
                && !self.faults.dead_machines.iter().any(|dead| dead.contains(&index))
                && self.restore_after_power_loss(index, version).is_some()
        });
        if !has_copy {
            let description = format!("stage {stage_index} has no copy of {version:?} after {occasion}");
            self.report_violation(Promise::Durability, description);
        }
    }

    /// Unless the founders have accepted a loss, the `first` ledger of a generation has every committed entry.
    pub(crate) fn check_lost_entries(&mut self, first: &Ledger) {
        let current = &self.consensus.ledger;
        // A generation that has committed nothing and has accepted no loss may be skipped.
        let previous = self.checkers.previous_ledger.take();
        let ledger = previous.filter(|_| current.is_sealed_state() && !accepts_loss(current));
        let ledger = self.checkers.previous_ledger.insert(ledger.unwrap_or_else(|| current.clone()));
        if !accepts_loss(first) && first.get_lineage().contains_history(ledger.get_lineage()) == Some(false) {
            let description = format!("the recovery lacks the committed index {}", ledger.index);
            self.report_violation(Promise::Durability, description);
        }
    }

    /// Unless the founders have accepted a loss, no generation commits an `entry` that the next one lacks.
    pub(crate) fn check_superseded_commit(&mut self, index: MachineIndex, entry: &Entry) {
        let ledger = &self.consensus.ledger;
        for command in ledger.decode_entry(&entry.bytes).unwrap_or_default() {
            if let Command::Save(save) = command {
                self.checkers.abandoned_saves.push((save.position, save.stages.iter().map(|it| it.digest).collect()));
            }
        }
        if !(ledger.compare_generation(entry.index).is_gt() && accepts_loss(ledger)) {
            let description = format!("the recovery lacks the committed index {} of machine {index}", entry.index);
            self.report_violation(Promise::Durability, description);
        }
    }

    /// A recovery keeps every save that a survivor has seen, and may lose those that only the lost machines saw.
    pub(crate) fn check_recovery(&mut self, witnessed_position: Option<Position>) {
        let position = self.consensus.ledger.get_saved_position();
        if position < witnessed_position {
            let description = format!("the recovery continues from {position:?}, before {witnessed_position:?}");
            self.report_violation(Promise::Durability, description);
        }
        let (ledger, checkers) = (&self.consensus.ledger, &mut self.checkers);
        for (position, stages) in checkers.saved_models.extract_if(.., |saved, _| Some(*saved) > position) {
            checkers.abandoned_saves.push((position, stages.iter().map(|it| Digest(it.get_digest())).collect()));
        }
        (0..ledger.get_stage_count()).for_each(|stage_index| self.check_saved_copy(stage_index, "the recovery"));
    }

    /// No node reports a version as saved unless it is the one that committed. `check_superseded_commit` covers
    /// the entries of a previous generation.
    pub(super) fn check_reported_save(
        &mut self,
        index: MachineIndex,
        ledger_index: u64,
        position: Position,
        digest: Digest,
    ) {
        let is_superseded = self.consensus.ledger.compare_generation(ledger_index).is_gt();
        let is_committed = |stage_index: usize| {
            let mut abandoned = self.checkers.abandoned_saves.iter().filter(|_| is_superseded);
            abandoned.any(|(saved, digests)| (*saved, digests[stage_index]) == (position, digest))
                || contains_version(&self.checkers.saved_models, stage_index, Version { position, digest })
        };
        if !self.machines[index].stage_index.is_some_and(is_committed) {
            self.report_violation(Promise::Durability, format!("machine {index} reports {digest:?} at {position:?}"));
        }
    }

    /// A restarted node resumes from a version that was saved.
    pub(super) fn check_resumption(&mut self, index: MachineIndex, position: Option<Position>) {
        let is_superseded =
            self.get_node_ledger(index).is_some_and(|own| self.consensus.ledger.compare_generation(own.index).is_gt());
        let is_saved = |position| {
            self.checkers.saved_models.contains_key(&position)
                || (is_superseded && self.checkers.abandoned_saves.iter().any(|(saved, _)| *saved == position))
        };
        if position.is_some_and(|position| !is_saved(position)) {
            self.report_violation(Promise::Durability, format!("machine {index} resumes from unsaved {position:?}"));
        }
        let machine = &mut self.machines[index];
        machine.backup = machine.backup.take().or_else(|| Some(machine.create_backup()));
    }

    /// A damaged disk has recovered once a version that the ledger confirmed to its new process is on it. A slow disk
    /// may never hold the newest one.
    pub(super) fn record_recovered_disks(&mut self) {
        for index in 0..self.machines.len() {
            let machine = &self.machines[index];
            let Some(process) = machine.process.as_ref().filter(|_| machine.has_damaged_disk) else { continue };
            let has_state = self.consensus.ledger.saved.is_none() || process.node.get_saved_state().is_some();
            // A replica that has lost its certificate stays unavailable until the ledger has its new invitation.
            let (ledger, member_id) =
                (&self.consensus.ledger, self.consensus.ledger.find_member_id(&machine.public_key));
            let is_absent = member_id.is_some_and(|id| ledger.is_replica(id) && !ledger.is_live(id));
            if !is_absent && has_state && process.node.get_status().is_registered {
                let saved = process.node.get_saved_state().map(|(version, _)| version);
                let versions = &mut self.machines[index].confirmed_versions;
                versions.extend(saved.filter(|saved| versions.last() != Some(saved)));
                let mut recent_versions = versions.clone().into_iter().rev().take(MAX_DISK_LAG);
                self.machines[index].has_damaged_disk = saved.is_some()
                    && recent_versions.all(|version| self.restore_after_power_loss(index, version).is_none());
            }
        }
    }
}
