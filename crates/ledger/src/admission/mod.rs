//! The replicated state of admission, and the signed values that change it: invitations, the draw, pacing,
//! certificates and founders' proposals. `docs/design/security.md` gives the threat model.

mod application;
mod candidates;
mod certificate;
mod claim;
mod command;
mod config;
mod containment;
mod draw;
mod execute;
mod executed;
mod invitation;
mod member_records;
mod operators;
mod placement;
mod proposal;
mod region_counts;
mod signatures;
mod spares;
mod stage_assignment;
mod stage_capacities;
mod stage_sizes;
mod state;
mod text;
mod vetters;
mod vetting;

pub use self::application::ApplicationToken;
pub use self::certificate::{Certificate, CertificateError};
pub use self::claim::{MachineClaim, compute_region_id};
pub use self::command::{AdmissionCommand, AdmissionRefusal, DrawVote};
pub use self::config::{MINIMUM_VOTER_COUNT, PlacementConfig, PlacementConfigError};
pub use self::draw::{Candidate, Contribution, Draw, MAX_CANDIDATE_COUNT, compute_commitment};
pub use self::invitation::{InvitationError, InvitationTerms, InvitationToken, NotFounderError, Redemption};
pub(crate) use self::proposal::derive_top_up_id;
pub use self::proposal::{FounderAction, Proposal, ProposalTerms};
pub use self::signatures::{QuorumError, SignatureSet, get_majority_size};
pub use self::stage_sizes::describe_vacancy_wait;
pub use self::state::{AdmissionState, AdmissionStatus, Exposure, ExposureInterval};
pub(crate) use self::text::decode_text;
pub use self::text::{TextError, encode_text};
pub use self::vetters::Appointment;
pub use self::vetting::{Delegation, Vetting};
pub use shapeshift_model::compute::ContainmentConfig;
