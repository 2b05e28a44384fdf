//! A validator's stored votes keep every committed entry, across restarts and recoveries.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use shapeshift_bft::{self as bft, VoteKind};
use shapeshift_protocol::feed::{LEDGER_LOG_NAME, VOTE_LOG_NAME};
use shapeshift_protocol::io::TICK_INTERVAL;
use shapeshift_protocol::ledger::Command;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::message::{ControlMessage, RecoveryMessage};
use shapeshift_protocol::validator::decode_entry;
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::recovery::{create_paused_cluster, holds_saved_version, recover_accepting_loss, submit_recovery};

const EXTENDED_STEP_COUNT: u64 = 20_000;

pub fn is_extended(cluster: &TestCluster, index: usize) -> bool {
    cluster.get_status(index).total_steps == EXTENDED_STEP_COUNT
}

/// Commits an extension on `committers` alone, and stops them. The other validators have only precommitted it.
pub fn commit_on_stopped_validators(cluster: &mut TestCluster, committers: &[usize]) {
    let (informed, mut entry_digests) = (committers.to_vec(), BTreeSet::new());
    cluster.interceptor = Box::new(move |_, recipient, message| match message {
        Message::Consensus(bft::Message::Proposal(proposal)) if !proposal.block.commands.is_empty() => {
            entry_digests.insert(proposal.block.header.compute_digest());
            true
        }
        Message::Consensus(bft::Message::Votes(set)) if set.subject.kind == VoteKind::Precommit => {
            informed.contains(&recipient) || set.subject.block_digest.is_none_or(|it| !entry_digests.contains(&it))
        }
        _ => informed.contains(&recipient) || !matches!(message, Message::Feed(_)),
    });
    let proposal = cluster.run.create_proposal(FounderAction::Extend { total_steps: EXTENDED_STEP_COUNT }, 2);
    cluster.handle_input(cluster.leader.unwrap(), Input::SubmitProposal(Box::new(proposal)));
    cluster.wait_until(|cluster| committers.iter().all(|index| is_extended(cluster, *index)));
    committers.iter().for_each(|index| cluster.stop_node(*index));
    cluster.run_round(TICK_INTERVAL);
    cluster.interceptor = Box::new(|_, _, _| true);
    assert!((0..6).all(|index| committers.contains(&index) || !is_extended(cluster, index)));
}

#[test]
fn restarted_validators_commit_the_entry_that_only_a_stopped_one_has_reported() {
    for keeps_votes in [true, false] {
        let mut cluster = create_paused_cluster(2, 3);
        let coordinator = cluster.leader.unwrap();
        commit_on_stopped_validators(&mut cluster, &[coordinator]);
        let others = Vec::from_iter((0..6).filter(|index| *index != coordinator));
        others.iter().for_each(|index| cluster.stop_node(*index));
        cluster.is_consensus_stopped = true;
        cluster.run_round(TICK_INTERVAL);
        cluster.is_consensus_stopped = false;
        for index in &others {
            cluster.edit_disk(*index, |disk| disk.logs.retain(|name, _| keeps_votes || name != VOTE_LOG_NAME));
            cluster.restart_node(*index);
        }
        cluster.wait_until(|cluster| others.iter().all(|index| cluster.get_status(*index).is_registered));
        assert_eq!(is_extended(&cluster, others[0]), keeps_votes);
    }
}

#[test]
fn one_old_disk_does_not_fork_a_forming_run() {
    let mut cluster = TestCluster::start(create_config(2, 3));
    cluster.wait_until(|cluster| (0..3).all(|index| cluster.is_serving(index)));
    let committer = cluster.leader.unwrap();
    let [restored, absent] = [1, 2].map(|offset| (committer + offset) % 3);
    let propose_steps = |cluster: &mut TestCluster, index, total_steps| {
        let proposal = cluster.run.create_proposal(FounderAction::Extend { total_steps }, 2);
        cluster.handle_input(index, Input::SubmitProposal(Box::new(proposal)));
        cluster.run_for(Duration::from_secs(20));
        cluster.get_status(index).total_steps == total_steps
    };
    cluster.stop_node(absent);
    let old_disk = cluster.read_disk(restored);
    let is_first_committed = propose_steps(&mut cluster, committer, EXTENDED_STEP_COUNT + 1);

    [committer, restored].into_iter().for_each(|index| cluster.stop_node(index));
    cluster.edit_disk(restored, |disk| *disk = old_disk);
    [restored, absent].into_iter().for_each(|index| cluster.restart_node(index));
    // After the first extension, the ledger refuses this smaller one.
    let is_second_committed = propose_steps(&mut cluster, absent, EXTENDED_STEP_COUNT);
    assert!(!(is_first_committed && is_second_committed), "both sides have committed an entry");

    cluster.restart_node(committer);
    cluster.complete_formation();
    cluster.wait_for_steps(2);
}

