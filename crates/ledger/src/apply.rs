//! The ledger's rules: what each command requires and changes.

use std::collections::BTreeSet;

use super::plan::find_plan;
use super::{
    Command, Ledger, Member, MemberId, Plan, Refusal, Rotation, Save, SavedStage, SavedVersion, Transition,
    are_addresses_bounded,
};
use crate::admission::AdmissionStatus;
use crate::encoding::DecodeError;
use crate::entry::extend_history;
use crate::identity::PublicKey;
use crate::version::Position;
use crate::view::borrow_run_view;

/// A command, and whether the ledger accepted it.
type CommandResult = (Command, Result<(), Refusal>);

impl Ledger {
    /// Applies the commands of a committed entry and returns each with its result.
    ///
    /// If this build cannot decode the entry, the ledger is unchanged, and the caller must not apply later entries.
    pub fn apply_entry(&mut self, index: u64, bytes: &[u8]) -> Result<Vec<CommandResult>, DecodeError> {
        Ok(self.apply_commands(index, bytes, self.decode_entry(bytes)?))
    }

    /// Like [`Self::apply_entry`], with the `commands` that the caller has decoded from `bytes`.
    pub fn apply_commands(&mut self, index: u64, bytes: &[u8], commands: Vec<Command>) -> Vec<CommandResult> {
        self.apply_filtered_commands(index, bytes, commands, |ledger, _, apply_command| apply_command(ledger))
    }

    /// Like [`Self::apply_commands`]. `filter` gets each command, and the function that applies it.
    pub fn apply_filtered_commands(
        &mut self,
        index: u64,
        bytes: &[u8],
        commands: Vec<Command>,
        mut filter: impl FnMut(&mut Self, &Command, &dyn Fn(&mut Self) -> Result<(), Refusal>) -> Result<(), Refusal>,
    ) -> Vec<CommandResult> {
        let previous_committee = self.get_committee();
        (self.index, self.history_digest) = (index, extend_history(self.history_digest, index, bytes));
        self.extend_lineage();
        // A step was finished before the entry that saves it, so that entry's changes of the plans do not move its credit.
        let is_save = |command: &Command| matches!(command, Command::Save(_));
        let has_late_save = commands.iter().skip_while(|command| is_save(command)).any(is_save);
        let earlier_plans = has_late_save.then(|| self.plans.clone());
        let apply = |command: Command| {
            let result = filter(self, &command, &|ledger| ledger.apply_command(&command, earlier_plans.as_deref()));
            (command, result)
        };
        let results = commands.into_iter().map(apply).collect();
        self.expire_provisional_members();
        self.cancel_impossible_rollback();
        self.release_waiting_members();
        let committee = self.get_committee();
        if !self.has_raft_rules() {
            if committee.get_validators() != previous_committee.get_validators() {
                self.admission.draw.handle_committee_change();
            }
            self.request_ratification(&committee);
        }
        self.metering.collect_debts();
        self.update_paid_holders();
        results
    }

