//! Records in the history that a rotation is late although P5's condition holds.

use std::time::Instant;

use crate::context::Context;
use crate::event::{DELAY_REPORT_INTERVAL, Event};

#[derive(Default)]
pub(crate) struct DelayMonitor {
    /// Since when the condition has held without a report.
    start_time: Option<Instant>,
}

impl DelayMonitor {
    /// `rotation_time` is when this node saw the last rotation commit.
    pub fn handle_tick(&mut self, context: &mut Context, rotation_time: Instant, has_coordinator_contact: bool) {
        let Context { ledger, now, .. } = *context;
        let is_delayed = has_coordinator_contact
            && now - rotation_time > ledger.rotation_interval
            && (0..ledger.get_stage_count()).all(|stage_index| ledger.has_available_quorum(stage_index));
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
