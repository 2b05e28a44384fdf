//! Keeps the ledger's record of this replica's memory.

use std::time::{Duration, Instant};

use rand::Rng;

use crate::context::Context;
use crate::ledger::Command;

const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// The reports of a run that forms are spread over this time for each of its replicas.
const DELAY_PER_REPLICA: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct MemoryReporter {
    due_time: Option<Instant>,
}

impl MemoryReporter {
    pub fn send_due_report(&mut self, context: &mut Context) {
        let Context { ledger, member_id, now, .. } = *context;
        let report = context.environment.memory_report.filter(|it| ledger.get_memory_report(member_id) != Some(*it));
        let can_report = context.is_registered() && ledger.is_replica(member_id) && !ledger.awaits_upgrade();
        let Some(report) = report.filter(|_| can_report) else {
            self.due_time = None;
            return;
        };
        let max_delay = DELAY_PER_REPLICA * ledger.replicas.iter().map(|stage| stage.len() as u32).sum::<u32>();
        if now
            >= *self
                .due_time
                .get_or_insert_with(|| now + context.environment.rng.random_range(Duration::ZERO..max_delay))
        {
            self.due_time = Some(now + MIN_RETRY_INTERVAL + max_delay + context.environment.timeout_margin);
            context.propose(Command::ReportMemory(member_id, report));
        }
    }
}