    pub(super) fn apply_command(&mut self, command: &Command, earlier_plans: Option<&[Plan]>) -> Result<(), Refusal> {
        match command {
            Command::Register { member_id, registration_count, incarnation, addresses } => {
                self.register_process(*member_id, *registration_count, *incarnation, addresses.as_deref())
            }
            &Command::SetAvailability { member_id, incarnation, is_available, quarantine } => {
                self.set_replica_state(member_id, incarnation, is_available, quarantine)
            }
            Command::SetReplicas { stage_index, replicas, position, holders, ledger_index } => {
                self.set_replicas(*stage_index, replicas, *position, holders, *ledger_index)
            }
            Command::ShrinkStage(shrink) => self.shrink_stage(shrink),
            Command::AnnounceEvictions { stage_index, member_ids } => self.announce_evictions(*stage_index, member_ids),
            &Command::RequestEviction { member_id, incarnation } => self.request_eviction(member_id, incarnation),
            Command::SetPlan(plan) => self.set_plan(plan),
            Command::SetDepth(depth) => self.set_depth(*depth),
            Command::SetEpochStart { unix_seconds } => {
                self.epoch_start = self.get_saved_position().map(|saved| (saved.epoch, *unix_seconds));
                Ok(())
            }
            Command::BeginRotation { epoch, after_step } => self.begin_rotation(*epoch, *after_step),
            Command::CommitSeed { epoch, boundary_index, commitment } => {
                let rotation = self
                    .rotation
                    .iter_mut()
                    .chain(&mut self.queued_rotations)
                    .find(|rotation| rotation.epoch == *epoch);
                match rotation.and_then(|rotation| rotation.seed_commitments.get_mut(*boundary_index)) {
                    Some(slot @ None) => *slot = Some(*commitment),
                    _ => return Err(Refusal::UnexpectedCommitment { epoch: *epoch, boundary_index: *boundary_index }),
                }
                Ok(())
            }
            Command::Admission(command) => self.apply_admission_command(command),
            Command::Lease(command) => self.serving.apply_command(borrow_run_view!(self), &mut self.metering, command),
            Command::SettleFinalCharges(charges) => {
                self.serving.apply_final_charges(borrow_run_view!(self), &mut self.metering, charges)
            }
            Command::Checkpoint(command) => self.apply_checkpoint_command(command),
            Command::PenalizeLead(member_id) => self.penalize_lead(*member_id),
            Command::ReportDatasets { member_id, digests, partial_digests } => {
                self.record_dataset_source(*member_id, digests, partial_digests)
            }
            Command::ReportMemory(member_id, report) => self.record_memory(*member_id, *report),
            Command::Contradiction(report) => self.record_contradiction(*report),
            Command::Verdict(verdict) => self.record_verdict(verdict),
            Command::Save(save) => self.save_version(save, earlier_plans).map(|()| self.execute_verdicts()),
            Command::Abort { attempt } => self.check_attempt(*attempt).map(|()| self.abort_attempt()),
        }
    }

    /// Adds a learner. The caller has checked that `public_key` is new and that `stage_index` exists.
    pub fn add_member(&mut self, public_key: PublicKey, stage_index: usize, addresses: Vec<String>) -> MemberId {
        let member_id = MemberId(self.next_member_id);
        self.next_member_id += 1;
        let member = Member {
            public_key,
            stage_index,
            addresses,
            incarnation: 0,
            registration_count: 0,
            incarnation_index: self.index,
            is_available: false,
            quarantine: None,
            is_contradicted: false,
            contradiction_count: 0,
        };
        self.members.insert(member_id, member);
        self.member_ids.insert(public_key, member_id);
        member_id
    }

    /// Invalidates all unsaved work. Any change of `total_steps` or `is_paused` must call this, because replicas
    /// drop the versions that leave the schedule, and their votes must not count afterwards.
    pub fn abort_attempt(&mut self) {
        (self.attempt, self.attempt_start_step) = (self.attempt + 1, self.get_saved_step());
        (self.rotation, self.queued_rotations, self.replaced_plans) = Default::default();
        self.admission.containment.discard_unsaved_steps(self.get_saved_step());
        self.restart_pipeline();
        self.begin_generation_rotation();
    }

    /// A member that becomes unavailable loses its share of every plan. It gets work again only from a new plan.
    pub fn set_availability(&mut self, member_id: MemberId, is_available: bool) {
        let Some(member) = self.members.get_mut(&member_id) else { return };
        let (stage_index, was_available) = (member.stage_index, member.is_available);
        (member.is_available, member.quarantine) = (is_available, None);
        if !is_available {
            if was_available {
                self.void_stale_preparations(stage_index);
            }
            (0..self.plans.len()).for_each(|plan_index| self.deactivate_shares(plan_index, stage_index, member_id));
        }
    }

