//! No node replaces a history without proof, and histories that reach each other notice it.
//!
//! `HistoryRun` checks every replacement and every halt, in addition to the assertions here.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use shapeshift_bft::{self as bft, VoteKind};
use shapeshift_protocol::io::ExitReason;
use shapeshift_protocol::ledger::Command;
use shapeshift_protocol::ledger::admission::{AdmissionCommand, FounderAction, InvitationError};
use shapeshift_protocol::ledger::recovery::LedgerSummary;
use shapeshift_protocol::message::{AdmissionMessage, FeedMessage};
use shapeshift_protocol::validator::Formation;
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::rival_histories::{HistoryRun, ProposalId, list_reported_losses, simulate_rival_histories};
use shapeshift_simulator::scripted::create_config;

use super::forks::admit_newcomers;
use super::recovery::carries_ledger;

pub(super) const NO_EVICTION: Duration = Duration::from_secs(3600);
pub(super) const FAST_EVICTION: Duration = Duration::from_secs(4);
pub(super) const TIMEOUT: Duration = Duration::from_secs(40);

/// Returns a paused run of two stages, a minority of each stage, and the other members.
pub(super) fn form_run(replica_count: usize, eviction_timeout: Duration) -> (HistoryRun, Vec<usize>, Vec<usize>) {
    let mut config = create_config(2, replica_count);
    config.membership.eviction_timeout = eviction_timeout;
    let run = HistoryRun::form(config);
    let (minority, majority) = run.split_stages(replica_count / 2);
    (run, minority, majority)
}

/// Returns a run in which only the minority runs, as generation 1 with an accepted loss.
fn recover_minority(replica_count: usize) -> (HistoryRun, Vec<usize>, Vec<usize>) {
    let (mut run, minority, majority) = form_run(replica_count, NO_EVICTION);
    run.run_only(&minority);
    run.recover_run(&minority, (1, None), true).unwrap();
    (run, minority, majority)
}

/// Lets all nodes meet, and asserts that `indices` halt with the proposal `id`.
pub(super) fn assert_halt(run: &mut HistoryRun, indices: &[usize], id: ProposalId) {
    run.check_meeting();
    for index in indices {
        assert!(run.is_halted(*index) && run.find_ledger(*index).unwrap().has_executed_id(id), "index={index}");
    }
}

#[test]
fn seeds_with_rival_histories_lose_nothing_without_a_signature() {
    let (totals, failed_seeds) = simulate_rival_histories(0..12);
    assert!(failed_seeds.is_empty(), "{failed_seeds:?}");
    assert!(totals.halt_count > 0 && totals.replacement_count > 0 && totals.resolution_count > 0, "{totals:?}");
}

#[test]
#[should_panic(expected = "known issue: a node halts without a conflict")]
fn known_issue_node_of_seed_4003533_halts_only_for_a_conflict() {
    let (_, failed_seeds) = simulate_rival_histories(4_003_533..4_003_534);
    assert!(failed_seeds.is_empty(), "known issue: a node halts without a conflict");
}

#[test]
fn directory_of_an_abandoned_recovery_replaces_no_later_work() {
    let (mut run, ..) = form_run(3, NO_EVICTION);
    let (nodes, restored) = (run.list_nodes(), [0, 1, 2, 3, 4]);
    let backup = run.create_backup(&restored);
    run.recover_run(&nodes, (1, None), false).unwrap();
    run.train_steps(0, 3).unwrap();
    run.restore_backup(backup);
    run.run_only(&restored);
    let id = run.commit_proposal(0).unwrap();
    assert_halt(&mut run, &restored, id);

    run.recover_run(&restored, (2, None), true).unwrap();
    assert!(run.run_until(TIMEOUT, |run| run.find_ledger(5).unwrap().has_executed_id(id)));
}

#[test]
fn recovery_that_skips_a_generation_needs_an_accepted_loss() {
    let (mut run, minority, majority) = recover_minority(3);
    run.commit_proposal(minority[0]).unwrap();
    run.run_only(&majority);
    let reason = run.recover_run(&majority, (2, None), false).unwrap_err();
    assert!(reason.contains("skips generation 1"), "{reason}");
}

