//! Admission: which identities may join a run, which stage each receives, and when.
//!
//! An applicant spends an invitation with a voter. The voters draw its stage in the ledger, and pacing
//! decides when it becomes active. A majority of voters signs a certificate of the assignment, which every peer
//! verifies in its send path. `docs/security.md` gives the threat model.

mod applicant;
mod backoff;
mod certificate;
mod command;
mod config;
mod containment;
mod draw;
mod draw_voter;
mod execute;
mod expiry;
mod gate;
mod intake;
mod invitation;
mod issuer;
mod ledger_requests;
mod merkle;
mod message;
mod placement;
mod pledge_quorum;
mod pledge_records;
mod proposal;
mod recovery;
mod role;
mod signatures;
mod signer;
mod stage_sizes;
mod state;
#[cfg(test)]
mod tests;
mod text;
mod voter_chain;

pub use self::applicant::read_stored_invitation;
pub(crate) use self::applicant::{Applicant, store_invitation};
pub(crate) use self::certificate::Certificate;
pub use self::command::{AdmissionCommand, AdmissionRefusal};
pub use self::config::{MINIMUM_VOTER_COUNT, PlacementConfig, PlacementConfigError};
pub use self::expiry::ExpiryNotice;
pub(crate) use self::expiry::send_expiry_notice;
pub use self::gate::Audience;
pub(crate) use self::gate::Gate;
pub use self::invitation::{InvitationError, InvitationTerms, InvitationToken, NotFounderError, Redemption};
pub use self::message::AdmissionMessage;
pub(crate) use self::pledge_records::read_stored_pledges;
pub use self::proposal::{FounderAction, Proposal, ProposalTerms};
pub use self::recovery::Generation;
pub(crate) use self::role::{AdmissionOutcome, AdmissionRole, read_stored_certificate};
pub use self::signatures::QuorumError;
pub use self::state::{AdmissionState, Exposure, ExposureInterval, Standing};
pub use self::text::TextError;
pub use shapeshift_model::compute::ContainmentConfig;
