//! The self-hosted relay.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use shapeshift_network::{NetworkConfig, NetworkProblem, Priority, Relay, RelayConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};

use crate::support::*;

async fn start_relay() -> Relay {
    Relay::bind(RelayConfig { listen: "127.0.0.1:0".parse().unwrap(), client_limit_bits_per_second: None })
        .await
        .unwrap()
}

#[tokio::test]
async fn relay_only_node_exchanges_messages_with_a_node_without_a_relay() {
    let relay = start_relay().await;
    let advertise = vec!["127.0.0.1:7000".to_owned()];
    let config = NetworkConfig { relay: Some(relay.get_url()), is_relay_only: true, advertise, ..build_config(1) };
    let (mut hidden, mut public) = Node::start_pair(config, build_config(2)).await;
    assert_eq!(hidden.network.get_local_addresses(), [relay.get_url()]);
    public.network.trust_addresses([relay.get_url()]);
    public.deliver_text(&mut hidden, "request").await;
    hidden.network.send(public.id, Priority::Bulk, vec![5; 4 << 20].into());
    assert!(public.receive_message().await.bytes == vec![5; 4 << 20]);
    assert!(public.get_link(hidden.id).is_relayed);
}

#[tokio::test]
async fn node_names_its_relay_while_that_is_down() {
    let relay = start_relay().await;
    let url = relay.get_url();
    let config = NetworkConfig { relay: Some(url.clone()), is_relay_only: true, ..build_config(1) };
    let (mut hidden, public) = Node::start_pair(config, build_config(2)).await;
    public.network.trust_addresses([url.clone()]);
    public.deliver_text(&mut hidden, "request").await;
    relay.shut_down().await;
    wait_until(|| hidden.network.list_problems() == [NetworkProblem::UnreachableRelay(url.clone())]).await;
    let listen = url.trim_start_matches("http://").trim_end_matches('/').parse().unwrap();
    let _relay = Relay::bind(RelayConfig { listen, client_limit_bits_per_second: None }).await.unwrap();
    wait_until(|| hidden.network.list_problems().is_empty()).await;
}

#[tokio::test]
async fn older_relay_only_process_learns_that_it_is_superseded() {
    let relay = start_relay().await;
    let [server, clone] =
        [1, 2].map(|key| NetworkConfig { relay: Some(relay.get_url()), is_relay_only: true, ..build_config(key) });
    let (mut server, old_process) = Node::start_pair(server, clone.clone()).await;
    old_process.deliver_text(&mut server, "old").await;
    let new_process = Node::start(clone).await;
    new_process.add_peer(&server);
    new_process.deliver_text(&mut server, "new").await;
    wait_until(|| {
        old_process.send_text(server.id, "request");
        old_process.get_link(old_process.id).is_superseded
    })
    .await;
    assert!(!new_process.get_link(new_process.id).is_superseded);
}

/// Forwards TCP connections to `relay`. Returns its own URL, and the bytes that the relay has sent to its clients,
/// which WebSocket does not mask. Each read from a client is forwarded after `delay`.
async fn start_recording_proxy(relay: &Relay, delay: Duration) -> (String, Arc<Mutex<Vec<u8>>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let relay_address = relay.get_url().trim_start_matches("http://").trim_end_matches('/').to_owned();
    let (url, recording) = (format!("http://{}/", listener.local_addr().unwrap()), Arc::new(Mutex::new(Vec::new())));
    let shared_recording = recording.clone();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let (mut client_reader, mut client_writer) = client.into_split();
            let (mut relay_reader, mut relay_writer) = TcpStream::connect(&relay_address).await.unwrap().into_split();
            tokio::spawn(async move {
                let mut buffer = Vec::with_capacity(1 << 16);
                while client_reader.read_buf(&mut buffer).await? > 0 {
                    tokio::time::sleep(delay).await;
                    relay_writer.write_all(&buffer).await?;
                    buffer.clear();
                }
                std::io::Result::Ok(())
            });
            let recording = shared_recording.clone();
            tokio::spawn(async move {
                let mut buffer = Vec::new();
                while relay_reader.read_buf(&mut buffer).await? > 0 {
                    recording.lock().unwrap().extend(&buffer);
                    client_writer.write_all(&std::mem::take(&mut buffer)).await?;
                }
                std::io::Result::Ok(())
            });
        }
    });
    (url, recording)
}

