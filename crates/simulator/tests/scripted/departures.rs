//! No departure, replacement, revocation or removal takes the validators' quorum.

use std::time::Duration;

use shapeshift_protocol::io::ExitReason;
use shapeshift_protocol::ledger::admission::{FounderAction, Proposal};
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::holders::{assert_handover_wait, leave_run};
use super::operators::add_siblings;

fn form_cluster(voter_count: usize, eviction_timeout: Duration) -> TestCluster {
    let mut config = create_config(2, 3);
    config.placement.formation_sizes = vec![voter_count, 3];
    config.membership.eviction_timeout = eviction_timeout;
    let cluster = TestCluster::form(config);
    assert_eq!(cluster.list_voters().len(), voter_count);
    cluster
}

const SHORT_TIMEOUT: Duration = Duration::from_secs(4);
const LONG_TIMEOUT: Duration = Duration::from_secs(3600);

#[track_caller]
fn assert_exits(cluster: &mut TestCluster, indices: &[usize], expected_reason: ExitReason) {
    indices.iter().for_each(|index| assert_eq!(cluster.wait_for_exit(*index), expected_reason));
    cluster.wait_for_steps(3);
}

fn submit_removal(cluster: &mut TestCluster, submitter: usize, target: usize) {
    let proposal = cluster.run.create_proposal(FounderAction::RemoveIdentity(cluster.nodes[target].identity), 2);
    cluster.handle_input(submitter, Input::SubmitProposal(Box::new(proposal)));
}

fn submit_revocation(cluster: &mut TestCluster, submitter: usize, target: usize) {
    let node = &cluster.nodes[target];
    let proposal = Proposal::create_machine_revocation(&cluster.run.genesis, &node.key, node.identity);
    cluster.handle_input(submitter, Input::SubmitProposal(Box::new(proposal)));
}

#[test]
fn successor_of_a_revoked_machine_takes_its_vote() {
    let mut cluster = form_cluster(3, LONG_TIMEOUT);
    let [successor] = add_siblings(&mut cluster, 1);
    submit_revocation(&mut cluster, successor, 1);
    assert_eq!(cluster.wait_for_exit(1), ExitReason::Removed);
    cluster.stop_node(2);
    cluster.wait_for_steps(3);
    assert!(cluster.pass_read_barrier(0));
}

#[test]
fn removal_that_keeps_a_quorum_commits() {
    let mut cluster = form_cluster(4, LONG_TIMEOUT);
    submit_removal(&mut cluster, 0, 1);
    assert_exits(&mut cluster, &[1], ExitReason::Removed);
}

#[test]
fn vote_passes_to_new_machine_while_another_voter_is_dead() {
    for expected_reason in [ExitReason::Left, ExitReason::Removed] {
        let mut cluster = form_cluster(3, SHORT_TIMEOUT);
        let [successor] = add_siblings(&mut cluster, 1);
        cluster.stop_node(2);
        cluster.run_for(3 * SHORT_TIMEOUT);
        if expected_reason == ExitReason::Left {
            cluster.handle_input(1, Input::Leave);
        } else {
            submit_revocation(&mut cluster, successor, 1);
        }
        assert_exits(&mut cluster, &[1], expected_reason);
        assert_eq!(cluster.list_voters(), [0, successor]);
    }
}

#[test]
fn all_operators_replace_their_machines_at_once() {
    let mut cluster = form_cluster(3, LONG_TIMEOUT);
    let successors = [0, 1, 2].map(|index| add_siblings::<1>(&mut cluster, index)[0]);
    (0..3).for_each(|index| cluster.handle_input(index, Input::Leave));
    assert_exits(&mut cluster, &[0, 1, 2], ExitReason::Left);
    assert_eq!(cluster.list_voters(), successors);
}