#[test]
fn two_plain_recoveries_do_not_replace_an_offline_generation() {
    let (mut run, minority, majority) = recover_minority(3);
    let id = run.commit_proposal(minority[0]).unwrap();
    assert!(run.run_until(TIMEOUT, |run| run.find_ledger(minority[1]).unwrap().has_executed_id(id)));
    run.run_only(&majority);
    (1..=2).for_each(|generation| run.recover_run(&majority, (generation, None), false).unwrap());
    assert_halt(&mut run, &minority, id);
}

#[test]
fn nodes_that_know_of_a_fork_refuse_a_plain_recovery() {
    for has_rival_restart in [false, true] {
        let (mut run, minority, majority) =
            if has_rival_restart { recover_minority(3) } else { form_run(3, NO_EVICTION) };
        let backup = run.create_backup(&majority);
        let id = run.commit_proposal(minority[0]).unwrap();
        assert!(run.run_until(TIMEOUT, |run| run.find_ledger(minority[1]).unwrap().has_executed_id(id)));
        run.restore_backup(backup);
        run.run_only(&majority);
        run.commit_proposal(majority[0]).unwrap();
        if has_rival_restart {
            run.recover_run(&majority, (1, None), false).unwrap();
        }
        assert_halt(&mut run, &minority, id);
        run.run_only(&majority);
        let reason = run.recover_run(&majority, (1 + u64::from(has_rival_restart), None), false).unwrap_err();
        assert!(reason.contains("another history"), "{reason}");
    }
}

#[test]
fn history_that_has_removed_the_first_voter_of_a_recovery_halts() {
    let (mut run, minority, majority) = form_run(5, FAST_EVICTION);
    run.run_only(&majority);
    let removal = FounderAction::RemoveIdentity(run.cluster.nodes[minority[0]].identity);
    let id = run.execute_action(majority[0], removal).unwrap();
    run.run_only(&minority);
    run.recover_run(&minority, (1, None), true).unwrap();
    assert_halt(&mut run, &majority, id);

    run.recover_run(&majority, (2, None), true).unwrap();
    assert!(run.run_until(TIMEOUT, |run| run.find_ledger(minority[1]).unwrap().has_executed_id(id)));
}

#[test]
fn recovery_continues_the_named_history_after_the_other_has_outgrown_its_lineage() {
    let (mut run, minority, majority) = recover_minority(3);
    assert!(run.change_coordinators(&minority));
    run.run_only(&majority);
    let id = run.commit_proposal(majority[0]).unwrap();
    assert_halt(&mut run, &majority, id);
    for index in [majority[0], minority[0]] {
        assert_eq!(run.query_ledgers(index).unwrap().histories.len(), 2, "index={index}");
    }
    let named = LedgerSummary::from_ledger(run.find_ledger(majority[0]).unwrap()).id;
    run.recover_run(&majority, (2, Some(named)), true).unwrap();
    assert!(run.run_until(TIMEOUT, |run| (0..6).all(|index| run.find_ledger(index).unwrap().has_executed_id(id))));
}

#[test]
fn member_that_precedes_the_lineage_is_an_ancestor() {
    for has_recovery in [false, true] {
        let (mut run, minority, majority) = form_run(3, NO_EVICTION);
        run.run_only(&majority);
        assert!(run.change_coordinators(&majority));
        let id = run.commit_proposal(majority[0]).unwrap();
        if has_recovery {
            run.cluster.interceptor =
                Box::new(|_, _, message| !carries_ledger(message) || matches!(message, Message::Recovery(_)));
            run.run_only(&run.list_nodes());
            for index in [majority[0], minority[0]] {
                assert_eq!(run.query_ledgers(index).unwrap().histories.len(), 1, "index={index}");
            }
            run.recover_run(&minority, (1, None), false).unwrap();
            run.cluster.interceptor = Box::new(|_, _, _| true);
        }
        run.check_meeting();
        assert!((0..6).all(|index| !run.is_halted(index) && run.find_ledger(index).unwrap().has_executed_id(id)));
    }
}

