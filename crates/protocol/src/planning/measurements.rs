//! Turns the replicas' noisy reports into a cost model.
//!
//! A speed counts as typical unless it or many others are far from the median, or it has been on one side of the
//! median for several steps.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use super::cost_model::{CostModel, ReplicaCost, UploadSizes};
use super::depth::{list_lags, list_stale_fractions};
use super::regions::Regions;
use crate::ledger::{Ledger, MemberId};
use crate::message::Performance;

/// Assumed for a link while none has a measurement.
const DEFAULT_ROUND_TRIP_SECONDS: f64 = 0.08;
pub(super) const ROUND_TRIP_DEAD_BAND: f64 = 1.3;
/// Shorter round trips are mostly scheduling delay, so they count as equal.
pub(super) const MIN_ROUND_TRIP_SECONDS: f64 = 0.015;
/// Whatever has no measurement is assumed to be at this quantile of the measured times.
const UNMEASURED_QUANTILE: f64 = 0.85;
/// A difference within the dead band counts once it has exceeded `MIN_PERSISTENT_FACTOR` in this many consecutive
/// steps. Noise that exceeds that factor in a quarter of the steps passes this test once in 4,000 times.
const PERSISTENCE_STEP_COUNT: usize = 6;
const MIN_PERSISTENT_FACTOR: f64 = 1.15;
const SMOOTHING_STEP_COUNT: usize = 4;
/// The estimate of a busy uplink varies by a factor of two within a long step, so it is sampled for about a minute.
const UPLINK_SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
const UPLINK_SAMPLE_COUNT: usize = 32;
/// If more than one in this many members is outside the dead band, the machines differ, and every value counts.
const MAX_OUTLIER_SPACING: usize = 8;
/// A replica whose uplink is this many times slower than the median gets no work merely to measure its processor.
const MAX_PROBE_SLOWDOWN: f64 = 8.0;
/// A replica that has worked without filling its uplink is assumed to be this many times faster than the median report.
/// If it is slower, the additional work measures it, whereas nothing would correct a low guess.
const UNSATURATED_UPLINK_SPEEDUP: f64 = 4.0;
/// Packet headers, acknowledgements and parity.
const WIRE_OVERHEAD_FACTOR: f64 = 1.13;
/// Muon's iterations take as long as the passes of this many tokens for each channel of the model's width.
const UPDATE_TOKENS_PER_CHANNEL: f64 = 3.0;

pub(super) type Performances<'a> = BTreeMap<MemberId, &'a Performance>;
type Claims = BTreeMap<MemberId, f64>;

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
    claimed_values: Claims,
    /// Slow, so that a member without a measurement or a claim cannot set the pace.
    assumed_value: f64,
}

impl Estimates {
    pub fn get_value(&self, member_id: MemberId) -> f64 {
        self.measured_values
            .get(&member_id)
            .or(self.claimed_values.get(&member_id))
            .copied()
            .unwrap_or(self.assumed_value)
    }

    /// Sets the upload times of the `members` without a report. Only an uplink that traffic has filled has one.
    pub fn assume_unsaturated_uplinks(&mut self, members: &[MemberId], performances: &Performances) {
        let default_value = Quantity::UploadByteSeconds.get_default_value();
        let Some(median) = find_quantile(self.measured_values.values().copied(), 0.5) else { return };
        let unsaturated_value = default_value.min(median / UNSATURATED_UPLINK_SPEEDUP);
        let has_worked = |id: &&MemberId| performances.get(id).is_some_and(|it| it.microbatch_seconds.is_some());
        self.claimed_values = members.iter().filter(has_worked).map(|id| (*id, unsaturated_value)).collect();
        // A few reports come from the slow links, and say nothing about a newcomer's.
        if 2 * self.measured_values.len() <= members.len() {
            self.assumed_value = self.assumed_value.min(default_value);
        }
    }

    /// Adds the claims of `members`, unless they are all about equal.
    fn with_claims(self, members: &[MemberId], claims: &Claims) -> Self {
        let claimed_values: Claims = members.iter().filter_map(|id| Some((*id, *claims.get(id)?))).collect();
        let typical = find_quantile(claimed_values.values().copied(), 0.5).unwrap_or(self.assumed_value);
        let dead_band = Quantity::MicrobatchSeconds.get_dead_band();
        if claimed_values.values().any(|value| !is_within_factor(*value, typical, dead_band)) {
            return Self { claimed_values, ..self };
        }
        Self { assumed_value: if self.measured_values.is_empty() { typical } else { self.assumed_value }, ..self }
    }
}

