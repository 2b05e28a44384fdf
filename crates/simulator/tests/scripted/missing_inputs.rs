//! Without the data or the memory for a microbatch, only training waits.

use std::sync::Arc;
use std::time::Duration;

use shapeshift_data::Dataset;
use shapeshift_protocol::io::DATASET_WAIT_REASON;
use shapeshift_protocol::ledger::QuarantineCause;
use shapeshift_protocol::{Input, MemoryLimits, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

const ROTATION_INTERVAL_SECONDS: u64 = 5;

fn form_cluster(overlap_steps: bool) -> TestCluster {
    let mut config = create_config(3, 3);
    config.rotation.interval = Duration::from_secs(ROTATION_INTERVAL_SECONDS);
    if overlap_steps {
        let training = &mut config.training;
        (training.overlap_steps, training.max_unsaved_steps) = (true, 6);
        (training.min_steps_in_flight, training.max_steps_in_flight) = (3, 3);
    }
    let mut cluster = TestCluster::form(config);
    cluster.wait_for_steps(10);
    cluster
}

fn set_datasets(cluster: &mut TestCluster, token_count: Option<u32>) {
    let create_dataset = |count| Arc::new(Dataset::from_tokens((0..count).map(|it| it % 16).collect(), Vec::new()));
    for index in cluster.list_replicas(0) {
        cluster.handle_input(index, Input::Datasets(token_count.map(create_dataset).into_iter().collect()));
    }
}

fn set_memory(cluster: &mut TestCluster, index: usize, microbatch_token_count: usize) {
    cluster
        .handle_input(index, Input::MemoryLimits(MemoryLimits { microbatch_token_count, ..MemoryLimits::UNLIMITED }));
}

/// Checks for a minute that every replica is available, rotations are punctual, and every node gives `expected_reason`.
fn check_outage(cluster: &mut TestCluster, expected_reason: &str) {
    cluster.run_for(Duration::from_secs(20));
    let (saved_step, attempt, rotation_count) =
        (cluster.ledger.get_saved_step(), cluster.ledger.attempt, cluster.ledger.rotation_count);
    for _ in 0..60 {
        cluster.run_for(Duration::from_secs(1));
        for index in 0..cluster.nodes.len() {
            let reasons = cluster.get_status(index).wait_reasons;
            assert!(cluster.is_serving(index), "node {index}: {reasons:?}");
            assert!(reasons.last().is_some_and(|it| it.starts_with(expected_reason)), "node {index}: {reasons:?}");
        }
    }
    assert_eq!((cluster.ledger.get_saved_step(), cluster.ledger.attempt), (saved_step, attempt));
    assert!(cluster.ledger.rotation_count >= rotation_count + 60 / ROTATION_INTERVAL_SECONDS - 1);
}

fn check_resumption(cluster: &mut TestCluster) {
    cluster.wait_for_steps(10);
    for index in 0..cluster.nodes.len() {
        assert!(cluster.is_serving(index));
        assert_eq!(cluster.get_status(index).wait_reasons, [""; 0]);
    }
}

#[test]
fn rotate_while_the_dataset_is_absent_or_unreadable() {
    // Every read of a dataset without tokens fails.
    for (overlap_steps, token_count) in [(false, None), (false, Some(0)), (true, None), (true, Some(0))] {
        println!("overlap_steps = {overlap_steps}, token_count = {token_count:?}");
        let mut cluster = form_cluster(overlap_steps);
        set_datasets(&mut cluster, token_count);
        check_outage(&mut cluster, "no replica of stage 0 can read the training data");
        for index in cluster.list_replicas(0).into_iter().filter(|_| token_count.is_some()) {
            let reasons = cluster.get_status(index).wait_reasons;
            assert!(reasons[0].starts_with("this node cannot obtain intact training data: "), "{reasons:?}");
        }
        set_datasets(&mut cluster, Some(2000));
        check_resumption(&mut cluster);
    }
}

#[test]
fn train_on_the_last_replica_with_memory_and_rotate_without_any() {
    let mut cluster = form_cluster(false);
    let replicas = cluster.list_replicas(1);
    replicas[..2].iter().for_each(|index| set_memory(&mut cluster, *index, 0));
    let rotation_count = cluster.ledger.rotation_count;
    cluster.wait_for_steps(30);
    assert!(cluster.ledger.rotation_count > rotation_count);
    let get_cause = |index: &usize| cluster.ledger.get_quarantine_cause(cluster.get_member_id(*index).unwrap());
    let expected_causes = [Some(QuarantineCause::MissingInput), Some(QuarantineCause::MissingInput), None];
    assert_eq!(Vec::from_iter(replicas.iter().map(get_cause)), expected_causes);
    assert_eq!(cluster.get_status(0).wait_reasons, [""; 0]);

    set_memory(&mut cluster, replicas[2], 0);
    check_outage(&mut cluster, "no replica of stage 1 has the memory for a microbatch");
    replicas.iter().for_each(|index| set_memory(&mut cluster, *index, usize::MAX));
    check_resumption(&mut cluster);
}

/// Stage 1 has four replicas, so that the one without memory leaves the replica set when it stops.
#[test]
fn learner_without_memory_becomes_a_replica_after_a_departure_or_an_eviction() {
    for is_graceful in [true, false] {
        let mut config = create_config(3, 3);
        config.placement.formation_sizes = vec![3, 4, 3];
        let mut cluster = TestCluster::form(config);
        let [first, second, _, returning] = cluster.list_replicas(1).try_into().unwrap();
        if is_graceful {
            cluster.handle_input(returning, Input::Leave);
            cluster.wait_for_exit(returning);
        }
        cluster.stop_node(returning);
        cluster.wait_until(|cluster| cluster.list_replicas(1).len() == 3);
        cluster.restart_node(returning);
        set_memory(&mut cluster, returning, 0);
        let member_id = cluster.get_member_id(returning).unwrap();
        cluster.wait_until(|it| it.ledger.get_quarantine_cause(member_id) == Some(QuarantineCause::MissingInput));

        for (index, replica_count) in [(first, 3), (second, 2)] {
            cluster.stop_node(index);
            cluster.wait_until(|cluster| cluster.list_replicas(1).len() == replica_count);
            cluster.wait_for_steps(3);
        }
    }
}

#[test]
fn replica_that_trails_the_saved_version_reports_no_read_failure_once_the_data_has_returned() {
    let mut cluster = form_cluster(true);
    let set_dataset = |cluster: &mut TestCluster, token_count: u32| {
        let dataset = Dataset::from_tokens((0..token_count).map(|it| it % 16).collect(), Vec::new());
        cluster.handle_input(2, Input::Datasets(vec![Arc::new(dataset)]));
    };
    let member_id = cluster.get_member_id(2).unwrap();
    set_dataset(&mut cluster, 0);
    cluster.wait_until(|it| it.ledger.get_quarantine_cause(member_id) == Some(QuarantineCause::MissingInput));
    cluster.interceptor =
        Box::new(|_, recipient, message| recipient != 2 || !matches!(message, Message::Step(_) | Message::Transfer(_)));
    cluster.wait_for_steps(10);
    let has_read_failure =
        |cluster: &TestCluster| cluster.get_status(2).wait_reasons.iter().any(|it| it.starts_with(DATASET_WAIT_REASON));
    assert!(has_read_failure(&cluster));

    set_dataset(&mut cluster, 2000);
    cluster.run_for(Duration::from_secs(3));
    assert!(!has_read_failure(&cluster));
}
