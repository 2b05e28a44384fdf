//! The microbatches of one step on one replica.
//!
//! The replica keeps every tensor that it receives or produces until the step is saved. When the plan moves a
//! microbatch, its neighbors send those tensors to the new owner, which redoes that microbatch alone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bytes::Bytes;
use shapeshift_model::LossSum;
use shapeshift_model::compute::{
    BackwardJob, BackwardOutput, ForwardJob, ForwardOutput, GradientSumId, JobError, LossJob, PassInput, PrepareJob,
    StateId, TapeId,
};

use super::accumulation::{AccumulationBatch, AccumulationLimits, WeightTapeCount, has_weight_tape_memory};
use super::pass_weights::PassWeights;
use super::record::Payloads;
use super::reduction::SumMetadata;
use super::step::{StepJobOutput, StepScope};
use super::turnaround::{Turnaround, TurnaroundLink};
use crate::context::Context;
use crate::event::{Event, StepPhase};
use crate::io::{JobLane, JobPriority};
use crate::ledger::MemberId;
use crate::message::{ChecksumTrace, ResultItem, StepBody, TensorKind, VersionChecksums};

/// Bounds the size of one request.
const MAX_REQUESTED_TENSOR_COUNT: usize = 1024;

#[derive(Default)]
enum Progress {
    #[default]
    Waiting,
    Running,
    /// The forward pass is done. The tape and its byte count are dropped if memory is short.
    Taped(Option<(TapeId, usize)>),
    Accumulating,
    Summed,
    /// A local error, such as a lost device or a share that exceeds the memory. The next retry tries again.
    Failed,
}

struct ProducedTensor {
    bytes: Bytes,
    delivery: Option<(MemberId, Instant)>,
}

#[derive(Default)]
struct Microbatch {
    /// By `TensorKind`, with the sender.
    received: [Option<(MemberId, Bytes)>; 3],
    produced: [Option<ProducedTensor>; 3],
    /// Those of the tensors in `received`.
    checksums: [Option<VersionChecksums>; 3],
    progress: Progress,
    /// When the running pass was submitted.
    submission_time: Option<Instant>,
    loss: LossSum,
}

impl Microbatch {
    fn get_received(&self, kind: TensorKind) -> Option<Bytes> {
        self.received[kind as usize].as_ref().map(|(_, bytes)| bytes.clone())
    }

    /// Returns the checksums of this stage's output of `kind`, whose pass has finished.
    fn derive_checksums(&self, weights: Option<&PassWeights>, kind: TensorKind) -> VersionChecksums {
        let input = self.checksums[TensorKind::Activation as usize].unwrap_or_default();
        let output_gradient = self.checksums[TensorKind::Gradient as usize];
        match (kind, weights.map(|weights| weights.version.digest)) {
            (TensorKind::Activation, Some(digest)) => input.derive_activation(digest),
            (TensorKind::Gradient, Some(digest)) => input.derive_gradient(digest, output_gradient),
            _ => VersionChecksums::default(),
        }
    }

    fn is_in_sum(&self) -> bool {
        matches!(self.progress, Progress::Accumulating | Progress::Summed)
    }

    fn has_output(&self) -> bool {
        self.produced[TensorKind::Activation as usize].is_some()
    }

    fn set_produced(&mut self, kind: TensorKind, bytes: Option<Bytes>) {
        let slot = &mut self.produced[kind as usize];
        if slot.is_none() {
            *slot = bytes.map(|bytes| ProducedTensor { bytes, delivery: None });
        }
    }
}

pub(crate) enum PipelineJobOutput {
    /// A pass's result follows its microbatch's index.
    Forward(u32, Box<Result<ForwardOutput, JobError>>),
    Backward(u32, Box<Result<BackwardOutput, JobError>>),
    Accumulated {
        indices: Vec<u32>,
        sum: GradientSumId,
        result: Result<(), JobError>,
    },
}

