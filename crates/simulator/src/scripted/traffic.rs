//! A training run with paying clients on links with round trips of 80 ms, and the bytes that its control plane sends.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use shapeshift_bft as bft;
use shapeshift_protocol::inference::{GenerationRequest, Payer, Sampling, ServingRequest, ServingResponse};
use shapeshift_protocol::message::{ControlMessage, FeedMessage};
use shapeshift_protocol::metering::{AccountUpdate, KeyHash};
use shapeshift_protocol::{Input, Message};

use super::{TestCluster, create_config};

const ONE_WAY_DELAY: Duration = Duration::from_millis(40);
const PACKET_PAYLOAD_BYTE_COUNT: usize = 1400;
/// IP, UDP and QUIC headers.
const PACKET_OVERHEAD_BYTE_COUNT: usize = 70;
const ANSWER_TOKEN_COUNT: usize = 2;
const ACCOUNT_NAME: &str = "client";

/// The control messages of one kind.
#[derive(Clone, Copy, Debug, Default)]
pub struct MessageCounts {
    pub message_count: usize,
    /// Includes the packets' headers.
    pub byte_count: usize,
}

/// By the index of a node, and by the kind of the messages.
pub type TrafficTable = BTreeMap<usize, BTreeMap<&'static str, MessageCounts>>;

/// What has happened in one call of [`ClientLoad::measure_traffic`].
#[derive(Debug, Default)]
pub struct TrafficStatistics {
    pub sent: TrafficTable,
    pub received: TrafficTable,
    pub entry_count: u64,
    pub step_count: u64,
    pub answer_durations: Vec<Duration>,
    /// From the last stage's quorum of acknowledgements at its lead to the save's arrival at each node.
    pub save_delays: Vec<Duration>,
}

struct Client {
    request_id: u64,
    start_time: Duration,
    is_finishing: bool,
}

pub struct ClientLoad {
    pub cluster: TestCluster,
    gateways: Vec<usize>,
    clients: Vec<Option<Client>>,
    request_count: u64,
}

fn classify_message(message: &Message) -> Option<&'static str> {
    Some(match message {
        Message::Control(ControlMessage::Heartbeat(_)) => "heartbeat",
        Message::Control(ControlMessage::Report(_)) => "report",
        Message::Control(ControlMessage::ReportReply { .. }) => "report reply",
        Message::Control(ControlMessage::Proposals(_)) => "commands",
        Message::Control(_) => "other control",
        Message::Feed(FeedMessage::Request { .. }) => "feed request",
        Message::Feed(FeedMessage::Tip(_)) => "tip",
        Message::Feed(_) => "entries",
        Message::Consensus(message) if message.get_proposal().is_some() => "proposal",
        Message::Consensus(bft::Message::Inventory(_)) => "inventory",
        Message::Consensus(message) => match message.get_votes() {
            Some(set) if set.votes.len() <= 1 => "vote",
            Some(_) => "quorum",
            None => "other consensus",
        },
        Message::Admission(_) => "admission",
        _ => return None,
    })
}

impl ClientLoad {
    /// Forms a run with two steps in flight. The clients are spread over the replicas of stage 0.
    pub fn start(stage_count: usize, replica_count: usize, client_count: usize) -> Self {
        let mut config = create_config(stage_count, replica_count);
        config.model.sequence_length = 8;
        config.membership = Default::default();
        config.training.batch_tokens = replica_count * config.model.sequence_length;
        config.training.overlap_steps = true;
        (config.training.min_steps_in_flight, config.training.max_steps_in_flight) = (2, 2);
        config.training.max_unsaved_steps += 2;
        let mut cluster = TestCluster::form(config);
        let new_key = Some(KeyHash::from_api_key(ACCOUNT_NAME));
        let (member, deposit) = (ACCOUNT_NAME.into(), 1 << 40);
        let update = AccountUpdate { member, new_key, deposit, token_quota: None, revoke_keys: false };
        cluster.forge_ledger(|ledger| ledger.metering.update_account(&update).expect("the account is new"));
        let clients = Vec::from_iter((0..client_count).map(|_| None));
        Self { gateways: cluster.list_replicas(0), cluster, clients, request_count: 0 }
    }

    fn create_request(&self) -> ServingRequest {
        let key_hash = KeyHash::from_api_key(ACCOUNT_NAME);
        ServingRequest::Generate(GenerationRequest {
            model: None,
            prompt: vec![1, 2, (self.request_count % 16) as u32],
            max_token_count: ANSWER_TOKEN_COUNT,
            stop_tokens: Vec::new(),
            sampling: Sampling::GREEDY,
            max_draft_tokens: Some(0),
            ngrams: Arc::default(),
            draft_model: None,
            options: Default::default(),
            uses_prefix_cache: false,
            template_digests: Vec::new(),
            grammar: None,
            payer: Some(Payer { key_hash, idempotency: None, later_choice: None, released_fingerprints: None }),
        })
    }

