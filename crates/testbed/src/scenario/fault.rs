//! Faults: what happens, when, and to which nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{bail, ensure};
use rand::Rng;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use shapeshift_network::LinkConditions;
use shapeshift_node::EventFilter;

/// Two ticks of the supervisor for each half.
const MIN_PAUSE_PERIOD: Duration = Duration::from_millis(400);

/// One `[[faults]]` entry.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub action: Action,
    /// Time after the start of training, or after `after_fault` fired.
    #[serde(default, with = "humantime_serde")]
    pub at: Option<Duration>,
    /// The protocol event that fires the fault. Its emitter is suspended until the fault has been applied.
    pub on: Option<EventFilter>,
    /// Index of an earlier fault that must have fired before this one can.
    pub after_fault: Option<usize>,
    /// Time until the action is undone. See [`Action`] for the meaning of its absence.
    #[serde(default, with = "humantime_serde")]
    pub duration: Option<Duration>,
    /// Makes a pause intermittent: the node is stopped for the first half of each period.
    #[serde(default, with = "humantime_serde")]
    pub period: Option<Duration>,
    /// For [`Action::Delay`].
    #[serde(default, with = "humantime_serde")]
    pub send_delay: Duration,
    /// For [`Action::Delay`].
    #[serde(default, with = "humantime_serde")]
    pub receive_delay: Duration,
    pub target: Target,
}

/// What a fault does to its target.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// SIGKILL. Without a duration the node stays down.
    Kill,
    /// SIGTERM, a graceful leave. Without a duration the node stays down.
    Leave,
    /// SIGKILL. Without a duration the node starts again at once.
    Restart,
    /// Like `Restart`, but the node loses everything except its key and settings.
    Wipe,
    /// SIGSTOP. Without a duration the node stays stopped.
    Pause,
    /// Drops all datagrams between the target and the other nodes. Without a duration it never heals.
    Partition,
    /// Delays the target's datagrams. Without a duration the delay stays.
    Delay,
}

/// Selects nodes. The filters are intersected, then `per_stage` and `count` limit the result.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Target {
    pub role: Role,
    pub stages: Option<Vec<usize>>,
    pub region: Option<String>,
    pub nodes: Option<Vec<usize>>,
    pub per_stage: Option<StageLimit>,
    pub count: Option<usize>,
    /// Whether the limits keep the emitter, the coordinator and stage leads before other nodes.
    pub leaders_first: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    #[default]
    Any,
    Coordinator,
    StageLead,
    /// The node that emitted the fault's event.
    Emitter,
}

/// How many nodes of each stage a target keeps.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StageLimit {
    /// The largest number that leaves a majority.
    Minority,
    /// The smallest number that leaves no majority.
    Majority,
    #[serde(untagged)]
    Count(usize),
}

/// What target selection knows of one running node.
#[derive(Clone, Debug, Default)]
pub struct Candidate {
    pub node_index: usize,
    pub stage_index: Option<usize>,
    pub region: Option<String>,
    pub is_coordinator: bool,
    pub is_stage_lead: bool,
    pub is_emitter: bool,
}

impl Fault {
    pub(super) fn validate(&self, fault_index: usize, stage_count: usize, node_count: usize) -> anyhow::Result<()> {
        ensure!(self.at.is_some() != self.on.is_some(), "exactly one of `at` and `on` is required");
        ensure!(self.target.role != Role::Emitter || self.on.is_some(), "target.role = \"emitter\" requires `on`");
        if let Some(period) = self.period {
            ensure!(self.action == Action::Pause, "`period` requires action = \"pause\"");
            ensure!(period >= MIN_PAUSE_PERIOD, "period is {period:?}, but must be at least {MIN_PAUSE_PERIOD:?}");
        }
        let Self { send_delay, receive_delay, .. } = *self;
        ensure!(
            (self.action == Action::Delay) != (send_delay.is_zero() && receive_delay.is_zero()),
            "action = \"delay\" requires `send_delay` or `receive_delay`, and no other action accepts them"
        );
        LinkConditions { send_delay, receive_delay, ..LinkConditions::default() }.validate()?;
        if let Some(filter) = &self.on {
            filter.validate()?;
        }
        if let Some(index) = self.after_fault.filter(|&index| index >= fault_index) {
            bail!("after_fault = {index} must be the index of an earlier fault");
        }
        if let Some(index) = self.target.stages.iter().flatten().find(|&&index| index >= stage_count) {
            bail!("target.stages contains {index}, but the run has {stage_count} stages");
        }
        if let Some(index) = self.target.nodes.iter().flatten().find(|&&index| index >= node_count) {
            bail!("target.nodes contains {index}, but the cluster starts with {node_count} nodes");
        }
        Ok(())
    }