#[derive(Default)]
pub(super) struct Pipeline {
    microbatches: BTreeMap<u32, Microbatch>,
    /// `None` once the update is known, so that repairs for the neighbors add nothing.
    sum: Option<GradientSumId>,
    limits: AccumulationLimits,
    tape_byte_count: usize,
    running_pass_count: usize,
    weight_tapes: WeightTapeCount,
    /// Microbatches whose backward pass waits for the release of a weight tape. Each index follows its order.
    postponed_indices: BTreeSet<(u32, u32)>,
    /// Microbatches whose forward pass has its input, by the recipient of its result. Each index follows its order.
    queued_indices: BTreeMap<MemberId, BTreeSet<(u32, u32)>>,
    next_batch: Option<AccumulationBatch>,
    turnaround: Turnaround,
    /// How many microbatches have passed each phase, by the phase's first event.
    phase_counts: BTreeMap<StepPhase, usize>,
    /// A received tensor was dropped, possibly after a result had been computed from it.
    has_dropped_input: bool,
}

impl Pipeline {
    pub fn new(context: &Context) -> Self {
        Self { sum: Some(GradientSumId::default()), limits: AccumulationLimits::new(context), ..Self::default() }
    }

    /// Packs the weights, and zeroes a small stage's sum, while the first input is still on the way.
    pub fn prepare_weights(&self, context: &mut Context, scope: &StepScope, state: &StateId) {
        if let Some(sum) = &self.sum
            && !scope.routes.owned_indices.is_empty()
        {
            let job = PrepareJob(self.limits.create_target(state, sum));
            scope.submit_job(context, JobLane::Pipeline, JobPriority::Deferred, job, |_| StepJobOutput::Prepared);
        }
    }

    /// Returns the received and the produced tensors, if the former are the inputs of the latter.
    pub fn list_tensors(&self, own_id: MemberId) -> Option<Payloads> {
        let mut tensors = Vec::new();
        for (&microbatch_index, batch) in &self.microbatches {
            for kind in TensorKind::ALL {
                let item = ResultItem::Tensor { kind, microbatch_index };
                tensors.extend(batch.received[kind as usize].clone().map(|(sender, bytes)| ((sender, item), bytes)));
                tensors.extend(
                    batch.produced[kind as usize].as_ref().map(|tensor| ((own_id, item), tensor.bytes.clone())),
                );
            }
        }
        (!self.has_dropped_input).then(|| Payloads::from_iter(tensors))
    }

    pub fn has_received(&self, kind: TensorKind, index: u32) -> bool {
        self.microbatches.get(&index).is_some_and(|batch| batch.received[kind as usize].is_some())
    }

    pub fn release_sum(&mut self) {
        self.sum = None;
    }

    /// The sum and its metadata, once it contains exactly the microbatches that this node owns.
    pub fn get_finished_sum(&self, scope: &StepScope) -> Option<(GradientSumId, SumMetadata)> {
        let (mut loss, mut checksum) = (LossSum::default(), 0_u32);
        for index in scope.routes.owned_indices.iter().rev() {
            let batch = self.microbatches.get(index).filter(|batch| matches!(batch.progress, Progress::Summed))?;
            loss += batch.loss;
            let weights = scope.weights.find_weights(*index);
            checksum = checksum.wrapping_add(batch.derive_checksums(weights, TensorKind::Gradient).total);
        }
        Some((self.sum.clone()?, SumMetadata { loss, checksum: Some(checksum) }))
    }

    /// Returns the fields of the trace that concern the passes.
    pub fn create_checksum_trace(&self, context: &Context, scope: &StepScope) -> ChecksumTrace {
        let (mut trace, kind) = (ChecksumTrace::default(), TensorKind::Gradient);
        let add_total = |sum: &mut u32, total| *sum = sum.wrapping_add(total);
        for (index, batch) in self.microbatches.iter().filter(|(index, _)| scope.routes.is_owned(**index)) {
            let total = batch.derive_checksums(scope.weights.find_weights(*index), kind).total;
            add_total(&mut trace.contribution, total);
            if let Some(recipient) = scope.routes.get_destination(context, kind, *index) {
                add_total(trace.sent_gradients.entry(recipient).or_default(), total);
            }
            if let Some(((sender, _), received)) =
                batch.received[kind as usize].as_ref().zip(batch.checksums[kind as usize])
            {
                add_total(trace.received_gradients.entry(*sender).or_default(), received.total);
                trace.mismatching_sender = trace.mismatching_sender.or((received.total != total).then_some(*sender));
            }
        }
        trace
    }

