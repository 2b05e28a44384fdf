//! Inference through the live cluster: scoring of known sequences, and generation.
//!
//! A node of stage 0 is the *gateway* of the requests that it accepts. It has the ledger pin one saved version for
//! each request, and sends chunks of tokens through one replica of each stage, all of which compute with that version
//! or refuse. The last stage returns samples or log-probabilities directly to the gateway. By default the same chunks
//! take two routes of different operators, and the gateway accepts only what both attest.

mod attestation;
mod charge_replication;
mod check_sample;
mod chunk_window;
mod compute;
mod draft_jobs;
mod draft_model;
mod drafter;
mod funding;
mod gateway;
mod known_tokens;
mod lanes;
mod lease;
mod pacing;
mod prefix_caches;
mod probe;
mod request;
mod router;
mod stored_charges;
mod stream;
mod suspects;
mod task;
mod trace;
mod unpaid_work;
mod verification;
mod version_check;
mod versions;
mod worker;

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use shapeshift_data::Dataset;

use self::charge_replication::PeerCharges;
pub(crate) use self::charge_replication::read_peer_charges;
use self::compute::{BatchOutput, WarmUpOutput};
use self::draft_jobs::DraftOutput;
pub use self::drafter::{DraftLimits, DraftTree};
use self::gateway::Gateway;
pub use self::gateway::PROGRESS_RESPONSE_INTERVAL;
pub(crate) use self::gateway::handle_final_charges;
pub use self::lanes::check_stages;
use self::probe::RemoteProbes;
pub(crate) use self::stored_charges::read_stored_charges;
pub use self::suspects::SUSPICION_DURATION;
use self::version_check::{CHECK_REQUEST_ID, VersionChecker};
use self::versions::HeldWeights;
use self::worker::Worker;
use crate::context::{Context, Environment};
use crate::inference::{ServingRequest, ServingResponse};
use crate::io::StoredContents;
use crate::ledger::serving::{FinalCharges, Lease};
use crate::ledger::{Ledger, MemberId};
use crate::message::{Message, ServingMessage, StreamId};
use crate::status::ServingStatus;
use crate::version::Version;

/// A node's inference roles. The gateway stays idle outside stage 0.
#[derive(Default)]
pub(crate) struct Serving {
    worker: Worker,
    gateway: Gateway,
    probes: RemoteProbes,
    peer_charges: PeerCharges,
    checker: VersionChecker,
}

impl Serving {
    pub fn new(contents: &StoredContents) -> Self {
        let mut serving = Self { peer_charges: PeerCharges::new(contents), ..Self::default() };
        serving.gateway.lease.stored_charges.load_charges(contents);
        serving
    }

    pub fn handle_request(&mut self, context: &mut Context, request_id: u64, request: ServingRequest) {
        if context.stage_index != 0 {
            return self.probes.handle_request(context, request_id, &request);
        }
        self.gateway.handle_request(context, request_id, request);
        self.advance_gateway(context);
    }

