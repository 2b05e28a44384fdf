//! What `doctor` learns about a run and this machine. It spends no invitation and writes no file.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use shapeshift_network::{Incoming, Network, NetworkConfig, Priority, is_public_address, is_relay_url};
use shapeshift_protocol::Genesis;
use shapeshift_protocol::admission::IntroductionDetails;
use shapeshift_protocol::genesis::Contact;
use shapeshift_protocol::message::{AdmissionMessage, Message};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

use crate::error::NodeError;
use crate::machine_claim::{
    build_machine_claim, check_speed, estimate_tokens_per_second, get_uplink_bits_per_second, list_permitted_stages,
    measure_pass_speed,
};
use crate::start::{StartOptions, bind_network};
use crate::transport::list_addresses;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the other contacts have once one has answered.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// How other nodes can open a connection to this machine.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Reachability {
    /// A test message from another socket has arrived through the relay.
    Relay,
    /// The machine has a public or an advertised address. A firewall may still block it.
    PublicAddress,
    /// Neither the machine nor the run's contacts have a public address.
    PrivateNetwork,
    Unreachable,
}

/// What a run's contacts have answered.
pub struct RunInspection {
    pub genesis: Option<Arc<Genesis>>,
    details: IntroductionDetails,
    pub contact_count: usize,
    /// One for each contact that has answered.
    pub round_trip_times: Vec<Duration>,
    /// Why a contact has refused the connection.
    pub incompatibility: Option<String>,
    pub addresses: Vec<String>,
    pub reachability: Reachability,
}

/// Asks the contacts for an introduction, from a temporary identity.
pub async fn inspect_run(options: &StartOptions) -> Result<RunInspection, NodeError> {
    let (config, (run_id, contacts)) = (options.build_network_config()?, options.get_run_contacts()?);
    let (network, mut incoming) = bind_network(config.clone(), true).await?;
    network.trust_addresses(list_addresses(contacts));
    let introductions = request_introductions(&network, &mut incoming, contacts, run_id).await;
    let links = network.get_link_statistics();
    let answered_links = links.iter().filter(|(peer, _)| introductions.iter().any(|(sender, ..)| sender == peer));
    let round_trip_times = answered_links.map(|(_, link)| link.round_trip_time.unwrap_or_default()).collect();
    let incompatibility = links.iter().find_map(|(_, link)| link.incompatibility.as_ref().map(ToString::to_string));
    let addresses = network.get_local_addresses();
    let has_public_address = |addresses: &[String]| addresses.iter().any(|address| is_public_address(address));
    let reachability =
        if config.relay.is_some() && is_reachable_by_relay(&network, &mut incoming, config.clone()).await? {
            Reachability::Relay
        } else if addresses.iter().all(|address| is_relay_url(address)) {
            Reachability::Unreachable
        } else if has_public_address(&addresses) {
            Reachability::PublicAddress
        } else if !has_public_address(&list_addresses(contacts)) && !introductions.is_empty() {
            Reachability::PrivateNetwork
        } else {
            Reachability::Unreachable
        };
    network.close().await;
    let newest = introductions.into_iter().max_by_key(|(_, _, details)| details.ledger_index);
    let (genesis, details) = newest.map(|(_, genesis, details)| (genesis, details)).unzip();
    Ok(RunInspection {
        genesis: genesis.or_else(|| options.genesis.clone().map(Arc::new)),
        details: details.unwrap_or_default(),
        contact_count: contacts.len(),
        round_trip_times,
        incompatibility,
        addresses,
        reachability,
    })
}

async fn request_introductions(
    network: &Network,
    incoming: &mut mpsc::Receiver<Incoming>,
    contacts: &[Contact],
    run_id: [u8; 32],
) -> Vec<([u8; 32], Arc<Genesis>, IntroductionDetails)> {
    contacts.iter().for_each(|contact| network.set_peer_addresses(contact.public_key.0, contact.addresses.clone()));
    let mut silent_peers = Vec::from_iter(contacts.iter().map(|contact| contact.public_key.0));
    let request = Message::Admission(AdmissionMessage::IntroductionRequest).encode();
    let (mut introductions, mut deadline) = (Vec::new(), Instant::now() + ANSWER_TIMEOUT);
    let mut retry_timer = tokio::time::interval(RETRY_INTERVAL);
    while !silent_peers.is_empty() && Instant::now() < deadline {
        tokio::select! {
            _ = retry_timer.tick() => {
                silent_peers.iter().for_each(|peer| network.send(*peer, Priority::Control, request.clone()));
            }
            Some(Incoming { peer, bytes, .. }) = incoming.recv() => {
                if let Ok(Message::Admission(AdmissionMessage::Introduction { genesis, details, .. })) =
                    Message::decode(&bytes)
                    && genesis.get_run_id() == run_id
                    && silent_peers.contains(&peer)
                {
                    silent_peers.retain(|other| *other != peer);
                    introductions.push((peer, genesis, *details));
                    deadline = deadline.min(Instant::now() + STRAGGLER_TIMEOUT);
                }
            }
        }
    }
    introductions
}

/// Sends `network` a message from a second identity that uses only the relay of `config`.
async fn is_reachable_by_relay(
    network: &Network,
    incoming: &mut mpsc::Receiver<Incoming>,
    mut config: NetworkConfig,
) -> Result<bool, NodeError> {
    (config.secret_key, config.is_relay_only) = (rand::random(), true);
    config.listen.set_port(0);
    let relay_addresses = Vec::from_iter(config.relay.clone());
    let (sender, _sender_incoming) = Network::bind(config).await?;
    sender.set_peer_addresses(network.get_local_id(), relay_addresses);
    let exchange_message = async {
        loop {
            sender.send(network.get_local_id(), Priority::Control, Bytes::from_static(b"reachability test"));
            if let Ok(Some(message)) = timeout(RETRY_INTERVAL, incoming.recv()).await
                && message.peer == sender.get_local_id()
            {
                break;
            }
        }
    };
    let is_reachable = timeout(ANSWER_TIMEOUT, exchange_message).await.is_ok();
    sender.close().await;
    Ok(is_reachable)
}

/// The results of the checks that precede a join.
pub struct MachineAssessment {
    /// The stages that the draw could give this machine. If it fails the checks, those that the invitation permits.
    pub stage_indices: Vec<usize>,
    pub tokens_per_second: f64,
    pub thread_gigaflops: f64,
    pub uplink_bits_per_second: u64,
    /// Why `node` would refuse to join.
    pub errors: Vec<NodeError>,
}

/// Runs the checks of a join against `genesis`, which `inspection` has received.
pub fn assess_machine(options: &StartOptions, genesis: &Genesis, inspection: &RunInspection) -> MachineAssessment {
    let (config, settings) = (&genesis.config, &options.settings);
    let permitted_stages = list_permitted_stages(config, &inspection.details, settings.invitation.as_deref());
    let claim = build_machine_claim(genesis, &inspection.details, settings, &options.directory.0);
    MachineAssessment {
        stage_indices: claim.as_ref().copied().unwrap_or_default().list_holdable_stages(config, permitted_stages),
        tokens_per_second: estimate_tokens_per_second(config, settings),
        thread_gigaflops: measure_pass_speed() / 1e9,
        uplink_bits_per_second: get_uplink_bits_per_second(settings),
        errors: claim.err().into_iter().chain(check_speed(config, settings).err()).collect(),
    }
}