    fn register_process(
        &mut self,
        member_id: MemberId,
        registration_count: u64,
        incarnation: u64,
        addresses: Option<&[String]>,
    ) -> Result<(), Refusal> {
        let stays_contradicted = self.stays_contradicted(member_id);
        let member = self.members.get_mut(&member_id).filter(|member| {
            member.registration_count + 1 == registration_count && addresses.is_none_or(are_addresses_bounded)
        });
        let member = member.ok_or(Refusal::InvalidRegistration { member_id, registration_count })?;
        member.registration_count = registration_count;
        addresses.into_iter().for_each(|addresses| member.addresses = addresses.to_vec());
        if member.incarnation != incarnation {
            (member.incarnation, member.incarnation_index, member.is_contradicted) =
                (incarnation, self.index, stays_contradicted);
            if let Some(saved) = &mut self.saved {
                saved.stages[member.stage_index].holders.remove(&member_id);
            }
            self.checkpoints.rollback.iter_mut().for_each(|rollback| _ = rollback.prepared_members.remove(&member_id));
            self.eviction_notices.remove(&member_id);
            self.set_availability(member_id, false);
        }
        Ok(())
    }

    /// Checks that those of `holders` that have not restarted since `ledger_index` have a majority of the votes of
    /// `replicas`, and at least `min_count`.
    pub(crate) fn check_holders(
        &self,
        stage_index: usize,
        replicas: &BTreeSet<MemberId>,
        holders: &BTreeSet<MemberId>,
        ledger_index: u64,
        min_count: usize,
    ) -> Result<BTreeSet<MemberId>, Refusal> {
        let is_same_process = |member_id: &&MemberId| self.members[member_id].incarnation_index <= ledger_index;
        let holders: BTreeSet<_> = replicas.intersection(holders).filter(is_same_process).copied().collect();
        let (holder_count, majority_size) = self.count_votes(&holders, replicas);
        let required_count = majority_size.max(min_count);
        if holder_count < required_count {
            return Err(Refusal::TooFewHolders { stage_index, holder_count, required_count });
        }
        Ok(holders)
    }

    pub(crate) fn check_stage_members(&self, stage_index: usize, ids: &BTreeSet<MemberId>) -> Result<(), Refusal> {
        let unknown_id = ids.iter().find(|id| self.get_member_stage(**id) != Some(stage_index));
        unknown_id.map_or(Ok(()), |member_id| Err(Refusal::UnknownMember(*member_id)))
    }

    pub(crate) fn set_replicas(
        &mut self,
        stage_index: usize,
        replicas: &BTreeSet<MemberId>,
        position: Option<Position>,
        holders: &BTreeSet<MemberId>,
        ledger_index: u64,
    ) -> Result<(), Refusal> {
        self.check_stage_members(stage_index, replicas)?;
        self.check_replica_admission(replicas)?;
        if position != self.get_saved_position() {
            return Err(Refusal::WrongPosition { expected: self.get_saved_position(), received: position });
        }
        let holders = self.check_holders(stage_index, replicas, holders, ledger_index, 1)?;
        if let Some(saved) = &mut self.saved {
            saved.stages[stage_index].holders = holders;
        }
        let previous = self.replace_replicas(stage_index, replicas.clone());
        for evicted in previous.difference(replicas) {
            self.set_availability(*evicted, false);
            self.deactivate_member(*evicted, AdmissionStatus::Inactive);
        }
        Ok(())
    }

    fn set_plan(&mut self, plan: &Plan) -> Result<(), Refusal> {
        if !plan.is_complete(self.get_config()) {
            return Err(Refusal::IncompleteCommand { stage_count: self.get_stage_count() });
        }
        let mut plan = plan.clone();
        for (stage_index, stage) in plan.stages.iter_mut().enumerate() {
            stage.revision = self.index;
            for share in &mut stage.shares {
                share.is_active =
                    self.replicas[stage_index].contains(&share.member_id) && self.is_available(share.member_id);
            }
        }
        if self.requires_pipeline_restart(&plan) {
            self.abort_attempt();
        }
        for plan_index in self.plans.partition_point(|earlier| earlier.first_step < plan.first_step)..self.plans.len() {
            (0..self.get_stage_count()).for_each(|stage_index| self.retain_plan_revision(plan_index, stage_index));
        }
        self.plans.retain(|earlier| earlier.first_step < plan.first_step);
        self.plans.push(plan);
        self.remove_finished_plans();
        Ok(())
    }

    fn remove_finished_plans(&mut self) {
        let next_step = self.get_saved_step() + 1;
        let current_index = self.plans.iter().rposition(|plan| plan.first_step <= next_step);
        self.plans.drain(..current_index.unwrap_or(0));
        self.remove_finished_revisions();
    }

