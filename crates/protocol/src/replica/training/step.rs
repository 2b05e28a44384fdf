//! One replica's work on one step: its microbatches, then its part of the reduction, then the update.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use shapeshift_model::StaleMicrobatches;
use shapeshift_model::compute::{DeriveJob, Job, JobError, StateId};

use super::awaited_result::{AwaitedInput, find_awaited_tensor};
use super::checked_message::CheckedMessage;
use super::corpus::{Datasets, MicrobatchTokens};
use super::pass_weights::{PassWeights, StepWeights};
use super::pipeline::{Pipeline, PipelineJobOutput};
use super::record::{ReductionRecord, StepRecord, compute_settings_digest};
use super::reduction::{Reduction, ReductionJobOutput, SumMetadata, VerifiedShard};
use super::routes::Routes;
use super::stale_weights::StaleWeights;
use super::step_progress::{StepProgress, WorkItem};
use super::token_reader::ReadTarget;
use crate::context::Context;
use crate::event::{Event, StepPhase};
use crate::io::{JobLane, JobOutput, JobPriority};
use crate::ledger::MemberId;
use crate::message::{ChecksumTrace, Message, StepBody, StepMessage, StepTag};
use crate::replica::ReplicaJobResult;
use crate::replica::chain::{Chain, Derivation};
use crate::version::{Digest, Position, Version};

/// After this long without progress, missing parts are requested. Requests are small, and a sender ignores those
/// for data that it has not produced or that may be in transit.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) enum StepJobOutput {
    /// With the microbatch index.
    Pipeline(PipelineJobOutput),
    /// With the plan revision.
    Reduction(u64, ReductionJobOutput),
    Verified(VerifiedShard),
    StaleWeightsDerived(Result<StateId, JobError>),
    /// The job has done work in advance. If it has failed, a later job repeats the work or reports the error.
    Prepared,
}

pub(crate) struct StepJobResult {
    /// Distinguishes work on one step before and after a rollback.
    pub work_id: u64,
    pub output: StepJobOutput,
}

/// What the pipeline and the reduction of one step share.
pub(in crate::replica) struct StepScope {
    pub work_id: u64,
    /// Dropping the step cancels its queued jobs.
    job_owner: Arc<()>,
    pub tag: StepTag,
    /// The version that the step updates.
    pub parent: Option<(Version, StateId)>,
    pub weights: StepWeights,
    pub datasets: Option<Datasets>,
    /// At stage 0, by microbatch.
    pub tokens: BTreeMap<u32, MicrobatchTokens>,
    pub routes: Routes,
}

impl StepScope {
    /// Whether `member_id` receives the broadcast of this step's update without contributing to it.
    fn is_passive_recipient(&self, context: &Context, member_id: MemberId) -> bool {
        let contributors = self.routes.get_owners(context.stage_index);
        !contributors.is_empty()
            && !contributors.contains(&member_id)
            && context.ledger.get_update_recipients(context.stage_index).any(|id| id == member_id)
    }

    pub fn get_parent_digest(&self) -> Option<Digest> {
        self.parent.as_ref().map(|(version, _)| version.digest)
    }

    pub fn send(&self, context: &mut Context, recipient: MemberId, body: StepBody) {
        context.send(recipient, Message::Step(StepMessage { tag: self.tag, ledger_index: context.ledger.index, body }));
    }

    pub fn submit_job<J: Job>(
        &self,
        context: &mut Context,
        lane: JobLane,
        priority: JobPriority,
        job: J,
        build_output: impl FnOnce(Result<J::Output, JobError>) -> StepJobOutput + Send + 'static,
    ) {
        let (work_id, step) = (self.work_id, self.tag.position.step);
        let priority = match lane {
            JobLane::Pipeline => JobPriority::Step { step, is_deferred: priority == JobPriority::Deferred },
            _ => priority,
        };
        context.submit_owned_job(Some(&self.job_owner), lane, priority, job, move |result| {
            build_output(result).address_to(work_id)
        });
    }
}

