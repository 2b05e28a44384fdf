//! Bad tensors are refused and redone elsewhere, and a node that keeps sending them is evicted.

use bytes::Bytes;
use shapeshift_protocol::Message;
use shapeshift_protocol::ledger::admission::AdmissionStatus;
use shapeshift_protocol::message::{StepBody, TensorKind};
use shapeshift_simulator::scripted::{TestCluster, create_config};

/// Selects the uncompressed values that a faulty node corrupts.
type PayloadSelector = fn(&mut StepBody) -> Option<&mut Bytes>;

const SELECTORS: [PayloadSelector; 4] = [
    |body| if let StepBody::Tensor { kind: TensorKind::Activation, bytes, .. } = body { Some(bytes) } else { None },
    |body| if let StepBody::Tensor { kind: TensorKind::Gradient, bytes, .. } = body { Some(bytes) } else { None },
    |body| if let StepBody::Contribution(part) = body { Some(&mut part.bytes) } else { None },
    |body| if let StepBody::Shard(part) = body { Some(&mut part.bytes) } else { None },
];

fn get_loss_at_step(cluster: &mut TestCluster, step: u64) -> f32 {
    assert!(cluster.ledger.get_saved_step() < step);
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() == step);
    cluster.ledger.saved.as_ref().unwrap().training_loss.unwrap()
}

#[test]
fn repeat_sender_is_suspended_and_training_is_unaffected() {
    let final_step = 25;
    let expected_loss = get_loss_at_step(&mut TestCluster::form(create_config(3, 3)), final_step);
    for (select_payload, value) in SELECTORS.into_iter().flat_map(|selector| [(selector, f32::NAN), (selector, 1e9)]) {
        let mut cluster = TestCluster::form(create_config(3, 3));
        let faulty = cluster.list_replicas(1)[1];
        cluster.interceptor = Box::new(move |sender, _, message| {
            if let Message::Step(message) = message
                && let Some(bytes) = select_payload(&mut message.body).filter(|_| sender == faulty)
            {
                *bytes = [&value.to_le_bytes()[..], &bytes[4..]].concat().into();
            }
            true
        });
        cluster.wait_until(|cluster| !cluster.list_replicas(1).contains(&faulty));
        let loss = get_loss_at_step(&mut cluster, final_step);
        assert!((loss - expected_loss).abs() < 1e-3, "loss {loss} differs from {expected_loss} with value {value}");
        assert_eq!(
            cluster.ledger.admission.get_status(cluster.get_member_id(faulty).unwrap()),
            Some(AdmissionStatus::Inactive)
        );
        assert!(cluster.get_status(faulty).activity.starts_with("suspended until epoch 16"));
        assert_eq!(cluster.ledger.replicas.iter().flatten().count(), 8);
    }
}

#[test]
fn false_reports_by_one_member_evict_at_most_one_replica() {
    let mut cluster = TestCluster::form(create_config(3, 5));
    let byzantine_member = cluster.get_member_id(cluster.list_replicas(2)[0]).unwrap();
    let mut ledger = cluster.ledger.clone();
    for target in ledger.replicas[1].clone() {
        for _ in 0..10 {
            ledger.set_availability(target, ledger.admission.is_active(target));
            ledger.index += 1;
            ledger.record_invalid_tensor(byzantine_member, target, ledger.index, None);
        }
        ledger.set_availability(target, ledger.admission.is_active(target));
    }
    cluster.forge_ledger(|current| *current = ledger);
    cluster.wait_for_steps(3);
    assert_eq!(cluster.list_replicas(1).len(), 4);
}
