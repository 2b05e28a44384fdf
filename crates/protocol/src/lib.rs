//! The Shapeshift protocol as state machines without I/O.
//!
//! A driver creates one [`Node`], feeds it time and [`Input`]s, and carries out its [`Output`]s. The same code runs on
//! real sockets and disks and in the simulator. `docs/architecture.md` describes the protocol.

pub mod admission;
pub mod config;
mod context;
pub mod control;
pub mod event;
pub mod genesis;
pub mod io;
pub mod ledger;
pub mod message;
pub mod metering;
mod node;
mod participant;
mod planning;
pub mod replica;
mod send_credit;
pub mod serving;
pub mod size_limits;
pub mod status;
mod stored_records;

pub use config::RunConfig;
pub use event::Event;
pub use feature::Feature;
pub use genesis::{Genesis, GenesisContents};
pub use identity::{PublicKey, SecretKey};
pub use io::{Input, NodeOptions, Output, StoredContents};
pub use ledger::{Ledger, read_stored_ledger};
pub use message::Message;
pub use node::{Node, StartError};
pub use replica::restore_stored_version;
use shapeshift_formats::migration;
pub use shapeshift_formats::{compression, encoding, feature, identity, version};
pub use status::Status;
