//! Gateways check the versions that no later training loss does.

use std::collections::BTreeSet;
use std::sync::mpsc;
use std::time::Duration;

use shapeshift_protocol::inference::{GenerationRequest, ServingRequest, ServingResponse};
use shapeshift_protocol::ledger::Command;
use shapeshift_protocol::ledger::checkpoints::CheckpointCommand;
use shapeshift_protocol::message::{ControlMessage, Message, ServingMessage};
use shapeshift_protocol::{Input, RunConfig};
use shapeshift_simulator::scripted::{TestCluster, create_config};

use crate::scheduled_changes::create_change;
use crate::serving::create_generation;

const LAST_STEP: u64 = 22;

fn request_answering_step(cluster: &mut TestCluster) -> u64 {
    let request_id = cluster.responses.len() as u64;
    cluster.responses.insert(request_id, Vec::new());
    let request = ServingRequest::Generate(GenerationRequest { prompt: vec![1], ..create_generation(1) });
    cluster.handle_input(0, Input::Serving { request_id, request });
    cluster.wait_until(|cluster| !cluster.responses[&request_id].is_empty());
    match &cluster.responses[&request_id][0] {
        ServingResponse::Tokens { position, .. } => position.step,
        response => panic!("{response:?}"),
    }
}

fn form_cluster() -> TestCluster {
    form_cluster_with_config(create_config(3, 3))
}

fn form_cluster_with_config(mut config: RunConfig) -> TestCluster {
    (config.training.steps, config.checkpoints.interval_steps) = (LAST_STEP, Some(4));
    config.optimizer.decay_fraction = 0.0;
    TestCluster::form(config)
}

#[test]
fn first_answer_of_a_finished_run_uses_its_last_version() {
    let mut cluster = form_cluster();
    cluster.wait_until(|cluster| cluster.get_status(0).saved_step == LAST_STEP);
    assert_eq!(request_answering_step(&mut cluster), LAST_STEP);
    assert_eq!(cluster.get_status(0).served_step_reason, None);
}

#[test]
fn diverged_last_version_never_answers() {
    let mut cluster = form_cluster();
    cluster.execute_action(0, create_change(Some(LAST_STEP), "optimizer.head_learning_rate=100"));
    cluster.wait_until(|cluster| cluster.get_status(0).saved_step == LAST_STEP);
    assert!(request_answering_step(&mut cluster) < LAST_STEP);
    cluster.wait_until(|cluster| cluster.get_status(0).divergence.is_some());
    let step = request_answering_step(&mut cluster);
    let expected_reason = format!("step {step} answers requests, because training has diverged");
    assert_eq!(cluster.get_status(0).served_step_reason, Some(expected_reason));
}

#[test]
#[should_panic(expected = "known issue: one gateway's report of a check needs no evidence")]
fn known_issue_one_gateway_cannot_pass_a_diverged_version() {
    let mut cluster = form_cluster();
    cluster.execute_action(0, create_change(Some(LAST_STEP), "optimizer.head_learning_rate=100"));
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() == LAST_STEP);
    let (coordinator, saved) = (cluster.leader.unwrap(), cluster.ledger.saved.clone().unwrap());
    let gateway = cluster.list_replicas(0).into_iter().rfind(|index| *index != coordinator).unwrap();
    let report = CheckpointCommand::ReportCheck { position: saved.position, loss: saved.training_loss.unwrap() };
    let (member_id, key) = (cluster.get_member_id(gateway).unwrap(), &cluster.nodes[gateway].key);
    let submission = cluster.ledger.sign_command(Command::Checkpoint(report), member_id, key);
    cluster.inject_message(gateway, coordinator, Message::Control(ControlMessage::Proposals(vec![submission])));
    let step = request_answering_step(&mut cluster);
    assert!(step < LAST_STEP, "known issue: one gateway's report of a check needs no evidence");
}

#[test]
fn saved_version_answers_once_restarts_have_lost_the_served_one() {
    let mut cluster = form_cluster();
    cluster.wait_for_steps(6);
    cluster.interceptor = Box::new(|_, _, message| !matches!(message, Message::Step(_)));
    let replicas = cluster.list_replicas(1);
    replicas.iter().for_each(|index| cluster.restart_node(*index));
    cluster.wait_until(|cluster| {
        replicas.iter().all(|index| cluster.get_status(*index).is_registered && cluster.is_serving(*index))
    });
    assert!(cluster.ledger.get_served_position() < cluster.ledger.get_saved_position());
    assert_eq!(request_answering_step(&mut cluster), cluster.ledger.get_saved_step());
}