#[test]
fn forming_run_recovers_from_two_of_three_first_voters_only_with_an_accepted_loss() {
    let mut cluster = TestCluster::start(create_config(2, 3));
    cluster.wait_until(|cluster| (0..3).all(|index| cluster.is_serving(index)));
    cluster.execute_action(0, FounderAction::Extend { total_steps: EXTENDED_STEP_COUNT });
    cluster.stop_node(2);
    submit_recovery(&mut cluster, &[0, 1]);
    assert!(super::recovery::wait_for_refusal(&mut cluster, 0).contains("cannot rule out a loss"));
    cluster.execute_action(0, super::signed_restarts::create_restart(&cluster, (1, &[0, 1]), None, true));
    cluster.invite_node(true);
    cluster.complete_formation();
    assert!(is_extended(&cluster, 0) && is_extended(&cluster, 1));
}

#[test]
fn recovery_without_a_loss_includes_the_entry_that_only_silent_validators_have_committed() {
    let mut cluster = create_paused_cluster(2, 3);
    let committers = [0, 1];
    commit_on_stopped_validators(&mut cluster, &committers);
    // The others are a quorum, and would commit the entry themselves.
    cluster.is_consensus_stopped = true;
    submit_recovery(&mut cluster, &[2]);
    cluster.wait_until(|cluster| cluster.ledger.get_generation_number() == 1);
    cluster.is_consensus_stopped = false;
    assert!(is_extended(&cluster, 2));
    committers.iter().for_each(|index| cluster.restart_node(*index));
    cluster.wait_until(|cluster| (0..6).all(|index| cluster.is_serving(index)));
    assert!(committers.iter().all(|index| !cluster.read_disk(*index).logs.contains_key("superseded-ledger.log")));
}

#[test]
fn validator_applies_no_entry_before_its_own_precommit_is_synced() {
    let mut cluster = create_paused_cluster(2, 3);
    let [slow, stopped] = [0, 1].map(|index| cluster.list_replicas(1)[index]);
    let follower = cluster.list_voters().into_iter().find(|index| Some(*index) != cluster.leader).unwrap();
    // Every certificate now needs the slow validator.
    [stopped, follower].into_iter().for_each(|index| cluster.stop_node(index));
    cluster.set_write_duration(slow, Duration::from_millis(400));
    let precommit_count = Rc::new(Cell::new(0));
    let counter = precommit_count.clone();
    cluster.interceptor = Box::new(move |sender, _, message| {
        let is_precommit =
            matches!(message, Message::Consensus(bft::Message::Votes(it)) if it.subject.kind == VoteKind::Precommit);
        counter.set(counter.get() + usize::from(sender == slow && is_precommit));
        true
    });
    for total_steps in EXTENDED_STEP_COUNT..EXTENDED_STEP_COUNT + 10 {
        let proposal = cluster.run.create_proposal(FounderAction::Extend { total_steps }, 2);
        while cluster.get_status(slow).total_steps != total_steps {
            cluster.handle_input(slow, Input::SubmitProposal(Box::new(proposal.clone())));
            precommit_count.set(0);
            cluster.run_round(TICK_INTERVAL);
        }
        cluster.run_round(TICK_INTERVAL);
        assert!(precommit_count.get() > 0, "the entry with total_steps={total_steps} preceded the precommit");
    }
}

