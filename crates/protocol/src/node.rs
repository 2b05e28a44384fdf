//! The top of the state machine: one node, from its start to its exit.

use std::sync::Arc;
use std::time::Instant;

use shapeshift_model::StageState;

use crate::context::Environment;
use crate::encoding::DecodeError;
use crate::io::{Input, NodeOptions, Output, StoredContents};
use crate::ledger::{Ledger, read_stored_ledger};
use crate::participant::Participant;
use crate::status::Status;
use crate::version::Version;

/// Why a node cannot start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("the stored ledger is unreadable: {0}")]
    StoredLedger(#[from] DecodeError),
}

/// One node. It is deterministic: the same options, contents and inputs give the same outputs.
pub struct Node {
    environment: Environment,
    /// Present once a ledger names this node's identity.
    participant: Option<Participant>,
}

impl Node {
    pub fn new(options: NodeOptions, contents: StoredContents, now: Instant) -> Result<Self, StartError> {
        let mut environment = Environment::new(&options, now);
        let ledger = read_stored_ledger(&contents)?.or_else(|| options.genesis.map(Ledger::new));
        let participant = ledger.and_then(|ledger| Participant::new(&mut environment, ledger, contents));
        Ok(Self { environment, participant })
    }

    /// Handles one input. `now` never decreases. Afterwards the driver drains `poll_output`.
    pub fn handle(&mut self, now: Instant, input: Input) {
        self.environment.now = now;
        match input {
            Input::Links { peers, uplink_bytes_per_second } => {
                self.environment.set_links(peers);
                self.environment.uplink_bytes_per_second = uplink_bytes_per_second;
            }
            Input::AddressesChanged(addresses) => self.environment.addresses = addresses,
            input => self.dispatch_input(input),
        }
        while let Some(message) = self.environment.loopback.pop_front() {
            self.dispatch_input(Input::Message { peer: self.environment.public_key, message });
        }
    }

    fn dispatch_input(&mut self, input: Input) {
        if let Some(participant) = &mut self.participant {
            participant.handle(&mut self.environment, input);
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.environment.outputs.pop_front()
    }

    pub fn get_ledger(&self) -> Option<&Ledger> {
        self.participant.as_ref().map(Participant::get_ledger)
    }

    /// This node's copy of the version that the ledger names as saved.
    pub fn get_saved_state(&self) -> Option<(Version, Arc<StageState>)> {
        self.participant.as_ref()?.get_saved_state()
    }

    pub fn get_status(&self) -> Status {
        let status = self.participant.as_ref().map(|participant| participant.get_status(&self.environment));
        Status { rejected_message_count: self.environment.rejected_message_count, ..status.unwrap_or_default() }
    }
}
