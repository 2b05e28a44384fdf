//! Fixed sequences of faults, with Ed25519.

use std::time::Duration;

use shapeshift_bft::{Command, Error, Message, Misbehavior, Ratification};

use crate::harness::adversary::Behavior;
use crate::harness::application::TestCommand;
use crate::harness::checker::Violation;
use crate::harness::cluster::{Cluster, create_committee};
use crate::harness::signers::Scheme;

#[test]
fn proposer_is_stable_until_it_crashes() {
    let mut cluster = Cluster::start_validators(2, 3);
    (0..6).for_each(|index| cluster.commit_command(index));
    let block_count = cluster.checker.blocks.len();
    cluster.crash_nodes([0]);
    (1..6).for_each(|index| cluster.commit_command(index));
    let (before, after) = cluster.checker.blocks.split_at(block_count);
    assert!(before.iter().all(|block| block.header.proposers.first == cluster.nodes[0].id));
    assert!(after.iter().all(|block| block.header.proposers.first == cluster.genesis.get_proposer(1)));
}

#[test]
fn censoring_proposer_is_replaced() {
    let mut cluster = Cluster::start_validators(2, 3);
    cluster.nodes[0].behavior = Behavior::Censor;
    // A command that only node 1 holds precedes its own in its pool.
    let command = TestCommand::default().to_submission();
    let sender = cluster.nodes[0].id;
    cluster.call_engine(1, |engine, now| engine.handle_message(sender, Message::Submission(command), now));
    let id = cluster.submit_command(1, None);
    // The proposer's own commands produce blocks faster than `propose_timeout`.
    for _ in 0..50 {
        cluster.submit_command(0, None);
        cluster.advance_time(Duration::from_millis(200));
    }
    assert!(cluster.is_applied(1, id));
}

#[test]
fn proposer_with_wrong_clock_does_not_shift_block_time() {
    for clock_offset_ms in [-3_600_000, 3_600_000] {
        let mut cluster = Cluster::start_validators(1, 4);
        cluster.nodes[0].clock_offset_ms = clock_offset_ms;
        cluster.crash_nodes([3]);
        cluster.advance_time(Duration::from_secs(30));
        let lag_ms = cluster.get_true_time_ms().abs_diff(cluster.get_engine(1).get_tip().unix_time_ms);
        assert!(Duration::from_millis(lag_ms) < 3 * cluster.config.idle_interval, "lag_ms is {lag_ms}");
    }
}

#[test]
fn validator_with_empty_disk_catches_up_before_voting() {
    let mut cluster = Cluster::start_validators(1, 4);
    (0..4).for_each(|index| cluster.commit_command(index));
    let height = cluster.get_engine(3).get_tip().height;
    cluster.crash_nodes([3]);
    cluster.nodes[3].disk.roll_back_writes(usize::MAX);
    cluster.start_nodes([3]);
    cluster.wait_until("catch-up", |cluster| cluster.get_engine(3).is_voting()).unwrap();
    assert!(cluster.get_engine(3).get_tip().height >= height);
    assert!(cluster.nodes[3].disk.segments[0].blocks.len() as u64 >= height, "one certificate covers all heights");
}

#[test]
fn disjoint_committee_continues_the_chain_after_a_restart() {
    let mut cluster = Cluster::start_validators(1, 4);
    (4..10).for_each(|key_index| cluster.add_node(key_index));
    cluster.start_nodes(4..10);
    let committee = create_committee(Scheme::Ed25519, 4..10, 3);
    cluster.submit_command(5, Some(committee.clone()));
    let is_changed =
        |cluster: &Cluster| (4..10).all(|index| cluster.get_engine(index).get_tip().committee == committee);
    cluster.wait_until("the committee change", is_changed).unwrap();
    cluster.nodes.iter_mut().for_each(|node| node.disk.roll_back_writes(node.disk.count_unsynced_writes()));
    cluster.crash_nodes(0..10);
    cluster.start_nodes(4..10);
    cluster.commit_command(5);
}

#[test]
fn bare_quorum_in_a_line_topology_commits_after_a_restart() {
    let mut cluster = Cluster::start_validators(2, 4);
    cluster.crash_nodes(0..8);
    cluster.network.cut_links_where(8, |sender, receiver| sender.abs_diff(receiver) > 1);
    cluster.start_nodes(0..6);
    cluster.commit_command(5);
}

