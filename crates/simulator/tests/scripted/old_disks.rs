//! Empty and old disks do not outvote the validators that have kept their data.

use std::time::Duration;

use shapeshift_protocol::Input;
use shapeshift_protocol::io::TICK_INTERVAL;
use shapeshift_protocol::ledger::Command;
use shapeshift_protocol::ledger::admission::{AdmissionCommand, FounderAction};
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::departure_rule::assert_admission;
use super::recovery::{create_paused_cluster, get_generation_number, submit_recovery};
use super::signed_restarts::create_restart;

fn stop_all_nodes(cluster: &mut TestCluster) {
    (0..cluster.nodes.len()).for_each(|index| cluster.stop_node(index));
    cluster.run_round(TICK_INTERVAL);
}

fn assert_nothing_commits(cluster: &mut TestCluster, indices: &[usize], duration: Duration) {
    cluster.run_for(duration);
    // A process's registration is the first command that a quorum commits for it.
    let registered = Vec::from_iter(indices.iter().filter(|index| cluster.get_status(**index).is_registered));
    assert!(registered.is_empty(), "of {indices:?}, {registered:?} have committed their registrations");
}

fn extend_run(cluster: &mut TestCluster, index: usize) {
    let total_steps = cluster.get_status(index).total_steps + 1;
    cluster.execute_action(index, FounderAction::Extend { total_steps });
}

#[test]
fn wiped_former_members_commit_nothing_in_any_number() {
    for wiped_count in 3..=5 {
        let mut cluster = TestCluster::form(create_config(2, 3));
        let (crashed, former) = (0, Vec::from_iter(6 - wiped_count..6));
        cluster.stop_node(crashed);
        for replaced in [crashed].into_iter().chain(former.iter().copied()) {
            let stage_index = cluster.nodes[replaced].stage_index.unwrap();
            while cluster.list_replicas(stage_index).len() < 4 {
                let newcomer = cluster.invite_node(true);
                cluster.wait_until(|cluster| cluster.is_serving(newcomer));
            }
            if replaced != crashed {
                cluster.handle_input(replaced, Input::Leave);
                cluster.wait_for_exit(replaced);
                cluster.wipe_disk(replaced);
            }
            cluster.wait_until(|cluster| !cluster.list_replicas(stage_index).contains(&replaced));
        }
        cluster.wait_for_steps(2);
        let present = Vec::from_iter((0..cluster.nodes.len()).filter(|index| cluster.get_process(*index).is_some()));
        stop_all_nodes(&mut cluster);

        let returned = [&[crashed], &former[..]].concat();
        // The second start finds the old ledger on the wiped disks.
        for _ in 0..2 {
            returned.iter().for_each(|index| cluster.restart_node(*index));
            assert_nothing_commits(&mut cluster, &returned, Duration::from_secs(60));
        }
        let wait_reasons = cluster.get_status(crashed).wait_reasons.concat();
        assert!(wait_reasons.contains("have an empty or old disk"), "{wait_reasons}");
        present.iter().for_each(|index| cluster.restart_node(*index));
        cluster.wait_for_steps(2);
    }
}

/// Returns 3 x 3 stopped nodes, the restored and lagging ones of all stages, and the one replica of each stage that has the
/// last entry. The restored nodes have restarted after their backups, which precede the lag or follow its start.
fn restore_and_lag(is_backup_older: bool) -> (TestCluster, Vec<usize>, [usize; 3]) {
    let mut cluster = create_paused_cluster(3, 3);
    let [intact, restored, lagging] =
        [0, 1, 2].map(|offset| [0, 1, 2].map(|stage| cluster.list_replicas(stage)[offset]));
    lagging.iter().filter(|_| !is_backup_older).for_each(|index| cluster.stop_node(*index));
    let backups = restored.map(|index| cluster.read_disk(index));
    (0..3).for_each(|_| extend_run(&mut cluster, intact[0]));
    for index in restored {
        cluster.restart_node(index);
        cluster.wait_until(|cluster| cluster.is_serving(index));
    }
    cluster.run_for(Duration::from_secs(2));
    lagging.iter().for_each(|index| cluster.stop_node(*index));
    extend_run(&mut cluster, intact[0]);
    stop_all_nodes(&mut cluster);
    restored.into_iter().zip(backups).for_each(|(index, backup)| cluster.edit_disk(index, |disk| *disk = backup));
    (cluster, [restored, lagging].concat(), intact)
}

#[test]
fn restored_and_lagging_nodes_wait_for_a_node_with_the_last_entry() {
    // Only a later ledger shows a node that its disk is old. Otherwise the wait of a bare quorum is limited.
    for (is_backup_older, seconds) in [(true, 300), (false, 25)] {
        let (mut cluster, outdated, intact) = restore_and_lag(is_backup_older);
        let total_steps = cluster.run.genesis.config.training.steps + 4;
        outdated.iter().for_each(|index| cluster.restart_node(*index));
        assert_nothing_commits(&mut cluster, &outdated, Duration::from_secs(seconds));
        intact.iter().for_each(|index| cluster.restart_node(*index));
        cluster.wait_until(|cluster| (0..9).all(|index| cluster.is_serving(index)));
        assert!((0..9).all(|index| cluster.get_status(index).total_steps == total_steps));
    }
}

