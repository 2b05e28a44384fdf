//! Delivery, ordering and limits.

use std::time::Duration;

use bytes::Bytes;
use iroh::{
    Endpoint, EndpointAddr, EndpointId,
    endpoint::{ConnectionError, presets},
};
use shapeshift_network::{LinkConditions, MAX_MESSAGE_BYTES, Network, NetworkConfig, Priority, SendOrder};

use crate::support::*;

fn build_payload(index: usize) -> Bytes {
    let length = [0, 1, 17_000, 1400, 300_000][index % 5];
    (0..length).map(|offset| (offset * 31 + index) as u8).collect()
}

async fn assert_ordered_delivery(sender: &Node, receiver: &mut Node) {
    const MESSAGE_COUNT: usize = 20;
    for index in 0..MESSAGE_COUNT {
        Priority::ALL.into_iter().for_each(|priority| sender.network.send(receiver.id, priority, build_payload(index)));
    }
    let mut next_indices = [0; 4];
    while next_indices != [MESSAGE_COUNT; 4] {
        let message = receiver.receive_message().await;
        let index = &mut next_indices[message.priority as usize];
        assert_eq!(message.peer, sender.id);
        assert!(message.bytes == build_payload(*index), "{:?} message {index} differs", message.priority);
        *index += 1;
    }
}

#[tokio::test]
async fn delivers_in_order_and_counts_traffic() {
    let (first, mut second) = Node::start_pair(build_config(1), build_config(2)).await;
    assert_ordered_delivery(&first, &mut second).await;
    let (sent, received) = (first.network.get_traffic(), second.network.get_traffic());
    assert_eq!(sent.sent_bytes, [4 * 318_401; 4]);
    assert_eq!(received.received_bytes, sent.sent_bytes);
    assert!(sent.wire_sent_bytes > 16 * 318_401);
    assert_eq!(sent.connection_count, 1);
}

#[tokio::test]
async fn delivers_in_order_despite_loss_and_jitter() {
    let link = LinkConditions { loss_probability: 0.02, jitter: Duration::from_millis(5), ..build_link() };
    let (first, mut second) =
        Node::start_pair(build_emulated_config(1, link.clone()), build_emulated_config(2, link)).await;
    assert_ordered_delivery(&first, &mut second).await;
    assert!(first.network.get_traffic().lost_packet_count > 0);
    assert!(first.get_link(second.id).round_trip_time.unwrap() >= Duration::from_millis(20));
}

#[tokio::test]
async fn adds_parity_to_tensors_only_under_random_loss() {
    for loss_probability in [0.0, 0.01] {
        let link = LinkConditions { loss_probability, ..build_link() };
        let (first, mut second) =
            Node::start_pair(build_emulated_config(1, link), build_emulated_config(2, build_link())).await;
        for index in 0..100 {
            first.network.send(second.id, Priority::Tensor, build_payload(index));
            first.network.send(second.id, Priority::Tensor, build_payload(5 * index + 2));
            assert!(second.receive_message().await.bytes == build_payload(index), "message {index} differs");
            assert!(second.receive_message().await.bytes == build_payload(5 * index + 2), "tensor {index} differs");
        }
        let sent_bytes = first.network.get_traffic().sent_bytes[Priority::Tensor as usize];
        let parity_bytes = sent_bytes - second.network.get_traffic().received_bytes[Priority::Tensor as usize];
        assert_eq!(parity_bytes > 0, loss_probability > 0.0, "parity_bytes = {parity_bytes}");
    }
}

#[tokio::test]
async fn control_overtakes_tensors_for_other_peers() {
    let config = NetworkConfig { upload_limit_bits_per_second: Some(1_000_000), ..build_config(1) };
    let (sender, mut tensor_receiver) = Node::start_pair(config, build_config(2)).await;
    let mut control_receiver = Node::start(build_config(3)).await;
    sender.add_peer(&control_receiver);
    (0..1000).for_each(|_| sender.network.send(tensor_receiver.id, Priority::Tensor, vec![0; 17_000].into()));
    tensor_receiver.receive_message().await;
    sender.deliver_text(&mut control_receiver, "heartbeat").await;
    assert!(sender.get_link(tensor_receiver.id).queued_tensor_bytes > 10_000_000);
    assert!(sender.network.get_traffic().uplink_bits_per_second.unwrap() <= 1_000_000);
}

