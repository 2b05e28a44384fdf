//! The planner's predictions, and its choices on uniform and uneven clusters.

mod long_steps;
mod overlap;
mod pipeline_simulation;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::cost_model::{Assignment, ReplicaCost, count_microbatches};
use super::measurements::Quantity;
use super::*;
use crate::ledger::Share;

/// The wire size of a tensor and of a stage's gradient in the `uneven` benchmark.
const TENSOR_MEGABITS: f64 = 0.147;
const GRADIENT_MEGABITS: f64 = 3.4;

/// `describe` gives a replica's region, uplink in Mbit/s and compute milliseconds a microbatch. Round trips are 20 ms
/// within a region other than `None`, and 120 ms otherwise.
fn create_model(
    [stage_count, replica_count, microbatch_count]: [usize; 3],
    mut describe: impl FnMut(usize) -> (Option<u8>, f64, f64),
) -> CostModel {
    let nodes: Vec<Vec<_>> = (0..stage_count).map(|_| (0..replica_count).map(&mut describe).collect()).collect();
    let stages = nodes.iter().enumerate().map(|(stage_index, stage)| {
        let next_nodes = nodes.get(stage_index + 1).map_or(&[][..], Vec::as_slice);
        let replicas = stage.iter().zip(0..).map(|(&(region, megabits, milliseconds), replica_index)| {
            let nearby = (0..next_nodes.len()).filter(|index| region.is_some() && next_nodes[*index].0 == region);
            ReplicaCost {
                member_id: MemberId(replica_index),
                is_measured: true,
                compute_seconds: milliseconds / 1000.0,
                forward_upload_seconds: if next_nodes.is_empty() { 0.0 } else { TENSOR_MEGABITS / megabits },
                backward_upload_seconds: if stage_index == 0 { 0.0 } else { TENSOR_MEGABITS / megabits },
                reduction_seconds: GRADIENT_MEGABITS / megabits,
                update_seconds: 3.0 * milliseconds / 1000.0,
                stage_round_trip_seconds: 0.12,
                links: nearby.take(8).map(|index| (index, 0.02)).collect(),
            }
        });
        replicas.collect()
    });
    CostModel {
        stages: stages.collect(),
        microbatch_count,
        default_round_trip_seconds: 0.12,
        has_compute_times: true,
        lags: vec![0; stage_count],
        stale_fractions: Vec::new(),
        has_frequent_departures: false,
        max_counts: Default::default(),
    }
}

/// The links and speeds of the `uneven` benchmark.
fn create_uneven_model(shape: [usize; 3], rng: &mut impl Rng) -> CostModel {
    create_model(shape, |index| {
        (Some(rng.random_range(0..3)), [200.0, 30.0, 10.0][index % 3], 2.0 * 8f64.powf(rng.random()))
    })
}

fn choose_routes(model: &CostModel, routing: Routing) -> Candidate {
    choose_candidate(model, routing, None, &mut ChaCha8Rng::seed_from_u64(0))
}

fn predict_seconds(model: &CostModel, assignment: Assignment) -> f64 {
    Candidate::new(model, assignment).predict_step_seconds(model)
}

#[test]
fn predict_latency_plus_one_queue_for_a_single_lane() {
    // An upload takes 1 ms and compute is free, so the last of 100 microbatches leaves 99 ms after the first.
    let model = create_model([8, 1, 100], |_| (None, 1000.0 * TENSOR_MEGABITS, 0.0));
    let expected = 14.0 * (0.06 + 0.001) + 0.099 + 0.12;
    let predicted = predict_seconds(&model, routes::assign_equal_ranges(&model));
    assert!((predicted - expected).abs() < 0.01, "predicted {predicted} s, expected {expected} s");
}

#[test]
fn charge_both_directions_to_one_uplink() {
    // The middle stage uploads 2 x 1,000 tensors at 10 ms each.
    let mut megabits = [1e6, 100.0 * TENSOR_MEGABITS, 1e6].into_iter();
    let model = create_model([3, 1, 1000], |_| (None, megabits.next().unwrap(), 0.0));
    let predicted = predict_seconds(&model, routes::assign_equal_ranges(&model));
    assert!((20.0..20.4).contains(&predicted), "predicted {predicted} s");
}

#[test]
fn keep_straight_equal_lanes_on_uniform_links() {
    let candidate = choose_routes(&create_model([8, 4, 512], |_| (None, 100.0, 1.0)), Routing::Measured);
    let expected: Vec<_> = (0..512).map(|index| index / 128).collect();
    assert!(candidate.assignment.iter().all(|owners| *owners == expected));
}