#[test]
fn half_or_more_of_the_voters_leave_at_once() {
    for (voter_count, leaver_count) in [(4, 2), (6, 3), (7, 4), (8, 6)] {
        let mut cluster = form_cluster(voter_count, LONG_TIMEOUT);
        let leavers = cluster.list_voters()[..leaver_count].to_vec();
        leavers.iter().for_each(|index| cluster.handle_input(*index, Input::Leave));
        assert_exits(&mut cluster, &leavers, ExitReason::Left);
    }
}

#[test]
fn inactive_leaver_does_not_report_a_rejoin() {
    let mut cluster = form_cluster(4, LONG_TIMEOUT);
    let (leaver, has_been_inactive) = (cluster.list_voters()[3], std::cell::Cell::new(false));
    let member_id = cluster.get_member_id(leaver).unwrap();
    cluster.handle_input(leaver, Input::Leave);
    cluster.wait_until(|cluster| {
        let Some(node) = cluster.get_process(leaver) else { return true };
        let status = node.get_status();
        assert!(!status.wait_reasons.join("; ").contains("rejoining"), "{:?}", status.wait_reasons);
        let is_applied = status.ledger_index == cluster.ledger.index;
        has_been_inactive.update(|value| value || (is_applied && !cluster.ledger.admission.is_active(member_id)));
        false
    });
    assert!(has_been_inactive.get());
}

#[test]
fn leaver_stays_a_validator_while_the_ledger_needs_its_vote() {
    let mut cluster = form_cluster(3, LONG_TIMEOUT);
    let absent = cluster.list_replicas(1).split_off(1);
    cluster.execute_action(0, FounderAction::Pause);
    absent.iter().for_each(|index| cluster.stop_node(*index));
    cluster.run_for(Duration::from_secs(12));
    cluster.handle_input(1, Input::Leave);
    assert_handover_wait(&mut cluster, 1, "the ledger has 3 of the 4 reachable validators");
    assert!(cluster.pass_read_barrier(0));
    absent.iter().for_each(|index| cluster.restart_node(*index));
    cluster.execute_action(0, FounderAction::Resume);
    assert_exits(&mut cluster, &[1], ExitReason::Left);
}

#[test]
fn leaver_with_a_late_successor_exits_once_that_holds_the_saved_version() {
    let mut cluster = form_cluster(3, LONG_TIMEOUT);
    let [successor, leaver, _] = cluster.list_replicas(1)[..] else { panic!("stage 1 must have 3 replicas") };
    leave_run(&mut cluster, 2);
    leave_run(&mut cluster, successor);
    cluster.handle_input(leaver, Input::Leave);
    assert_handover_wait(&mut cluster, leaver, "1 of the 2 reachable vetted holders");

    cluster.restart_node(successor);
    assert_exits(&mut cluster, &[leaver], ExitReason::Left);
    assert!(cluster.pass_read_barrier(0));
}

#[test]
fn last_holder_does_not_leave_on_the_ledger_of_before_an_outage() {
    let mut cluster = form_cluster(3, LONG_TIMEOUT);
    cluster.is_consensus_stopped = true;
    cluster.run_for(Duration::from_secs(6));
    let mut replicas = cluster.list_replicas(1);
    let holders = &cluster.ledger.saved.as_ref().unwrap().stages[1].holders;
    replicas.sort_by_key(|index| holders.contains(&cluster.get_member_id(*index).unwrap()));
    let leaver = replicas[0];
    replicas[1..].iter().for_each(|index| cluster.stop_node(*index));
    cluster.handle_input(leaver, Input::Leave);
    cluster.run_for(Duration::from_secs(7));

    cluster.interceptor = Box::new(move |_, recipient, message| {
        recipient != leaver || !matches!(message, Message::Feed(_) | Message::Consensus(_))
    });
    cluster.is_consensus_stopped = false;
    assert_handover_wait(&mut cluster, leaver, "no coordinator confirms");
    cluster.interceptor = Box::new(|_, _, _| true);
    assert_handover_wait(&mut cluster, leaver, "0 of the 2 reachable vetted holders");
    replicas[1..].iter().for_each(|index| cluster.restart_node(*index));
    assert_exits(&mut cluster, &[leaver], ExitReason::Left);
}

