//! A stage that has lost its majority continues with its survivors, if two of them hold the saved version.

use std::time::Duration;

use shapeshift_simulator::scripted::{TestCluster, create_config};

const EVICTION_TIMEOUT: Duration = Duration::from_secs(60);

/// Stops all but `survivor_count` of the five replicas of stage 1, which has validators, and of stage 4, and
/// returns the stopped nodes.
fn form_and_stop_replicas(survivor_count: usize) -> (TestCluster, Vec<usize>) {
    let mut config = create_config(5, 5);
    config.membership.eviction_timeout = EVICTION_TIMEOUT;
    let mut cluster = TestCluster::form(config);
    cluster.wait_for_steps(3);
    let stopped_nodes =
        Vec::from_iter([1, 4].into_iter().flat_map(|index| cluster.list_replicas(index).split_off(survivor_count)));
    stopped_nodes.iter().for_each(|index| cluster.stop_node(*index));
    (cluster, stopped_nodes)
}

fn count_replicas(cluster: &TestCluster) -> Vec<usize> {
    cluster.ledger.replicas.iter().map(|replicas| replicas.len()).collect()
}

#[test]
fn stages_continue_before_the_eviction_timeout_and_readmit_their_replicas() {
    let (mut cluster, stopped_nodes) = form_and_stop_replicas(2);
    cluster.run_for(EVICTION_TIMEOUT / 6);
    let (saved_step, attempt) = (cluster.ledger.get_saved_step(), cluster.ledger.attempt);
    assert_eq!(count_replicas(&cluster), [5; 5]);
    cluster.run_for(EVICTION_TIMEOUT / 6);
    assert_eq!(count_replicas(&cluster), [5, 2, 5, 5, 2]);
    assert!(cluster.ledger.get_saved_step() > saved_step && cluster.ledger.attempt > attempt);
    stopped_nodes.iter().for_each(|index| cluster.restart_node(*index));
    cluster.wait_until(|cluster| count_replicas(cluster) == [5; 5]);
    cluster.wait_for_steps(3);
}

#[test]
fn stage_with_a_majority_keeps_its_absent_replicas_until_the_eviction_timeout() {
    let (mut cluster, _) = form_and_stop_replicas(3);
    cluster.run_for(EVICTION_TIMEOUT / 3);
    assert_eq!(count_replicas(&cluster), [5; 5]);
}

#[test]
fn stage_with_one_survivor_waits_for_a_second() {
    let (mut cluster, stopped_nodes) = form_and_stop_replicas(1);
    cluster.run_for(EVICTION_TIMEOUT / 3);
    assert_eq!(count_replicas(&cluster), [5; 5]);
    stopped_nodes.into_iter().step_by(4).for_each(|index| cluster.restart_node(index));
    cluster.wait_for_steps(3);
    assert_eq!(count_replicas(&cluster), [5, 2, 5, 5, 2]);
}
