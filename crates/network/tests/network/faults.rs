//! Random faults under load.

use std::{
    collections::{BTreeSet, HashMap},
    time::Duration,
};

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use shapeshift_network::{LinkConditions, PeerId, Priority};

use crate::support::*;

const CLUSTER_SIZE: u8 = 5;

fn build_payload(sequence_number: u64) -> Bytes {
    sequence_number.to_le_bytes().repeat([1, 1, 3, 200, 2000][sequence_number as usize % 5]).into()
}

/// The receiving side's record: the sequence numbers by receiver index, sender and priority.
#[derive(Default)]
struct Deliveries(HashMap<(usize, PeerId, Priority), Vec<u64>>);

impl Deliveries {
    fn drain_nodes(&mut self, nodes: &mut [Node]) {
        for (index, node) in nodes.iter_mut().enumerate() {
            while let Ok(message) = node.receiver.try_recv() {
                let sequence_number = u64::from_le_bytes(message.bytes[..8].try_into().unwrap());
                assert!(message.bytes == build_payload(sequence_number), "message {sequence_number} is corrupt");
                let received = self.0.entry((index, message.peer, message.priority)).or_default();
                assert!(!received.contains(&sequence_number), "message {sequence_number} is duplicated");
                received.push(sequence_number);
            }
        }
    }
}

#[tokio::test]
async fn messages_stay_intact_and_all_links_recover() {
    let mut random = SmallRng::seed_from_u64(1);
    let mut nodes = Vec::new();
    for key in 0..CLUSTER_SIZE {
        nodes.push(Node::start(build_emulated_config(key, build_link())).await);
    }
    let mut deliveries = Deliveries::default();
    let mut sequence_number = 0;
    for tick in 0..800 {
        let index = random.random_range(0..nodes.len());
        if tick % 100 == 99 {
            nodes[index] = Node::start(build_emulated_config(index as u8, build_link())).await;
        } else if tick % 10 == 0 {
            let loss_probability = [0.0, 0.05, 0.4][random.random_range(0..3)];
            let conditions =
                LinkConditions { loss_probability, partition: random.random_bool(0.2).into(), ..build_link() };
            nodes[index].network.set_link_conditions(conditions).unwrap();
        }
        for sender in &nodes {
            let receiver = &nodes[random.random_range(0..nodes.len())];
            sequence_number += 1;
            sender.add_peer(receiver);
            sender.network.send(receiver.id, Priority::ALL[random.random_range(0..4)], build_payload(sequence_number));
        }
        deliveries.drain_nodes(&mut nodes);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }

    nodes.iter().for_each(|node| node.network.set_link_conditions(build_link()).unwrap());
    let last_faulty_number = sequence_number;
    wait_until(|| {
        deliveries.drain_nodes(&mut nodes);
        let mut is_recovered = true;
        for (index, receiver) in nodes.iter().enumerate() {
            for sender in nodes.iter().filter(|sender| sender.id != receiver.id) {
                for priority in Priority::ALL {
                    let received = deliveries.0.entry((index, sender.id, priority)).or_default();
                    if received.iter().all(|number| *number <= last_faulty_number) {
                        is_recovered = false;
                        sequence_number += 5;
                        sender.add_peer(receiver);
                        sender.network.send(receiver.id, priority, build_payload(sequence_number.next_multiple_of(5)));
                    }
                }
            }
        }
        is_recovered
    })
    .await;
}

/// With the ACK frequency extension, noq would panic here, in a loss probe that is too small for the retransmitted frame.
#[tokio::test]
async fn connections_survive_heavy_loss_right_after_their_handshakes() {
    const CLIENT_COUNT: u8 = 60;
    let lossy_link = LinkConditions { loss_probability: 0.5, ..build_link() };
    let mut server = Node::start(build_emulated_config(0, lossy_link.clone())).await;
    let mut clients = Vec::new();
    for key in 1..=CLIENT_COUNT {
        let (client, receiver) = bind_client(build_emulated_config(key, lossy_link.clone())).await;
        client.set_peer_addresses(server.id, server.network.get_local_addresses());
        client.connect(server.id);
        clients.push((client, receiver));
    }
    tokio::time::sleep(Duration::from_secs(4)).await;
    let networks = || clients.iter().map(|(client, _)| client);
    for network in networks().chain([&server.network]) {
        network.set_link_conditions(build_link()).unwrap();
        // A panic in a connection's task poisons its lock, so this would panic too.
        assert!(network.get_traffic().connection_count <= 4 * usize::from(CLIENT_COUNT));
    }
    let mut senders = BTreeSet::new();
    wait_until(|| {
        senders.extend(std::iter::from_fn(|| server.receiver.try_recv().ok()).map(|message| message.peer));
        let waiting_clients = networks().filter(|client| !senders.contains(&client.get_local_id()));
        waiting_clients.for_each(|client| client.send(server.id, Priority::Control, "request".into()));
        senders.len() == usize::from(CLIENT_COUNT)
    })
    .await;
}