impl StepJobOutput {
    fn get_finished_item(&self) -> Option<WorkItem> {
        match self {
            Self::Pipeline(PipelineJobOutput::Forward(index, result)) => {
                result.is_ok().then_some(WorkItem::Forward(*index))
            }
            Self::Pipeline(PipelineJobOutput::Backward(index, result)) => {
                result.is_ok().then_some(WorkItem::Backward(*index))
            }
            Self::Verified(shard) => shard.get_valid_index().map(WorkItem::Shard),
            _ => None,
        }
    }

    pub(in crate::replica) fn address_to(self, work_id: u64) -> JobOutput {
        Box::new(ReplicaJobResult::Step(StepJobResult { work_id, output: self }))
    }
}

pub(in crate::replica) struct StepWork {
    pub scope: StepScope,
    pipeline: Pipeline,
    reduction: Option<Reduction>,
    /// The update is being applied, or the chain has the step's version.
    is_update_known: bool,
    /// The revision whose reduction this replica has finished, and when. It had sent all its sums by then.
    finished_revision: Option<(u64, Instant)>,
    /// Members to which the update is offered once the chain has it, each with the revision that it follows.
    pub successor_waiters: BTreeMap<MemberId, u64>,
    progress_time: Instant,
    pub progress: StepProgress,
    pub last_shard_time: Option<Instant>,
    /// Present if this stage is stale in the step.
    pub stale_weights: Option<StaleWeights>,
    settings_digest: Digest,
    finished_reduction: ReductionRecord,
}

impl StepWork {
    pub fn new(work_id: u64, tag: StepTag, context: &Context) -> Self {
        Self {
            scope: StepScope {
                work_id,
                job_owner: Arc::default(),
                tag,
                parent: None,
                weights: StepWeights::default(),
                datasets: None,
                tokens: BTreeMap::new(),
                routes: Routes::default(),
            },
            pipeline: Pipeline::new(context),
            reduction: None,
            is_update_known: false,
            finished_revision: None,
            successor_waiters: BTreeMap::new(),
            progress_time: context.now,
            progress: StepProgress::new(context.now),
            last_shard_time: None,
            stale_weights: None,
            settings_digest: compute_settings_digest(context.ledger, tag.position.step),
            finished_reduction: ReductionRecord::default(),
        }
    }

    pub(super) fn find_awaited_input(&self, context: &Context) -> Option<(AwaitedInput, MemberId)> {
        let tensor = find_awaited_tensor(context, &self.scope, |kind, index| self.pipeline.has_received(kind, index));
        tensor.or_else(|| self.reduction.as_ref()?.find_awaited_part(context.member_id))
    }

    /// Whether the owners' sums would give this replica the update, or have done so.
    pub fn receives_broadcast(&self) -> bool {
        self.reduction.is_some()
    }

    /// Whether this step would use the tensor or the sum in `body`.
    pub(super) fn needs_result(&self, body: &StepBody) -> bool {
        match (body, &self.reduction) {
            (StepBody::Tensor { kind, microbatch_index, .. }, _) => {
                !self.pipeline.has_received(*kind, *microbatch_index)
            }
            (StepBody::Shard(part), Some(reduction)) => reduction.is_new_sum(&self.scope, part),
            _ => false,
        }
    }

    pub(super) fn get_reduction_record(&self) -> &ReductionRecord {
        self.reduction.as_ref().map_or(&self.finished_reduction, |reduction| &reduction.record)
    }

    pub(super) fn create_checksum_trace(&self, context: &Context) -> ChecksumTrace {
        let ReductionRecord { term_checksums, sum_checksum, .. } = self.get_reduction_record();
        let trace = self.pipeline.create_checksum_trace(context, &self.scope);
        ChecksumTrace { terms: term_checksums.clone(), sum: *sum_checksum, ..trace }
    }

    /// Returns `None` unless the run verifies work, and all results follow from the present weights and inputs.
    pub(super) fn create_record(&self, context: &Context) -> Option<StepRecord> {
        let StepScope { tag, parent, weights, datasets, tokens, routes, .. } = &self.scope;
        Some(StepRecord {
            weights: (context.ledger.verifies_work() && !weights.is_empty()).then(|| weights.clone())?,
            tensors: self.pipeline.list_tensors(context.member_id)?,
            tag: *tag,
            parent: parent.clone(),
            settings_digest: self.settings_digest,
            datasets: datasets.clone(),
            tokens: tokens.clone(),
            routes: routes.clone(),
            reduction: self.get_reduction_record().clone(),
        })
    }

