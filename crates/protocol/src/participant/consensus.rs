//! Passes the roles' requests to this node's validator, and its decisions back.

use super::Participant;
use crate::context::Environment;
use crate::io::ConsensusRequest;

impl Participant {
    pub(super) fn advance_consensus(&mut self, environment: &mut Environment) {
        while !self.has_exited {
            let requests = std::mem::take(&mut environment.outbox.consensus_requests);
            let Some(validator) = &mut self.validator else { return };
            for request in requests {
                match request {
                    ConsensusRequest::Propose { ledger_index, submissions } => {
                        validator.propose_entry(ledger_index, submissions)
                    }
                    ConsensusRequest::TransferLeadership(successor) => validator.transfer_role(environment, successor),
                }
            }
            let events = validator.poll_events(environment);
            // The other stages relay entries with a voter's endorsement, so they still take them from the feed.
            if events.is_empty() || self.process.stage_index != 0 {
                return;
            }
            for event in events {
                if !self.has_exited {
                    self.handle_consensus_event(environment, event);
                }
            }
        }
    }
}
