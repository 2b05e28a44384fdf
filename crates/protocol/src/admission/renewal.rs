//! How a member that has kept its ledger replaces its recorded invitation with the one that it was started with.

use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;

use super::intake::check_redemption;
use super::role::take_timeout;
use crate::context::Context;
use crate::ledger::admission::{InvitationError, MachineClaim, Redemption};
use crate::message::AdmissionMessage;

const REQUEST_INTERVAL: Duration = Duration::from_secs(2);
/// One voter cannot end the requests, so a final answer only lengthens their interval.
const ANSWERED_REQUEST_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct InvitationRenewal {
    redemption: Redemption,
    request_time: Option<Instant>,
    refusal: Option<InvitationError>,
    has_final_answer: bool,
}

impl InvitationRenewal {
    pub fn new(redemption: Redemption) -> Self {
        Self { redemption, request_time: None, refusal: None, has_final_answer: false }
    }

    /// Returns the redemption once the ledger has recorded its terms, and until then asks a voter to record them.
    pub fn poll_redemption(&mut self, context: &mut Context) -> Option<&Redemption> {
        let ledger = context.ledger;
        // A first voter has no invitation to replace.
        if ledger.admission.get_invitation(context.member_id)? == self.redemption.terms {
            (self.refusal, self.has_final_answer) = (None, false);
            return Some(&self.redemption);
        }
        let interval = if self.has_final_answer { ANSWERED_REQUEST_INTERVAL } else { REQUEST_INTERVAL };
        if take_timeout(&mut self.request_time, context.now, interval)
            && let Some(voter) = ledger.get_voter_ids().choose(&mut context.environment.rng)
        {
            let (redemption, addresses) = (Box::new(self.redemption.clone()), context.environment.addresses.clone());
            let request = AdmissionMessage::JoinRequest { redemption, addresses, claim: MachineClaim::default() };
            context.send(voter, request.into());
        }
        None
    }

    pub fn record_refusal(&mut self, error: InvitationError) {
        (self.refusal, self.has_final_answer) = (Some(error), true);
    }

    /// Records that a voter admits this node without proposing the terms. That is a refusal if the node presents `in_use`
    /// instead of them.
    pub fn record_assignment(&mut self, context: &Context, in_use: Option<&Redemption>) {
        let error = check_redemption(context, context.environment.public_key, &self.redemption).err();
        (self.refusal, self.has_final_answer) = (error.filter(|_| in_use != Some(&self.redemption)), error.is_some());
    }

    pub fn describe_refusal(&self) -> Option<String> {
        self.refusal.map(|error| {
            format!("this node keeps its earlier invitation, because a voter refuses its present one: {error}")
        })
    }
}