    fn reset_sum(&mut self, create_progress: fn() -> Progress) {
        self.sum = Some(GradientSumId::default());
        let batches = self.microbatches.values_mut().filter(|batch| batch.is_in_sum());
        batches.for_each(|batch| batch.progress = create_progress());
    }

    /// After a job on `sum` has failed, the next retry rebuilds the sum from the retained tensors.
    pub fn discard_lost_sum(&mut self, context: &mut Context, sum: &GradientSumId, error: &JobError) {
        if self.sum.as_ref() == Some(sum) {
            context.reject_message(context.member_id, error);
            self.reset_sum(|| Progress::Failed);
        }
    }

    /// Follows a change of the routes or of the parent version.
    pub fn advance_all(&mut self, context: &mut Context, scope: &StepScope) {
        let has_foreign_part =
            self.microbatches.iter().any(|(index, batch)| batch.is_in_sum() && !scope.routes.is_owned(*index));
        // A sum cannot be split, so it is rebuilt from the retained tensors when it loses a microbatch.
        if has_foreign_part && self.sum.is_some() {
            self.reset_sum(|| Progress::Waiting);
        }
        // A former recipient may never return its credit.
        self.queued_indices.clear();
        for index in &scope.routes.owned_indices {
            self.advance_microbatch(context, scope, *index);
        }
    }

    pub fn receive_tensor(
        &mut self,
        context: &mut Context,
        scope: &StepScope,
        sender: MemberId,
        kind: TensorKind,
        index: u32,
        (bytes, checksums): (Bytes, VersionChecksums),
    ) {
        let config = context.ledger.get_config();
        if index >= config.get_microbatch_count() || bytes.len() > config.get_max_tensor_bytes() {
            let byte_count = bytes.len();
            return context.report_invalid_tensor(
                sender,
                scope.tag.position.step,
                format_args!("microbatch {index} of {byte_count} bytes is out of range"),
            );
        }
        let batch = self.microbatches.entry(index).or_default();
        let slot = &mut batch.received[kind as usize];
        if slot.is_some() || scope.routes.exceeds_memory(context) {
            return;
        }
        (*slot, batch.checksums[kind as usize]) = (Some((sender, bytes)), Some(checksums));
        match kind {
            TensorKind::Activation => {
                self.turnaround.record_arrival(context.now);
                self.release_gradients(context, scope);
                self.record_phase(context, scope, StepPhase::FirstInputReceived, StepPhase::LastInputReceived)
            }
            TensorKind::Gradient => {
                self.record_phase(context, scope, StepPhase::FirstGradientReceived, StepPhase::LastGradientReceived)
            }
            TensorKind::Targets => {}
        }
        self.advance_microbatch(context, scope, index);
    }

    /// At the last stage, sends the finished gradients once they no longer compete with activations.
    pub fn release_gradients(&mut self, context: &mut Context, scope: &StepScope) {
        if self.turnaround.is_released() || context.stage_index + 1 < context.ledger.get_stage_count() {
            return;
        }
        let mut inputs = self.microbatches.values().map(|batch| &batch.received[TensorKind::Activation as usize]);
        let Some((sender, bytes)) = inputs.find_map(Option::as_ref) else { return };
        let get_transmission_time = |rate: u64| Duration::from_secs_f64(bytes.len() as f64 / rate.max(1) as f64);
        let link = TurnaroundLink {
            round_trip_time: context.get_round_trip_time(*sender),
            transmission_time: context.environment.uplink_bytes_per_second.map(get_transmission_time),
        };
        if self.turnaround.try_release(context.now, scope.routes.owned_indices.len(), &link) {
            scope.routes.owned_indices.iter().for_each(|index| self.advance_microbatch(context, scope, *index));
        }
    }

    fn record_phase(&mut self, context: &mut Context, scope: &StepScope, first: StepPhase, last: StepPhase) {
        let count = self.phase_counts.entry(first).or_default();
        *count += 1;
        for (phase, threshold) in [(first, 1), (last, scope.routes.owned_indices.len())] {
            if *count == threshold {
                context.emit_event(Event::StepPhase { position: scope.tag.position, phase });
            }
        }
    }

