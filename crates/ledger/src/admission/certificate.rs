//! What a member presents to a peer, so that the peer checks its invitation without relying on the ledger.

use serde::{Deserialize, Serialize};

use super::invitation::{InvitationError, Redemption};
use crate::identity::PublicKey;
use crate::{Ledger, MemberId};

/// What a node presents to a peer before that peer sends it state, tensors or seeds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Certificate {
    pub stage_index: usize,
    pub redemption: Redemption,
}

/// Why a certificate proves nothing.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum CertificateError {
    #[error(transparent)]
    Invitation(#[from] InvitationError),
    #[error("stage {0} is guarded, but the certificate has an open invitation")]
    Unvetted(usize),
    #[error("the founders have not appointed vetter {vetter} for stage {stage_index}")]
    UnappointedVetter { vetter: PublicKey, stage_index: usize },
    #[error("the certificate names stage {0}, which the ledger has not assigned to this identity and its operator")]
    WrongStage(usize),
    /// A ledger that lags causes this too, so it does not show a fault.
    #[error("the validators have not ratified this assignment and invitation")]
    Unratified,
}

impl Ledger {
    /// Checks that the founders have invited `member_id` for the stage of `certificate`, and that the validators have
    /// ratified that assignment.
    pub fn verify_certificate(&self, member_id: MemberId, certificate: &Certificate) -> Result<(), CertificateError> {
        let Certificate { stage_index, ref redemption } = *certificate;
        let member = self.members.get(&member_id).ok_or(CertificateError::Unratified)?;
        let operator_stage = self.find_operator_stage(redemption.terms.get_operator(member.public_key));
        if member.stage_index != stage_index || operator_stage.is_some_and(|index| index != stage_index) {
            return Err(CertificateError::WrongStage(stage_index));
        }
        if !self.ratifications.covers_member(member_id) {
            return Err(CertificateError::Unratified);
        }
        self.genesis.verify_with_any_founders(|genesis| redemption.verify(genesis, member.public_key))?;
        if let Some(vetter) = redemption.terms.get_vetter() {
            let appointment = self.admission.get_appointment(vetter);
            if appointment.is_none_or(|appointment| !appointment.stage_indices.contains(&stage_index))
                || self
                    .genesis
                    .verify_with_any_founders(|genesis| self.admission.vetters[&vetter].verify_signatures(genesis))
                    .is_err()
            {
                return Err(CertificateError::UnappointedVetter { vetter, stage_index });
            }
        }
        if self.get_config().placement.is_guarded(stage_index, self.get_stage_count()) && !redemption.terms.is_vetted {
            return Err(CertificateError::Unvetted(stage_index));
        }
        self.admission.has_invitation(member_id, redemption.terms).then_some(()).ok_or(CertificateError::Unratified)
    }
}
