//! Opens the connections that a repair or a takeover needs before the failure, which saves it two round trips.

use std::time::{Duration, Instant};

use crate::context::Context;
use crate::ledger::MemberId;

const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// Connecting every pair of larger neighboring stages would multiply a node's connections.
const MAX_NEIGHBOR_REPLICA_COUNT: usize = 8;
/// The lead and the replicas that follow it in rank.
const LEAD_CANDIDATE_COUNT: usize = 3;

#[derive(Default)]
pub(crate) struct StandbyLinks {
    refresh_time: Option<Instant>,
}

impl StandbyLinks {
    pub fn refresh_connections(&mut self, context: &mut Context, coordinator: MemberId) {
        let Context { ledger, now, member_id: own_id, stage_index, .. } = *context;
        let is_overloaded = !context.environment.timeout_margin.is_zero();
        let is_due = self.refresh_time.is_none_or(|time| now - time >= REFRESH_INTERVAL);
        if !is_due || is_overloaded || !ledger.is_training() || !context.is_registered() {
            return;
        }
        self.refresh_time = Some(now);
        // Stage 0 sends targets to the last stage, so the stages form a ring.
        let stage_count = ledger.get_stage_count();
        let stages = [1, stage_count - 1].into_iter().map(|offset| (stage_index + offset) % stage_count);
        let stages = stages.filter(|index| ledger.replicas[*index].len() <= MAX_NEIGHBOR_REPLICA_COUNT);
        let mut peers: Vec<_> = stages.flat_map(|index| ledger.get_available_replicas(index)).collect();
        peers.iter().for_each(|peer| context.request_certificate(*peer));
        let candidates = ledger.get_quorum_replicas(stage_index).filter(|member_id| ledger.is_available(*member_id));
        if candidates.take(LEAD_CANDIDATE_COUNT).any(|member_id| member_id == own_id) {
            peers.push(coordinator);
        }
        let members = peers.iter().filter(|peer| **peer != own_id).filter_map(|peer| ledger.members.get(peer));
        context.environment.outbox.connect_peers(members.map(|member| member.public_key));
    }
}
