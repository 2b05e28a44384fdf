//! The choice of a stage's lead, and the delay that keeps all but the best candidates quiet.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{FIRST_LEAD_CANDIDATE_COUNT, StageGroup, TAKEOVER_GRACE_PERIOD};
use crate::context::Context;
use crate::control::lead::Lead;
use crate::event::Event;
use crate::ledger::MemberId;
use crate::message::Heartbeat;

/// A new lead delays its first report and broadcast by this much for each further better member that has sent no
/// heartbeat. Otherwise every member of a stage that is still connecting would dial its whole stage and the voters.
const DELAY_PER_UNHEARD_MEMBER: Duration = Duration::from_millis(500);
const MAX_REPORT_DELAY: Duration = Duration::from_secs(6);

impl StageGroup {
    /// Adjusts the ranking to the `heartbeat` of `sender`, a replica that acts as lead.
    pub(super) fn observe_other_lead(&mut self, context: &Context, sender: MemberId, heartbeat: &Heartbeat) {
        let is_returning = !context.is_registered() || !context.ledger.is_available(context.member_id);
        // A takeover delays saves, so a returning replica does not displace a working lead.
        if is_returning
            && heartbeat.is_established_lead
            && context.member_id < sender
            && !self.peers.contains_key(&sender)
        {
            // A leaving lead has the count `u32::MAX`. Copying it would keep this replica from ever leading.
            self.demotion_count = self.demotion_count.max(heartbeat.demotion_count.checked_add(1).unwrap_or(0));
        }
        let Some(lead) = self.lead_id.and_then(|lead_id| self.peers.get_mut(&lead_id)) else { return };
        if self.lead_id != Some(sender) {
            lead.detector.confirm_suspicion(context.now, context.environment.timeout_margin);
        } else if heartbeat.demotion_count > lead.heartbeat.demotion_count {
            // The lead asks for a successor, so former leads are candidates again.
            self.peers.values_mut().for_each(|peer| peer.has_timed_out_as_lead = false);
        }
    }

    pub(super) fn may_report(&self, context: &Context, lead: &Lead) -> bool {
        // Under load a better member needs longer to reach its stage, so every delay grows in proportion.
        let slowdown = 1.0 + context.environment.timeout_margin.div_duration_f64(TAKEOVER_GRACE_PERIOD);
        let (ledger, age) = (context.ledger, lead.get_age(context.now).div_f64(slowdown));
        if age >= MAX_REPORT_DELAY || lead.has_coordinator_contact(context.now) {
            return true;
        }
        // Members that start together are unavailable until they have registered and caught up.
        let is_starting = context.now - self.start_time < MAX_REPORT_DELAY;
        let unheard_members = ledger.list_present_members().filter(|(member_id, member)| {
            **member_id < context.member_id
                && member.stage_index == context.stage_index
                && (member.is_available || (is_starting && ledger.admission.is_active(**member_id)))
                && !self.peers.contains_key(member_id)
                && ledger.is_quorum_member(**member_id)
        });
        age >= DELAY_PER_UNHEARD_MEMBER * unheard_members.skip(FIRST_LEAD_CANDIDATE_COUNT).count() as u32
    }

    pub(super) fn choose_lead(&mut self, context: &mut Context) {
        let ranks = self.get_live_peers(context).map(|(member_id, peer)| (peer.heartbeat.demotion_count, member_id));
        let ranks = ranks.chain([(self.demotion_count, context.member_id)]);
        let ranks = ranks.filter(|(_, member_id)| context.ledger.is_quorum_member(*member_id));
        // Before a stage has replicas, its members lead, so that they can register.
        let lead_id = ranks
            .min_by_key(|&(count, id)| {
                let has_timed_out = self.peers.get(&id).is_some_and(|peer| peer.has_timed_out_as_lead);
                let is_deposed = has_timed_out && !context.ledger.is_available(id);
                let count = count.saturating_add(context.ledger.get_lead_penalty(id));
                (self.lead_monitor.is_suspected(id), !context.ledger.is_replica(id), is_deposed, count, id)
            })
            .map(|rank| rank.1);
        // A new learner first looks for its lead. If every joiner led, the coordinator would feed each the ledger.
        let is_searching = lead_id == Some(context.member_id)
            && context.now - self.start_time < TAKEOVER_GRACE_PERIOD + context.environment.timeout_margin
            && !context.ledger.is_replica(context.member_id)
            && find_lead_candidates(context).first() != Some(&context.member_id);
        let lead_id = lead_id.filter(|_| !is_searching);
        if lead_id == self.lead_id {
            return;
        }
        if let Some(previous) = self.lead_id.and_then(|member_id| self.peers.get_mut(&member_id)) {
            previous.has_failed_as_lead = true;
            previous.has_timed_out_as_lead |=
                !previous.detector.is_alive(context.now, Duration::ZERO, context.environment.timeout_margin);
        }
        (self.lead_id, self.heartbeat_time, self.sent_votes) = (lead_id, None, Vec::new());
        self.lead = (lead_id == Some(context.member_id)).then(|| Lead::new(context.now));
        if self.is_lead() {
            context.emit_event(Event::BecameLead);
        }
    }
}

/// The stage's vetted replicas, and while none of them is live, its first other members that may lead.
pub(super) fn find_lead_candidates(context: &Context) -> BTreeSet<MemberId> {
    let ledger = context.ledger;
    let mut candidates = ledger.replicas[context.stage_index].clone();
    candidates.retain(|member_id| ledger.is_quorum_member(*member_id));
    if !candidates.iter().any(|member_id| ledger.is_live(*member_id)) {
        let members = ledger.list_present_members().filter(|(_, member)| member.stage_index == context.stage_index);
        let learners = members.map(|(member_id, _)| *member_id).filter(|member_id| {
            !ledger.is_replica(*member_id)
                && ledger.is_quorum_member(*member_id)
                && ledger.admission.is_active(*member_id)
        });
        candidates.extend(learners.take(FIRST_LEAD_CANDIDATE_COUNT));
    }
    candidates
}
