//! The bound on what a restart that accepts a loss may give up.
//!
//! Silent validators can keep committing after such a restart, for example while its first voter is down. The founders
//! have not accepted the loss of those entries, so a node that has them does not follow (`journal/signed-restart.md`).

use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::identity::compute_digest;
use crate::version::Digest;

const RESULTS_DOMAIN: &str = "shapeshift ledger results v1";

/// A restart that has accepted the loss of the entries that were committed before its seal.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AcceptedLoss {
    generation: u64,
    /// The first voter's clock at the seal.
    unix_time_ms: u64,
    /// The index of the ledger that the restart has continued.
    base_index: u64,
    /// [`Ledger::compute_results_digest`] of that ledger.
    results_digest: Digest,
}

impl AcceptedLoss {
    pub(super) fn new(base: &Ledger, generation: u64, unix_time_ms: u64) -> Self {
        Self { generation, unix_time_ms, base_index: base.index, results_digest: base.compute_results_digest() }
    }

    /// Whether giving up `ledger`, whose last entry was committed at `commit_time_ms`, would exceed this loss.
    pub fn is_exceeded_by(&self, ledger: &Ledger, commit_time_ms: u64) -> bool {
        // The index identifies an ancestor of the base even if the first voter's clock is behind.
        let precedes_base = ledger.compare_generation(self.base_index).is_eq() && ledger.index <= self.base_index;
        ledger.get_generation_number() < self.generation
            && commit_time_ms > self.unix_time_ms
            && !precedes_base
            && ledger.compute_results_digest() != self.results_digest
    }
}

impl Ledger {
    /// Changes with each save, proposal and charge, but not with the registrations of validators that return together.
    fn compute_results_digest(&self) -> Digest {
        let results = (self.get_saved_position(), self.count_executed_proposals(), self.metering.sum_revenue());
        Digest(compute_digest(RESULTS_DOMAIN, &results))
    }
}
