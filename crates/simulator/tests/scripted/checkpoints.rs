//! Checkpoints outlive their first holders, rollbacks restore them exactly, and a diverging run pauses.

use std::time::Duration;

use shapeshift_model::TrainingPrecision;
use shapeshift_protocol::Message;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::ledger::checkpoints::CheckpointKind;
use shapeshift_protocol::message::{CheckpointMessage, StepBody, TensorKind, TransferMessage};
use shapeshift_simulator::scripted::{TestCluster, create_config};
use shapeshift_storage::FileSystem;

fn form_cluster() -> TestCluster {
    let mut config = create_config(3, 3);
    config.checkpoints.interval_steps = Some(4);
    // Rounding to bf16 depends on the basis, which a rollback changes.
    config.model.training_precision = TrainingPrecision::F32;
    TestCluster::form(config)
}

fn list_steps(cluster: &TestCluster) -> Vec<u64> {
    cluster.get_status(0).checkpoints.iter().map(|checkpoint| checkpoint.step).collect()
}

pub fn roll_back(cluster: &mut TestCluster, step: u64, skipped_step_count: u64) {
    cluster.execute_action(0, FounderAction::RollBack { step, skipped_step_count });
    cluster.wait_until(|cluster| cluster.ledger.checkpoints.rollback.is_none());
    assert_eq!(cluster.ledger.get_saved_step(), step);
}

fn wait_for_loss(cluster: &mut TestCluster, step: u64) -> f32 {
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() == step);
    cluster.ledger.saved.as_ref().unwrap().training_loss.unwrap()
}

pub fn get_refusal(cluster: &mut TestCluster, action: FounderAction) -> String {
    cluster.ledger.check_proposal(&cluster.run.create_proposal(action, 2), 0).unwrap_err().to_string()
}

#[test]
fn rollback_repeats_or_skips_batches_and_can_be_undone() {
    let mut cluster = form_cluster();
    let expected_loss = wait_for_loss(&mut cluster, 7);
    roll_back(&mut cluster, 4, 0);
    let loss = wait_for_loss(&mut cluster, 7);
    assert!((loss - expected_loss).abs() < 1e-4, "loss {loss}, expected {expected_loss}");
    roll_back(&mut cluster, 4, 2);
    assert!((wait_for_loss(&mut cluster, 7) - expected_loss).abs() > 1e-3);

    wait_for_loss(&mut cluster, 9);
    cluster.execute_action(0, FounderAction::Pause);
    let superseded_step = cluster.ledger.get_saved_step();
    roll_back(&mut cluster, 4, 0);
    assert_eq!(cluster.ledger.locate_microbatch(5, 0)[0].1.start, (4 + 2) * 6);
    cluster.wait_until(|cluster| list_steps(cluster).contains(&superseded_step));
    roll_back(&mut cluster, superseded_step, 0);
    assert_eq!(cluster.ledger.locate_microbatch(20, 0)[0].1.start, 21 * 6);
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(2);
}

#[test]
fn pending_rollback_is_not_reported_as_the_end_of_training() {
    let mut cluster = form_cluster();
    cluster.wait_for_steps(6);
    cluster.wait_until(|cluster| list_steps(cluster).contains(&4));
    cluster.execute_action(0, FounderAction::RollBack { step: 4, skipped_step_count: 0 });
    let mut activities = Vec::new();
    cluster.wait_until(|cluster| {
        activities.extend((0..cluster.nodes.len()).map(|index| cluster.get_status(index).activity));
        cluster.ledger.checkpoints.rollback.is_none()
    });
    assert!(!activities.iter().any(|activity| activity.contains("has ended")), "{activities:?}");
    assert!(activities.iter().any(|activity| activity.contains("waits for a rollback")), "{activities:?}");
}

