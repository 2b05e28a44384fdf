//! Replaces a lead whose reports keep a ready replica out of the run, or lack its stage's acknowledgements.
//!
//! Such reports prove nothing, but an honest lead loses nothing with its role. The coordinator therefore raises the
//! lead's *penalty* in the ledger, which every member adds to that lead's demotion count (`journal/withheld-work.md`).

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::missing_inputs::can_be_live;
use crate::context::Context;
use crate::ledger::{Command, Ledger, MemberId};
use crate::message::{ControlMessage, Health, Message};

/// An honest lead makes a ready replica live within a second.
const OBJECTION_TIMEOUT: Duration = Duration::from_secs(20);
/// A longer gap between two calls means that this process was not running.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// A replica's watch over what its lead reports about it.
#[derive(Default)]
pub(crate) struct ReportMonitor {
    /// Since when the ledger has had this replica as not live although it is ready, and when that was last seen.
    misreport_times: Option<(Instant, Instant)>,
}

impl ReportMonitor {
    /// `coordinator_id` is `None` unless this node's lead claims to reach the coordinator.
    pub fn check_own_state(&mut self, context: &mut Context, health: Health, coordinator_id: Option<MemberId>) {
        let Context { ledger, member_id, now, .. } = *context;
        let is_misreported = !ledger.is_live(member_id)
            && can_be_live(health)
            && !health.has_storage_failed
            && !health.is_leaving
            && context.is_registered()
            && ledger.is_quorum_replica(member_id);
        let previous = self.misreport_times.take().filter(|(_, poll_time)| now - *poll_time < MAX_POLL_INTERVAL);
        let Some(coordinator_id) = coordinator_id.filter(|_| is_misreported) else { return };
        let start_time = previous.map_or(now, |(start_time, _)| start_time);
        if now - start_time < OBJECTION_TIMEOUT + 4 * context.environment.timeout_margin {
            self.misreport_times = Some((start_time, now));
        } else {
            context.send(coordinator_id, Message::Control(ControlMessage::LeadObjection));
        }
    }
}

/// The coordinator's decisions about penalties.
#[derive(Default)]
pub(super) struct LeadPenalties {
    /// The time of each member's last accepted objection, and the number of its objections.
    objections: BTreeMap<MemberId, (Instant, u32)>,
    pending_lead_ids: Vec<MemberId>,
}

impl LeadPenalties {
    /// Each objection doubles the time until the member's next, so that false ones cannot keep a stage without a lead.
    pub fn record_objection(&mut self, ledger: &Ledger, now: Instant, objector: MemberId, lead_id: MemberId) {
        let (last_time, count) = self.objections.get(&objector).copied().unwrap_or((now, 0));
        let min_interval = OBJECTION_TIMEOUT * ((1 << count.min(10)) - 1);
        if ledger.is_quorum_replica(objector) && !ledger.is_live(objector) && now - last_time >= min_interval {
            self.objections.insert(objector, (now, count + 1));
            self.penalize_lead(lead_id);
        }
    }

    pub fn penalize_lead(&mut self, lead_id: MemberId) {
        if !self.pending_lead_ids.contains(&lead_id) {
            self.pending_lead_ids.push(lead_id);
        }
    }

    pub fn take_commands(&mut self) -> impl Iterator<Item = Command> {
        self.pending_lead_ids.drain(..).map(Command::PenalizeLead)
    }
}
