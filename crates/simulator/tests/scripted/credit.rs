//! A step is credited to the replicas that computed it, whatever happens to the plan before its save.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use shapeshift_protocol::Message;
use shapeshift_protocol::message::ControlMessage;
use shapeshift_simulator::scripted::{TestCluster, create_config};

fn list_credited_tokens(cluster: &TestCluster) -> Vec<u64> {
    let volunteers = cluster.ledger.metering.create_report().volunteers;
    let find_row = |identity: String| volunteers.iter().find(|row| row.identity == identity);
    cluster.nodes.iter().map(|node| find_row(node.identity.to_string()).map_or(0, |row| row.training_tokens)).collect()
}

/// The coordinator that saves the steps.
#[derive(Clone, Copy, PartialEq)]
enum Coordinator {
    Unchanged,
    Successor,
    /// Its process has started after the failure.
    RestartedSuccessor,
}

/// Drops the certificates of `delayed_stage` while all stages finish steps and then `failure_count` replicas of stage 1
/// become unavailable. Returns each node's credited and computed tokens after `coordinator` has saved those steps.
fn fail_replicas_before_save(
    failure_count: usize,
    delayed_stage: usize,
    coordinator: Coordinator,
) -> (Vec<u64>, Vec<u64>) {
    let mut config = create_config(3, 3);
    (config.training.microbatch_sequences, config.membership.eviction_timeout) = (1, Duration::from_secs(3600));
    let mut cluster = TestCluster::form(config);
    cluster.wait_for_steps(3);
    let finished_step = Rc::new(Cell::new(0));
    let (observed_step, delayed_nodes) = (finished_step.clone(), cluster.list_replicas(delayed_stage));
    cluster.interceptor = Box::new(move |sender, _, message| {
        if let Message::Control(ControlMessage::Report(report)) = message
            && delayed_nodes.contains(&sender)
        {
            let steps = report.certificates.drain(..).map(|certificate| certificate.record.version.position.step);
            observed_step.set(steps.fold(observed_step.get(), u64::max));
        }
        true
    });
    let unsaved_limit = cluster.ledger.get_config().training.max_unsaved_steps;
    cluster.wait_until(|cluster| finished_step.get() == cluster.ledger.get_saved_step() + unsaved_limit);
    cluster.run_for(Duration::from_millis(500));

    let (mut computed_tokens, attempt) = (list_credited_tokens(&cluster), cluster.ledger.attempt);
    for step in cluster.ledger.get_saved_step() + 1..=finished_step.get() {
        for owner in cluster.ledger.get_plan(step).unwrap().stages.iter().flat_map(|it| it.get_microbatch_owners()) {
            let index = (0..cluster.nodes.len()).find(|index| cluster.get_member_id(*index) == Some(owner)).unwrap();
            computed_tokens[index] += cluster.ledger.get_config().get_microbatch_tokens() as u64;
        }
    }
    let failed_nodes = Vec::from_iter(cluster.list_replicas(1).into_iter().rev().take(failure_count));
    failed_nodes.iter().for_each(|index| cluster.stop_node(*index));
    cluster.wait_until(|cluster| cluster.ledger.get_available_replicas(1).count() == 3 - failure_count);
    if coordinator != Coordinator::Unchanged {
        let successor = cluster.list_replicas(0).into_iter().find(|index| cluster.leader != Some(*index));
        if let Some(index) = successor.filter(|_| coordinator == Coordinator::RestartedSuccessor) {
            cluster.restart_node(index);
            cluster.wait_until(|cluster| cluster.get_status(index).is_registered);
        }
        (cluster.leader, cluster.term) = (successor, cluster.term + 1);
    }
    cluster.interceptor = Box::new(|_, _, _| true);
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() >= finished_step.get());
    assert_eq!((cluster.ledger.get_saved_step(), cluster.ledger.attempt), (finished_step.get(), attempt));
    (list_credited_tokens(&cluster), computed_tokens)
}

#[test]
fn credit_finished_steps_to_replicas_that_fail_before_the_save() {
    for failure_count in 1..=3 {
        let (credited_tokens, computed_tokens) = fail_replicas_before_save(failure_count, 2, Coordinator::Unchanged);
        assert_eq!(credited_tokens, computed_tokens, "{failure_count} replicas have failed");
    }
}

#[test]
fn credit_a_replica_whose_failure_is_recorded_before_its_stage_reports_the_step() {
    let (credited_tokens, computed_tokens) = fail_replicas_before_save(1, 1, Coordinator::Unchanged);
    assert_eq!(credited_tokens, computed_tokens);
}

#[test]
fn credit_a_failed_replica_after_a_change_of_the_coordinator() {
    let (credited_tokens, computed_tokens) = fail_replicas_before_save(1, 2, Coordinator::Successor);
    assert_eq!(credited_tokens, computed_tokens);
}

#[test]
fn credit_a_failed_replica_after_the_election_of_a_restarted_voter() {
    let (credited_tokens, computed_tokens) = fail_replicas_before_save(1, 2, Coordinator::RestartedSuccessor);
    assert_eq!(credited_tokens, computed_tokens);
}
