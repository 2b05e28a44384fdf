//! Carries the messages of the protocol, and of the dataset and import exchanges over one network.
//!
//! A protocol message starts with its variant index, which is below 0x80, so it needs no tag and no further copy.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use shapeshift_network::{Incoming, Incompatibility, Network, Priority, SendOrder};
use shapeshift_protocol::encoding::DecodeError;
use shapeshift_protocol::encoding::{TAGGED_FORMAT, append_tagged, decode_known_fields};
use shapeshift_protocol::genesis::{Contact, Genesis};
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::io::{Input, LinkState, SendCredit};
use shapeshift_protocol::message;
use shapeshift_protocol::message::{Message, StepBody, StepMessage};
use tokio::sync::mpsc;

use crate::file_transfer::FileMessage;
use crate::handle::NodeHandle;

const DATASET_TAG: u8 = 0xc1;
const IMPORT_TAG: u8 = 0xc2;
/// Followed by a little-endian `u16` length, a protocol message of that length with an empty payload, and the payload.
const DETACHED_PAYLOAD_TAG: u8 = 0xc3;
pub(crate) const APPLICATION_TAG: u8 = 0xc4;
/// Copying a smaller payload into its message costs less than two more frames.
const MIN_DETACHED_PAYLOAD_BYTES: usize = 256 << 10;
/// Covers a message's fields, and any part of a weight gradient.
const TENSOR_MESSAGE_ALLOWANCE_BYTES: usize = 1 << 20;

/// Returns a prefix and the remaining bytes. A large payload is not copied, so its size costs the event loop nothing.
fn encode_protocol_message(mut message: Message) -> (Bytes, Bytes) {
    let payload = message.get_tensor_payload_mut().filter(|payload| payload.len() >= MIN_DETACHED_PAYLOAD_BYTES);
    let Some(payload) = payload.map(std::mem::take) else { return (Bytes::new(), message.encode()) };
    let fields = message.encode();
    ([&[DETACHED_PAYLOAD_TAG][..], &(fields.len() as u16).to_le_bytes(), &fields].concat().into(), payload)
}

pub(crate) fn decode_protocol_message(bytes: &Bytes) -> Result<Message, DecodeError> {
    let [DETACHED_PAYLOAD_TAG, low, high, rest @ ..] = &bytes[..] else { return Message::decode(bytes) };
    let create_error = || DecodeError::Inconsistent("message with a detached payload");
    let (fields, payload) = rest.split_at_checked(u16::from_le_bytes([*low, *high]).into()).ok_or_else(create_error)?;
    let mut message = Message::decode(fields)?;
    *message.get_tensor_payload_mut().ok_or_else(create_error)? = bytes.slice_ref(payload);
    Ok(message)
}

pub(crate) fn list_addresses(contacts: &[Contact]) -> Vec<String> {
    contacts.iter().flat_map(|contact| contact.addresses.clone()).collect()
}

/// The receivers of the messages that only members of stage 0 handle.
pub(crate) struct StageZeroRoutes {
    pub dataset_messages: mpsc::Sender<(PublicKey, FileMessage)>,
}

#[derive(Clone)]
pub(crate) struct Transport {
    pub network: Network,
    pub stage_zero_routes: Arc<OnceLock<StageZeroRoutes>>,
    pub import_route: Arc<OnceLock<mpsc::Sender<(PublicKey, FileMessage)>>>,
}

impl Transport {
    pub fn send_protocol_message(&self, peer: PublicKey, message: Message) {
        let priority = match message.get_priority() {
            message::Priority::Control => Priority::Control,
            message::Priority::Serving => Priority::Serving,
            message::Priority::Tensor => Priority::Tensor,
            message::Priority::Bulk => Priority::Bulk,
        };
        // The next stage can start its pass only with a whole tensor (`journal/step-skew.md`), and a relay forwards only a
        // whole block.
        let is_sequential =
            matches!(message, Message::Step(StepMessage { body: StepBody::Tensor { .. }, .. }) | Message::Consensus(_));
        let order = SendOrder { rank: message.get_rank(), is_sequential };
        self.network.send_parts(peer.0, priority, order, encode_protocol_message(message).into());
    }

