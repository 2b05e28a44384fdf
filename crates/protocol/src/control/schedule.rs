//! The coordinator's timing: when to begin a rotation, and when to abort an attempt that makes no progress.

use std::time::{Duration, Instant};

use super::work_limits::WorkLimits;
use crate::context::Context;
use crate::ledger::{Command, Ledger};
use crate::message::MemberSummary;
use crate::version::Position;

/// The shortest time without progress after which an attempt is aborted.
const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// The stall timeout is ten step durations, but exceeds one by at most this.
const MAX_STEP_MARGIN: Duration = Duration::from_secs(300);
/// A job that has taken this long explains a lack of progress.
const LONG_JOB_DURATION: Duration = Duration::from_secs(2);
/// Keeps the next rotation's time representable for any interval.
const MAX_CARRIED_ERROR: Duration = Duration::from_secs(3600);
/// The time from a proposal until every node has applied it.
const COMMAND_DELAY: Duration = Duration::from_millis(400);
/// The time from the proposal of a rotation until every node knows the agreed seeds.
const SEED_AGREEMENT_DELAY: Duration = Duration::from_millis(1500);

/// How long a forming run waits for the last few of its replicas.
const FORMATION_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the newest step that stage 0 can have started once it holds the version of `held_step`.
pub(super) fn find_running_step(ledger: &Ledger, held_step: u64) -> u64 {
    let held_step = held_step.max(ledger.get_saved_step());
    let has_weights = |step: &u64| ledger.get_stale_source(0, *step).map_or(step - 1, |it| it.step) <= held_step;
    ledger.get_open_steps().rfind(has_weights).expect("the step after the saved one has its weights")
}

fn does_rotation_await_step(ledger: &Ledger) -> bool {
    ledger.rotation.as_ref().is_some_and(|next| next.after_step > ledger.get_saved_step())
}

pub(super) struct Schedule {
    saved_position: Option<Position>,
    attempt: u64,
    /// When the last step was saved, if this coordinator saw it and training has not stopped since.
    step_save_time: Option<Instant>,
    step_duration: Option<Duration>,
    /// The time of the last save, abort, or report of an advancing step.
    progress_time: Instant,
    /// When a stage last lacked an available quorum.
    outage_time: Option<Instant>,
    /// When a replica last reported a job older than `LONG_JOB_DURATION`.
    long_job_time: Instant,
    work_limits: WorkLimits,
    /// Aborts since the last saved step. Each doubles the stall timeout.
    abort_count: u32,
    /// After an abort, a due rotation folds the saved version, so that a failing step cannot starve it.
    is_recovering: bool,
    /// Whether the last observed ledger had an unsaved rotation.
    has_rotation: bool,
    /// Since when no replica of some stage has had the data or the memory for training.
    missing_input_time: Option<Instant>,
    /// The next rotation is due one interval after this.
    rotation_origin: Instant,
    /// Whether the epoch has started under this coordinator, so that `rotation_origin` accounts for it.
    has_seen_epoch_start: bool,
    rotation_interval: Duration,
    /// When the run starts although it is only nearly formed, or `None` if it is not.
    formation_deadline: Option<Instant>,
    is_formed: bool,
}

impl Schedule {
    pub fn new(ledger: &Ledger, now: Instant, last_rotation_time: Instant) -> Self {
        let mut schedule = Self {
            saved_position: ledger.get_saved_position(),
            attempt: ledger.attempt,
            step_save_time: None,
            step_duration: None,
            progress_time: now,
            outage_time: None,
            long_job_time: now,
            work_limits: WorkLimits::new(ledger.get_config()),
            abort_count: 0,
            is_recovering: false,
            has_rotation: ledger.rotation.is_some(),
            missing_input_time: None,
            rotation_origin: last_rotation_time,
            has_seen_epoch_start: false,
            rotation_interval: ledger.rotation_interval,
            formation_deadline: None,
            is_formed: false,
        };
        schedule.observe_formation(ledger, now);
        schedule
    }

    fn observe_formation(&mut self, ledger: &Ledger, now: Instant) {
        if ledger.saved.is_none() {
            self.is_formed = ledger.is_formed();
            self.formation_deadline =
                ledger.is_nearly_formed().then(|| self.formation_deadline.unwrap_or(now + FORMATION_TIMEOUT));
        }
    }

