//! Link, compute and disk classes, regions, and their assignment to nodes.

use std::num::{NonZeroU32, NonZeroU64, NonZeroUsize};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, ensure};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use serde::Deserialize;
use shapeshift_network::LinkConditions;
use shapeshift_node::{ArithmeticFault, GpuProfile, Limits, NodeSettings, Supervision};

use super::{Action, Scenario};
use crate::units::{BitRate, ByteCount};

/// The passes on one core with AVX2 or better.
const DEFAULT_GIGAFLOPS: f64 = 100.0;
const MAX_SLOWDOWN: f64 = 1000.0;
const MAX_REGION_COUNT: usize = 256;

/// The value of `--link`.
#[derive(Clone, Copy, Debug)]
pub struct UniformLink {
    rate: BitRate,
    round_trip: Duration,
}

impl FromStr for UniformLink {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (rate, round_trip) = text.split_once(',').ok_or("expected RATE,RTT, such as 100mbit,80ms")?;
        let round_trip =
            humantime::parse_duration(round_trip.trim()).map_err(|error| format!("`{round_trip}`: {error}"))?;
        let rate: BitRate = rate.parse()?;
        LinkConditions::new(rate.0, round_trip).validate().map_err(|error| error.to_string())?;
        Ok(Self { rate, round_trip })
    }
}

impl UniformLink {
    pub(super) fn to_classes(self) -> (Vec<LinkClass>, Regions) {
        let class = LinkClass { uplink: Some(self.rate), downlink: Some(self.rate), ..LinkClass::default() };
        (vec![class], Regions { round_trip_within: self.round_trip, ..Regions::default() })
    }
}

/// Without names there is one region.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Regions {
    pub names: Vec<String>,
    /// Each region's share of the nodes. Empty gives equal shares.
    weights: Vec<NonZeroU32>,
    #[serde(with = "humantime_serde")]
    round_trip_within: Duration,
    #[serde(with = "humantime_serde")]
    round_trip_between: Duration,
    /// Exceptions to `round_trip_between`.
    pairs: Vec<RegionPair>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
struct RegionPair {
    names: [String; 2],
    #[serde(with = "humantime_serde")]
    round_trip: Duration,
}

impl Regions {
    fn validate(&self) -> anyhow::Result<()> {
        let (names, region_count, weight_count) = (&self.names, self.names.len(), self.weights.len());
        ensure!(region_count <= MAX_REGION_COUNT, "regions.names has {region_count} entries, above {MAX_REGION_COUNT}");
        ensure!(
            [0, region_count].contains(&weight_count),
            "regions.weights has {weight_count} entries, but regions.names has {region_count}"
        );
        for name in self.pairs.iter().flat_map(|pair| &pair.names) {
            ensure!(names.contains(name), "regions.pairs names {name:?}, which is not in regions.names {names:?}");
        }
        Ok(())
    }