#[tokio::test]
async fn relay_sees_identities_but_no_plaintext() {
    let relay = start_relay().await;
    let (url, recording) = start_recording_proxy(&relay, Duration::ZERO).await;
    let [first, second] =
        [1, 2].map(|key| NetworkConfig { relay: Some(url.clone()), is_relay_only: true, ..build_config(key) });
    let (sender, mut receiver) = Node::start_pair(first, second).await;
    let (marker, repetition_count) = (b"weights of stage", 4096);
    sender.network.send(receiver.id, Priority::Bulk, marker.repeat(repetition_count).into());
    assert!(receiver.receive_message().await.bytes == marker.repeat(repetition_count));

    let recording = recording.lock().unwrap();
    assert!(recording.len() > marker.len() * repetition_count);
    assert!(recording.windows(32).any(|window| window == sender.id));
    assert!(!recording.windows(marker.len()).any(|window| window == marker));
}

#[tokio::test]
async fn relayed_connection_becomes_direct() {
    let relay = start_relay().await;
    let [first, second] = [1, 2].map(|key| NetworkConfig { relay: Some(relay.get_url()), ..build_config(key) });
    let (first, mut second) = tokio::join!(Node::start(first), Node::start(second));
    first.network.set_peer_addresses(second.id, vec![relay.get_url()]);
    first.deliver_text(&mut second, "relayed").await;
    wait_until(|| !first.get_link(second.id).is_relayed).await;
    relay.shut_down().await;
    first.deliver_text(&mut second, "direct").await;
}

#[tokio::test]
async fn nodes_with_and_without_a_relay_dial_each_other_by_udp_address() {
    let relay = start_relay().await;
    for dialer_index in 0..2 {
        let with_relay = NetworkConfig { relay: Some(relay.get_url()), ..build_config(2 * dialer_index + 1) };
        let (first, second) = tokio::join!(Node::start(with_relay), Node::start(build_config(2 * dialer_index + 2)));
        let (mut dialer, mut listener) = if dialer_index == 0 { (first, second) } else { (second, first) };
        let udp_address = listener.network.get_local_addresses().remove(0);
        dialer.network.set_peer_addresses(listener.id, vec![udp_address]);
        dialer.deliver_text(&mut listener, "request").await;
        listener.network.send(dialer.id, Priority::Bulk, vec![5; 4 << 20].into());
        assert!(dialer.receive_message().await.bytes == vec![5; 4 << 20]);
        dialer.network.send(listener.id, Priority::Bulk, vec![6; 4 << 20].into());
        assert!(listener.receive_message().await.bytes == vec![6; 4 << 20]);
        for (node, peer) in [(&dialer, &listener), (&listener, &dialer)] {
            let link = node.get_link(peer.id);
            assert!(link.round_trip_time.is_some() && !link.is_relayed, "{link:?}");
        }
    }
}

#[tokio::test]
async fn dial_uses_the_relay_if_another_node_answers_at_the_udp_address() {
    for has_neighbor_relay in [true, false] {
        let relay = start_relay().await;
        let [first, second] = [1, 2].map(|key| NetworkConfig { relay: Some(relay.get_url()), ..build_config(key) });
        let neighbor = NetworkConfig { relay: has_neighbor_relay.then(|| relay.get_url()), ..build_config(3) };
        let (dialer, mut listener, neighbor) =
            tokio::join!(Node::start(first), Node::start(second), Node::start(neighbor));
        let (udp_address, url) = (neighbor.network.get_local_addresses().remove(0), start_delaying_proxy(&relay).await);
        dialer.network.trust_addresses([url.clone()]);
        dialer.network.set_peer_addresses(listener.id, vec![udp_address, url]);
        dialer.deliver_text(&mut listener, "request").await;
    }
}

#[tokio::test]
async fn dial_uses_the_relay_if_udp_replies_are_dropped() {
    let relay = start_relay().await;
    let [first, second] = [1, 2].map(|key| NetworkConfig { relay: Some(relay.get_url()), ..build_config(key) });
    let (dialer, mut listener) = tokio::join!(Node::start(first), Node::start(second));
    let (socket, url) = (UdpSocket::bind("127.0.0.1:0").await.unwrap(), start_delaying_proxy(&relay).await);
    dialer.network.trust_addresses([url.clone()]);
    dialer.network.set_peer_addresses(listener.id, vec![socket.local_addr().unwrap().to_string(), url]);
    let listener_address = listener.network.get_local_addresses().remove(0);
    tokio::spawn(async move {
        let mut buffer = vec![0; 1 << 16];
        while let Ok((byte_count, source)) = socket.recv_from(&mut buffer).await {
            if source.to_string() != listener_address {
                socket.send_to(&buffer[..byte_count], &listener_address).await.unwrap();
            }
        }
    });
    dialer.deliver_text(&mut listener, "request").await;
}

/// Forwards TCP connections to `relay`, so slowly that UDP arrives first. Returns its own URL.
async fn start_delaying_proxy(relay: &Relay) -> String {
    start_recording_proxy(relay, Duration::from_millis(50)).await.0
}
