//! Passes the roles' requests to this node's validator, and its decisions back.

use super::Participant;
use crate::context::Environment;
use crate::io::{ConsensusEvent, ConsensusRequest, SettledVoters};

impl Participant {
    pub(super) fn advance_consensus(&mut self, environment: &mut Environment) {
        while !self.has_exited {
            let requests = std::mem::take(&mut environment.outbox.consensus_requests);
            let Some(validator) = &mut self.validator else { return };
            let (ledger, mut events) = (self.process.feed.get_ledger(), Vec::new());
            for request in requests {
                match request {
                    ConsensusRequest::Propose { ledger_index, submissions } => {
                        validator.propose_entry(ledger_index, submissions)
                    }
                    ConsensusRequest::TransferLeadership(successor) => validator.transfer_role(environment, successor),
                    // The committee follows the ledger by itself.
                    ConsensusRequest::SurveyVoters(voters) => {
                        let is_live = |key: &_| ledger.find_member_id(key).is_some_and(|id| ledger.is_live(id));
                        let responders = voters.iter().copied().filter(is_live).collect();
                        events.push(ConsensusEvent::Voters(Some(SettledVoters { voters, responders })));
                    }
                    // These served Raft's restart rule and its forks.
                    ConsensusRequest::SetVoters { .. }
                    | ConsensusRequest::SetWitnessedIndex(_)
                    | ConsensusRequest::SetWitnessedTerm(_)
                    | ConsensusRequest::ConfirmWitnessQuorum
                    | ConsensusRequest::SetCandidacy(_)
                    | ConsensusRequest::DiscardLog => {}
                }
            }
            events.extend(validator.poll_events(environment));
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
