//! A quorum that a recovery has given up returns, with its removals and its lost proposals.

use std::time::Duration;

use shapeshift_protocol::Input;
use shapeshift_protocol::io::ExitReason;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_simulator::rival_histories::{HistoryRun, ProposalId, list_reported_losses};

use super::rival_histories::{FAST_EVICTION, NO_EVICTION, TIMEOUT, assert_halt, form_run};

/// Returns a run whose minority has begun generation 1, and whose majority can evict and then remove it.
fn recover_evictable_minority() -> (HistoryRun, Vec<usize>, Vec<usize>) {
    let (mut run, minority, majority) = form_run(5, FAST_EVICTION);
    run.run_only(&minority);
    run.recover_run(&minority, (1, None), true).unwrap();
    (run, minority, majority)
}

/// Runs only `side`, which removes the nodes at `indices`. Returns the last removal.
fn remove_nodes(run: &mut HistoryRun, side: &[usize], indices: &[usize]) -> ProposalId {
    run.run_only(side);
    let mut remove_node = |index: &usize| {
        run.execute_action(side[0], FounderAction::RemoveIdentity(run.cluster.nodes[*index].identity)).unwrap()
    };
    Vec::from_iter(indices.iter().map(&mut remove_node)).pop().unwrap()
}

fn is_removed(run: &HistoryRun, index: usize) -> bool {
    run.cluster.nodes[index].exit_reason == Some(ExitReason::Removed)
}

#[test]
fn lost_removals_do_not_end_the_recovered_history() {
    for has_rival_restart in [false, true] {
        let (mut run, minority, majority) = form_run(5, FAST_EVICTION);
        let removal_id = remove_nodes(&mut run, &majority, &minority);
        if has_rival_restart {
            run.recover_run(&majority, (1, None), false).unwrap();
        }
        run.run_only(&minority);
        run.recover_run(&minority, (1, None), true).unwrap();
        let id = run.commit_proposal(minority[0]).unwrap();
        assert_halt(&mut run, &majority, removal_id);
        for &index in &minority {
            assert!(run.find_ledger(index).is_some_and(|ledger| ledger.has_executed_id(id)), "index={index}");
        }
        assert_eq!(run.commit_proposal(minority[0]).is_err(), has_rival_restart);

        run.recover_run(&majority, (2, None), true).unwrap();
        assert!(run.run_until(TIMEOUT, |run| minority.iter().all(|index| is_removed(run, *index))));
    }
}

#[test]
fn removal_that_is_signed_after_a_recovery_ends_its_members_once_the_founders_choose_that_history() {
    let (mut run, minority, majority) = recover_evictable_minority();
    let lost_id = run.commit_proposal(minority[0]).unwrap();
    let removal_id = remove_nodes(&mut run, &majority, &minority);
    assert_halt(&mut run, &majority, removal_id);

    run.recover_run(&majority, (2, None), true).unwrap();
    assert!(run.run_until(TIMEOUT, |run| minority.iter().all(|index| is_removed(run, *index))));
    run.commit_proposal(majority[0]).unwrap();
    for index in minority {
        assert_eq!(list_reported_losses(&run.cluster, index)[0], lost_id, "index={index}");
    }
}

#[test]
fn remaining_members_reveal_a_recovery_whose_first_voter_was_removed_later() {
    let (mut run, minority, majority) = recover_evictable_minority();
    let id = remove_nodes(&mut run, &majority, &minority[..1]);
    assert_halt(&mut run, &majority, id);
}

#[test]
fn removal_that_is_signed_before_a_recovery_and_executed_after_it_ends_a_member() {
    let (mut run, minority, majority) = form_run(5, FAST_EVICTION);
    let index = minority[2];
    let removal = run.cluster.run.create_proposal(FounderAction::RemoveIdentity(run.cluster.nodes[index].identity), 2);
    run.recover_run(&majority, (1, None), false).unwrap();
    assert!(run.run_until(TIMEOUT, |run| run.find_ledger(index).unwrap().get_generation_number() == 1));
    run.run_only(&Vec::from_iter(run.list_nodes().into_iter().filter(|it| *it != index)));
    run.run_for(3 * FAST_EVICTION);
    run.cluster.handle_input(majority[0], Input::SubmitProposal(Box::new(removal.clone())));
    assert!(run.run_until(TIMEOUT, |run| run.find_ledger(majority[0]).unwrap().has_executed_proposal(&removal)));
    run.check_meeting();
    assert!(is_removed(&run, index));
}

/// The lost quorum starts `start_count` times, and registers each time, before it meets the run.
fn assert_lost_quorum_follows(start_count: usize) {
    let (mut run, minority, majority) = form_run(5, FAST_EVICTION);
    run.run_only(&majority);
    run.run_for(3 * FAST_EVICTION);
    let id = run.commit_proposal(majority[0]).unwrap();
    run.run_for(Duration::from_secs(2));
    run.run_only(&minority);
    run.recover_run(&minority, (1, None), true).unwrap();
    for _ in 0..start_count {
        run.run_only(&[]);
        run.run_only(&majority);
        assert!(majority.iter().all(|index| run.cluster.get_status(*index).is_registered));
    }
    run.check_meeting();
    for index in majority {
        assert_eq!(run.find_ledger(index).unwrap().get_generation_number(), 1, "index={index}");
        assert_eq!(list_reported_losses(&run.cluster, index), [id], "index={index}");
    }
}

