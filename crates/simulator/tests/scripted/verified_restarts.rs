//! Validators verify the first ledger of a restart that accepts no loss, so its first voter need not be honest.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use shapeshift_protocol::ledger::admission::{FounderAction, Proposal};
use shapeshift_protocol::ledger::recovery::{LedgerSummary, RestartTerms};
use shapeshift_protocol::message::{FeedMessage, RecoveryMessage, Snapshot};
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::scripted::TestCluster;

use crate::recovery::{create_paused_cluster, get_generation_number, wait_for_refusal};
use crate::signed_restarts::{RECOVERY_VOTER, isolate_minority, query_ledgers};
use crate::upgrades::convert_stored_ledger;

const EXTENDED_STEP_COUNT: u64 = 20_000;

/// Returns the proposal that `propose recover --data-dir` creates at `RECOVERY_VOTER`.
fn propose_restart(cluster: &mut TestCluster) -> Proposal {
    let history = query_ledgers(cluster, RECOVERY_VOTER).histories.remove(0);
    let (voters, ledger) = (vec![cluster.nodes[RECOVERY_VOTER].identity], Some(history.newest_ledger));
    let terms = RestartTerms { generation: 1, voters, ledger, accepts_loss: false };
    cluster.run.create_proposal(FounderAction::create_restart(terms, history.verifying_committee), 2)
}

/// Recovers from a signed ledger that precedes an extension. Returns the `total_steps` of an honest replica that had missed
/// the extension, if it follows the recovery.
fn recover_after_extension(ignores_later_entries: bool) -> Option<u64> {
    let mut cluster = create_paused_cluster(2, 3);
    let proposal = propose_restart(&mut cluster);
    let replica = isolate_minority(&mut cluster);
    let signed_ledger = cluster.get_process(RECOVERY_VOTER).unwrap().get_ledger().unwrap().clone();
    cluster.execute_action(0, FounderAction::Extend { total_steps: EXTENDED_STEP_COUNT });
    cluster.run_for(Duration::from_secs(2));
    let (minority, draft_count) = (std::mem::take(&mut cluster.partition), Rc::new(Cell::new(0)));
    let recorded_count = draft_count.clone();
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        recorded_count
            .update(|count| count + usize::from(matches!(message, Message::Recovery(RecoveryMessage::Draft(_)))));
        match message {
            _ if minority.contains(&sender) == minority.contains(&recipient) => true,
            // The first voter behaves as if no report had named a later entry.
            Message::Recovery(RecoveryMessage::Report(report)) if ignores_later_entries => {
                (report.ledger, report.locked_entry) = (LedgerSummary::from_ledger(&signed_ledger), None);
                true
            }
            Message::Recovery(message) => !matches!(message, RecoveryMessage::Handshake(_)),
            _ => false,
        }
    });
    cluster.handle_input(RECOVERY_VOTER, Input::SubmitProposal(Box::new(proposal)));
    cluster.run_for(Duration::from_secs(40));
    assert!(draft_count.get() > 0, "the first voter must ask for countersignatures");
    let ledger = cluster.get_process(replica).unwrap().get_ledger().unwrap();
    (ledger.get_generation_number() == 1).then_some(ledger.total_steps)
}

#[test]
fn honest_first_voter_keeps_the_entries_after_the_signed_ledger() {
    assert_eq!(recover_after_extension(false), Some(EXTENDED_STEP_COUNT));
}

#[test]
fn first_voter_cannot_omit_the_entries_after_the_signed_ledger() {
    assert_eq!(recover_after_extension(true), None);
}

/// The first voter alone signs a first ledger without the effect of an extension. Returns whether another voter follows it.
fn is_forged_ledger_accepted(is_upgrade: bool) -> bool {
    let mut cluster = create_paused_cluster(2, 3);
    let total_steps = cluster.ledger.total_steps;
    cluster.execute_action(0, FounderAction::Extend { total_steps: EXTENDED_STEP_COUNT });
    cluster.run_for(Duration::from_secs(2));
    cluster.is_consensus_stopped = true;
    for index in (0..6).filter(|_| is_upgrade) {
        cluster.stop_node(index);
        convert_stored_ledger(&mut cluster, index, false);
        cluster.restart_node(index);
    }
    let (proposal, key) = (propose_restart(&mut cluster), &cluster.nodes[RECOVERY_VOTER].key);
    let mut base = cluster.get_process(0).unwrap().get_ledger().unwrap().clone();
    base.total_steps = total_steps;
    let mut first =
        base.create_first_ledger(&proposal, cluster.elapsed, |_| true, Vec::new(), Vec::new(), key).unwrap();
    let seal = first.restart_seal.as_mut().unwrap();
    seal.add_countersignature(&proposal, (key.get_public_key(), seal.create_countersignature(&proposal, key)), key);
    let snapshot = Snapshot { bytes: first.to_bytes().into(), endorsement: None };
    cluster.inject_message(RECOVERY_VOTER, 0, Message::Feed(FeedMessage::Snapshot(Box::new(snapshot))));
    cluster.run_for(Duration::from_secs(1));
    get_generation_number(&cluster, 0) == 1
}