#[test]
fn rollback_waits_for_a_quorum_of_a_stage_that_holds_the_saved_version() {
    let mut cluster = form_cluster();
    cluster.wait_for_steps(6);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.wait_until(|cluster| list_steps(cluster).contains(&4));
    cluster.run_for(Duration::from_secs(2));
    cluster.partition.extend(cluster.list_replicas(1).into_iter().skip(1));
    cluster.wait_until(|cluster| cluster.ledger.count_available_quorum_replicas(1) == 1);
    let saved_step = cluster.ledger.get_saved_step();
    cluster.execute_action(0, FounderAction::RollBack { step: 4, skipped_step_count: 0 });
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(cluster.ledger.get_saved_step(), saved_step, "the saved version has a single copy");
    cluster.partition.clear();
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() == 4);
}

#[test]
fn epoch_selects_among_the_checkpoints_of_one_step() {
    let mut cluster = form_cluster();
    cluster.execute_action(0, FounderAction::Configure([("checkpoints.periodic_count".into(), "8".into())].into()));
    let list_versions = |cluster: &TestCluster| {
        let complete = cluster.ledger.checkpoints.retained.iter().filter(|checkpoint| checkpoint.is_complete);
        Vec::from_iter(complete.map(|checkpoint| checkpoint.saved.clone()).filter(|saved| saved.position.step == 8))
    };
    cluster.wait_until(|cluster| list_versions(cluster).len() == 1);
    roll_back(&mut cluster, 4, 10);
    cluster.wait_until(|cluster| list_versions(cluster).len() == 2);
    cluster.execute_action(0, FounderAction::Pause);
    let [abandoned, present] = list_versions(&cluster).try_into().unwrap();
    assert_ne!(abandoned.training_loss, present.training_loss);
    roll_back(&mut cluster, 8, 0);
    assert_eq!(Some(wait_for_loss(&mut cluster, 8)), present.training_loss);
    for saved in [abandoned, present] {
        roll_back(&mut cluster, 4, 0);
        let refusal = get_refusal(&mut cluster, FounderAction::RollBack { step: 8, skipped_step_count: 0 });
        assert!(refusal.contains("select one with --epoch"), "{refusal}");
        cluster.execute_action(0, FounderAction::RollBackTo { position: saved.position, skipped_step_count: 0 });
        assert_eq!(Some(wait_for_loss(&mut cluster, 8)), saved.training_loss);
    }
}

#[test]
fn pins_and_files_are_bounded() {
    let mut cluster = form_cluster();
    for _ in 0..4 {
        cluster.execute_action(0, FounderAction::PinCheckpoint);
        cluster.wait_for_steps(1);
    }
    assert!(get_refusal(&mut cluster, FounderAction::PinCheckpoint).contains("4 checkpoints are pinned"));
    cluster.wait_for_steps(20);
    cluster.execute_action(0, FounderAction::Pause);
    let has_file_count =
        |cluster: &TestCluster, count| (0..9).all(|index| cluster.read_disk(index).archives.len() == count);
    cluster.wait_until(|cluster| list_steps(cluster).len() == 7 && has_file_count(cluster, 7));
    let mut retained = cluster.ledger.checkpoints.retained.iter();
    let step = retained
        .find(|it| it.kind == CheckpointKind::Pinned && it.saved.position.step > 0)
        .unwrap()
        .saved
        .position
        .step;
    assert!(
        get_refusal(&mut cluster, FounderAction::RollBack { step, skipped_step_count: u64::MAX }).contains("limit")
    );
    cluster.execute_action(0, FounderAction::ReleaseCheckpoint { step });
    cluster.wait_until(|cluster| has_file_count(cluster, 6));
    assert!(
        get_refusal(&mut cluster, FounderAction::RollBack { step, skipped_step_count: 0 }).contains("is not among")
    );
}

