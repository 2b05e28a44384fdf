//! Passes the roles' requests to this node's validator, and its decisions back.

use super::Participant;
use crate::context::Environment;
use crate::validator::Formation;

impl Participant {
    pub fn set_formation(&mut self, formation: Formation) {
        self.validator.formation = formation;
    }

    pub(super) fn advance_consensus(&mut self, environment: &mut Environment) {
        while !self.has_exited {
            let is_stopped =
                self.fork.is_some() || self.recovery.is_generation_suspended(self.get_ledger(), environment.now);
            match self.validator.poll_events(environment, &self.process.feed, is_stopped, self.is_registered) {
                Ok(events) if events.is_empty() => return,
                Ok(events) => events.into_iter().for_each(|event| self.handle_consensus_event(environment, event)),
                Err(reason) => self.request_exit(environment, reason),
            }
        }
    }
}
