//! A ledger of two stages whose replicas hold every version and every checkpoint.

mod conversion;
mod divergence;
mod expiry;
mod late_charges;
mod lost_pins;
mod model;
mod publications;
mod replaced_version;
mod rollbacks;
mod served_version;
mod substitutes;
mod timelines;

use std::sync::Arc;

use shapeshift_model::ModelConfig;

use super::*;
use crate::admission::{AdmissionCommand, ProposalTerms};
use crate::encoding::encode_versioned;
use crate::genesis::Contact;
use crate::identity::SecretKey;
use crate::serving::{LeaseCommand, LeaseUpdate, Purpose};
use crate::version::Digest;
use crate::{Command, Genesis, GenesisContents, RunConfig, Save, StageSave, Transition};

const INTERVAL_STEPS: u64 = 4;

fn create_key(index: u32) -> SecretKey {
    SecretKey::from_bytes([index as u8; 32])
}

fn create_digest(number: u64) -> Digest {
    Digest::from_content(&number.to_le_bytes())
}

/// Members 0 to 2 are the replicas of stage 0, and members 3 to 5 those of stage 1.
struct TestRun {
    ledger: Ledger,
}

impl TestRun {
    fn new(periodic_count: usize) -> Self {
        Self::with_config(|config| config.checkpoints.periodic_count = periodic_count)
    }

    fn with_config(change_config: impl FnOnce(&mut RunConfig)) -> Self {
        let mut config =
            RunConfig { model: ModelConfig { stage_count: 2, ..ModelConfig::default() }, ..RunConfig::default() };
        config.training.steps = 10_000;
        config.checkpoints.interval_steps = Some(INTERVAL_STEPS);
        change_config(&mut config);
        let voters = (0..3).map(|id| Contact { public_key: create_key(id).get_public_key(), addresses: Vec::new() });
        let founders = vec![create_key(100).get_public_key()];
        let contents =
            GenesisContents { config, founders, voters: voters.collect(), dataset_digest: [0; 32], nonce: [0; 32] };
        let mut ledger = Ledger::new(Arc::new(Genesis::new(contents)));
        for index in 3..6 {
            let member_id = ledger.add_member(create_key(index).get_public_key(), 1, Vec::new());
            ledger.admission.records.insert(member_id, ledger.admission.records[&MemberId(0)].clone());
            ledger.replicas[1].insert(member_id);
        }
        (0..6).for_each(|index| ledger.set_availability(MemberId(index), true));
        let mut run = Self { ledger };
        run.rotate_epoch();
        run
    }

    fn apply_command(&mut self, command: Command) -> Result<(), Refusal> {
        self.ledger.apply_entry(self.ledger.index + 1, &encode_versioned(&vec![command])).unwrap().remove(0).1
    }

    fn execute_action(&mut self, action: FounderAction) -> Result<Proposal, Refusal> {
        let terms = ProposalTerms { id: u128::from(self.ledger.index).to_le_bytes(), expires_at: u64::MAX, action };
        let mut proposal = Proposal::new(&self.ledger.genesis, terms);
        proposal.sign(&self.ledger.genesis, &create_key(100)).unwrap();
        self.apply_command(AdmissionCommand::Execute { proposal: Box::new(proposal.clone()), unix_time: 0 }.into())?;
        Ok(proposal)
    }

    fn change_setting(&mut self, name: &str, value: impl ToString) {
        self.execute_action(FounderAction::Configure([(name.to_owned(), value.to_string())].into())).unwrap();
    }

    /// Every replica reports every checkpoint, and that it has loaded that of the pending rollback.
    fn report_files(&mut self) {
        for member_id in (0..6).map(MemberId) {
            let CheckpointState { retained, rollback, .. } = &self.ledger.checkpoints;
            let positions = retained.iter().map(|checkpoint| checkpoint.saved.position).collect();
            let prepared_attempt = rollback.as_ref().map(|rollback| rollback.attempt);
            let command = CheckpointCommand::ReportFiles { member_id, incarnation: 0, positions, prepared_attempt };
            self.apply_command(Command::Checkpoint(command)).unwrap();
        }
    }

