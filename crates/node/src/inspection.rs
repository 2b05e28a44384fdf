//! What `doctor` learns about a run and this machine. It spends no invitation and writes no file.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use shapeshift_network::{Incoming, Network, NetworkConfig, Priority, is_public_address, is_relay_url};
use shapeshift_protocol::Genesis;
use shapeshift_protocol::admission::IntroductionDetails;
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::message::{AdmissionMessage, Message};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::applications::query_token_refusal;
use crate::contact_client::{ANSWER_TIMEOUT, ContactClient};
use crate::error::NodeError;
use crate::machine_claim::{
    build_machine_claim, check_speed, estimate_tokens_per_second, get_uplink_bits_per_second, list_permitted_stages,
    measure_pass_speed,
};
use crate::start::StartOptions;
use crate::transport::list_addresses;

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
    /// Whether a contact's ledger would accept the token, if one has answered.
    pub token_verdict: Option<Result<(), String>>,
    pub addresses: Vec<String>,
    pub reachability: Reachability,
}

/// Asks the contacts for an introduction and about the token, from a temporary identity. `node_identity` is that of the
/// node in the data directory, if there is one.
pub async fn inspect_run(options: &StartOptions, node_identity: Option<PublicKey>) -> Result<RunInspection, NodeError> {
    let (config, (run_id, contacts)) = (options.build_network_config()?, options.get_run_contacts()?);
    let mut client = ContactClient::bind(options).await?;
    let decode_introduction = |bytes: &Bytes| match Message::decode(bytes) {
        Ok(Message::Admission(AdmissionMessage::Introduction { genesis, details, .. })) => {
            (genesis.get_run_id() == run_id).then_some((genesis, *details))
        }
        _ => None,
    };
    let request = Message::Admission(AdmissionMessage::IntroductionRequest).encode();
    let introductions = client.query_contacts(request, RETRY_INTERVAL, decode_introduction).await;
    let token_verdict =
        if introductions.is_empty() { None } else { query_token_refusal(&mut client, options, node_identity).await };
    let ContactClient { network, mut incoming, .. } = client;
    let links = network.get_link_statistics();
    let answered_links = links.iter().filter(|(peer, _)| introductions.contains_key(peer));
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
    let (genesis, details) = introductions.into_values().max_by_key(|(_, details)| details.ledger_index).unzip();
    Ok(RunInspection {
        genesis: genesis.or_else(|| options.genesis.clone().map(Arc::new)),
        details: details.unwrap_or_default(),
        contact_count: contacts.len(),
        round_trip_times,
        incompatibility,
        token_verdict,
        addresses,
        reachability,
    })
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
