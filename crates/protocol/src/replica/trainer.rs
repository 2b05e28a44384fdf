//! The steps that a replica has open, and the messages that are ahead of its ledger.

use std::collections::{BTreeMap, VecDeque};
use std::iter::successors;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use shapeshift_data::Dataset;

use super::chain::Chain;
use super::checked_message::{Verdict, check_message};
use super::pipeline::PipelineJobOutput;
use super::step::{StepJobOutput, StepJobResult, StepWork, get_parent_position};
use crate::context::Context;
use crate::ledger::{MemberId, Transition};
use crate::message::{StepMessage, StepTag};
use crate::planning::{PassKind, SpeedEstimate};
use crate::version::{Position, Version};

const MAX_DEFERRED_BYTES: usize = 64 << 20;
const MAX_DEFERRED_COUNT: usize = 4096;
/// A message is rejected if the ledger that it claims does not arrive in this time.
const DEFERRAL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Trainer {
    pub dataset: Option<Arc<Dataset>>,
    steps: BTreeMap<u64, StepWork>,
    next_work_id: u64,
    deferred_messages: VecDeque<(Instant, MemberId, StepMessage)>,
    deferred_byte_count: usize,
    successor_waiters: Vec<(MemberId, Version)>,
    /// The time from the last finished step's start to its update.
    step_latency: Option<Duration>,
    pub speed: SpeedEstimate,
}

impl Trainer {
    pub fn get_last_shard_time(&self) -> Option<Instant> {
        self.steps.values().next()?.last_shard_time
    }

    /// Members that asked for an update which the chain now has, each with the update's parent.
    pub fn take_successor_waiters(&mut self) -> Vec<(MemberId, Version)> {
        std::mem::take(&mut self.successor_waiters)
    }

    /// Closes the steps that the ledger has saved or invalidated, and opens those whose weights the chain has.
    pub fn update_open_steps(&mut self, context: &mut Context, chain: &mut Chain) {
        let ledger = context.ledger;
        let saved_step = ledger.get_saved_step();
        let max_step = saved_step + ledger.get_config().training.max_unsaved_steps;
        let is_open = |step: &u64, work: &StepWork| {
            let StepTag { position, attempt } = work.scope.tag;
            if *step <= saved_step {
                // Only a replica that is just behind still completes the step from the broadcast.
                return chain.get_tip_version().is_some_and(|tip| tip.position.step < *step && *step + 1 >= saved_step);
            }
            let has_parent = work.scope.parent.as_ref().is_none_or(|(parent, _)| chain.find(*parent).is_some());
            has_parent && attempt == ledger.attempt && ledger.get_step_epoch(*step) == Some(position.epoch)
        };
        self.steps.extract_if(.., |step, work| !is_open(step, work)).for_each(|closed| context.free_buffers(closed));
        if chain.is_anchored(context) {
            for held in chain.iter() {
                // A fold ends the sequence, so no step runs on the weights of another epoch.
                let get_next = |position: &Position| match ledger.get_transition(Some(*position)) {
                    Some(Transition::Update(next)) if next.step <= max_step => Some(next),
                    _ => None,
                };
                let step_count = 1 + usize::from(ledger.get_config().training.overlap_steps);
                for position in successors(Some(held.version.position), get_next).skip(1).take(step_count) {
                    self.open_step(StepTag { position, attempt: ledger.attempt }, context);
                }
            }
        }
        for step in self.steps.keys().copied().collect::<Vec<_>>() {
            self.advance_step(context, chain, step);
        }
    }

    fn open_step(&mut self, tag: StepTag, context: &Context) -> &mut StepWork {
        self.steps.entry(tag.position.step).or_insert_with(|| {
            self.next_work_id += 1;
            StepWork::new(self.next_work_id, tag, context)
        })
    }

    /// Whether `step` may run on stale weights. Stage 0 staggers the steps, so that the later half of the
    /// stages already has the update.
    fn may_overlap(&self, context: &Context, step: u64) -> bool {
        let previous_start_time = self.steps.get(&(step - 1)).and_then(|previous| previous.start_time);
        let is_halfway = |(time, latency): (Instant, Duration)| context.now - time >= latency / 2;
        context.ledger.get_config().training.overlap_steps
            && step >= 2
            && (context.stage_index > 0 || previous_start_time.zip(self.step_latency).is_some_and(is_halfway))
    }

    fn advance_step(&mut self, context: &mut Context, chain: &mut Chain, step: u64) {
        let may_overlap = self.may_overlap(context, step);
        let Some(work) = self.steps.get_mut(&step) else { return };
        let position = work.scope.tag.position;
        let find_held = |position| chain.iter().find(|held| held.version.position == position);
        let parent = find_held(get_parent_position(position)).filter(|_| chain.is_anchored(context));
        let parent = parent.map(|held| (held.version, held.state.clone()));
        if let Some((version, _)) = parent.as_ref().filter(|_| find_held(position).is_some()) {
            self.step_latency = work.release_reduction(context).map(|time| context.now - time).or(self.step_latency);
            let waiters = std::mem::take(&mut work.successor_waiters).into_iter();
            self.successor_waiters.extend(waiters.filter(|id| *id != context.member_id).map(|id| (id, *version)));
        }
        if step > context.ledger.get_saved_step() {
            let is_stale = may_overlap && parent.is_none() && chain.is_anchored(context);
            let stale = is_stale.then(|| find_held(get_parent_position(get_parent_position(position)))).flatten();
            work.follow_ledger(context, parent, stale.map(|held| held.state.clone()), self.dataset.as_ref());
        }
        work.apply_finished_update(context, chain);
    }

    pub fn handle_message(&mut self, context: &mut Context, chain: &mut Chain, sender: MemberId, message: StepMessage) {
        self.handle_message_since(context, chain, context.now, sender, message);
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
        match check_message(context, sender, message, open_tag) {
            Verdict::Accept(message) => {
                if open_tag.is_none() {
                    self.open_step(message.get_tag(), context);
                    self.advance_step(context, chain, step);
                }
                if let Some(work) = self.steps.get_mut(&step).filter(|work| work.scope.tag == message.get_tag()) {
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
            if has_new_shard {
                work.apply_finished_update(context, chain);
            }
        }
    }

    pub fn resume_forward_passes(&mut self, context: &mut Context) {
        let unsaved_steps = self.steps.range_mut(context.ledger.get_saved_step() + 1..);
        unsaved_steps.for_each(|(_, work)| work.resume_forward_passes(context));
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        let now = context.now;
        while let Some((_, sender, message)) =
            self.deferred_messages.pop_front_if(|(time, ..)| now - *time > DEFERRAL_TIMEOUT)
        {
            self.deferred_byte_count -= message.get_payload().map_or(0, Bytes::len);
            let (tag, index) = (message.tag, message.ledger_index);
            context.reject_message(sender, format_args!("ledger entry {index}, which {tag:?} needs, has not arrived"));
        }
        let unsaved_steps = self.steps.range_mut(context.ledger.get_saved_step() + 1..);
        unsaved_steps.for_each(|(_, work)| work.handle_tick(context));
    }
}