    /// Sends what the microbatch's present neighbors lack, and starts or queues its next pass if the inputs are here.
    pub fn advance_microbatch(&mut self, context: &mut Context, scope: &StepScope, index: u32) {
        if !scope.routes.is_owned(index) {
            return;
        }
        let is_last_stage = context.stage_index + 1 == context.ledger.get_stage_count();
        // In a partly stale run, the other stages would wait for the held gradients with idle links.
        let is_partly_stale = context.ledger.get_config().training.stale_microbatch_fraction.is_some();
        let may_send = !is_last_stage || is_partly_stale || self.turnaround.is_released();
        let (batch, weights) = (self.microbatches.entry(index).or_default(), scope.weights.find_weights(index));
        for kind in TensorKind::ALL.into_iter().filter(|_| may_send) {
            let (checksums, tensor) = (batch.derive_checksums(weights, kind), &mut batch.produced[kind as usize]);
            if let Some((tensor, destination)) = tensor.as_mut().zip(scope.routes.get_destination(context, kind, index))
                && tensor.delivery.is_none_or(|(recipient, _)| recipient != destination)
            {
                tensor.delivery = Some((destination, context.now));
                scope.send(
                    context,
                    destination,
                    StepBody::Tensor { kind, microbatch_index: index, checksums, bytes: tensor.bytes.clone() },
                );
            }
        }
        self.start_pass(context, scope, index, false);
    }

    /// Queues a forward pass for [`Self::start_forward_passes`] unless `has_credit`.
    fn start_pass(&mut self, context: &mut Context, scope: &StepScope, index: u32, has_credit: bool) {
        let is_last_stage = context.stage_index + 1 == context.ledger.get_stage_count();
        let (batch, weights) = (self.microbatches.entry(index).or_default(), scope.weights.find_weights(index));
        let gradient = batch.get_received(TensorKind::Gradient).filter(|_| batch.has_output());
        if !matches!((&batch.progress, &gradient), (Progress::Waiting, _) | (Progress::Taped(_), Some(_))) {
            return;
        }
        if gradient.is_none() && scope.routes.exceeds_memory(context) {
            batch.progress = Progress::Failed;
            return;
        }
        let activation = batch.get_received(TensorKind::Activation);
        let (step, corpus) = (scope.tag.position.step, scope.tokens.get(&index).map(|tokens| tokens.create_input()));
        let Some((input, state)) =
            corpus.or(activation.clone().map(PassInput::Activation)).zip(weights.map(|weights| weights.state.clone()))
        else {
            return;
        };
        let sequences = context.ledger.get_config().get_microbatch_sequences(step, index);
        let order = context.ledger.get_config().get_microbatch_order(index);
        let is_backward = is_last_stage || gradient.is_some();
        if is_backward && !has_weight_tape_memory(context) {
            self.postponed_indices.insert((order, index));
            return;
        }
        // A backward pass needs no credit, because it frees more memory than its result takes.
        if !is_backward
            && !has_credit
            && let Some(recipient) = scope.routes.get_destination(context, TensorKind::Activation, index)
        {
            self.queued_indices.entry(recipient).or_default().insert((order, index));
            return;
        }
        let (lane, priority) = (JobLane::Pipeline, JobPriority::CriticalPath);
        let build_output = move |result| StepJobOutput::Pipeline(PipelineJobOutput::Backward(index, Box::new(result)));
        if is_last_stage {
            let Some((activation, targets)) = activation.zip(batch.get_received(TensorKind::Targets)) else { return };
            scope.submit_job(context, lane, priority, LossJob { state, sequences, activation, targets }, build_output);
        } else if let Some(output_gradient) = gradient {
            let (tape, byte_count) = match &mut batch.progress {
                Progress::Taped(tape) => tape.take().unzip(),
                _ => (None, None),
            };
            self.tape_byte_count -= byte_count.unwrap_or(0);
            let job = BackwardJob { forward: ForwardJob { state, sequences, input }, tape, output_gradient };
            scope.submit_job(context, lane, priority, job, build_output);
        } else {
            scope.submit_job(context, lane, priority, ForwardJob { state, sequences, input }, move |result| {
                StepJobOutput::Pipeline(PipelineJobOutput::Forward(index, Box::new(result)))
            });
        }
        (batch.progress, batch.submission_time) = (Progress::Running, Some(context.now));
        self.running_pass_count += 1;
        self.weight_tapes.add_tapes(context, usize::from(is_backward));
    }

