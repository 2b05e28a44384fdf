//! The steps that a replica has open, and the messages that are ahead of its ledger.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use shapeshift_data::Dataset;

use super::checked_message::{Verdict, check_message};
use super::corpus::Datasets;
use super::pipeline::PipelineJobOutput;
use super::stale_weights::StaleWeights;
use super::step::{StepJobOutput, StepJobResult, StepWork, get_parent_position};
use super::token_reader::{ReadOutput, TokenReader};
use super::verification::Verifier;
use crate::context::Context;
use crate::ledger::{Ledger, MemberId};
use crate::message::{
    AwaitedResult, ChecksumTrace, MissingInput, PassLag, StepKey, StepMessage, StepTag, VerificationMessage,
};
use crate::planning::{PassKind, SpeedEstimate};
use crate::replica::chain::Chain;
use crate::version::{Digest, Position, Version};

const MAX_DEFERRED_BYTES: usize = 64 << 20;
const MAX_DEFERRED_COUNT: usize = 4096;
/// A message is rejected if the ledger that it claims does not arrive in this time.
const DEFERRAL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(in crate::replica) struct Trainer {
    datasets: Datasets,
    token_reader: TokenReader,
    steps: BTreeMap<u64, StepWork>,
    next_work_id: u64,
    deferred_messages: VecDeque<(Instant, MemberId, StepMessage)>,
    deferred_byte_count: usize,
    successor_waiters: Vec<(MemberId, Version)>,
    pub speed: SpeedEstimate,
    pub pass_lag: Option<PassLag>,
    pub verifier: Verifier,
}

impl Trainer {
    /// Replaces the datasets that this node can read.
    pub fn set_datasets(&mut self, datasets: BTreeMap<Digest, Arc<Dataset>>) {
        self.datasets = Arc::new(datasets);
    }

    /// Returns the datasets, if they include all that the unsaved steps need.
    pub fn get_datasets(&self, ledger: &Ledger) -> Option<&Datasets> {
        ledger.get_mixture().list_digests().all(|digest| self.datasets.contains_key(&digest)).then_some(&self.datasets)
    }

    pub fn get_last_shard_time(&self) -> Option<Instant> {
        self.steps.values().next()?.last_shard_time
    }

    pub fn receives_broadcast(&self, step: u64) -> bool {
        self.steps.get(&step).is_some_and(StepWork::receives_broadcast)
    }

    /// Counts the finished passes of the oldest unsaved step, if that is a long one.
    pub fn count_passes(&self, context: &Context) -> Option<crate::message::PassCounts> {
        let step = context.ledger.get_saved_step() + 1;
        self.steps.get(&step)?.progress.count_passes(step, context.now)
    }

    pub fn is_advancing(&self, now: Instant) -> bool {
        self.steps.values().any(|work| work.progress.is_advancing(now))
    }

    pub fn find_awaited_result(&self, context: &Context) -> Option<AwaitedResult> {
        let step = context.ledger.get_saved_step() + 1;
        let work = self.steps.get(&step).filter(|work| work.progress.is_waiting(context.now))?;
        let (input, sender) = work.find_awaited_input(context)?;
        let (phase_index, is_stalled) = (input.get_phase_index(context), work.progress.is_stalled(context.now));
        Some(AwaitedResult { step, phase_index, sender, is_stalled })
    }

    pub fn create_checksum_trace(&self, context: &Context, key: StepKey) -> Option<ChecksumTrace> {
        let work = self.steps.get(&key.step).filter(|work| work.scope.tag.attempt == key.attempt)?;
        Some(work.create_checksum_trace(context))
    }

    /// Members that asked for an update which the chain now has, each with the update's parent.
    pub fn take_successor_waiters(&mut self) -> Vec<(MemberId, Version)> {
        std::mem::take(&mut self.successor_waiters)
    }

    /// Closes the steps that the ledger has saved or invalidated, and opens those whose weights the chain has.
    pub fn update_open_steps(&mut self, context: &mut Context, chain: &mut Chain) {
        let ledger = context.ledger;
        let saved_step = ledger.get_saved_step();
        let is_open = |step: &u64, work: &StepWork| {
            let StepTag { position, attempt } = work.scope.tag;
            if *step <= saved_step {
                // Only a replica that is just behind still completes the step from the broadcast.
                return ledger.has_settings_of(*step)
                    && chain.get_tip_version().is_some_and(|tip| tip.position.step < *step && *step + 1 >= saved_step);
            }
            let fresh_version = work.scope.weights.fresh.as_ref().map(|weights| weights.version);
            let parent = work.scope.parent.as_ref().map(|(version, _)| *version).or(fresh_version);
            let has_parent = parent.is_none_or(|parent| chain.find(parent).is_some());
            let is_contradicted = work.stale_weights.as_ref().is_some_and(|weights| weights.is_contradicted(chain));
            has_parent
                && !is_contradicted
                && attempt == ledger.attempt
                && ledger.get_step_epoch(*step) == Some(position.epoch)
        };
        self.steps
            .extract_if(.., |step, work| !is_open(step, work))
            .for_each(|(_, work)| self.verifier.close_step(context, work));
        if let Some(tip) = chain.get_tip_version().filter(|_| chain.is_anchored(context)) {
            for step in ledger.get_open_steps() {
                let source_step = ledger.get_stale_source(context.stage_index, step).map_or(step - 1, |it| it.step);
                let get_position = |step| ledger.get_step_epoch(step).map(|epoch| Position { step, epoch });
                let has_weights = get_position(source_step + 1).map(get_parent_position) <= Some(tip.position);
                if let Some(position) = get_position(step).filter(|_| has_weights) {
                    self.open_step(StepTag { position, attempt: ledger.attempt }, context);
                }
            }
        }
        for step in self.steps.keys().copied().collect::<Vec<_>>() {
            self.advance_step(context, chain, step);
        }
        self.resume_forward_passes(context);
        self.request_tokens(context, chain);
        self.verifier.check_early_evidence(context, &self.steps);
    }