    /// Follows the plan of an unsaved step, and starts work when weights arrive.
    pub fn follow_ledger(
        &mut self,
        context: &mut Context,
        parent: Option<(Version, StateId)>,
        datasets: Option<&Datasets>,
    ) {
        let step = self.scope.tag.position.step;
        // A peer's message can open a later step, whose depth this node's ledger does not fix yet.
        if !context.ledger.get_open_steps().contains(&step) {
            return;
        }
        if self.stale_weights.is_none()
            && let Some(source) = context.ledger.get_stale_source(context.stage_index, step)
        {
            self.stale_weights = Some(StaleWeights::new(source));
            self.scope.weights.stale_microbatches =
                context.ledger.get_config().get_stale_microbatches(context.stage_index);
        }
        let Some(plan) = context.ledger.get_plan(step) else { return };
        // The limits of a stale stage cover the passes of a step whose update must still wait for a save.
        let may_update = context.has_memory_for_update(step);
        let needs_fresh_weights = self.scope.weights.fresh.is_none()
            && self.scope.weights.stale_microbatches != StaleMicrobatches::ALL
            && (may_update || self.stale_weights.is_some());
        let (fresh_parent, parent) = (parent.clone().filter(|_| needs_fresh_weights), parent.filter(|_| may_update));
        let has_new_parent = self.scope.parent.is_none() && parent.is_some();
        (self.scope.parent, self.scope.datasets) = (parent, datasets.cloned());
        if !(self.scope.routes.update(context, plan) || has_new_parent || fresh_parent.is_some()) {
            return;
        }
        if let Some((version, state)) = fresh_parent {
            self.prepare_passes(context, &state);
            self.scope.weights.fresh = Some(PassWeights { state, version, digest: version.digest });
        } else if let StepWeights { stale: Some(stale), fresh: None, .. } = &self.scope.weights
            && has_new_parent
        {
            // The update that gave the parent has freed the packed copies of the stale weights.
            self.pipeline.prepare_weights(context, &self.scope, &stale.state);
        }
        self.pipeline.advance_all(context, &self.scope);
        let stage_plan = &plan.stages[context.stage_index];
        if !self.is_update_known && self.reduction.as_ref().is_none_or(|old| old.revision != stage_plan.revision) {
            let reduction = Reduction::new(context, &self.scope, stage_plan);
            // A participant that finished the previous revision will not join this one, so its update is adopted.
            if self.reduction.is_some() {
                let (revision, participants) = (reduction.revision, reduction.get_participants());
                self.successor_waiters.retain(|peer, awaited| *awaited != revision || !participants.contains(peer));
                for peer in reduction.get_partners(context.member_id) {
                    let (contribution_indices, shard_indices) = Default::default();
                    self.scope.send(
                        context,
                        peer,
                        StepBody::ReductionRequest { revision, contribution_indices, shard_indices },
                    );
                }
            }
            self.reduction.replace(reduction).into_iter().for_each(|obsolete| context.free_buffers(obsolete));
        }
        self.reduction.iter_mut().for_each(|reduction| reduction.reduce_ready_shards(context, &self.scope));
        self.contribute_finished_sum(context);
    }

    pub(super) fn list_missing_tokens(&self) -> impl Iterator<Item = ReadTarget> {
        let StepScope { work_id, tag, tokens, routes, .. } = &self.scope;
        let indices = routes.owned_indices.iter().copied().filter(|index| !tokens.contains_key(index));
        indices.map(|microbatch_index| ReadTarget {
            work_id: Some(*work_id),
            step: tag.position.step,
            microbatch_index,
        })
    }

    pub(super) fn add_tokens(&mut self, context: &mut Context, microbatch_index: u32, tokens: MicrobatchTokens) {
        self.scope.tokens.insert(microbatch_index, tokens);
        self.pipeline.advance_microbatch(context, &self.scope, microbatch_index);
    }

    /// Precedes the addition of `state` to the step's weights.
    fn prepare_passes(&self, context: &mut Context, state: &StateId) {
        let StepTag { position, attempt } = self.scope.tag;
        if self.scope.weights.is_empty() && context.stage_index == 0 {
            context.emit_event(Event::StepStarted { position, attempt });
        }
        self.pipeline.prepare_weights(context, &self.scope, state);
    }