#[test]
fn checkpoint_outlives_all_of_its_first_holders_and_reaches_no_open_member() {
    let mut cluster = form_cluster();
    let expected_loss = wait_for_loss(&mut cluster, 6);
    cluster.execute_action(0, FounderAction::Pause);
    let open_member = cluster.invite_node(false);
    for holder in cluster.list_replicas(1) {
        cluster.execute_action(0, FounderAction::RemoveIdentity(cluster.nodes[holder].identity));
        let successor = cluster.invite_node(true);
        cluster.wait_until(|cluster| cluster.is_serving(successor) && cluster.read_disk(successor).archives.len() == 2);
        assert_eq!(cluster.nodes[successor].stage_index, Some(1));
    }
    let (holder, version) = (cluster.nodes.len() - 1, cluster.ledger.checkpoints.retained[0].get_version(1));
    let request = TransferMessage::Checkpoint(CheckpointMessage::Request { version });
    cluster.inject_message(open_member, holder, Message::Transfer(request));
    cluster.wait_until(|cluster| cluster.nodes[holder].rejections.iter().any(|reason| reason.contains("only vetted")));
    assert!(cluster.read_disk(open_member).archives.is_empty());

    roll_back(&mut cluster, 4, 0);
    cluster.execute_action(0, FounderAction::Resume);
    assert!((wait_for_loss(&mut cluster, 6) - expected_loss).abs() < 1e-4);
    cluster.wait_until(|cluster| cluster.is_serving(open_member));
}

#[test]
fn damaged_copies_are_replaced_and_a_lost_checkpoint_supersedes_nothing() {
    let mut cluster = form_cluster();
    wait_for_loss(&mut cluster, 6);
    cluster.execute_action(0, FounderAction::Pause);
    let saved_step = cluster.ledger.get_saved_step();
    for (rank, index) in cluster.list_replicas(2).into_iter().enumerate() {
        let names = cluster.read_disk(index).archives.into_keys();
        for name in names.filter(|name| rank > 0 || name.contains("-stage-0-")) {
            cluster.get_file_system(index).truncate_file(&name, 100).unwrap();
        }
    }
    cluster.execute_action(0, FounderAction::RollBack { step: 0, skipped_step_count: 0 });
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(cluster.ledger.get_saved_step(), saved_step);
    assert!(
        cluster.get_status(0).warnings.concat().contains("cancelled, because stage 2 has no available intact copy")
    );
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(1);
    assert!(
        get_refusal(&mut cluster, FounderAction::RollBack { step: 0, skipped_step_count: 0 }).contains("of stage 2")
    );
    roll_back(&mut cluster, 4, 0);
    cluster.wait_for_steps(2);
}

#[test]
fn containment_limit_pauses_the_run_without_evicting_a_replica() {
    for (limit_index, replica_count) in [(0, 2), (0, 3), (0, 5), (1, 3), (2, 2), (2, 3)] {
        let mut config = create_config(3, replica_count);
        let limits = &mut config.containment;
        let name = limits.list_limits()[limit_index].0;
        *[&mut limits.max_activation_rms, &mut limits.max_gradient_rms, &mut limits.max_weight_gradient_norm]
            [limit_index] = 1e-9;
        let mut cluster = TestCluster::start(config);
        (0..cluster.run.count_formation_volunteers()).for_each(|_| _ = cluster.invite_node(true));
        cluster.wait_until(|cluster| cluster.ledger.is_paused);
        cluster.wait_until(|cluster| (0..cluster.nodes.len()).all(|index| cluster.is_serving(index)));
        let reasons = cluster.get_status(0).wait_reasons;
        assert!(reasons[0].contains("has diverged") && reasons[0].contains(name), "{reasons:?}");
    }
}

#[test]
fn diverged_run_stays_paused_after_end_training_and_extend() {
    let mut config = create_config(3, 3);
    config.containment.max_activation_rms = 1e-9;
    let mut cluster = TestCluster::start(config);
    (0..cluster.run.count_formation_volunteers()).for_each(|_| _ = cluster.invite_node(true));
    cluster.wait_until(|cluster| cluster.ledger.checkpoints.divergence.is_some());
    cluster.execute_action(0, FounderAction::EndTraining);
    cluster.execute_action(0, FounderAction::Extend { total_steps: 10 });
    assert_eq!(cluster.ledger.get_last_scheduled_step(), 0);
}

