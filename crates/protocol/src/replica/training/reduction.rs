//! Sums a stage's gradient exactly once, in two network rounds: reduce-scatter, then all-gather.
//!
//! One `Reduction` exists per revision of the stage's plan, which is its immutable manifest. An owner encodes its
//! shard once and every replica, the owner too, applies those bytes, so replicas stay bit-identical.
//!
//! A large gradient is divided into stripes, each with shards of every owner. They are sent in order, so that a matrix
//! is in transit while later ones are computed and earlier ones are updated.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::seq::IteratorRandom;
use shapeshift_model::compute::{
    EncodeJob, EncodedShard, GradientSumId, JobError, PartialUpdateJob, ReduceJob, ShardFormat, StateId, UpdateId,
    UpdateInputs, verify_shard,
};
use shapeshift_model::{Layout, LossSum, ReductionCodec, Residual};

use super::awaited_result::AwaitedInput;
use super::delegation::{DelegateSelector, sign_delegation};
use super::record::ReductionRecord;
use super::step::{StepJobOutput, StepScope};
use crate::config::RunConfig;
use crate::context::Context;
use crate::event::{Event, StepPhase};
use crate::io::{JobLane, JobPriority};
use crate::ledger::{MemberId, StagePlan};
use crate::message::{GradientPart, StepBody};
use crate::version::{Digest, Version};

/// Larger shards are split, so that the two rounds overlap and no message is large.
const MAX_SHARD_BYTES: usize = 512 << 10;

/// The fields of a `GradientPart` that are summed over its microbatches.
#[derive(Clone, Copy)]
pub(crate) struct SumMetadata {
    pub loss: LossSum,
    pub checksum: Option<u32>,
}

pub(crate) enum ReductionJobOutput {
    /// This node's contributions to one stripe.
    Encoded {
        stripe_index: usize,
        sum: GradientSumId,
        metadata: SumMetadata,
        result: Result<Vec<EncodedShard>, JobError>,
    },
    /// The sum of a shard that this node owns.
    Reduced { shard_index: usize, metadata: SumMetadata, result: Result<EncodedShard, JobError> },
}

/// A shard's sum from its owner. `result` has the decompressed bytes, or the reason why they are invalid.
pub(crate) struct VerifiedShard {
    part: GradientPart,
    result: Result<Bytes, String>,
}

impl VerifiedShard {
    /// Returns the shard's index if the shard is valid.
    pub fn get_valid_index(&self) -> Option<usize> {
        self.result.is_ok().then_some(self.part.shard_index)
    }
}

/// Divides a stage's gradient blocks evenly into one or more stripes.
pub(super) fn list_stripes(config: &RunConfig, stage_index: usize) -> Vec<Range<usize>> {
    let codec = ReductionCodec::new(&config.model, stage_index, &config.codec);
    let block_count = codec.get_block_count();
    let max_stripe_blocks = codec.count_fitting_blocks(config.training.reduction_stripe_bytes);
    let stripe_count = block_count.div_ceil(max_stripe_blocks).max(1);
    let get_start = |index: usize| (index as u64 * block_count as u64 / stripe_count as u64) as usize;
    (0..stripe_count).map(|index| get_start(index)..get_start(index + 1)).collect()
}

struct Shard {
    owner: MemberId,
    blocks: Range<usize>,
    /// At the owner: the parts received so far.
    contributions: BTreeMap<MemberId, GradientPart>,
    is_reducing: bool,
    /// A job is checking the sum that has arrived.
    is_verifying: bool,
    /// What this node sent to the owner, and when.
    own_contribution: Option<(GradientPart, Instant)>,
    /// The owner's result, and when it arrived.
    sum: Option<(GradientPart, Instant)>,
}

impl Shard {
    fn get_sum(&self, parent_digest: Option<Digest>) -> Option<&GradientPart> {
        self.sum.as_ref().map(|(part, _)| part).filter(|part| Some(part.parent_digest) == parent_digest)
    }
}

