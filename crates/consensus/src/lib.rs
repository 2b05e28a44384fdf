//! A replicated log on openraft that tolerates empty, old, corrupt and full disks.
//!
//! [`Consensus::start`] runs one member on its own thread. The caller carries its opaque messages between peers and
//! receives the committed commands as [`Event`]s. `docs/consensus.md` describes the protocol and the stored formats.

mod config;
mod disk;
mod durable_state;
mod election;
mod error;
mod event;
mod handle;
mod log_store;
mod member;
mod membership;
mod message;
mod raft_network;
mod raft_server;
mod restart_notices;
mod restart_rule;
mod session;
mod state_machine;
mod transport;
mod types;
mod voter_survey;

pub use config::{ConsensusConfig, DEFAULT_INQUIRY_TIMEOUT, Generation, StoredState};
pub use error::ConsensusError;
pub use event::{Event, Role, Status};
pub use handle::{Consensus, MAX_COMMAND_BYTE_COUNT};
pub use restart_rule::{LogPosition, LogSummary, RestartDecision, RestartRule, VoteFloor, Witnessed};
pub use state_machine::StateMachine;
pub use types::{PeerId, RaftId};
pub use voter_survey::SettledVoters;