    pub fn request_credit(&self, credit: SendCredit, handle: NodeHandle) {
        let dequeued = self.network.wait_until_dequeued(credit.peer.0, Priority::Tensor);
        tokio::spawn(async move {
            dequeued.await;
            handle.send_input(Input::SendCredit(credit));
        });
    }

    /// Applies the relays and the message limit of the run.
    pub fn configure_run(&self, genesis: &Genesis) {
        self.network.trust_addresses(list_addresses(&genesis.voters));
        self.network.set_max_tensor_bytes(genesis.config.get_max_tensor_bytes() + TENSOR_MESSAGE_ALLOWANCE_BYTES);
    }

    pub fn set_peer_addresses(&self, peer: PublicKey, addresses: Vec<String>) {
        if let Some(relay) = addresses.iter().find(|address| self.network.is_untrusted_relay(address)) {
            let relay = format!("{relay:.100}");
            tracing::warn!(%peer, relay, "ignoring a relay that is not in the genesis, --relay or --allow-relay");
        }
        self.network.set_peer_addresses(peer.0, addresses);
    }

    pub fn send_dataset_message(&self, peer: PublicKey, message: &FileMessage) {
        self.send_file_message(peer, DATASET_TAG, message);
    }

    pub fn send_import_message(&self, peer: PublicKey, message: &FileMessage) {
        self.send_file_message(peer, IMPORT_TAG, message);
    }

    fn send_file_message(&self, peer: PublicKey, tag: u8, message: &FileMessage) {
        self.network.send(peer.0, Priority::Bulk, append_tagged(vec![tag, TAGGED_FORMAT], message).into());
    }

    /// Runs on the network thread, so that file transfers bypass the event loop.
    pub async fn route_messages(
        self,
        mut incoming: mpsc::Receiver<Incoming>,
        protocol: mpsc::Sender<Incoming>,
        applications: mpsc::Sender<Incoming>,
    ) {
        while let Some(message) = incoming.recv().await {
            let peer = PublicKey(message.peer);
            match (message.bytes.first(), self.stage_zero_routes.get()) {
                (Some(&DATASET_TAG), Some(routes)) => {
                    if let Ok(message) = decode_known_fields(&message.bytes[1..]) {
                        let _ = routes.dataset_messages.try_send((peer, message));
                    }
                }
                (Some(&APPLICATION_TAG), _) => {
                    if message.bytes.len() <= crate::applications::MAX_REQUEST_BYTES {
                        let _ = applications.try_send(message);
                    }
                }
                (Some(&IMPORT_TAG), _) => {
                    if let Some((route, message)) =
                        self.import_route.get().zip(decode_known_fields(&message.bytes[1..]).ok())
                    {
                        let _ = route.try_send((peer, message));
                    }
                }
                // This node has not learned yet that it is a member of stage 0. The sender retries.
                (Some(&DATASET_TAG), None) => {}
                _ => drop(protocol.send(message).await),
            }
        }
    }

    /// Returns the `Input::Links` for the present, and the reason why a peer refuses this node, if one does.
    /// The declared rate of the uplink bounds its measurement.
    pub fn sample_links(&self, declared_bits_per_second: Option<u64>) -> (Input, Option<String>) {
        let links = self.network.get_link_statistics();
        let incompatibility = links.iter().find_map(|(peer, link)| {
            link.incompatibility.as_ref().map(|reason| format!("peer {:?}: {reason}", PublicKey(*peer)))
        });
        let peers = links.into_iter().map(|(peer, link)| {
            let state = LinkState {
                round_trip_time: link.round_trip_time.unwrap_or_default(),
                queued_tensor_bytes: link.queued_tensor_bytes as usize,
                unreachable_duration: link.unreachable_duration,
                is_relayed: link.is_relayed,
                is_superseded: link.is_superseded,
                required_protocol_version: match link.incompatibility {
                    Some(Incompatibility::OutdatedNode { required, .. }) => Some(required),
                    _ => None,
                },
            };
            (PublicKey(peer), state)
        });
        let uplink_bytes_per_second = self
            .network
            .get_uplink_bits_per_second()
            .into_iter()
            .chain(declared_bits_per_second)
            .min()
            .map(|rate| rate / 8);
        (Input::Links { peers: peers.collect(), uplink_bytes_per_second }, incompatibility)
    }
}
