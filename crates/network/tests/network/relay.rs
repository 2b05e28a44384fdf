//! The self-hosted relay.

use shapeshift_network::{NetworkConfig, Priority, Relay, RelayConfig};

use crate::support::*;

async fn start_relay() -> Relay {
    Relay::bind(RelayConfig { listen: "127.0.0.1:0".parse().unwrap(), client_limit_bits_per_second: None })
        .await
        .unwrap()
}

#[tokio::test]
async fn relay_only_node_exchanges_messages_with_a_node_without_a_relay() {
    let relay = start_relay().await;
    let config = NetworkConfig { relay: Some(relay.get_url()), is_relay_only: true, ..build_config(1) };
    let (mut hidden, mut public) = Node::start_pair(config, build_config(2)).await;
    assert_eq!(hidden.network.get_local_addresses(), [relay.get_url()]);
    public.deliver_text(&mut hidden, "request").await;
    hidden.network.send(public.id, Priority::Bulk, vec![5; 4 << 20].into());
    assert!(public.receive_message().await.bytes == vec![5; 4 << 20]);
    assert!(public.get_link(hidden.id).is_relayed);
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
