//! Records in the history that a rotation is late although P5's condition holds, and decides when it is overdue.

use std::time::{Duration, Instant};

use super::work_limits::WorkLimits;
use crate::context::Context;
use crate::event::{DELAY_REPORT_INTERVAL, Event};
use crate::ledger::Ledger;

/// How long a due rotation of a small model may take once it waits for no step.
const ROTATION_TOLERANCE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct DelayMonitor {
    /// Since when the condition has held without a report.
    start_time: Option<Instant>,
    /// The attempt and the saved step at the time when the rotation became due.
    due_state: Option<(u64, u64)>,
    is_waiting_for_step: bool,
    /// A ledger index, and whether every stage had a quorum at it. Counting visits every member.
    quorum_state: Option<(u64, bool)>,
}

impl DelayMonitor {
    /// Whether `status` should report an epoch that has lasted for `epoch_age`.
    pub fn is_rotation_overdue(&self, ledger: &Ledger, epoch_age: Duration) -> bool {
        let delay = epoch_age.saturating_sub(ledger.rotation_interval).checked_sub(ROTATION_TOLERANCE);
        !self.is_waiting_for_step
            && delay.is_some_and(|delay| delay > WorkLimits::new(ledger.get_config()).transfer_duration)
    }

    fn has_quorums(&mut self, ledger: &Ledger) -> bool {
        let has_quorums = || (0..ledger.get_stage_count()).all(|stage_index| ledger.has_available_quorum(stage_index));
        self.quorum_state.take_if(|(index, _)| *index != ledger.index);
        self.quorum_state.get_or_insert_with(|| (ledger.index, has_quorums())).1
    }

    /// `rotation_time` is when this node saw the last rotation commit.
    pub fn handle_tick(&mut self, context: &mut Context, rotation_time: Instant, has_coordinator_contact: bool) {
        let Context { ledger, now, .. } = *context;
        let is_delayed =
            has_coordinator_contact && now - rotation_time > ledger.rotation_interval && self.has_quorums(ledger);
        self.due_state = (now - rotation_time > ledger.rotation_interval)
            .then(|| self.due_state.unwrap_or((ledger.attempt, ledger.get_saved_step())));
        // A fold follows the steps in flight, however long they take. The coordinator aborts those that stall.
        self.is_waiting_for_step = is_delayed
            && ledger.is_training()
            && self.due_state.is_some_and(|(attempt, step)| {
                attempt == ledger.attempt
                    && ledger.get_saved_step() <= step + 1 + ledger.get_config().training.max_unsaved_steps
            });
        let Some(saved) = ledger.get_saved_position().filter(|_| is_delayed) else {
            self.start_time = None;
            return;
        };
        let start_time = self.start_time.filter(|time| *time >= rotation_time).unwrap_or(now);
        let is_due = now - start_time >= DELAY_REPORT_INTERVAL;
        self.start_time = Some(if is_due { now } else { start_time });
        if is_due {
            context.emit_event(Event::RotationDelayed { saved_epoch: saved.epoch });
        }
    }
}
