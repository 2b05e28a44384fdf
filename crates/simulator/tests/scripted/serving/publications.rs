//! Published models under scripted faults.

use shapeshift_protocol::ledger::admission::FounderAction;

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
