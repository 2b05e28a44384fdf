//! The weights that a worker keeps for requests: versions of the default model, and published models.

use std::collections::{BTreeMap, BTreeSet};

use shapeshift_model::EncodedBases;
use shapeshift_model::compute::{StateId, StateSource};

use crate::context::Context;
use crate::ledger::serving::{ModelVersion, Purpose};
use crate::version::{Digest, Position, Version};

/// A version that the replica holds in memory, with its boundary bases.
pub(crate) type HeldWeights = (StateId, Option<EncodedBases>);

/// What an inference job computes with.
#[derive(Clone)]
pub(super) struct Weights {
    pub state: StateId,
    pub source: Option<StateSource>,
}

#[derive(Default)]
pub(super) struct HeldVersions {
    states: BTreeMap<Position, (Digest, StateId)>,
    published: BTreeMap<ModelVersion, Weights>,
}

impl HeldVersions {
    pub fn contains_version(&self, version: ModelVersion) -> bool {
        match version.checkpoint {
            None => self.states.contains_key(&version.position),
            Some(_) => self.published.contains_key(&version),
        }
    }

    pub fn find_weights(&self, version: ModelVersion) -> Option<Weights> {
        match version.checkpoint {
            None => Some(Weights { state: self.states.get(&version.position)?.1.clone(), source: None }),
            Some(_) => self.published.get(&version).cloned(),
        }
    }

    /// Another history can have other bases in the same epoch, and no digest identifies a published model's.
    pub fn discard_history(&mut self) {
        self.published.clear();
    }

    /// Keeps what requests use or may pin. `find_weights` returns what the replica holds.
    pub fn update_versions(&mut self, context: &Context, find_weights: impl Fn(Version) -> Option<HeldWeights>) {
        self.update_states(context, &find_weights);
        self.update_published(context, &find_weights);
    }

    /// Keeps the saved, pinned and served versions, and the candidate.
    fn update_states(&mut self, context: &Context, find_weights: impl Fn(Version) -> Option<HeldWeights>) {
        let Context { ledger, stage_index, .. } = *context;
        let saved = ledger.get_saved_version(stage_index);
        // Within the memory limits the oldest pinned versions come first, so that their requests finish.
        let versions = ledger.serving.get_pinned_versions(stage_index).chain(ledger.list_serving_versions(stage_index));
        let mut positions = BTreeSet::from_iter(ledger.get_saved_position());
        let superseded = versions.filter(|version| positions.insert(version.position));
        let find_held = |version: Version| {
            let held = self.states.get(&version.position).filter(|(digest, _)| *digest == version.digest);
            Some((version.position, held.cloned().or_else(|| Some((version.digest, find_weights(version)?.0)))?))
        };
        let superseded = superseded.filter_map(find_held).take(context.environment.memory_limits.pinned_version_count);
        self.states = superseded.chain(saved.and_then(find_held)).collect();
    }

    /// Keeps each published model in its pinned epochs and in the saved one.
    fn update_published(&mut self, context: &Context, find_weights: impl Fn(Version) -> Option<HeldWeights>) {
        let Context { ledger, stage_index, .. } = *context;
        let pinned = BTreeSet::from_iter(ledger.serving.list_pins().map(ModelVersion::from));
        let mut previous = std::mem::take(&mut self.published);
        for checkpoint in ledger.checkpoints.list_published() {
            let Some(saved) = ledger.get_saved_version(stage_index) else { break };
            let position = Position { epoch: saved.position.epoch, ..checkpoint.saved.position };
            let version = ModelVersion::from(&(Purpose::Published(checkpoint.saved.position), position));
            let create_weights = || {
                let (interior, _) = find_weights(checkpoint.get_version(stage_index))?;
                let source = StateSource { interior, bases: find_weights(saved)?.1 };
                Some(Weights { state: StateId::default(), source: Some(source) })
            };
            // An open member can hold the checkpoint as the saved version, but must not keep it.
            let may_hold = ledger.is_active_quorum_member(context.member_id);
            let weights = previous.remove(&version).or_else(create_weights).filter(|_| may_hold);
            self.published.extend(weights.map(|weights| (version, weights)));
        }
        self.published.extend(previous.into_iter().filter(|(version, _)| pinned.contains(version)));
    }
}