    pub fn observe_ledger(&mut self, ledger: &Ledger, now: Instant) {
        self.observe_formation(ledger, now);
        // The error carried over from a long interval must not postpone the first rotation of a short one.
        if std::mem::replace(&mut self.rotation_interval, ledger.rotation_interval) != ledger.rotation_interval {
            self.rotation_origin = self.rotation_origin.min(now);
        }
        let had_rotation = std::mem::replace(&mut self.has_rotation, ledger.rotation.is_some());
        let is_aborted = std::mem::replace(&mut self.attempt, ledger.attempt) != ledger.attempt;
        if is_aborted {
            (self.progress_time, self.is_recovering) = (now, true);
            self.work_limits = WorkLimits::new(ledger.get_config());
            self.abort_count = self.abort_count.saturating_add(1);
        }
        let previous = std::mem::replace(&mut self.saved_position, ledger.get_saved_position());
        let Some(saved) = self.saved_position.filter(|saved| previous != Some(*saved)) else { return };
        // The save of the step before a scheduled change cancels the rotation that has waited for it.
        let has_cancelled_rotation = is_aborted && had_rotation && previous.is_some_and(|it| it.epoch == saved.epoch);
        (self.progress_time, self.is_recovering) = (now, has_cancelled_rotation);
        let Some(previous) = previous else {
            self.rotation_origin = now;
            return;
        };
        if saved.step > previous.step {
            if let Some(duration) =
                self.step_save_time.map(|time| (now - time).div_f64((saved.step - previous.step) as f64))
            {
                // One stall must not make the estimate useless.
                self.step_duration = Some(self.step_duration.map_or(duration, |old| (old + duration.min(3 * old)) / 2));
            }
            (self.step_save_time, self.abort_count) = (ledger.is_training().then_some(now), 0);
        }
        if saved.epoch > previous.epoch {
            // Rotations fall on step boundaries. Carrying the error over keeps the mean interval exact.
            let (interval, slack) = (ledger.rotation_interval, (ledger.rotation_interval / 2).min(MAX_CARRIED_ERROR));
            let earliest = now.checked_sub(slack).unwrap_or(now);
            self.rotation_origin =
                self.rotation_origin.checked_add(interval).map_or(now, |origin| origin.clamp(earliest, now + slack));
        }
    }

    /// Records the start of a new epoch. A start that an earlier coordinator recorded replaces this process's first
    /// sight of the epoch, which may follow a restart.
    pub fn decide_epoch_start(&mut self, context: &Context) -> Option<Command> {
        let (Context { ledger, now, .. }, unix_time) = (context, context.environment.get_ledger_time());
        let Some(start_time) = ledger.get_epoch_start() else {
            let is_recordable = ledger.saved.is_some() && context.environment.block_time.is_some();
            self.has_seen_epoch_start = true;
            return is_recordable.then_some(Command::SetEpochStart { unix_seconds: unix_time.as_secs() });
        };
        // Repeated, because the time of the first blocks after a restart is still that of the stop.
        if !self.has_seen_epoch_start {
            let origin = now.checked_sub(unix_time.saturating_sub(start_time));
            self.rotation_origin = self.rotation_origin.min(origin.unwrap_or(*now));
        }
        None
    }

    pub fn observe_inputs(&mut self, has_missing_input: bool, now: Instant) {
        self.missing_input_time = has_missing_input.then(|| self.missing_input_time.unwrap_or(now));
    }

    /// Whether rotations proceed as in a pause. That discards the unsaved steps, so a shorter outage is waited out.
    fn is_training_blocked(&self, now: Instant) -> bool {
        self.missing_input_time.is_some_and(|time| now - time >= self.step_duration.unwrap_or_default())
    }

    /// Whether the next rotation is scheduled after a step that lacks an input.
    pub fn is_rotation_blocked(&self, ledger: &Ledger, now: Instant) -> bool {
        self.is_training_blocked(now) && does_rotation_await_step(ledger)
    }

    /// The recent time between two saved steps.
    pub fn get_step_duration(&self) -> Option<Duration> {
        self.step_duration
    }

    /// Whether a command about the step after the running one will reach every node before that step starts.
    fn is_early_in_step(&self, now: Instant) -> bool {
        let Some((save_time, duration)) = self.step_save_time.zip(self.step_duration) else { return true };
        !(duration / 2..2 * duration).contains(&(now - save_time))
    }

    /// How many overlapped steps stage 0 may start within `delay`, beyond the one that is due next.
    fn count_steps_within(&self, ledger: &Ledger, delay: Duration) -> u32 {
        let step_count = self.step_duration.map_or(0, |duration| delay.div_duration_f32(duration) as u32);
        step_count.min(ledger.get_target_depth() as u32 - 1)
    }

    /// The first step that a plan proposed now will precede, or `None` if the plan should wait for the next step.
    pub fn find_plannable_step(&self, ledger: &Ledger, now: Instant, running_step: u64) -> Option<u64> {
        let step = running_step + 1 + u64::from(self.count_steps_within(ledger, 2 * COMMAND_DELAY));
        self.is_early_in_step(now).then_some(step)
    }