#[test]
fn checked_checkpoint_answers_after_restarts_without_the_training_data() {
    for stage_index in 0..3 {
        let mut cluster = form_cluster();
        cluster.wait_for_steps(9);
        cluster.interceptor = Box::new(|_, _, message| !matches!(message, Message::Step(_)));
        let replicas = cluster.list_replicas(stage_index);
        replicas.iter().for_each(|index| cluster.restart_node(*index));
        cluster.wait_until(|cluster| {
            replicas.iter().all(|index| cluster.get_status(*index).is_registered && cluster.is_serving(*index))
        });
        let gateways = cluster.list_replicas(0);
        gateways.iter().for_each(|index| cluster.handle_input(*index, Input::Datasets(Vec::new())));
        assert_eq!(request_answering_step(&mut cluster), 8);
        assert!(cluster.get_status(0).served_step_reason.unwrap().contains("no later checked version is left"));
        // A restarted node opens its dataset again.
        gateways.iter().for_each(|index| cluster.restart_node(*index));
        cluster.interceptor = Box::new(|_, _, _| true);
        cluster.wait_until(|cluster| cluster.get_status(0).served_step > Some(8));
    }
}

/// Returns a run that evicts nobody, and has stopped after step 9 or later without its training data.
fn form_cluster_without_data() -> TestCluster {
    let mut config = create_config(3, 3);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = form_cluster_with_config(config);
    cluster.wait_until(|cluster| cluster.ledger.get_served_position().is_some_and(|position| position.step == 9));
    cluster.interceptor = Box::new(|_, _, message| !matches!(message, Message::Step(_)));
    cluster.list_replicas(0).into_iter().for_each(|index| cluster.handle_input(index, Input::Datasets(Vec::new())));
    cluster.run_for(Duration::from_secs(1));
    cluster
}

#[test]
fn checked_checkpoint_answers_although_one_replica_does_not_return_from_the_restarts() {
    for (stage_index, restart_count) in [(1, 2), (2, 2), (1, 1), (2, 1)] {
        println!("stage_index={stage_index} restart_count={restart_count}");
        let mut cluster = form_cluster_without_data();
        let replicas = cluster.list_replicas(stage_index);
        cluster.stop_node(replicas[0]);
        replicas[1..=restart_count].iter().for_each(|index| cluster.restart_node(*index));
        cluster.wait_until(|cluster| replicas[1..].iter().all(|index| cluster.get_status(*index).is_registered));
        assert_eq!(request_answering_step(&mut cluster), 8);
    }
}

#[test]
fn served_version_outlasts_the_outage_of_a_majority_that_holds_it() {
    let mut cluster = form_cluster_without_data();
    let (replicas, position) = (cluster.list_replicas(1), cluster.ledger.get_served_position().unwrap());
    cluster.restart_node(replicas[0]);
    cluster.wait_until(|cluster| cluster.get_status(replicas[0]).is_registered);
    cluster.partition = BTreeSet::from_iter(replicas[1..].iter().copied());
    let request = ServingRequest::Generate(GenerationRequest { prompt: vec![1], ..create_generation(1) });
    cluster.handle_input(0, Input::Serving { request_id: 1000, request });
    cluster.run_for(Duration::from_secs(40));
    cluster.partition.clear();
    assert_eq!(request_answering_step(&mut cluster), position.step);
}

#[test]
fn check_scores_32_sequences_whatever_the_validation_size() {
    let mut config = create_config(3, 3);
    (config.training.steps, config.serving.validation_tokens) = (3, config.model.sequence_length);
    let mut cluster = TestCluster::form(config);
    let (sender, stream_numbers) = mpsc::channel();
    cluster.interceptor = Box::new(move |_, _, message| {
        if let Message::Serving(ServingMessage::Targets { stream_number, .. }) = message {
            sender.send(*stream_number).unwrap();
        }
        true
    });
    cluster.wait_until(|cluster| cluster.get_status(0).served_step == Some(3));
    // Each sequence takes two lanes.
    assert_eq!(BTreeSet::from_iter(stream_numbers.try_iter()).len(), 2 * 32);
}

/// A change of the sequence length resets the loss trend, as one of the datasets does.
#[test]
fn gateway_measures_the_baseline_after_a_reset_of_the_loss_trend() {
    for is_diverged in [false, true] {
        let mut cluster = form_cluster();
        if is_diverged {
            cluster.execute_action(0, create_change(Some(9), "optimizer.head_learning_rate=100"));
        }
        cluster.execute_action(0, create_change(Some(10), "training.batch_tokens=40 model.sequence_length=8"));
        cluster.wait_until(|cluster| {
            let served_step = cluster.get_status(0).served_step;
            assert!(!is_diverged || served_step < Some(9), "served_step={served_step:?}");
            cluster.ledger.is_paused || served_step == Some(LAST_STEP)
        });
        assert_eq!(cluster.ledger.checkpoints.divergence.is_some(), is_diverged);
    }
}

#[test]
fn status_marks_a_diverged_checkpoint_as_unchecked() {
    let mut cluster = form_cluster();
    cluster.execute_action(0, create_change(Some(12), "optimizer.head_learning_rate=100"));
    cluster.wait_until(|cluster| cluster.get_status(0).divergence.is_some());
    let unchecked = cluster.get_status(0).checkpoints.into_iter().filter(|checkpoint| checkpoint.is_unchecked);
    assert_eq!(Vec::from_iter(unchecked.map(|checkpoint| checkpoint.to_string())), ["step 12 (epoch 0, unchecked)"]);
}
