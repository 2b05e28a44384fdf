//! After a node has exited with `ExitReason::Left` or has been removed, the run restores, commits and admits without it.

use std::time::Duration;

use shapeshift_protocol::io::ExitReason;
use shapeshift_protocol::ledger::Command;
use shapeshift_protocol::ledger::admission::{FounderAction, Proposal};
use shapeshift_protocol::ledger::evidence::Submission;
use shapeshift_protocol::message::TransferMessage;
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::holders::{add_vetted_node, assert_handover_wait, leave_run};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);
const LONG_TIMEOUT: Duration = Duration::from_secs(3600);

pub fn form_cluster(formation_sizes: &[usize], eviction_timeout: Duration) -> TestCluster {
    let mut config = create_config(formation_sizes.len(), 3);
    config.placement.formation_sizes = formation_sizes.into();
    config.membership.eviction_timeout = eviction_timeout;
    let mut cluster = TestCluster::form(config);
    cluster.run_for(Duration::from_secs(6));
    cluster
}

#[track_caller]
pub fn assert_admission(cluster: &mut TestCluster) {
    let joiner = cluster.invite_node(true);
    cluster.wait_until(|cluster| cluster.is_serving(joiner));
}

fn submit_proposal(cluster: &mut TestCluster, proposal: &Proposal) {
    cluster.handle_input(0, Input::SubmitProposal(Box::new(proposal.clone())));
}

fn create_removal(cluster: &mut TestCluster, target: usize) -> Proposal {
    cluster.run.create_proposal(FounderAction::RemoveIdentity(cluster.nodes[target].identity), 2)
}

/// Returns a paused run in which only the returned node, which has no checkpoint, holds a stage after the first.
fn form_cluster_with_last_holder() -> (TestCluster, usize) {
    let mut cluster = form_cluster(&[4, 4, 4, 4], DEFAULT_TIMEOUT);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.interceptor =
        Box::new(|_, _, message| !matches!(message, Message::Transfer(TransferMessage::Checkpoint(_))));
    loop {
        assert_admission(&mut cluster);
        let holder = cluster.nodes.len() - 1;
        if let Some(stage_index @ 1..) = cluster.nodes[holder].stage_index {
            let peers = cluster.list_replicas(stage_index).into_iter().filter(|index| *index != holder);
            peers.for_each(|index| cluster.stop_node(index));
            return (cluster, holder);
        }
    }
}

#[test]
fn removal_and_revocation_wait_for_the_last_copy_of_the_saved_step() {
    for is_revocation in [false, true] {
        let (mut cluster, holder) = form_cluster_with_last_holder();
        let node = &cluster.nodes[holder];
        let revocation = Proposal::create_machine_revocation(&cluster.run.genesis, &node.key, node.identity);
        let proposal = if is_revocation { revocation } else { create_removal(&mut cluster, holder) };
        // The ledger still lists the peers as live.
        submit_proposal(&mut cluster, &proposal);
        cluster.run_for(Duration::from_secs(20));
        assert_eq!(cluster.nodes[holder].exit_reason, None);
        let reasons = cluster.get_status(0).wait_reasons.concat();
        assert!(reasons.contains("has 0 of the 1 reachable vetted holders"), "{reasons}");

        cluster.restart_node(cluster.list_replicas(cluster.nodes[holder].stage_index.unwrap())[0]);
        assert_eq!(cluster.wait_for_exit(holder), ExitReason::Removed);
    }
}

#[test]
fn removal_waits_for_a_last_holder_that_restarts_and_reads_its_disk() {
    let (mut cluster, holder) = form_cluster_with_last_holder();
    cluster.run_for(Duration::from_secs(5));
    cluster.set_job_duration(holder, LONG_TIMEOUT);
    cluster.restart_node(holder);
    cluster.run_for(Duration::from_secs(5));
    let proposal = create_removal(&mut cluster, holder);
    submit_proposal(&mut cluster, &proposal);
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(cluster.get_status(holder).activity, "reading the stage from disk");
    cluster.stop_node(holder);
    cluster.run_for(Duration::from_secs(10));
    assert!(!cluster.ledger.has_executed_proposal(&proposal));
}

#[test]
fn leaver_does_not_count_a_crashed_holder_that_the_ledger_lists_as_live() {
    let mut cluster = form_cluster(&[3, 3, 3, 3, 3], LONG_TIMEOUT);
    cluster.execute_action(0, FounderAction::Pause);
    let mut replicas = cluster.list_replicas(4);
    replicas.iter().for_each(|index| cluster.set_timeout_margin(*index, Duration::from_secs(10)));
    cluster.run_for(Duration::from_secs(20));
    replicas.sort_by_key(|index| cluster.get_status(*index).is_lead);
    let [leaver, crashed, _] = replicas[..] else { panic!("stage 4 must have 3 replicas") };
    cluster.stop_node(crashed);
    cluster.handle_input(leaver, Input::Leave);
    assert_handover_wait(&mut cluster, leaver, "has 1 of the 2 reachable vetted holders");
    cluster.restart_node(crashed);
    assert_eq!(cluster.wait_for_exit(leaver), ExitReason::Left);
}