#[test]
fn rollback_does_not_wait_for_an_absent_sole_holder() {
    let mut config = create_config(3, 3);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    cluster.wait_until(|cluster| list_steps(cluster) == [0]);
    let [holder, others @ ..]: [usize; 3] = cluster.list_replicas(2).try_into().unwrap();
    for index in others {
        cluster
            .read_disk(index)
            .archives
            .keys()
            .for_each(|name| cluster.get_file_system(index).remove_file(name).unwrap());
    }
    cluster.stop_node(holder);
    cluster.execute_action(0, FounderAction::RollBack { step: 0, skipped_step_count: 0 });
    cluster.wait_for_steps(2);
    assert!(cluster.ledger.checkpoints.cancellation.is_some());
}

#[test]
fn rollback_waits_until_every_stage_has_written_the_replaced_version() {
    let mut cluster = form_cluster();
    let expected_loss = wait_for_loss(&mut cluster, 6);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(2));
    let (saved_step, replicas) = (cluster.ledger.get_saved_step(), cluster.list_replicas(2));
    assert_eq!(saved_step, 6);
    for &index in &replicas {
        let file_system = cluster.get_file_system(index);
        file_system.set_capacity(Some(file_system.get_byte_count()));
    }
    cluster.execute_action(0, FounderAction::RollBack { step: 4, skipped_step_count: 0 });
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(cluster.ledger.get_saved_step(), saved_step);
    let reasons = cluster.get_status(0).wait_reasons.concat();
    assert!(reasons.contains("stage 2 to load step 4 and to write a checkpoint of step 6"), "{reasons}");

    replicas.iter().for_each(|index| cluster.get_file_system(*index).set_capacity(None));
    cluster.wait_until(|cluster| cluster.ledger.get_saved_step() == 4);
    roll_back(&mut cluster, saved_step, 0);
    assert_eq!(wait_for_loss(&mut cluster, saved_step), expected_loss);
}

#[test]
fn narrow_quantized_boundary_trains() {
    let mut config = create_config(2, 2);
    (config.model.boundary_width, config.codec.activation_bits, config.codec.gradient_bits) = (Some(4), 16, 16);
    TestCluster::form(config).wait_for_steps(2);
}

#[test]
fn containment_limit_pauses_a_run_whose_open_members_have_the_work() {
    let mut config = create_config(3, 3);
    config.training.batch_tokens = config.get_microbatch_tokens();
    let mut cluster = TestCluster::form(config);
    let open_members = Vec::from_iter((0..6).map(|_| cluster.invite_node(false)));
    cluster.wait_until(|cluster| open_members.iter().all(|index| cluster.is_serving(*index)));
    cluster.wait_for_steps(5);
    let setting = ("containment.max_activation_rms".into(), "1e-9".into());
    cluster.execute_action(0, FounderAction::Configure([setting].into()));
    cluster.run_for(Duration::from_secs(5));
    assert!(cluster.ledger.checkpoints.divergence.is_some());
}

#[test]
fn report_of_an_invalid_tensor_names_its_step_with_overlapped_steps() {
    let mut config = create_config(3, 4);
    let training = &mut config.training;
    (training.overlap_steps, training.min_steps_in_flight, training.max_steps_in_flight) = (true, 6, 6);
    training.max_unsaved_steps = 8;
    let mut cluster = TestCluster::form(config);
    let bad_step = cluster.ledger.get_saved_step() + 20;
    cluster.interceptor = Box::new(move |_, _, message| {
        if let Message::Step(message) = message
            && message.tag.position.step == bad_step
            && let StepBody::Tensor { kind: TensorKind::Activation, bytes, .. } = &mut message.body
        {
            *bytes = [&1e9f32.to_le_bytes()[..], &bytes[4..]].concat().into();
        }
        true
    });
    cluster.wait_until(|cluster| cluster.ledger.is_paused);
    let reasons = cluster.get_status(0).wait_reasons.concat();
    assert!(reasons.contains(&format!("has diverged at step {bad_step} ")), "{reasons}");
    assert!(cluster.ledger.get_saved_step() + 1 < bad_step, "the refused step was not the oldest one in flight");
    assert_eq!(cluster.ledger.replicas.iter().flatten().count(), 12);
}
