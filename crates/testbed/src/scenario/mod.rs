//! The scenario file of `local`: uneven nodes, churn and faults. `docs/reference/scenarios.md` is its reference.

mod churn;
mod fault;
mod pinned_draw;
mod profile;

use anyhow::{Context, bail, ensure};
use serde::Deserialize;
use shapeshift_protocol::config::RunConfig;

pub use self::churn::Churn;
pub use self::fault::{Action, Candidate, Fault, Role, StageLimit, Target};
use self::pinned_draw::PinnedDraw;
use self::profile::{ComputeClass, DiskClass, LinkClass, Regions};
pub use self::profile::{NodeProfile, UniformLink};

/// The contents of a scenario file. The default has even, unshaped nodes and no faults.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Scenario {
    /// Seeds the assignment of classes, churn and target selection.
    pub seed: u64,
    replicas: Option<ReplicaCounts>,
    pinned_draw: PinnedDraw,
    regions: Regions,
    links: Vec<LinkClass>,
    compute: Vec<ComputeClass>,
    pub emulate_gpus: bool,
    disks: Vec<DiskClass>,
    pub churn: Option<Churn>,
    pub faults: Vec<Fault>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(untagged, expecting = "a replica count, or a list with one count for each stage")]
enum ReplicaCounts {
    Uniform(usize),
    PerStage(Vec<usize>),
}

fn check_fraction(name: &str, value: f64) -> anyhow::Result<()> {
    ensure!((0.0..=1.0).contains(&value), "{name} = {value} must be from 0 to 1");
    Ok(())
}

impl Scenario {
    /// Applies `--link`.
    pub fn with_link(mut self, link: Option<UniformLink>) -> anyhow::Result<Self> {
        if let Some(link) = link {
            ensure!(
                self.links.is_empty() && self.regions == Regions::default(),
                "--link cannot be combined with a --scenario that has links or regions"
            );
            (self.links, self.regions) = link.to_classes();
        }
        Ok(self)
    }

    /// Applies `replicas` to a run's configuration.
    pub fn set_replica_counts(&self, config: &mut RunConfig) -> anyhow::Result<()> {
        let placement = &mut config.placement;
        match &self.replicas {
            Some(ReplicaCounts::Uniform(count)) => {
                (placement.formation_size, placement.formation_sizes) = (*count, vec![])
            }
            Some(ReplicaCounts::PerStage(counts)) => placement.formation_sizes.clone_from(counts),
            None => {}
        }
        placement.validate(config.model.stage_count).context("invalid `replicas` in --scenario")
    }

    /// Checks the scenario against the cluster that it will run on.
    pub fn validate(&self, stage_count: usize, node_count: usize) -> anyhow::Result<()> {
        self.validate_classes()?;
        let needs_signals = self.churn.is_some() || !self.faults.is_empty();
        ensure!(shapeshift_platform::process::HAS_SIGNALS || !needs_signals, "churn and faults need Unix signals");
        self.churn.iter().try_for_each(Churn::validate)?;
        for (index, fault) in self.faults.iter().enumerate() {
            fault.validate(index, stage_count, node_count).with_context(|| format!("faults[{index}]"))?;
            if let Some(region) = fault.target.region.as_ref().filter(|region| !self.regions.names.contains(region)) {
                bail!("faults[{index}]: target.region = {region:?} is not in regions.names {:?}", self.regions.names);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn errors_name_the_value() {
        for (text, expected) in [
            ("replica = 3", "replica"),
            ("[churn]\nhourly_rate = -1", "-1"),
            ("[[links]]\nuplink = 'fast'", "fast"),
            ("[[links]]\nloss = 1.5", "1.5"),
            ("[[compute]]\nslowdown = 0.5", "0.5"),
            ("regions = { names = ['a', 'b'], weights = [1] }", "regions.weights has 1"),
            ("regions = { names = ['a'], pairs = [{ names = ['a', 'mars'], round_trip = '1s' }] }", "mars"),
            ("[[disks]]\nweight = 0", "weight"),
            ("[[faults]]\naction = 'kill'\ntarget = {}", "`at`"),
            ("[[faults]]\naction = 'kill'\nat = '1s'\ntarget.stages = [4]", "contains 4"),
            ("[[faults]]\naction = 'kill'\nat = '1s'\ntarget.region = 'mars'", "mars"),
            ("[[faults]]\naction = 'kill'\non.event = 'svaed'\ntarget = {}", "svaed"),
        ] {
            let result = toml::from_str::<Scenario>(text).map_err(Into::into).and_then(|it| it.validate(4, 12));
            let error = format!("{:#}", result.unwrap_err());
            assert!(error.contains(expected), "{error}");
        }
    }
}