    /// Whether the unsaved rotations leave room for another one after `after_step`.
    pub fn accepts_rotation_after(&self, after_step: u64) -> bool {
        self.list_rotations().last().is_none_or(|last| {
            let has_capacity = (self.queued_rotations.len() as u64) < self.get_config().training.max_unsaved_steps;
            has_capacity && last.after_step < after_step
        })
    }

    pub(crate) fn begin_rotation(&mut self, epoch: u64, after_step: u64) -> Result<(), Refusal> {
        let saved_step = self.get_saved_step();
        let last_step = if self.is_training() { self.get_last_scheduled_step() } else { saved_step };
        if !self.accepts_rotation_after(after_step)
            || epoch != self.next_epoch
            || !(saved_step..=last_step).contains(&after_step)
        {
            return Err(Refusal::InvalidRotation { epoch, after_step });
        }
        if after_step == saved_step {
            self.restart_pipeline();
        }
        self.next_epoch += 1;
        let seed_commitments = vec![None; self.get_stage_count()];
        let rotation = Rotation { epoch, after_step, is_frozen: after_step == saved_step, seed_commitments };
        match self.rotation {
            Some(_) => self.queued_rotations.push(rotation),
            None => self.rotation = Some(rotation),
        }
        Ok(())
    }

    fn check_attempt(&self, received_attempt: u64) -> Result<(), Refusal> {
        if received_attempt == self.attempt {
            return Ok(());
        }
        Err(Refusal::WrongAttempt { expected_attempt: self.attempt, received_attempt })
    }

    fn save_version(&mut self, save: &Save, earlier_plans: Option<&[Plan]>) -> Result<(), Refusal> {
        self.check_attempt(save.attempt)?;
        let transition = self.get_transition(self.get_saved_position());
        let expected = transition.map(Transition::get_position);
        if expected != Some(save.position) {
            return Err(Refusal::WrongPosition { expected, received: Some(save.position) });
        }
        let is_fold = matches!(transition, Some(Transition::Fold(_)));
        if is_fold && self.rotation.iter().any(|rotation| rotation.seed_commitments.contains(&None)) {
            return Err(Refusal::MissingCommitment { epoch: save.position.epoch });
        }
        if save.stages.len() != self.get_stage_count() {
            return Err(Refusal::IncompleteCommand { stage_count: self.get_stage_count() });
        }
        let mut stages = Vec::with_capacity(save.stages.len());
        for (stage_index, stage) in save.stages.iter().enumerate() {
            let expected = self.get_saved_version(stage_index).map(|parent| parent.digest);
            if stage.parent_digest != expected {
                return Err(Refusal::WrongParent { stage_index, expected, received: stage.parent_digest });
            }
            let (replicas, quorum_size) = (&self.replicas[stage_index], self.get_quorum_size(stage_index));
            let holders = self.check_holders(stage_index, replicas, &stage.holders, save.ledger_index, quorum_size)?;
            stages.push(SavedStage { digest: stage.digest, holders });
        }
        if is_fold {
            self.rotation = (!self.queued_rotations.is_empty()).then(|| self.queued_rotations.remove(0));
            self.rotation_count += u64::from(self.saved.is_some());
        } else if let Some(plan) = find_plan(earlier_plans.unwrap_or(&self.plans), save.position.step) {
            self.metering
                .credit_training_step(borrow_run_view!(self), plan, save, |id| self.verdicts.contains_key(&id));
        }
        let (is_new_step, mixture) = (!is_fold || self.saved.is_none(), self.get_mixture());
        if !is_fold {
            self.advance_data_position();
        }
        let training_loss = save.training_loss.or(self.saved.as_ref().and_then(|saved| saved.training_loss));
        self.saved = Some(SavedVersion { position: save.position, stages, training_loss });
        self.remove_finished_plans();
        if is_fold {
            self.record_private_basis(is_new_step);
        }
        self.record_save(save, is_new_step);
        if !is_fold && self.is_change_due() {
            self.apply_due_changes(&mixture);
            self.abort_attempt();
        }
        Ok(())
    }
}