pub(super) fn find_quantile(values: impl Iterator<Item = f64>, quantile: f64) -> Option<f64> {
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
    /// Only in long steps.
    uplink_samples: BTreeMap<MemberId, VecDeque<f64>>,
    sample_time: Option<Instant>,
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
                let samples = self.get_uplink_samples(*member_id, quantity).into_iter().flatten();
                values.push_front(find_quantile(samples.copied(), 0.5).unwrap_or(value));
                values.truncate(PERSISTENCE_STEP_COUNT);
                self.values.insert((*member_id, quantity), values);
            }
        }
    }

    /// Adds a sample of each uplink if one is due. `performances` is `None` in short steps, which need none.
    pub fn sample_uplinks(&mut self, now: Instant, performances: Option<&Performances>) {
        if self.sample_time.is_some_and(|time| now - time < UPLINK_SAMPLE_INTERVAL) {
            return;
        }
        self.sample_time = Some(now);
        let mut previous = std::mem::take(&mut self.uplink_samples);
        for (member_id, performance) in performances.into_iter().flatten() {
            let mut samples = previous.remove(member_id).unwrap_or_default();
            Quantity::UploadByteSeconds.read_value(performance).into_iter().for_each(|it| samples.push_front(it));
            samples.truncate(UPLINK_SAMPLE_COUNT);
            self.uplink_samples.insert(*member_id, samples);
        }
    }

    fn get_uplink_samples(&self, member_id: MemberId, quantity: Quantity) -> Option<&VecDeque<f64>> {
        self.uplink_samples.get(&member_id).filter(|_| quantity == Quantity::UploadByteSeconds)
    }

    /// The median of a member's `newest` value and the previous ones, so that one bad report changes no plan.
    fn smooth_value(&self, member_id: MemberId, quantity: Quantity, newest: f64) -> f64 {
        let recent = self.values.get(&(member_id, quantity)).into_iter().flatten().take(SMOOTHING_STEP_COUNT);
        let samples = self.get_uplink_samples(member_id, quantity).into_iter().flatten();
        find_quantile(recent.chain(samples).copied().chain([newest]), 0.5).unwrap_or(newest)
    }

    /// The median of a member's recent values, if all of them differ from `typical` in one direction.
    fn find_persistent_value(&self, member_id: MemberId, quantity: Quantity, typical: f64) -> Option<f64> {
        let values = self.values.get(&(member_id, quantity)).filter(|values| values.len() == PERSISTENCE_STEP_COUNT)?;
        // An overloaded machine overestimates its uplink in long steps.
        let may_be_faster = self.get_uplink_samples(member_id, quantity).is_none();
        let is_persistent = values.iter().all(|value| *value > typical * MIN_PERSISTENT_FACTOR)
            || (may_be_faster && values.iter().all(|value| *value < typical / MIN_PERSISTENT_FACTOR));
        find_quantile(values.iter().copied(), 0.5).filter(|_| is_persistent)
    }

    /// Estimates `quantity` for members that would report equal values if their machines were equal.
    pub fn estimate_values(&self, quantity: Quantity, members: &[MemberId], performances: &Performances) -> Estimates {
        let reported = members.iter().filter_map(|id| {
            Some((*id, self.smooth_value(*id, quantity, quantity.read_value(performances.get(id)?)?)))
        });
        let typical = find_quantile(reported.clone().map(|(_, value)| value), 0.5);
        let typical = typical.unwrap_or(quantity.get_default_value());
        let is_far = |value| !is_within_factor(value, typical, quantity.get_dead_band());
        let is_uneven = reported.clone().filter(|(_, value)| is_far(*value)).count() * MAX_OUTLIER_SPACING
            > reported.clone().count();
        let remove_noise = |(member_id, value)| {
            let is_clear = is_uneven || is_far(value);
            let estimate =
                if is_clear { Some(value) } else { self.find_persistent_value(member_id, quantity, typical) };
            (member_id, estimate.unwrap_or(typical))
        };
        let measured_values: BTreeMap<_, _> = reported.map(remove_noise).collect();
        let assumed_value = find_quantile(measured_values.values().copied(), UNMEASURED_QUANTILE).unwrap_or(typical);
        Estimates { measured_values, claimed_values: Claims::new(), assumed_value }
    }

    /// Covers the available replicas.
    pub fn build_cost_model(&self, ledger: &Ledger, performances: &Performances) -> CostModel {
        let config = ledger.get_config();
        let members: Vec<Vec<_>> =
            (0..ledger.get_stage_count()).map(|index| ledger.get_available_replicas(index).collect()).collect();
        let all_members = members.concat();
        let mut uplinks = self.estimate_values(Quantity::UploadByteSeconds, &all_members, performances);
        uplinks.assume_unsaturated_uplinks(&all_members, performances);
        let median_byte_seconds = find_quantile(all_members.iter().map(|id| uplinks.get_value(*id)), 0.5);
        let max_probe_byte_seconds = MAX_PROBE_SLOWDOWN * median_byte_seconds.unwrap_or_default();
        let round_trips = RoundTrips::new(performances);
        let regions = Regions::new(ledger, &all_members, performances, round_trips.default_seconds);
        let token_count = config.get_microbatch_tokens();
        let claims = list_claimed_seconds(ledger, &all_members, token_count);
        let update_factor = UPDATE_TOKENS_PER_CHANNEL * config.model.width as f64 / token_count as f64;

        let mut has_compute_times = true;
        let stages = members.iter().enumerate().map(|(stage_index, stage_members)| {
            let next_members = members.get(stage_index + 1).map_or(&[][..], Vec::as_slice);
            let UploadSizes { forward_bytes, backward_bytes, gradient_bytes } = UploadSizes::new(config, stage_index);
            let compute_times = self
                .estimate_values(Quantity::MicrobatchSeconds, stage_members, performances)
                .with_claims(stage_members, &claims);
            has_compute_times &= !compute_times.measured_values.is_empty() || !claims.is_empty();
            let replicas = stage_members.iter().map(|&member_id| {
                let byte_seconds = WIRE_OVERHEAD_FACTOR * uplinks.get_value(member_id);
                let reported = performances.get(&member_id).map_or(&[][..], |known| &known.round_trips);
                let mut links = round_trips.list_links(reported, next_members);
                links.extend(regions.list_assumed_links(member_id, reported, next_members));
                ReplicaCost {
                    member_id,
                    is_measured: compute_times.measured_values.contains_key(&member_id)
                        || uplinks.get_value(member_id) > max_probe_byte_seconds,
                    compute_seconds: compute_times.get_value(member_id),
                    forward_upload_seconds: forward_bytes * byte_seconds,
                    backward_upload_seconds: backward_bytes * byte_seconds,
                    reduction_seconds: gradient_bytes * byte_seconds,
                    update_seconds: update_factor * compute_times.get_value(member_id),
                    stage_round_trip_seconds: round_trips.get_stage_seconds(performances.get(&member_id).copied()),
                    links,
                }
            });
            replicas.collect()
        });
        let get_max_count = |id: &MemberId| Some((*id, performances.get(id)?.max_microbatch_count? as usize));
        CostModel {
            stages: stages.collect(),
            microbatch_count: config.get_microbatch_count() as usize,
            default_round_trip_seconds: round_trips.default_seconds,
            has_compute_times,
            lags: list_lags(config, *ledger.get_depth_range().end()),
            stale_fractions: list_stale_fractions(config),
            has_frequent_departures: false,
            max_counts: all_members.iter().filter_map(get_max_count).collect(),
        }
    }
}

