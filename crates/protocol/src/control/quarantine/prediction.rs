//! Compares the present step time with the one that a stage would have without a straggler.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use crate::control::decode_margin;
use crate::ledger::{Ledger, MemberId};
use crate::message::{MemberSummary, StageReport};
use crate::planning::UploadSizes;

/// A shorter delay is never worth a repair.
const MIN_STRAGGLER_DELAY: Duration = Duration::from_secs(2);
/// A job that exceeds the straggler's limit by this factor is not expected to finish.
const HUNG_JOB_FACTOR: u32 = 15;
/// A peer whose delay is this many times shorter than the straggler's shows that the stage is not overloaded.
const PROMPT_PEER_FACTOR: u32 = 4;
/// One late save may have another cause, such as a takeover, so it justifies at most this growth of a stage's busy time.
const MAX_UNMEASURED_SLOWDOWN: u32 = 2;
/// Bounds a prediction from the speeds that members claim.
const MAX_STEP_DURATION: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy)]
pub(in crate::control) struct StepTiming {
    /// The recent time between two saved steps.
    pub step_duration: Option<Duration>,
    /// The time since the last save.
    pub save_age: Duration,
    /// The number of steps in flight, whose jobs share each replica's queue.
    pub running_step_count: u32,
}

impl StepTiming {
    /// Returns `step_duration`, or the busy time of the stage of `report` until this coordinator has seen two saves.
    pub fn estimate_step_duration(&self, ledger: &Ledger, report: &StageReport) -> Duration {
        let predict_duration = || {
            let stage_index = ledger.get_member_stage(report.members.first()?.member_id)?;
            let sizes = UploadSizes::new(ledger.get_config(), stage_index);
            Some(predict_busy_duration(ledger, report, &sizes, &ledger.get_available_replicas(stage_index).collect()))
        };
        self.step_duration.or_else(predict_duration).unwrap_or_default().min(MAX_STEP_DURATION)
    }
}

/// Each member's longest job delay within the last `MIN_STRAGGLER_DELAY`, and when it was reported. Without them, the
/// last replica to finish a job that was late on all of them would be a straggler.
#[derive(Default)]
pub(super) struct PeakDelays(BTreeMap<MemberId, (Duration, Instant)>);

fn get_job_delay(member: &MemberSummary) -> Duration {
    Duration::from_millis(member.performance.job_delay_milliseconds.into())
}

impl PeakDelays {
    pub fn record_report(&mut self, ledger: &Ledger, now: Instant, report: &StageReport) {
        for member in &report.members {
            let (peak, time) = self.0.entry(member.member_id).or_insert((Duration::ZERO, now));
            if get_job_delay(member) >= *peak || now - *time > MIN_STRAGGLER_DELAY {
                (*peak, *time) = (get_job_delay(member), now);
            }
        }
        if self.0.len() > ledger.members.len() {
            self.0.retain(|member_id, _| ledger.members.contains_key(member_id));
        }
    }

    /// Returns the replica whose oldest job is older than all steps in flight while its peers keep up, and whether
    /// that job seems to hang.
    pub fn find_late_member(
        &self,
        ledger: &Ledger,
        report: &StageReport,
        timing: StepTiming,
    ) -> Option<(MemberId, bool)> {
        let limit = MIN_STRAGGLER_DELAY.max(timing.step_duration? * timing.running_step_count)
            + decode_margin(report.margin_milliseconds);
        let members = report.members.iter().filter(|member| ledger.is_available(member.member_id));
        let (delay, member_id) = members.clone().map(|member| (get_job_delay(member), member.member_id)).max()?;
        let peaks = members.clone().filter_map(|member| self.0.get(&member.member_id));
        let prompt_count = peaks.filter(|(peak, _)| PROMPT_PEER_FACTOR * *peak < delay).count();
        (delay > limit && 2 * prompt_count >= members.count()).then_some((member_id, delay > HUNG_JOB_FACTOR * limit))
    }
}

/// Whether `others`, the remaining workers of the stage of `report`, would finish a step sooner than they do with `suspect`.
pub(super) fn is_step_shorter_without(
    ledger: &Ledger,
    report: &StageReport,
    timing: StepTiming,
    suspect: MemberId,
    others: &BTreeSet<MemberId>,
) -> bool {
    let all_workers = others.iter().copied().chain([suspect]).collect();
    let sizes = UploadSizes::new(ledger.get_config(), ledger.members[&suspect].stage_index);
    let predict_duration = |workers| predict_busy_duration(ledger, report, &sizes, workers);
    let save_age = timing.save_age.min(MAX_UNMEASURED_SLOWDOWN * predict_duration(&all_workers));
    predict_duration(others) <= timing.step_duration.unwrap_or_default().max(save_age)
}

/// Returns the time for which `workers` would compute or upload in each step, or zero if none has a measured speed.
fn predict_busy_duration(
    ledger: &Ledger,
    report: &StageReport,
    sizes: &UploadSizes,
    workers: &BTreeSet<MemberId>,
) -> Duration {
    let config = ledger.get_config();
    let upload_bytes = (sizes.forward_bytes + sizes.backward_bytes) as f32;
    let get_rate = |MemberSummary { performance, .. }: &MemberSummary| {
        let upload_seconds = performance.uplink_bytes_per_second.map(|rate| upload_bytes / rate);
        Some(1.0 / performance.microbatch_seconds?.max(upload_seconds.unwrap_or(0.0)))
    };
    let members = report.members.iter().filter(|member| workers.contains(&member.member_id));
    let rates: Vec<f32> = members.filter_map(get_rate).collect();
    // A worker without a measurement is assumed to have the mean rate.
    let total_rate = rates.iter().sum::<f32>() * workers.len() as f32 / rates.len() as f32;
    Duration::try_from_secs_f32(config.get_microbatch_count() as f32 / total_rate).unwrap_or_default()
}
