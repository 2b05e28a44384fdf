//! Published models under scripted faults.

use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::ledger::checkpoints::ChatTemplate;

use super::*;

impl Cluster {
    pub(super) fn rotate_boundaries(&mut self) {
        let (count, interval) = (self.ledger.rotation_count, self.ledger.rotation_interval);
        self.execute_action(0, FounderAction::SetRotationInterval(Duration::from_secs(1)));
        self.run_until(|cluster| cluster.ledger.rotation_count > count);
        self.execute_action(0, FounderAction::SetRotationInterval(interval.max(Duration::from_secs(3600))));
        self.run_until(|cluster| cluster.ledger.rotation.is_none());
        self.run_for(Duration::from_secs(1));
        self.record_version();
    }

    /// Trains one step, and publishes it as `name`.
    pub(super) fn publish_new_version(&mut self, name: &str) -> Position {
        let position = self.save_version();
        self.execute_action(0, FounderAction::PinCheckpoint);
        self.run_until(|cluster| cluster.ledger.list_pending_pins().next().is_none());
        let (name, step) = (name.to_owned(), position.step);
        self.execute_action(0, FounderAction::PublishModel { name, step, epoch: None, context_length: None });
        self.run_for(Duration::from_secs(1));
        position
    }

    fn start_published_answer(&mut self, name: &str) -> u64 {
        let request = GenerationRequest { model: Some(name.into()), ..create_paid_choice("alice", 60, None) };
        self.submit_request(0, ServingRequest::Generate(request))
    }

    fn verify_published_answer(&mut self, request_id: u64, checkpoint: Position) -> Position {
        let (position, answer) = self.wait_for_answer(request_id);
        assert_eq!((position.step, answer.len()), (checkpoint.step, 60));
        self.assert_answer(checkpoint, &PROMPT, SAMPLING, &answer);
        position
    }
}

pub(super) fn create_publishing_cluster() -> (Cluster, Position) {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    cluster.rotate_boundaries();
    let checkpoint = cluster.publish_new_version("first");
    (cluster, checkpoint)
}

#[test]
fn distinguish_published_model_from_the_same_position_of_another_timeline() {
    let (mut cluster, first) = create_publishing_cluster();
    let second = cluster.publish_new_version("second");
    cluster.execute_action(0, FounderAction::RollBack { step: first.step, skipped_step_count: 3 });
    cluster.forge_ledger(|ledger| ledger.total_steps = first.step);
    cluster.run_until(|cluster| cluster.ledger.checkpoints.rollback.is_none() && cluster.ledger.rotation.is_none());
    cluster.run_for(Duration::from_secs(1));
    cluster.record_version();
    let saved_position = cluster.save_version();
    let (published_id, default_id) = (cluster.start_published_answer("second"), cluster.start_answer(0));
    assert_eq!(cluster.verify_published_answer(published_id, second), saved_position);
    assert_eq!(cluster.verify_answer(default_id), saved_position);
    assert_ne!(cluster.wait_for_answer(published_id).1, cluster.wait_for_answer(default_id).1);
}

#[test]
fn finish_published_answer_after_failover_and_withdrawal() {
    let (mut cluster, checkpoint) = create_publishing_cluster();
    cluster.save_version();
    let request_id = cluster.start_published_answer("first");
    cluster.run_until(|cluster| !cluster.responses[&request_id].is_empty());
    cluster.stopped_nodes.insert(cluster.find_busy_nodes(2)[0]);
    cluster.execute_action(0, FounderAction::UnpublishModel("first".into()));
    cluster.execute_action(0, FounderAction::ReleaseCheckpoint { step: checkpoint.step });
    cluster.verify_published_answer(request_id, checkpoint);
    let request_id = cluster.start_published_answer("first");
    let response = cluster.wait_for_last_response(request_id);
    assert!(matches!(response, ServingResponse::Failed(ServingError::UnknownModel(_))), "{response:?}");
}