pub(super) struct Reduction {
    pub revision: u64,
    pub record: ReductionRecord,
    codec: ReductionCodec,
    /// What this node's encodings left out of this revision. It takes effect only with the revision's update, so a
    /// repeated or aborted step starts from the parent's residual again.
    residual: Residual,
    contributors: BTreeSet<MemberId>,
    shards: Vec<Shard>,
    /// The shard indices of each stripe.
    stripes: Vec<Range<usize>>,
    /// The end block of each matrix for whose update no job has been submitted. Empty with a single stripe.
    matrix_ends: Vec<usize>,
    /// The speculative update, with the parent's digest and the learning-rate scale for which it is valid.
    update: Option<(UpdateId, (Digest, f32))>,
    is_compressed: bool,
    /// Whether this node has sent or received a part, so that the missing ones are due.
    has_started: bool,
    /// The stripes that this node has neither encoded nor started to encode.
    pending_stripes: BTreeSet<usize>,
    delegates: DelegateSelector,
}

impl Reduction {
    pub fn new(context: &Context, scope: &StepScope, plan: &StagePlan) -> Self {
        let config = context.ledger.get_config();
        let codec = ReductionCodec::new(&config.model, context.stage_index, &config.codec);
        let max_shard_blocks = codec.count_fitting_blocks(MAX_SHARD_BYTES);
        let (mut ranges, mut stripes) = (Vec::new(), Vec::new());
        for stripe in list_stripes(config, context.stage_index) {
            let first_shard_index = ranges.len();
            for (owner, blocks) in plan.get_shards(stripe.len(), max_shard_blocks) {
                ranges.push((owner, stripe.start + blocks.start..stripe.start + blocks.end));
            }
            // A stage without trainable weights still needs one shard, to agree that the step is done.
            if ranges.is_empty() {
                ranges.extend(plan.get_active_shares().next().map(|share| (share.member_id, 0..0)));
            }
            stripes.push(first_shard_index..ranges.len());
        }
        let mut matrix_ends = Vec::new();
        if stripes.len() > 1 {
            matrix_ends = codec.list_matrix_ends(&Layout::new(&config.model, context.stage_index));
        }
        let microbatch_owners = scope.routes.get_owners(context.stage_index).to_vec();
        let record = ReductionRecord::new(plan.revision, ranges.clone(), microbatch_owners);
        let contributors = BTreeSet::from_iter(record.microbatch_owners.iter().copied());
        let owners = BTreeSet::from_iter(ranges.iter().map(|(owner, _)| *owner));
        let peers = owners.intersection(&contributors).copied().filter(|id| *id != context.member_id);
        let owned_shard_count = ranges.iter().filter(|(owner, _)| *owner == context.member_id).count();
        let delegates = DelegateSelector::new(peers, owned_shard_count);
        let shards = ranges.into_iter().map(|(owner, blocks)| Shard {
            owner,
            blocks,
            contributions: BTreeMap::new(),
            is_reducing: false,
            is_verifying: false,
            own_contribution: None,
            sum: None,
        });
        // Entropy coding saves 9% at 8 bits, which is worth its CPU time only for large gradients
        // (`journal/codecs.md`).
        let is_compressed = stripes.len() > 1 && config.codec.reduction_bits <= 8;
        Self {
            is_compressed,
            pending_stripes: (0..stripes.len()).collect(),
            revision: plan.revision,
            record,
            codec,
            residual: Residual::default(),
            contributors,
            delegates,
            shards: shards.collect(),
            stripes,
            matrix_ends,
            update: None,
            has_started: false,
        }
    }

    /// The members without which this reduction cannot finish.
    pub fn get_participants(&self) -> BTreeSet<MemberId> {
        self.shards.iter().map(|shard| shard.owner).chain(self.contributors.iter().copied()).collect()
    }

    /// The participants that exchange parts with `member_id`. Messages to all others would connect every pair.
    pub fn get_partners(&self, member_id: MemberId) -> BTreeSet<MemberId> {
        let owners: BTreeSet<_> = self.shards.iter().map(|shard| shard.owner).collect();
        if owners.contains(&member_id) { self.get_participants() } else { owners }
    }

    /// Returns the kind and the sender of the first part that `member_id`, this node, lacks.
    pub fn find_awaited_part(&self, member_id: MemberId) -> Option<(AwaitedInput, MemberId)> {
        let mut owned_shards = self.shards.iter().filter(|shard| shard.owner == member_id && !shard.is_reducing);
        let contributor =
            owned_shards.find_map(|shard| self.contributors.iter().find(|id| !shard.contributions.contains_key(id)));
        let owner = self.shards.iter().find(|shard| shard.sum.is_none()).map(|shard| (AwaitedInput::Sum, shard.owner));
        contributor.map(|id| (AwaitedInput::Contribution, *id)).or(owner)
    }