    fn request_tokens(&mut self, context: &mut Context, chain: &Chain) {
        let datasets = self.get_datasets(context.ledger).filter(|_| context.stage_index == 0).cloned();
        self.token_reader.request_tokens(context, chain, &self.steps, datasets.as_ref());
    }

    pub fn handle_tokens(&mut self, context: &mut Context, chain: &Chain, output: ReadOutput, duration: Duration) {
        let microbatches = self.token_reader.finish_read(context.now, output);
        let duration = duration / microbatches.len().max(1) as u32;
        for (target, tokens) in microbatches {
            if let Some(work) = self.steps.get_mut(&target.step).filter(|it| Some(it.scope.work_id) == target.work_id) {
                self.speed.record_read_duration(duration);
                work.add_tokens(context, target.microbatch_index, tokens);
            }
        }
        self.resume_forward_passes(context);
        self.request_tokens(context, chain);
    }

    pub fn describe_data_wait(&self) -> Option<String> {
        self.token_reader.describe_wait()
    }

    fn open_step(&mut self, tag: StepTag, context: &Context) -> &mut StepWork {
        self.steps.entry(tag.position.step).or_insert_with(|| {
            self.next_work_id += 1;
            StepWork::new(self.next_work_id, tag, context)
        })
    }

    /// Whether this replica can have the weights of the open steps. One that has restored or downloaded the saved version
    /// lacks the sources of their stale weights, and reports that, so that the other replicas get its microbatches.
    pub fn has_step_weights(&self, context: &Context, chain: &Chain) -> bool {
        let mut open_steps = self.steps.range(context.ledger.get_open_steps()).filter(|_| chain.is_anchored(context));
        !open_steps.any(|(_, work)| {
            let is_impossible = |weights: &StaleWeights| weights.lacks_saved_inputs(context, chain);
            !work.scope.routes.owned_indices.is_empty() && work.stale_weights.as_ref().is_some_and(is_impossible)
        })
    }

    /// Returns what keeps this replica from training, although it can vote, rotate and serve.
    pub fn find_missing_input(&self, context: &Context) -> Option<MissingInput> {
        let lacks_data = self.get_datasets(context.ledger).is_none() || self.token_reader.is_overdue();
        if !context.ledger.is_training() {
            None
        } else if context.environment.memory_limits.microbatch_token_count == 0 {
            Some(MissingInput::Memory)
        } else {
            (context.stage_index == 0 && lacks_data).then_some(MissingInput::Data)
        }
    }

    fn advance_step(&mut self, context: &mut Context, chain: &mut Chain, step: u64) {
        let datasets = self.get_datasets(context.ledger).cloned();
        let Some(work) = self.steps.get_mut(&step) else { return };
        let position = work.scope.tag.position;
        let find_held = |position| chain.iter().find(|held| held.version.position == position);
        let parent = find_held(get_parent_position(position)).filter(|_| chain.is_anchored(context));
        let parent = parent.map(|held| (held.version, held.state.clone()));
        if let Some((version, _)) =
            parent.as_ref().filter(|_| find_held(position).is_some() && context.has_memory_for_update(step))
        {
            work.release_reduction(context);
            let waiters = std::mem::take(&mut work.successor_waiters).into_keys();
            self.successor_waiters.extend(waiters.filter(|id| *id != context.member_id).map(|id| (id, *version)));
        }
        // A replica without work runs no passes, but saves may need its vote for the update that it receives.
        let can_follow = context.has_memory_for_passes() || !context.ledger.is_available(context.member_id);
        if step > context.ledger.get_saved_step() && can_follow {
            work.follow_ledger(context, parent, datasets.as_ref());
            if let Some(weights) = work.stale_weights.as_mut().filter(|_| chain.is_anchored(context))
                && let Some(state) = weights.acquire_state(context, &work.scope, chain)
            {
                work.start_stale_passes(context, state);
            }
        }
        work.apply_finished_update(context, chain);
    }

