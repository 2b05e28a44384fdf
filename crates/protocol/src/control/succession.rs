//! Decides when a coordinator that is slow, or has a weak uplink, passes its role to another voter.

use std::time::{Duration, Instant};

use super::membership::Membership;
use crate::context::Context;
use crate::ledger::MemberId;
use crate::message::MemberSummary;

/// 25 Mbit/s carries the control traffic of 2,048 nodes while they form a run (`journal/headroom.md`).
const SUFFICIENT_UPLINK_BYTES_PER_SECOND: f32 = 25e6 / 8.0;
/// A smaller ratio of two measured uplinks may be noise.
const MIN_UPLINK_RATIO: f32 = 2.5;
/// For how long another voter's uplink must have been better.
const UPLINK_CONFIRMATION_DURATION: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Succession {
    weak_uplink_start_time: Option<Instant>,
    transfer_time: Option<Instant>,
}

impl Succession {
    /// Returns the voter to which consensus should now transfer the leadership.
    pub fn choose_successor(&mut self, context: &Context, membership: &Membership) -> Option<MemberId> {
        let Context { ledger, now, member_id: own_id, .. } = *context;
        let (_, received) = membership.get_reports(now).find(|(stage_index, _)| *stage_index == 0)?;
        let members = received.report.members.iter();
        let get_uplink = |member: &MemberSummary| (member.member_id, member.performance.uplink_bytes_per_second);
        let mut uplinks = members.clone().map(get_uplink);
        let punctual_members = members.filter(|member| !member.performance.has_recent_stalls);
        let candidates = punctual_members.map(get_uplink).filter(|(id, _)| {
            *id != own_id
                && ledger.is_consensus_member(*id)
                && ledger.is_available(*id)
                && !membership.quarantines.is_suspected(*id, now)
        });
        let candidates = candidates.map(|(member_id, uplink)| (member_id, uplink.unwrap_or(0.0)));
        let (successor, best_uplink) = candidates.max_by(|left, right| left.1.total_cmp(&right.1))?;
        let weak_limit = SUFFICIENT_UPLINK_BYTES_PER_SECOND.min(best_uplink / MIN_UPLINK_RATIO);
        let is_weak = uplinks.any(|(id, uplink)| id == own_id && uplink.is_some_and(|uplink| uplink < weak_limit));
        self.weak_uplink_start_time = is_weak.then(|| self.weak_uplink_start_time.unwrap_or(now));
        let is_due = context.environment.stall_monitor.is_stalling()
            || membership.quarantines.has_late_heartbeats(own_id, now)
            || self.weak_uplink_start_time.is_some_and(|time| now - time >= UPLINK_CONFIRMATION_DURATION);
        if !is_due || self.transfer_time.is_some_and(|time| now - time < RETRY_INTERVAL) {
            return None;
        }
        self.transfer_time = Some(now);
        Some(successor)
    }
}