#[test]
fn departure_and_removal_after_three_crashes_keep_two_thirds_of_the_validators() {
    for expected_reason in [ExitReason::Left, ExitReason::Removed] {
        let mut cluster = form_cluster(&[5, 5], LONG_TIMEOUT);
        let (voters, replicas) = (cluster.list_replicas(0), cluster.list_replicas(1));
        [voters[3], voters[4], replicas[4]].into_iter().for_each(|index| cluster.stop_node(index));
        if expected_reason == ExitReason::Left {
            cluster.handle_input(replicas[0], Input::Leave);
        } else {
            let proposal = create_removal(&mut cluster, replicas[0]);
            submit_proposal(&mut cluster, &proposal);
        }
        assert_eq!(cluster.wait_for_exit(replicas[0]), expected_reason);
        assert_admission(&mut cluster);
    }
}

#[test]
fn leavers_sign_after_a_long_handover() {
    let mut cluster = form_cluster(&[3, 5], LONG_TIMEOUT);
    cluster.execute_action(0, FounderAction::Pause);
    let replicas = cluster.list_replicas(1);
    let (leavers, successors) = replicas.split_at(3);
    cluster.partition = successors.iter().copied().collect();
    cluster.run_for(Duration::from_secs(2));
    leavers.iter().for_each(|index| cluster.handle_input(*index, Input::Leave));
    cluster.run_for(Duration::from_secs(6));
    cluster.partition.clear();
    leavers.iter().for_each(|index| assert_eq!(cluster.wait_for_exit(*index), ExitReason::Left));
    assert_admission(&mut cluster);
}

#[test]
fn half_of_the_validators_leave_on_slow_disks() {
    let mut cluster = form_cluster(&[4, 4, 4], LONG_TIMEOUT);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(3));
    (0..cluster.nodes.len()).for_each(|index| cluster.set_write_duration(index, Duration::from_millis(700)));
    let leavers = Vec::from_iter((0..3).flat_map(|stage_index| cluster.list_replicas(stage_index).split_off(2)));
    leavers.iter().for_each(|index| cluster.handle_input(*index, Input::Leave));
    leavers.iter().for_each(|index| assert_eq!(cluster.wait_for_exit(*index), ExitReason::Left));
    (0..cluster.nodes.len()).for_each(|index| cluster.set_write_duration(index, Duration::ZERO));
    assert_admission(&mut cluster);
}

#[test]
fn needed_voter_of_a_forming_run_stays() {
    let mut cluster = TestCluster::start(create_config(2, 3));
    assert_admission(&mut cluster);
    leave_run(&mut cluster, 2);
    cluster.handle_input(1, Input::Leave);
    assert_handover_wait(&mut cluster, 1, "the ledger has 1 of the 2 reachable validators");
    cluster.restart_node(2);
    assert_eq!(cluster.wait_for_exit(1), ExitReason::Left);
    assert_admission(&mut cluster);
}

#[test]
fn last_dataset_source_of_a_forming_run_stays() {
    let mut cluster = TestCluster::start(create_config(2, 3));
    (0..2).for_each(|index| cluster.handle_input(index, Input::Datasets(Vec::new())));
    assert_admission(&mut cluster);
    cluster.handle_input(2, Input::Leave);
    assert_handover_wait(&mut cluster, 2, "a whole copy of the dataset");
}

#[test]
fn leaver_does_not_count_a_hung_disk() {
    let mut cluster = form_cluster(&[3, 3], LONG_TIMEOUT);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(3));
    let [_, leaver, hung] = cluster.list_replicas(1)[..] else { panic!("stage 1 must have 3 replicas") };
    cluster.set_write_duration(hung, 100 * LONG_TIMEOUT);
    cluster.handle_input(leaver, Input::Leave);
    assert_handover_wait(&mut cluster, leaver, "has 1 of the 2 reachable vetted holders");
}

fn count_exits(cluster: &TestCluster, indices: &[usize]) -> usize {
    indices.iter().filter(|index| cluster.nodes[**index].exit_reason == Some(ExitReason::Left)).count()
}

