//! Carries each stage's gradient norm and progress to the nodes that export them.
//!
//! Leads report them to the coordinator, which those nodes poll. The ledger would send them to every node.

use std::time::{Duration, Instant};

use super::stage_summary::StageView;
use crate::context::Context;
use crate::feature::Feature;
use crate::ledger::{Ledger, MemberId};
use crate::message::{ControlMessage, Message, PassCounts, StageMetrics};
use crate::status::Status;

const FIRST_STAGE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Every volunteer may export metrics, and all replies share the coordinator's uplink.
const POLL_INTERVAL: Duration = Duration::from_secs(10);

pub(super) fn combine_member_metrics(ledger: &Ledger, view: &StageView) -> StageMetrics {
    let step = ledger.get_saved_step() + 1;
    let pass_counts = view.reports.values().filter_map(|report| report.pass_counts.filter(|counts| counts.0 == step));
    let add_counts = |PassCounts(_, sums), PassCounts(_, counts)| {
        PassCounts(step, [0, 1].map(|index| u32::saturating_add(sums[index], counts[index])))
    };
    StageMetrics {
        gradient_norm: view.reports.values().find_map(|report| report.gradient_norm),
        pass_counts: pass_counts.reduce(add_counts),
    }
}

#[derive(Default)]
pub(crate) struct MetricsPoller {
    request_time: Option<Instant>,
    /// The last reply.
    stages: Vec<StageMetrics>,
}

impl MetricsPoller {
    pub fn send_due_request(&mut self, context: &mut Context, coordinator_id: MemberId) {
        let interval = if context.stage_index == 0 { FIRST_STAGE_POLL_INTERVAL } else { POLL_INTERVAL };
        if context.ledger.is_active(Feature::StageMetrics)
            && self.request_time.is_none_or(|time| context.now - time >= interval)
        {
            self.request_time = Some(context.now);
            context.send(coordinator_id, Message::Control(ControlMessage::MetricsRequest));
        }
    }

    pub fn handle_reply(&mut self, ledger: &Ledger, stages: Vec<StageMetrics>) {
        if stages.len() == ledger.get_stage_count() {
            self.stages = stages;
        }
    }

    /// Adds the figures that a save or a rollback has not outdated.
    pub fn describe_stages(&self, ledger: &Ledger, status: &mut Status) {
        let saved_step = ledger.get_saved_step();
        for (stage, metrics) in status.stages.iter_mut().zip(&self.stages) {
            stage.metrics = StageMetrics {
                gradient_norm: metrics.gradient_norm.filter(|(step, norm)| *step <= saved_step && norm.is_finite()),
                pass_counts: metrics.pass_counts.filter(|counts| counts.0 == saved_step + 1 && ledger.is_training()),
            };
        }
    }
}
