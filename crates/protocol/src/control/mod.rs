//! The two-level control plane: members report to their stage lead, and leads report to the coordinator.

mod absences;
mod acknowledgements;
mod announcement;
mod bottleneck;
mod broken_links;
mod certificates;
mod checksum_audit;
mod clone_detector;
mod command_queue;
mod coordinator;
mod coordinator_route;
mod delay_monitor;
mod departure_rule;
mod eviction_probes;
mod failure_detector;
mod grace_periods;
mod handover;
mod holder_acknowledgement;
mod lead;
mod lead_monitor;
mod lead_penalties;
mod membership;
mod missing_inputs;
mod omission_monitor;
mod outage;
mod overdue_proposals;
mod quarantine;
mod relay;
mod removals;
mod schedule;
mod stage_group;
mod stage_metrics;
mod stage_summary;
mod stagger;
mod stall_explanations;
mod standby_links;
mod subscribers;
mod succession;
mod validator_notices;
mod work_limits;

use std::time::Duration;

pub(crate) use self::bottleneck::BottleneckRelay;
pub(crate) use self::broken_links::BrokenLinks;
pub(crate) use self::clone_detector::CloneDetector;
pub(crate) use self::coordinator::Coordinator;
pub(crate) use self::coordinator_route::{ProposalRouter, is_bulk_command, relay_bulk_commands};
pub(crate) use self::delay_monitor::DelayMonitor;
pub(crate) use self::departure_rule::{DepartureCheck, DepartureKind, is_signing_member, list_successors};
pub(crate) use self::eviction_probes::{check_evictions, record_refutations};
pub(crate) use self::lead_penalties::ReportMonitor;
pub(crate) use self::omission_monitor::{OmissionMonitor, OverdueCommand};
pub(crate) use self::outage::{
    describe_broken_links, describe_late_coordinator, describe_outage, describe_promotion_wait, describe_quarantine,
    describe_silent_stages,
};
pub(crate) use self::relay::{CoordinatorRelay, MAX_RELAY_COUNT, StandbyReports};
pub(crate) use self::removals::{describe_recorded_shortage, describe_removal_wait, list_removal_targets};
pub(crate) use self::stage_group::StageGroup;
pub(crate) use self::stage_metrics::MetricsPoller;
pub(crate) use self::stagger::draw_fallback_delay;
pub(crate) use self::standby_links::StandbyLinks;
pub(crate) use self::subscribers::Subscribers;
pub(crate) use self::validator_notices::notify_validators;

/// The period of heartbeats and stage reports. A change that a commit waits for is sent at once.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(240);
/// Bounds the timeout margin that a peer can claim.
const MAX_TIMEOUT_MARGIN: Duration = Duration::from_secs(10);

/// An overloaded stage tolerates longer gaps, so it also sends fewer heartbeats and reports.
fn get_heartbeat_interval(timeout_margin: Duration) -> Duration {
    HEARTBEAT_INTERVAL + timeout_margin / 4
}

fn decode_margin(milliseconds: u16) -> Duration {
    Duration::from_millis(milliseconds.into()).min(MAX_TIMEOUT_MARGIN)
}
