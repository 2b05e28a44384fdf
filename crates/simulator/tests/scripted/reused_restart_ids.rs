//! The founders choose a proposal's ID, so two restarts with one ID are the same only if their actions are equal.

use std::time::Duration;

use shapeshift_protocol::ledger::admission::{FounderAction, Proposal, ProposalTerms};
use shapeshift_protocol::message::RecoveryMessage;
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::scripted::{DEFAULT_EXPIRY, TestCluster};

use super::recovery::{create_paused_cluster, get_generation_number, wait_for_refusal};
use super::signed_restarts::{commit_in_unannounced_generation, create_restart, query_ledgers};

const PROPOSAL_ID: [u8; 16] = [7; 16];

fn submit_terms(cluster: &mut TestCluster, index: usize, terms: ProposalTerms) {
    let mut proposal = Proposal::new(&cluster.run.genesis, terms);
    cluster.run.founders.iter().for_each(|founder| proposal.sign(&cluster.run.genesis, founder).unwrap());
    cluster.handle_input(index, Input::SubmitProposal(Box::new(proposal)));
}

/// Submits a restart with `id` through the first of `voters`.
fn submit_restart(cluster: &mut TestCluster, id: [u8; 16], (generation, voters): (u64, &[usize]), accepts_loss: bool) {
    let action = create_restart(cluster, (generation, voters), None, accepts_loss);
    submit_terms(cluster, voters[0], ProposalTerms { id, expires_at: DEFAULT_EXPIRY, action });
}

/// Waits until node `index` has begun `generation`, or reports a refusal. Returns the reason of the latter.
fn wait_for_outcome(cluster: &mut TestCluster, index: usize, generation: u64) -> Option<String> {
    let get_refusal = |cluster: &TestCluster| cluster.get_status(index).recovery_refusal;
    cluster.wait_until(|it| get_refusal(it).is_some() || get_generation_number(it, index) == generation);
    get_refusal(cluster).map(|refusal| refusal.reason)
}

#[test]
fn restart_with_a_reused_id_and_other_voters_gives_up_no_committed_entry() {
    let mut cluster = create_paused_cluster(2, 3);
    let replicas = cluster.list_replicas(1);
    commit_in_unannounced_generation(&mut cluster, vec![1, 2], &replicas[1..]);
    let id = cluster.ledger.admission.find_last_recovery().unwrap().terms.id;
    [0, replicas[0]].into_iter().for_each(|index| cluster.stop_node(index));
    cluster.run_for(Duration::from_secs(1));
    cluster.partition.clear();
    cluster.interceptor = Box::new(|_, _, _| true);
    for (generation, expected) in [(1, "has used generation 1"), (2, "generation 1 may have continued")] {
        cluster.run_for(Duration::from_secs(5));
        submit_restart(&mut cluster, id, (generation, &[1, 2]), false);
        let reason = wait_for_outcome(&mut cluster, 1, generation).expect("the restart has forked the run");
        assert!(reason.contains(expected), "{reason}");
    }
}

/// Returns a run whose members have promised generation 1 with the voters 0 and 1, which node 0 has not sealed.
fn interrupt_restart(mut cluster: TestCluster) -> TestCluster {
    cluster.interceptor = Box::new(
        |_, _, message| !matches!(message, Message::Recovery(RecoveryMessage::Report(it)) if it.promised_id.is_some()),
    );
    submit_restart(&mut cluster, PROPOSAL_ID, (1, &[0, 1]), false);
    cluster.wait_until(|cluster| cluster.read_disk(1).logs.contains_key("promise.log"));
    cluster.restart_node(0);
    cluster.interceptor = Box::new(|_, _, _| true);
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(get_generation_number(&cluster, 0), 0);
    cluster
}

#[test]
fn interrupted_restart_is_repeated_with_a_later_expiry_while_a_replica_is_silent() {
    let mut cluster = create_paused_cluster(2, 3);
    cluster.stop_node(cluster.list_replicas(1)[2]);
    let mut cluster = interrupt_restart(cluster);
    let action = create_restart(&cluster, (1, &[0, 1]), None, false);
    let terms = ProposalTerms { id: PROPOSAL_ID, expires_at: DEFAULT_EXPIRY, action };
    assert_eq!(query_ledgers(&mut cluster, 2).latest_restart.as_ref(), Some(&terms));
    submit_terms(&mut cluster, 2, ProposalTerms { expires_at: DEFAULT_EXPIRY + 1, ..terms });
    assert_eq!(wait_for_outcome(&mut cluster, 2, 1), None);
    assert!(cluster.pass_read_barrier(1));
}

#[test]
fn restart_with_a_reused_id_follows_an_interrupted_one_as_the_next_generation() {
    let mut cluster = interrupt_restart(create_paused_cluster(2, 3));
    submit_restart(&mut cluster, PROPOSAL_ID, (2, &[1, 2]), false);
    assert_eq!(wait_for_outcome(&mut cluster, 1, 2), None);
    assert!(cluster.pass_read_barrier(1));
}

