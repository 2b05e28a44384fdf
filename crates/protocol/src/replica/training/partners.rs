//! Connects to this replica's partners in the reduction, and verifies their certificates, before a step needs them.
//!
//! All stages receive their first plan at once. Had every replica dialed its whole stage then, the handshakes would
//! starve heartbeats and tensors (`journal/headroom.md`).

use crate::context::Context;
use crate::ledger::MemberId;

const MAX_REQUESTS_PER_TICK: usize = 2;

#[derive(Default)]
pub(in crate::replica) struct ReductionPartners {
    revision: Option<u64>,
    /// The next one is last.
    pending_members: Vec<MemberId>,
}

impl ReductionPartners {
    pub fn handle_tick(&mut self, context: &mut Context) {
        let (ledger, own_id) = (context.ledger, context.member_id);
        let Some(plan) = ledger.plans.last().filter(|_| context.is_registered()) else { return };
        let plan = &plan.stages[context.stage_index];
        if self.revision.replace(plan.revision) != Some(plan.revision) {
            let is_owner = plan.get_active_shares().any(|share| share.member_id == own_id && share.shard_weight > 0);
            let partners = plan.get_active_shares().filter(|share| is_owner || share.shard_weight > 0);
            self.pending_members = partners.map(|share| share.member_id).filter(|id| *id != own_id).collect();
            // In cyclic order from its own ID, one end of a pair dials well before the other, which reuses the connection.
            self.pending_members.sort_by_key(|id| std::cmp::Reverse(id.0.wrapping_sub(own_id.0)));
            self.pending_members.dedup();
        }
        if ledger.is_available(own_id) {
            let remaining_count = self.pending_members.len().saturating_sub(MAX_REQUESTS_PER_TICK);
            self.pending_members.drain(remaining_count..).for_each(|member_id| context.request_certificate(member_id));
        }
    }
}
