//! The founders' recovery: a signed restart of the ledger from a history that they have chosen.

mod accepted_loss;
mod ancestry;
mod document;
mod generation;
mod generation_id;
mod lost_proposals;
mod lost_removals;
mod terms;
#[cfg(test)]
pub(crate) mod tests;

use serde::{Deserialize, Serialize};

pub use self::accepted_loss::{AcceptedLoss, LedgerResults};
use self::ancestry::RestartRecord;
pub use self::ancestry::{Ancestry, LedgerSummary};
pub use self::document::{RestartDocument, RestartSeal};
pub use self::generation::Generation;
pub use self::generation_id::{
    GenerationIdError, extract_generation_number, format_generation_id, parse_generation_id,
};
use self::lost_proposals::{Execution, ExecutionDigests};
pub use self::lost_proposals::{AccountEffect, LostProposal};
pub use self::lost_removals::RestartWitness;
pub use self::terms::{LedgerId, RestartTerms};
use crate::encoding::is_default;
use crate::lineage::EntryRange;
use crate::segments::Segmented;

/// What a ledger records of its past, oldest first, so that it can be compared with a ledger of any age.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct HistoryRecord {
    /// The ranges that precede the ledger's [`Lineage`](crate::Lineage).
    #[serde(default, skip_serializing_if = "is_default")]
    pub older_ranges: Segmented<Vec<EntryRange>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    restarts: Vec<RestartRecord>,
    #[serde(default, skip_serializing_if = "is_default")]
    executions: Segmented<Vec<Execution>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub released_commit_time_ms: Option<u64>,
}
