//! A recovery that is refused although it would lose no weights, and a control without the trigger.

use shapeshift_protocol::Input;
use shapeshift_simulator::scripted::{TestCluster, create_config};

use crate::departure_rule::assert_admission;
use crate::recovery::get_generation_number;
use crate::signed_restarts::create_restart;

/// Recovers a forming run of two stages with `--accept-loss`, after it has admitted `volunteer_count` volunteers.
fn assert_forming_run_recovers(volunteer_count: usize) {
    let mut cluster = TestCluster::start(create_config(2, 3));
    cluster.wait_until(|cluster| (0..3).all(|index| cluster.is_serving(index)));
    (0..volunteer_count).for_each(|_| assert_admission(&mut cluster));
    assert_eq!(cluster.list_replicas(1).len(), volunteer_count);
    (1..3).for_each(|index| cluster.stop_node(index));
    let action = create_restart(&cluster, (1, &[0]), None, true);
    let proposal = cluster.run.create_proposal(action, 2);
    cluster.handle_input(0, Input::SubmitProposal(Box::new(proposal)));
    cluster.wait_until(|it| it.get_status(0).recovery_refusal.is_some() || get_generation_number(it, 0) == 1);
    assert_eq!(
        cluster.get_status(0).recovery_refusal,
        None,
        "known issue: a stage without members prevents a recovery"
    );
}

#[test]
fn forming_run_with_a_member_in_every_stage_accepts_a_loss() {
    assert_forming_run_recovers(1);
}

#[test]
#[should_panic(expected = "known issue: a stage without members prevents a recovery")]
fn known_issue_forming_run_with_an_empty_stage_accepts_a_loss() {
    assert_forming_run_recovers(0);
}