#[tokio::test]
async fn lower_rank_overtakes_tensors_for_all_peers() {
    let config = NetworkConfig { upload_limit_bits_per_second: Some(1_000_000), ..build_config(1) };
    let (sender, mut first) = Node::start_pair(config, build_config(2)).await;
    let mut second = Node::start(build_config(3)).await;
    sender.add_peer(&second);
    sender.deliver_text(&mut second, "connected").await;
    let send_tensor = |receiver: &Node, rank: u8| {
        sender.network.send_parts(
            receiver.id,
            Priority::Tensor,
            SendOrder { rank: rank.into(), is_sequential: false },
            [Bytes::new(), vec![rank; 17_000].into()],
        );
    };
    (0..1000).for_each(|_| send_tensor(&first, 2));
    (0..1000).for_each(|_| send_tensor(&second, 3));
    first.receive_message().await;
    // A tensor of rank 3 has left the queue already, and must not wait for those of rank 2.
    send_tensor(&second, 1);
    while second.receive_message().await.bytes[0] != 1 {}
    assert!([first.id, second.id].iter().all(|id| sender.get_link(*id).queued_tensor_bytes > 10_000_000));
}

#[tokio::test]
async fn sequential_tensor_is_sent_whole_before_a_later_one_for_another_peer() {
    let config = NetworkConfig { upload_limit_bits_per_second: Some(1_000_000), ..build_config(1) };
    let (sender, mut first) = Node::start_pair(config, build_config(2)).await;
    let mut second = Node::start(build_config(3)).await;
    sender.add_peer(&second);
    for receiver in [&mut first, &mut second] {
        sender.deliver_text(receiver, "connected").await;
    }
    let order = SendOrder { rank: 0, is_sequential: true };
    for (receiver, length) in [(&first, 300_000), (&second, 100_000)] {
        sender.network.send_parts(receiver.id, Priority::Tensor, order, [Bytes::new(), vec![0; length].into()]);
    }
    second.receive_message().await;
    let sent_bytes = sender.network.get_traffic().sent_bytes[Priority::Tensor as usize];
    assert!(sent_bytes >= 400_000, "sent_bytes = {sent_bytes}");
}

#[tokio::test]
async fn tensors_that_wait_for_a_slow_path_count_as_queued() {
    let slow_link = LinkConditions { downlink_bits_per_second: Some(1_000_000), ..build_link() };
    let (sender, mut receiver) =
        Node::start_pair(build_emulated_config(1, build_link()), build_emulated_config(2, slow_link)).await;
    let mut fast_receiver = Node::start(build_emulated_config(3, build_link())).await;
    sender.add_peer(&fast_receiver);
    sender.network.send(fast_receiver.id, Priority::Tensor, vec![0; 5_000_000].into());
    fast_receiver.receive_message().await;
    // The scheduler now passes all of these to QUIC long before the path has carried them.
    (0..100).for_each(|_| sender.network.send(receiver.id, Priority::Tensor, vec![0; 17_000].into()));
    for _ in 0..15 {
        receiver.receive_message().await;
    }
    assert!(sender.get_link(receiver.id).queued_tensor_bytes > 0);
}

#[tokio::test]
async fn sender_drops_only_oversized_messages() {
    let (first, mut second) = Node::start_pair(build_config(1), build_config(2)).await;
    first.network.send(second.id, Priority::Bulk, vec![0; MAX_MESSAGE_BYTES + 1].into());
    first.network.send(second.id, Priority::Bulk, vec![0; MAX_MESSAGE_BYTES].into());
    assert_eq!(second.receive_message().await.bytes.len(), MAX_MESSAGE_BYTES);
    assert_eq!(first.network.get_traffic().dropped_message_count, 1);
}

#[tokio::test]
async fn delivers_tensors_beyond_the_queue_limit_and_the_receive_budget() {
    let (first, mut second) = Node::start_pair(build_config(1), build_config(2)).await;
    let payload = Bytes::from(build_payload(2).repeat(8000));
    [&first, &second].into_iter().for_each(|node| node.network.set_max_tensor_bytes(payload.len() + 1));
    for index in 0..3 {
        first.network.send_parts(
            second.id,
            Priority::Tensor,
            SendOrder::default(),
            [vec![index].into(), payload.clone()],
        );
    }
    let dequeued = tokio::spawn(first.network.wait_until_dequeued(second.id, Priority::Tensor));
    for index in 0..3 {
        let message = second.receive_message().await;
        assert!(message.bytes[0] == index && message.bytes[1..] == payload, "message {index} differs");
        // The first message fills the receive budget, so the second cannot be written to its end.
        assert!(index > 0 || !dequeued.is_finished());
    }
    tokio::time::timeout(TIMEOUT, dequeued).await.unwrap().unwrap();
}

