//! Plans for shares that take about 30 s to upload.

use super::overlap::set_depth;
use super::*;
use crate::message::PassLag;

/// Returns three stages of 20 replicas with 2,048 microbatches. `get_megabits` gives the uplink by replica index.
fn create_long_model(get_megabits: impl Fn(usize) -> f64) -> CostModel {
    set_depth(create_model([3, 20, 2048], |index| (None, get_megabits(index), 100.0)), 2)
}

fn count_middle_shares(model: &CostModel) -> Vec<usize> {
    count_microbatches(20, &choose_routes(model, Routing::Measured).assignment[1])
}

/// Returns the middle stage's shares after replica 0 has reported `lag_seconds` for `count` microbatches of `step`.
fn plan_after_lag(slowdowns: &mut Slowdowns, step: u64, count: usize, lag_seconds: u32) -> Vec<usize> {
    let create_report = |index| {
        let (microbatch_count, milliseconds) = if index == 0 { (count as u32, 1000 * lag_seconds) } else { (103, 500) };
        Performance { pass_lag: Some(PassLag { step, microbatch_count, milliseconds }), ..Default::default() }
    };
    let reports = Vec::from_iter((0..20).map(create_report));
    let mut model = create_long_model(|_| 1.0);
    model.stages.iter_mut().step_by(2).flatten().for_each(|replica| replica.member_id = MemberId(20));
    slowdowns.apply_lags(&mut model, &(0..).map(MemberId).zip(&reports).collect());
    count_middle_shares(&model)
}

#[test]
fn divide_a_stage_to_within_one_microbatch_and_interleave_it() {
    let model = create_long_model(|index| if index < 10 { 1.0 } else { 2.0 });
    let counts = count_middle_shares(&model);
    assert!(counts[..10].iter().all(|count| count.abs_diff(counts[0]) <= 1), "{counts:?}");
    assert!((2 * counts[0]..=2 * counts[0] + 14).contains(&counts[19]), "{counts:?}");
    let plan = build_plan(&model, choose_routes(&model, Routing::Measured), 1);
    assert!(plan.stages.iter().all(|stage| stage.interleaving.is_some() && stage.shares.len() == 20));
    let short_model = create_long_model(|_| 100.0);
    assert_eq!(
        build_plan(&short_model, choose_routes(&short_model, Routing::Measured), 1).stages[0].interleaving,
        None
    );
}

#[test]
fn interleave_in_the_order_in_which_microbatches_start() {
    for (stale_fractions, expected) in [(vec![1.0; 3], false), (vec![0.66, 0.33, 0.0], true)] {
        let model = CostModel { stale_fractions, ..create_long_model(|_| 1.0) };
        let plan = build_plan(&model, choose_routes(&model, Routing::Measured), 1);
        assert!(plan.stages.iter().all(|stage| stage.interleaving.unwrap().is_ordered_by_position == expected));
    }
}

#[test]
fn use_several_rounds_only_with_frequent_departures() {
    for (has_frequent_departures, expected_count) in [(false, 1), (true, 3)] {
        let model = CostModel { has_frequent_departures, ..create_long_model(|_| 1.0) };
        let plan = build_plan(&model, choose_routes(&model, Routing::Measured), 1);
        assert!(plan.stages.iter().all(|stage| stage.interleaving.unwrap().round_count.get() == expected_count));
    }
}

#[test]
fn reduce_the_share_of_a_lagging_replica_once_and_restore_it_slowly() {
    let slowdowns = &mut Slowdowns::default();
    assert!(plan_after_lag(slowdowns, 1, 102, 2)[0] >= 102);
    let reduced_count = plan_after_lag(slowdowns, 2, 102, 15)[0];
    assert!((60..72).contains(&reduced_count), "{reduced_count}");
    assert_eq!(plan_after_lag(slowdowns, 2, 102, 15)[0], reduced_count);
    // Step 3 had started under the previous plan.
    assert_eq!(plan_after_lag(slowdowns, 3, 102, 15)[0], reduced_count);
    let restored_count = plan_after_lag(slowdowns, 4, reduced_count, 0)[0];
    assert!((reduced_count + 1..reduced_count + 8).contains(&restored_count), "{restored_count}");
    let successor_count = plan_after_lag(&mut Slowdowns::default(), 4, reduced_count, 0)[0];
    assert!(successor_count.abs_diff(restored_count) <= 4, "{successor_count}");
    let final_count = (5..20).fold(restored_count, |count, step| plan_after_lag(slowdowns, step, count, 0)[0]);
    assert!(final_count >= 102, "{final_count}");
}