    /// Starts the queued forward passes that have send credit, in the order of their microbatches. Returns whether none
    /// remains.
    pub fn start_forward_passes(&mut self, context: &mut Context, scope: &StepScope) -> bool {
        loop {
            self.queued_indices.retain(|_, indices| !indices.is_empty());
            let candidates = self.queued_indices.iter().filter_map(|(id, indices)| Some((*indices.first()?, *id)));
            let Some(((_, index), recipient)) =
                candidates.filter(|(_, id)| context.has_activation_credit(*id, self.running_pass_count)).min()
            else {
                return self.queued_indices.is_empty();
            };
            self.queued_indices.entry(recipient).or_default().pop_first();
            self.start_pass(context, scope, index, true);
        }
    }

    /// Starts the postponed backward passes for which there is memory now.
    pub fn resume_backward_passes(&mut self, context: &mut Context, scope: &StepScope) {
        while !self.postponed_indices.is_empty() && has_weight_tape_memory(context) {
            self.postponed_indices
                .pop_first()
                .into_iter()
                .for_each(|(_, index)| self.advance_microbatch(context, scope, index));
        }
    }

    pub fn handle_job_output(&mut self, context: &mut Context, scope: &StepScope, output: PipelineJobOutput) {
        match output {
            PipelineJobOutput::Forward(index, result) => {
                let result = result.map(|result| self.finish_forward(context, scope, index, result));
                self.finish_pass(context, scope, index, result);
            }
            PipelineJobOutput::Backward(index, result) => {
                self.weight_tapes.release_tapes(1);
                let result = result.map(|result| self.finish_backward(context, scope, index, result));
                self.finish_pass(context, scope, index, result);
            }
            PipelineJobOutput::Accumulated { indices, sum, result } => {
                result.unwrap_or_else(|error| self.discard_lost_sum(context, &sum, &error));
                self.weight_tapes.release_tapes(indices.len());
                for index in indices.into_iter().filter(|_| self.sum.as_ref() == Some(&sum)) {
                    self.microbatches.entry(index).or_default().progress = Progress::Summed;
                }
            }
        }
        // A deferred job could not start before the running passes end anyway.
        let min_length = if self.running_pass_count == 0 { 0 } else { self.limits.max_batch_length };
        if let Some(batch) = self.next_batch.take_if(|batch| batch.tapes.len() >= min_length) {
            // At the limit, the next backward pass waits for this job to release its weight tapes.
            let has_memory = has_weight_tape_memory(context);
            let priority = if has_memory { JobPriority::Deferred } else { JobPriority::CriticalPath };
            batch.submit_job(context, scope, priority);
        }
    }

    fn finish_pass(&mut self, context: &mut Context, scope: &StepScope, index: u32, result: Result<(), JobError>) {
        self.running_pass_count -= 1;
        if let Some(time) = self.microbatches.get_mut(&index).and_then(|batch| batch.submission_time.take()) {
            context.environment.pass_delays.record_pass(time, context.now);
        }
        if let Err(error) = result {
            self.handle_pass_error(context, scope, index, &error);
        }
        self.advance_microbatch(context, scope, index);
    }

    fn finish_forward(&mut self, context: &mut Context, scope: &StepScope, index: u32, result: ForwardOutput) {
        let batch = self.microbatches.entry(index).or_default();
        batch.set_produced(TensorKind::Activation, Some(result.activation));
        batch.set_produced(TensorKind::Targets, result.targets);
        let byte_count = self.tape_byte_count + result.tape_byte_count;
        let has_memory = byte_count <= context.environment.memory_limits.tape_byte_count;
        batch.progress = Progress::Taped(has_memory.then_some((result.tape, result.tape_byte_count)));
        if has_memory {
            self.tape_byte_count = byte_count;
        }
        self.record_phase(context, scope, StepPhase::FirstForwardDone, StepPhase::LastForwardDone);
    }

