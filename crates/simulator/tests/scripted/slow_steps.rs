//! Timeouts and alerts follow the progress of steps that take minutes.

use std::time::Duration;

use shapeshift_protocol::Message;
use shapeshift_protocol::inference::ServingRequest;
use shapeshift_protocol::io::Input;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_simulator::scripted::{TestCluster, create_config};

/// Forms a run with the default rotation interval, whose jobs take `job_seconds` from the first step on.
fn form_slow_cluster(microbatch_count: usize, job_seconds: u64) -> TestCluster {
    let mut config = create_config(2, 2);
    config.training.batch_tokens = microbatch_count * config.model.sequence_length;
    config.rotation = Default::default();
    let mut cluster = TestCluster::start(config);
    for _ in 0..cluster.run.count_formation_volunteers() {
        cluster.invite_node(true);
    }
    cluster.wait_until(|cluster| cluster.ledger.is_formed());
    set_job_durations(&mut cluster, Duration::from_secs(job_seconds));
    cluster
}

#[track_caller]
fn run_until(cluster: &mut TestCluster, timeout_minutes: u64, condition: impl Fn(&TestCluster) -> bool) {
    let deadline = cluster.elapsed + Duration::from_secs(60 * timeout_minutes);
    while !condition(cluster) {
        assert!(cluster.elapsed < deadline, "timed out at saved step {}", cluster.ledger.get_saved_step());
        cluster.run_for(Duration::from_secs(1));
    }
}

fn is_rotation_overdue(cluster: &TestCluster) -> bool {
    let mut reasons = (0..cluster.nodes.len()).flat_map(|index| cluster.get_status(index).wait_reasons);
    reasons.any(|reason| reason.contains("rotation is overdue"))
}

fn assert_steps_without_alerts(mut cluster: TestCluster) {
    run_until(&mut cluster, 90, |cluster| {
        assert_eq!(cluster.ledger.attempt, 0, "aborted after {:?}", cluster.elapsed);
        assert!(!is_rotation_overdue(cluster), "overdue after {:?}", cluster.elapsed);
        cluster.ledger.get_saved_position().is_some_and(|saved| saved.step >= 2 && saved.epoch >= 1)
    });
    assert!(cluster.elapsed > Duration::from_secs(600), "two steps took only {:?}", cluster.elapsed);
}

#[test]
fn save_and_rotate_with_many_short_jobs() {
    assert_steps_without_alerts(form_slow_cluster(420, 1));
}

#[test]
fn save_and_rotate_with_jobs_longer_than_the_stall_timeout() {
    assert_steps_without_alerts(form_slow_cluster(3, 45));
}

#[test]
fn abort_and_alert_when_a_slow_first_step_stops_advancing() {
    let mut cluster = form_slow_cluster(420, 1);
    cluster.run_for(Duration::from_secs(200));
    assert_eq!((cluster.ledger.attempt, cluster.ledger.get_saved_step()), (0, 0));
    cluster.interceptor = Box::new(|_, _, message| !matches!(message, Message::Step(_)));
    run_until(&mut cluster, 3, |cluster| cluster.ledger.attempt == 1);
    cluster.wait_until(is_rotation_overdue);
    run_until(&mut cluster, 1, |cluster| cluster.ledger.get_saved_position().unwrap().epoch > 0);
}

#[test]
fn abort_when_jobs_never_finish() {
    run_until(&mut form_slow_cluster(3, 86_400), 11, |cluster| cluster.ledger.attempt == 1);
}

fn set_job_durations(cluster: &mut TestCluster, duration: Duration) {
    (0..cluster.nodes.len()).for_each(|index| cluster.set_job_duration(index, duration));
}

/// Pauses a run while passes of 100 s are running, and more are queued.
fn pause_during_long_passes() -> TestCluster {
    let mut cluster = form_slow_cluster(24, 100);
    run_until(&mut cluster, 10, |cluster| cluster.ledger.saved.is_some() && cluster.count_queued_jobs(0) > 3);
    cluster.execute_action(0, FounderAction::Pause);
    cluster
}

#[test]
fn pause_cancels_queued_passes() {
    let mut cluster = pause_during_long_passes();
    cluster.run_for(Duration::from_secs(150));
    assert_eq!(cluster.count_queued_jobs(0), 0);
}

#[test]
fn inference_does_not_wait_for_a_running_pass() {
    let mut cluster = pause_during_long_passes();
    set_job_durations(&mut cluster, Duration::from_millis(1));
    cluster.handle_input(0, Input::Serving { request_id: 1, request: ServingRequest::Probe });
    assert_eq!(cluster.get_status(0).serving.request_count, 1);
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(cluster.get_status(0).serving.request_count, 0);
}

#[test]
fn status_names_slow_inference() {
    let mut cluster = pause_during_long_passes();
    cluster.handle_input(0, Input::Serving { request_id: 1, request: ServingRequest::Probe });
    cluster.run_for(Duration::from_secs(15));
    let reasons = cluster.get_status(0).wait_reasons.join("; ");
    for expected in ["has computed one inference batch for", "an inference request has made no progress for"] {
        assert!(reasons.contains(expected), "{reasons}");
    }
}

#[test]
fn replica_with_long_updates_gets_neither_work_nor_a_shard() {
    let mut cluster = form_slow_cluster(24, 1);
    let index = cluster.list_replicas(0)[2];
    let member_id = cluster.get_member_id(index).unwrap();
    cluster.set_job_duration(index, Duration::from_secs(6));
    run_until(&mut cluster, 30, |cluster| {
        let shares = cluster.ledger.plans.iter().flat_map(|plan| plan.stages[0].get_active_shares());
        shares.filter(|it| it.member_id == member_id).any(|it| (it.microbatch_count, it.shard_weight) == (0, 0))
    });
    let saved_step = cluster.ledger.get_saved_step();
    run_until(&mut cluster, 10, |cluster| cluster.ledger.get_saved_step() > saved_step + 3);
}