#[test]
fn two_leavers_do_not_count_each_other_after_an_outage() {
    let mut cluster = form_cluster(3, LONG_TIMEOUT);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(3));
    let leavers = cluster.list_replicas(1)[1..].to_vec();
    let member_ids =
        Vec::from_iter(cluster.list_replicas(1).iter().map(|index| cluster.get_member_id(*index).unwrap()));
    cluster.forge_ledger(|ledger| ledger.saved.as_mut().unwrap().stages[1].holders.extend(member_ids));
    cluster.is_consensus_stopped = true;
    cluster.run_for(Duration::from_secs(6));
    leavers.iter().for_each(|index| cluster.handle_input(*index, Input::Leave));
    cluster.run_for(Duration::from_secs(7));

    let recipients = leavers.clone();
    cluster.interceptor = Box::new(move |_, recipient, message| {
        !recipients.contains(&recipient) || !matches!(message, Message::Feed(_) | Message::Consensus(_))
    });
    cluster.is_consensus_stopped = false;
    cluster.run_for(Duration::from_secs(10));
    cluster.interceptor = Box::new(|_, _, _| true);
    cluster.run_for(Duration::from_secs(30));
    assert!(leavers.iter().any(|index| cluster.nodes[*index].exit_reason.is_none()));
}

#[test]
fn removal_of_a_needed_validator_waits_even_just_after_two_crashes_and_says_so() {
    let mut cluster = form_cluster(3, LONG_TIMEOUT);
    let [submitter, absent @ ..] = &cluster.list_replicas(1)[..] else { panic!("stage 1 must have replicas") };
    absent.iter().for_each(|index| cluster.stop_node(*index));
    submit_removal(&mut cluster, *submitter, 1);
    cluster.run_for(Duration::from_secs(10));
    assert!(cluster.pass_read_barrier(1));
    for index in [0, *submitter] {
        let reasons = cluster.get_status(index).wait_reasons.concat();
        assert!(reasons.contains("would keep 3 of the 4 reachable validators"), "{reasons}");
    }
    cluster.restart_node(absent[0]);
    assert_exits(&mut cluster, &[1], ExitReason::Removed);
    assert!(!cluster.get_status(*submitter).wait_reasons.concat().contains("removal"));
}

#[test]
fn half_of_the_voters_are_removed_at_once() {
    let mut cluster = form_cluster(6, LONG_TIMEOUT);
    let submitter = cluster.list_voters()[5];
    for target in [1, 2] {
        submit_removal(&mut cluster, submitter, target);
    }
    let target = cluster.list_voters()[3];
    submit_removal(&mut cluster, submitter, target);
    assert_exits(&mut cluster, &[1, 2, target], ExitReason::Removed);
}

#[test]
fn joiner_is_admitted_after_most_voters_have_left() {
    let mut cluster = form_cluster(7, LONG_TIMEOUT);
    let voters = cluster.list_voters();
    voters[3..].iter().for_each(|index| cluster.handle_input(*index, Input::Leave));
    assert_exits(&mut cluster, &voters[3..], ExitReason::Left);
    cluster.stop_node(voters[2]);
    let joiner = cluster.invite_node(true);
    cluster.run_for(Duration::from_secs(40));
    assert!(cluster.is_serving(joiner));
}

#[test]
fn joiner_is_admitted_after_a_voter_and_half_of_another_stage_have_left() {
    let mut config = create_config(2, 3);
    config.placement.formation_sizes = vec![5, 6];
    let mut cluster = TestCluster::form(config);
    for index in [&cluster.list_voters()[4..], &cluster.list_replicas(1)[3..]].concat() {
        leave_run(&mut cluster, index);
    }
    let joiner = cluster.invite_node(true);
    cluster.run_for(Duration::from_secs(40));
    assert!(cluster.is_serving(joiner));
}
