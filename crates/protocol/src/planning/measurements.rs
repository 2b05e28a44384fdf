//! Turns the replicas' noisy reports into a cost model.
//!
//! A speed counts as typical unless it is far from the median, or has been on one side of it for several steps.

use std::collections::{BTreeMap, VecDeque};

use super::cost_model::{CostModel, ReplicaCost, UploadSizes};
use crate::ledger::{Ledger, MemberId};
use crate::message::Performance;

/// Assumed for a link while none has a measurement.
const DEFAULT_ROUND_TRIP_SECONDS: f64 = 0.08;
const ROUND_TRIP_DEAD_BAND: f64 = 1.3;
/// Shorter round trips are mostly scheduling delay, so they count as equal.
const MIN_ROUND_TRIP_SECONDS: f64 = 0.015;
/// Whatever has no measurement is assumed to be at this quantile of the measured times.
const UNMEASURED_QUANTILE: f64 = 0.85;
/// A difference within the dead band counts once it has exceeded `MIN_PERSISTENT_FACTOR` in this many consecutive
/// steps. Noise that exceeds that factor in a quarter of the steps passes this test once in 4,000 times.
const PERSISTENCE_STEP_COUNT: usize = 6;
const MIN_PERSISTENT_FACTOR: f64 = 1.15;

type Performances<'a> = BTreeMap<MemberId, &'a Performance>;

/// A measured time for one unit of work.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Quantity {
    MicrobatchSeconds,
    UploadByteSeconds,
}

impl Quantity {
    /// Discards values that no working machine reports, so that a bad report cannot poison the arithmetic.
    fn read_value(self, performance: &Performance) -> Option<f64> {
        let value = match self {
            Self::MicrobatchSeconds => f64::from(performance.microbatch_seconds?),
            Self::UploadByteSeconds => 1.0 / f64::from(performance.uplink_bytes_per_second?),
        };
        (1e-12..1e12).contains(&value).then_some(value)
    }

    /// Assumed while no member has a measurement: a negligible compute time, and 100 Mbit/s.
    fn get_default_value(self) -> f64 {
        match self {
            Self::MicrobatchSeconds => 1e-4,
            Self::UploadByteSeconds => 1.0 / 12.5e6,
        }
    }

    /// One measurement within this factor of the median may be noise.
    fn get_dead_band(self) -> f64 {
        match self {
            Self::MicrobatchSeconds => 1.6,
            Self::UploadByteSeconds => 2.0,
        }
    }
}

/// One quantity for a set of members.
pub(super) struct Estimates {
    measured_values: BTreeMap<MemberId, f64>,
    /// Slow, so that a member without a measurement cannot set the pace.
    assumed_value: f64,
}

impl Estimates {
    pub fn get_value(&self, member_id: MemberId) -> f64 {
        self.measured_values.get(&member_id).copied().unwrap_or(self.assumed_value)
    }
}

fn find_quantile(values: impl Iterator<Item = f64>, quantile: f64) -> Option<f64> {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get((values.len() as f64 * quantile) as usize).copied()
}

fn is_within_factor(value: f64, typical: f64, factor: f64) -> bool {
    (typical / factor..=typical * factor).contains(&value)
}

/// The reports at the last few saves. A new coordinator starts without them, and only uses the dead bands until then.
#[derive(Default)]
pub(super) struct MeasurementHistory {
    saved_step: u64,
    values: BTreeMap<(MemberId, Quantity), VecDeque<f64>>,
}

impl MeasurementHistory {
    /// Keeps one value a step. A member without a measurement loses its history.
    pub fn record_step(&mut self, saved_step: u64, performances: &Performances) {
        if std::mem::replace(&mut self.saved_step, saved_step) == saved_step {
            return;
        }
        let mut previous = std::mem::take(&mut self.values);
        for (member_id, performance) in performances {
            for quantity in [Quantity::MicrobatchSeconds, Quantity::UploadByteSeconds] {
                let Some(value) = quantity.read_value(performance) else { continue };
                let mut values = previous.remove(&(*member_id, quantity)).unwrap_or_default();
                values.push_front(value);
                values.truncate(PERSISTENCE_STEP_COUNT);
                self.values.insert((*member_id, quantity), values);
            }
        }
    }

    /// The median of a member's recent values, if all of them differ from `typical` in one direction.
    fn find_persistent_value(&self, member_id: MemberId, quantity: Quantity, typical: f64) -> Option<f64> {
        let values = self.values.get(&(member_id, quantity)).filter(|values| values.len() == PERSISTENCE_STEP_COUNT)?;
        let is_persistent = values.iter().all(|value| *value > typical * MIN_PERSISTENT_FACTOR)
            || values.iter().all(|value| *value < typical / MIN_PERSISTENT_FACTOR);
        find_quantile(values.iter().copied(), 0.5).filter(|_| is_persistent)
    }

