//! Plans for several steps in flight, judged by a simulation that shares no formula with the search.

use shapeshift_model::compute_stage_lag;

use super::pipeline_simulation::simulate_period_seconds;
use super::*;

pub(super) fn set_depth(model: CostModel, depth: u64) -> CostModel {
    let stage_count = model.stages.len();
    CostModel {
        lags: (0..stage_count).map(|index| compute_stage_lag(depth, stage_count / 2 + 1, index)).collect(),
        ..model
    }
}

/// The regions and uplinks of the `commons` benchmark.
fn create_commons_model(shape: [usize; 3], rng: &mut impl Rng) -> CostModel {
    let (regions, uplinks) = ([0, 0, 0, 0, 1, 1, 1, 2, 2, 3], [20.0, 50.0, 100.0, 200.0]);
    create_model(shape, |_| (Some(regions[rng.random_range(0..10)]), uplinks[rng.random_range(0..4)], 2.0))
}

fn list_links(plan: &Plan) -> BTreeSet<(usize, MemberId, MemberId)> {
    let owners: Vec<_> = plan.stages.iter().map(StagePlan::get_microbatch_owners).collect();
    let boundaries = owners.windows(2).enumerate();
    boundaries
        .flat_map(|(index, pair)| pair[0].iter().zip(&pair[1]).map(move |(from, to)| (index, *from, *to)))
        .collect()
}

#[test]
fn predict_a_share_of_the_latency_or_the_whole_load() {
    let predict_ratio = |microbatch_count| {
        let model = create_model([16, 1, microbatch_count], |_| (None, 1000.0, 1.0));
        let assignment = routes::assign_equal_ranges(&model);
        let synchronous_seconds = predict_seconds(&model, assignment.clone());
        predict_seconds(&set_depth(model, 2), assignment) / synchronous_seconds
    };
    assert!((predict_ratio(10) - 0.5).abs() < 0.01);
    assert!(predict_ratio(100_000) > 0.6);
}

#[test]
fn shorten_the_predicted_period_at_depth_two_on_uneven_links() {
    let (mut rng, mut synchronous_seconds, mut seconds) = (ChaCha8Rng::seed_from_u64(1), 0.0, 0.0);
    for _ in 0..16 {
        let model = create_uneven_model([16, 6, 512], &mut rng);
        let synchronous = choose_routes(&model, Routing::Measured);
        let model = set_depth(model, 2);
        synchronous_seconds += synchronous.predict_step_seconds(&model);
        seconds += choose_routes(&model, Routing::Measured).predict_step_seconds(&model);
    }
    assert!(seconds < 0.95 * synchronous_seconds, "{seconds} s against {synchronous_seconds} s");
}

#[test]
fn beat_the_other_plans_and_predict_the_simulated_period() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for (depth, max_synchronous_ratio) in [(2, 1.05), (4, 1.05), (8, 0.7)] {
        let model = create_commons_model([32, 4, 256], &mut rng);
        let synchronous = choose_routes(&model, Routing::Measured);
        let model = set_depth(model, depth);
        let (chosen, equal) =
            (choose_routes(&model, Routing::Measured), Candidate::new(&model, routes::assign_equal_ranges(&model)));
        let periods @ [seconds, synchronous_seconds, equal_seconds] =
            [&chosen, &synchronous, &equal].map(|candidate| simulate_period_seconds(&model, candidate));
        let predicted = chosen.predict_step_seconds(&model);
        println!("depth {depth}: predicted {predicted:.2} s; chosen, synchronous and equal plans {periods:.2?} s");
        assert!(seconds < max_synchronous_ratio * synchronous_seconds && seconds < 0.8 * equal_seconds);
        assert!((0.9..1.35).contains(&(predicted / seconds)));
    }
}

#[test]
fn divide_work_by_the_lower_of_processor_and_uplink() {
    // The replicas can handle 100, 50 and 25 microbatches a second, the second because of its uplink.
    let machines = [(1000.0, 10.0), (100.0 * TENSOR_MEGABITS, 1.0), (1000.0, 40.0)];
    let model = set_depth(create_model([8, 3, 1792], |index| (None, machines[index].0, machines[index].1)), 8);
    let candidate = choose_routes(&model, Routing::Measured);
    for (count, expected) in count_microbatches(3, &candidate.assignment[4]).into_iter().zip([1024, 512, 256]) {
        assert!(count.abs_diff(expected) <= 28, "{count} microbatches, expected {expected}");
    }
    assert_eq!(candidate.shard_weights[4][1], 0);
}

