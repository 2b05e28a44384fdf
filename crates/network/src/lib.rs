//! Authenticated, prioritized messaging between peers over QUIC.
//!
//! A [`Network`] addresses peers by public key and contacts only the addresses it is given. Messages are ordered and
//! reliable per peer, [`Priority`] and rank while a connection lasts; the caller retries across connections.
//! `docs/design/network.md` describes the design.

mod acceptor;
mod address;
mod busy_time;
mod config;
mod congestion;
mod diagnosis;
mod dial_policy;
mod dialer;
mod emulator;
mod endpoint;
mod error;
mod framing;
mod hello;
mod message;
mod network;
mod parity;
mod peer;
mod queue;
mod reassembler;
mod receive_buffer;
mod relay;
mod scheduler;
mod session;
mod statistics;
mod stream;
mod successor_probe;
mod throttling;
mod timers;

pub use address::{format_emulated_address, is_emulated_address, is_relay_url, validate_address};
pub use config::{CongestionControl, NetworkConfig, validate_rate};
pub use diagnosis::NetworkProblem;
pub use dial_policy::is_public_address;
pub use emulator::LinkConditions;
pub use error::{Incompatibility, NetworkError};
pub use message::{Incoming, MAX_MESSAGE_BYTES, PeerId, Priority, SendOrder};
pub use network::Network;
pub use relay::{Relay, RelayConfig};
pub use statistics::{LinkStatistics, Traffic};
pub use timers::Timer;