#[tokio::test]
async fn delivers_chunked_tensors_with_parity() {
    let link = LinkConditions { loss_probability: 0.01, ..build_link() };
    let (first, mut second) =
        Node::start_pair(build_emulated_config(1, link), build_emulated_config(2, build_link())).await;
    let payload = Bytes::from(build_payload(2).repeat(200));
    for length in [payload.len(), 0, 1 << 20, (1 << 20) + 1, 32_764, 32_765, payload.len()] {
        first.network.send_parts(
            second.id,
            Priority::Tensor,
            SendOrder::default(),
            ["prefix".into(), payload.slice(..length)],
        );
        assert!(second.receive_message().await.bytes == [b"prefix", &payload[..length]].concat(), "length = {length}");
    }
    let sent_bytes = first.network.get_traffic().sent_bytes[Priority::Tensor as usize];
    assert!(sent_bytes > second.network.get_traffic().received_bytes[Priority::Tensor as usize] + 10_000);
}

#[tokio::test]
async fn receiver_refuses_malformed_streams() {
    let mut node = Node::start(build_config(1)).await;
    let resolver = iroh::dns::DnsResolver::builder().disable_fallback().build();
    let builder = Endpoint::builder(presets::Minimal).dns_resolver(resolver).clear_ip_transports();
    let client = builder.bind_addr("127.0.0.1:0").unwrap().bind().await.unwrap();
    let address = EndpointAddr::new(EndpointId::from_bytes(&node.id).unwrap())
        .with_ip_addr(node.network.get_local_addresses()[0].parse().unwrap());
    let hello = [&[1][..], &[7; 32], &[1]].concat();
    let cases: [(&[u8], &[u8], &str); 5] = [
        (&hello, &[2, 0, 0, 0, 64, 0, 0, 0, 0, 1, 0, 0, 0, 1, 0, 0, 0], "message of 4294967296 bytes exceeds"),
        (&hello, &[2, 0, 0, 0, 64, 3, 0, 0, 0, 0, 0, 0, 0, 4, 0, 0, 0], "chunk of 4 bytes exceeds the 3 bytes"),
        (&hello, &[0, 255, 255, 255, 255], "message of 1610612735 bytes exceeds"),
        (&hello, &[9], "unknown priority 9"),
        (&[1], &[0, 0, 0, 0, 0], "malformed hello"),
    ];
    for (hello, data, expected_reason) in cases {
        let connection = client.connect(address.clone(), b"shapeshift").await.unwrap();
        let mut streams = [connection.open_uni().await.unwrap(), connection.open_uni().await.unwrap()];
        streams[1].write_all(data).await.unwrap();
        streams[0].write_all(hello).await.unwrap();
        streams[0].finish().unwrap();
        let ConnectionError::ApplicationClosed(close) = connection.closed().await else { panic!("expected a reason") };
        assert!(String::from_utf8_lossy(&close.reason).contains(expected_reason), "{close}");
    }
    assert!(node.receiver.try_recv().is_err());
}

#[tokio::test]
async fn close_delivers_queued_messages() {
    let (first, mut second) = Node::start_pair(build_config(1), build_config(2)).await;
    first.deliver_text(&mut second, "first").await;
    first.send_text(second.id, "last");
    first.network.close().await;
    assert_eq!(second.receive_message().await.bytes, "last");
    wait_until(|| second.network.get_traffic().connection_count == 0).await;
}

#[tokio::test]
async fn bind_errors_name_the_parameter() {
    let node = Node::start(build_config(1)).await;
    let used_address = node.network.get_local_addresses().remove(0);
    let cases = [
        (NetworkConfig { listen: used_address.parse().unwrap(), ..build_config(2) }, used_address.as_str()),
        (
            NetworkConfig { upload_limit_bits_per_second: Some(0), ..build_config(2) },
            "upload_limit_bits_per_second is 0",
        ),
        (NetworkConfig { is_relay_only: true, ..build_config(2) }, "requires a relay"),
        (NetworkConfig { relay: Some("localhost".into()), ..build_config(2) }, "http://HOST:PORT"),
        (
            build_emulated_config(2, LinkConditions { loss_probability: f64::NAN, ..build_link() }),
            "loss_probability is NaN",
        ),
        (build_emulated_config(2, LinkConditions { region: 1, ..build_link() }), "region is 1"),
    ];
    for (config, expected) in cases {
        let error = Network::bind(config).await.err().unwrap().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