#[test]
fn bare_quorum_with_intact_disks_resumes_after_its_wait() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let returning = Vec::from_iter((0..3).flat_map(|stage_index| cluster.list_replicas(stage_index)[1..].to_vec()));
    stop_all_nodes(&mut cluster);
    returning.iter().for_each(|index| cluster.restart_node(*index));
    cluster.wait_until(|cluster| cluster.get_status(returning[0]).wait_reasons.concat().contains("only a bare quorum"));
    cluster.wait_for_steps(2);
}

/// A restarted node has no entries to send, so an absent member needs a snapshot.
fn restart_validators(cluster: &mut TestCluster) {
    for index in cluster.list_validators() {
        cluster.restart_node(index);
        cluster.wait_until(|cluster| cluster.is_serving(index));
    }
}

#[test]
fn evicted_minorities_catch_up_from_snapshots() {
    let mut cluster = TestCluster::form(create_config(2, 9));
    cluster.wait_until(|cluster| cluster.ledger.ratifications.get_pending_index().is_none());
    let absent = Vec::from_iter((0..2).flat_map(|stage_index| cluster.list_replicas(stage_index)[5..].to_vec()));
    absent.iter().for_each(|index| cluster.stop_node(*index));
    cluster.wait_until(|cluster| cluster.list_validators().len() == 10);
    restart_validators(&mut cluster);
    absent.iter().for_each(|index| cluster.restart_node(*index));
    let newcomer = cluster.invite_node(true);
    cluster.wait_until(|cluster| absent.iter().chain([&newcomer]).all(|index| cluster.is_serving(*index)));
}

/// Evictions reduce 18 validators to 6, and only the first 8 of the evicted ones return.
#[test]
fn evicted_validators_catch_up_from_a_third_of_the_ratified_committee() {
    let mut cluster = TestCluster::form(create_config(2, 9));
    cluster.wait_until(|cluster| cluster.ledger.ratifications.get_pending_index().is_none());
    let stages = [0, 1].map(|stage_index| cluster.list_replicas(stage_index));
    let [returning, lost] =
        [5..9, 3..5].map(|range| Vec::from_iter(stages.iter().flat_map(|it| it[range.clone()].to_vec())));
    for (absent, validator_count) in [(&returning, 10), (&lost, 6)] {
        absent.iter().for_each(|index| cluster.stop_node(*index));
        cluster.wait_until(|cluster| cluster.list_validators().len() == validator_count);
    }
    restart_validators(&mut cluster);
    returning.iter().for_each(|index| cluster.restart_node(*index));
    let newcomer = cluster.invite_node(true);
    cluster.wait_until(|cluster| returning.iter().chain([&newcomer]).all(|index| cluster.is_serving(*index)));
}

#[test]
fn late_member_and_newcomer_join_a_recovery_whose_named_voter_has_crashed_before_the_first_ratification() {
    let mut cluster = create_paused_cluster(2, 5);
    let (voters, late) = (cluster.list_replicas(0), cluster.list_replicas(1)[4]);
    voters[2..].iter().chain([&late]).for_each(|index| cluster.stop_node(*index));
    cluster.proposal_filter = Some(Box::new(|_, submissions| {
        submissions.retain(|it| !matches!(it.command, Command::Admission(AdmissionCommand::Ratify { .. })))
    }));
    submit_recovery(&mut cluster, &voters[..2]);
    cluster.wait_until(|cluster| cluster.ledger.get_generation_number() == 1);
    cluster.wait_until(|cluster| cluster.ledger.index > cluster.ledger.get_generation().first_index);
    cluster.stop_node(voters[1]);
    cluster.run_for(Duration::from_secs(1));
    assert!(cluster.pass_read_barrier(voters[0]));
    cluster.restart_node(late);
    cluster.wait_until(|cluster| cluster.get_process(late).unwrap().get_ledger().unwrap().get_generation_number() == 1);

    cluster.proposal_filter = None;
    let newcomer = cluster.invite_node(true);
    cluster.wait_until(|it| it.get_member_id(newcomer).is_some_and(|id| it.ledger.ratifications.covers_member(id)));
}

#[test]
#[should_panic(expected = "known issue: backups that no running node exposes fork the ledger after the wait")]
fn known_issue_restored_and_lagging_nodes_wait_without_a_limit() {
    let (mut cluster, outdated, _) = restore_and_lag(false);
    outdated.iter().for_each(|index| cluster.restart_node(*index));
    cluster.run_for(Duration::from_secs(60));
    assert!(
        outdated.iter().all(|index| !cluster.get_status(*index).is_registered),
        "known issue: backups that no running node exposes fork the ledger after the wait"
    );
}

