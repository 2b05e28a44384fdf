//! Notices a lead that sends heartbeats, but withholds the coordinator's announcements or the ledger entries that they
//! name.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::ledger::MemberId;
use crate::message::{AnnouncementVersion, CoordinatorAnnouncement};

/// Longer than an honest lead without a coordinator waits before it raises its demotion count.
const WITHHOLDING_TIMEOUT: Duration = Duration::from_secs(12);
/// How long a lead that has withheld ranks below every other member.
const SUSPICION_DURATION: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct LeadMonitor {
    pub timeout_margin: Duration,
    /// The followed lead, its highest demotion count, and the time by which it must deliver the next announcement.
    lead: Option<(MemberId, u32, Instant)>,
    /// The last announcement whose ledger index this node has reached.
    confirmed_version: AnnouncementVersion,
    suspicion_deadlines: BTreeMap<MemberId, Instant>,
}

impl LeadMonitor {
    /// `lead` is the followed member with its last heartbeat's demotion count and `is_established_lead`, or `None` if
    /// this node follows nobody. A higher count excuses only a lead without a coordinator: a learner knows no successor.
    pub fn observe_lead(
        &mut self,
        now: Instant,
        lead: Option<(MemberId, u32, bool)>,
        announcement: Option<&CoordinatorAnnouncement>,
        ledger_index: u64,
    ) {
        self.suspicion_deadlines.retain(|_, deadline| now < *deadline);
        let version = announcement
            .filter(|announcement| announcement.ledger_index <= ledger_index)
            .map(|announcement| announcement.version);
        let has_progress =
            version.is_some_and(|version| std::mem::replace(&mut self.confirmed_version, version) != version);
        match (self.lead, lead) {
            (Some((previous_id, previous_count, deadline)), Some((lead_id, demotion_count, is_established)))
                if previous_id == lead_id && (is_established || demotion_count <= previous_count) && !has_progress =>
            {
                self.lead = Some((lead_id, previous_count.max(demotion_count), deadline));
                if now >= deadline + 2 * self.timeout_margin {
                    self.suspicion_deadlines.insert(lead_id, now + SUSPICION_DURATION);
                }
            }
            _ => self.lead = lead.map(|(lead_id, count, _)| (lead_id, count, now + WITHHOLDING_TIMEOUT)),
        }
    }

    /// Does not hold `duration` against the lead, because this process was not running.
    pub fn extend_deadline(&mut self, duration: Duration) {
        self.lead.iter_mut().for_each(|(_, _, deadline)| *deadline += duration);
    }

    pub fn is_suspected(&self, member_id: MemberId) -> bool {
        self.suspicion_deadlines.contains_key(&member_id)
    }

    pub fn get_suspected_members(&self) -> impl Iterator<Item = MemberId> + '_ {
        self.suspicion_deadlines.keys().copied()
    }
}