    pub fn awaits_contribution(&self, context: &Context) -> bool {
        !self.pending_stripes.is_empty() && self.contributors.contains(&context.member_id)
    }

    pub fn contribute(&mut self, context: &mut Context, scope: &StepScope, sum: GradientSumId, metadata: SumMetadata) {
        let Some((_, parent)) = &scope.parent else { return };
        for stripe_index in std::mem::take(&mut self.pending_stripes) {
            let shards = self.shards[self.stripes[stripe_index].clone()].iter().map(|shard| ShardFormat {
                blocks: shard.blocks.clone(),
                is_compressed: self.is_compressed && shard.owner != context.member_id,
            });
            let (job, revision, sum) = (
                EncodeJob { parent: parent.clone(), sum: sum.clone(), shards: shards.collect() },
                self.revision,
                sum.clone(),
            );
            scope.submit_job(context, JobLane::Pipeline, JobPriority::CriticalPath, job, move |result| {
                StepJobOutput::Reduction(revision, ReductionJobOutput::Encoded { stripe_index, sum, metadata, result })
            });
        }
    }

    pub fn handle_job_output(&mut self, context: &mut Context, scope: &StepScope, output: ReductionJobOutput) {
        let Some(parent_digest) = scope.get_parent_digest() else { return };
        let revision = self.revision;
        let build_part = |stripe_index: usize, shard_index, SumMetadata { loss, checksum }, bytes| GradientPart {
            stripe_index: stripe_index.try_into().unwrap_or(u16::MAX),
            delegation: None,
            revision,
            parent_digest,
            shard_index,
            loss,
            checksum,
            bytes,
        };
        match output {
            ReductionJobOutput::Encoded { stripe_index, result: Err(_), .. } => {
                self.pending_stripes.insert(stripe_index);
            }
            ReductionJobOutput::Encoded { stripe_index, metadata, result: Ok(parts), .. } => {
                let first_shard_index = self.stripes[stripe_index].start;
                self.has_started = true;
                if first_shard_index == 0 {
                    context
                        .emit_event(Event::StepPhase { position: scope.tag.position, phase: StepPhase::Contributed });
                }
                for ((shard_index, shard), EncodedShard { bytes, residual }) in
                    self.shards.iter_mut().enumerate().skip(first_shard_index).zip(parts)
                {
                    self.residual.add_residual(residual);
                    self.record.add_contribution(context.member_id, shard_index, bytes.clone());
                    let part = build_part(stripe_index, shard_index, metadata, bytes);
                    scope.send(context, shard.owner, StepBody::Contribution(part.clone()));
                    shard.own_contribution = Some((part, context.now));
                }
            }
            ReductionJobOutput::Reduced { shard_index, metadata, result: Ok(EncodedShard { bytes, residual }) } => {
                self.residual.add_residual(residual);
                for (contributor, part) in std::mem::take(&mut self.shards[shard_index].contributions) {
                    self.record.add_contribution(contributor, shard_index, part.bytes);
                }
                self.record.add_sum(context.member_id, shard_index, bytes.clone());
                let stripe_index = self.stripes.partition_point(|stripe| stripe.end <= shard_index);
                self.send_own_sum(context, scope, build_part(stripe_index, shard_index, metadata, bytes));
            }
            ReductionJobOutput::Reduced { shard_index, result: Err(error), .. } => {
                let shard = &mut self.shards[shard_index];
                shard.is_reducing = false;
                // The contributions that are dropped here are requested again.
                if let JobError::InvalidContribution { index, .. } = error
                    && let Some(&sender) = shard.contributions.keys().nth(index)
                {
                    shard.contributions.remove(&sender);
                    context.report_invalid_tensor(sender, scope.tag.position.step, error);
                } else {
                    shard.contributions.clear();
                    context.reject_message(context.member_id, error);
                }
            }
        }
    }