#[test]
fn wiped_first_voters_with_an_old_ledger_do_not_recover_a_forming_run() {
    let mut cluster = TestCluster::start(create_config(2, 3));
    let volunteer = cluster.invite_node(true);
    cluster.wait_until(|cluster| cluster.get_status(volunteer).is_registered);
    cluster.run_for(Duration::from_secs(2));
    cluster.stop_node(volunteer);
    extend_run(&mut cluster, 2);
    let total_steps = cluster.get_status(2).total_steps;
    stop_all_nodes(&mut cluster);
    [0, 1].into_iter().for_each(|index| cluster.wipe_disk(index));
    [0, 1, volunteer].into_iter().for_each(|index| cluster.restart_node(index));
    cluster.wait_until(|cluster| (0..2).all(|index| cluster.get_status(index).ledger_index > 0));

    submit_recovery(&mut cluster, &[0, 1]);
    cluster.wait_until(|it| it.ledger.get_generation_number() > 0 || it.get_status(0).recovery_refusal.is_some());
    assert_eq!(cluster.ledger.get_generation_number(), 0);
    let reason = cluster.get_status(0).recovery_refusal.unwrap().reason;
    assert!(reason.contains("intact disks"), "{reason}");
    cluster.restart_node(2);
    cluster.wait_until(|cluster| (0..3).all(|index| cluster.get_status(index).is_registered));
    assert!((0..3).all(|index| cluster.get_status(index).total_steps == total_steps));
}

#[test]
fn forming_run_accepts_a_loss_with_or_without_an_empty_stage() {
    for volunteer_count in [0, 1] {
        let mut cluster = TestCluster::start(create_config(2, 3));
        cluster.wait_until(|cluster| (0..3).all(|index| cluster.is_serving(index)));
        (0..volunteer_count).for_each(|_| assert_admission(&mut cluster));
        assert_eq!(cluster.list_replicas(1).len(), volunteer_count);
        (1..3).for_each(|index| cluster.stop_node(index));
        let proposal = cluster.run.create_proposal(create_restart(&cluster, (1, &[0]), None, true), 2);
        cluster.handle_input(0, Input::SubmitProposal(Box::new(proposal)));
        cluster.wait_until(|it| it.get_status(0).recovery_refusal.is_some() || get_generation_number(it, 0) == 1);
        assert_eq!(cluster.get_status(0).recovery_refusal, None, "volunteer_count={volunteer_count}");
    }
}

/// The simulator has no file beside the keys, as after the restore of whole machines.
#[test]
#[should_panic(expected = "have committed their registrations")]
fn known_issue_first_voters_with_images_from_the_formation_commit_nothing_alone() {
    let mut cluster = TestCluster::start(create_config(2, 4));
    cluster.wait_until(|cluster| (0..3).all(|index| cluster.is_serving(index)));
    let backups = [0, 1, 2].map(|index| cluster.read_disk(index));
    cluster.complete_formation();
    cluster.wait_for_steps(3);
    assert_eq!(cluster.ledger.get_committee().get_fault_tolerance(), 3);
    stop_all_nodes(&mut cluster);
    for (index, backup) in backups.into_iter().enumerate() {
        cluster.edit_disk(index, |contents| *contents = backup);
        cluster.restart_node(index);
    }
    assert_nothing_commits(&mut cluster, &[0, 1, 2], Duration::from_secs(10));
}

#[test]
fn first_voters_with_backups_from_the_formation_give_up_no_trained_step() {
    let mut cluster = TestCluster::start(create_config(3, 3));
    cluster.wait_until(|cluster| (0..3).all(|index| cluster.is_serving(index)));
    let backups = [0, 1].map(|index| cluster.read_disk(index));
    cluster.complete_formation();
    cluster.wait_for_steps(3);
    stop_all_nodes(&mut cluster);
    for (index, backup) in backups.into_iter().enumerate() {
        cluster.edit_disk(index, |contents| *contents = backup);
        cluster.restart_node(index);
    }
    cluster.is_generation_pinned = false;
    submit_recovery(&mut cluster, &[0, 1]);
    cluster.wait_until(|it| it.get_status(0).recovery_refusal.is_some() || get_generation_number(it, 0) == 1);
    assert_eq!(get_generation_number(&cluster, 0), 0);

    let proposal = cluster.run.create_proposal(create_restart(&cluster, (1, &[0, 1]), None, true), 2);
    cluster.handle_input(0, Input::SubmitProposal(Box::new(proposal)));
    cluster.wait_until(|cluster| get_generation_number(cluster, 0) == 1);
    cluster.restart_node(2);
    cluster.wait_until(|it| it.get_status(2).activity.contains("forked") || get_generation_number(it, 2) == 1);
    assert!(cluster.get_status(2).saved_step > 0);
}