    /// Returns the time until the action is undone, or `None` if it is permanent.
    pub fn get_undo_delay(&self) -> Option<Duration> {
        self.duration.or(matches!(self.action, Action::Restart | Action::Wipe).then_some(Duration::ZERO))
    }
}

impl Target {
    /// Returns the selected node indices in ascending order.
    pub fn select_nodes(&self, candidates: &[Candidate], rng: &mut impl Rng) -> Vec<usize> {
        let mut selected: Vec<_> = candidates.iter().filter(|candidate| self.is_match(candidate)).collect();
        selected.shuffle(rng);
        if self.leaders_first {
            selected.sort_by_key(|node| (!node.is_emitter, !node.is_coordinator, !node.is_stage_lead));
        }
        if let Some(limit) = self.per_stage {
            let mut selected_counts = BTreeMap::new();
            selected.retain(|node| {
                let stage_size = candidates.iter().filter(|other| other.stage_index == node.stage_index).count();
                let selected_count = selected_counts.entry(node.stage_index).or_insert(0);
                *selected_count += 1;
                node.stage_index.is_some() && *selected_count <= limit.get_node_count(stage_size)
            });
        }
        selected.truncate(self.count.unwrap_or(usize::MAX));
        let mut node_indices: Vec<_> = selected.iter().map(|node| node.node_index).collect();
        node_indices.sort_unstable();
        node_indices
    }

    fn is_match(&self, node: &Candidate) -> bool {
        let has_role = match self.role {
            Role::Any => true,
            Role::Coordinator => node.is_coordinator,
            Role::StageLead => node.is_stage_lead,
            Role::Emitter => node.is_emitter,
        };
        has_role
            && self.stages.as_ref().is_none_or(|stages| node.stage_index.is_some_and(|index| stages.contains(&index)))
            && self.nodes.as_ref().is_none_or(|nodes| nodes.contains(&node.node_index))
            && (self.region.is_none() || self.region == node.region)
    }
}

impl StageLimit {
    fn get_node_count(self, stage_size: usize) -> usize {
        let minority = stage_size.saturating_sub(1) / 2;
        match self {
            Self::Minority => minority,
            Self::Majority => minority + 1,
            Self::Count(count) => count,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    /// Selects from stage 0 with nodes 0 to 4 and stage 1 with nodes 5 to 8.
    fn select_nodes(target: &str) -> Vec<usize> {
        let create_candidate = |node_index| Candidate {
            node_index,
            stage_index: Some(node_index / 5),
            is_coordinator: node_index == 3,
            is_stage_lead: node_index == 1 || node_index == 7,
            ..Candidate::default()
        };
        let candidates: Vec<_> = (0..9).map(create_candidate).collect();
        let target: Target = toml::from_str(target).unwrap();
        target.select_nodes(&candidates, &mut rand_chacha::ChaCha8Rng::seed_from_u64(0))
    }

    #[test]
    fn selects_by_role_stage_and_limit() {
        assert_eq!(select_nodes("").len(), 9);
        assert_eq!(select_nodes("role = 'coordinator'"), [3]);
        assert_eq!(select_nodes("role = 'stage_lead'\nstages = [1]"), [7]);
        assert_eq!(select_nodes("per_stage = 'minority'\nleaders_first = true"), [1, 3, 7]);
        assert_eq!(select_nodes("per_stage = 'majority'").len(), 5);
        assert_eq!(select_nodes("per_stage = 1").len(), 2);
        assert_eq!(select_nodes("nodes = [2, 4, 6]\ncount = 2").len(), 2);
    }
}