    /// Estimates `quantity` for members that would report equal values if their machines were equal.
    pub fn estimate_values(&self, quantity: Quantity, members: &[MemberId], performances: &Performances) -> Estimates {
        let reported = members.iter().filter_map(|id| Some((*id, quantity.read_value(performances.get(id)?)?)));
        let typical = find_quantile(reported.clone().map(|(_, value)| value), 0.5);
        let typical = typical.unwrap_or(quantity.get_default_value());
        let remove_noise = |(member_id, value)| {
            let is_clear = !is_within_factor(value, typical, quantity.get_dead_band());
            let estimate =
                if is_clear { Some(value) } else { self.find_persistent_value(member_id, quantity, typical) };
            (member_id, estimate.unwrap_or(typical))
        };
        let measured_values: BTreeMap<_, _> = reported.map(remove_noise).collect();
        let assumed_value = find_quantile(measured_values.values().copied(), UNMEASURED_QUANTILE).unwrap_or(typical);
        Estimates { measured_values, assumed_value }
    }

    /// Covers the available replicas.
    pub fn build_cost_model(&self, ledger: &Ledger, performances: &Performances) -> CostModel {
        let config = ledger.get_config();
        let members: Vec<Vec<_>> =
            (0..ledger.get_stage_count()).map(|index| ledger.get_available_replicas(index).collect()).collect();
        let all_members = members.concat();
        let uplinks = self.estimate_values(Quantity::UploadByteSeconds, &all_members, performances);
        // Light traffic on fast links measures no uplink, so work would not measure a missing one either.
        let are_uplinks_measurable = 2 * uplinks.measured_values.len() > all_members.len();
        let round_trips = RoundTrips::new(performances);

        let mut has_compute_times = true;
        let stages = members.iter().enumerate().map(|(stage_index, stage_members)| {
            let next_members = members.get(stage_index + 1).map_or(&[][..], Vec::as_slice);
            let UploadSizes { forward_bytes, backward_bytes, gradient_bytes } = UploadSizes::new(config, stage_index);
            let compute_times = self.estimate_values(Quantity::MicrobatchSeconds, stage_members, performances);
            has_compute_times &= !compute_times.measured_values.is_empty();
            let replicas = stage_members.iter().map(|&member_id| {
                let byte_seconds = uplinks.get_value(member_id);
                ReplicaCost {
                    member_id,
                    is_measured: compute_times.measured_values.contains_key(&member_id)
                        && (uplinks.measured_values.contains_key(&member_id) || !are_uplinks_measurable),
                    compute_seconds: compute_times.get_value(member_id),
                    forward_upload_seconds: forward_bytes * byte_seconds,
                    backward_upload_seconds: backward_bytes * byte_seconds,
                    reduction_seconds: gradient_bytes * byte_seconds,
                    links: performances
                        .get(&member_id)
                        .map_or(Vec::new(), |known| round_trips.list_links(known, next_members)),
                }
            });
            replicas.collect()
        });
        CostModel {
            stages: stages.collect(),
            microbatch_count: config.get_microbatch_count() as usize,
            default_round_trip_seconds: round_trips.default_seconds,
            has_compute_times,
            stale_stage_count: if ledger.overlaps_steps() { config.get_stale_stage_count() } else { 0 },
        }
    }
}

/// The distribution of all reported round trips.
struct RoundTrips {
    typical_seconds: f64,
    /// For a link without a measurement.
    default_seconds: f64,
}

impl RoundTrips {
    fn new(performances: &Performances) -> Self {
        let reported = performances.values().flat_map(|performance| &performance.round_trips);
        let times = reported.map(|(_, milliseconds)| Self::convert_to_seconds(*milliseconds));
        let [typical_seconds, long_seconds] = [0.5, UNMEASURED_QUANTILE]
            .map(|quantile| find_quantile(times.clone(), quantile).unwrap_or(DEFAULT_ROUND_TRIP_SECONDS));
        let is_typical = is_within_factor(long_seconds, typical_seconds, ROUND_TRIP_DEAD_BAND);
        Self { typical_seconds, default_seconds: if is_typical { typical_seconds } else { long_seconds } }
    }

    fn convert_to_seconds(milliseconds: u16) -> f64 {
        (f64::from(milliseconds) / 1000.0).max(MIN_ROUND_TRIP_SECONDS)
    }

    /// The reported links to `next_members`, which is sorted, that differ from the default.
    fn list_links(&self, performance: &Performance, next_members: &[MemberId]) -> Vec<(usize, f64)> {
        let links = performance.round_trips.iter().filter_map(|(member_id, milliseconds)| {
            let seconds = Self::convert_to_seconds(*milliseconds);
            let is_typical = is_within_factor(seconds, self.typical_seconds, ROUND_TRIP_DEAD_BAND);
            Some((next_members.binary_search(member_id).ok()?, if is_typical { self.typical_seconds } else { seconds }))
        });
        links.filter(|(_, seconds)| *seconds != self.default_seconds).collect()
    }
}