    pub fn handle_message(&mut self, context: &mut Context, chain: &mut Chain, sender: MemberId, message: StepMessage) {
        self.handle_message_since(context, chain, context.now, sender, message);
    }

    pub fn handle_verification_message(
        &mut self,
        context: &mut Context,
        sender: MemberId,
        message: VerificationMessage,
    ) {
        self.verifier.handle_message(context, &self.steps, sender, message);
    }

    /// Checks the deferred messages against a newer ledger.
    pub fn retry_deferred_messages(&mut self, context: &mut Context, chain: &mut Chain) {
        self.deferred_byte_count = 0;
        for (arrival_time, sender, message) in std::mem::take(&mut self.deferred_messages) {
            self.handle_message_since(context, chain, arrival_time, sender, message);
        }
    }

    fn handle_message_since(
        &mut self,
        context: &mut Context,
        chain: &mut Chain,
        arrival_time: Instant,
        sender: MemberId,
        message: StepMessage,
    ) {
        let step = message.tag.position.step;
        let open_tag = self.steps.get(&step).map(|work| work.scope.tag);
        let verdict = check_message(context, sender, message, open_tag);
        if let (Verdict::Accept(message), None) = (&verdict, open_tag) {
            self.open_step(message.get_tag(), context);
            self.advance_step(context, chain, step);
        }
        match verdict.check_route(context, self.steps.get(&step).map(|work| &work.scope.routes)) {
            Verdict::Accept(message) => {
                if let Some(work) = self.steps.get_mut(&step).filter(|work| work.scope.tag == message.get_tag()) {
                    self.verifier.sample_message(context, work, message.get_parts());
                    work.handle_message(context, message);
                    work.apply_finished_update(context, chain);
                }
            }
            Verdict::Defer(message) => {
                let byte_count = self.deferred_byte_count + message.get_payload().map_or(0, Bytes::len);
                if self.deferred_byte_count < MAX_DEFERRED_BYTES && self.deferred_messages.len() < MAX_DEFERRED_COUNT {
                    self.deferred_byte_count = byte_count;
                    self.deferred_messages.push_back((arrival_time, sender, message));
                }
            }
            Verdict::Discard => {}
            Verdict::Reject(mismatch) => context.reject_message(sender, mismatch),
        }
        self.resume_forward_passes(context);
    }

    pub fn handle_job_result(
        &mut self,
        context: &mut Context,
        chain: &mut Chain,
        result: StepJobResult,
        duration: Duration,
    ) {
        if let StepJobOutput::Pipeline(output) = &result.output {
            let (kind, microbatch_count) = match output {
                PipelineJobOutput::Forward(..) => (PassKind::Forward, 1),
                PipelineJobOutput::Backward(..) => (PassKind::Backward, 1),
                PipelineJobOutput::Accumulated { indices, .. } => (PassKind::Accumulation, indices.len() as u32),
            };
            for _ in 0..microbatch_count {
                self.speed.record_duration(context.now, kind, duration / microbatch_count);
            }
        }
        if let Some(work) = self.steps.values_mut().find(|work| work.scope.work_id == result.work_id) {
            let has_new_shard = matches!(result.output, StepJobOutput::Verified(_));
            work.handle_job_output(context, result.output);
            self.pass_lag = work.progress.take_lag().or(self.pass_lag);
            if has_new_shard {
                work.apply_finished_update(context, chain);
            }
        }
        self.resume_backward_passes(context);
        self.resume_forward_passes(context);
    }

    /// Gives the memory for weight tapes to the oldest step first.
    fn resume_backward_passes(&mut self, context: &mut Context) {
        self.steps.values_mut().for_each(|work| work.resume_backward_passes(context));
    }

    /// Starts the forward passes of a step only while none of an older step waits for send credit. Its activations would
    /// take that credit, and a share of the recipients' downlinks (`journal/fresh-cycle.md`).
    pub fn resume_forward_passes(&mut self, context: &mut Context) {
        for (_, work) in self.steps.range_mut(context.ledger.get_saved_step() + 1..) {
            if !work.start_forward_passes(context) {
                return;
            }
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        self.verifier.handle_tick(context, &self.steps);
        let now = context.now;
        while let Some((_, sender, message)) = self
            .deferred_messages
            .pop_front_if(|(time, ..)| now - *time > DEFERRAL_TIMEOUT + context.environment.timeout_margin)
        {
            self.deferred_byte_count -= message.get_payload().map_or(0, Bytes::len);
            let (tag, index) = (message.tag, message.ledger_index);
            context.reject_message(sender, format_args!("ledger entry {index}, which {tag:?} needs, has not arrived"));
        }
        let unsaved_steps = self.steps.range_mut(context.ledger.get_saved_step() + 1..);
        unsaved_steps.for_each(|(_, work)| work.handle_tick(context));
        self.resume_backward_passes(context);
        self.resume_forward_passes(context);
    }
}