#[test]
fn fork_of_one_generation_is_recognized_beyond_the_lineage() {
    let (mut run, minority, majority) = form_run(3, NO_EVICTION);
    let backup = run.create_backup(&majority);
    let id = run.commit_proposal(minority[0]).unwrap();
    run.run_for(Duration::from_secs(2));
    run.restore_backup(backup);
    run.run_only(&majority);
    assert!(run.change_coordinators(&majority));
    assert_halt(&mut run, &minority, id);
}

#[test]
fn snapshot_of_a_rival_restart_does_not_replace_a_ledger_beyond_its_lineage() {
    let (mut run, minority, majority) = recover_minority(3);
    let id = run.commit_proposal(minority[0]).unwrap();
    run.run_only(&majority);
    run.recover_run(&majority, (1, None), false).unwrap();
    assert!(run.change_coordinators(&majority));
    (run.cluster.ledger, run.cluster.run.generation_number) = (run.find_ledger(majority[0]).unwrap().clone(), 0);
    let newcomer = run.cluster.invite_node(true);
    assert!(run.run_until(TIMEOUT, |run| run.find_ledger(newcomer).is_some()));
    run.run_for(Duration::from_secs(5));
    let snapshot = run.cluster.create_snapshot(run.find_ledger(majority[0]).unwrap());
    run.run_only(&minority);
    let (peer, message) = (run.cluster.nodes[majority[0]].identity, Message::Feed(FeedMessage::Snapshot(snapshot)));
    run.cluster.handle_input(minority[0], Input::Message { peer, message });
    assert!(run.is_halted(minority[0]) && run.find_ledger(minority[0]).unwrap().has_executed_id(id));
}

/// Returns a run whose minority runs, and can obtain no ledger from the majority, which has the returned proposal.
fn withhold_ledger_from_minority() -> (HistoryRun, Vec<usize>, Vec<usize>, ProposalId) {
    let (mut run, minority, majority) = form_run(3, NO_EVICTION);
    run.run_only(&majority);
    let id = run.commit_proposal(majority[0]).unwrap();
    run.run_for(Duration::from_secs(2));
    let outdated = minority.clone();
    run.cluster.interceptor = Box::new(move |sender, recipient, message| {
        outdated.contains(&sender) == outdated.contains(&recipient)
            || (matches!(message, Message::Recovery(_)) && !carries_ledger(message))
    });
    (run, minority, majority, id)
}

#[test]
fn accepted_loss_does_not_cover_running_members_whose_ledger_the_first_voter_lacks() {
    let (mut run, minority, ..) = withhold_ledger_from_minority();
    run.run_only(&run.list_nodes());
    let reason = run.recover_run(&minority, (1, None), true).unwrap_err();
    assert!(reason.contains("4 running members"), "{reason}");
}

/// One member could be lying, so it cannot prevent the recovery.
#[test]
fn sole_running_holder_of_a_newer_ledger_halts() {
    let (mut run, minority, majority, id) = withhold_ledger_from_minority();
    run.run_only(&[&minority[..], &majority[..1]].concat());
    run.recover_run(&minority, (1, None), true).unwrap();
    run.cluster.interceptor = Box::new(|_, _, _| true);
    assert_halt(&mut run, &majority[..1], id);
}

#[test]
fn fork_whose_validators_the_run_has_replaced_is_recognized() {
    let (mut run, ..) = form_run(3, FAST_EVICTION);
    let former = [0, 1, 3, 4, 5];
    let backup = run.create_backup(&former);
    let newcomers = admit_newcomers(&mut run.cluster, 3);
    for index in former {
        run.cluster.stop_node(index);
        let member_id = run.cluster.get_member_id(index).unwrap();
        assert!(run.run_until(TIMEOUT, |run| !run.cluster.ledger.is_replica(member_id)));
        run.run_for(Duration::from_secs(2));
    }
    run.commit_proposal(newcomers[0]).unwrap();
    let shared_id = run.cluster.get_member_id(2).unwrap();
    run.restore_backup(backup);
    run.run_only(&former);
    assert!(run.run_until(TIMEOUT, |run| !run.find_ledger(0).unwrap().is_replica(shared_id)));
    let id = run.commit_proposal(0).unwrap();
    run.run_for(Duration::from_secs(3));
    assert_halt(&mut run, &former, id);
    assert!(run.is_halted(2));
}