    /// `running_step` is the newest step in progress at stage 0. `is_requested` overrides the interval.
    pub fn decide_rotation(
        &self,
        ledger: &Ledger,
        now: Instant,
        running_step: u64,
        is_requested: bool,
    ) -> Option<Command> {
        let begin = |after_step| Command::BeginRotation { epoch: ledger.next_epoch, after_step };
        let waits_for_step = ledger.is_training() && !self.is_recovering && !self.is_training_blocked(now);
        let overlap_count = ledger.get_depth(running_step) as u32 - 1;
        let last_rotation = ledger.list_rotations().last();
        // Only overlapped steps can start before the previous rotation is saved.
        if last_rotation.is_some() && !(waits_for_step && overlap_count > 0) {
            return None;
        }
        if ledger.saved.is_none() {
            return (self.is_formed || self.formation_deadline.is_some_and(|deadline| now >= deadline))
                .then(|| begin(0));
        }
        let step_duration = self.step_duration.filter(|_| waits_for_step).unwrap_or_default();
        let get_after_step =
            |step_count: u32| (running_step + u64::from(step_count)).min(ledger.get_last_scheduled_step());
        let (interval, interval_count) = (ledger.rotation_interval, 1 + ledger.list_rotations().count() as u32);
        let is_due = |later_step_count: &u32| {
            let fold_time = now + step_duration * (overlap_count + later_step_count) + step_duration * 3 / 2;
            let has_elapsed =
                fold_time.saturating_duration_since(self.rotation_origin) >= interval.saturating_mul(interval_count);
            let after_step = get_after_step(*later_step_count);
            // Rotations that a stall has delayed are not made up in a burst.
            last_rotation.map_or(is_requested || has_elapsed, |last| {
                has_elapsed
                    && ledger.accepts_rotation_after(after_step)
                    && step_duration * (after_step - last.after_step) as u32 >= interval / 2
            })
        };
        // An overlapped step needs the seeds when it starts, so their agreement begins earlier.
        let agreement_step_count = self.count_steps_within(ledger, SEED_AGREEMENT_DELAY);
        // Steps in flight may start together, so consecutive rotations are scheduled for all of them.
        let lookahead_count = if last_rotation.is_some() { overlap_count } else { overlap_count.min(1) };
        let later_step_count = (agreement_step_count..=agreement_step_count + lookahead_count).find(is_due)?;
        if !waits_for_step {
            return Some(begin(ledger.get_saved_step()));
        }
        self.is_early_in_step(now).then(|| begin(get_after_step(later_step_count)))
    }

    /// Returns for how long a step may make no progress, before any abort has doubled that.
    pub fn get_stall_timeout(&self) -> Duration {
        let step_timeout = self.step_duration.map(|duration| duration + (9 * duration).min(MAX_STEP_MARGIN));
        step_timeout.unwrap_or_default().max(MIN_STALL_TIMEOUT + self.work_limits.transfer_duration)
    }

    /// Returns the duration beyond which a step is unusually long. Before the first measurement, that is the longest job.
    pub fn get_long_step_duration(&self) -> Duration {
        if self.step_duration.is_some() { self.get_stall_timeout() } else { self.work_limits.job_duration }
    }

    /// Whether a stage's outage may explain a stall that [`Self::is_stalled`] has just found.
    pub fn has_recent_outage(&self, now: Instant) -> bool {
        self.outage_time.is_some_and(|time| now - time < MIN_STALL_TIMEOUT)
    }

    /// The last resort against a stall that no stage can diagnose.
    pub fn is_stalled<'a>(
        &mut self,
        ledger: &Ledger,
        now: Instant,
        members: impl Iterator<Item = &'a MemberSummary>,
    ) -> bool {
        let has_quorums = (0..ledger.get_stage_count()).all(|stage_index| ledger.has_available_quorum(stage_index));
        let is_idle = ledger.get_transition(ledger.get_saved_position()).is_none()
            || (self.missing_input_time.is_some() && ledger.rotation.is_none());
        if !has_quorums {
            self.outage_time = Some(now);
        }
        if !does_rotation_await_step(ledger) && (!has_quorums || is_idle) {
            self.progress_time = now;
        }
        if now - self.progress_time < LONG_JOB_DURATION {
            return false;
        }
        // An open member could claim progress for ever. Its real progress shows in that of its neighbors.
        for MemberSummary { performance, .. } in members.filter(|member| ledger.is_quorum_replica(member.member_id)) {
            if performance.is_advancing {
                self.progress_time = now;
            }
            if Duration::from_millis(performance.job_delay_milliseconds.into()) >= LONG_JOB_DURATION {
                self.long_job_time = now;
            }
        }
        let idle_timeout = self.get_stall_timeout() * (1 << self.abort_count.min(6));
        now - self.progress_time.max(self.long_job_time) > idle_timeout
            || now - self.progress_time > idle_timeout.max(self.work_limits.job_duration)
    }
}