    /// Runs one round of messages, and returns the durations of the requests that have been settled.
    pub fn run_round(&mut self) -> Vec<Duration> {
        let durations = self.advance_clients();
        self.cluster.run_round(ONE_WAY_DELAY);
        durations
    }

    /// Starts and finishes the clients' requests, and returns the durations of those that are settled.
    fn advance_clients(&mut self) -> Vec<Duration> {
        let (now, mut durations) = (self.cluster.elapsed, Vec::new());
        for index in 0..self.clients.len() {
            let gateway = self.gateways[index % self.gateways.len()];
            let Some(client) = &mut self.clients[index] else {
                self.request_count += 1;
                let (request_id, request) = (self.request_count, self.create_request());
                self.clients[index] = Some(Client { request_id, start_time: now, is_finishing: false });
                self.cluster.handle_input(gateway, Input::Serving { request_id, request });
                // One start in each round spreads the clients over time.
                if (request_id as usize) < self.clients.len() {
                    break;
                }
                continue;
            };
            match self.cluster.responses.remove(&client.request_id).and_then(|mut responses| responses.pop()) {
                Some(ServingResponse::Tokens { is_final: true, .. }) if !client.is_finishing => {
                    client.is_finishing = true;
                    let request = ServingRequest::Finish { delivered_tokens: ANSWER_TOKEN_COUNT };
                    self.cluster.handle_input(gateway, Input::Serving { request_id: client.request_id, request });
                }
                Some(ServingResponse::Settled) => {
                    durations.push(now - client.start_time);
                    self.clients[index] = None;
                }
                Some(ServingResponse::Failed(error)) => panic!("request {} has failed: {error}", client.request_id),
                _ => {}
            }
        }
        durations
    }

    pub fn measure_traffic(&mut self, duration: Duration) -> TrafficStatistics {
        let recording = Rc::new(RefCell::new((TrafficStatistics::default(), Vec::new())));
        let shared = recording.clone();
        self.cluster.interceptor = Box::new(move |sender, recipient, message| {
            let Some(kind) = classify_message(message) else { return true };
            let (TrafficStatistics { sent, received, .. }, certified_steps) = &mut *shared.borrow_mut();
            if let Message::Control(ControlMessage::Report(report)) = message {
                certified_steps.extend(report.certificates.iter().map(|it| (it.record.version.position.step, sender)));
            }
            let payload_size = message.encode().len();
            for (table, index) in [(sent, sender), (received, recipient)] {
                let counts = table.entry(index).or_default().entry(kind).or_default();
                counts.message_count += 1;
                counts.byte_count +=
                    payload_size + payload_size.div_ceil(PACKET_PAYLOAD_BYTE_COUNT) * PACKET_OVERHEAD_BYTE_COUNT;
            }
            true
        });
        let (first_index, first_step) = (self.cluster.ledger.index, self.cluster.ledger.get_saved_step());
        let (mut answer_durations, mut save_delays) = (Vec::new(), Vec::new());
        let mut certificate_times = BTreeMap::<u64, BTreeMap<usize, Duration>>::new();
        let mut saved_steps = vec![first_step; self.cluster.nodes.len()];
        for _ in 0..duration.as_millis() / ONE_WAY_DELAY.as_millis() {
            let send_time = self.cluster.elapsed;
            answer_durations.extend(self.run_round());
            for (step, lead) in recording.borrow_mut().1.drain(..) {
                certificate_times.entry(step).or_default().entry(lead).or_insert(send_time);
            }
            for (index, known_step) in saved_steps.iter_mut().enumerate() {
                let ledger = self.cluster.world.get_node_ledger(index);
                let saved_step = ledger.map_or(0, |ledger| ledger.get_saved_step()).max(*known_step);
                let steps = std::mem::replace(known_step, saved_step) + 1..=saved_step;
                let times = steps.filter(|step| *step > first_step + 2).filter_map(|it| certificate_times.get(&it));
                save_delays.extend(times.filter_map(|it| it.values().max()).map(|time| self.cluster.elapsed - *time));
            }
        }
        self.cluster.interceptor = Box::new(|_, _, _| true);
        answer_durations.sort();
        save_delays.sort();
        TrafficStatistics {
            entry_count: self.cluster.ledger.index - first_index,
            step_count: self.cluster.ledger.get_saved_step() - first_step,
            answer_durations,
            save_delays,
            ..recording.take().0
        }
    }
}
