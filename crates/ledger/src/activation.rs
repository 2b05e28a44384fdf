//! The run's protocol version, and the conversion of the ledger's state when it rises.

use shapeshift_model::FoldKind;

use super::{Ledger, Refusal};
use crate::feature::Feature;
use crate::view::borrow_run_view;

impl Ledger {
    pub fn get_protocol_version(&self) -> u32 {
        self.protocol_version
    }

    /// Whether the run has `feature`. A new run has all features of the build that wrote its genesis.
    pub fn is_active(&self, feature: Feature) -> bool {
        borrow_run_view!(self).is_active(feature)
    }

    /// Returns the kind of the folds in the current attempt. `is_frozen` is that of [`super::Rotation`].
    pub fn get_fold_kind(&self, is_frozen: bool) -> FoldKind {
        FoldKind::new(self.is_active(Feature::BoundaryFolds), is_frozen)
    }

    pub(super) fn activate_protocol_version(&mut self, version: u32) -> Result<(), Refusal> {
        let active_version = self.protocol_version;
        if version <= active_version {
            return Err(Refusal::OutdatedProtocolVersion { version, active_version });
        }
        for feature in Feature::list_added_between(active_version, version) {
            self.protocol_version = feature.get_protocol_version();
            self.convert_state(feature);
        }
        Ok(())
    }

    /// Converts the state that arose without `feature`. It is not called in a run whose genesis has the feature.
    fn convert_state(&mut self, feature: Feature) {
        match feature {
            Feature::Accounting => {
                self.metering.convert_accounts(&self.genesis, self.history_digest, self.serving.get_reservations_mut())
            }
            Feature::MachineClaims | Feature::TakeoverWeights => {}
            Feature::VerifiedAnswers | Feature::DetailedAnswers | Feature::Operators => {}
            Feature::OperationCredit => self.metering.weight_credit_by_operations(&self.genesis.config.model),
            Feature::Reachability | Feature::Contradictions => {}
            // Unsaved steps have no checksums, and may have used a replaced version.
            Feature::VersionChecksums => self.abort_attempt(),
            Feature::StageMetrics | Feature::AttentionSettings => {}
            Feature::Amendments | Feature::VerifiedWork | Feature::WithheldWork => {}
            Feature::Checkpoints => self.add_periodic_checkpoint(),
            Feature::VettedQuorums => self.record_provisional_members(),
            Feature::PlannedOverlap | Feature::PipelineDepth if self.overlaps_steps() => self.abort_attempt(),
            Feature::PipelineDepth | Feature::EpochStart => {}
            Feature::StepBoundReceipts | Feature::WhitenedReduction | Feature::PlannedOverlap => {}
            Feature::CompressedEntries | Feature::Lineage | Feature::BoundarySettings | Feature::BlockLayout => {}
            Feature::EmbeddingWidth | Feature::Int8Passes | Feature::Reversals => {}
            Feature::QueuedRotations | Feature::ScheduledChanges | Feature::ReturnRules | Feature::HolderRules => {}
            // A fold, and the stale weights that follow it, must be of one kind on every replica.
            Feature::BoundaryFolds => self.abort_attempt(),
            Feature::SafetyRules => {
                self.convert_checkpoints();
                let member_ids: Vec<_> = self.members.keys().copied().collect();
                member_ids.into_iter().for_each(|member_id| self.record_checkpoint_exposure(member_id));
                // All replicas must sign the same record of an update, with or without its count of ignored targets.
                self.abort_attempt();
            }
            Feature::LongRunRules => {
                self.checkpoints.convert_last_skip(self.genesis.config.checkpoints.periodic_count);
                // All replicas must read the same targets of a step's conversations.
                self.abort_attempt();
            }
        }
    }
}
