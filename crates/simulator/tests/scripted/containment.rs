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

/// Applies each group of `incidents`, the indices of refused replicas of stage 1, to its own step and attempt of an
/// overlapped run with five replicas a stage. Returns how many that stage keeps.
fn count_replicas_after_refusals(incidents: &[&[usize]]) -> usize {
    let mut config = create_config(3, 5);
    (config.training.overlap_steps, config.training.max_unsaved_steps) = (true, 3);
    let mut cluster = TestCluster::start(config);
    cluster.complete_formation();
    let mut ledger = cluster.ledger.clone();
    let [reporters, senders] = [0, 1].map(|stage_index| Vec::from_iter(ledger.replicas[stage_index].clone()));
    for (sender_indices, reporter) in incidents.iter().zip(reporters.into_iter().cycle()) {
        for sender in sender_indices.iter().map(|index| senders[*index]) {
            ledger.index += 1;
            ledger.record_invalid_tensor(reporter, sender, ledger.index, Some(ledger.get_saved_step() + 2));
        }
        ledger.abort_attempt();
        ledger.saved.as_mut().unwrap().position.step += 2;
        senders.iter().for_each(|sender| ledger.set_availability(*sender, ledger.admission.is_active(*sender)));
    }
    assert!(!ledger.is_paused);
    senders.into_iter().filter(|sender| ledger.admission.is_active(*sender)).count()
}

#[test]
fn refusals_of_several_replicas_in_aborted_attempts_evict_nobody() {
    assert_eq!(count_replicas_after_refusals(&[&[0, 1][..]; 3]), 5);
    assert_eq!(count_replicas_after_refusals(&[&[0, 1][..], &[0, 2], &[0]].repeat(20)), 5);
}

#[test]
fn minority_that_keeps_sending_invalid_tensors_is_evicted_with_overlapped_steps() {
    assert_eq!(count_replicas_after_refusals(&[&[0][..]; 3]), 4);
    assert_eq!(count_replicas_after_refusals(&[&[0, 1][..]; 12]), 3);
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

/// The ledger receives the same reports as in `minority_that_keeps_sending_invalid_tensors_is_evicted_with_overlapped_steps`.
#[test]
#[should_panic(expected = "known issue: refusals in aborted attempts count against a sole sender")]
fn known_issue_sole_sender_of_tensors_that_no_peer_has_recomputed_is_not_suspended() {
    assert_eq!(
        count_replicas_after_refusals(&[&[0][..]; 3]),
        5,
        "known issue: refusals in aborted attempts count against a sole sender"
    );
}

#[test]
fn false_reports_by_one_member_do_not_prevent_an_eviction() {
    for replica_count in [3, 5] {
        let mut config = create_config(3, replica_count);
        (config.training.overlap_steps, config.training.max_unsaved_steps) = (true, 3);
        let formed_ledger = TestCluster::form(config).ledger.clone();
        let [reporters, senders, successors] =
            [0, 1, 2].map(|stage_index| Vec::from_iter(formed_ledger.replicas[stage_index].clone()));
        let (faulty, honest_senders) = (senders[0], &senders[1..]);
        for (false_reporter, has_shared_incident) in [(faulty, false), (successors[0], false), (faulty, true)] {
            let mut ledger = formed_ledger.clone();
            let mut report_sender = |reporter, sender| {
                ledger.index += 1;
                ledger.record_invalid_tensor(reporter, sender, ledger.index, Some(ledger.get_saved_step() + 2));
                ledger.abort_attempt();
                ledger.saved.as_mut().unwrap().position.step += 2;
                ledger.set_availability(sender, ledger.admission.is_active(sender));
            };
            if has_shared_incident {
                for reporter in &reporters[..2] {
                    honest_senders.iter().for_each(|sender| report_sender(*reporter, *sender));
                }
            }
            // The first report may be attributed to the shared incident.
            for (index, reporter) in reporters.iter().cycle().take(12 + usize::from(has_shared_incident)).enumerate() {
                if index % 4 == 0 {
                    honest_senders.iter().for_each(|sender| report_sender(false_reporter, *sender));
                }
                report_sender(*reporter, faulty);
            }
            let evicted = Vec::from_iter(senders.iter().copied().filter(|id| !ledger.admission.is_active(*id)));
            assert_eq!(evicted, [faulty], "{replica_count} replicas, {false_reporter:?}, {has_shared_incident}");
        }
    }
}