    pub fn start_stale_passes(&mut self, context: &mut Context, state: StateId) {
        let Some((version, digest)) = self.stale_weights.as_ref().and_then(|it| it.acquired_version.zip(it.digest))
        else {
            return;
        };
        self.prepare_passes(context, &state);
        self.scope.weights.stale = Some(PassWeights { state, version, digest });
        self.pipeline.advance_all(context, &self.scope);
    }

    /// Frees the sum. Microbatches stay, because a neighboring stage may need a repair.
    fn mark_update_known(&mut self) {
        self.is_update_known = true;
        self.pipeline.release_sum();
    }

    /// Called once the chain has the step's version, from which peers can fetch the whole update.
    pub fn release_reduction(&mut self, context: &mut Context) {
        self.mark_update_known();
        if let Some(mut reduction) = self.reduction.take() {
            self.finished_reduction = std::mem::take(&mut reduction.record);
            context.free_buffers(reduction);
        }
    }

    pub fn handle_message(&mut self, context: &mut Context, message: CheckedMessage) {
        let scope = &self.scope;
        let (sender, body) = message.into_parts();
        match (body, &mut self.reduction) {
            (StepBody::Tensor { kind, microbatch_index, checksums, bytes }, _) => {
                self.progress_time = context.now;
                if !self.pipeline.has_received(kind, microbatch_index) {
                    self.progress.record_tensor(context.now);
                }
                self.pipeline.receive_tensor(context, scope, sender, kind, microbatch_index, (bytes, checksums));
            }
            (StepBody::TensorRequest { kind, microbatch_indices }, _) => {
                self.pipeline.resend_tensors(context, scope, sender, kind, &microbatch_indices);
            }
            (StepBody::Contribution(part), Some(reduction)) => {
                self.progress_time = context.now;
                reduction.receive_contribution(context, scope, sender, part);
            }
            (StepBody::Shard(part), Some(reduction)) => {
                (self.progress_time, self.last_shard_time) = (context.now, Some(context.now));
                if let Some(shard) = reduction.receive_sum(context, scope, sender, part) {
                    self.accept_shard(context, shard);
                }
            }
            // An offer would start a download of the whole update, which competes with the sums that are in transit.
            (StepBody::ReductionRequest { revision, shard_indices, .. }, _)
                if (!shard_indices.is_empty() || scope.is_passive_recipient(context, sender))
                    && self.finished_revision.is_some_and(|(finished, time)| {
                        finished == revision && !context.is_delivery_overdue(sender, time)
                    }) => {}
            (StepBody::ReductionRequest { revision, contribution_indices, shard_indices }, reduction) => {
                let reduction = reduction.as_ref().filter(|reduction| reduction.revision == revision);
                // Offers to all recipients of the broadcast would be quadratic. One that misses it repeats its request.
                let gets_broadcast = scope.is_passive_recipient(context, sender)
                    || reduction.is_some_and(|reduction| reduction.get_participants().contains(&sender));
                if self.is_update_known || !gets_broadcast {
                    self.successor_waiters.insert(sender, revision);
                }
                if let Some(reduction) = reduction {
                    reduction.resend_parts(context, scope, sender, &contribution_indices, &shard_indices);
                }
            }
            (StepBody::Contribution(_) | StepBody::Shard(_), None) => {}
        }
    }

    fn accept_shard(&mut self, context: &mut Context, shard: VerifiedShard) {
        let Some(reduction) = &mut self.reduction else { return };
        self.last_shard_time = Some(context.now);
        reduction.accept_sum(context, &self.scope, shard);
        if !self.is_update_known {
            reduction.update_finished_matrices(context, &self.scope);
        }
    }

