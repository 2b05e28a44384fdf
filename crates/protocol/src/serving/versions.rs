//! The weights that a worker keeps for requests: versions of the default model, and published models.

use std::collections::{BTreeMap, BTreeSet};

use shapeshift_model::compute::{StateId, StateSource};
use shapeshift_model::{BoundaryBases, EncodedBases};

use super::compute::submit_warm_up;
use crate::context::Context;
use crate::ledger::serving::{ModelVersion, PinClass, Purpose};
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
    /// The memory of the bases that only prefix caches need.
    pub cached_basis_bytes: usize,
    /// The held versions for which a warm-up has started.
    warm_versions: BTreeSet<ModelVersion>,
    pub is_warming_up: bool,
}

/// Returns the memory for this node's key-value caches, and for the bases that only they need.
pub(super) fn get_cache_limit(context: &Context) -> usize {
    context.ledger.get_config().get_node_cache_bytes().min(context.environment.memory_limits.cache_byte_count)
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

    /// Keeps what requests use or may pin. `find_weights` returns what the replica holds, and `is_in_use` whether an
    /// answer in progress computes with a version.
    pub fn update_versions(
        &mut self,
        context: &Context,
        find_weights: impl Fn(Version) -> Option<HeldWeights>,
        is_in_use: impl Fn(ModelVersion) -> bool,
    ) {
        self.cached_basis_bytes = 0;
        self.update_states(context, &find_weights, &is_in_use);
        self.update_published(context, &find_weights, &is_in_use);
    }

    /// Prepares one newly pinned version. All stages do so at once, whereas the first chunk would wait for the decoding of
    /// one stage after another (`journal/bugs/cold-versions-fail-requests.md`).
    pub fn start_warm_up(&mut self, context: &mut Context) {
        let mut warm_versions = std::mem::take(&mut self.warm_versions);
        warm_versions.retain(|version| self.contains_version(*version));
        let pins = context.ledger.serving.list_pins().filter(|pin| !matches!(pin.0, Purpose::PrefixCache(_)));
        let mut cold_versions = pins.map(ModelVersion::from).filter(|version| !warm_versions.contains(version));
        if !self.is_warming_up
            && let Some((version, weights)) = cold_versions.find_map(|it| Some((it, self.find_weights(it)?)))
        {
            submit_warm_up(context, weights);
            warm_versions.insert(version);
            self.is_warming_up = true;
        }
        self.warm_versions = warm_versions;
    }

    /// Accounts for one more epoch of a held interior. Prefix caches may use a quarter of the cache memory for those.
    fn add_cached_bases(&mut self, context: &Context, is_in_use: bool) -> bool {
        // The bases are held encoded, decoded, and packed in both directions.
        let byte_count = 4 * BoundaryBases::get_byte_count(&context.ledger.get_config().model, context.stage_index);
        let fits = is_in_use || self.cached_basis_bytes + byte_count <= get_cache_limit(context) / 4;
        self.cached_basis_bytes += if fits { byte_count } else { 0 };
        fits
    }

    /// Keeps the saved, pinned and served versions, and the candidate.
    fn update_states(
        &mut self,
        context: &Context,
        find_weights: impl Fn(Version) -> Option<HeldWeights>,
        is_in_use: impl Fn(ModelVersion) -> bool,
    ) {
        let Context { ledger, stage_index, .. } = *context;
        let convert_version = |version: &Version| ModelVersion { position: version.position, checkpoint: None };
        let is_cached = |version: &Version| ledger.serving.is_pinned_only_for_caches(convert_version(version));
        let is_idle = |version: &Version| is_cached(version) && !is_in_use(convert_version(version));
        let (idle, mut active): (Vec<_>, Vec<_>) = ledger.serving.get_pinned_versions(stage_index).partition(is_idle);
        // Within a class the oldest versions come first, so that their requests finish.
        active.sort_by_cached_key(|version| ledger.find_pin_class(convert_version(version)));
        let (saved, serving) =
            (ledger.get_saved_version(stage_index), Vec::from_iter(ledger.list_serving_versions(stage_index)));
        // A dropped version never returns, so no pin may displace those that new requests get.
        let versions = saved.iter().chain(&serving).chain(&active).chain(idle.iter().rev());
        let (previous, mut free_count) =
            (std::mem::take(&mut self.states), context.environment.memory_limits.pinned_version_count);
        for version in versions {
            let held = previous.get(&version.position).filter(|(digest, _)| *digest == version.digest).cloned();
            let held = held.or_else(|| Some((version.digest, find_weights(*version)?.0)));
            let Some(held) = held.filter(|_| !self.states.contains_key(&version.position)) else { continue };
            let shares_interior = is_cached(version)
                && !serving.contains(version)
                && self.states.keys().any(|other| other.step == version.position.step);
            let is_kept = match saved == Some(*version) {
                true => true,
                false if shares_interior => self.add_cached_bases(context, active.contains(version)),
                false => free_count.checked_sub(1).inspect(|count| free_count = *count).is_some(),
            };
            self.states.extend(is_kept.then_some((version.position, held)));
        }
    }

    /// Keeps each published model in its pinned epochs and in the saved one.
    fn update_published(
        &mut self,
        context: &Context,
        find_weights: impl Fn(Version) -> Option<HeldWeights>,
        is_in_use: impl Fn(ModelVersion) -> bool,
    ) {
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
        for (version, weights) in previous.into_iter().rev().filter(|(version, _)| pinned.contains(version)) {
            // The memory budget has bases only for the active pins of answers.
            if ledger.find_pin_class(version) == Some(PinClass::Answers)
                || self
                    .add_cached_bases(context, is_in_use(version) || !ledger.serving.is_pinned_only_for_caches(version))
            {
                self.published.insert(version, weights);
            }
        }
    }
}