#[test]
fn executed_restart_hides_no_rival_with_its_id() {
    let mut cluster = create_paused_cluster(2, 3);
    let replicas = cluster.list_replicas(1);
    cluster.is_generation_pinned = false;
    cluster.partition = [2, replicas[1], replicas[2]].into();
    cluster.interceptor = Box::new(|_, recipient, message| {
        recipient != 1 || matches!(message, Message::Recovery(RecoveryMessage::Prepare { .. }))
    });
    submit_restart(&mut cluster, PROPOSAL_ID, (1, &[0]), true);
    assert_eq!(wait_for_outcome(&mut cluster, 0, 1), None);
    [0, replicas[0]].into_iter().for_each(|index| cluster.stop_node(index));
    cluster.interceptor = Box::new(|_, _, _| true);
    submit_restart(&mut cluster, PROPOSAL_ID, (1, &[2]), true);
    assert_eq!(wait_for_outcome(&mut cluster, 2, 1), None);
    cluster.partition.clear();
    cluster.wait_until(|cluster| get_generation_number(cluster, 1) == 1);
    let cause = query_ledgers(&mut cluster, 1).possible_loss.expect("the query has overlooked the first restart");
    assert!(cause.contains("generation 1 may have continued"), "{cause}");
}

#[test]
fn refusal_does_not_answer_another_restart_with_its_id() {
    let mut cluster = create_paused_cluster(2, 3);
    submit_restart(&mut cluster, PROPOSAL_ID, (2, &[0, 1, 2]), false);
    assert!(wait_for_refusal(&mut cluster, 0).contains("it skips generation 1"));
    submit_restart(&mut cluster, PROPOSAL_ID, (1, &[0, 1, 2]), false);
    assert_eq!(wait_for_outcome(&mut cluster, 0, 1), None);
}

/// Generation 1 commits with two nodes, which stop. The first voter then repeats the restart with a backup, which precedes its
/// promise unless `has_promise`. Panics with `failure_message` if that begins generation 1 again.
fn repeat_restart_with_backup(has_promise: bool, failure_message: &str) {
    let mut cluster = create_paused_cluster(2, 3);
    let replicas = cluster.list_replicas(1);
    cluster.partition = replicas[1..].iter().copied().collect();
    cluster.interceptor = Box::new(|_, recipient, message| {
        ![1, 2].contains(&recipient) || matches!(message, Message::Recovery(RecoveryMessage::Prepare { .. }))
    });
    submit_restart(&mut cluster, PROPOSAL_ID, (1, &[0]), false);
    cluster.wait_until(|cluster| cluster.read_disk(0).logs.contains_key("promise.log") == has_promise);
    let old_disk = cluster.read_disk(0);
    cluster.wait_until(|cluster| cluster.ledger.get_generation_number() == 1);
    cluster.execute_action(0, FounderAction::Extend { total_steps: 20_000 });
    let terms = cluster.ledger.admission.find_last_recovery().unwrap().terms.clone();
    [0, replicas[0]].into_iter().for_each(|index| cluster.stop_node(index));
    cluster.edit_disk(0, |disk| *disk = old_disk);
    cluster.run_for(Duration::from_secs(1));
    cluster.partition.clear();
    cluster.interceptor = Box::new(|_, _, _| true);
    cluster.restart_node(0);
    // A refused attempt must not make the next one pass.
    for expires_at in [DEFAULT_EXPIRY, DEFAULT_EXPIRY + 1] {
        cluster.run_for(Duration::from_secs(5));
        submit_terms(&mut cluster, 0, ProposalTerms { expires_at, ..terms.clone() });
        let reason = wait_for_outcome(&mut cluster, 0, 1).expect(failure_message);
        assert!(reason.contains("generation 1 may have continued"), "{reason}");
    }
}

#[test]
fn restart_that_a_restored_first_voter_repeats_gives_up_no_committed_entry() {
    repeat_restart_with_backup(false, "the restart has forked the run");
}

#[test]
#[should_panic(expected = "known issue: a backup from between the promise and the seal seals again")]
fn known_issue_first_voter_with_a_backup_from_its_recovery_seals_once() {
    repeat_restart_with_backup(true, "known issue: a backup from between the promise and the seal seals again");
}

#[test]
#[should_panic(expected = "known issue: the intact first voter counts as restored")]
fn known_issue_first_voter_that_crashes_before_its_promise_repeats_the_restart() {
    let mut cluster = create_paused_cluster(2, 3);
    cluster.stop_node(cluster.list_replicas(1)[0]);
    cluster.run_for(Duration::from_secs(1));
    cluster.set_write_duration(0, Duration::from_secs(10));
    let action = create_restart(&cluster, (1, &[0, 1]), None, false);
    let terms = ProposalTerms { id: PROPOSAL_ID, expires_at: DEFAULT_EXPIRY, action };
    submit_terms(&mut cluster, 0, terms.clone());
    cluster.wait_until(|cluster| cluster.read_disk(1).logs.contains_key("promise.log"));
    // A stop would complete the queued writes, which a crash loses.
    let disk = cluster.read_disk(0);
    assert!(!disk.logs.contains_key("promise.log"));
    cluster.stop_node(0);
    cluster.edit_disk(0, |contents| *contents = disk);
    cluster.set_write_duration(0, Duration::ZERO);
    cluster.restart_node(0);
    cluster.run_for(Duration::from_secs(5));

    submit_terms(&mut cluster, 0, terms);
    let reason = wait_for_outcome(&mut cluster, 0, 1);
    let is_distrusted = reason.as_ref().is_some_and(|reason| reason.contains("generation 1 may have continued"));
    assert!(!is_distrusted, "known issue: the intact first voter counts as restored");
    assert_eq!(reason, None);
}
