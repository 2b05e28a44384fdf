//! Bad tensors are refused and redone elsewhere, and a node that keeps sending them is suspended.

use std::cell::Cell;
use std::rc::Rc;

use bytes::Bytes;
use shapeshift_protocol::ledger::MemberId;
use shapeshift_protocol::message::{StepBody, TensorKind};
use shapeshift_protocol::{Ledger, Message, RunConfig};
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
        let faulty_id = cluster.get_member_id(faulty).unwrap();
        cluster.wait_until(|cluster| cluster.ledger.get_suspension_end(faulty_id).is_some());
        cluster.wait_until(|cluster| {
            assert!(!cluster.ledger.is_available(faulty_id), "a suspended replica has work");
            cluster.ledger.get_saved_step() + 1 >= final_step
        });
        let loss = get_loss_at_step(&mut cluster, final_step);
        assert!((loss - expected_loss).abs() < 1e-3, "loss {loss} differs from {expected_loss} with value {value}");
        assert!(cluster.get_status(faulty).activity.starts_with("suspended until epoch 16"));
        assert_eq!((0..3).flat_map(|index| cluster.ledger.get_available_replicas(index)).count(), 8);
    }
}

/// Applies each group of `incidents`, the indices of refused replicas of stage 1, to its own step and attempt of an
/// overlapped run with five replicas a stage. With `is_aborted`, that attempt ends before the step is saved. Returns how
/// many replicas of that stage are neither evicted nor suspended.
fn count_replicas_after_refusals(incidents: &[&[usize]], is_aborted: bool) -> usize {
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
        ledger.saved.as_mut().unwrap().position.step += if is_aborted { 0 } else { 2 };
        ledger.abort_attempt();
        ledger.saved.as_mut().unwrap().position.step += if is_aborted { 2 } else { 0 };
        senders.iter().for_each(|sender| ledger.set_availability(*sender, ledger.admission.is_active(*sender)));
    }
    assert!(!ledger.is_paused);
    assert!(senders.iter().all(|id| ledger.admission.is_active(*id) == ledger.get_suspension_end(*id).is_none()));
    senders.into_iter().filter(|sender| ledger.admission.is_active(*sender)).count()
}

#[test]
fn refusals_of_several_replicas_in_aborted_attempts_evict_nobody() {
    assert_eq!(count_replicas_after_refusals(&[&[0, 1][..]; 3], true), 5);
    assert_eq!(count_replicas_after_refusals(&[&[0, 1][..], &[0, 2], &[0]].repeat(20), true), 5);
}

#[test]
fn minority_that_keeps_sending_invalid_tensors_is_evicted_with_overlapped_steps() {
    assert_eq!(count_replicas_after_refusals(&[&[0][..]; 3], false), 4);
    assert_eq!(count_replicas_after_refusals(&[&[0][..]; 12], true), 4);
    assert_eq!(count_replicas_after_refusals(&[&[0, 1][..]; 12], true), 3);
}

#[test]
fn false_reports_by_one_member_suspend_at_most_one_replica() {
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
    assert_eq!((cluster.list_replicas(1).len(), cluster.ledger.get_available_replicas(1).count()), (5, 4));
}

#[test]
fn sole_sender_of_tensors_that_no_peer_has_recomputed_is_not_suspended() {
    assert_eq!(count_replicas_after_refusals(&[&[0][..]; 11], true), 5);
}

#[test]
fn false_reports_by_a_minority_of_each_stage_evict_nobody() {
    let mut cluster = TestCluster::form(create_config(3, 5));
    let mut ledger = cluster.ledger.clone();
    let reporters = Vec::from_iter(ledger.replicas.iter().flat_map(|replicas| replicas.iter().copied().take(2)));
    let targets = Vec::from_iter(ledger.replicas[1].iter().copied().skip(2));
    for target in targets.iter().copied() {
        for reporter in reporters.iter().cycle().take(30) {
            ledger.set_availability(target, ledger.admission.is_active(target));
            ledger.index += 1;
            ledger.record_invalid_tensor(*reporter, target, ledger.index, None);
            ledger.saved.as_mut().unwrap().position.step += 1;
        }
    }
    ledger.saved = cluster.ledger.saved.clone();
    assert!(targets.iter().all(|target| ledger.get_suspension_end(*target).is_some()));
    cluster.forge_ledger(|current| *current = ledger);
    cluster.wait_for_steps(3);
    assert!(targets.iter().all(|target| cluster.ledger.is_validator(*target) && cluster.ledger.is_live(*target)));
    assert_eq!(cluster.list_replicas(1).len(), 5);

    // A stage does not wait for the end of a suspension.
    cluster.list_replicas(1)[..2].iter().for_each(|index| cluster.stop_node(*index));
    cluster.wait_for_steps(3);
}

fn create_overlapped_config(replica_count: usize) -> RunConfig {
    let mut config = create_config(3, replica_count);
    (config.training.overlap_steps, config.training.max_unsaved_steps) = (true, 3);
    config
}