/// After mutual evictions, no heartbeat or vote crosses.
#[test]
fn handshakes_alone_reveal_a_fork() {
    let (mut run, minority, majority) = form_run(3, FAST_EVICTION);
    let backup = run.create_backup(&majority);
    run.commit_proposal(minority[0]).unwrap();
    run.restore_backup(backup);
    run.run_only(&majority);
    let id = run.commit_proposal(majority[0]).unwrap();
    run.cluster.interceptor = Box::new(move |sender, recipient, message| {
        minority.contains(&sender) == minority.contains(&recipient)
            || matches!(
                message,
                Message::Recovery(_)
                    | Message::Admission(AdmissionMessage::LedgerRequest | AdmissionMessage::Ledger(_))
            )
    });
    assert_halt(&mut run, &majority, id);
}

#[test]
fn invitation_is_void_in_another_history_with_its_generation_number() {
    let (mut run, _, majority) = recover_minority(3);
    let joiner = run.cluster.invite_node(true);
    assert!(run.run_until(TIMEOUT, |run| run.find_ledger(joiner).is_some()));
    run.run_only(&majority);
    run.recover_run(&majority, (1, None), false).unwrap();
    run.restore_backup(vec![(joiner, Default::default())]);
    run.cluster.nodes[joiner].invitation.as_mut().unwrap().contacts =
        run.find_ledger(majority[0]).unwrap().get_voter_contacts();
    run.cluster.restart_node(joiner);
    run.run_until(TIMEOUT, |run| run.cluster.nodes[joiner].exit_reason.is_some() || run.find_ledger(joiner).is_some());
    let exit_reason = &run.cluster.nodes[joiner].exit_reason;
    assert!(matches!(exit_reason, Some(ExitReason::Refused(InvitationError::Void { .. }))), "{exit_reason:?}");
}

#[test]
fn recovery_from_the_genesis_replaces_no_history() {
    for knows_of_run in [true, false] {
        let (mut run, ..) = form_run(3, NO_EVICTION);
        let id = run.commit_proposal(2).unwrap();
        run.run_only(&[]);
        run.restore_backup(vec![(0, Default::default()), (1, Default::default())]);
        run.run_only(&[0, 1]);
        if knows_of_run {
            (0..2).for_each(|index| run.cluster.set_formation(index, Formation::Never));
        }
        let reason = run.recover_run(&[0, 1], (1, None), false).unwrap_err();
        assert!(reason.contains("cannot rule out a loss"), "{reason}");
        run.check_meeting();
        assert!((0..6).all(|index| !run.is_halted(index) && run.find_ledger(index).unwrap().has_executed_id(id)));
    }
}

#[test]
fn shorter_rival_of_the_base_keeps_its_work_from_after_the_seal() {
    let (mut run, minority, majority) = recover_minority(5);
    run.train_steps(minority[0], 40).unwrap();
    run.recover_run(&minority, (2, None), true).unwrap();
    run.run_only(&majority);
    run.recover_run(&majority, (1, None), false).unwrap();
    let id = run.commit_proposal(majority[0]).unwrap();
    assert_halt(&mut run, &majority, id);
}

#[test]
fn node_does_not_pass_through_a_recovery_from_which_the_founders_have_returned() {
    let (mut run, minority, majority) = form_run(5, NO_EVICTION);
    run.run_only(&majority);
    let (index, id) = (majority[5], run.commit_proposal(majority[0]).unwrap());
    run.run_only(&minority);
    run.recover_run(&minority, (1, None), true).unwrap();
    let snapshot = run.cluster.create_snapshot(run.find_ledger(minority[0]).unwrap());
    // The node gets no entry after the first seal, so that loss covers its ledger.
    run.cluster.interceptor = Box::new(move |_, recipient, message| {
        recipient != index || (matches!(message, Message::Recovery(_)) && !carries_ledger(message))
    });
    run.run_only(&majority);
    run.recover_run(&majority, (2, None), true).unwrap();
    let (peer, message) = (run.cluster.nodes[minority[0]].identity, Message::Feed(FeedMessage::Snapshot(snapshot)));
    run.cluster.handle_input(index, Input::Message { peer, message });
    run.run_for(Duration::from_secs(2));
    assert!(run.find_ledger(index).unwrap().has_executed_id(id));
}

