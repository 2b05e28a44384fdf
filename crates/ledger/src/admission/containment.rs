//! Containment of bad contributions: the ledger's response to the reports of receivers.
//!
//! A report moves the sender's microbatches to the other replicas of its stage. A sender that is reported in several
//! steps is suspended. A report proves nothing, so a voting replica then loses only its work, unless most of a stage has
//! reported it (`journal/bugs/false-reports-evict-honest-replicas.md`).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::MemberId;
use crate::encoding::is_default;

/// A member is suspended once it has been reported this often.
pub(super) const REPORT_LIMIT: u32 = 3;
/// Replaces `REPORT_LIMIT` while steps overlap, if several voting replicas of the stage have been reported, or if no
/// substitute has repeated the refused work.
pub(super) const SHARED_REPORT_LIMIT: u32 = 12;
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
    /// Whether [`Containment::discard_shared_reports`] has discarded reports that would still be retained.
    #[serde(default, skip_serializing_if = "is_default")]
    has_shared_report: bool,
    /// With overlapped steps, the step of each counted incident, unless its attempt was aborted before that step was saved.
    #[serde(default, skip_serializing_if = "is_default")]
    incident_steps: Vec<u64>,
}

impl Reports {
    fn clear_incidents(&mut self) {
        (self.count, self.reporters, self.has_shared_report, self.incident_steps) = Default::default();
    }
}

/// The reports in the ledger.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Containment {
    reports: BTreeMap<MemberId, Reports>,
    /// Members whose reports alone have suspended another. Each can do that once, which bounds what a Byzantine member
    /// achieves.
    sole_reporters: BTreeSet<MemberId>,
}

impl Containment {
    pub fn get_suspension_end(&self, member_id: MemberId, epoch: u64) -> Option<u64> {
        Some(self.reports.get(&member_id)?.suspended_until_epoch).filter(|end| *end > epoch)
    }

    /// Keeps the length of the suspensions that last beyond `epoch`, although a restart skips `epoch_count` epochs.
    pub fn skip_epochs(&mut self, epoch: u64, epoch_count: u64) {
        let suspended = self.reports.values_mut().filter(|reports| reports.suspended_until_epoch > epoch);
        suspended.for_each(|reports| reports.suspended_until_epoch += epoch_count);
    }

    /// Returns whether the reporter's `ledger_index` shows an incident that has not been counted.
    pub fn add_reporter(&mut self, sender: MemberId, reporter: MemberId, step: u64, ledger_index: u64) -> bool {
        let reports = self.reports.entry(sender).or_default();
        if step > reports.step + REPORT_RETENTION_STEPS {
            reports.clear_incidents();
        }
        reports.reporters.insert(reporter);
        ledger_index >= reports.ledger_index
    }

    /// Forgets the reports that have not led to a suspension.
    pub fn forget_incidents(&mut self) {
        self.reports.values_mut().for_each(Reports::clear_incidents);
    }

    /// Whether `member_id` has been reported within `REPORT_RETENTION_STEPS` of `step`.
    pub fn has_recent_report(&self, member_id: MemberId, step: u64) -> bool {
        let reports = self.reports.get(&member_id).filter(|it| it.has_shared_report || !it.reporters.is_empty());
        reports.is_some_and(|reports| step.abs_diff(reports.step) <= REPORT_RETENTION_STEPS)
    }

    /// Does not change the result of [`Self::has_recent_report`].
    pub fn discard_shared_reports(&mut self, member_id: MemberId) {
        let reports = self.reports.entry(member_id).or_default();
        reports.clear_incidents();
        reports.has_shared_report = true;
    }

    pub fn list_reporters(&self, sender: MemberId) -> impl Iterator<Item = MemberId> {
        self.reports.get(&sender).into_iter().flat_map(|reports| &reports.reporters).copied()
    }

    /// Returns the number of incidents of `sender`.
    pub fn count_incident(&mut self, sender: MemberId, step: u64, ledger_index: u64) -> u32 {
        let reports = self.reports.entry(sender).or_default();
        (reports.count, reports.step, reports.ledger_index) = (reports.count + 1, step, ledger_index);
        reports.count
    }

    /// Records that the last incident of `sender` was in `step`. Returns the number of its earlier ones whose steps are
    /// saved, so that a substitute has computed the same work on the same weights within the limits.
    pub fn count_confirmed_incidents(&mut self, sender: MemberId, step: u64, saved_step: u64) -> u32 {
        let steps = &mut self.reports.entry(sender).or_default().incident_steps;
        let confirmed_count = steps.iter().filter(|step| **step <= saved_step).count() as u32;
        steps.extend(Some(step).filter(|_| steps.len() < SHARED_REPORT_LIMIT as usize));
        confirmed_count
    }

    /// Follows an abort, after which the steps beyond `saved_step` run on other weights.
    pub fn discard_unsaved_steps(&mut self, saved_step: u64) {
        self.reports.values_mut().for_each(|reports| reports.incident_steps.retain(|step| *step <= saved_step));
    }

    /// Suspends `sender` from `epoch`, and returns true, unless its only reporter has already suspended a member alone.
    pub fn suspend_member(&mut self, sender: MemberId, reporter: MemberId, epoch: u64) -> bool {
        let reports = self.reports.entry(sender).or_default();
        let is_permitted = reports.reporters.len() > 1 || self.sole_reporters.insert(reporter);
        if is_permitted {
            reports.suspended_until_epoch = epoch + (SUSPENSION_EPOCHS << reports.suspension_count.min(16));
            reports.clear_incidents();
            reports.suspension_count += 1;
        }
        is_permitted
    }
}
