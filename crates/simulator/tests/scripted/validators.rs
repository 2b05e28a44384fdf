//! The validators of the first stages order the ledger, and ratify its newcomers.

use std::time::Duration;

use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::holders::{add_vetted_node, leave_run};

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
fn run_replaces_the_lost_majority_of_stage_0_without_the_founders() {
    let mut cluster = TestCluster::form(create_config(4, 3));
    cluster.execute_action(0, FounderAction::Pause);
    let survivor = cluster.list_replicas(0)[2];
    cluster.wait_until(|cluster| cluster.get_status(survivor).held_position == cluster.ledger.get_saved_position());
    [0, 1].into_iter().for_each(|index| cluster.stop_node(index));
    cluster.execute_action(survivor, FounderAction::Resume);
    add_vetted_node(&mut cluster, 0);
    cluster.wait_for_steps(3);
    assert_eq!(cluster.ledger.get_generation_number(), 0);
}

#[test]
fn bare_majorities_commit_long_after_a_change_of_the_replica_sets() {
    let mut config = create_config(2, 4);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    for stage_index in 0..2 {
        let departing = cluster.list_replicas(stage_index)[3];
        leave_run(&mut cluster, departing);
        cluster.wait_until(|cluster| cluster.list_replicas(stage_index).len() == 3);
    }
    (0..2).for_each(|stage_index| cluster.stop_node(cluster.list_replicas(stage_index)[2]));
    cluster.wait_for_steps(3);
    assert!([0, cluster.list_replicas(1)[0]].into_iter().all(|index| cluster.pass_read_barrier(index)));
}

#[test]
fn survivors_of_an_evicted_majority_commit_without_the_founders() {
    let mut cluster = TestCluster::form(create_config(4, 5));
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    let lost = [cluster.list_replicas(0).split_off(3), cluster.list_replicas(1).split_off(2)].concat();
    lost.iter().for_each(|index| cluster.stop_node(*index));
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(3);
    assert!(cluster.pass_read_barrier(0));
}

#[test]
fn run_commits_after_a_restart_and_the_removal_of_all_replicas_of_a_stage_but_one() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    cluster.execute_action(0, FounderAction::Pause);
    (0..6).for_each(|index| cluster.restart_node(index));
    cluster.wait_until(|cluster| (0..6).all(|index| cluster.is_serving(index)));
    for index in cluster.list_replicas(1).split_off(1) {
        cluster.execute_action(0, FounderAction::RemoveIdentity(cluster.nodes[index].identity));
    }
    assert!(cluster.pass_read_barrier(0));
}

fn is_ratified(cluster: &TestCluster, index: usize) -> bool {
    cluster.get_member_id(index).is_some_and(|member_id| cluster.ledger.ratifications.covers_member(member_id))
}

#[test]
fn joiner_is_admitted_with_the_largest_minority_of_every_stage_down_unless_that_is_a_third() {
    for (replica_count, expected) in [(3, false), (4, true), (5, false), (6, false)] {
        let mut config = create_config(4, replica_count);
        config.membership.eviction_timeout = Duration::from_secs(3600);
        let mut cluster = TestCluster::form(config);
        let list_minority = |stage_index| cluster.list_replicas(stage_index)[..(replica_count - 1) / 2].to_vec();
        let absent = Vec::from_iter((0..4).flat_map(list_minority));
        absent.iter().for_each(|index| cluster.stop_node(*index));
        cluster.wait_for_steps(2);
        let joiner = cluster.invite_node(false);
        cluster.wait_until(|cluster| cluster.nodes[joiner].stage_index.is_some());
        cluster.run_for(Duration::from_secs(10));
        assert_eq!(is_ratified(&cluster, joiner), expected, "replica_count={replica_count}");
        if !expected {
            assert!(cluster.nodes[joiner].restricted_counts.is_empty());
            let reasons = cluster.get_status(joiner).wait_reasons.concat();
            assert!(reasons.contains(&cluster.nodes[absent[0]].identity.to_string()), "{reasons}");
            cluster.wait_for_steps(2);
            absent[..2].iter().for_each(|index| cluster.restart_node(*index));
        }
        cluster.wait_until(|cluster| cluster.get_status(joiner).held_position.is_some());
    }
}

#[test]
fn admission_continues_while_validators_are_lost_one_after_another() {
    let mut cluster = TestCluster::form(create_config(2, 4));
    for stage_index in [0, 1, 0, 1] {
        let lost = cluster.list_replicas(stage_index)[0];
        cluster.stop_node(lost);
        cluster.wait_until(|cluster| !cluster.list_replicas(stage_index).contains(&lost));
        cluster.wait_for_steps(2);
    }
    let joiner = cluster.invite_node(true);
    cluster.wait_until(|cluster| cluster.is_serving(joiner));
}

#[test]
fn founders_resume_the_admission_after_the_loss_of_a_third() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    (0..2).for_each(|stage_index| cluster.stop_node(cluster.list_replicas(stage_index)[2]));
    let joiner = cluster.invite_node(true);
    cluster.wait_until(|cluster| cluster.list_validators().len() == 4 && cluster.nodes[joiner].stage_index.is_some());
    cluster.wait_for_steps(20);
    assert!(!is_ratified(&cluster, joiner), "the smaller committee has ratified itself");
    assert!(cluster.get_status(0).warnings.concat().contains("propose recover"));
    let voters = vec![cluster.nodes[0].identity, cluster.nodes[1].identity];
    cluster.execute_action(0, FounderAction::create_recovery(1, voters, false));
    cluster.wait_until(|cluster| cluster.is_serving(joiner));
}

#[test]
fn joiner_is_admitted_after_a_transient_fourth_voter_with_one_of_three_down() {
    let mut config = create_config(4, 3);
    config.placement.formation_sizes = vec![4, 3, 3, 3];
    let mut cluster = TestCluster::form(config);
    let fourth_voter = cluster.list_replicas(0)[3];
    leave_run(&mut cluster, fourth_voter);
    cluster.stop_node(2);
    let joiner = cluster.invite_node(true);
    cluster.wait_until(|cluster| cluster.is_serving(joiner));
}

#[test]
fn first_members_wait_for_an_absent_one_of_three_first_voters() {
    let mut cluster = TestCluster::start(create_config(3, 3));
    cluster.wait_until(|cluster| cluster.is_serving(2));
    cluster.stop_node(2);
    let joiners = [(); 6].map(|()| cluster.invite_node(true));
    let absent_key = cluster.nodes[2].identity.to_string();
    let reports =
        |cluster: &TestCluster, index, text: &str| cluster.get_status(index).wait_reasons.concat().contains(text);
    cluster.wait_until(|cluster| (0..2).all(|index| reports(cluster, index, &absent_key)));
    assert!(joiners.iter().all(|index| reports(&cluster, *index, "a voter's status names absent ones")));
    cluster.restart_node(2);
    cluster.wait_until(|cluster| joiners.iter().all(|index| cluster.is_serving(*index)));
}