#[test]
fn first_voter_whose_clock_is_ahead_does_not_extend_the_accepted_loss() {
    let (mut run, minority, majority) = form_run(3, NO_EVICTION);
    run.run_only(&minority);
    run.cluster.set_unix_time(minority[0], Duration::from_secs(7200));
    run.recover_run(&minority, (1, None), true).unwrap();
    run.run_only(&majority);
    let id = run.commit_proposal(majority[0]).unwrap();
    assert_halt(&mut run, &majority, id);
}

#[test]
fn lost_proposals_are_listed_in_commit_order_up_to_the_locked_one() {
    let (mut run, minority, majority) = form_run(3, NO_EVICTION);
    run.run_only(&majority);
    let mut ids = Vec::from_iter((0..8).map(|_| run.commit_proposal(majority[0]).unwrap()));
    run.run_for(Duration::from_secs(2));
    // Only the first validator learns of the commit, so the others have the entry only as their lock.
    let (informed, mut digests) = (majority[0], BTreeSet::new());
    run.cluster.interceptor = Box::new(move |_, recipient, message| match message {
        Message::Consensus(bft::Message::Proposal(proposal)) => {
            digests.extend(proposal.block.commands.first().map(|_| proposal.block.header.compute_digest()));
            true
        }
        Message::Consensus(bft::Message::Votes(set)) if set.subject.kind == VoteKind::Precommit => {
            recipient == informed || set.subject.block_digest.is_none_or(|digest| !digests.contains(&digest))
        }
        _ => recipient == informed || !carries_ledger(message),
    });
    ids.push(run.commit_proposal(informed).unwrap());
    run.run_only(&minority);
    run.cluster.interceptor = Box::new(|_, _, _| true);
    run.recover_run(&minority, (1, None), true).unwrap();
    let locked = majority[1];
    run.cluster.restart_node(locked);
    assert!(!run.find_ledger(locked).unwrap().has_executed_id(ids[8]));
    assert!(run.run_until(TIMEOUT, |run| run.find_ledger(locked).unwrap().get_generation_number() == 1));
    run.cluster.restart_node(locked);
    assert_eq!(list_reported_losses(&run.cluster, locked), ids);
}

/// It never receives the new ledger.
#[test]
fn node_whose_admission_is_lost_lists_its_lost_proposals() {
    let (mut run, minority, _) = form_run(5, NO_EVICTION);
    let mut others = run.list_nodes();
    others.retain(|index| ![minority[0], minority[2]].contains(index));
    run.run_only(&others);
    let joiner = run.cluster.invite_node(true);
    let id = run.commit_proposal(others[0]).unwrap();
    assert!(run.run_until(TIMEOUT, |run| run.find_ledger(joiner).is_some_and(|ledger| ledger.has_executed_id(id))));
    run.run_only(&[minority[0], minority[2]]);
    run.recover_run(&minority, (1, None), true).unwrap();
    run.cluster.restart_node(joiner);
    let has_list = |run: &HistoryRun| run.cluster.read_disk(joiner).logs.contains_key("lost-proposals.log");
    assert!(run.run_until(TIMEOUT, has_list));
    assert_eq!(list_reported_losses(&run.cluster, joiner), [id]);

    // A save needs two replicas of each stage.
    run.run_only(&[&minority[..], &[joiner]].concat());
    run.execute_action(minority[0], FounderAction::Resume).unwrap();
    assert!(run.run_until(TIMEOUT, |run| run.cluster.nodes[joiner].exit_reason == Some(ExitReason::AdmissionLost)));
    assert_eq!(list_reported_losses(&run.cluster, joiner), [id]);
}

