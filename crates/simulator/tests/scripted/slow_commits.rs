//! A run trains under one coordinator on slow disks and slow uplinks, and returns to its rate afterward.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::Duration;

use shapeshift_protocol::io::{LinkState, TICK_INTERVAL};
use shapeshift_protocol::message::{ControlMessage, Priority};
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

fn form_cluster(stage_count: usize, replica_count: usize) -> TestCluster {
    let mut config = create_config(stage_count, replica_count);
    config.membership.eviction_timeout = Duration::from_secs(60);
    let mut cluster = TestCluster::form(config);
    cluster.wait_for_steps(2);
    cluster
}

/// Returns the saved steps and the changes of the coordinator in `seconds`.
fn count_progress(cluster: &mut TestCluster, seconds: u64, mut run_tick: impl FnMut(&mut TestCluster)) -> (u64, usize) {
    let (step, term_count, end_time) =
        (cluster.ledger.get_saved_step(), cluster.term_count, cluster.elapsed + Duration::from_secs(seconds));
    while cluster.elapsed < end_time {
        run_tick(cluster);
    }
    (cluster.ledger.get_saved_step() - step, cluster.term_count - term_count)
}

fn run_tick(cluster: &mut TestCluster) {
    cluster.run_round(TICK_INTERVAL);
}

#[test]
fn coordinator_stops_changing_on_slow_disks() {
    for (slow_stages, seconds) in [(0..1, 4), (0..3, 2), (1..3, 6)] {
        let mut cluster = form_cluster(3, 3);
        let slow_nodes = Vec::from_iter(slow_stages.clone().flat_map(|stage_index| cluster.list_replicas(stage_index)));
        let (prompt_count, _) = count_progress(&mut cluster, 10, run_tick);
        slow_nodes.iter().for_each(|index| cluster.set_write_duration(*index, Duration::from_secs(seconds)));
        // A write takes a random time up to that duration, so a timeout may first expire after many blocks.
        let periods = [(); 8].map(|()| count_progress(&mut cluster, 40 * seconds, run_tick));
        let case = format!("slow_stages={slow_stages:?} seconds={seconds}");
        assert!(periods.iter().all(|(step_count, _)| *step_count > 0), "{case}: {periods:?}");
        assert!(periods[4..].iter().all(|(_, change_count)| *change_count == 0), "{case}: {periods:?}");

        slow_nodes.iter().for_each(|index| cluster.set_write_duration(*index, Duration::ZERO));
        let [_, (step_count, _)] = [20, 10].map(|seconds| count_progress(&mut cluster, seconds, run_tick));
        assert!(10 * step_count >= 9 * prompt_count, "{case}: step_count={step_count} prompt_count={prompt_count}");
    }
}

/// Limits the control messages of `senders` to `bytes_per_second` each, in the transport's order. Returns a tick.
fn limit_uplinks(
    cluster: &mut TestCluster,
    senders: Vec<usize>,
    bytes_per_second: u64,
) -> impl FnMut(&mut TestCluster) + use<> {
    let ((message_sender, messages), limited) = (mpsc::channel(), senders.clone());
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        !limited.contains(&sender)
            || message.get_priority() != Priority::Control
            || message_sender.send((sender, recipient, message.clone())).is_err()
    });
    let mut uplinks = BTreeMap::from_iter(senders.iter().map(|sender| (*sender, (0.0, BTreeMap::new()))));
    let (tick_byte_count, mut message_count) = (bytes_per_second as f64 * TICK_INTERVAL.as_secs_f64(), 0);
    for sender in senders {
        cluster.handle_input(
            sender,
            Input::Links { peers: BTreeMap::new(), uplink_bytes_per_second: Some(bytes_per_second) },
        );
    }
    move |cluster| {
        cluster.run_round(TICK_INTERVAL);
        for (sender, recipient, message) in messages.try_iter() {
            message_count += 1;
            uplinks.get_mut(&sender).unwrap().1.insert((message.get_rank(), message_count), (recipient, message));
        }
        for (sender, (credit, queue)) in &mut uplinks {
            *credit = tick_byte_count.min(*credit + tick_byte_count);
            while *credit > 0.0
                && let Some((_, (recipient, message))) = queue.pop_first()
            {
                *credit -= Message::encode(&message).len() as f64;
                cluster.handle_input(recipient, Input::Message { peer: cluster.nodes[*sender].identity, message });
            }
        }
    }
}

#[test]
fn coordinator_stops_changing_on_slow_uplinks() {
    for (replica_count, bytes_per_second) in [(7, 15_000), (6, 30_000)] {
        let mut cluster = form_cluster(4, replica_count);
        let voters = cluster.list_replicas(0);
        let mut run_tick = limit_uplinks(&mut cluster, voters, bytes_per_second);
        let [_, (step_count, change_count)] = [(); 2].map(|()| count_progress(&mut cluster, 60, &mut run_tick));
        assert!(
            step_count >= 5 && change_count == 0,
            "replica_count={replica_count}: step_count={step_count} change_count={change_count}"
        );
    }
}