#[test]
fn follow_unequal_processors_only_if_compute_binds() {
    let create_cluster = |microbatch_count, min_milliseconds: f64| {
        let mut rng = ChaCha8Rng::seed_from_u64(2);
        create_model([32, 20, microbatch_count], |_| (None, 100.0, min_milliseconds * 2f64.powf(rng.random())))
    };
    let model = create_cluster(1024, 1.5);
    assert!(choose_routes(&model, Routing::Measured).assignment == routes::assign_equal_ranges(&model));

    let model = create_cluster(8192, 10.0);
    let equal_seconds = predict_seconds(&model, routes::assign_equal_ranges(&model));
    let seconds = choose_routes(&model, Routing::Measured).predict_step_seconds(&model);
    assert!(seconds < 0.9 * equal_seconds, "{seconds} s against {equal_seconds} s");
}

#[test]
fn split_equally_until_compute_times_are_measured() {
    let model = CostModel {
        has_compute_times: false,
        ..create_model([8, 4, 512], |index| (Some(index as u8), [200.0, 10.0][index % 2], 0.1))
    };
    assert_eq!(choose_routes(&model, Routing::Measured).assignment, routes::assign_equal_ranges(&model));
}

#[test]
fn give_a_very_slow_replica_no_work_and_no_shard() {
    let model = create_model([8, 4, 512], |index| (None, if index == 2 { 0.2 } else { 100.0 }, 1.0));
    let plan = choose_routes(&model, Routing::Measured).build_plan(&model, 1);
    for stage in &plan.stages {
        assert_eq!(stage.get_microbatch_owners().len(), 512);
        let slow_shares: Vec<_> = stage.shares.iter().filter(|share| share.member_id == MemberId(2)).collect();
        assert!(matches!(slow_shares[..], [Share { microbatch_count: 0, shard_weight: 0, .. }]), "{slow_shares:?}");
    }
    assert!(Candidate::from_plan(&model, &plan) == choose_routes(&model, Routing::Measured));
}

#[test]
fn probe_an_unmeasured_replica_with_the_earliest_microbatches() {
    let mut model = create_model([8, 4, 512], |index| (None, if index == 2 { 1.0 } else { 100.0 }, 1.0));
    let current = choose_routes(&model, Routing::Measured);
    model.stages[5][2].is_measured = false;
    let candidate = choose_routes(&model, Routing::Measured);
    assert_eq!(count_microbatches(4, &candidate.assignment[5])[2], 4);
    assert_eq!(candidate.assignment[5][0], 2);
    assert!(should_replace_plan(&model, &current, &candidate, false, None));
    assert!(!should_replace_plan(&model, &current, &candidate, true, None));
}

#[test]
fn keep_a_plan_whose_predicted_loss_is_small_against_the_measured_step() {
    let model = create_model([8, 4, 512], |index| (None, if index == 2 { 10.0 } else { 100.0 }, 1.0));
    let current = Candidate::new(&model, routes::assign_equal_ranges(&model));
    let candidate = choose_routes(&model, Routing::Measured);
    let predicted_duration = Duration::from_secs_f64(current.predict_step_seconds(&model));
    assert!(should_replace_plan(&model, &current, &candidate, false, Some(predicted_duration)));
    assert!(!should_replace_plan(&model, &current, &candidate, false, Some(20 * predicted_duration)));
}

#[test]
fn abort_for_more_replicas_only_if_the_stage_slows_the_step() {
    // Each of the four replicas computes for 1 s.
    let model = create_model([3, 4, 400], |_| (None, 100.0, 10.0));
    let mut stage = choose_routes(&model, Routing::Measured).build_plan(&model, 1).stages.swap_remove(1);
    let [short_step, long_step] = [1500, 3000].map(|milliseconds| Some(Duration::from_millis(milliseconds)));
    assert!(is_understaffed(&stage, 9, short_step) && is_understaffed(&stage, 9, None));
    assert!(!is_understaffed(&stage, 8, short_step) && !is_understaffed(&stage, 9, long_step));
    stage.shares[1..].iter_mut().for_each(|share| share.is_active = false);
    assert!(is_understaffed(&stage, 4, long_step));
}

#[test]
fn move_work_only_from_a_replica_whose_passes_wait_far_longer_than_its_peers() {
    let count_first_share = |replica_count: usize, typical_milliseconds, first_milliseconds| {
        let mut model = create_model([8, replica_count, 50 * replica_count], |_| (None, 100.0, 1.0));
        let reports = [first_milliseconds, typical_milliseconds]
            .map(|milliseconds| Performance { pass_delay_milliseconds: Some(milliseconds), ..Default::default() });
        let performances = (0..replica_count).map(|index| (MemberId(index as u32), &reports[index.min(1)]));
        pass_delays::apply_pass_delays(&mut model, &performances.collect());
        count_microbatches(replica_count, &choose_routes(&model, Routing::Measured).assignment[3])[0]
    };
    assert!(count_first_share(20, 3, 100) <= 8);
    assert_eq!([count_first_share(20, 3, 20), count_first_share(20, 40, 100), count_first_share(4, 3, 100)], [50; 3]);
}

