//! The bound on what a restart that accepts a loss may give up.
//!
//! Silent validators can keep committing after such a restart, for example while its first voter is down. The founders
//! have not accepted the loss of those entries, so a node that has them does not follow (`journal/signed-restart.md`).

use serde::{Deserialize, Serialize};

use super::{ExecutionDigests, LostProposal};
use crate::Ledger;
use crate::identity::{PublicKey, compute_digest};
use crate::version::{Digest, Version};

const RESULTS_DOMAIN: &str = "shapeshift ledger results v2";

/// A restart that has accepted the loss of the entries that were committed before its seal.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AcceptedLoss {
    generation: u64,
    /// The median clock of the answering members at the seal.
    unix_time_ms: u64,
    /// The index of the ledger that the restart has continued.
    base_index: u64,
    /// [`Ledger::compute_results_digest`] of that ledger.
    results_digest: Digest,
    /// The running members that have claimed a descendant of the signed ledger, which the restart could not obtain.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    excluded_members: Vec<PublicKey>,
    /// Of the ledger that the restart has continued. Release 0.5.0 has sealed none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    execution_digests: Option<ExecutionDigests>,
    /// That ledger has no saved version, as after the restore of backups from the run's setup.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    is_forming: bool,
}

impl AcceptedLoss {
    pub(super) fn new(base: &Ledger, generation: u64, unix_time_ms: u64, excluded_members: Vec<PublicKey>) -> Self {
        let (base_index, results_digest) = (base.index, base.compute_results_digest());
        let (execution_digests, is_forming) = (Some(base.compute_execution_digests()), base.saved.is_none());
        Self { generation, unix_time_ms, base_index, results_digest, excluded_members, execution_digests, is_forming }
    }

    /// Returns the indices of the entries that the restart has given up, if any were committed.
    pub fn get_abandoned_indices(&self) -> std::ops::Range<u64> {
        self.base_index + 1..self.generation * super::generation::GENERATION_SPAN
    }

    /// Returns the proposals of `ledger` that the restart may have given up, for a node that never gets the new ledger.
    pub fn list_unconfirmed_proposals(&self, ledger: &Ledger) -> Vec<LostProposal> {
        let is_followed = ledger.restart_seal.as_ref().is_some_and(|seal| seal.accepted_loss.as_ref() == Some(self));
        let digests = self.execution_digests.as_ref().filter(|_| !is_followed);
        digests.map(|digests| ledger.list_unconfirmed_proposals(digests)).unwrap_or_default()
    }

    /// Whether `member` may give up its `ledger`, whose last save, proposal or charge was committed by `commit_time_ms`.
    pub fn covers_ledger(&self, member: &PublicKey, ledger: &Ledger, commit_time_ms: u64) -> bool {
        let is_silent_history = commit_time_ms <= self.unix_time_ms && !self.excluded_members.contains(member);
        ledger.get_generation_number() < self.generation
            && !(self.is_forming && ledger.get_saved_step() > 0)
            && (is_silent_history || ledger.compute_results_digest() == self.results_digest)
    }
}

/// Within one history, this changes with each restart, save, proposal and charge. It is cheaper than a digest of them.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct LedgerResults {
    saved_versions: Vec<Option<Version>>,
    execution_count: usize,
    revenue: u64,
}

impl Ledger {
    pub fn summarize_results(&self) -> LedgerResults {
        LedgerResults {
            saved_versions: (0..self.get_stage_count()).map(|index| self.get_saved_version(index)).collect(),
            execution_count: self.history.executions.len(),
            revenue: self.metering.sum_revenue(),
        }
    }

    /// Changes with each save, proposal and charge, but not with the registrations of validators that return together.
    fn compute_results_digest(&self) -> Digest {
        let LedgerResults { saved_versions, revenue, .. } = self.summarize_results();
        let results = (saved_versions, Vec::from_iter(self.list_executed_ids()), revenue);
        Digest(compute_digest(RESULTS_DOMAIN, &results))
    }
}
