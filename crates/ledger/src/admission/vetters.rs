//! Vetters: keys that the founders allow to vet a number of operators, who can draw only a fixed set of stages.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::command::AdmissionRefusal;
use super::invitation::InvitationError;
use super::proposal::{FounderAction, Proposal};
use super::state::AdmissionState;
use crate::Ledger;
use crate::identity::PublicKey;

/// Bounds the appointments in the ledger.
const MAX_VETTER_COUNT: usize = 256;

/// What the founders grant a vetter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Appointment {
    pub vetter: PublicKey,
    /// The most operators that the vetter can ever admit. A later appointment may change it.
    pub quota: usize,
    /// The stages that those operators can draw. They never change.
    pub stage_indices: BTreeSet<usize>,
}

impl Proposal {
    pub(super) fn get_appointment(&self) -> Option<&Appointment> {
        if let FounderAction::AppointVetter(appointment) = &self.terms.action { Some(appointment) } else { None }
    }
}

impl AdmissionState {
    pub fn get_appointment(&self, vetter: PublicKey) -> Option<&Appointment> {
        self.vetters.get(&vetter)?.get_appointment().filter(|appointment| appointment.vetter == vetter)
    }

    /// Returns the operators of the members and candidates that `vetter` has vetted.
    pub fn list_vetted_operators(&self, vetter: PublicKey) -> BTreeSet<PublicKey> {
        let delegations = self.list_delegations(vetter).filter(|delegation| delegation.vetter == Some(vetter));
        delegations.map(|delegation| delegation.operator).collect()
    }

    /// Checks that `vetter` may vouch for `operator`, whose stage is `stage_index` if it has drawn one.
    pub(super) fn check_vetter(
        &self,
        vetter: PublicKey,
        operator: PublicKey,
        stage_index: Option<usize>,
    ) -> Result<(), InvitationError> {
        let includes_stage =
            |appointment: &&Appointment| stage_index.is_none_or(|index| appointment.stage_indices.contains(&index));
        let appointment = self.get_appointment(vetter).filter(includes_stage);
        let quota = appointment.ok_or(InvitationError::UnknownVetter(vetter))?.quota;
        let operators = self.list_vetted_operators(vetter);
        if !operators.contains(&operator) && operators.len() >= quota {
            return Err(InvitationError::VetterQuotaReached { vetter, quota });
        }
        Ok(())
    }
}

impl Ledger {
    pub(super) fn appoint_vetter(
        &mut self,
        Appointment { vetter, stage_indices, .. }: &Appointment,
        proposal: &Proposal,
    ) -> Result<(), AdmissionRefusal> {
        let stage_count = self.get_stage_count();
        let (name, value, requirement) = match self.admission.get_appointment(*vetter) {
            Some(first) if first.stage_indices != *stage_indices => (
                "stages",
                format!("{stage_indices:?}"),
                format!("{:?}, as in the first appointment", first.stage_indices),
            ),
            None if stage_indices.last().is_none_or(|index| *index >= stage_count) => {
                ("stages", format!("{stage_indices:?}"), format!("one or more indices below {stage_count}"))
            }
            None if self.admission.vetters.len() >= MAX_VETTER_COUNT => (
                "vetter",
                vetter.to_string(),
                format!("an appointed one, because the run has {MAX_VETTER_COUNT} vetters"),
            ),
            _ => {
                self.admission.vetters.insert(*vetter, proposal.clone());
                return Ok(());
            }
        };
        Err(AdmissionRefusal::InvalidValue { name, value, requirement })
    }

    /// Returns the stages of `vetter`, or the default for a new one: an eighth of all stages, without the first and the
    /// last. Those with the fewest vetters go first. They are consecutive, so that they expose few boundaries.
    pub fn choose_vetter_stages(&self, vetter: PublicKey) -> BTreeSet<usize> {
        if let Some(appointment) = self.admission.get_appointment(vetter) {
            return appointment.stage_indices.clone();
        }
        let appointments = self.admission.vetters.values().filter_map(Proposal::get_appointment);
        let mut indices = Vec::from_iter(1..self.get_stage_count() - 1);
        indices.sort_by_key(|index| appointments.clone().filter(|other| other.stage_indices.contains(index)).count());
        indices.into_iter().take((self.get_stage_count() / 8).max(1)).collect()
    }
}