    fn finish_backward(&mut self, context: &mut Context, scope: &StepScope, index: u32, result: BackwardOutput) {
        let batch = self.microbatches.entry(index).or_default();
        batch.set_produced(TensorKind::Gradient, result.gradient);
        batch.loss = result.loss;
        batch.progress = match (&self.sum, scope.weights.find_weights(index)) {
            (None, _) => Progress::Summed,
            (Some(sum), Some(PassWeights { state, .. })) if scope.routes.is_owned(index) => {
                if let Some(batch) = self.next_batch.take_if(|batch| batch.target.sum != *sum) {
                    self.weight_tapes.release_tapes(batch.tapes.len());
                }
                let create_batch =
                    || AccumulationBatch { target: self.limits.create_target(state, sum), tapes: Vec::new() };
                self.next_batch.get_or_insert_with(create_batch).tapes.push((index, result.weight_tape));
                self.weight_tapes.add_tapes(context, 1);
                Progress::Accumulating
            }
            (Some(_), _) => Progress::Waiting,
        };
        self.record_phase(context, scope, StepPhase::FirstBackwardDone, StepPhase::LastBackwardDone);
    }

    /// Drops an invalid tensor, so that it is requested again.
    fn handle_pass_error(&mut self, context: &mut Context, scope: &StepScope, index: u32, error: &JobError) {
        let batch = self.microbatches.entry(index).or_default();
        let invalid_tensor = match error {
            JobError::InvalidTensor(kind, _) => {
                self.has_dropped_input = true;
                batch.received[*kind as usize].take()
            }
            _ => None,
        };
        batch.progress = if invalid_tensor.is_some() { Progress::Waiting } else { Progress::Failed };
        match invalid_tensor {
            Some((sender, _)) => context.report_invalid_tensor(sender, scope.tag.position.step, error),
            None => context.reject_message(context.member_id, error),
        }
    }

    /// Asks the present owners in the neighboring stages for the tensors that this node is waiting for.
    pub fn request_missing_tensors(&mut self, context: &mut Context, scope: &StepScope) {
        if scope.routes.exceeds_memory(context) {
            return;
        }
        let mut requests = BTreeMap::<(MemberId, TensorKind), Vec<u32>>::new();
        for &index in &scope.routes.owned_indices {
            let batch = self.microbatches.entry(index).or_default();
            let is_missing = |kind: &TensorKind| {
                batch.received[*kind as usize].is_none() && (*kind != TensorKind::Gradient || batch.has_output())
            };
            for kind in TensorKind::ALL.into_iter().filter(is_missing) {
                if let Some(source) = scope.routes.get_source(context, kind, index) {
                    requests.entry((source, kind)).or_default().push(index);
                }
            }
            if matches!(batch.progress, Progress::Failed) {
                batch.progress = Progress::Waiting;
                self.advance_microbatch(context, scope, index);
            }
        }
        for ((source, kind), mut microbatch_indices) in requests {
            microbatch_indices.truncate(MAX_REQUESTED_TENSOR_COUNT);
            scope.send(context, source, StepBody::TensorRequest { kind, microbatch_indices });
        }
    }

    /// Sends again what was sent to `requester` and cannot still be in transit.
    pub fn resend_tensors(
        &mut self,
        context: &mut Context,
        scope: &StepScope,
        requester: MemberId,
        kind: TensorKind,
        indices: &[u32],
    ) {
        for &index in indices.iter().take(MAX_REQUESTED_TENSOR_COUNT) {
            if let Some(tensor) =
                self.microbatches.get_mut(&index).and_then(|batch| batch.produced[kind as usize].as_mut())
                && tensor.delivery.is_some_and(|(recipient, time)| {
                    recipient == requester && context.is_delivery_overdue(recipient, time)
                })
            {
                tensor.delivery = None;
                self.advance_microbatch(context, scope, index);
            }
        }
    }
}