#[test]
fn lost_quorum_that_registers_before_it_meets_the_run_follows_the_signed_loss() {
    assert_lost_quorum_follows(1);
}

#[test]
fn lost_quorum_that_restarts_repeatedly_before_it_meets_the_run_follows_the_signed_loss() {
    assert_lost_quorum_follows(3);
}

/// The expiry does not show that these removals were signed first. An operator's revocation has the same expiry.
#[test]
fn lost_removals_without_an_expiry_do_not_end_the_recovered_history() {
    let (mut run, minority, majority) = form_run(5, FAST_EVICTION);
    run.run_only(&majority);
    run.run_for(3 * FAST_EVICTION);
    for &index in &minority {
        let action = FounderAction::RemoveIdentity(run.cluster.nodes[index].identity);
        let removal = run.cluster.run.create_expiring_proposal(action, u64::MAX, 2);
        run.cluster.handle_input(majority[0], Input::SubmitProposal(Box::new(removal.clone())));
        assert!(run.run_until(TIMEOUT, |run| run.find_ledger(majority[0]).unwrap().has_executed_proposal(&removal)));
    }
    run.run_only(&minority);
    run.recover_run(&minority, (1, None), true).unwrap();
    run.check_meeting();
    assert!(!minority.iter().any(|index| is_removed(&run, *index)));
    assert!(majority.iter().all(|index| run.is_halted(*index)));
    run.commit_proposal(minority[0]).unwrap();
}

#[test]
fn removed_node_lists_its_lost_proposals_at_its_exit() {
    let (mut run, minority, majority) = form_run(5, FAST_EVICTION);
    run.commit_proposal(majority[0]).unwrap();
    run.run_for(Duration::from_secs(2));
    run.run_only(&majority);
    let ids = [(); 3].map(|()| run.commit_proposal(majority[0]).unwrap());
    run.run_only(&minority);
    run.recover_run(&minority, (1, None), true).unwrap();
    remove_nodes(&mut run, &minority, &majority[..1]);
    run.cluster.restart_node(majority[0]);
    assert!(run.run_until(TIMEOUT, |run| is_removed(run, majority[0])));
    assert_eq!(list_reported_losses(&run.cluster, majority[0]), ids);
}

/// The minority's history has no save and no proposal of its own.
#[test]
#[should_panic(expected = "known issue: one node of a rival recovery halts the run")]
fn known_issue_run_continues_after_a_node_of_a_rival_recovery_returns() {
    let (mut run, minority, majority) = recover_evictable_minority();
    run.run_only(&majority);
    run.recover_run(&majority, (1, None), true).unwrap();
    run.train_steps(majority[0], 2).unwrap();
    run.cluster.restart_node(minority[0]);
    run.run_for(Duration::from_secs(20));
    let is_stopped = majority.iter().any(|index| run.is_halted(*index));
    assert!(!is_stopped, "known issue: one node of a rival recovery halts the run");
    run.train_steps(majority[0], 2).unwrap();
}

/// Two survivors sign away a proposal from before their recovery. The clock of one of them is `clock_lag` behind, and those
/// of two of the four lost validators are `clock_lead` ahead.
fn assert_lost_members_follow(clock_lag: Duration, clock_lead: Duration) {
    let (mut run, minority, majority) = form_run(3, NO_EVICTION);
    run.run_for(Duration::from_secs(20));
    run.run_only(&majority);
    majority[2..].iter().for_each(|index| run.cluster.set_unix_time(*index, run.cluster.elapsed + clock_lead));
    run.commit_proposal(majority[0]).unwrap();
    run.run_for(Duration::from_secs(2));
    run.run_only(&minority);
    run.cluster.set_unix_time(minority[1], run.cluster.elapsed - clock_lag);
    run.recover_run(&minority, (1, None), true).unwrap();
    run.check_meeting();
    let is_stopped = run.list_nodes().into_iter().any(|index| run.is_halted(index));
    assert!(!is_stopped, "known issue: a wrong clock dates lost entries after the seal");
    run.train_steps(minority[0], 2).unwrap();
}

#[test]
fn lost_members_follow_a_recovery_of_two_survivors() {
    assert_lost_members_follow(Duration::ZERO, Duration::ZERO);
}

#[test]
#[should_panic(expected = "known issue: a wrong clock dates lost entries after the seal")]
fn known_issue_lost_members_follow_a_recovery_despite_one_slow_clock() {
    assert_lost_members_follow(Duration::from_secs(20), Duration::ZERO);
}

#[test]
#[should_panic(expected = "known issue: a wrong clock dates lost entries after the seal")]
fn known_issue_lost_members_follow_a_recovery_despite_two_fast_clocks() {
    assert_lost_members_follow(Duration::ZERO, Duration::from_secs(7200));
}
