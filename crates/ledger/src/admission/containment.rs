//! Containment of bad contributions: the ledger's response to the reports of receivers.
//!
//! A report moves the sender's microbatches to the other replicas of its stage. A sender that is reported in several
//! steps is evicted and suspended.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::state::AdmissionStatus;
use crate::{Ledger, MemberId};

/// A member is evicted once it has been reported this often.
const REPORT_LIMIT: u32 = 3;
/// Reports are forgotten after this many steps without another.
const REPORT_RETENTION_STEPS: u64 = 100;
/// The length of a first suspension. Each further one doubles it.
const SUSPENSION_EPOCHS: u64 = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Reports {
    count: u32,
    reporters: BTreeSet<MemberId>,
    /// The saved step at the last counted report, and that report's ledger index.
    step: u64,
    ledger_index: u64,
    suspension_count: u32,
    suspended_until_epoch: u64,
}

/// The reports in the ledger.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Containment {
    reports: BTreeMap<MemberId, Reports>,
    /// Members whose word alone has evicted another. Each can do that once, which bounds what a Byzantine member
    /// achieves.
    sole_reporters: BTreeSet<MemberId>,
}

impl Ledger {
    /// Returns the first epoch in which `member_id` may return, if that is in the future.
    pub fn get_suspension_end(&self, member_id: MemberId) -> Option<u64> {
        let epoch = self.get_saved_position()?.epoch;
        Some(self.admission.containment.reports.get(&member_id)?.suspended_until_epoch).filter(|end| *end > epoch)
    }

    /// `ledger_index` is the reporter's, so that the reports of one incident count once.
    pub fn record_invalid_tensor(&mut self, reporter: MemberId, sender: MemberId, ledger_index: u64) {
        let (Some(stage_index), Some(saved)) = (self.get_member_stage(sender), self.get_saved_position()) else {
            return;
        };
        let last_index = self.get_stage_count() - 1;
        let is_neighbor = |reporter_stage: usize| {
            reporter_stage.abs_diff(stage_index) <= 1 || (stage_index, reporter_stage) == (0, last_index)
        };
        let substitute_count =
            self.get_available_replicas(stage_index).filter(|member_id| *member_id != sender).count();
        if !self.is_replica(reporter)
            || !self.get_member_stage(reporter).is_some_and(is_neighbor)
            || substitute_count == 0
        {
            return;
        }
        // Open reporters can have work redone, but no number of them can evict a vetted replica.
        if self.is_quorum_member(sender) && !self.is_quorum_member(reporter) {
            return self.set_availability(sender, false);
        }
        let remaining_count =
            self.get_quorum_replicas(stage_index).filter(|id| *id != sender && self.is_available(*id)).count();
        let keeps_quorum = !self.is_quorum_member(sender) || remaining_count >= self.get_quorum_size(stage_index);
        let is_available = self.is_available(sender);
        let containment = &mut self.admission.containment;
        let reports = containment.reports.entry(sender).or_default();
        if saved.step > reports.step + REPORT_RETENTION_STEPS {
            (reports.count, reports.reporters) = Default::default();
        }
        reports.reporters.insert(reporter);
        if ledger_index < reports.ledger_index || !is_available {
            return;
        }
        (reports.count, reports.step, reports.ledger_index) = (reports.count + 1, saved.step, self.index);
        if reports.count >= REPORT_LIMIT
            && keeps_quorum
            && (reports.reporters.len() > 1 || containment.sole_reporters.insert(reporter))
        {
            reports.suspended_until_epoch = saved.epoch + (SUSPENSION_EPOCHS << reports.suspension_count.min(16));
            (reports.count, reports.reporters) = Default::default();
            reports.suspension_count += 1;
            self.deactivate_member(sender, AdmissionStatus::Inactive);
        }
        self.set_availability(sender, false);
    }
}
