//! The founders' recovery: a signed restart of the ledger from a history that they have chosen.

mod accepted_loss;
mod ancestry;
mod document;
mod generation;
mod generation_id;
mod lost_proposals;
mod lost_removals;
mod lost_revocations;
mod terms;
#[cfg(test)]
pub(crate) mod tests;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;

pub use self::accepted_loss::{AcceptedLoss, LedgerResults};
use self::ancestry::RestartRecord;
pub use self::ancestry::{Ancestry, LedgerSummary};
pub use self::document::{RestartDocument, RestartSeal};
pub use self::generation::Generation;
pub use self::generation_id::{
    GenerationIdError, extract_generation_number, format_generation_id, parse_generation_id,
};
pub use self::lost_proposals::{AccountEffect, LostProposal};
use self::lost_proposals::{Execution, ExecutionDigests};
pub use self::lost_removals::RestartWitness;
use self::lost_revocations::PendingClaims;
pub use self::lost_revocations::{ExecutedRevocation, LostRevocation, RevocationClaim};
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
    /// The executed or repeated proposals that revoke API keys, by ID.
    #[serde(default, skip_serializing_if = "is_default")]
    revocations: Segmented<BTreeMap<ByteArray<16>, ExecutedRevocation>>,
    /// The hashes of the API keys that were valid at the last restart which has accepted a loss, each with the generation of the
    /// first such restart at which it was valid.
    #[serde(default, skip_serializing_if = "is_default")]
    keys_before_loss: Segmented<Vec<(ByteArray<32>, u64)>>,
    #[serde(default, skip_serializing_if = "is_default")]
    pending_claims: PendingClaims,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub released_commit_time_ms: Option<u64>,
}
