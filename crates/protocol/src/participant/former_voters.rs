//! How a recovered run finds a history that the voters which it has given up have continued.
//!
//! The two sides of a partition evict each other, so no other message crosses it once it has healed. The other side has
//! either the previous generation, which must end, or a recovery of its own, which is a fork.

use std::time::Duration;

use super::Participant;
use crate::context::Environment;
use crate::message::{AdmissionMessage, FeedMessage, Message};

const REQUEST_INTERVAL: Duration = Duration::from_secs(5);

impl Participant {
    /// Makes the coordinator ask those voters for their generation and their lineage.
    pub(super) fn poll_former_voters(&mut self, environment: &mut Environment) {
        let context = &mut self.process.get_context(environment);
        if self.coordinator.is_none() || context.now - self.former_voter_request_time < REQUEST_INTERVAL {
            return;
        }
        self.former_voter_request_time = context.now;
        for member_id in context.ledger.list_abandoned_voters() {
            context.send(member_id, AdmissionMessage::LedgerIndexRequest.into());
            context.send(member_id, Message::Feed(FeedMessage::LineageRequest));
        }
    }
}