#[test]
fn node_keeps_its_ledger_until_it_can_archive_it() {
    let (mut run, minority, majority) = form_run(3, NO_EVICTION);
    run.run_only(&majority);
    let (index, id) = (majority[0], run.commit_proposal(majority[0]).unwrap());
    run.run_only(&minority);
    run.recover_run(&minority, (1, None), true).unwrap();
    run.cluster.get_file_system(index).set_unwritable_prefix(Some("superseded-ledger"));
    run.cluster.restart_node(index);
    assert!(
        run.run_until(TIMEOUT, |run| run.cluster.get_status(index).wait_reasons.concat().contains("check the disk"))
    );
    assert!(run.find_ledger(index).unwrap().has_executed_id(id));
    run.cluster.get_file_system(index).set_unwritable_prefix(None);
    assert!(run.run_until(TIMEOUT, |run| run.find_ledger(index).unwrap().get_generation_number() == 1));
    assert_eq!(list_reported_losses(&run.cluster, index), [id]);
}

#[test]
fn recovery_does_not_advise_a_loss_because_of_full_disks() {
    let (mut run, minority, majority) = form_run(3, NO_EVICTION);
    majority.iter().for_each(|index| run.cluster.get_file_system(*index).set_unwritable_prefix(Some("promise")));
    let action = FounderAction::create_recovery(1, vec![run.cluster.nodes[minority[0]].identity], false);
    let proposal = run.cluster.run.create_proposal(action, 2);
    run.cluster.handle_input(minority[0], Input::SubmitProposal(Box::new(proposal)));
    run.run_for(Duration::from_secs(15));
    let reason = run.cluster.get_status(minority[0]).wait_reasons.remove(0);
    assert!(reason.contains("4 running members") && !reason.contains("--accept-loss"), "{reason}");
    majority.iter().for_each(|index| run.cluster.get_file_system(*index).set_unwritable_prefix(None));
    assert!(run.run_until(TIMEOUT, |run| run.find_ledger(minority[0]).unwrap().get_generation_number() == 1));
}

/// The returning nodes know only addresses that the survivors no longer have.
#[test]
fn recovered_run_contacts_the_lost_members_that_it_has_removed() {
    let (mut run, minority, majority) = recover_minority(3);
    for index in &majority {
        run.execute_action(minority[0], FounderAction::RemoveIdentity(run.cluster.nodes[*index].identity)).unwrap();
    }
    run.run_for(Duration::from_secs(20));
    let (survivors, mut connections) = (minority.clone(), BTreeSet::new());
    run.cluster.interceptor = Box::new(move |sender, recipient, _| {
        connections.insert((sender, recipient));
        survivors.contains(&sender) || !survivors.contains(&recipient) || connections.contains(&(recipient, sender))
    });
    run.check_meeting();
    assert!(majority.iter().all(|index| run.cluster.nodes[*index].exit_reason == Some(ExitReason::Removed)));
}

#[test]
fn rival_restarts_reveal_different_draw_secrets() {
    let (mut run, _, majority) = form_run(3, NO_EVICTION);
    let secrets = Rc::new(RefCell::new(BTreeSet::new()));
    let recorded_secrets = secrets.clone();
    run.cluster.proposal_filter = Some(Box::new(move |_, submissions| {
        for submission in submissions {
            if let Command::Admission(AdmissionCommand::Reveal { round, secret }) = submission.command {
                recorded_secrets.borrow_mut().insert((round, secret));
            }
        }
    }));
    let [first, second] = [(); 2].map(|()| run.create_backup(&majority)).map(|backup| {
        run.restore_backup(backup);
        run.run_only(&majority);
        run.recover_run(&majority, (1, None), false).unwrap();
        run.cluster.ledger = run.find_ledger(majority[0]).unwrap().clone();
        run.cluster.run.generation_number = 0;
        let joiner = run.cluster.invite_node(true);
        assert!(run.run_until(TIMEOUT, |run| run.find_ledger(joiner).is_some()));
        secrets.take()
    });
    assert_eq!(first.first().unwrap().0, second.first().unwrap().0);
    assert!(first.is_disjoint(&second));
}
