//! Restarts, pauses, partitions and incompatible peers.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use shapeshift_network::{Incompatibility, LinkConditions, NetworkConfig, Priority};

use crate::support::*;

/// The configurations of a plain and an emulated node.
const CONFIG_BUILDERS: [fn(u8) -> NetworkConfig; 2] = [build_config, |key| build_emulated_config(key, build_link())];

#[tokio::test]
async fn replies_use_the_inbound_connection() {
    let (mut client, mut server) = tokio::join!(Node::start(build_config(1)), Node::start(build_config(2)));
    client.add_peer(&server);
    client.deliver_text(&mut server, "request").await;
    server.deliver_text(&mut client, "reply").await;
    assert_eq!(server.network.get_traffic().connection_count, 1);
}

#[tokio::test]
async fn surge_of_dials_beyond_the_handshake_window_connects_each_peer_once() {
    const CLIENT_COUNT: usize = 200;
    let mut server = Node::start(build_config(0)).await;
    let mut clients = Vec::new();
    for key in 1..=CLIENT_COUNT as u8 {
        clients.push(bind_client(build_config(key)).await);
    }
    for (client, _) in &clients {
        client.set_peer_addresses(server.id, server.network.get_local_addresses());
        client.send(server.id, Priority::Control, "request".into());
    }
    let (start_time, mut is_overloaded) = (Instant::now(), false);
    let (mut senders, mut repeated_counts) = (BTreeSet::new(), [0; CLIENT_COUNT]);
    wait_until(|| {
        while let Ok(message) = server.receiver.try_recv() {
            assert!(senders.insert(message.peer));
        }
        // An overloaded server admits dials slowly. After 10 s, queued messages and unused first connections expire.
        is_overloaded |= !server.network.get_timeout_margin().is_zero();
        if is_overloaded && start_time.elapsed() > Duration::from_secs(10) {
            for ((client, _), repeated_count) in clients.iter().zip(&mut repeated_counts) {
                client.connect(server.id);
                if client.get_traffic().dropped_message_count > *repeated_count {
                    *repeated_count += 1;
                    client.send(server.id, Priority::Control, "request".into());
                }
            }
        }
        senders.len() == CLIENT_COUNT && server.network.get_traffic().connection_count == CLIENT_COUNT
    })
    .await;
}

#[tokio::test]
async fn simultaneous_dials_lose_and_reorder_nothing() {
    let (mut first, mut second) = Node::start_pair(CONFIG_BUILDERS[1](1), CONFIG_BUILDERS[1](2)).await;
    for index in 0..100 {
        first.network.send(second.id, Priority::Tensor, vec![index].into());
        second.network.send(first.id, Priority::Tensor, vec![index].into());
        tokio::time::sleep(Duration::from_millis(2)).await;
    }
    for index in 0..100 {
        assert_eq!(first.receive_message().await.bytes, vec![index]);
        assert_eq!(second.receive_message().await.bytes, vec![index]);
    }
}

/// The offsets cover every order of the two handshakes' packets.
#[tokio::test]
async fn simultaneous_dials_leave_one_connection() {
    let link = LinkConditions::new(100_000_000, Duration::from_millis(200));
    let exchange_messages = async |keys: [u8; 2], offset: Duration| {
        let [first, second] = keys.map(|key| build_emulated_config(key, link.clone()));
        let (mut first, mut second) = Node::start_pair(first, second).await;
        first.network.send(second.id, Priority::Tensor, vec![0].into());
        tokio::time::sleep(offset).await;
        second.network.send(first.id, Priority::Tensor, vec![0].into());
        let receive_both = async |first: &mut Node, second: &mut Node| {
            first.receive_message().await;
            second.receive_message().await;
        };
        receive_both(&mut first, &mut second).await;
        let deadline = tokio::time::Instant::now() + TIMEOUT;
        for round in 0.. {
            if round > 2 && [&first, &second].iter().all(|node| node.network.get_traffic().connection_count == 1) {
                break;
            }
            assert!(tokio::time::Instant::now() < deadline, "two connections remain with offset {offset:?}");
            first.network.send(second.id, Priority::Tensor, vec![0].into());
            second.network.send(first.id, Priority::Tensor, vec![0].into());
            receive_both(&mut first, &mut second).await;
        }
    };
    for keys in [[1, 2], [2, 1]] {
        let run_case = |milliseconds| exchange_messages(keys, Duration::from_millis(milliseconds));
        tokio::join!(run_case(0), run_case(50), run_case(150), run_case(250), run_case(450));
    }
}

#[tokio::test]
async fn reaches_a_restarted_peer_that_does_not_dial() {
    for build_config in CONFIG_BUILDERS {
        for has_same_address in [true, false] {
            let (sender, mut receiver) = Node::start_pair(build_config(1), build_config(2)).await;
            sender.deliver_text(&mut receiver, "before").await;
            let mut config = build_config(2);
            if has_same_address {
                config.listen =
                    receiver.network.get_local_addresses()[0].trim_start_matches("emulated://").parse().unwrap();
            }
            let id = receiver.id;
            drop(receiver);
            sender.send_text(id, "lost");
            sender.wait_until_unreachable(id).await;
            let mut receiver = Node::start(config).await;
            sender.add_peer(&receiver);
            // The message expires before the idle timeout of the old connection.
            sender.deliver_text(&mut receiver, "after").await;
            wait_until(|| sender.get_link(id).unreachable_duration.is_zero()).await;
        }
    }
}

