//! A fork resolves itself if only one history can have been confirmed.

use std::collections::BTreeSet;
use std::time::Duration;

use shapeshift_protocol::io::ConsensusEvent;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::ledger::{Command, Entry};
use shapeshift_protocol::message::{AdmissionMessage, FeedMessage};
use shapeshift_protocol::{Feature, Input, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::confirmation::confirm_ledger;

pub fn holds_lost_entry(cluster: &TestCluster, index: usize) -> bool {
    cluster.get_process(index).unwrap().get_ledger().unwrap().conflicts_with(&cluster.ledger)
}

/// Only voter 2 keeps an entry, behind a partition. The others continue after an election, which takes an index.
pub fn split_history(cluster: &mut TestCluster) {
    let ledger = cluster.ledger.clone();
    let bytes = ledger.encode_entry(&[Command::Abort { attempt: ledger.attempt }]).into();
    let lost_entry = Entry { previous_index: ledger.index, index: ledger.index + 1, bytes };
    cluster.partition.insert(2);
    cluster.handle_input(2, Input::Consensus(ConsensusEvent::Committed(lost_entry)));
    cluster.ledger.apply_entry(ledger.index + 2, &ledger.encode_entry(&[])).unwrap();
}

#[test]
fn set_aside_lost_entries_that_a_wiped_voter_has_fetched() {
    let mut config = create_config(3, 3);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);

    split_history(&mut cluster);
    cluster.wait_for_steps(10);

    cluster.stop_node(1);
    cluster.wipe_disk(1);
    cluster.partition.insert(1);
    [1, 2].into_iter().for_each(|index| cluster.restart_node(index));
    cluster.wait_until(|cluster| holds_lost_entry(cluster, 1));
    cluster.partition.clear();
    cluster.wait_until(|cluster| (0..3).all(|index| !holds_lost_entry(cluster, index) && cluster.is_serving(index)));
    cluster.wait_for_steps(5);
}

#[test]
fn recovery_is_refused_if_only_the_other_history_may_be_confirmed() {
    let mut config = create_config(2, 5);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    let (voters, witnesses) = (cluster.list_replicas(0), cluster.list_replicas(1));
    witnesses[3..].iter().for_each(|index| cluster.stop_node(*index));
    let old_disk = cluster.read_disk(witnesses[2]);
    split_history(&mut cluster);
    cluster.execute_action(0, FounderAction::Extend { total_steps: 20_000 });
    assert!(confirm_ledger(&mut cluster, 0));

    // Three of five witnesses have confirmed the entry, and one of them gets an old disk.
    voters.iter().filter(|index| **index != 2).chain(&witnesses[2..]).for_each(|index| cluster.stop_node(*index));
    cluster.edit_disk(witnesses[2], |contents| *contents = old_disk);
    witnesses[2..].iter().for_each(|index| cluster.restart_node(*index));
    cluster.partition.clear();
    assert_recovery_is_refused(&mut cluster);
}

#[test]
fn recovery_of_the_confirmed_history_needs_no_ledger_of_the_other() {
    let mut config = create_config(2, 3);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    split_history(&mut cluster);
    cluster.execute_action(0, FounderAction::Extend { total_steps: 20_000 });
    assert!(confirm_ledger(&mut cluster, 0));

    cluster.list_replicas(1)[1..].iter().chain(&[1]).for_each(|index| cluster.stop_node(*index));
    cluster.is_consensus_stopped = true;
    cluster.partition.clear();
    cluster.interceptor = Box::new(|sender, recipient, message| {
        !([sender, recipient].contains(&2)
            && matches!(message, Message::Feed(_) | Message::Admission(AdmissionMessage::Ledger(_))))
    });
    cluster.execute_action(0, FounderAction::Recover { generation: 1, voters: vec![cluster.nodes[0].identity] });
    assert_eq!(cluster.ledger.total_steps, 20_000);
}

/// Names voter 2 first, whose history lacks an extension to 20,000 steps.
fn assert_recovery_is_refused(cluster: &mut TestCluster) {
    let action = FounderAction::Recover { generation: 1, voters: vec![cluster.nodes[2].identity] };
    let proposal = cluster.run.create_proposal(action, 2);
    for _ in 0..40 {
        cluster.handle_input(2, Input::SubmitProposal(Box::new(proposal.clone())));
        cluster.run_for(Duration::from_secs(1));
    }
    assert_eq!(cluster.ledger.total_steps, 20_000);
    let reasons = cluster.get_status(2).wait_reasons.join("; ");
    assert!(reasons.contains("a recovery cannot name this node first"), "{reasons}");
}

/// Returns a paused run that admits nodes of release 0.2.0, in which only the history without voter 2 is confirmed.
fn create_fork_before_upgrade() -> TestCluster {
    let mut config = create_config(2, 3);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::start_with_version(config, Feature::Lineage.get_protocol_version());
    cluster.complete_formation();
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    split_history(&mut cluster);
    cluster.execute_action(0, FounderAction::Extend { total_steps: 20_000 });
    assert!(confirm_ledger(&mut cluster, 0));
    cluster.partition.clear();
    cluster
}

#[test]
fn fork_notice_of_an_earlier_release_does_not_stop_the_confirmed_history() {
    let mut cluster = create_fork_before_upgrade();
    cluster.interceptor = Box::new(|_, _, message| !matches!(message, Message::Feed(FeedMessage::Lineage(_))));
    for _ in 0..5 {
        let notice = Message::Feed(FeedMessage::ForkNotice { generation_number: 0 });
        [0, 1, 3, 4, 5].into_iter().for_each(|index| cluster.inject_message(2, index, notice.clone()));
        cluster.run_for(Duration::from_secs(1));
    }
    assert!(!(0..6).any(|index| cluster.read_disk(index).logs.contains_key("fork.log")));
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(5);
}

#[test]
fn recovery_is_refused_if_witnesses_of_an_earlier_release_may_have_confirmed_the_other_history() {
    let mut cluster = create_fork_before_upgrade();
    [0, 1].into_iter().for_each(|index| cluster.stop_node(index));
    cluster.interceptor =
        Box::new(|sender, _, message| sender == 2 || !matches!(message, Message::Feed(FeedMessage::Lineage(_))));
    assert_recovery_is_refused(&mut cluster);
}

#[test]
fn recovered_run_tells_the_voters_that_it_has_dropped_about_its_generation() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    cluster.partition = [1, 2].into();
    cluster.execute_action(0, FounderAction::Recover { generation: 1, voters: vec![cluster.nodes[0].identity] });
    cluster.run_for(Duration::from_secs(20));

    // Voters that have a coordinator of their own, and have evicted the other nodes, contact nobody.
    let mut contacted_voters = BTreeSet::new();
    cluster.interceptor = Box::new(move |sender, recipient, _| {
        contacted_voters.extend((sender == 0).then_some(recipient));
        ![1, 2].contains(&sender) || contacted_voters.contains(&sender)
    });
    cluster.partition.clear();
    cluster.wait_until(|cluster| cluster.is_serving(1) && cluster.is_serving(2));
}