#[test]
fn keep_routes_within_regions_that_have_whole_pipelines() {
    let mut node_indices = 0..;
    // Each stage lists its regions in another order.
    let get_region = |node_index: usize| ((node_index + node_index / 6) % 3) as u8;
    let model = set_depth(create_model([32, 6, 126], |_| (node_indices.next().map(get_region), 100.0, 10.0)), 8);
    let plan = choose_routes(&model, Routing::Measured).build_plan(&model, 1);
    for (stage_index, from, to) in list_links(&plan) {
        assert_eq!(get_region(6 * stage_index + from.0 as usize), get_region(6 * (stage_index + 1) + to.0 as usize));
    }
}

#[test]
fn put_shards_on_fast_uplinks_near_the_other_replicas() {
    let mut model = create_model([2, 4, 8], |index| (None, [200.0, 200.0, 100.0, 20.0][index], 1.0));
    model.stages[0][0].stage_round_trip_seconds = 0.18;
    assert_eq!(shards::choose_fastest_shard_weights(&model.stages[0]), [0, 11, 5, 0]);
}

#[test]
fn large_stage_gets_only_the_shard_owners_that_its_gradient_needs() {
    let count_owners = |replica_count, megabits| {
        let model = create_model([2, replica_count, replica_count], |_| (None, megabits, 1.0));
        shards::choose_fastest_shard_weights(&model.stages[0]).into_iter().filter(|weight| *weight > 0).count()
    };
    assert_eq!([20, 64, 156].map(|replica_count| count_owners(replica_count, 1000.0)), [20, 24, 24]);
    // 155 uploads of 8.5 ms fit into a quarter of the 120 ms round trip on 44 uplinks.
    assert_eq!([400.0, 100.0].map(|megabits| count_owners(156, megabits)), [44, 156]);
}

#[test]
fn keep_the_plan_under_noise_and_most_links_after_a_failure() {
    let create_cluster = || set_depth(create_commons_model([32, 8, 512], &mut ChaCha8Rng::seed_from_u64(2)), 8);
    let (mut model, rng) = (create_cluster(), &mut ChaCha8Rng::seed_from_u64(3));
    let (mut plan, mut replacement_count) = (choose_routes(&model, Routing::Measured).build_plan(&model, 1), 0);
    for _ in 0..30 {
        let mut noisy_model = create_cluster();
        for replica in noisy_model.stages.iter_mut().flatten() {
            let factor = rng.random_range(0.95..1.05);
            replica.compute_seconds *= rng.random_range(0.95..1.05);
            replica.forward_upload_seconds *= factor;
            replica.backward_upload_seconds *= factor;
        }
        let candidate = choose_candidate(&noisy_model, Routing::Measured, Some(&plan), rng);
        if should_replace_plan(&noisy_model, &Candidate::from_plan(&noisy_model, &plan), &candidate, false, None) {
            (plan, replacement_count) = (candidate.build_plan(&noisy_model, 1), replacement_count + 1);
        }
    }
    // The search is not exact, so one review may find a better plan.
    assert!(replacement_count <= 1, "{replacement_count} of 30 reviews replaced the plan");

    model.stages[9].pop();
    model.stages[8].iter_mut().for_each(|replica| replica.links.retain(|(index, _)| *index != 7));
    let links = list_links(&choose_candidate(&model, Routing::Measured, Some(&plan), rng).build_plan(&model, 2));
    let new_link_count = links.difference(&list_links(&plan)).count();
    assert!(new_link_count < links.len() / 5, "{new_link_count} of {} links are new", links.len());
}

#[test]
fn divide_a_failed_replicas_work_by_capacity() {
    // Latency binds, so the fast replica in another region is idle until the nearby one fails.
    let machines = [(Some(0), 200.0), (Some(0), 20.0), (None, 200.0)];
    let model = set_depth(create_model([32, 3, 128], |index| (machines[index].0, machines[index].1, 0.5)), 2);
    let mut stage = choose_routes(&model, Routing::Measured).build_plan(&model, 1).stages.remove(30);
    let count_owned =
        |stage: &StagePlan, id| stage.get_microbatch_owners().iter().filter(|owner| owner.0 == id).count();
    assert_eq!(count_owned(&stage, 2), 0);
    let failed_count = count_owned(&stage, 0);
    stage.shares.iter_mut().for_each(|share| share.is_active = share.member_id != MemberId(0));
    assert!(count_owned(&stage, 2) > failed_count * 4 / 5);
}

#[test]
fn predict_that_fresh_microbatches_wait_for_the_round_trip() {
    let predict_seconds = |stale_fraction: f64| {
        let model = create_model([32, 4, 400], |_| (None, 100.0, 20.0));
        let model = CostModel { lags: vec![1; 32], stale_fractions: vec![stale_fraction; 32], ..model };
        Candidate::new(&model, routes::assign_equal_ranges(&model)).predict_step_seconds(&model)
    };
    let seconds = [0.1, 0.5, 1.0].map(predict_seconds);
    assert!(seconds[0] > seconds[1] && seconds[1] > seconds[2] && seconds[1] > 31.0 * 0.12, "{seconds:?}");
}
