//! A member that runs inside the test process, on real sockets, and whose messages the test can alter.

use std::path::Path;
use std::time::{Duration, Instant};

use shapeshift_model::compute::Backend;
use shapeshift_model::compute::CpuBackend;
use shapeshift_network::{LinkConditions, Network, NetworkConfig, Priority};
use shapeshift_node::{NodeDirectory, NodeSettings, get_unix_seconds};
use shapeshift_protocol::io::TICK_INTERVAL;
use shapeshift_protocol::ledger::admission::InvitationToken;
use shapeshift_protocol::message::PROTOCOL_VERSION;
use shapeshift_protocol::{Input, Message, Node, NodeOptions, Output, PublicKey, SecretKey, StoredContents};
use tokio::task::JoinHandle;

/// Decides what a [`TestPeer`] sends.
pub trait Interceptor: Send + 'static {
    /// Returns the message that is sent in place of `message`.
    fn alter_message(&mut self, node: &Node, backend: &dyn Backend, recipient: PublicKey, message: Message) -> Message;
}

/// The production state machine on an emulated link, without a disk. Dropping it stops it.
pub struct TestPeer {
    _runtime: tokio::runtime::Runtime,
    task: JoinHandle<()>,
}

impl TestPeer {
    /// Takes over the identity of the stopped node in `directory`, which must not belong to stage 0.
    pub fn start(directory: &Path, interceptor: impl Interceptor) -> Self {
        let directory = NodeDirectory(directory.to_owned());
        let invitation = NodeSettings::read(&directory).unwrap().invitation.unwrap().parse().unwrap();
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let task = runtime.spawn(run_peer(read_secret_key(&directory.get_key_path()), invitation, interceptor));
        Self { _runtime: runtime, task }
    }

    pub fn is_running(&self) -> bool {
        !self.task.is_finished()
    }
}

pub fn read_secret_key(path: &Path) -> SecretKey {
    let text = std::fs::read_to_string(path).unwrap();
    SecretKey::from_bytes(hex::FromHex::from_hex(text.trim().strip_prefix("secret1_").unwrap()).unwrap())
}

async fn run_peer(secret_key: SecretKey, invitation: InvitationToken, mut interceptor: impl Interceptor) {
    let config = NetworkConfig {
        emulated_link: Some(LinkConditions::default()),
        ..NetworkConfig::new(secret_key.to_bytes(), invitation.run_id, PROTOCOL_VERSION)
    };
    let (network, mut incoming) = Network::bind(config).await.unwrap();
    let options = NodeOptions {
        secret_key,
        genesis: None,
        invitation: Some(invitation),
        addresses: network.get_local_addresses(),
        entropy: rand::random(),
        unix_time: Duration::from_secs_f64(get_unix_seconds()),
    };
    let mut node = Node::new(options, StoredContents::default(), Instant::now()).unwrap();
    let backend = CpuBackend::default();
    let mut ticks = tokio::time::interval(TICK_INTERVAL);
    loop {
        while let Some(output) = node.poll_output() {
            match output {
                Output::Send { peer, message } => {
                    network.send(
                        peer.0,
                        Priority::Control,
                        interceptor.alter_message(&node, &backend, peer, message).encode(),
                    );
                }
                Output::RequestCredit(credit) => node.handle(Instant::now(), Input::SendCredit(credit)),
                Output::SetAddresses { peer, addresses } => network.set_peer_addresses(peer.0, addresses),
                Output::RunJob(job) => node.handle(Instant::now(), Input::JobFinished(job.run(&backend))),
                Output::Store { request_id, .. } => {
                    node.handle(Instant::now(), Input::StorageFinished { request_id, result: Ok(()) });
                }
                Output::Exit(reason) => panic!("the test peer exited: {reason}"),
                _ => {}
            }
        }
        let input = tokio::select! {
            _ = ticks.tick() => Input::Tick,
            Some(message) = incoming.recv() => {
                Input::Message { peer: PublicKey(message.peer), message: Message::decode(&message.bytes).unwrap() }
            }
        };
        node.handle(Instant::now(), input);
    }
}