    pub fn handle_message(&mut self, context: &mut Context, sender: MemberId, message: ServingMessage) {
        let Some(sender_stage) = context.ledger.get_member_stage(sender) else { return };
        let is_from_previous_stage = sender_stage + 1 == context.stage_index;
        let is_from_last_stage = sender_stage + 1 == context.ledger.get_stage_count();
        let is_within_first_stage = sender_stage == 0 && context.stage_index == 0;
        match message {
            ServingMessage::TokenBatch(batch) if is_within_first_stage => {
                self.worker.handle_batch(context, sender, batch)
            }
            ServingMessage::Batch(batch) if is_from_previous_stage => self.worker.handle_batch(context, sender, batch),
            ServingMessage::Close(streams) if is_from_previous_stage || is_within_first_stage => {
                self.worker.handle_close(context, sender, streams)
            }
            ServingMessage::Suspend(streams) if is_from_previous_stage || is_within_first_stage => {
                self.worker.suspend_streams(context, sender, streams)
            }
            ServingMessage::Receipt { batch_numbers, refusals, load_microseconds, cache_percentage } => {
                let load = Duration::from_micros(load_microseconds.into());
                let router = if is_within_first_stage {
                    self.gateway.token_router.as_mut()
                } else {
                    Some(&mut self.worker.router)
                };
                if let Some(router) = router {
                    router.handle_receipt(context, sender, &batch_numbers, refusals, load, cache_percentage);
                }
            }
            ServingMessage::Targets { stream_number, targets } => {
                self.worker.handle_targets(context, StreamId { gateway: sender, number: stream_number }, targets);
            }
            ServingMessage::TargetsRequest { stream_number } if is_from_last_stage => {
                self.gateway.send_targets(context, sender, stream_number);
            }
            ServingMessage::Masks { stream_number, index, masks } => {
                self.worker.handle_masks(context, StreamId { gateway: sender, number: stream_number }, index, masks);
            }
            ServingMessage::MasksRequest { stream_number, index } if is_from_last_stage => {
                self.gateway.send_masks(context, sender, stream_number, index);
            }
            ServingMessage::Results { position, results } if is_from_last_stage => {
                results.into_iter().for_each(|result| self.gateway.handle_result(context, sender, position, result));
                self.advance_gateway(context);
            }
            ServingMessage::ProbeRequest { request_id } if context.stage_index == 0 => {
                self.gateway.handle_probe_request(context, sender, request_id);
                self.advance_gateway(context);
            }
            ServingMessage::ProbeResult { request_id, result } if sender_stage == 0 => {
                self.probes.handle_result(context, request_id, result);
            }
            ServingMessage::Charges(charges)
                if sender_stage == 0 && charges.gateway == sender && lease::fits_one_update(&charges.settlements) =>
            {
                self.peer_charges.add_charges(context, *charges)
            }
            ServingMessage::Trace(streams) if is_from_previous_stage || is_within_first_stage => {
                self.worker.trace_streams(context, sender, streams)
            }
            ServingMessage::TraceReport(streams) => self.gateway.handle_trace_report(context, sender, streams),
            ServingMessage::Rerouted { stream_number } => self.gateway.handle_reroute(context, sender, stream_number),
            ServingMessage::Failed { stream_number, failure, next_replica } => {
                self.checker.record_failure(failure, context.now);
                self.gateway.handle_reported_failure(context, (sender, next_replica), stream_number, failure);
                self.advance_gateway(context);
            }
            _ => context.reject_message(sender, format_args!("stage {sender_stage} may not send this serving message")),
        }
    }

    /// Must precede `handle_ledger_change` if the new ledger need not descend from the previous one.
    pub fn discard_history(&mut self, context: &mut Context) {
        self.worker.versions.discard_history();
        self.gateway.discard_history(context);
    }

    pub fn set_datasets(&mut self, datasets: Vec<Arc<Dataset>>) {
        self.checker.datasets = datasets;
    }

    pub fn handle_job_result(&mut self, context: &mut Context, output: Box<dyn Any>) {
        match output.downcast::<BatchOutput>() {
            Err(output) if output.is::<DraftOutput>() => {
                self.gateway.handle_draft(context, *output.downcast().expect("the type was checked"));
                self.advance_gateway(context);
            }
            Err(output) if output.is::<WarmUpOutput>() => self.worker.versions.is_warming_up = false,
            Ok(output) => self.worker.handle_job_result(context, *output),
            Err(output) => {
                let result = output.downcast().expect("every other job of serving reads a sample");
                if let Some(request) = self.checker.finish_read(*result) {
                    self.handle_request(context, CHECK_REQUEST_ID, request);
                }
            }
        }
    }

