//! The planner's choices on uniform and uneven clusters.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::cost_model::{ReplicaCost, StageCost};
use super::*;

/// `describe` gives a replica's region, uplink in Mbit/s and compute milliseconds a microbatch.
fn create_model(
    stage_count: usize,
    replica_count: usize,
    mut describe: impl FnMut(usize) -> (u8, f64, f64),
) -> CostModel {
    let nodes: Vec<Vec<_>> = (0..stage_count).map(|_| (0..replica_count).map(&mut describe).collect()).collect();
    let stages = nodes.iter().enumerate().map(|(stage_index, stage)| {
        let replicas = stage.iter().zip(0..).map(|(&(region, megabits, milliseconds), replica_index)| ReplicaCost {
            member_id: MemberId(replica_index),
            compute_seconds: milliseconds / 1000.0,
            uplink_seconds: 0.27 / megabits,
            gradient_seconds: 3.3 / megabits,
            round_trip_seconds: nodes
                .get(stage_index + 1)
                .into_iter()
                .flatten()
                .map(|next| if next.0 == region { 0.02 } else { 0.12 })
                .collect(),
        });
        StageCost { replicas: replicas.collect(), slack_seconds: 0.02 * stage_index as f64 }
    });
    CostModel { stages: stages.collect(), microbatch_count: 512, has_compute_times: true }
}

fn choose(model: &CostModel, routing: Routing) -> Assignment {
    choose_assignment(model, routing, &mut ChaCha8Rng::seed_from_u64(0))
}

#[test]
fn keep_straight_equal_lanes_on_uniform_links() {
    let assignment = choose(&create_model(8, 4, |_| (0, 100.0, 1.0)), Routing::Measured);
    let expected: Vec<_> = (0..512).map(|index| index / 128).collect();
    assert!(assignment.iter().all(|owners| *owners == expected));
}

#[test]
fn split_equally_until_compute_times_are_measured() {
    let model = CostModel {
        has_compute_times: false,
        ..create_model(8, 4, |index| (index as u8, [200.0, 10.0][index % 2], 0.1))
    };
    assert_eq!(choose(&model, Routing::Measured), routes::assign_ranges(&model, |_| 1.0));
}

#[test]
fn give_a_very_slow_replica_no_work_and_no_shard() {
    let model = create_model(8, 4, |index| (0, if index == 2 { 0.2 } else { 100.0 }, 1.0));
    let plan = build_plan(&model, &choose(&model, Routing::Measured), 1);
    for stage in &plan.stages {
        assert_eq!(stage.get_microbatch_owners().len(), 512);
        let slow_shares: Vec<_> = stage.shares.iter().filter(|share| share.member_id == MemberId(2)).collect();
        assert!(matches!(slow_shares[..], [Share { microbatch_count: 0, shard_weight: 0, .. }]), "{slow_shares:?}");
    }
}

#[test]
fn halve_the_step_time_of_random_routes_on_uneven_links() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..10 {
        let model = create_model(16, 6, |index| {
            (rng.random_range(0..3), [200.0, 30.0, 10.0][index % 3], 2.0 * 8f64.powf(rng.random()))
        });
        let predict = |assignment| model.predict_step_seconds(&assignment);
        let (measured, random) = (predict(choose(&model, Routing::Measured)), predict(choose(&model, Routing::Random)));
        let proportional = predict(routes::assign_ranges(&model, |replica| 1.0 / replica.get_service_seconds()));
        println!("measured {measured:.2} s, proportional {proportional:.2} s, random {random:.2} s");
        assert!(measured < 0.65 * random && measured <= proportional, "{measured} s against {random} s");
    }
}
