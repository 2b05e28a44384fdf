//! Protocol versions. Each [`Feature`] adds one, and a run moves to it by a ledger entry.

use strum::VariantArray;

use crate::protocol_version::BASE_PROTOCOL_VERSION;

/// A change to the ledger's rules or to a format, which all nodes must adopt at the same ledger index.
///
/// A variant's index determines its protocol version, so new variants go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
pub enum Feature {
    /// The coordinator compresses ledger entries.
    CompressedEntries,
    /// Account names are sealed, shares are fixed when revenue accrues, and periods and payouts are recorded.
    Accounting,
    /// Open members count toward no quorum, and their number is bounded.
    VettedQuorums,
    /// A retry under an idempotency key is free only at the step of the charged answer, and concurrent attempts share
    /// one reservation.
    StepBoundReceipts,
    /// The ledger records the ranges of its entries, which expose a fork.
    Lineage,
    /// With `training.overlap_steps`, the ledger names the stages that run a step before they have its parent.
    PlannedOverlap,
    /// A genesis may set `model.boundary_kind` and `codec.row_coding`.
    BoundarySettings,
    /// A genesis may set `codec.whitening_threshold`.
    WhitenedReduction,
    /// A genesis may set `model.block_layout`.
    BlockLayout,
    /// The draw follows what applicants claim about their machines.
    MachineClaims,
    /// With `serving.verify_answers`, two operators attest each stage of an answer, and both earn credit.
    VerifiedAnswers,
    /// The ledger names the number of steps in flight, and stale weights may be extrapolated.
    PipelineDepth,
    /// The ledger records when the saved epoch began.
    EpochStart,
    /// Operators invite and revoke their own machines, and the founders appoint vetters.
    Operators,
    /// A token's credit is proportional to the operations of its stage.
    OperationCredit,
    /// A genesis may set `model.embedding_width`.
    EmbeddingWidth,
    /// A rotation folds only the boundary bases of each stage, whose interior stays in a private basis.
    BoundaryFolds,
    /// The ledger records quarantines, voters relay reports and proposals to the coordinator, and vetted candidates
    /// that a forming run does not need stay queued.
    Reachability,
    /// Chunks may ask for `OutputKind::Detailed`, and accounts may be granted top log-probabilities.
    DetailedAnswers,
    /// A plan may divide a failed replica's microbatches by the capacity of the others.
    TakeoverWeights,
    /// The ledger retains checkpoints, rolls back to them, and pauses a run that diverges.
    Checkpoints,
    /// Founders may reverse deposits and payouts.
    Reversals,
    /// Proposals can change the learning rate, some settings and the founders' keys.
    Amendments,
    /// A rotation may begin while earlier ones are unsaved.
    QueuedRotations,
    /// The record of an update has a checksum of the versions on which its passes ran.
    VersionChecksums,
    /// With `training.verify_work`, replicas recompute samples of each other's results, and the ledger records verdicts.
    VerifiedWork,
    /// The coordinator answers requests for each stage's gradient norm and progress.
    StageMetrics,
    /// A genesis may set `model.head_width` and `model.rope_scaling`.
    AttentionSettings,
    /// Proposals can change the optimizer, the batch, the sequence length, the codecs and the mixture of datasets from a
    /// named step, and can select a checkpoint by its epoch. A dataset may exclude targets from the loss.
    ScheduledChanges,
    /// A genesis may set `model.training_precision` to `int8`.
    Int8Passes,
    /// Replicas that withhold results or proofs are quarantined, and the ledger ranks leads that misreport lower.
    WithheldWork,
    /// Stricter rules for recoveries, confirmations, departures, proposals, checkpoints, credit and divergence.
    SafetyRules,
    /// Rules for long runs: a large ledger is hashed in segments and copied in chunks, and restarts, rollbacks and
    /// admissions survive lost members.
    LongRunRules,
    /// Rules for members that return after a recovery, a removal or a replacement.
    ReturnRules,
    /// Rules for which replicas count as holders of a version, and which nodes as sources of a dataset.
    HolderRules,
    /// The ledger excludes a replica from all answers once two operators have contradicted it.
    Contradictions,
}

impl Feature {
    /// Returns the features that `newer_version` has and `older_version` lacks, oldest first.
    pub fn list_added_between(older_version: u32, newer_version: u32) -> impl Iterator<Item = Self> {
        let versions = older_version + 1..=newer_version;
        Self::VARIANTS.iter().copied().filter(move |feature| versions.contains(&feature.get_protocol_version()))
    }

    /// Returns the first protocol version that has this feature.
    pub const fn get_protocol_version(self) -> u32 {
        BASE_PROTOCOL_VERSION + 1 + self as u32
    }
}
