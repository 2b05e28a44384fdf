//! When the ledger's last save, proposal or charge was committed, which decides whether an accepted loss covers it.
//!
//! The ledger has no times, and an endorsement dates only the last entry. That may be a later registration or eviction.

use serde::{Deserialize, Serialize};

use crate::context::Environment;
use crate::feed::LedgerFeed;
use crate::io::StoredContents;
use crate::ledger::recovery::LedgerResults;
use crate::stored_records::{CHECKED_AT_START, RecordError};

const RESULTS_TIME_LOG_NAME: &str = "results-time.log";
/// The time is stored once an entry without a result follows this much later, so that short steps cause no writes.
const STORAGE_DELAY_MS: u64 = 3000;

/// A ledger's results, and the Unix time in milliseconds of the earliest entry with them that this node has had.
#[derive(Serialize, Deserialize)]
pub(super) struct ResultsRecord(LedgerResults, u64);

pub(super) fn read_stored_results_time(contents: &StoredContents) -> Result<Option<ResultsRecord>, RecordError> {
    Ok(contents.read_records(RESULTS_TIME_LOG_NAME)?.pop())
}

pub(crate) struct ResultsTime {
    record: Option<ResultsRecord>,
    is_stored: bool,
}

impl ResultsTime {
    pub(super) fn new(contents: &StoredContents) -> Self {
        Self { record: read_stored_results_time(contents).expect(CHECKED_AT_START), is_stored: true }
    }

    /// Runs after each change of the ledger.
    pub fn observe_ledger(&mut self, environment: &mut Environment, feed: &LedgerFeed) {
        let (ledger, results) = (feed.get_ledger(), feed.get_ledger().summarize_results());
        let Some(commit_time_ms) = feed.get_endorsement().map(|it| it.compute_commit_time(ledger)) else { return };
        match self.find_time_ms(&results) {
            None => (self.record, self.is_stored) = (Some(ResultsRecord(results, commit_time_ms)), false),
            Some(time_ms) if !self.is_stored && commit_time_ms.saturating_sub(time_ms) >= STORAGE_DELAY_MS => {
                self.record.iter().for_each(|record| environment.store_record(RESULTS_TIME_LOG_NAME, record));
                self.is_stored = true;
            }
            Some(_) => {}
        }
    }

    pub(super) fn find_time_ms(&self, results: &LedgerResults) -> Option<u64> {
        self.record.as_ref().filter(|record| record.0 == *results).map(|record| record.1)
    }
}
