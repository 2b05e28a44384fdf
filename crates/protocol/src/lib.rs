//! The Shapeshift protocol as state machines without I/O.
//!
//! A driver creates one [`Node`], feeds it time and [`Input`]s, and carries out its [`Output`]s. The same code runs on
//! real sockets and disks and in the simulator. `docs/design/architecture.md` describes the protocol.
//!
//! A module imports only from earlier layers. `tests/layers.rs` checks the source against this list.
//!
//! 1. `blob`, `event`, `inference`, `introduction`, `memory_limits`: plain values
//! 2. `message`: everything that nodes send to each other
//! 3. `io`, `status`: the interface to the driver
//! 4. `download`, `held_copies`, `responsiveness`, `stored_records`: helpers of the roles
//! 5. `resource_monitor`, `stall_monitor`: busy resources, and stalls of the event loop
//! 6. `context`: time, randomness, the signer, the gate and the outbox
//! 7. `feed`, `planning`: this node's copy of the ledger, and the planner
//! 8. `admission`, `control`, `recovery`, `replica`, `serving`, `validator`: the roles
//! 9. `participant`: passes the inputs of a member to its roles
//! 10. `node`: the entry point

pub mod admission;
pub mod blob;
mod context;
mod control;
pub mod download;
pub mod event;
pub mod feed;
mod held_copies;
pub mod inference;
mod introduction;
pub mod io;
mod memory_limits;
pub mod message;
mod node;
mod participant;
mod planning;
mod recovery;
pub mod replica;
mod resource_monitor;
mod responsiveness;
pub mod serving;
mod stall_monitor;
pub mod status;
mod stored_records;
pub mod validator;

pub use config::RunConfig;
pub use event::Event;
pub use feed::read_stored_ledger;
pub use genesis::{Genesis, GenesisContents};
pub use identity::{PublicKey, SecretKey};
pub use io::{Input, NodeOptions, Output, StoredContents};
pub use memory_limits::MemoryLimits;
pub use message::Message;
pub use node::{Node, PREALLOCATED_LOGS, StartError};
pub use planning::{MachineSpeed, UploadSizes, project_step_seconds};
pub use replica::{restore_saved_version, restore_stored_version};
use shapeshift_formats::merkle;
pub use shapeshift_formats::{compression, encoding, identity, protocol_version, version};
pub use shapeshift_ledger::{self as ledger, Ledger, config, genesis, metering, size_limits};
pub use status::Status;
