//! A lead's judgment of whether single members are slow or the whole stage is overloaded.

use std::time::{Duration, Instant};

use super::{Peer, StageGroup, TAKEOVER_GRACE_PERIOD};
use crate::context::Context;
use crate::control::decode_margin;
use crate::responsiveness::{CONFIRMATION_DURATION, OutageFraction, find_outliers};

/// If the role returns within this time to a replica that gave it up for slow links, no other lead has done better.
const LEAD_CYCLE_DURATION: Duration = Duration::from_secs(300);

impl StageGroup {
    pub(super) fn update_median_margin(&mut self, context: &Context) {
        let followers =
            self.get_live_peers(context).filter(|(_, peer)| self.is_lead() && peer.heartbeat.ping.is_none());
        let mut margins: Vec<_> = followers.map(|(_, peer)| peer.heartbeat.margin_milliseconds).collect();
        margins.sort_unstable();
        self.median_margin = decode_margin(margins.get(margins.len().saturating_sub(1) / 2).copied().unwrap_or(0));
    }

    /// As lead, flags the slow members, and ranks itself below another replica if it is slow itself.
    pub(super) fn update_slow_members(&mut self, context: &Context) {
        let Context { ledger, now, member_id: own_id, .. } = *context;
        // If most machines are overloaded, lateness says nothing about a member.
        let Some(lead) = self.lead.as_ref().filter(|_| ledger.saved.is_some() && self.median_margin.is_zero()) else {
            (self.slow_members, self.slowness_start_time) = Default::default();
            return;
        };
        // The round trip at `time` is the age of the newest ping that the peer has answered.
        let get_link_score = |peer: &Peer, time: Instant| {
            let ping_time = peer.heartbeat.pong.map_or(Duration::MAX, Duration::from_millis);
            let round_trip_time = (time - self.start_time).saturating_sub(ping_time).min(lead.get_age(time));
            peer.link.get_score(round_trip_time.saturating_sub(context.environment.timeout_margin))
        };
        let get_pause_score = |peer: &Peer| OutageFraction::from_percent(peer.heartbeat.pause_percent).get_score();
        let find_slow_members = |own_score: f64, get_score: &dyn Fn(&Peer) -> f64| {
            let peers = self.get_live_peers(context).filter(|(id, _)| ledger.is_replica(*id));
            let scores = peers.map(|(member_id, peer)| (member_id, get_score(peer)));
            find_outliers(scores.chain([(own_id, own_score)]).collect())
        };
        let coordinator = self.announcements.get_announcement().map(|announcement| announcement.member_id);
        let round_trip_time = coordinator.map(|member_id| context.get_round_trip_time(member_id));
        let coordinator_score = lead.get_coordinator_score(now, round_trip_time.unwrap_or_default());
        let own_pause_score = self.own_pauses.get_score();

        let mut slow_members = find_slow_members(own_pause_score, &get_pause_score);
        let is_pausing = slow_members.contains(&own_id);
        // If every link is slow, the fault may be this node's. The next lead finds that out.
        let has_only_slow_links = self.peers.values().all(|peer| get_link_score(peer, now) > 1.0);
        if !has_only_slow_links {
            let get_score = |peer: &Peer| get_pause_score(peer).max(get_link_score(peer, peer.arrival_time));
            let outliers = find_slow_members(own_pause_score.max(coordinator_score), &get_score);
            slow_members.extend(outliers.into_iter().filter(|member_id| *member_id != own_id));
        }
        self.slow_members = slow_members;

        let (is_distant, age) = (has_only_slow_links && coordinator_score > 1.0, lead.get_age(now));
        self.link_demotion_time.take_if(|_| !is_distant && age > TAKEOVER_GRACE_PERIOD);
        let follower_duration = self.link_demotion_time.and_then(|time| (now - time).checked_sub(age));
        let has_role_returned = follower_duration.is_some_and(|duration| duration < LEAD_CYCLE_DURATION);
        let is_slow = is_pausing || (is_distant && !has_role_returned);
        self.slowness_start_time = is_slow.then(|| self.slowness_start_time.unwrap_or(now));
        if self.slowness_start_time.is_some_and(|time| now - time >= CONFIRMATION_DURATION) {
            let successors =
                self.peers.iter().filter(|(id, peer)| ledger.is_quorum_replica(**id) && get_pause_score(peer) < 1.0);
            let best_count = successors.filter_map(|(_, peer)| peer.heartbeat.demotion_count.checked_add(1)).min();
            self.demotion_count = self.demotion_count.max(best_count.unwrap_or(0));
            self.link_demotion_time = is_distant.then_some(now);
        }
    }
}
