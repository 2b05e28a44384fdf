//! Requests to a run's contacts from a process that is not a member.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use shapeshift_network::{Incoming, Network, NetworkConfig, PeerId, Priority};
use shapeshift_protocol::genesis::Contact;
use shapeshift_protocol::identity::SecretKey;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::error::NodeError;
use crate::settings::NodeSettings;
use crate::start::{StartOptions, build_network_config};
use crate::transport::list_addresses;

pub(crate) const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the other contacts have once one has answered.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct ContactClient {
    pub network: Network,
    pub incoming: mpsc::Receiver<Incoming>,
    peers: Vec<PeerId>,
}

impl ContactClient {
    /// Uses the identity and the network settings of `options`.
    pub async fn bind(options: &StartOptions) -> Result<Self, NodeError> {
        Self::bind_config(options.build_network_config()?, options.get_run_contacts()?.1).await
    }

    /// Uses a random identity and the default settings.
    pub async fn bind_temporary(run_id: [u8; 32], contacts: Vec<Contact>) -> Result<Self, NodeError> {
        let secret_key = SecretKey::from_bytes(rand::random());
        let config = build_network_config(&NodeSettings::default(), &secret_key, (run_id, &contacts));
        Self::bind_config(config, &contacts).await
    }

    async fn bind_config(mut config: NetworkConfig, contacts: &[Contact]) -> Result<Self, NodeError> {
        // A closed network releases its socket in the background, and an approved node binds its own port at once.
        config.listen.set_port(0);
        let (network, incoming) = Network::bind(config).await?;
        network.trust_addresses(list_addresses(contacts));
        contacts.iter().for_each(|contact| network.set_peer_addresses(contact.public_key.0, contact.addresses.clone()));
        Ok(Self { network, incoming, peers: contacts.iter().map(|contact| contact.public_key.0).collect() })
    }

    /// Sends `request` to every contact, and returns the first message of each that `decode_reply` accepts.
    pub async fn query_contacts<T>(
        &mut self,
        request: Bytes,
        retry_interval: Duration,
        decode_reply: impl Fn(&Bytes) -> Option<T>,
    ) -> BTreeMap<PeerId, T> {
        let (mut replies, mut deadline) = (BTreeMap::new(), Instant::now() + ANSWER_TIMEOUT);
        let mut retry_timer = tokio::time::interval(retry_interval);
        while self.peers.iter().any(|peer| !replies.contains_key(peer)) {
            tokio::select! {
                () = tokio::time::sleep_until(deadline) => break,
                _ = retry_timer.tick() => {
                    let silent_peers = self.peers.iter().filter(|peer| !replies.contains_key(*peer));
                    silent_peers.for_each(|peer| self.network.send(*peer, Priority::Control, request.clone()));
                }
                Some(Incoming { peer, bytes, .. }) = self.incoming.recv() => {
                    if let Some(reply) = decode_reply(&bytes).filter(|_| self.peers.contains(&peer)) {
                        replies.insert(peer, reply);
                        deadline = deadline.min(Instant::now() + STRAGGLER_TIMEOUT);
                    }
                }
            }
        }
        replies
    }
}
