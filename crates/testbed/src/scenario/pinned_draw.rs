//! A scenario's `pinned_draw`, which gives each emulated machine the same stage in every run.

use anyhow::ensure;
use serde::Deserialize;
use shapeshift_protocol::config::RunConfig;
use shapeshift_protocol::ledger::admission::MINIMUM_VOTER_COUNT;

use super::Scenario;

#[derive(Clone, Debug, Deserialize)]
#[serde(untagged, expecting = "true, false, or a list with one stage index for each node")]
pub(super) enum PinnedDraw {
    /// If true, the nodes fill the stages in order. Their classes are shuffled, so this is a draw that counts heads.
    InOrder(bool),
    Listed(Vec<usize>),
}

impl Default for PinnedDraw {
    fn default() -> Self {
        Self::InOrder(false)
    }
}

/// Returns the stage index of each formation slot, in ascending order.
fn list_slots(config: &RunConfig) -> impl Iterator<Item = usize> {
    (0..config.model.stage_count)
        .flat_map(|index| std::iter::repeat_n(index, config.placement.get_formation_size(index)))
}

impl Scenario {
    /// Checks `pinned_draw` against the stage sizes of `config`, and lets the ledger grant it.
    pub fn allow_pinned_draw(&self, config: &mut RunConfig) -> anyhow::Result<()> {
        if let PinnedDraw::Listed(stages) = &self.pinned_draw {
            let mut sorted_stages = stages.clone();
            sorted_stages.sort_unstable();
            ensure!(
                list_slots(config).eq(sorted_stages) && stages.starts_with(&[0; MINIMUM_VOTER_COUNT]),
                "pinned_draw = {stages:?} must name each stage once for each of its replicas, and stage 0 for the first \
                 {MINIMUM_VOTER_COUNT} nodes"
            );
        }
        config.placement.allow_stage_requests |= self.get_pinned_stage(config, 0).is_some();
        Ok(())
    }

    /// Returns the stage of every identity that runs on the machine with `profile_index`.
    pub fn get_pinned_stage(&self, config: &RunConfig, profile_index: usize) -> Option<usize> {
        match &self.pinned_draw {
            PinnedDraw::InOrder(is_pinned) => list_slots(config).nth(profile_index).filter(|_| *is_pinned),
            PinnedDraw::Listed(stages) => stages.get(profile_index).copied(),
        }
    }
}