#[test]
fn first_voter_cannot_forge_the_first_ledger_of_a_recovery() {
    assert!(!is_forged_ledger_accepted(false));
}

#[test]
#[should_panic(expected = "known issue: an upgrade trusts its first voter")]
fn known_issue_first_voter_cannot_forge_the_first_ledger_of_an_upgrade() {
    assert!(!is_forged_ledger_accepted(true), "known issue: an upgrade trusts its first voter");
}

/// Stops consensus in each round of an entry's commit, which leaves the entry with some validators or only as their lock.
#[test]
fn restart_is_verified_wherever_a_commit_is_interrupted() {
    for round_count in 1..10 {
        let mut cluster = create_paused_cluster(2, 3);
        let restart = propose_restart(&mut cluster);
        let extension = cluster.run.create_proposal(FounderAction::Extend { total_steps: EXTENDED_STEP_COUNT }, 2);
        cluster.handle_input(0, Input::SubmitProposal(Box::new(extension.clone())));
        let (observer, counter) = (cluster.list_replicas(1)[0], Rc::new(Cell::new(0)));
        let elapsed_count = counter.clone();
        // Only one validator receives the last round's votes, and no ledger travels afterward.
        cluster.interceptor = Box::new(move |_, recipient, message| match elapsed_count.get().cmp(&round_count) {
            std::cmp::Ordering::Less => true,
            std::cmp::Ordering::Equal => recipient == observer,
            std::cmp::Ordering::Greater => matches!(message, Message::Recovery(_)),
        });
        for count in 1..=round_count + 1 {
            counter.set(count);
            cluster.run_round(shapeshift_protocol::io::TICK_INTERVAL);
        }
        let is_committed = cluster.ledger.has_executed_proposal(&extension);
        cluster.handle_input(RECOVERY_VOTER, Input::SubmitProposal(Box::new(restart)));
        cluster.wait_until(|cluster| get_generation_number(cluster, RECOVERY_VOTER) == 1);
        assert!(!is_committed || cluster.ledger.has_executed_proposal(&extension), "round_count={round_count}");
        assert!(is_committed || round_count < 9, "the rounds must cover the whole commit");
    }
}

#[test]
fn restart_is_refused_before_any_promise_if_its_validators_have_left() {
    let mut cluster = create_paused_cluster(2, 3);
    let terms = propose_restart(&mut cluster).terms.action.get_restart_terms().unwrap();
    let former_validators =
        Vec::from_iter((0..3).map(|_| shapeshift_bft::NodeId(cluster.run.create_key().get_public_key().0)));
    let action = FounderAction::create_restart(terms, shapeshift_bft::Committee::new(former_validators, 3).ok());
    let proposal = cluster.run.create_proposal(action, 2);
    cluster.handle_input(RECOVERY_VOTER, Input::SubmitProposal(Box::new(proposal)));
    let reason = wait_for_refusal(&mut cluster, RECOVERY_VOTER);
    assert!(reason.contains("create the proposal again"), "{reason}");
    assert!(cluster.pass_read_barrier(0));
}

#[test]
fn recovery_commits_although_a_named_voter_has_a_full_disk() {
    let mut cluster = create_paused_cluster(2, 3);
    cluster.reserve_log_space();
    cluster.run_for(Duration::from_secs(5));
    let history = query_ledgers(&mut cluster, RECOVERY_VOTER).histories.remove(0);
    let full_index = cluster.nodes.iter().position(|node| node.identity == history.voters[1]).unwrap();
    cluster.get_file_system(full_index).set_capacity(Some(0));
    let ledger = Some(history.newest_ledger);
    let terms = RestartTerms { generation: 1, voters: history.voters, ledger, accepts_loss: false };
    let proposal = cluster.run.create_proposal(FounderAction::create_restart(terms, history.verifying_committee), 2);
    cluster.handle_input(RECOVERY_VOTER, Input::SubmitProposal(Box::new(proposal)));
    cluster.run_for(Duration::from_secs(30));
    assert!(cluster.pass_read_barrier(full_index), "the ledger is stopped");
    assert_eq!(get_generation_number(&cluster, full_index), 1);
}
