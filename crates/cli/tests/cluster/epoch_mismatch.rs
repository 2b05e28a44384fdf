//! P2 on real sockets: activations, gradients and state from another epoch are rejected, counted and retried.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use shapeshift_model::compute::Backend;
use shapeshift_protocol::blob::Blob;
use shapeshift_protocol::message::{StepBody, StepMessage, TensorKind, TransferMessage};
use shapeshift_protocol::{Event, Message, Node, PublicKey};

use crate::harness::Workspace;
use crate::test_peer::{Interceptor, TestPeer};

/// Stage 1 has two replicas, so the run waits for the test peer to replace the killed one. After the wipe, the test
/// peer is the only source of the stage.
const SCENARIO: &str = r#"
replicas = [3, 2, 2]
faults = [
    { action = "kill", on = { event = "saved", position = { step = 2 } }, target = { stages = [1], count = 1 } },
    { action = "wipe", on = { event = "saved", position = { step = 30 } }, target = { stages = [1] } },
]
"#;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Forgery {
    Activation,
    ActivationGradient,
    WeightGradient,
    ReducedGradient,
    /// The saved state under the number of a later epoch.
    RelabeledState,
    /// The state of an earlier epoch under the name of the saved version.
    OutdatedState,
}

#[derive(Debug)]
struct Delivery {
    recipient: PublicKey,
    /// A part of the reason that the recipient must record.
    expected_reason: String,
    /// What the genuine message carries, apart from its payload.
    subject: String,
    is_retried: bool,
}

/// Sends one forgery of each kind in place of the genuine message, which it sends only when it is asked again.
#[derive(Default)]
struct Forger {
    deliveries: Arc<Mutex<BTreeMap<Forgery, Delivery>>>,
    /// The first payload of each kind, with its epoch.
    old_messages: BTreeMap<Forgery, StepMessage>,
    old_snapshot: Option<Blob>,
    is_serving_old_snapshot: bool,
}

impl Forger {
    /// Returns whether this is the first message of its kind, and records the retry of that message.
    fn record_delivery(&self, forgery: Forgery, recipient: PublicKey, subject: String, reason: String) -> bool {
        let mut deliveries = self.deliveries.lock().unwrap();
        if let Some(delivery) = deliveries.get_mut(&forgery) {
            delivery.is_retried |= delivery.subject == subject;
            return false;
        }
        deliveries.insert(forgery, Delivery { recipient, expected_reason: reason, subject, is_retried: false });
        true
    }

    fn forge_step_message(&mut self, recipient: PublicKey, message: &mut StepMessage) {
        let (forgery, index) = match &message.body {
            StepBody::Tensor { kind: TensorKind::Activation, microbatch_index, .. } => {
                (Forgery::Activation, *microbatch_index as usize)
            }
            StepBody::Tensor { microbatch_index, .. } => (Forgery::ActivationGradient, *microbatch_index as usize),
            StepBody::Contribution(part) => (Forgery::WeightGradient, part.shard_index),
            StepBody::Shard(part) => (Forgery::ReducedGradient, part.shard_index),
            _ => return,
        };
        let old_message = self.old_messages.entry(forgery).or_insert_with(|| message.clone()).clone();
        let (step, old_epoch) = (message.tag.position.step, old_message.tag.position.epoch);
        let reason = format!("the message for step {step} is from epoch {old_epoch}");
        // Epoch `old_epoch + 1` may still be pending, and its abort would make the old epoch the right one.
        let is_old = old_epoch + 1 < message.tag.position.epoch;
        if is_old && self.record_delivery(forgery, recipient, format!("step {step}, index {index}"), reason) {
            message.tag.position.epoch = old_epoch;
            match &mut message.body {
                StepBody::Tensor { bytes, .. } => bytes.clone_from(old_message.get_payload().unwrap()),
                body => *body = old_message.body,
            }
        }
    }

    fn forge_transfer_message(&mut self, recipient: PublicKey, message: &mut TransferMessage) {
        let Some(old_snapshot) = self.old_snapshot.clone() else { return };
        match message {
            TransferMessage::Snapshot { blob_id, byte_count } => {
                let is_first = |forgery, reason: &str| {
                    self.record_delivery(forgery, recipient, "snapshot".into(), reason.to_owned())
                };
                if is_first(Forgery::RelabeledState, "does not fit saved") {
                    blob_id.version.position.epoch += 1000;
                } else if is_first(Forgery::OutdatedState, "does not match its digest") {
                    (blob_id.root, *byte_count) = (old_snapshot.id.root, old_snapshot.byte_count);
                    self.is_serving_old_snapshot = true;
                }
            }
            TransferMessage::Chunk { bytes: bytes @ None, .. } if self.is_serving_old_snapshot => {
                (*bytes, self.is_serving_old_snapshot) = (old_snapshot.read_chunk(0).map(Box::new), false);
            }
            _ => {}
        }
    }
}

impl Interceptor for Forger {
    fn alter_message(
        &mut self,
        node: &Node,
        backend: &dyn Backend,
        recipient: PublicKey,
        mut message: Message,
    ) -> Message {
        if let Some((version, state)) = node.get_saved_state().filter(|_| self.old_snapshot.is_none()) {
            let state = backend.get_host_state(&state).unwrap();
            let bytes = state.to_safetensors(version.position.step, version.position.epoch);
            self.old_snapshot = Some(Blob::new(version, bytes.into()));
        }
        match &mut message {
            Message::Step(message) => self.forge_step_message(recipient, message),
            Message::Transfer(message) => self.forge_transfer_message(recipient, message),
            _ => {}
        }
        message
    }
}

#[test]
fn rejects_counts_and_retries_data_from_another_epoch() {
    let workspace = Workspace::new();
    workspace.write_file("scenario.toml", SCENARIO);
    // An equal split gives the test peer microbatches in every step.
    workspace.append_config("routing = \"random\"");
    let mut local = workspace
        .spawn_local("--scenario scenario.toml --steps 40 --seed 2 --rotation-interval 1ms --link 100mbit,10ms");
    local.wait_for_output("fault 0: kill on nodes [");
    let output = local.read_output();
    let node_index: usize = output.split_once("on nodes [").unwrap().1.split_once(']').unwrap().0.parse().unwrap();

    let forger = Forger::default();
    let deliveries = forger.deliveries.clone();
    let peer = TestPeer::start(&workspace.get_path(&format!("cluster/node-{node_index:03}")), forger);
    local.wait_for_success();
    assert!(peer.is_running());

    let (deliveries, histories) = (deliveries.lock().unwrap(), workspace.read_histories());
    assert_eq!(deliveries.len(), 6, "{deliveries:#?}");
    for (forgery, delivery) in deliveries.iter() {
        let is_recipient = |record: &shapeshift_node::HistoryRecord| {
            record.owner.is_some_and(|owner| owner.identity == delivery.recipient)
        };
        let history = histories.iter().find(|history| history.iter().any(is_recipient)).unwrap();
        let is_rejected = history.iter().any(
            |record| matches!(&record.event, Event::Rejected { reason, .. } if reason.contains(&delivery.expected_reason)),
        );
        assert!(is_rejected, "{forgery:?} was not rejected: {delivery:?}");
        // A replica that misses a shard may fetch the whole update instead. The step cannot be saved without either.
        assert!(delivery.is_retried || *forgery == Forgery::ReducedGradient, "{forgery:?} was not retried");
    }
    assert!(workspace.read_json("report.json")["rejected_message_count"].as_u64().unwrap() >= 6);
    workspace.assert_matches_reference(2);
    workspace.check_history();
}