#[test]
fn nodes_halt_after_a_fork_by_more_than_f_validators() {
    let mut cluster = Cluster::start_validators(1, 4);
    (0..2).for_each(|key_index| cluster.add_node(key_index));
    cluster.checker.faulty_nodes.extend(cluster.nodes[4..].iter().map(|node| node.id));
    cluster.network.cut_links_where(6, |sender, receiver| (sender < 3) != (receiver < 3));
    cluster.start_nodes(4..6);
    let ids = [2, 3].map(|index| (index, cluster.submit_command(index, None)));
    let has_both_histories = |cluster: &Cluster| ids.iter().all(|(index, id)| cluster.is_applied(*index, *id));
    cluster.wait_until("the fork", has_both_histories).unwrap();
    assert!(matches!(cluster.check_safety(), Err(Violation::Fork { .. })));

    cluster.network.cut_links.clear();
    let is_conflict = |misbehavior: &Misbehavior| matches!(misbehavior, Misbehavior::ConflictingCertificates { .. });
    cluster
        .wait_until("the halt", |cluster| cluster.nodes.iter().all(|node| node.misbehavior.iter().any(is_conflict)))
        .unwrap();
    assert!((0..6).all(|index| !cluster.get_engine(index).is_voting()));
    assert!(has_both_histories(&cluster));
}

#[test]
fn departed_validators_halt_a_node_only_for_ten_minutes() {
    for (delay, expected) in [(Duration::from_secs(60), true), (Duration::from_secs(660), false)] {
        let mut other_history = Cluster::start_validators(1, 4);
        other_history.commit_command(1);
        let conflicting_segment = other_history.nodes[0].disk.read_segments(1).remove(0);
        let mut cluster = Cluster::start_validators(1, 4);
        (4..8).for_each(|key_index| cluster.add_node(key_index));
        cluster.start_nodes(4..8);
        cluster.submit_command(0, Some(create_committee(Scheme::Ed25519, 4..8, 4)));
        cluster.advance_time(delay);
        let sender = cluster.nodes[0].id;
        cluster.call_engine(4, |engine, now| engine.handle_message(sender, Message::Segment(conflicting_segment), now));
        assert_eq!(!cluster.get_engine(4).is_voting(), expected, "after {delay:?}");
    }
}

#[test]
fn proposer_transfers_its_role_without_a_timeout() {
    let mut cluster = Cluster::start_validators(2, 3);
    let successor = cluster.nodes[3].id;
    cluster.call_engine(0, |engine, now| engine.transfer_proposer_role(successor, now));
    let has_changed = |cluster: &Cluster| (0..6).all(|index| cluster.get_engine(index).get_proposer() == successor);
    cluster.wait_until("the transfer", has_changed).unwrap();
    cluster.crash_nodes([0]);
    cluster.commit_command(1);
    assert!(cluster.nodes[1].disk.segments.iter().all(|segment| segment.certificate.subject.round == 0));
}

#[test]
fn censors_cannot_keep_the_proposer_role_by_transfers() {
    let mut cluster = Cluster::start_validators(4, 3);
    let censors = [0, 1, 2].map(|round| cluster.find_node(cluster.genesis.get_proposer(round)));
    censors.into_iter().for_each(|index| cluster.nodes[index].behavior = Behavior::Censor);
    let submitter = cluster.find_node(cluster.genesis.get_proposer(6));
    let id = cluster.submit_command(submitter, None);
    for _ in 0..300 {
        for (index, successor) in [(censors[0], censors[1]), (censors[1], censors[0]), (censors[2], censors[0])] {
            let successor = cluster.nodes[successor].id;
            cluster.call_engine(index, |engine, now| engine.transfer_proposer_role(successor, now));
        }
        cluster.advance_time(Duration::from_millis(100));
    }
    assert!(cluster.is_applied(submitter, id));
}

#[test]
fn only_the_proposer_adds_a_reserved_command() {
    let mut cluster = Cluster::start_validators(1, 4);
    let [first, second] = [2, 4].map(|id| TestCommand { id, is_reserved: true, ..Default::default() }.to_submission());
    let result = cluster.call_engine(1, |engine, now| engine.submit_command(first.clone(), now));
    assert!(matches!(result, Some(Err(Error::InvalidCommand(_)))));
    cluster.call_engine(1, |engine, now| engine.propose_commands(vec![first], now));
    cluster.call_engine(0, |engine, now| engine.propose_commands(vec![second], now));
    cluster.wait_for_command("the proposer's command", 4).unwrap();
    cluster.crash_nodes([0]);
    cluster.commit_command(1);
    assert!(!cluster.is_applied(1, 2));
}