/// Records a report whose attempt is aborted, and the saves of two later steps.
fn report_in_aborted_attempt(ledger: &mut Ledger, reporter: MemberId, sender: MemberId) {
    ledger.index += 1;
    ledger.record_invalid_tensor(reporter, sender, ledger.index, Some(ledger.get_saved_step() + 2));
    ledger.abort_attempt();
    ledger.saved.as_mut().unwrap().position.step += 2;
    ledger.set_availability(sender, ledger.admission.is_active(sender));
}

#[test]
fn false_reports_by_one_member_do_not_prevent_an_eviction() {
    for replica_count in [3, 5] {
        let formed_ledger = TestCluster::form(create_overlapped_config(replica_count)).ledger.clone();
        let [reporters, senders, successors] =
            [0, 1, 2].map(|stage_index| Vec::from_iter(formed_ledger.replicas[stage_index].clone()));
        let (faulty, honest_senders) = (senders[0], &senders[1..]);
        for (false_reporter, has_shared_incident) in [(faulty, false), (successors[0], false), (faulty, true)] {
            let mut ledger = formed_ledger.clone();
            let mut report_sender = |reporter, sender| report_in_aborted_attempt(&mut ledger, reporter, sender);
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

/// Each of the five replicas of stage 0 reports a faulty replica 12 times. In between, `false_reporter_count` replicas of
/// stage 2 report two honest ones.
fn assert_faulty_replica_is_suspended(false_reporter_count: usize) {
    let mut ledger = TestCluster::form(create_overlapped_config(5)).ledger.clone();
    let [reporters, senders, successors] =
        [0, 1, 2].map(|stage_index| Vec::from_iter(ledger.replicas[stage_index].clone()));
    for _ in 0..12 {
        for reporter in &reporters {
            report_in_aborted_attempt(&mut ledger, *reporter, senders[0]);
        }
        for (reporter, sender) in successors[..false_reporter_count].iter().cycle().zip(&senders[1..3]) {
            report_in_aborted_attempt(&mut ledger, *reporter, *sender);
        }
    }
    assert!(ledger.get_suspension_end(senders[0]).is_some(), "known issue: two false reporters reset the count");
}

#[test]
fn one_false_reporter_does_not_keep_a_faulty_replica() {
    assert_faulty_replica_is_suspended(1);
}

#[test]
#[should_panic(expected = "known issue: two false reporters reset the count")]
fn known_issue_two_false_reporters_do_not_keep_a_faulty_replica() {
    assert_faulty_replica_is_suspended(2);
}

/// Trains until `step_count` steps are saved or the run pauses. Returns the largest root mean square of an activation.
fn measure_activations(config: RunConfig, step_count: u64) -> (TestCluster, f64) {
    let mut cluster = TestCluster::form(config);
    let max_rms = Rc::new(Cell::new(0.0));
    let recorded_rms = max_rms.clone();
    cluster.interceptor = Box::new(move |_, _, message| {
        if let Message::Step(message) = message
            && let Some(bytes) = SELECTORS[0](&mut message.body)
        {
            let squares = bytes.as_chunks().0.iter().map(|value| f64::from(f32::from_le_bytes(*value)).powi(2));
            recorded_rms.set((squares.sum::<f64>() / (bytes.len() / 4) as f64).sqrt().max(recorded_rms.get()));
        }
        true
    });
    cluster.wait_until(|cluster| cluster.ledger.is_paused || cluster.ledger.get_saved_step() >= step_count);
    (cluster, max_rms.get())
}

#[test]
#[should_panic(expected = "known issue: the limits of containment are absolute")]
fn known_issue_healthy_run_outgrows_the_containment_limit_without_a_pause() {
    const STEP_COUNT: u64 = 200;
    let mut config = create_config(2, 3);
    config.training.steps = 2 * STEP_COUNT;
    let (_, initial_rms) = measure_activations(config.clone(), 10);
    let (unlimited, final_rms) = measure_activations(config.clone(), STEP_COUNT);
    assert!(
        !unlimited.ledger.is_paused && final_rms > 2.0 * initial_rms,
        "initial_rms={initial_rms}, final_rms={final_rms}"
    );

    config.containment.max_activation_rms = 1.5 * initial_rms;
    let (limited, _) = measure_activations(config, STEP_COUNT);
    assert!(limited.ledger.get_saved_step() >= 10);
    assert!(!limited.ledger.is_paused, "known issue: the limits of containment are absolute");
}

/// No substitute has repeated the refused work, and the sender's tensors of the 90 steps between two refusals were valid.
#[test]
#[should_panic(expected = "known issue: the twelfth unconfirmed refusal suspends")]
fn known_issue_sole_sender_of_rare_outsized_tensors_is_not_suspended() {
    let mut ledger = TestCluster::form(create_overlapped_config(5)).ledger.clone();
    let (reporters, sender) = (Vec::from_iter(ledger.replicas[2].clone()), *ledger.replicas[1].first().unwrap());
    for (index, reporter) in reporters.into_iter().cycle().take(12).enumerate() {
        assert_eq!(ledger.get_suspension_end(sender), None, "index={index}");
        report_in_aborted_attempt(&mut ledger, reporter, sender);
        ledger.saved.as_mut().unwrap().position.step += 90;
    }
    assert_eq!(ledger.get_suspension_end(sender), None, "known issue: the twelfth unconfirmed refusal suspends");
}