    fn get_round_trip(&self, first_index: usize, second_index: usize) -> Duration {
        let [first, second] = [first_index, second_index].map(|index| self.names.get(index));
        let is_match =
            |pair: &&RegionPair| [[first, second], [second, first]].contains(&pair.names.each_ref().map(Some));
        let default = if first_index == second_index { self.round_trip_within } else { self.round_trip_between };
        self.pairs.iter().find(is_match).map_or(default, |pair| pair.round_trip)
    }
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct LinkClass {
    weight: Option<NonZeroU32>,
    uplink: Option<BitRate>,
    /// Whether the node gets `uplink` as its `--uplink`. Otherwise it measures the rate, as a volunteer's does by default.
    declares_uplink: bool,
    downlink: Option<BitRate>,
    loss: f64,
    #[serde(with = "humantime_serde")]
    jitter: Duration,
    #[serde(with = "humantime_serde")]
    buffer: Option<Duration>,
    /// See [`LinkConditions::coalescing_delay`].
    #[serde(with = "humantime_serde")]
    coalescing_delay: Duration,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct ComputeClass {
    weight: Option<NonZeroU32>,
    slowdown: Option<f64>,
    threads: Option<NonZeroUsize>,
    gigaflops: Option<f64>,
    gpu: Option<GpuClass>,
    fault: Option<ArithmeticFault>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct GpuClass {
    teraflops: f64,
    memory: ByteCount,
    #[serde(default, with = "humantime_serde")]
    host_delay: Duration,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct DiskClass {
    weight: Option<NonZeroU32>,
    write_per_second: Option<ByteCount>,
    #[serde(with = "humantime_serde")]
    sync_latency: Duration,
}

/// The emulated machine of one node.
#[derive(Clone, Debug, PartialEq)]
pub struct NodeProfile {
    pub region: Option<String>,
    pub link: Option<LinkConditions>,
    pub declares_uplink: bool,
    pub compute_slowdown: f64,
    pub thread_count: Option<NonZeroUsize>,
    /// What `estimate` assumes for one thread.
    pub gigaflops: f64,
    pub gpu: Option<GpuProfile>,
    pub arithmetic_fault: Option<ArithmeticFault>,
    pub disk_bytes_per_second: Option<NonZeroU64>,
    pub disk_sync_latency: Duration,
}

impl NodeProfile {
    /// Returns the settings that emulate this machine, for a node that requests `requested_stage`.
    pub fn build_settings(&self, requested_stage: Option<usize>) -> NodeSettings {
        let declared_link = self.link.as_ref().filter(|_| self.declares_uplink);
        NodeSettings {
            region: self.region.clone(),
            uplink_bits_per_second: declared_link.and_then(|link| link.uplink_bits_per_second),
            limits: Limits { thread_count: self.thread_count, ..Limits::default() },
            supervision: Some(Supervision {
                requested_stage,
                link: self.link.clone(),
                emulated_gpu: self.gpu,
                arithmetic_fault: self.arithmetic_fault,
                compute_slowdown: self.compute_slowdown,
                disk_bytes_per_second: self.disk_bytes_per_second,
                disk_sync_latency: self.disk_sync_latency,
                ..Supervision::default()
            }),
            ..NodeSettings::default()
        }
    }
}

/// Gives each class its share of `node_count` nodes, in random order.
fn assign_classes<T: Clone + Default>(
    classes: &[T],
    get_weight: impl Fn(&T) -> Option<NonZeroU32>,
    node_count: usize,
    rng: &mut ChaCha8Rng,
) -> Vec<T> {
    let get_weight = |class: &T| get_weight(class).map_or(1, |weight| weight.get() as usize);
    let total_weight: usize = classes.iter().map(get_weight).sum();
    let (mut assigned, mut cumulative_weight) = (Vec::new(), 0);
    for class in classes {
        cumulative_weight += get_weight(class);
        assigned.resize((node_count * cumulative_weight + total_weight / 2) / total_weight, class.clone());
    }
    assigned.resize(node_count, T::default());
    assigned.shuffle(rng);
    assigned
}

impl Scenario {
    pub(super) fn validate_classes(&self) -> anyhow::Result<()> {
        self.regions.validate()?;
        self.build_link(&LinkClass::default(), 0).validate().context("regions")?;
        for (index, class) in self.links.iter().enumerate() {
            self.build_link(class, 0).validate().with_context(|| format!("links[{index}]"))?;
        }
        for class in &self.compute {
            for (name, speed) in [("gigaflops", class.gigaflops), ("gpu.teraflops", class.gpu.map(|gpu| gpu.teraflops))]
            {
                let speed = speed.unwrap_or(1.0);
                ensure!((1e-3..=1e6).contains(&speed), "compute.{name} = {speed} must be from 0.001 to 1000000");
            }
        }
        for slowdown in self.compute.iter().filter_map(|class| class.slowdown) {
            ensure!(
                (1.0..=MAX_SLOWDOWN).contains(&slowdown),
                "compute.slowdown = {slowdown} must be from 1 to {MAX_SLOWDOWN}"
            );
        }
        Ok(())
    }

    /// Fails if `local` would have to emulate a GPU without `emulate_gpus`.
    pub fn check_gpu_emulation(&self) -> anyhow::Result<()> {
        ensure!(
            self.emulate_gpus || self.compute.iter().all(|class| class.gpu.is_none()),
            "compute.gpu is for `estimate`; set emulate_gpus = true for a rehearsal in which the model learns nothing"
        );
        Ok(())
    }

    /// Returns whether nodes need the link emulator. An emulated node reaches only other emulated nodes.
    pub fn has_emulated_links(&self) -> bool {
        !self.links.is_empty()
            || self.regions != Regions::default()
            || self.faults.iter().any(|fault| matches!(fault.action, Action::Partition | Action::Delay))
    }

    /// Returns the profiles of the first `node_count` nodes. They depend only on the scenario.
    pub fn assign_profiles(&self, node_count: usize) -> Vec<NodeProfile> {
        let rng = &mut ChaCha8Rng::seed_from_u64(self.seed);
        let region_indices: Vec<_> = (0..self.regions.names.len()).collect();
        let regions =
            assign_classes(&region_indices, |index| self.regions.weights.get(*index).copied(), node_count, rng);
        let links = assign_classes(&self.links, |class| class.weight, node_count, rng);
        let compute = assign_classes(&self.compute, |class| class.weight, node_count, rng);
        let disks = assign_classes(&self.disks, |class| class.weight, node_count, rng);
        let build_profile = |index: usize| NodeProfile {
            region: self.regions.names.get(regions[index]).cloned(),
            link: self.has_emulated_links().then(|| self.build_link(&links[index], regions[index])),
            declares_uplink: links[index].declares_uplink,
            compute_slowdown: compute[index].slowdown.unwrap_or(1.0),
            thread_count: compute[index].threads,
            arithmetic_fault: compute[index].fault,
            gigaflops: compute[index].gigaflops.unwrap_or(DEFAULT_GIGAFLOPS),
            gpu: compute[index].gpu.map(|GpuClass { teraflops, memory, host_delay }| GpuProfile {
                teraflops,
                memory_bytes: memory.0,
                host_delay,
            }),
            disk_bytes_per_second: disks[index].write_per_second.and_then(|rate| NonZeroU64::new(rate.0)),
            disk_sync_latency: disks[index].sync_latency,
        };
        (0..node_count).map(build_profile).collect()
    }

    fn build_link(&self, class: &LinkClass, region_index: usize) -> LinkConditions {
        let indices = 0..self.regions.names.len().max(1);
        let build_row = |row| indices.clone().map(|column| self.regions.get_round_trip(row, column)).collect();
        let defaults = LinkConditions::default();
        LinkConditions {
            uplink_bits_per_second: class.uplink.map(|rate| rate.0),
            downlink_bits_per_second: class.downlink.map(|rate| rate.0),
            buffer_duration: class.buffer.unwrap_or(defaults.buffer_duration),
            region: region_index as u8,
            round_trip_times: indices.clone().map(build_row).collect(),
            jitter: class.jitter,
            coalescing_delay: class.coalescing_delay,
            loss_probability: class.loss,
            ..defaults
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn classes_receive_their_shares_reproducibly() {
        let text = "regions.names = ['a', 'b']\n[[links]]\nweight = 2\nuplink = '1mbit'\n[[links]]\nuplink = '2mbit'";
        let scenario: Scenario = toml::from_str(text).unwrap();
        let profiles = scenario.assign_profiles(30);
        let links = profiles.iter().flat_map(|profile| &profile.link);
        assert_eq!(links.filter(|link| link.uplink_bits_per_second == Some(1_000_000)).count(), 20);
        assert_eq!(profiles.iter().filter(|profile| profile.region.as_deref() == Some("a")).count(), 15);
        assert_eq!(profiles, scenario.assign_profiles(30));
        assert!(Scenario::default().assign_profiles(3).iter().all(|profile| profile.link.is_none()));
    }

    #[test]
    fn nodes_declare_their_uplink_only_on_request() {
        let text = "links = [{ uplink = '1mbit' }, { uplink = '2mbit', declares_uplink = true }]";
        let profiles = toml::from_str::<Scenario>(text).unwrap().assign_profiles(2);
        let rates = profiles.iter().filter_map(|profile| profile.build_settings(None).uplink_bits_per_second);
        assert_eq!(Vec::from_iter(rates), [2_000_000]);
    }

    #[test]
    fn uniform_link_equals_the_network_crates_symmetric_link() {
        let scenario = Scenario::default().with_link("100mbit,80ms".parse().ok()).unwrap();
        let expected = LinkConditions::new(100_000_000, Duration::from_millis(80));
        assert_eq!(scenario.assign_profiles(1)[0].link, Some(expected));
    }
}