    fn broadcast_sum(&self, context: &mut Context, scope: &StepScope, part: &GradientPart, excluded: &[MemberId]) {
        let mut recipients = self.get_participants();
        recipients.extend(context.ledger.get_update_recipients(context.stage_index));
        for recipient in recipients.into_iter().filter(|id| !excluded.contains(id)) {
            scope.send(context, recipient, StepBody::Shard(part.clone()));
        }
    }

    fn send_own_sum(&mut self, context: &mut Context, scope: &StepScope, mut part: GradientPart) {
        let compute_duration =
            |rate: u64| Duration::from_secs_f64(self.codec.estimate_byte_count() / rate.max(1) as f64);
        let upload_duration = context.environment.uplink_bytes_per_second.map(compute_duration);
        let delegate =
            self.delegates.select_delegate(upload_duration.unwrap_or_default(), context.member_id.0 as usize);
        // The extra hop must take less time than the delegation saves.
        let is_faster = |delegate: &MemberId| {
            self.stripes.len() > 1
                && upload_duration.is_none_or(|duration| duration > 2 * context.get_round_trip_time(*delegate))
        };
        let Some(delegate) = delegate.filter(is_faster) else { return self.broadcast_sum(context, scope, &part, &[]) };
        scope.send(context, context.member_id, StepBody::Shard(part.clone()));
        part.delegation = Some(Box::new(sign_delegation(context, scope.tag, &part, delegate)));
        scope.send(context, delegate, StepBody::Shard(part));
    }

    /// Returns `part` if it names a shard of this reduction. One of another revision is merely obsolete.
    fn check_part(
        &self,
        context: &mut Context,
        scope: &StepScope,
        sender: MemberId,
        part: GradientPart,
    ) -> Option<GradientPart> {
        let shard = self.shards.get(part.shard_index).filter(|_| part.revision == self.revision)?;
        let (expected, received, loss) =
            (self.codec.get_max_byte_count(shard.blocks.clone()), part.bytes.len(), part.loss.nats);
        if received > expected || !loss.is_finite() {
            context.report_invalid_tensor(
                sender,
                scope.tag.position.step,
                format_args!("a gradient part has loss {loss} and {received} of {expected} bytes"),
            );
            return None;
        }
        Some(part)
    }

    pub fn receive_contribution(
        &mut self,
        context: &mut Context,
        scope: &StepScope,
        sender: MemberId,
        part: GradientPart,
    ) {
        let Some(part) = self.check_part(context, scope, sender, part).filter(|_| self.contributors.contains(&sender))
        else {
            return;
        };
        let shard_index = part.shard_index;
        let shard = &mut self.shards[shard_index];
        if shard.owner == context.member_id && !shard.is_reducing {
            if shard.contributions.insert(sender, part).is_none() {
                let is_first_shard = self.shards[..shard_index].iter().all(|shard| shard.owner != context.member_id);
                self.delegates.record_contribution(context.now, sender, sender == context.member_id, is_first_shard);
            }
            self.reduce_shard(context, scope, shard_index);
        }
    }

    /// Follows the arrival of the parent version, without which contributions cannot be checked.
    pub fn reduce_ready_shards(&mut self, context: &mut Context, scope: &StepScope) {
        (0..self.shards.len()).for_each(|shard_index| self.reduce_shard(context, scope, shard_index));
    }

    fn reduce_shard(&mut self, context: &mut Context, scope: &StepScope, shard_index: usize) {
        let shard = &mut self.shards[shard_index];
        let Some(parent_digest) = scope.get_parent_digest().filter(|_| !shard.is_reducing) else { return };
        shard.contributions.retain(|_, part| part.parent_digest == parent_digest);
        if shard.contributions.len() < self.contributors.len() {
            return;
        }
        shard.is_reducing = true;
        let job = ReduceJob {
            contributions: shard.contributions.values().map(|part| part.bytes.clone()).collect(),
            shard: ShardFormat { blocks: shard.blocks.clone(), is_compressed: self.is_compressed },
        };
        let (revision, loss) = (self.revision, shard.contributions.values().map(|part| part.loss).sum());
        let checksum = shard.contributions.values().try_fold(0_u32, |sum, part| Some(sum.wrapping_add(part.checksum?)));
        if shard_index == 0 {
            let terms = shard.contributions.iter().filter_map(|(member_id, part)| Some((*member_id, part.checksum?)));
            self.record.term_checksums = terms.collect();
        }
        let metadata = SumMetadata { loss, checksum };
        let lane = if self.stripes.len() > 1 { JobLane::Reduction } else { JobLane::State };
        scope.submit_job(context, lane, JobPriority::CriticalPath, job, move |result| {
            StepJobOutput::Reduction(revision, ReductionJobOutput::Reduced { shard_index, metadata, result })
        });
    }