#[test]
fn halve_the_step_time_of_random_routes_on_uneven_links() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..10 {
        let model = create_uneven_model([16, 6, 512], &mut rng);
        let [measured, random] = [Routing::Measured, Routing::Random]
            .map(|routing| choose_routes(&model, routing).predict_step_seconds(&model));
        let proportional = routes::assign_proportional_ranges(&model);
        let proportional = predict_seconds(&model, proportional);
        println!("measured {measured:.2} s, proportional {proportional:.2} s, random {random:.2} s");
        assert!(measured < 0.65 * random && measured <= proportional, "{measured} s against {random} s");
    }
}

#[test]
fn cover_the_batch_and_beat_equal_ranges_in_every_shape() {
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    for shape in [[2, 3, 1], [2, 5, 7], [4, 3, 4097], [8, 12, 130], [32, 4, 256], [32, 20, 8192], [32, 64, 8192]] {
        let model = create_uneven_model(shape, &mut rng);
        let assignment = balancing::assign_balanced_routes(&model);
        assert!(assignment.iter().all(|owners| owners.len() == shape[2]), "{shape:?}");
        let balanced = predict_seconds(&model, assignment);
        let equal = predict_seconds(&model, routes::assign_equal_ranges(&model));
        println!("{shape:?}: balanced {balanced:.2} s, equal ranges {equal:.2} s");
        assert!(balanced <= equal, "{shape:?}: {balanced} s against {equal} s");
    }
}

#[test]
fn believe_a_small_difference_only_if_it_persists() {
    let members: Vec<_> = (0..8).map(MemberId).collect();
    let mut history = MeasurementHistory::default();
    for step in 1..=6 {
        // Member 0 is always slow, member 1 in every second step, and member 2 has no measurement.
        let times = [Some(1.5), Some([1.0, 1.5][step % 2]), None].into_iter().chain([Some(1.0); 5]);
        let reports: Vec<_> =
            times.map(|time| Performance { microbatch_seconds: time, ..Default::default() }).collect();
        let performances = members.iter().copied().zip(&reports).collect();
        (0..10).for_each(|_| history.record_step(step as u64, &performances));
        let estimates = history.estimate_values(Quantity::MicrobatchSeconds, &members, &performances);
        let values = [0, 1, 2].map(|index| estimates.get_value(members[index]));
        assert_eq!(values, [if step == 6 { 1.5 } else { 1.0 }, 1.0, 1.0], "step {step}");
    }
}

#[test]
fn assume_that_a_replica_which_never_fills_its_uplink_is_faster_than_those_which_do() {
    let members: Vec<_> = (0..8).map(MemberId).collect();
    for (report_count, rate) in (1..7).flat_map(|count| [1e5, 1e7, 1e8].map(|rate| (count, rate))) {
        let create_report = |index| Performance {
            uplink_bytes_per_second: (index < report_count).then_some(rate),
            microbatch_seconds: (index < 7).then_some(0.01),
            ..Default::default()
        };
        let reports: Vec<_> = (0..8).map(create_report).collect();
        let performances = members.iter().copied().zip(&reports).collect();
        let mut uplinks =
            MeasurementHistory::default().estimate_values(Quantity::UploadByteSeconds, &members, &performances);
        uplinks.assume_unsaturated_uplinks(&members, &performances);
        let [saturated, unsaturated, newcomer] = [0, 6, 7].map(|index| uplinks.get_value(members[index]));
        assert!(2.0 * unsaturated < saturated && unsaturated <= newcomer, "{report_count} reports of {rate}");
    }
}

#[test]
fn believe_every_uplink_of_uneven_machines_but_no_single_outlier() {
    let members: Vec<_> = (0..8).map(MemberId).collect();
    let mut history = MeasurementHistory::default();
    for step in 1..=6 {
        let rates = [20.0, 50.0, 100.0, if step == 5 { 10.0 } else { 200.0 }, 20.0, 50.0, 100.0, 200.0];
        let reports = rates.map(|rate| Performance { uplink_bytes_per_second: Some(rate), ..Default::default() });
        let performances = members.iter().copied().zip(&reports).collect();
        history.record_step(step, &performances);
        let estimates = history.estimate_values(Quantity::UploadByteSeconds, &members, &performances);
        let rates = [0, 1, 2, 3].map(|index| (1.0 / estimates.get_value(members[index])).round());
        assert_eq!(rates, [20.0, 50.0, 100.0, 200.0], "step {step}");
    }
}
