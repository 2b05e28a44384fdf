//! A revocation that a recovery has lost takes effect again, and spares the account's later keys.

use std::time::Duration;

use shapeshift_protocol::Input;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::metering::{AccountUpdate, KeyHash};

use crate::known_issues::{create_account_action, create_revocation, has_valid_key, seal_update};
use crate::recovery::{create_paused_cluster, get_generation_number};
use crate::signed_restarts::{RECOVERY_VOTER, create_restart, is_halted, isolate_minority};

/// A minority recovers with `--accept-loss`, and the majority then returns. With `is_lost`, only the majority had the
/// revocation.
fn assert_key_stays_revoked(is_lost: bool) {
    let mut cluster = create_paused_cluster(2, 3);
    cluster.execute_action(0, create_account_action(&cluster.run, "alice", 100));
    if !is_lost {
        cluster.execute_action(0, create_revocation(&cluster.run, "alice"));
    }
    let replica = isolate_minority(&mut cluster);
    cluster.execute_action(0, create_revocation(&cluster.run, "alice"));
    assert!(!has_valid_key(&cluster.ledger, "alice"));
    cluster.run_for(Duration::from_secs(2));
    let majority = Vec::from_iter((0..6).filter(|index| ![RECOVERY_VOTER, replica].contains(index)));
    majority.iter().for_each(|index| cluster.stop_node(*index));
    cluster.is_generation_pinned = false;
    cluster.execute_action(RECOVERY_VOTER, create_restart(&cluster, (1, &[RECOVERY_VOTER]), None, true));
    let new_key = Some(KeyHash::from_api_key("later"));
    let update = AccountUpdate { member: "alice".to_owned(), new_key, ..AccountUpdate::default() };
    cluster.execute_action(RECOVERY_VOTER, seal_update(&cluster.run, update));

    cluster.partition.clear();
    majority.iter().for_each(|index| cluster.restart_node(*index));
    cluster
        .wait_until(|it| majority.iter().all(|index| get_generation_number(it, *index) == 1 && it.is_serving(*index)));
    cluster.run_for(Duration::from_secs(20));
    assert!(cluster.pass_read_barrier(0));
    assert!(!has_valid_key(&cluster.ledger, "alice"));
    assert!(has_valid_key(&cluster.ledger, "later"));
}

#[test]
fn accepted_loss_keeps_a_revocation_that_the_survivors_have() {
    assert_key_stays_revoked(false);
}

#[test]
fn lost_revocation_takes_effect_once_a_node_that_has_it_returns() {
    assert_key_stays_revoked(true);
}

#[test]
#[should_panic(expected = "known issue: a halted member repeats no lost revocation")]
fn known_issue_halted_member_repeats_its_lost_revocation() {
    let mut cluster = create_paused_cluster(2, 3);
    cluster.execute_action(0, create_account_action(&cluster.run, "alice", 100));
    let replica = isolate_minority(&mut cluster);
    cluster.execute_action(0, create_revocation(&cluster.run, "alice"));
    let action = create_restart(&cluster, (1, &[RECOVERY_VOTER]), None, true);
    let restart = cluster.run.create_proposal(action, 2);
    cluster.handle_input(RECOVERY_VOTER, Input::SubmitProposal(Box::new(restart)));
    cluster.wait_until(|cluster| get_generation_number(cluster, replica) == 1);
    // The accepted loss does not cover a proposal after the seal.
    cluster.run_for(Duration::from_secs(2));
    cluster.execute_action(0, FounderAction::Extend { total_steps: 20_000 });
    cluster.run_for(Duration::from_secs(2));
    cluster.partition.clear();
    cluster.wait_until(|cluster| is_halted(cluster, 0));
    cluster.is_generation_pinned = false;
    cluster.wait_until(|cluster| cluster.is_serving(RECOVERY_VOTER));
    cluster.run_for(Duration::from_secs(20));
    assert!(cluster.pass_read_barrier(RECOVERY_VOTER) && cluster.ledger.get_generation_number() == 1);
    assert!(!has_valid_key(&cluster.ledger, "alice"), "known issue: a halted member repeats no lost revocation");
}
