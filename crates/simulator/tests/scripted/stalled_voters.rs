//! Voters whose event loops block repeatedly while their consensus members run.

use std::time::Duration;

use shapeshift_protocol::io::TICK_INTERVAL;
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

fn form_cluster() -> TestCluster {
    let mut config = create_config(2, 3);
    config.membership = Default::default();
    TestCluster::form(config)
}

/// Blocks the event loops of `voters` ten times, for 6 s after every second tick. Returns the saved step after each.
fn stall_voters(cluster: &mut TestCluster, voters: &[usize]) -> [u64; 10] {
    let (slow_voters, (queue_sender, queue)) = (voters.to_vec(), std::sync::mpsc::channel());
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        !slow_voters.contains(&recipient) || queue_sender.send((sender, recipient, message.clone())).is_err()
    });
    [(); 10].map(|()| {
        cluster.paused_nodes.extend(voters);
        cluster.run_for(Duration::from_secs(6));
        cluster.paused_nodes.clear();
        for (sender, recipient, message) in queue.try_iter() {
            cluster.handle_input(recipient, Input::Message { peer: cluster.nodes[sender].identity, message });
        }
        cluster.run_for(2 * TICK_INTERVAL);
        cluster.ledger.get_saved_step()
    })
}

#[test]
fn coordinator_with_a_slow_disk_is_replaced() {
    for is_coordinator in [false, true] {
        let mut cluster = form_cluster();
        let slow_voter = (0..3).find(|index| (cluster.leader == Some(*index)) == is_coordinator).unwrap();
        let saved_steps = stall_voters(&mut cluster, &[slow_voter]);
        assert!(saved_steps[9] - saved_steps[6] > 20, "is_coordinator = {is_coordinator}: {saved_steps:?}");
        assert!(cluster.get_status(slow_voter).warnings.concat().contains("event loop stalls"));
    }
}

#[test]
fn keep_the_leader_while_every_validator_stalls() {
    let mut cluster = form_cluster();
    let expected_term = cluster.term;
    stall_voters(&mut cluster, &[0, 1, 2, 3, 4, 5]);
    assert_eq!(cluster.term, expected_term);
}

#[test]
fn training_resumes_after_every_voter_has_stalled() {
    let mut cluster = form_cluster();
    stall_voters(&mut cluster, &[0, 1, 2]);
    cluster.wait_for_steps(3);
}

#[test]
fn replace_each_stalling_leader_once() {
    let mut cluster = form_cluster();
    let first_count = cluster.term_count;
    for _ in 0..4 {
        let leader = cluster.leader.unwrap();
        stall_voters(&mut cluster, &[leader]);
        cluster.run_for(Duration::from_secs(5));
    }
    assert_eq!(cluster.term_count, first_count + 4);
}

#[test]
fn name_a_late_coordinator_instead_of_missing_voters() {
    let mut cluster = form_cluster();
    let leader = cluster.leader.unwrap();
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        ![sender, recipient].contains(&leader) || !matches!(message, Message::Control(_))
    });
    cluster.run_for(Duration::from_secs(4));
    let reasons = cluster.get_status((leader + 1) % 3).wait_reasons.concat();
    assert!(reasons.contains(&format!("have chosen {}", cluster.nodes[leader].identity)), "{reasons}");
    assert!(!reasons.contains("propose recover"), "{reasons}");
}