    /// Whether `part` is neither a duplicate nor the sum for another parent.
    pub fn is_new_sum(&self, scope: &StepScope, part: &GradientPart) -> bool {
        let shard = self.shards.get(part.shard_index).filter(|shard| !shard.is_verifying);
        shard.is_some_and(|shard| shard.get_sum(Some(part.parent_digest)).is_none())
            && scope.get_parent_digest().is_none_or(|digest| digest == part.parent_digest)
    }

    /// Starts to verify a sum. A gradient of one stripe is too small to be worth a job, so the result is returned.
    pub fn receive_sum(
        &mut self,
        context: &mut Context,
        scope: &StepScope,
        sender: MemberId,
        part: GradientPart,
    ) -> Option<VerifiedShard> {
        let part = self.check_part(context, scope, sender, part)?;
        let shard = &mut self.shards[part.shard_index];
        if shard.owner != sender
            || shard.get_sum(Some(part.parent_digest)).is_some()
            || std::mem::replace(&mut shard.is_verifying, true)
        {
            return None;
        }
        let (codec, blocks, work_id) = (self.codec.clone(), shard.blocks.clone(), scope.work_id);
        let limits = context.ledger.get_config().containment.clone();
        let verify_part = move || {
            let result = verify_shard(&codec, &limits, part.bytes.clone(), blocks);
            VerifiedShard { part, result }
        };
        if self.stripes.len() == 1 {
            return Some(verify_part());
        }
        let task = move || StepJobOutput::Verified(verify_part()).address_to(work_id);
        context.submit_task(JobLane::Reduction, JobPriority::CriticalPath, task);
        None
    }

    pub fn accept_sum(
        &mut self,
        context: &mut Context,
        scope: &StepScope,
        VerifiedShard { part, result }: VerifiedShard,
    ) {
        let Some(shard) = self.shards.get_mut(part.shard_index).filter(|_| part.revision == self.revision) else {
            return;
        };
        shard.is_verifying = false;
        let bytes = match result {
            Ok(bytes) => bytes,
            Err(error) => return context.report_invalid_tensor(shard.owner, scope.tag.position.step, error),
        };
        if part.shard_index == 0 {
            self.record.sum_checksum = part.checksum.map(|checksum| (shard.owner, checksum));
        }
        let is_first = shard.sum.replace((GradientPart { bytes, delegation: None, ..part }, context.now)).is_none();
        self.has_started = true;
        if let Some(delegation) = part.delegation.as_ref().filter(|it| is_first && it.delegate == context.member_id) {
            self.broadcast_sum(context, scope, &part, &[delegation.owner, delegation.delegate]);
        }
    }

    /// Returns the update of `parent` by `shards`, and the handle of the work that has been done on it.
    pub fn resume_update(
        &mut self,
        context: &Context,
        scope: &StepScope,
        (parent, state): (Version, &StateId),
        shards: Vec<Bytes>,
    ) -> (UpdateInputs, UpdateId) {
        let learning_rate_scale = context.ledger.get_learning_rate_scale(scope.tag.position.step);
        let key = (parent.digest, learning_rate_scale);
        self.update.take_if(|(_, previous_key)| *previous_key != key);
        let (progress, _) = self.update.get_or_insert_with(|| (UpdateId::default(), key));
        (
            UpdateInputs { parent: state.clone(), learning_rate_scale, shards, residual: self.residual.clone() },
            progress.clone(),
        )
    }