#[tokio::test]
async fn replies_go_to_the_newest_process_of_a_key() {
    for build_config in CONFIG_BUILDERS {
        let (mut server, mut old_process) = Node::start_pair(build_config(1), build_config(2)).await;
        old_process.deliver_text(&mut server, "old").await;
        let mut new_process = Node::start(build_config(2)).await;
        new_process.add_peer(&server);
        new_process.deliver_text(&mut server, "new").await;
        server.deliver_text(&mut new_process, "first reply").await;
        // The old process was disconnected, and reconnects without displacing the new one.
        tokio::time::sleep(Duration::from_millis(500)).await;
        wait_until(|| {
            old_process.send_text(server.id, "old");
            server.receiver.try_recv().is_ok()
        })
        .await;
        server.deliver_text(&mut new_process, "second reply").await;
        assert!(old_process.receiver.try_recv().is_err());
    }
}

#[tokio::test]
async fn older_process_that_connects_after_its_successor_learns_that_it_is_superseded() {
    let (mut server, old_process) = Node::start_pair(build_config(1), build_config(2)).await;
    let mut new_process = Node::start(build_config(2)).await;
    new_process.add_peer(&server);
    new_process.deliver_text(&mut server, "new").await;
    wait_until(|| {
        old_process.send_text(server.id, "request");
        server.send_text(old_process.id, "reply");
        old_process.get_link(server.id).is_superseded
    })
    .await;
    assert_eq!(new_process.receive_message().await.bytes, "reply");
    assert!(!new_process.get_link(server.id).is_superseded);
}

#[tokio::test]
async fn paused_peer_loses_no_messages() {
    let (sender, mut receiver) = Node::start_pair(build_config(1), build_config(2)).await;
    sender.deliver_text(&mut receiver, "before").await;
    let pause = receiver.pause().await;
    sender.send_text(receiver.id, "in flight");
    sender.wait_until_unreachable(receiver.id).await;
    sender.send_text(receiver.id, "queued");
    tokio::time::sleep(Duration::from_secs(1)).await;
    drop(pause);
    assert_eq!(receiver.receive_message().await.bytes, "in flight");
    assert_eq!(receiver.receive_message().await.bytes, "queued");
}

#[tokio::test]
async fn brief_pause_expires_nothing_of_a_backlog_that_is_older_than_the_queue_timeout() {
    let (sender, mut receiver) = Node::start_pair(build_config(1), build_config(2)).await;
    // The receiver takes nothing yet, so its channel and the stream's window fill, and the rest stays queued.
    let build_message = |index: u32| index.to_le_bytes().repeat(4096);
    (0..3000).for_each(|index| sender.network.send(receiver.id, Priority::Tensor, build_message(index).into()));
    tokio::time::sleep(Duration::from_secs(11)).await;
    let pause = receiver.pause().await;
    sender.send_text(receiver.id, "unanswered");
    sender.wait_until_unreachable(receiver.id).await;
    drop(pause);
    let mut next_index = 0;
    while next_index < 3000 {
        let message = receiver.receive_message().await;
        if message.priority == Priority::Tensor {
            assert!(message.bytes == build_message(next_index), "message {next_index} differs");
            next_index += 1;
        }
    }
}

#[tokio::test]
async fn partition_blocks_messages_until_it_heals() {
    let (sender, mut receiver) = Node::start_pair(CONFIG_BUILDERS[1](1), CONFIG_BUILDERS[1](2)).await;
    sender.deliver_text(&mut receiver, "before").await;
    receiver.network.set_link_conditions(LinkConditions { partition: 1, ..build_link() }).unwrap();
    sender.network.send(receiver.id, Priority::Tensor, "during".into());
    sender.wait_until_unreachable(receiver.id).await;
    assert!(receiver.receiver.try_recv().is_err());
    sender.send_text(receiver.id, "queued");
    receiver.network.set_link_conditions(build_link()).unwrap();
    while receiver.receive_message().await.bytes != "queued" {}
}

#[tokio::test]
async fn both_sides_learn_why_they_are_incompatible() {
    let cases = [
        (
            NetworkConfig { protocol_version: 2, ..build_config(2) },
            Incompatibility::OutdatedNode { required: 2, local: 1 },
            Incompatibility::OutdatedPeer { required: 2, remote: 1 },
        ),
        (
            NetworkConfig { run_id: [8; 32], ..build_config(2) },
            Incompatibility::Run { remote: [8; 32], local: [7; 32] },
            Incompatibility::Run { remote: [7; 32], local: [8; 32] },
        ),
    ];
    for (config, expected_at_client, expected_at_server) in cases {
        let (client, mut server) = Node::start_pair(build_config(1), config).await;
        client.send_text(server.id, "refused");
        wait_until(|| client.get_link(server.id).incompatibility.as_ref() == Some(&expected_at_client)).await;
        wait_until(|| server.get_link(client.id).incompatibility.as_ref() == Some(&expected_at_server)).await;
        assert!(server.receiver.try_recv().is_err());
    }
}

#[tokio::test]
async fn unknown_and_invalid_peers_are_unreachable() {
    let node = Node::start(build_config(1)).await;
    for peer in [[2; 32], [3; 32], node.id] {
        node.send_text(peer, "undeliverable");
    }
    for peer in [[2; 32], [3; 32], node.id] {
        node.wait_until_unreachable(peer).await;
    }
    wait_until(|| node.network.get_traffic().dropped_message_count == 3).await;
}