    /// Must run before the replica sees the change, while `find_weights` still returns the previous saved version.
    pub fn handle_ledger_change(
        &mut self,
        context: &mut Context,
        find_weights: impl Fn(Version) -> Option<HeldWeights>,
    ) {
        self.worker.update_states(context, find_weights);
        self.gateway.handle_ledger_change(context);
        self.advance_gateway(context);
    }

    pub fn handle_tick(&mut self, context: &mut Context, find_weights: impl Fn(Version) -> Option<HeldWeights>) {
        self.worker.update_states(context, find_weights);
        self.worker.handle_tick(context);
        self.probes.send_requests(context);
        self.peer_charges.handle_tick(context);
        if context.stage_index == 0 {
            self.gateway.handle_tick(context, &mut self.worker);
            self.checker.start_check(context, self.gateway.has_request(CHECK_REQUEST_ID));
            self.checker.report_lost_version(context, self.gateway.failed_position);
        }
        self.advance_gateway(context);
    }

    /// Returns the number of delivered answers that this node's `lease` has yet to settle.
    pub fn count_pending_charges(&self, lease: &Lease) -> usize {
        self.gateway.count_pending_charges(lease)
    }

    /// Records the answers that were delivered while the process exited, for `sign_final_charges`.
    pub fn handle_request_after_exit(&mut self, context: &mut Context, request_id: u64, request: ServingRequest) {
        if matches!(request, ServingRequest::Finish { .. } | ServingRequest::Complete { .. }) {
            self.gateway.handle_request(context, request_id, request);
        }
    }

    pub fn sign_final_charges(
        &self,
        ledger: &Ledger,
        environment: &Environment,
        incarnation: u64,
    ) -> Vec<FinalCharges> {
        self.gateway.sign_final_charges(ledger, environment, incarnation)
    }

    pub fn get_status(&self, ledger: &Ledger, environment: &Environment) -> ServingStatus {
        let (stream_count, cache_bytes) = self.worker.get_cache_usage();
        ServingStatus {
            pinned_versions: ledger.serving.get_pinned_versions(0).map(|version| version.position).collect(),
            validation: ledger.serving.validation.clone(),
            request_count: self.gateway.get_request_count(),
            has_unstored_charges: self.gateway.has_unstored_charges(environment),
            unreachable_stage_index: None,
            failover_count: self.gateway.failover_count,
            wrong_replicas: self.gateway.suspects.list_wrong_replicas(ledger),
            prefix_cache_count: self.gateway.prefix_caches.count_caches(),
            stream_count,
            cache_bytes,
        }
    }

    /// Returns why requests wait, once a third of `serving.progress_timeout` has passed.
    pub fn list_wait_reasons(&self, ledger: &Ledger, now: Instant) -> impl Iterator<Item = String> {
        let threshold = ledger.get_config().serving.progress_timeout / 3;
        let reasons =
            [self.worker.describe_slow_job(now, threshold), self.gateway.describe_stalled_request(now, threshold)];
        reasons.into_iter().flatten().chain(self.checker.describe_failure(now, threshold))
    }

    fn advance_gateway(&mut self, context: &mut Context) {
        if context.stage_index == 0 {
            if let Some(response) = self.gateway.check_response.take() {
                self.checker.finish_check(context, response);
            }
            let needs_check = self.checker.update_due_time(context, self.gateway.failed_position);
            if !needs_check && self.gateway.has_request(CHECK_REQUEST_ID) {
                self.gateway.handle_request(context, CHECK_REQUEST_ID, ServingRequest::Abort);
            }
            self.gateway.lease.defers_answers = self.checker.defers_answers(context.now);
            self.gateway.advance_requests(context, &mut self.worker);
        }
    }
}

fn send_message(context: &mut Context, recipient: MemberId, message: ServingMessage) {
    context.send(recipient, Message::Serving(message));
}

fn send_response(context: &mut Context, request_id: u64, response: ServingResponse) {
    context.environment.outbox.answer_request(request_id, response);
}
