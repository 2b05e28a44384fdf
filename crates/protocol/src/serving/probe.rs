//! A node outside stage 0 cannot start a traversal, so it asks a gateway to run its probes.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;

use super::{send_message, send_response};
use crate::context::Context;
use crate::inference::{Scores, ServingError, ServingRequest, ServingResponse};
use crate::message::ServingMessage;

/// After this long without a result, another gateway is asked too.
const RETRY_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct RemoteProbes {
    /// When each probe was requested, by request number. Only the oldest is sent.
    start_times: BTreeMap<u64, Instant>,
    send_time: Option<Instant>,
}

impl RemoteProbes {
    pub fn handle_request(&mut self, context: &mut Context, request_id: u64, request: &ServingRequest) {
        if matches!(request, ServingRequest::Probe) {
            self.start_times.insert(request_id, context.now);
            return self.send_requests(context);
        }
        self.start_times.remove(&request_id);
        send_response(context, request_id, ServingResponse::Failed(ServingError::NotGateway));
    }

    pub fn handle_result(&mut self, context: &mut Context, wire_id: u64, result: Result<Scores, ServingError>) {
        let request_id = wire_id ^ context.incarnation;
        if self.start_times.remove(&request_id).is_some() {
            send_response(context, request_id, result.map_or_else(ServingResponse::Failed, ServingResponse::Scores));
            self.send_time = None;
        }
    }

    /// Sends or repeats the oldest probe, or ends it once a gateway would have reported its own timeout.
    pub fn send_requests(&mut self, context: &mut Context) {
        let Some((&request_id, &start_time)) = self.start_times.first_key_value() else { return };
        // The incarnation keeps a result for an earlier process from answering this one's probe.
        let wire_id = request_id ^ context.incarnation;
        let timeout = context.ledger.get_config().serving.progress_timeout.saturating_mul(2);
        if context.now - start_time > timeout {
            self.handle_result(context, wire_id, Err(ServingError::ProbeTimeout { timeout }));
        } else if self.send_time.is_none_or(|time| context.now - time >= RETRY_INTERVAL)
            && let Some(gateway) = context.ledger.get_available_replicas(0).choose(&mut context.environment.rng)
        {
            self.send_time = Some(context.now);
            send_message(context, gateway, ServingMessage::ProbeRequest { request_id: wire_id });
        }
    }
}
