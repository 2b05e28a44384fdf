//! How a member that has kept its ledger replaces its recorded invitation with the one that it was started with.

use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;

use super::role::take_timeout;
use crate::context::Context;
use crate::ledger::admission::{InvitationError, MachineClaim, Redemption};
use crate::message::AdmissionMessage;

const REQUEST_INTERVAL: Duration = Duration::from_secs(2);
/// One voter cannot end the requests, so a refusal only lengthens their interval.
const REFUSED_REQUEST_INTERVAL: Duration = Duration::from_secs(60);

pub(super) struct InvitationRenewal {
    redemption: Redemption,
    request_time: Option<Instant>,
    refusal: Option<InvitationError>,
}

impl InvitationRenewal {
    pub fn new(redemption: Redemption) -> Self {
        Self { redemption, request_time: None, refusal: None }
    }

    /// Returns the redemption once the ledger has recorded its terms, and until then asks a voter to record them.
    pub fn poll_redemption(&mut self, context: &mut Context) -> Option<&Redemption> {
        let ledger = context.ledger;
        // A first voter has no invitation to replace.
        ledger.admission.get_invitation(context.member_id)?;
        if ledger.admission.has_invitation(context.member_id, self.redemption.terms) {
            self.refusal = None;
            return Some(&self.redemption);
        }
        let interval = if self.refusal.is_some() { REFUSED_REQUEST_INTERVAL } else { REQUEST_INTERVAL };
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
        self.refusal = Some(error);
    }

    pub fn describe_refusal(&self) -> Option<String> {
        self.refusal.map(|error| {
            format!("this node keeps its earlier invitation, because a voter refuses its present one: {error}")
        })
    }
}