    /// Starts to update the matrices that have just become complete, unless the whole gradient is.
    pub fn update_finished_matrices(&mut self, context: &mut Context, scope: &StepScope) {
        let Some(((parent, state), next_end)) = scope.parent.as_ref().zip(self.matrix_ends.first()) else { return };
        let parts: Vec<_> = self.shards.iter().map_while(|shard| shard.get_sum(Some(parent.digest))).collect();
        let end = self.shards.get(parts.len()).map(|missing| missing.blocks.start);
        let Some(end) = end.filter(|end| end >= next_end) else { return };
        let shards: Vec<_> = parts.iter().map(|part| part.bytes.clone()).collect();
        self.matrix_ends.retain(|matrix_end| *matrix_end > end);
        // The job does nothing if this reduction is replaced meanwhile.
        let (inputs, progress) = self.resume_update(context, scope, (*parent, state), shards);
        let job = PartialUpdateJob { inputs, progress: progress.downgrade() };
        scope.submit_job(context, JobLane::State, JobPriority::Deferred, job, |_| StepJobOutput::Prepared);
    }

    /// The shards of the update and their metadata, once all were computed at `parent_digest`.
    pub fn get_update(&self, parent_digest: Digest) -> Option<(Vec<Bytes>, SumMetadata)> {
        let parts: Vec<_> =
            self.shards.iter().map(|shard| shard.get_sum(Some(parent_digest))).collect::<Option<_>>()?;
        let GradientPart { loss, checksum, .. } = **parts.first()?;
        Some((parts.iter().map(|part| part.bytes.clone()).collect(), SumMetadata { loss, checksum }))
    }

    /// Asks for the parts that are due. A member that contributes nothing also subscribes to one participant.
    pub fn request_missing_parts(&self, context: &mut Context, scope: &StepScope) {
        let mut requests = BTreeMap::<MemberId, (Vec<usize>, Vec<usize>)>::new();
        let is_contributor = self.contributors.contains(&context.member_id);
        if !is_contributor {
            let participant = self.get_participants().into_iter().choose(&mut context.environment.rng);
            requests.extend(participant.map(|participant| (participant, Default::default())));
        }
        for (shard_index, shard) in self.shards.iter().enumerate() {
            if shard.owner != context.member_id {
                if self.has_started && !shard.is_verifying && shard.get_sum(scope.get_parent_digest()).is_none() {
                    requests.entry(shard.owner).or_default().1.push(shard_index);
                }
            } else if (self.has_started || !is_contributor) && !shard.is_reducing {
                for contributor in self.contributors.iter().filter(|id| !shard.contributions.contains_key(id)) {
                    requests.entry(*contributor).or_default().0.push(shard_index);
                }
            }
        }
        // An open replica may have finished, and its update is adopted only from a vetted one. A replica without
        // work may reach no participant. The peer may be quarantined too, because it also fetches every update.
        let Context { ledger, member_id, .. } = *context;
        let is_unreachable = |peer| context.get_link(peer).is_some_and(|link| !link.unreachable_duration.is_zero());
        if requests.keys().any(|peer| !ledger.is_quorum_member(*peer) || is_unreachable(*peer)) {
            let peers = ledger.get_quorum_replicas(context.stage_index);
            let peer = peers.filter(|id| *id != member_id && ledger.is_live(*id)).choose(&mut context.environment.rng);
            peer.into_iter().for_each(|peer| _ = requests.entry(peer).or_default());
        }
        for (peer, (contribution_indices, shard_indices)) in requests {
            scope.send(
                context,
                peer,
                StepBody::ReductionRequest { revision: self.revision, contribution_indices, shard_indices },
            );
        }
    }

    pub fn resend_parts(
        &self,
        context: &mut Context,
        scope: &StepScope,
        requester: MemberId,
        contribution_indices: &[usize],
        shard_indices: &[usize],
    ) {
        for (shard_index, shard) in self.shards.iter().enumerate() {
            let contribution = shard
                .own_contribution
                .as_ref()
                .filter(|_| shard.owner == requester && contribution_indices.contains(&shard_index));
            let sum =
                shard.sum.as_ref().filter(|_| shard.owner == context.member_id && shard_indices.contains(&shard_index));
            for (sent, build_body) in [(contribution, StepBody::Contribution as fn(_) -> _), (sum, StepBody::Shard)] {
                if let Some((part, _)) = sent.filter(|(_, time)| context.is_delivery_overdue(requester, *time)) {
                    scope.send(context, requester, build_body(part.clone()));
                }
            }
        }
    }
}
