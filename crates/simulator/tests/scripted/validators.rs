//! The validators of the first stages order the ledger.

use std::time::Duration;

use shapeshift_simulator::scripted::{TestCluster, create_config};

fn form_cluster(stage_count: usize) -> TestCluster {
    let mut config = create_config(stage_count, 3);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    TestCluster::form(config)
}

#[test]
fn run_with_more_stages_than_validate_saves_steps() {
    form_cluster(5).wait_for_steps(5);
}

#[test]
fn training_continues_after_a_crash_of_the_coordinator() {
    let mut cluster = form_cluster(4);
    cluster.stop_node(cluster.leader.unwrap());
    cluster.wait_for_steps(5);
}

#[test]
fn bare_majorities_train_after_a_restart_of_every_node() {
    let mut cluster = form_cluster(4);
    let survivors = Vec::from_iter((0..4).flat_map(|stage_index| cluster.list_replicas(stage_index).split_off(1)));
    (0..cluster.nodes.len()).for_each(|index| cluster.stop_node(index));
    survivors.into_iter().for_each(|index| cluster.restart_node(index));
    cluster.wait_for_steps(5);
}

#[test]
fn ledger_advances_without_a_majority_of_stage_0() {
    let mut cluster = form_cluster(4);
    let lost = cluster.list_replicas(0).split_off(1);
    lost.iter().for_each(|index| cluster.stop_node(*index));
    let lost_ids = Vec::from_iter(lost.into_iter().map(|index| cluster.get_member_id(index).unwrap()));
    cluster.wait_until(|cluster| lost_ids.iter().all(|member_id| !cluster.ledger.is_live(*member_id)));
}