    pub fn handle_job_output(&mut self, context: &mut Context, output: StepJobOutput) {
        self.progress_time = context.now;
        if let Some(item) = output.get_finished_item() {
            self.progress.record_item(context.now, item);
        }
        match output {
            StepJobOutput::Pipeline(output) => {
                self.pipeline.handle_job_output(context, &self.scope, output);
                self.contribute_finished_sum(context);
            }
            StepJobOutput::StaleWeightsDerived(Ok(state)) => self.start_stale_passes(context, state),
            StepJobOutput::StaleWeightsDerived(Err(error)) => {
                context.reject_message(context.member_id, error);
                self.stale_weights.iter_mut().for_each(|weights| weights.acquired_version = None);
            }
            StepJobOutput::Prepared => {}
            StepJobOutput::Verified(shard) => self.accept_shard(context, shard),
            StepJobOutput::Reduction(revision, output) => {
                if let ReductionJobOutput::Encoded { sum, result: Err(error), .. } = &output {
                    self.pipeline.discard_lost_sum(context, sum, error);
                }
                if let Some(reduction) = self.reduction.as_mut().filter(|reduction| reduction.revision == revision) {
                    reduction.handle_job_output(context, &self.scope, output);
                }
            }
        }
    }

    fn contribute_finished_sum(&mut self, context: &mut Context) {
        if let Some(reduction) = self.reduction.as_mut().filter(|reduction| reduction.awaits_contribution(context))
            && self.scope.parent.is_some()
            && let Some((sum, metadata)) = self.pipeline.get_finished_sum(&self.scope)
        {
            reduction.contribute(context, &self.scope, sum, metadata);
            self.progress.record_contribution(self.scope.tag.position.step, self.scope.routes.owned_indices.len());
        }
    }

    /// Applies the update once all shards are here and the chain's tip is the version at which they were computed.
    pub fn apply_finished_update(&mut self, context: &mut Context, chain: &mut Chain) {
        let StepTag { position, attempt } = self.scope.tag;
        let parent = chain.iter().last().filter(|tip| tip.version.position == get_parent_position(position));
        let Some((parent, reduction)) = parent.zip(self.reduction.as_mut()) else { return };
        if self.is_update_known || chain.is_deriving() || !context.has_memory_for_update(position.step) {
            return;
        }
        let Some((shards, SumMetadata { loss, checksum })) = reduction.get_update(parent.version.digest) else {
            return;
        };
        let (inputs, progress) = reduction.resume_update(context, &self.scope, (parent.version, &parent.state), shards);
        let revision = reduction.revision;
        self.finished_revision = Some((revision, context.now));
        self.mark_update_known();
        context.emit_event(Event::StepPhase { position, phase: StepPhase::Gathered });
        let config = context.ledger.get_config();
        let is_last_stage = context.stage_index + 1 == config.model.stage_count;
        let training_loss = is_last_stage.then(|| loss.compute_mean(config.training.batch_tokens) as f32);
        let derivation = Derivation {
            position,
            attempt,
            seed_commitments: Vec::new(),
            training_loss,
            ignored_target_count: Some(loss.ignored_count).filter(|count| is_last_stage && *count > 0),
            checksum,
            plan_revision: Some(revision),
            expected_digest: None,
        };
        chain.derive_version(context, derivation, DeriveJob::Update { inputs, progress });
    }

    /// Returns whether no forward pass waits for send credit.
    pub fn start_forward_passes(&mut self, context: &mut Context) -> bool {
        self.pipeline.start_forward_passes(context, &self.scope)
    }

    pub fn resume_backward_passes(&mut self, context: &mut Context) {
        self.pipeline.resume_backward_passes(context, &self.scope);
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        self.pipeline.release_gradients(context, &self.scope);
        self.retry_missing_parts(context);
    }

    fn retry_missing_parts(&mut self, context: &mut Context) {
        let has_weights = !self.scope.weights.is_empty() || self.scope.parent.is_some();
        if context.now - self.progress_time < RETRY_INTERVAL + context.environment.timeout_margin || !has_weights {
            return;
        }
        self.progress_time = context.now;
        self.pipeline.request_missing_tensors(context, &self.scope);
        self.contribute_finished_sum(context);
        if let Some(reduction) =
            self.reduction.as_ref().filter(|_| !self.is_update_known && self.scope.parent.is_some())
        {
            reduction.request_missing_parts(context, &self.scope);
        }
    }
}

/// The position of the version that the step which produces `position` updates.
pub(in crate::replica) fn get_parent_position(position: Position) -> Position {
    Position { step: position.step - 1, epoch: position.epoch }
}