#[test]
fn route_published_model_around_replicas_without_memory_for_it() {
    let (mut cluster, checkpoint) = create_publishing_cluster();
    cluster.save_version();
    for stage_index in 0..STAGE_COUNT {
        let limits = MemoryLimits { published_model_count: 0, ..MemoryLimits::UNLIMITED };
        let machine_index = cluster.list_replicas(stage_index)[stage_index % REPLICA_COUNT];
        let has_warning =
            |cluster: &Cluster| (**cluster).get_status(machine_index).warnings.concat().contains("\"first\"");
        assert!(!has_warning(&cluster));
        cluster.handle_input(machine_index, shapeshift_protocol::Input::MemoryLimits(limits));
        assert!(has_warning(&cluster));
    }
    cluster.run_for(Duration::from_secs(3));
    cluster.rotate_boundaries();
    let request_id = cluster.start_published_answer("first");
    assert!(cluster.verify_published_answer(request_id, checkpoint).epoch > checkpoint.epoch);
}

#[test]
fn publish_saved_step_whose_checkpoint_predates_the_private_basis() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let initial_position = cluster.ledger.get_saved_position().unwrap();
    let action = FounderAction::PublishModel { name: "base".into(), step: 0, epoch: None, context_length: None };
    let proposal = cluster.run.create_proposal(action.clone(), 2);
    assert!(cluster.ledger.check_proposal(&proposal, 0).unwrap_err().to_string().contains("private basis"));
    cluster.rotate_boundaries();
    cluster.execute_action(0, action);
    cluster.run_for(Duration::from_secs(1));
    cluster.save_version();
    let request_id = cluster.start_published_answer("base");
    cluster.verify_published_answer(request_id, initial_position);
}

/// Publishes step 2 as "abandoned", rolls back to step 1, and publishes step 2 of the new timeline as "retrained".
fn publish_one_step_twice() -> (Cluster, [Position; 2]) {
    let (mut cluster, first) = create_publishing_cluster();
    let abandoned = cluster.publish_new_version("abandoned");
    cluster.execute_action(0, FounderAction::RollBack { step: first.step, skipped_step_count: 3 });
    cluster.forge_ledger(|ledger| ledger.total_steps = first.step);
    cluster.run_until(|cluster| cluster.ledger.checkpoints.rollback.is_none() && cluster.ledger.rotation.is_none());
    cluster.run_for(Duration::from_secs(1));
    cluster.record_version();
    let retrained = cluster.publish_new_version("retrained");
    assert_eq!(abandoned.step, retrained.step);
    (cluster, [abandoned, retrained])
}

impl Cluster {
    fn move_name(&mut self, name: &str, Position { step, epoch }: Position) {
        let (name, epoch) = (name.into(), Some(epoch));
        self.execute_action(0, FounderAction::PublishModel { name, step, epoch, context_length: None });
    }
}

#[test]
fn published_checkpoints_of_one_step_report_different_versions() {
    let (mut cluster, checkpoints) = publish_one_step_twice();
    for (name, checkpoint) in ["abandoned", "retrained"].into_iter().zip(checkpoints) {
        let request_id = cluster.start_published_answer(name);
        cluster.verify_published_answer(request_id, checkpoint);
        let ServingResponse::Tokens { details, .. } = cluster.wait_for_last_response(request_id) else { panic!() };
        assert_eq!(details.checkpoint, Some(checkpoint));
    }
}

#[test]
fn retry_needs_funds_only_at_another_checkpoint_of_its_step() {
    let (mut cluster, [abandoned, retrained]) = publish_one_step_twice();
    cluster.move_name("chat", abandoned);
    cluster.add_account("bob", Some(14));
    let send_attempt = |cluster: &mut Cluster| {
        let request = create_paid_choice("bob", 10, Some(Idempotency::new(&[7; 32], b"body")));
        let request = ServingRequest::Generate(GenerationRequest { model: Some("chat".into()), ..request });
        let request_id = cluster.submit_request(0, request);
        let response = cluster.wait_for_last_response(request_id);
        cluster.finish_request(0, request_id, 10);
        response
    };
    (0..2).for_each(|_| assert!(matches!(send_attempt(&mut cluster), ServingResponse::Tokens { .. })));
    cluster.move_name("chat", retrained);
    let error = MeteringError::QuotaExceeded { required_tokens: 14, available_tokens: 0 };
    assert_eq!(send_attempt(&mut cluster), ServingResponse::Failed(error.into()));
}

