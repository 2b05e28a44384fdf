//! Admission: which identities may join a run, which stage each receives, and when.
//!
//! An applicant spends an invitation with a voter. The validators draw its stage in the ledger, and pacing decides when
//! it becomes active. More than two thirds of them ratify the assignment, which every peer checks in its send path.
//! `docs/design/security.md` gives the threat model.

mod applicant;
mod backoff;
mod draw_voter;
mod expiry;
mod intake;
mod introduction;
mod ledger_requests;
mod ratifier;
mod recent_peers;
mod removal_proof;
mod renewal;
mod role;

pub use self::applicant::read_stored_invitation;
pub(crate) use self::applicant::{Applicant, store_invitation};
pub(crate) use self::expiry::send_expiry_notice;
pub(crate) use self::introduction::send_introduction;
pub(crate) use self::recent_peers::RecentPeers;
pub(crate) use self::role::{AdmissionOutcome, AdmissionRole, read_stored_certificate};
pub use crate::introduction::{AddressRecord, IntroductionDetails};