    /// A fold keeps the digest here, so that a digest identifies a model.
    fn create_save(&self, training_loss: Option<f32>) -> Save {
        let ledger = &self.ledger;
        let transition = ledger.get_transition(ledger.get_saved_position()).unwrap();
        let parent_digest = ledger.get_saved_version(0).map(|parent| parent.digest);
        let digest = parent_digest.filter(|_| matches!(transition, Transition::Fold(_)));
        let digest = digest.unwrap_or(create_digest(ledger.index));
        let stages =
            ledger.replicas.iter().map(|ids| StageSave { parent_digest, digest, holders: ids.clone() }).collect();
        let position = transition.get_position();
        Save {
            position,
            attempt: ledger.attempt,
            ledger_index: ledger.index,
            stages,
            training_loss,
            ignored_target_count: None,
            computed_tokens: Default::default(),
        }
    }

    fn apply_save(&mut self, save: Save) {
        let checkpoint_count = self.ledger.checkpoints.retained.len();
        self.apply_command(Command::Save(save)).unwrap();
        if self.ledger.checkpoints.retained.len() != checkpoint_count {
            self.report_files();
        }
    }

    /// Saves the next step, after the fold that precedes it.
    fn save_step(&mut self, training_loss: f32) {
        if self.ledger.rotation.is_some() {
            self.rotate_epoch();
        }
        self.apply_save(self.create_save(Some(training_loss)));
    }

    fn train_until(&mut self, step: u64) {
        (self.ledger.get_saved_step()..step).for_each(|_| self.save_step(2.0));
    }

    fn rotate_epoch(&mut self) {
        if self.ledger.rotation.is_none() {
            let (epoch, after_step) = (self.ledger.next_epoch, self.ledger.get_saved_step());
            self.apply_command(Command::BeginRotation { epoch, after_step }).unwrap();
        }
        let epoch = self.ledger.rotation.as_ref().unwrap().epoch;
        for boundary_index in 0..2 {
            self.apply_command(Command::CommitSeed { epoch, boundary_index, commitment: create_digest(0) }).unwrap();
        }
        self.apply_save(self.create_save(None));
    }

    fn complete_rollback(&mut self) {
        self.report_files();
        let attempt = self.ledger.checkpoints.rollback.as_ref().unwrap().attempt;
        self.apply_command(Command::Checkpoint(CheckpointCommand::CompleteRollback { attempt })).unwrap();
    }

    fn roll_back(&mut self, step: u64, skipped_step_count: u64) {
        self.execute_action(FounderAction::RollBack { step, skipped_step_count }).unwrap();
        self.complete_rollback();
    }

    /// Applies `update` to the lease of `gateway`, and returns the version that it grants to new answers.
    fn update_lease(&mut self, gateway: MemberId, update: LeaseUpdate) -> Option<Position> {
        let number = self.ledger.serving.leases.get(&gateway).map_or(0, |lease| lease.next_number);
        self.apply_command(Command::Lease(LeaseCommand { gateway, number, update: Some(update) })).unwrap();
        self.ledger.serving.leases[&gateway].granted_pins.get(&Purpose::Generation).copied()
    }

    /// Ends the answers of `gateway` and starts another.
    fn start_answer(&mut self, gateway: MemberId) -> Option<Position> {
        let released_pins = self.ledger.serving.leases.get(&gateway).into_iter().flat_map(|lease| lease.pins.clone());
        let (released_pins, acquired_purposes) = (released_pins.collect(), [Purpose::Generation].into());
        self.update_lease(gateway, LeaseUpdate { released_pins, acquired_purposes, ..LeaseUpdate::default() })
    }

    /// The number of batches before that of the next step, in a run with one dataset and one batch size.
    fn get_batch_index(&self) -> u64 {
        let sequences = self.ledger.locate_batch(self.ledger.get_saved_step() + 1).remove(0).1;
        sequences.start / (sequences.end - sequences.start)
    }

    fn list_steps(&self, is_included: impl Fn(&Checkpoint) -> bool) -> Vec<u64> {
        let checkpoints = self.ledger.checkpoints.retained.iter().filter(|checkpoint| is_included(checkpoint));
        let mut steps = Vec::from_iter(checkpoints.map(|checkpoint| checkpoint.saved.position.step));
        steps.sort();
        steps
    }
}
