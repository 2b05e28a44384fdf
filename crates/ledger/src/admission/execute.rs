//! The ledger's rules for founder proposals.

use super::command::AdmissionRefusal;
use super::proposal::{FounderAction, Proposal};
use crate::identity::PublicKey;
use crate::metering::MeteringCommand;
use crate::view::borrow_run_view;
use crate::{Ledger, Refusal};

impl Ledger {
    /// Returns the result that submitting `proposal` at `unix_time` would have, without changing the ledger.
    pub fn check_proposal(&self, proposal: &Proposal, unix_time: u64) -> Result<(), Refusal> {
        self.clone().execute_proposal(proposal, unix_time)
    }

    pub fn execute_proposal(&mut self, proposal: &Proposal, unix_time: u64) -> Result<(), Refusal> {
        let expires_at = proposal.terms.expires_at;
        if self.has_executed_proposal(proposal) {
            return Err(AdmissionRefusal::ReplayedProposal(hex::encode(proposal.terms.id)).into());
        }
        if unix_time > expires_at {
            return Err(AdmissionRefusal::ExpiredProposal { expires_at, unix_time }.into());
        }
        proposal.verify_signatures(&self.genesis).map_err(AdmissionRefusal::UnsignedProposal)?;
        self.check_used_values(&proposal.terms)?;
        let previous_keys = self.metering.get_keys();
        let invalid_value =
            |name, value: String, requirement| AdmissionRefusal::InvalidValue { name, value, requirement };
        match &proposal.terms.action {
            FounderAction::Pause => self.set_schedule(self.total_steps, true),
            FounderAction::Resume => self.resume_training(),
            FounderAction::SetLearningRate(change) => self.change_learning_rate(*change)?,
            FounderAction::Configure(settings) => self.change_settings(settings)?,
            FounderAction::ReplaceFounder { .. } | FounderAction::ReplaceFounderAndNameKeys { .. } => {
                self.metering.check_founder_replacement(borrow_run_view!(self))?;
                self.replace_founder(proposal).map(|()| self.metering.require_resealing())?
            }
            FounderAction::ResealNames(names) => self.metering.reseal_names(borrow_run_view!(self), names)?,
            FounderAction::SetDataset(digest) => self.change_dataset(*digest)?,
            FounderAction::ScheduleChange(change) => self.schedule_change(change)?,
            FounderAction::SetBillingKey { billing_key, allowance } => {
                self.set_deposit_allowance(*billing_key, *allowance)
            }
            FounderAction::TopUp { billing_key, account_id, amount, .. } => {
                self.top_up_account(*billing_key, account_id, *amount)?
            }
            FounderAction::Start { replica_count } => self.set_start_size(*replica_count)?,
            FounderAction::AppointTreasurer(appointment) => {
                self.metering.appoint_treasurer(&self.genesis, appointment.as_deref())?
            }
            FounderAction::Treasury { treasurer, command, .. } => {
                self.metering.apply_treasury_command(borrow_run_view!(self), *treasurer, command)?
            }
            FounderAction::PinCheckpoint => self.pin_checkpoint(proposal)?,
            FounderAction::ReleaseCheckpoint { step } => self.release_checkpoint(*step, None)?,
            FounderAction::ReleaseCheckpointAt(position) => {
                self.release_checkpoint(position.step, Some(position.epoch))?
            }
            FounderAction::PublishModel { name, step, epoch, context_length } => {
                self.publish_model(proposal, name, (*step, *epoch), *context_length)?
            }
            FounderAction::UnpublishModel(name) => self.unpublish_model(name)?,
            FounderAction::RollBack { step, skipped_step_count } => {
                self.begin_rollback(proposal, *step, None, *skipped_step_count)?
            }
            FounderAction::RollBackTo { position, skipped_step_count } => {
                self.begin_rollback(proposal, position.step, Some(position.epoch), *skipped_step_count)?
            }
            FounderAction::Extend { total_steps } if *total_steps <= self.total_steps => {
                let requirement = format!("greater than the current total of {}", self.total_steps);
                return Err(invalid_value("total_steps", total_steps.to_string(), requirement).into());
            }
            FounderAction::Extend { total_steps } => self.set_schedule(*total_steps, self.is_paused),
            FounderAction::EndTraining => self.end_training(),
            FounderAction::SetRotationInterval(interval) if interval.is_zero() => {
                return Err(invalid_value("interval", format!("{interval:?}"), "positive".to_owned()).into());
            }
            FounderAction::SetRotationInterval(interval) => self.rotation_interval = *interval,
            FounderAction::RevokeInvitation(key) => self.revoke_invitation(*key)?,
            FounderAction::RemoveIdentity(identity) => self.remove_identity(*identity, proposal)?,
            FounderAction::AppointVetter(appointment) => self.appoint_vetter(appointment, proposal)?,
            FounderAction::RevokeMachine { operator, machine } => self.revoke_machine(*operator, *machine, proposal)?,
            FounderAction::RevokeFirstMachine { vetting, machine } => self.revoke_first_machine(vetting, *machine)?,
            FounderAction::Metering(MeteringCommand::ClosePeriod { unix_time: label }) => {
                self.metering.close_period(*label, Some(unix_time))?
            }
            FounderAction::Metering(command) => self.metering.apply_command(borrow_run_view!(self), command)?,
            &FounderAction::Recover { generation, ref voters } => {
                self.begin_generation(proposal, generation, voters)?
            }
            FounderAction::Restart(terms) | FounderAction::VerifiedRestart(terms, _) => {
                self.begin_generation(proposal, terms.generation, &terms.voters)?
            }
        }
        self.metering.record_used_values(&proposal.terms, &previous_keys);
        self.record_execution(proposal);
        Ok(())
    }

    pub(crate) fn set_schedule(&mut self, total_steps: u64, is_paused: bool) {
        self.checkpoints.is_paused_after_rollback = false;
        if (self.total_steps, self.is_paused) != (total_steps, is_paused) {
            (self.total_steps, self.is_paused) = (total_steps, is_paused);
            self.abort_attempt();
        }
    }

    fn revoke_invitation(&mut self, invitation: PublicKey) -> Result<(), AdmissionRefusal> {
        let is_delegated = |id: &_| self.admission.get_invitation(*id).is_some_and(|terms| terms.delegation.is_some());
        let invitee = self.admission.find_invitee(invitation).or(self.list_machines(invitation).find(is_delegated));
        if let Some(member) = invitee.and_then(|member_id| self.members.get(&member_id)) {
            return Err(AdmissionRefusal::SpentInvitation { invitation, identity: member.public_key });
        }
        self.admission.revoked_invitations.insert(invitation);
        Ok(())
    }
}
