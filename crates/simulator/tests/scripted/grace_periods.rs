//! In steps of over a minute, an outage of a few seconds excludes nobody.

use std::time::Duration;

use shapeshift_protocol::io::TICK_INTERVAL;
use shapeshift_protocol::message::{StepBody, StepMessage};
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

use crate::known_issues::create_account_action;
use crate::reachability::cut_links;

/// Returns a cluster in its second step, whose duration the coordinator has not measured, and a follower in stage 1.
fn form_slow_cluster() -> (TestCluster, usize) {
    let mut config = create_config(2, 3);
    (config.training.batch_tokens, config.training.microbatch_sequences) = (150 * config.model.sequence_length, 1);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::start(config);
    (0..cluster.run.count_formation_volunteers()).for_each(|_| _ = cluster.invite_node(true));
    (0..cluster.nodes.len()).for_each(|index| cluster.set_job_duration(index, Duration::from_secs(1)));
    cluster.wait_until(|cluster| cluster.ledger.saved.is_some() && (0..6).all(|index| cluster.is_serving(index)));
    wait_for_save(&mut cluster);
    let follower = cluster.list_replicas(1).into_iter().rfind(|index| !cluster.get_status(*index).is_lead).unwrap();
    (cluster, follower)
}

#[track_caller]
fn run_without_exclusion(cluster: &mut TestCluster, duration: Duration) {
    let end_time = cluster.elapsed + duration;
    while cluster.elapsed < end_time {
        cluster.run_round(TICK_INTERVAL);
        let excluded_id = cluster.ledger.members.keys().find(|member_id| !cluster.ledger.is_available(**member_id));
        assert_eq!((excluded_id, cluster.ledger.attempt), (None, 0), "at {:?}", cluster.elapsed);
    }
}

#[track_caller]
fn wait_for_save(cluster: &mut TestCluster) {
    let (saved_step, deadline) = (cluster.ledger.get_saved_step(), cluster.elapsed + Duration::from_secs(400));
    while cluster.ledger.get_saved_step() == saved_step {
        assert!(cluster.elapsed < deadline, "timed out at saved step {saved_step}");
        run_without_exclusion(cluster, TICK_INTERVAL);
    }
}

#[track_caller]
fn partition_nodes(cluster: &mut TestCluster, indices: &[usize], seconds: u64) {
    cluster.partition.extend(indices);
    run_without_exclusion(cluster, Duration::from_secs(seconds));
    cluster.partition.clear();
}

#[test]
fn keep_the_work_of_a_replica_and_a_stage_that_are_briefly_silent() {
    let (mut cluster, follower) = form_slow_cluster();
    partition_nodes(&mut cluster, &[follower], 4);
    wait_for_save(&mut cluster);
    let replicas = cluster.list_replicas(1);
    partition_nodes(&mut cluster, &replicas, 14);
    wait_for_save(&mut cluster);
}

#[test]
fn keep_the_work_of_a_replica_that_receives_an_update_late() {
    let (mut cluster, follower) = form_slow_cluster();
    cluster.interceptor = Box::new(move |_, recipient, message| {
        let is_update =
            matches!(message, Message::Step(StepMessage { body: StepBody::Shard(_), .. }) | Message::Transfer(_));
        recipient != follower || !is_update
    });
    wait_for_save(&mut cluster);
    run_without_exclusion(&mut cluster, Duration::from_secs(5));
    assert!(cluster.get_status(follower).activity.starts_with("catching up"));
    cluster.interceptor = Box::new(|_, _, _| true);
    wait_for_save(&mut cluster);
}

#[test]
fn quarantine_for_a_lasting_broken_link_only() {
    let (mut cluster, follower) = form_slow_cluster();
    wait_for_save(&mut cluster);
    let links = Vec::from_iter(cluster.list_replicas(0).into_iter().map(|peer| (follower, peer)));
    cut_links(&mut cluster, &links);
    run_without_exclusion(&mut cluster, Duration::from_secs(9));
    cut_links(&mut cluster, &[]);
    wait_for_save(&mut cluster);
    cut_links(&mut cluster, &links);
    cluster.run_for(Duration::from_secs(30));
    assert!(!cluster.is_serving(follower));
}

#[test]
fn exclude_a_replica_whose_outages_add_up_to_the_grace_period() {
    let (mut cluster, follower) = form_slow_cluster();
    wait_for_save(&mut cluster);
    for _ in 0..4 {
        cluster.partition.clear();
        cluster.run_for(Duration::from_secs(1));
        cluster.partition.insert(follower);
        cluster.run_for(Duration::from_secs(6));
    }
    assert!(!cluster.is_serving(follower));
}

#[test]
fn validator_that_misses_many_entries_within_its_grace_period_trusts_its_disk() {
    let (mut cluster, follower) = form_slow_cluster();
    let (coordinator, crash_index) = (cluster.leader.unwrap(), cluster.ledger.index);
    cluster.stop_node(follower);
    // These entries stand for the leases and charges of paying clients.
    while cluster.ledger.index < crash_index + 110 {
        let action = create_account_action(&cluster.run, &format!("account-{}", cluster.elapsed.as_millis()), 1);
        let proposal = cluster.run.create_proposal(action, 2);
        cluster.handle_input(coordinator, Input::SubmitProposal(Box::new(proposal)));
        cluster.run_round(Duration::from_millis(5));
    }
    run_without_exclusion(&mut cluster, TICK_INTERVAL);
    cluster.restart_node(follower);
    cluster.wait_until(|cluster| {
        assert!(!cluster.read_disk(follower).logs.contains_key("lost-votes.log"));
        cluster.get_status(follower).is_registered
    });
}