#[test]
fn validator_whose_ledger_is_older_than_its_votes_waits_for_that_ledger() {
    let mut cluster = create_paused_cluster(2, 3);
    let index = cluster.list_replicas(1)[0];
    let old_records = cluster.read_disk(index).logs[LEDGER_LOG_NAME].clone();
    cluster.execute_action(0, FounderAction::Extend { total_steps: EXTENDED_STEP_COUNT });
    cluster.run_for(Duration::from_secs(2));
    // A start replaces both logs.
    cluster.restart_node(index);
    cluster.wait_until(|cluster| cluster.is_serving(index));
    cluster.stop_node(index);
    cluster.edit_disk(index, |disk| drop(disk.logs.insert(LEDGER_LOG_NAME.to_owned(), old_records)));
    cluster.run_round(TICK_INTERVAL);
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        assert!(sender != index || !matches!(message, Message::Consensus(_)), "{message:?}");
        recipient != index || matches!(message, Message::Consensus(_))
    });
    cluster.restart_node(index);
    cluster.run_for(Duration::from_secs(5));
    assert!(cluster.get_status(index).wait_reasons.concat().contains("waits for a peer to restore that ledger"));

    cluster.interceptor = Box::new(|_, _, _| true);
    [cluster.list_replicas(1)[1], 2].into_iter().for_each(|other| cluster.stop_node(other));
    assert!(cluster.pass_read_barrier(index) && is_extended(&cluster, index));
}

#[test]
fn vote_log_of_an_idle_run_is_bounded() {
    let mut cluster = create_paused_cluster(2, 3);
    let byte_counts = Vec::from_iter((0..40).map(|_| {
        cluster.run_for(Duration::from_secs(15));
        cluster.read_disk(0).logs[VOTE_LOG_NAME].iter().map(|record| record.len()).sum::<usize>()
    }));
    assert!(!byte_counts.is_sorted() && byte_counts.iter().all(|count| *count < 2 << 20), "{byte_counts:?}");
}

#[test]
fn recovery_that_accepts_a_loss_drops_a_locked_save_whose_holders_are_lost() {
    const SURVIVOR: usize = 2;
    let mut cluster = create_paused_cluster(2, 3);
    let parent_position = cluster.ledger.get_saved_position();
    let [is_locked, is_reported] = [(); 2].map(|()| Rc::new(Cell::new(false)));
    let (ledger, mut save_digests) = (cluster.ledger.clone(), BTreeSet::new());
    let (lock_flag, report_flag) = (is_locked.clone(), is_reported.clone());
    // `SURVIVOR` votes but computes no step, and no precommit of a save arrives.
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        match message {
            Message::Control(ControlMessage::Heartbeat(heartbeat)) if !lock_flag.get() => {
                heartbeat.report.health.is_current &= sender != SURVIVOR
            }
            Message::Step(_) | Message::Transfer(_) => return lock_flag.get() || recipient != SURVIVOR,
            Message::Consensus(bft::Message::Proposal(proposal)) if !lock_flag.get() => {
                let commands = decode_entry(&proposal.block.commands).map(|it| ledger.decode_entry(&it.bytes).unwrap());
                if commands.iter().flatten().any(|command| matches!(command, Command::Save(_))) {
                    save_digests.insert(proposal.block.header.compute_digest());
                }
            }
            Message::Consensus(bft::Message::Votes(set))
                if set.subject.kind == VoteKind::Precommit
                    && set.subject.block_digest.is_some_and(|digest| save_digests.contains(&digest)) =>
            {
                lock_flag.set(lock_flag.get() || sender == SURVIVOR);
                return false;
            }
            Message::Recovery(RecoveryMessage::Report(report)) if report.locked_entry.is_some() => {
                report_flag.set(true)
            }
            _ => {}
        }
        true
    });
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_until(|_| is_locked.get());
    [0, 1].into_iter().for_each(|index| cluster.stop_node(index));

    recover_accepting_loss(&mut cluster, SURVIVOR);
    assert!(is_reported.get());
    assert_eq!(cluster.ledger.get_saved_position(), parent_position);
    assert!(holds_saved_version(&cluster, SURVIVOR));
    cluster.invite_node(true);
    cluster.wait_for_steps(2);
}

