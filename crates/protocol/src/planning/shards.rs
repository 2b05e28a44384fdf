//! Chooses which replicas sum and broadcast the parts of a stage's gradient.

use super::cost_model::{CostModel, ReplicaCost, count_microbatches};

/// A replica whose uplink is slower than the stage's best by this factor owns no shard.
pub(super) const MAX_OWNER_SLOWDOWN: f64 = 4.0;
/// The part of a stage's slack that fewer owners may use up.
const SLACK_FRACTION: f64 = 0.25;
const MIN_OWNER_COUNT: usize = 2;
/// Up to this many replicas own shards in overlapped steps, however small the gradient is.
const UNLIMITED_OWNER_COUNT: usize = 24;
/// Further ones do only while the upload of the sums would take longer than this part of the stage's round trip.
const MAX_BROADCAST_ROUND_TRIPS: f64 = 0.25;
const MAX_WEIGHT: f64 = 8.0;
const MIN_TOTAL_WEIGHT: usize = 16;

pub(super) fn list_shard_fractions(shard_weights: &[u16]) -> impl Iterator<Item = f64> {
    let total: f64 = shard_weights.iter().copied().map(f64::from).sum();
    let equal_fraction = 1.0 / shard_weights.len() as f64;
    shard_weights.iter().map(move |weight| if total > 0.0 { f64::from(*weight) / total } else { equal_fraction })
}

/// What a stage's reduction costs with given shard weights.
pub(super) struct ShardCosts {
    fractions: Vec<f64>,
    /// The time from the last contribution's upload until every replica has every sum.
    pub exchange_seconds: f64,
}

fn get_exchange_seconds(stage: &[ReplicaCost], owner_index: usize, fraction: f64) -> f64 {
    let owner = &stage[owner_index];
    owner.stage_round_trip_seconds + (stage.len() - 1) as f64 * fraction * owner.reduction_seconds
}

impl ShardCosts {
    pub fn new(stage: &[ReplicaCost], shard_weights: &[u16]) -> Self {
        let fractions: Vec<_> = list_shard_fractions(shard_weights).collect();
        let owners = (0..stage.len()).filter(|index| fractions[*index] > 0.0);
        let exchange_seconds =
            owners.map(|index| get_exchange_seconds(stage, index, fractions[index])).fold(0.0, f64::max);
        Self { fractions, exchange_seconds }
    }

    /// The time for which one step occupies a replica's processor or its uplink, whichever is longer.
    pub fn get_busy_seconds(&self, stage: &[ReplicaCost], replica_index: usize, microbatch_count: usize) -> f64 {
        let (replica, fraction, count) =
            (&stage[replica_index], self.fractions[replica_index], microbatch_count as f64);
        let contribution_count = f64::from(microbatch_count > 0);
        let gradient_count = contribution_count * (1.0 - fraction) + (stage.len() - 1) as f64 * fraction;
        let upload_seconds = count * replica.get_upload_seconds() + gradient_count * replica.reduction_seconds;
        upload_seconds.max(count * replica.compute_seconds + contribution_count * replica.update_seconds)
    }
}

/// Returns the indices of the replicas that may own shards in overlapped steps. Each owner costs every replica two
/// messages a step and a connection, so a large stage gets only as many as its gradient needs (journal/many-nodes.md).
fn list_owner_candidates(stage: &[ReplicaCost]) -> Vec<usize> {
    let fastest_seconds = stage.iter().map(|replica| replica.reduction_seconds).fold(f64::INFINITY, f64::min);
    let mut candidates = Vec::from_iter(0..stage.len());
    candidates.retain(|index| stage[*index].reduction_seconds <= MAX_OWNER_SLOWDOWN * fastest_seconds);
    let get_seconds = |index: &usize| get_exchange_seconds(stage, *index, 1.0 / UNLIMITED_OWNER_COUNT as f64);
    candidates.sort_by(|left, right| get_seconds(left).total_cmp(&get_seconds(right)));
    let round_trip_seconds = candidates.first().map_or(0.0, |index| stage[*index].stage_round_trip_seconds);
    let mut total_speed = 0.0;
    let last_rank = candidates.iter().position(|index| {
        total_speed += 1.0 / stage[*index].reduction_seconds;
        (stage.len() - 1) as f64 / total_speed <= MAX_BROADCAST_ROUND_TRIPS * round_trip_seconds
    });
    candidates.truncate(last_rank.map_or(stage.len(), |rank| UNLIMITED_OWNER_COUNT.max(rank + 1)));
    candidates.sort_unstable();
    candidates
}

/// The weights with the shortest exchange: on fast uplinks that are near the other replicas.
pub(super) fn choose_fastest_shard_weights(stage: &[ReplicaCost]) -> Vec<u16> {
    divide_shard_weight(stage, MIN_TOTAL_WEIGHT.next_multiple_of(stage.len()))
}

pub(super) fn divide_shard_weight(stage: &[ReplicaCost], total_weight: usize) -> Vec<u16> {
    let (owners, mut weights) = (list_owner_candidates(stage).into_iter(), vec![0; stage.len()]);
    for _ in 0..total_weight {
        let get_seconds =
            |index: usize| get_exchange_seconds(stage, index, f64::from(weights[index] + 1) / total_weight as f64);
        let index = owners.clone().min_by(|left, right| get_seconds(*left).total_cmp(&get_seconds(*right)));
        weights[index.unwrap_or(0)] += 1;
    }
    weights
}

/// One weight a replica, in proportion to its uplink, for synchronous steps.
///
/// With every replica as an owner, the reduction is fastest but needs messages and connections between all pairs. A
/// late stage has slack, so it uses only as many owners as keep the reduction off the critical path.
pub(super) fn choose_shard_weights(model: &CostModel, stage_index: usize, owners: &[usize]) -> Vec<u16> {
    let stage = &model.stages[stage_index];
    let replica_count = stage.len();
    let upload_times = stage.iter().map(|replica| replica.reduction_seconds);
    let fastest_seconds = upload_times.fold(f64::INFINITY, f64::min).max(f64::MIN_POSITIVE);
    let (slack_seconds, counts) = (model.get_slack_seconds(stage_index), count_microbatches(replica_count, owners));
    let get_weight = |index: usize| {
        let speed = fastest_seconds / stage[index].reduction_seconds.max(f64::MIN_POSITIVE);
        if speed * MAX_OWNER_SLOWDOWN < 1.0 { 0 } else { (MAX_WEIGHT * speed).round() as u16 }
    };
    // Contributors first: they have to be reachable anyway.
    let mut candidates: Vec<_> = (0..replica_count).collect();
    candidates.sort_by_key(|index| (std::cmp::Reverse(get_weight(*index).div_ceil(3)), counts[*index] == 0));
    let (mut weights, mut total_speed) = (vec![0; replica_count], 0.0);
    for (rank, index) in candidates.into_iter().enumerate() {
        let reduction_seconds = 2.0 * fastest_seconds * replica_count as f64 / total_speed;
        if rank >= MIN_OWNER_COUNT && reduction_seconds <= SLACK_FRACTION * slack_seconds {
            break;
        }
        weights[index] = get_weight(index);
        total_speed += f64::from(weights[index]) / MAX_WEIGHT;
    }
    weights
}