#[test]
fn objections_stop_a_block_only_if_they_leave_no_quorum() {
    let mut cluster = Cluster::start_validators(1, 4);
    cluster.call_engine(1, |engine, _| engine.get_application_mut().objected_bytes = 0..256);
    cluster.commit_command(0);
    let has_failed_round =
        |cluster: &Cluster| cluster.nodes[0].disk.segments.iter().any(|it| it.certificate.subject.round > 0);
    assert!(!has_failed_round(&cluster));
    cluster.call_engine(2, |engine, _| engine.get_application_mut().objected_bytes = 0..256);
    // A proposer does not object to its own block, so a later round has a quorum.
    cluster.commit_command(0);
    assert!(has_failed_round(&cluster));
}

#[test]
fn follower_without_private_state_verifies_redacted_blocks() {
    let mut cluster = Cluster::start_validators(1, 4);
    let [private, public] = [1, 2].map(|id| TestCommand { id, ..Default::default() }.to_submission());
    cluster.call_engine(0, |engine, now| engine.propose_commands(vec![private, public], now));
    cluster.wait_for_command("both commands", 2).unwrap();
    (4..6).for_each(|key_index| cluster.add_node(key_index));
    cluster.nodes[4].has_private_state = false;
    cluster.start_nodes(4..6);
    let (sender, redacted) = (cluster.nodes[0].id, cluster.nodes[0].disk.read_segments(1)[0].to_redacted());
    let mut censored = redacted.clone();
    let commands = &mut std::sync::Arc::make_mut(censored.blocks.last_mut().unwrap()).commands;
    commands[1] = Command::Redacted(commands[1].compute_digest());
    let mut deliver_segment = |index, segment| {
        cluster.call_engine(index, |engine, now| engine.handle_message(sender, Message::Segment(segment), now)).unwrap()
    };
    assert!(matches!(deliver_segment(4, censored), Err(Error::CommandsMismatch { .. })));
    assert!(matches!(deliver_segment(5, redacted.clone()), Err(Error::RedactedBlock { .. })));
    assert_eq!(deliver_segment(4, redacted), Ok(()));
    assert_eq!([1, 2].map(|id| cluster.is_applied(4, id)), [false, true]);
}

#[test]
fn read_barrier_waits_for_a_block_that_only_one_node_has_committed() {
    let mut cluster = Cluster::start_validators(1, 4);
    cluster.add_node(4);
    cluster.start_nodes([4]);
    cluster.commit_command(0);
    let id = cluster.submit_command(0, None);
    // The prevotes have arrived, and only node 0 receives the precommits.
    cluster.advance_time(2 * cluster.network.one_way_delay);
    cluster.network.cut_links_where(5, |sender, receiver| receiver != 0 && sender != 4 && receiver != 4);
    cluster.wait_until("the commit", |cluster| cluster.is_applied(0, id)).unwrap();
    cluster.crash_nodes([0]);
    cluster.request_read_barrier(4);
    cluster.advance_time(Duration::from_secs(2));
    assert!(!cluster.is_applied(1, id) && !cluster.nodes[4].barrier_heights.is_empty());
    cluster.network.cut_links.clear();
    cluster.wait_until("the barrier", |cluster| cluster.nodes[4].barrier_heights.is_empty()).unwrap();
    assert!(cluster.is_applied(4, id));
}

#[test]
fn ratification_needs_more_than_two_thirds_of_the_base_committee() {
    let mut cluster = Cluster::start_validators(4, 3);
    let (base, chain_id) = (cluster.genesis.get_point(), cluster.genesis.chain_id);
    cluster.crash_nodes(8..12);
    cluster.submit_command(0, Some(create_committee(Scheme::Ed25519, 0..8, 2)));
    cluster.wait_until("the eviction", |cluster| cluster.get_engine(0).get_tip().committee != base.committee).unwrap();
    cluster.call_engine(0, |engine, _| engine.request_ratification(base.clone()));
    cluster.advance_time(Duration::from_secs(20));
    assert_eq!(cluster.nodes[0].ratification, None);
    cluster.start_nodes([8]);
    cluster.wait_until("the ratification", |cluster| cluster.nodes[0].ratification.is_some()).unwrap();
    cluster.check_safety().unwrap();

    let modifications: [fn(&mut Ratification); 3] = [
        |ratification| _ = ratification.signatures.pop_first(),
        |ratification| ratification.point.digest.0[0] ^= 1,
        |ratification| ratification.point.committee = create_committee(Scheme::Ed25519, 0..1, 1),
    ];
    for modify_ratification in modifications {
        let mut modified = cluster.nodes[0].ratification.clone().unwrap();
        modify_ratification(&mut modified);
        assert!(modified.verify_signatures(chain_id, &base, &*cluster.nodes[0].signer).is_err());
    }
}
