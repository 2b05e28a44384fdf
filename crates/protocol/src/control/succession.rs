//! Decides when a coordinator that is slow, or has a slow disk, a weak uplink or cut links, passes its role to another voter.

use std::time::{Duration, Instant};

use super::membership::Membership;
use crate::context::Context;
use crate::ledger::{MemberId, QuarantineCause};
use crate::message::MemberSummary;

/// 25 Mbit/s carries the control traffic of 2,048 nodes while they form a run (`journal/headroom.md`).
const SUFFICIENT_UPLINK_BYTES_PER_SECOND: f32 = 25e6 / 8.0;
/// A smaller ratio of two measured uplinks may be noise.
const MIN_UPLINK_RATIO: f32 = 2.5;
/// Every block waits for two writes of its proposer, but a quorum waits for no single other validator.
const MIN_SLOW_WRITE_MILLISECONDS: u32 = 150;
/// A smaller ratio of two mean durations of writes may be noise.
const MIN_WRITE_RATIO: u32 = 4;
/// For how long another voter's uplink or disk must have been better.
const COMPARISON_CONFIRMATION_DURATION: Duration = Duration::from_secs(10);
/// Votes cross a cut link only as answers to polls, so a block then takes at least this long.
const MIN_POLLED_BLOCK_DURATION: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// A successor was punctual when it was chosen. If its heartbeats are late this soon after a transfer, or after the last
/// such lateness, the role's own work causes that, and would delay any other voter too.
const ROLE_LOAD_WINDOW: Duration = Duration::from_secs(60);
/// Late heartbeats cost the coordinator its training work first. On a slow uplink, that alone makes them punctual again.
const LATENESS_CONFIRMATION_DURATION: Duration = Duration::from_secs(5);

/// Whether the writes of votes of `member` take much longer than those of `other`.
fn has_slower_disk(member: &MemberSummary, other: &MemberSummary) -> bool {
    let [milliseconds, other_milliseconds] =
        [member, other].map(|it| it.performance.vote_write_milliseconds.unwrap_or(0));
    milliseconds >= MIN_SLOW_WRITE_MILLISECONDS && milliseconds / MIN_WRITE_RATIO >= other_milliseconds
}

pub(super) struct Succession {
    /// The start of the term, or when the role's work has last delayed this node's heartbeats.
    role_load_time: Instant,
    lateness_start_time: Option<Instant>,
    weak_uplink_start_time: Option<Instant>,
    slow_disk_start_time: Option<Instant>,
    transfer_time: Option<Instant>,
}

impl Succession {
    pub fn new(now: Instant) -> Self {
        Self {
            role_load_time: now,
            lateness_start_time: None,
            weak_uplink_start_time: None,
            slow_disk_start_time: None,
            transfer_time: None,
        }
    }

    /// Returns the voter to which consensus should now transfer the leadership.
    pub fn choose_successor(&mut self, context: &Context, membership: &Membership) -> Option<MemberId> {
        let Context { ledger, now, member_id: own_id, .. } = *context;
        let is_late = membership.quarantines.has_late_heartbeats(own_id, now);
        self.lateness_start_time = is_late.then(|| self.lateness_start_time.unwrap_or(now));
        let is_transferred = context.environment.commit_pace.is_role_transferred;
        let is_role_load = is_transferred && now - self.role_load_time < ROLE_LOAD_WINDOW;
        if is_late && is_role_load {
            self.role_load_time = now;
        }
        let (_, received) = membership.get_reports(now).find(|(stage_index, _)| *stage_index == 0)?;
        let members = received.report.members.iter();
        let get_uplink = |member: &MemberSummary| (member.member_id, member.performance.uplink_bytes_per_second);
        let mut uplinks = members.clone().map(get_uplink);
        let own_summary = members.clone().find(|member| member.member_id == own_id);
        let mut candidates = Vec::from_iter(members.filter(|MemberSummary { member_id: id, performance, .. }| {
            *id != own_id
                && !performance.has_recent_stalls
                && ledger.is_consensus_member(*id)
                && ledger.is_available(*id)
                && !membership.quarantines.is_suspected(*id, now)
        }));
        let outperforms_own_disk = |member: &&MemberSummary| own_summary.is_some_and(|it| has_slower_disk(it, member));
        let has_slow_disk = candidates.iter().any(outperforms_own_disk);
        self.slow_disk_start_time = has_slow_disk.then(|| self.slow_disk_start_time.unwrap_or(now));
        // The disk decides before the uplink, or else the role would return.
        if has_slow_disk {
            candidates.retain(outperforms_own_disk);
        }
        candidates.retain(|member| own_summary.is_none_or(|it| !has_slower_disk(member, it)));
        let candidates = candidates.into_iter().map(get_uplink);
        // An unmeasured uplink is not known to be slow. It gets one try, or else the role would visit every voter.
        let default_uplink = if is_transferred { 0.0 } else { SUFFICIENT_UPLINK_BYTES_PER_SECOND };
        let candidates = candidates.map(|(member_id, uplink)| (member_id, uplink.unwrap_or(default_uplink)));
        let (successor, best_uplink) = candidates.max_by(|left, right| left.1.total_cmp(&right.1))?;
        let weak_limit = SUFFICIENT_UPLINK_BYTES_PER_SECOND.min(best_uplink / MIN_UPLINK_RATIO);
        let is_weak = uplinks.any(|(id, uplink)| id == own_id && uplink.is_some_and(|uplink| uplink < weak_limit));
        self.weak_uplink_start_time = is_weak.then(|| self.weak_uplink_start_time.unwrap_or(now));
        let has_cut_links = context.environment.commit_pace.block_duration >= MIN_POLLED_BLOCK_DURATION
            && matches!(
                ledger.get_quarantine_cause(own_id),
                Some(QuarantineCause::UnreachablePeers | QuarantineCause::UnreachableMember)
            );
        let is_due = context.environment.stall_monitor.is_stalling()
            || (!is_role_load && has_cut_links)
            || (!is_role_load
                && self.lateness_start_time.is_some_and(|time| now - time >= LATENESS_CONFIRMATION_DURATION))
            || [self.weak_uplink_start_time, self.slow_disk_start_time]
                .into_iter()
                .flatten()
                .any(|time| now - time >= COMPARISON_CONFIRMATION_DURATION);
        if !is_due || self.transfer_time.is_some_and(|time| now - time < RETRY_INTERVAL) {
            return None;
        }
        self.transfer_time = Some(now);
        Some(successor)
    }
}