/// The time for `token_count` tokens that each member claimed when it joined. A member without a claim counts as slow.
fn list_claimed_seconds(ledger: &Ledger, members: &[MemberId], token_count: usize) -> Claims {
    let get_claim = |member_id: &MemberId| {
        Some(token_count as f64 / f64::from(ledger.admission.records.get(member_id)?.claim.tokens_per_second?.max(1)))
    };
    let [fast, slow] = [1.0 - UNMEASURED_QUANTILE, UNMEASURED_QUANTILE]
        .map(|quantile| find_quantile(members.iter().filter_map(get_claim), quantile));
    // The lower bound keeps a false claim from attracting a stage's whole work.
    members.iter().filter_map(|member_id| Some((*member_id, get_claim(member_id).or(slow)?.max(fast?)))).collect()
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

    fn remove_noise(&self, milliseconds: u16) -> f64 {
        let seconds = Self::convert_to_seconds(milliseconds);
        if is_within_factor(seconds, self.typical_seconds, ROUND_TRIP_DEAD_BAND) {
            self.typical_seconds
        } else {
            seconds
        }
    }

    fn get_stage_seconds(&self, performance: Option<&Performance>) -> f64 {
        let milliseconds = performance.and_then(|performance| performance.stage_round_trip);
        milliseconds.map_or(self.default_seconds, |milliseconds| self.remove_noise(milliseconds))
    }

    /// The reported links to `next_members`, which is sorted, that differ from the default.
    fn list_links(&self, reported: &[(MemberId, u16)], next_members: &[MemberId]) -> Vec<(usize, f64)> {
        let links = reported.iter().filter_map(|(member_id, milliseconds)| {
            Some((next_members.binary_search(member_id).ok()?, self.remove_noise(*milliseconds)))
        });
        links.filter(|(_, seconds)| *seconds != self.default_seconds).collect()
    }
}
