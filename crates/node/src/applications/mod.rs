//! Applications for vetted invitations (`journal/applications.md`).
//!
//! The contacts of an `ApplicationToken` each keep a queue, outside the ledger. A queue only carries a public key to the
//! founders and their signed invitation back, so admission depends on none of it.

mod client;
mod queue;
mod server;
mod token_check;

use std::net::IpAddr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shapeshift_protocol::encoding::{TAGGED_FORMAT, append_tagged, decode_known_fields};
use shapeshift_protocol::identity::{PublicKey, Signature};

pub use self::client::{ReviewSession, wait_for_approval};
pub(crate) use self::server::serve_applications;
pub(crate) use self::token_check::query_token_refusal;
use crate::transport::APPLICATION_TAG;

const REVIEW_DOMAIN: &str = "shapeshift application review v1";
const MAX_NAME_BYTES: usize = 200;
/// Covers a token with the largest list of contacts, and a batch of [`MAX_DECISION_COUNT`] decisions.
pub(crate) const MAX_REQUEST_BYTES: usize = 128 << 10;
const MAX_DECISION_COUNT: usize = 64;
const CONCURRENT_APPROVAL_ERROR: &str = "another founder has signed at the same time; repeat the command";

/// Checks the text by which an applicant identifies itself to the founders.
pub fn validate_applicant_name(name: &str) -> Result<(), String> {
    if name.trim().is_empty() || name.len() > MAX_NAME_BYTES || name.contains(char::is_control) {
        return Err(format!(
            "--name has {} bytes, expected 1 to {MAX_NAME_BYTES} without control characters",
            name.len()
        ));
    }
    Ok(())
}

#[derive(Debug, Serialize, Deserialize)]
enum Request {
    /// From the applicant's own identity, until it has joined. `invitation` is from an earlier approval.
    Apply { token: String, name: String, invitation: Option<String> },
    /// From a temporary identity, which a founder or a vetter has signed. Without decisions, it lists the queue.
    Review { reviewer: PublicKey, signature: Signature, decisions: Vec<(PublicKey, Decision)> },
    /// From `doctor`, under a temporary identity.
    CheckToken(token_check::TokenQuery),
}

#[derive(Debug, Serialize, Deserialize)]
enum Reply {
    Application(ApplicationState),
    /// A later attempt may succeed.
    Deferred(String),
    Refused(String),
    Queue(Vec<Application>),
    /// The decisions are stored, except those of the listed identities.
    Decided(Vec<(PublicKey, String)>),
    /// Why the ledger with this index would refuse the token.
    TokenChecked {
        ledger_index: u64,
        refusal: Option<String>,
    },
}

/// A reviewer's decision about one applicant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Decision {
    /// The text of a vetted invitation, which may lack further founders' signatures.
    Approve(String),
    Reject,
}

/// An application's state, in the order in which one contact's report overrides another's.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ApplicationState {
    Pending,
    PartlySigned { signature_count: usize, required_count: usize, invitation: String },
    Rejected,
    Approved { invitation: String },
    Joined { invitation: String },
}

impl ApplicationState {
    pub fn is_undecided(&self) -> bool {
        matches!(self, Self::Pending | Self::PartlySigned { .. })
    }
}

impl std::fmt::Display for ApplicationState {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Pending => formatter.write_str("pending"),
            Self::PartlySigned { signature_count, required_count, .. } => {
                write!(formatter, "signed by {signature_count} of {required_count} founders")
            }
            Self::Rejected => formatter.write_str("rejected"),
            Self::Approved { .. } => formatter.write_str("approved"),
            Self::Joined { .. } => formatter.write_str("joined"),
        }
    }
}

/// One entry of a queue, as a reviewer sees it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Application {
    pub identity: PublicKey,
    /// The applicant's own text.
    pub name: String,
    pub applied_at: u64,
    /// Where its packets came from. `None` if all passed through a relay.
    pub address: Option<IpAddr>,
    pub state: ApplicationState,
    /// The state without a vetter's approval, which can lapse.
    pub founder_state: ApplicationState,
    pub members: Neighbors,
    pub applicants: Neighbors,
}

/// How many other identities share an applicant's network.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Neighbors {
    /// The same IPv4 address or IPv6 /64.
    pub same_address_count: usize,
    /// The same IPv4 /24 or IPv6 /48, which includes the same address.
    pub same_subnet_count: usize,
}

/// `id` pairs a reply with its request.
fn encode_message<T: Serialize>(id: u64, content: &T) -> Bytes {
    append_tagged(vec![APPLICATION_TAG, TAGGED_FORMAT], &(id, content)).into()
}

fn decode_message<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Option<(u64, T)> {
    decode_known_fields(bytes.strip_prefix(&[APPLICATION_TAG])?).ok()
}
