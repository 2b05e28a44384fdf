//! Orders batches of opaque commands with Tendermint, on Malachite's driver.
//!
//! An [`Engine`] does no I/O and reads no clock: messages and a [`Time`] go in, and [`Outputs`] come out. It votes at
//! the heights at which its node is in the [`Committee`], and verifies certificates at the others.
//!
//! With `n` validators and a quorum of `q`, a committed block is final while at most `2q - n - 1` validators of each
//! committee equivocate or lose their logs. Blocks are committed while `q` correct validators are connected, directly
//! or through each other. A node that sees two certified histories halts.

mod backoff;
mod chain;
mod command;
mod command_pool;
mod committee;
mod config;
mod engine;
mod error;
mod height_state;
mod host;
mod malachite;
mod message;
mod misbehavior;
mod rate_limit;
mod ratification;
mod signing;
mod vote;
mod vote_store;

pub use chain::{Block, ChainTip, Header, ProposerOrder, Segment};
pub use command::{Command, Submission, hash_commands, hash_evidence};
pub use committee::{Committee, Stage};
pub use config::{Config, MAX_BLOCK_BYTE_COUNT, MAX_BLOCK_COMMAND_COUNT, MAX_EVIDENCE_BYTE_COUNT, MAX_VALIDATOR_COUNT};
pub use engine::{CatchUpWait, Engine};
pub use error::Error;
pub use host::{Application, BlockResult, Input, Outputs, Record, Step, Time};
pub use message::{HeightQuery, HeightReport, Inventory, Message, Proposal, RelayContent};
pub use misbehavior::{DoubleVote, Misbehavior};
pub use ratification::{ChainPoint, Ratification};
pub use signing::{Digest, NodeId, Signature, SignedDigest, Signer};
pub use vote::{Vote, VoteKind, VoteSet, VoteSubject};