#[test]
fn replicas_that_pause_together_keep_their_stage_working_until_each_has_a_successor() {
    let mut cluster = form_cluster(&[4, 3], LONG_TIMEOUT);
    let replicas = cluster.list_replicas(1);
    replicas.iter().for_each(|index| cluster.handle_input(*index, Input::Pause));
    cluster.wait_until(|cluster| count_exits(cluster, &replicas) == 1);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(2 * DEFAULT_TIMEOUT);
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(3);
    assert_eq!(count_exits(&cluster, &replicas), 1);
    let reason = cluster.get_status(cluster.list_replicas(1)[0]).handover_wait_reason.unwrap();
    assert!(reason.contains("stage 1 has 1 of the 2 working vetted replicas"), "{reason}");

    for exit_count in [2, 3] {
        add_vetted_node(&mut cluster, 1);
        cluster.wait_until(|cluster| count_exits(cluster, &replicas) == exit_count);
        cluster.wait_for_steps(3);
    }
}

#[test]
fn volunteer_leaves_a_forming_run_that_was_recovered() {
    let mut cluster = TestCluster::start(create_config(3, 3));
    assert_admission(&mut cluster);
    cluster.stop_node(2);
    let voters = Vec::from_iter(cluster.nodes[..2].iter().map(|node| node.identity));
    cluster.execute_action(0, FounderAction::create_recovery(1, voters, true));
    cluster.wait_until(|cluster| cluster.is_serving(3));
    assert_eq!(cluster.list_validators(), [0, 1]);
    leave_run(&mut cluster, 3);
    (0..7).for_each(|_| _ = cluster.invite_node(true));
    cluster.wait_for_steps(1);
    assert!(cluster.list_validators().len() >= 9);
}

#[test]
fn short_run_starts_despite_an_unguarded_stage_and_a_departed_volunteer() {
    let mut config = create_config(3, 8);
    config.placement.unguarded_stages = Some(vec![1]);
    let mut cluster = TestCluster::start(config);
    (0..5).for_each(|_| assert_admission(&mut cluster));
    let sizes = [0, 1, 2].map(|stage_index| cluster.list_replicas(stage_index).len());
    assert_eq!(sizes, [3, 2, 3]);
    let leaver = cluster.list_replicas(2)[0];
    leave_run(&mut cluster, leaver);
    cluster.execute_action(0, FounderAction::Start { replica_count: 3 });
    (0..2).for_each(|_| assert_admission(&mut cluster));
    cluster.wait_for_steps(1);
}

#[test]
fn third_of_the_validators_is_restored_from_the_backup_of_a_departed_member() {
    let mut cluster = form_cluster(&[3, 3, 4], DEFAULT_TIMEOUT);
    cluster.execute_action(0, FounderAction::PinCheckpoint);
    let step = cluster.ledger.checkpoints.retained.last().unwrap().saved.position.step;
    cluster.run_for(Duration::from_secs(3));
    let replicas = cluster.list_replicas(2);
    leave_run(&mut cluster, replicas[3]);
    cluster.wait_for_steps(3);
    replicas[..3].iter().for_each(|index| cluster.stop_node(*index));
    cluster.restart_node(replicas[3]);
    cluster.run_for(Duration::from_secs(15));
    super::checkpoints::roll_back(&mut cluster, step, 0);
    let reasons = cluster.get_status(0).wait_reasons.concat();
    let expected_reason = format!("member {} has reported step {step}", cluster.nodes[replicas[3]].identity);
    assert!(reasons.contains(&expected_reason) && reasons.contains("propose recover"), "{reasons}");

    let voters = Vec::from_iter(cluster.nodes[..3].iter().map(|node| node.identity));
    cluster.execute_action(0, FounderAction::create_recovery(1, voters, false));
    add_vetted_node(&mut cluster, 2);
    cluster.wait_for_steps(3);
}

#[test]
fn holders_of_the_initial_weights_stay_while_their_save_is_in_flight() {
    let mut config = create_config(5, 3);
    config.placement.formation_sizes = vec![3, 3, 3, 3, 2];
    let mut cluster = TestCluster::start(config);
    let (save_sender, saves) = std::sync::mpsc::channel();
    cluster.proposal_filter = Some(Box::new(move |_, submissions| {
        let is_save = |it: &mut Submission| matches!(it.command, Command::Save(_));
        submissions.extract_if(.., is_save).for_each(|save| _ = save_sender.send(save));
    }));
    (0..cluster.run.count_formation_volunteers()).for_each(|_| _ = cluster.invite_node(true));
    cluster.wait_until(|_| saves.try_recv().is_ok());
    let holders = cluster.list_replicas(4);
    holders.iter().for_each(|index| cluster.handle_input(*index, Input::Leave));
    cluster.run_for(Duration::from_secs(15));
    cluster.proposal_filter = None;
    assert!(holders.iter().all(|index| cluster.nodes[*index].exit_reason.is_none()), "a holder has left");
    cluster.wait_until(|cluster| cluster.ledger.saved.is_some());
}
