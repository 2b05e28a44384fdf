//! Carries each stage's gradient norm, progress and missing input to the nodes that export them or wait for a step.
//!
//! Leads report them to the coordinator. Stage 0 and the leads poll it, and every other node polls its lead, so the
//! coordinator's connections do not grow with the stages' size. The ledger would send them to every node.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::StageGroup;
use super::bottleneck::combine_resource_times;
use super::stage_summary::StageView;
use crate::context::Context;
use crate::ledger::{Ledger, MemberId};
use crate::message::{AwaitedResult, ControlMessage, Message, MissingInput, PassCounts, StageMetrics};
use crate::status::Status;

/// The interval in stage 0, and the shortest one of a lead that polls for its followers.
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Every volunteer may export metrics, and a stage's replies share its lead's uplink.
const POLL_INTERVAL: Duration = Duration::from_secs(10);
/// After this long without a saved step, every node polls, so that its status names a missing input.
const STALL_THRESHOLD: Duration = Duration::from_secs(5);
/// Waiting for a peer's result is normal for up to this many times `MetricsPoller::save_interval`.
const MAX_NORMAL_WAIT_FACTOR: u32 = 3;

pub(super) fn combine_member_metrics(ledger: &Ledger, view: &StageView) -> StageMetrics {
    let step = ledger.get_saved_step() + 1;
    let pass_counts = view.reports.values().filter_map(|report| report.pass_counts.filter(|counts| counts.0 == step));
    let add_counts = |PassCounts(_, sums), PassCounts(_, counts)| {
        PassCounts(step, [0, 1].map(|index| u32::saturating_add(sums[index], counts[index])))
    };
    StageMetrics {
        gradient_norm: view.reports.values().find_map(|report| report.gradient_norm),
        pass_counts: pass_counts.reduce(add_counts),
        missing_input: None,
        resource_times: combine_resource_times(view.reports.values().filter_map(|report| report.resource_times)),
    }
}

fn describe_missing_input(stage_index: usize, (step, input): (u64, MissingInput)) -> String {
    let cause = match input {
        MissingInput::Data => format!("no replica of stage {stage_index} can read the training data"),
        MissingInput::Memory => format!("no replica of stage {stage_index} has the memory for a microbatch"),
        MissingInput::BatchMemory => {
            format!("the working replicas of stage {stage_index} lack the memory for the batch")
        }
    };
    format!("{cause} of step {step}; rotation and serving continue")
}

#[derive(Default)]
pub(crate) struct MetricsPoller {
    /// The saved step of a run that trains, and when this node first saw it.
    last_save: Option<(u64, Instant)>,
    /// The longest time between two changes of the saved step. Each later change halves its weight.
    save_interval: Option<Duration>,
    request_time: Option<Instant>,
    /// The last reply.
    stages: Vec<StageMetrics>,
    reply_time: Option<Instant>,
    /// The followers that get the next reply.
    requesters: BTreeSet<MemberId>,
}

impl MetricsPoller {
    pub fn send_due_request(&mut self, context: &mut Context, group: &StageGroup) {
        self.send_request(context, group, if context.stage_index == 0 { MIN_POLL_INTERVAL } else { POLL_INTERVAL });
    }

    /// Sends a request unless the last one is more recent than `interval`.
    fn send_request(&mut self, context: &mut Context, group: &StageGroup, interval: Duration) {
        let Some(announcement) = group.announcements.get_announcement() else { return };
        if self.request_time.is_none_or(|time| context.now - time >= interval) {
            self.request_time = Some(context.now);
            let source = group.get_relaying_lead(context).unwrap_or(announcement.member_id);
            context.send(source, Message::Control(ControlMessage::MetricsRequest));
        }
    }

    /// Answers `follower` with a recent reply of the coordinator, or else with the next one.
    pub fn handle_follower_request(&mut self, context: &mut Context, group: &StageGroup, follower: MemberId) {
        self.requesters.insert(follower);
        if self.reply_time.is_some_and(|time| context.now - time < MIN_POLL_INTERVAL) {
            self.answer_requesters(context);
        } else {
            self.send_request(context, group, MIN_POLL_INTERVAL);
        }
    }

    fn answer_requesters(&mut self, context: &mut Context) {
        for requester in std::mem::take(&mut self.requesters) {
            context.send(requester, Message::Control(ControlMessage::Metrics(self.stages.clone())));
        }
    }

    pub fn poll_while_stalled(&mut self, context: &mut Context, group: &StageGroup) {
        let saved_step = context.ledger.get_saved_step();
        let previous_save = self.last_save.take_if(|(step, _)| *step != saved_step || !context.ledger.is_training());
        if let Some((_, time)) = previous_save.filter(|(step, _)| *step != saved_step) {
            self.save_interval = Some((context.now - time).max(self.save_interval.unwrap_or_default() / 2));
        }
        if context.now - self.last_save.get_or_insert((saved_step, context.now)).1 > STALL_THRESHOLD {
            self.send_due_request(context, group);
        }
    }

    /// Names the sender of `awaited`, if its step has lasted much longer than the previous ones.
    pub fn describe_awaited_result(&self, ledger: &Ledger, now: Instant, awaited: AwaitedResult) -> Option<String> {
        let (_, save_time) = self.last_save.filter(|(step, _)| step + 1 == awaited.step)?;
        let (duration, sender) = (now - save_time, ledger.members.get(&awaited.sender)?);
        (duration > MAX_NORMAL_WAIT_FACTOR * self.save_interval?).then(|| {
            let (seconds, step) = (duration.as_secs(), awaited.step);
            format!(
                "no step has been saved for {seconds} s; this node lacks a result of step {step} from replica {} of stage {}",
                sender.public_key, sender.stage_index
            )
        })
    }

    pub fn handle_reply(&mut self, context: &mut Context, stages: Vec<StageMetrics>) {
        if stages.len() == context.ledger.get_stage_count() {
            (self.stages, self.reply_time) = (stages, Some(context.now));
            self.answer_requesters(context);
        }
    }

    /// Adds the figures that a save or a rollback has not outdated.
    pub fn describe_stages(&self, ledger: &Ledger, status: &mut Status) {
        let saved_step = ledger.get_saved_step();
        for (stage, metrics) in status.stages.iter_mut().zip(&self.stages) {
            stage.metrics = StageMetrics {
                gradient_norm: metrics.gradient_norm.filter(|(step, norm)| *step <= saved_step && norm.is_finite()),
                pass_counts: metrics.pass_counts.filter(|counts| counts.0 == saved_step + 1 && ledger.is_training()),
                missing_input: None,
                resource_times: None,
            };
            let missing_input =
                metrics.missing_input.filter(|(step, _)| *step == saved_step + 1 && ledger.is_training());
            status.wait_reasons.extend(missing_input.map(|input| describe_missing_input(stage.stage_index, input)));
        }
    }
}