#[test]
fn coordinator_keeps_its_role_if_its_heartbeats_are_late_only_while_it_trains() {
    let mut cluster = form_cluster(2, 5);
    // A lead does not judge its own heartbeats, so another voter must coordinate.
    let first_voter = cluster.leader.unwrap();
    cluster.stop_node(first_voter);
    cluster.wait_until(|cluster| cluster.leader.is_some());
    cluster.restart_node(first_voter);
    cluster.run_for(Duration::from_secs(70));
    let (coordinator, term) = (cluster.leader.unwrap(), cluster.term);
    assert!(!cluster.get_status(coordinator).is_lead);

    let (message_sender, messages) = mpsc::channel();
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        let is_held = sender == coordinator && matches!(message, Message::Control(ControlMessage::Heartbeat(_)));
        !is_held || message_sender.send((recipient, message.clone())).is_err()
    });
    let mut was_quarantined = false;
    count_progress(&mut cluster, 40, |cluster| {
        run_tick(cluster);
        let is_quarantined = cluster.ledger.members[&cluster.get_member_id(coordinator).unwrap()].quarantine.is_some();
        was_quarantined |= is_quarantined;
        if is_quarantined || cluster.elapsed.subsec_millis() >= 600 {
            for (recipient, message) in messages.try_iter() {
                cluster.handle_input(recipient, Input::Message { peer: cluster.nodes[coordinator].identity, message });
            }
        }
    });
    assert_eq!((was_quarantined, cluster.term), (true, term));
}

#[test]
fn failover_after_slow_disks_does_not_wait_for_the_extended_timeouts() {
    let mut cluster = form_cluster(3, 3);
    let node_count = cluster.nodes.len();
    for (write_seconds, seconds) in [(4, 200), (0, 20)] {
        (0..node_count).for_each(|index| cluster.set_write_duration(index, Duration::from_secs(write_seconds)));
        cluster.run_for(Duration::from_secs(seconds));
    }
    let (coordinator, crash_time) = (cluster.leader.unwrap(), cluster.elapsed);
    cluster.stop_node(coordinator);
    let (index_sender, sender_indices) = mpsc::channel();
    cluster.interceptor =
        Box::new(move |sender, recipient, _| recipient != coordinator || index_sender.send(sender).is_err());
    let link = LinkState { unreachable_duration: Duration::from_secs(1), ..LinkState::default() };
    let peers = BTreeMap::from([(cluster.nodes[coordinator].identity, link)]);
    while cluster.leader.is_none() {
        assert!(cluster.elapsed - crash_time < Duration::from_secs(10));
        run_tick(&mut cluster);
        // A transport reports a peer as unreachable only after a message to it.
        for index in Vec::from_iter(sender_indices.try_iter()) {
            cluster.handle_input(index, Input::Links { peers: peers.clone(), uplink_bytes_per_second: None });
        }
    }
}

#[test]
fn wait_for_a_returned_majority_of_stage_0_does_not_grow_with_its_outage() {
    for (outage_seconds, absent_index) in (0..3).flat_map(|index| [(160, index), (330, index)]) {
        let mut cluster = form_cluster(4, 3);
        let mut voters = cluster.list_replicas(0);
        voters.iter().for_each(|index| cluster.stop_node(*index));
        cluster.run_for(Duration::from_secs(outage_seconds));
        voters.remove(absent_index);
        voters.iter().for_each(|index| cluster.restart_node(*index));
        let (step_count, _) = count_progress(&mut cluster, 20, run_tick);
        assert!(step_count > 0, "outage_seconds={outage_seconds} absent_index={absent_index}");
    }
}

#[test]
fn role_settles_on_the_only_voter_with_a_fast_disk() {
    for fast_index in 0..3 {
        let mut cluster = form_cluster(2, 3);
        let mut slow_voters = cluster.list_replicas(0);
        let fast_voter = slow_voters.remove(fast_index);
        // Such writes are too short for a timeout.
        slow_voters.iter().for_each(|index| cluster.set_write_duration(*index, Duration::from_millis(600)));
        count_progress(&mut cluster, 40, run_tick);
        let (_, change_count) = count_progress(&mut cluster, 120, run_tick);
        assert_eq!((cluster.leader, change_count), (Some(fast_voter), 0), "fast_index={fast_index}");
    }
}

#[test]
#[should_panic(expected = "known issue: the choice of the coordinator ignores round trips")]
fn known_issue_distant_coordinator_passes_its_role() {
    let mut cluster = form_cluster(2, 3);
    let (coordinator, (message_sender, messages)) = (cluster.leader.unwrap(), mpsc::channel());
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        sender != coordinator || message_sender.send((recipient, message.clone())).is_err()
    });
    let mut delayed_messages = std::collections::VecDeque::new();
    let (step_count, _) = count_progress(&mut cluster, 120, |cluster| {
        run_tick(cluster);
        delayed_messages.extend(messages.try_iter().map(|it| (cluster.elapsed + Duration::from_millis(300), it)));
        while let Some((_, (recipient, message))) = delayed_messages.pop_front_if(|(time, _)| *time <= cluster.elapsed)
        {
            cluster.handle_input(recipient, Input::Message { peer: cluster.nodes[coordinator].identity, message });
        }
    });
    assert!(step_count > 0);
    assert_ne!(cluster.leader, Some(coordinator), "known issue: the choice of the coordinator ignores round trips");
}