#[test]
fn ignore_a_brief_or_slightly_high_estimate_of_an_uplink() {
    let (mut history, start_time) = (MeasurementHistory::default(), Instant::now());
    let members = Vec::from_iter((0..20).map(MemberId));
    for second in 0..400 {
        // Member 0 always overestimates, and member 1 underestimates around each save.
        let rates = [1.6e7, if second % 50 < 10 { 2e6 } else { 1e7 }].into_iter().chain([1e7; 18]);
        let reports =
            Vec::from_iter(rates.map(|rate| Performance { uplink_bytes_per_second: Some(rate), ..Default::default() }));
        let performances = members.iter().copied().zip(&reports).collect();
        history.record_step(second / 50, &performances);
        history.sample_uplinks(start_time + Duration::from_secs(second), Some(&performances));
        let estimates = history.estimate_values(Quantity::UploadByteSeconds, &members, &performances);
        let is_uniform = members.iter().all(|id| estimates.get_value(*id) == estimates.get_value(members[2]));
        assert!(is_uniform || second < 30, "after {second} s");
    }
}

/// Returns the microbatch counts of a stage of 20 replicas, and the indices of those without work and without a shard. The
/// first `slow_count` need `slow_seconds` for an update, and the others 2 s.
fn plan_with_slow_updates(slow_count: usize, slow_seconds: u32, stale_fraction: f64) -> (Vec<usize>, Vec<usize>) {
    let mut model =
        CostModel { lags: vec![1; 3], stale_fractions: vec![stale_fraction; 3], ..create_long_model(|_| 1.0) };
    let reports = Vec::from_iter((0..20).map(|index| Performance {
        update_milliseconds: Some(1000 * if index < slow_count { slow_seconds } else { 2 }),
        ..Default::default()
    }));
    model.stages.iter_mut().step_by(2).flatten().for_each(|replica| replica.member_id = MemberId(20));
    slow_updates::exclude_slow_replicas(&mut model, &(0..).map(MemberId).zip(&reports).collect());
    let candidate = choose_routes(&model, Routing::Measured);
    let counts = count_microbatches(20, &candidate.assignment[1]);
    let idle_indices =
        Vec::from_iter((0..20).filter(|index| counts[*index] == 0 && candidate.shard_weights[1][*index] == 0));
    (counts, idle_indices)
}

#[test]
fn give_neither_work_nor_shards_to_the_few_replicas_with_much_slower_updates() {
    // Each case has the slow replicas' count and update, the stale fraction, and the expected count of idle replicas.
    for (slow_count, slow_seconds, stale_fraction, expected_count) in
        [(1, 21, 0.75, 1), (2, 12, 0.75, 2), (1, 4, 0.75, 0), (8, 21, 0.75, 0), (1, 21, 1.0, 0)]
    {
        let (counts, idle_indices) = plan_with_slow_updates(slow_count, slow_seconds, stale_fraction);
        assert_eq!(idle_indices, Vec::from_iter(0..expected_count), "{counts:?}");
        assert!(counts[expected_count..].iter().all(|count| count.abs_diff(counts[19]) <= 2), "{counts:?}");
    }
}

/// The other 12 replicas are a majority, so a save needs no slow one.
#[test]
#[should_panic(expected = "known issue: at most a third of a stage can be idle")]
fn known_issue_slow_updates_of_8_of_20_replicas_do_not_set_the_pace() {
    let (_, idle_indices) = plan_with_slow_updates(8, 21, 0.75);
    assert_eq!(idle_indices, Vec::from_iter(0..8), "known issue: at most a third of a stage can be idle");
}