#[test]
fn waiting_request_follows_its_name_unless_the_chat_template_changes() {
    // The gateway can know that the first checkpoint's template has the text of the new setting.
    for (changes_template, has_equal_text) in [(false, false), (true, false), (true, true)] {
        let (mut cluster, _) = create_publishing_cluster();
        let second = cluster.publish_new_version("second");
        if changes_template {
            let settings = [("serving.chat_template".into(), "other".into())];
            cluster.execute_action(0, FounderAction::Configure(settings.into()));
        }
        cluster.stopped_nodes.insert(0);
        cluster.run_for(Duration::from_millis(100));
        let publication = cluster.ledger.checkpoints.publications.resolve_name(Some("first")).unwrap().unwrap();
        let new_template = has_equal_text.then(|| ChatTemplate::Setting("other".into()));
        let template_digests =
            publication.chat_template.iter().chain(&new_template).map(ChatTemplate::compute_digest).collect();
        let request = GenerationRequest { model: Some("first".into()), template_digests, ..create_generation(60) };
        let request_id = cluster.submit_request(0, ServingRequest::Generate(request));
        cluster.move_name("first", second);
        cluster.stopped_nodes.clear();
        if changes_template && !has_equal_text {
            assert_eq!(cluster.wait_for_last_response(request_id), ServingResponse::Failed(ServingError::ModelChanged));
        } else {
            cluster.verify_published_answer(request_id, second);
        }
    }
}

#[test]
fn refuse_a_prompt_that_was_rendered_before_its_name_moved_to_another_template() {
    let (mut cluster, checkpoint) = create_publishing_cluster();
    let publication = cluster.ledger.checkpoints.publications.resolve_name(Some("first")).unwrap().unwrap();
    let (model, template_digests) =
        (Some("first".into()), vec![publication.chat_template.as_ref().unwrap().compute_digest()]);
    let request = GenerationRequest { model, template_digests, ..create_generation(1) };
    let request_id = cluster.submit_request(0, ServingRequest::Generate(request.clone()));
    cluster.wait_for_answer(request_id);
    cluster.execute_action(0, FounderAction::Configure([("serving.chat_template".into(), "other".into())].into()));
    cluster.move_name("first", checkpoint);
    cluster.run_for(Duration::from_secs(1));
    let request_id = cluster.submit_request(0, ServingRequest::Generate(request));
    assert_eq!(cluster.wait_for_last_response(request_id), ServingResponse::Failed(ServingError::ModelChanged));
}

#[test]
fn every_replica_prepares_a_pinned_version_once_and_before_its_first_chunk() {
    let (mut cluster, _) = create_publishing_cluster();
    let count_passes = |cluster: &Cluster| {
        let nodes = (1..STAGE_COUNT).flat_map(|index| cluster.list_replicas(index)).map(|index| &cluster.nodes[index]);
        Vec::from_iter(nodes.map(|node| node.backend.as_ref().unwrap().get_device().count_inference_passes()))
    };
    cluster.stopped_nodes.extend(REPLICA_COUNT..STAGE_COUNT * REPLICA_COUNT);
    let [default, published] = [None, Some("first".to_owned())]
        .map(|model| ServingRequest::Generate(GenerationRequest { model, ..create_generation(1) }));
    for request in [default, published, ServingRequest::Probe] {
        cluster.rotate_boundaries();
        cluster.run_until(|cluster| cluster.ledger.serving.list_pins().next().is_none());
        let expected_counts = Vec::from_iter(count_passes(&cluster).into_iter().map(|count| count + 1));
        let request_id = cluster.submit_request(0, request);
        cluster.run_until(|cluster| cluster.ledger.serving.list_pins().next().is_some());
        cluster.run_for(Duration::from_secs(1));
        assert_eq!(count_passes(&cluster), expected_counts);
        cluster.finish_request(0, request_id, 0);
    }
}