/// Returns a run whose later stages have just joined the committee, and `absent_count` stopped first voters that have only
/// precommitted that entry. The other nodes have restarted since, so they can supply only a snapshot.
fn enlarge_committee_without_voters(absent_count: usize) -> (TestCluster, Vec<usize>) {
    let mut cluster = TestCluster::start(create_config(2, 3));
    cluster.wait_until(|cluster| cluster.leader.is_some());
    let absent = Vec::from_iter((0..3).filter(|index| Some(*index) != cluster.leader).take(absent_count));
    let (uninformed, mut block_digest) = (absent.clone(), None);
    cluster.interceptor = Box::new(move |_, recipient, message| {
        let is_needed = match message {
            Message::Consensus(bft::Message::Proposal(proposal)) => {
                let header = &proposal.block.header;
                let is_enlarged = header.next_committee.as_ref().is_some_and(|it| it.get_validators().len() > 3);
                block_digest = block_digest.or(is_enlarged.then(|| header.compute_digest()));
                is_enlarged
            }
            Message::Consensus(bft::Message::Votes(set)) => {
                set.subject.kind == VoteKind::Prevote || set.subject.block_digest != block_digest
            }
            _ => false,
        };
        is_needed || block_digest.is_none() || !uninformed.contains(&recipient)
    });
    (0..3).for_each(|_| _ = cluster.invite_node(true));
    cluster.wait_until(|cluster| cluster.list_validators().len() == 6);
    absent.iter().for_each(|index| cluster.stop_node(*index));
    let others = Vec::from_iter((0..6).filter(|index| !absent.contains(index)));
    assert!(cluster.pass_read_barrier(others[0]));
    others.iter().for_each(|index| cluster.restart_node(*index));
    // A bare quorum first waits for the absent validators.
    cluster.wait_until(|cluster| cluster.get_status(others[0]).is_registered);
    assert!(cluster.pass_read_barrier(others[0]));
    cluster.interceptor = Box::new(|_, _, _| true);
    (cluster, absent)
}

#[test]
fn voters_that_have_only_precommitted_a_larger_committee_accept_its_snapshot() {
    let (mut cluster, absent) = enlarge_committee_without_voters(2);
    absent.iter().for_each(|index| cluster.restart_node(*index));
    cluster.wait_for_steps(2);
}

#[test]
fn wiped_first_voter_accepts_a_snapshot_that_the_other_two_have_signed() {
    let (mut cluster, absent) = enlarge_committee_without_voters(1);
    cluster.wipe_disk(absent[0]);
    cluster.restart_node(absent[0]);
    cluster.wait_until(|cluster| cluster.is_serving(absent[0]));
    cluster.wait_for_steps(2);
}

#[test]
fn validator_notices_a_backup_from_many_steps_or_epochs_ago() {
    for (is_paused, has_recovery) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut config = create_config(2, 3);
        config.rotation.interval = Duration::from_secs(if is_paused { 30 } else { 3600 });
        let mut cluster = TestCluster::form(config);
        if is_paused {
            cluster.execute_action(0, FounderAction::Pause);
        }
        cluster.run_for(Duration::from_secs(2));
        let restored = cluster.list_replicas(1)[2];
        let (backup, backup_step) = (cluster.read_disk(restored), cluster.ledger.get_saved_step());
        if has_recovery {
            let voters = cluster.list_replicas(0);
            submit_recovery(&mut cluster, &voters);
            cluster.wait_until(|cluster| cluster.ledger.get_generation_number() == 1 && cluster.is_serving(restored));
        }
        // No endorsement has its votes, which would also expose the backup.
        cluster.interceptor =
            Box::new(move |sender, _, message| sender != restored || !matches!(message, Message::Consensus(_)));
        cluster.run_for(Duration::from_secs(240));
        assert_eq!(cluster.ledger.get_saved_step() > backup_step + 100, !is_paused);
        cluster.stop_node(restored);
        cluster.edit_disk(restored, |disk| *disk = backup);
        cluster.restart_node(restored);
        cluster.wait_until(|cluster| cluster.read_disk(restored).logs.contains_key("lost-votes.log"));
    }
}

/// The ledger's log advances in its reserve, and the next process could then not recognize the backup.
#[test]
fn restored_validator_with_a_full_disk_remembers_its_lost_votes() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    cluster.reserve_log_space();
    cluster.wait_for_steps(2);
    let restored = cluster.list_replicas(1)[2];
    let backup = cluster.read_disk(restored);
    cluster.wait_for_steps(110);
    cluster.stop_node(restored);
    cluster.edit_disk(restored, |disk| *disk = backup);
    cluster.restart_node(restored);
    cluster.get_file_system(restored).set_capacity(Some(0));
    let has_marker = |cluster: &TestCluster| cluster.read_disk(restored).logs.contains_key("lost-votes.log");
    cluster.wait_until(has_marker);
    cluster.wait_until(|cluster| !has_marker(cluster));
}
