//! P1: a saved version is durable on a majority of each stage's vetted replicas, and on at least two.

use std::sync::Arc;

use rand::Rng;
use shapeshift_consensus::LogPosition;
use shapeshift_model::StageState;
use shapeshift_protocol::ledger::Save;
use shapeshift_protocol::version::{Digest, Position, Version};
use shapeshift_protocol::{Input, restore_stored_version};
use shapeshift_storage::read_contents;

use super::Promise;
use crate::PlantedBug;
use crate::machine::MachineIndex;
use crate::world::World;

/// How many of the newest saved versions are looked for on a recovering disk.
const MAX_DISK_LAG: usize = 8;
/// The probability that a user queries some node in one world tick.
const QUERY_PROBABILITY: f64 = 0.1;

impl World {
    /// Reads `version` from what the machine's disk would hold after a power loss.
    pub(crate) fn restore_after_power_loss(&mut self, index: MachineIndex, version: Version) -> Option<StageState> {
        let machine = &self.machines[index];
        let disk = machine.disk.duplicate_disk();
        disk.crash(&mut self.rng);
        let contents = read_contents(&disk).ok()?.into();
        restore_stored_version(&contents, &self.scenario.genesis.config, machine.stage_index?, version).ok()
    }

    /// Returns the saved model if enough disks hold each stage. A disk that a fault has destroyed counts, but one
    /// real copy must remain.
    pub(super) fn check_durability(&mut self, save: &Save) -> Option<Vec<Arc<StageState>>> {
        let mut stages = Vec::new();
        for (stage_index, stage) in save.stages.iter().enumerate() {
            let version = Version { position: save.position, digest: stage.digest };
            let replicas = self.list_vetted_replicas(stage_index);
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

    /// Acts as users do: queries a random node, and relies on whatever any node has confirmed.
    pub(super) fn poll_confirmations(&mut self) {
        if self.rng.random_bool(QUERY_PROBABILITY) {
            let index = self.rng.random_range(0..self.machines.len());
            self.handle_input(index, Input::ConfirmLedger);
        }
        let has_planted_bug = self.options.planted_bug == Some(PlantedBug::ReportUnconfirmed);
        for node in self.machines.iter().filter_map(|machine| Some(&machine.process.as_ref()?.node)) {
            let unconfirmed = node.get_ledger().filter(|_| has_planted_bug);
            let index = unconfirmed.map_or(node.get_confirmed_index(), |ledger| ledger.index);
            self.checkers.reported_index = self.checkers.reported_index.max(index);
        }
    }

    /// A leader whose log ends at `last_entry` may lack only entries that were neither witnessed nor reported. Such a
    /// loss ends the simulation, because the run stops with a fork once a holder of those entries returns.
    pub(crate) fn check_lost_entries(&mut self, leader: MachineIndex, last_entry: LogPosition) {
        let (committed, reported_index) = (self.consensus.last_entry, self.checkers.reported_index);
        if self.checkers.unwitnessed_indices.contains(&last_entry.index) && last_entry.index >= reported_index {
            self.statistics.unreported_loss_count += 1;
        } else {
            let description = format!(
                "machine {leader} is elected with {last_entry:?}, but {committed:?} is committed and index \
                 {reported_index} was reported"
            );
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
        self.checkers.saved_models.retain(|saved, _| Some(*saved) <= position);
    }

    /// No node reports a version as saved unless it is the one that committed.
    pub(super) fn check_reported_save(&mut self, index: MachineIndex, position: Position, digest: Digest) {
        let stages = self.checkers.saved_models.get(&position).zip(self.machines[index].stage_index);
        if stages.is_none_or(|(stages, stage_index)| stages[stage_index].get_digest() != digest.0) {
            self.report_violation(Promise::Durability, format!("machine {index} reports {digest:?} at {position:?}"));
        }
    }

    /// A restarted node resumes from a version that was saved.
    pub(super) fn check_resumption(&mut self, index: MachineIndex, position: Option<Position>) {
        if position.is_some_and(|position| !self.checkers.saved_models.contains_key(&position)) {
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
            let is_amnesiac = self.consensus.voters.contains(&index) && !self.is_current_voter(index);
            let has_state = self.consensus.ledger.saved.is_none() || process.node.get_saved_state().is_some();
            if !is_amnesiac && has_state && process.node.get_status().is_registered {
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
