//! Nodes and polling helpers.

use std::time::Duration;

use bytes::Bytes;
use shapeshift_network::{Incoming, LinkConditions, LinkStatistics, Network, NetworkConfig, PeerId, Priority};
use tokio::{runtime::Runtime, sync::mpsc::Receiver, time};

/// Only detects a hang; no test measures speed.
pub const TIMEOUT: Duration = Duration::from_secs(40);

pub fn build_config(key: u8) -> NetworkConfig {
    NetworkConfig::new([key; 32], [7; 32], 1)
}

/// Binds one of many clients. It has another loopback address where one exists, so that it cannot take the port that a
/// concurrent test's relay or restarted node is about to bind.
pub async fn bind_client(config: NetworkConfig) -> (Network, Receiver<Incoming>) {
    let listen = if cfg!(target_os = "linux") { ([127, 0, 0, 2], 0).into() } else { config.listen };
    Network::bind(NetworkConfig { listen, ..config }).await.unwrap()
}

pub fn build_link() -> LinkConditions {
    LinkConditions::new(100_000_000, Duration::from_millis(20))
}

pub fn build_emulated_config(key: u8, conditions: LinkConditions) -> NetworkConfig {
    NetworkConfig { emulated_link: Some(conditions), ..build_config(key) }
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let poll = async {
        while !condition() {
            time::sleep(Duration::from_millis(10)).await;
        }
    };
    time::timeout(TIMEOUT, poll).await.expect("the condition did not become true");
}

/// A network on its own runtime. Dropping it is a crash: no close frames are sent.
pub struct Node {
    pub network: Network,
    pub receiver: Receiver<Incoming>,
    pub id: PeerId,
    runtime: Option<Runtime>,
}

impl Node {
    pub async fn start(config: NetworkConfig) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let (network, receiver) = runtime.spawn(Network::bind(config)).await.unwrap().unwrap();
        Self { id: network.get_local_id(), network, receiver, runtime: Some(runtime) }
    }

    /// Starts two nodes that know each other's addresses.
    pub async fn start_pair(first: NetworkConfig, second: NetworkConfig) -> (Self, Self) {
        let (first, second) = tokio::join!(Self::start(first), Self::start(second));
        first.add_peer(&second);
        second.add_peer(&first);
        (first, second)
    }

    pub fn add_peer(&self, peer: &Node) {
        self.network.set_peer_addresses(peer.id, peer.network.get_local_addresses());
    }

    /// Blocks the node's only thread, like a stopped process, until the returned value is dropped.
    pub async fn pause(&self) -> impl Sized + use<> {
        let (resume_sender, resume_receiver) = std::sync::mpsc::channel::<()>();
        let (paused_sender, paused_receiver) = tokio::sync::oneshot::channel();
        self.runtime.as_ref().unwrap().spawn(async move {
            paused_sender.send(()).unwrap();
            resume_receiver.recv().unwrap_err();
        });
        paused_receiver.await.unwrap();
        resume_sender
    }

    pub fn send_text(&self, peer: PeerId, text: &'static str) {
        self.network.send(peer, Priority::Control, Bytes::from(text));
    }

    pub async fn receive_message(&mut self) -> Incoming {
        time::timeout(TIMEOUT, self.receiver.recv()).await.expect("no message arrived").unwrap()
    }

    /// Sends `text` once and asserts that it is the next message of `peer`.
    pub async fn deliver_text(&self, peer: &mut Node, text: &'static str) {
        self.send_text(peer.id, text);
        let message = peer.receive_message().await;
        assert_eq!((message.peer, message.bytes), (self.id, Bytes::from(text)));
    }

    pub fn get_link(&self, peer: PeerId) -> LinkStatistics {
        let links = self.network.get_link_statistics();
        links.into_iter().find(|(id, _)| *id == peer).map(|(_, link)| link).unwrap_or_default()
    }

    pub async fn wait_until_unreachable(&self, peer: PeerId) {
        wait_until(|| !self.get_link(peer).unreachable_duration.is_zero()).await;
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        let runtime = self.runtime.take().unwrap();
        std::thread::spawn(|| drop(runtime)).join().unwrap();
    }
}
