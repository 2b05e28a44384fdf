//! The funds and slots of requests with several choices, and the bound on unpaid work.

use super::*;

impl Cluster {
    /// Submits `count` choices of 14 tokens each.
    fn submit_paid_choices(&mut self, gateway_index: usize, count: usize) -> Vec<u64> {
        self.submit_choices(gateway_index, vec![create_paid_choice("alice", 10, None); count])
    }

    pub(super) fn find_refusal(&mut self, request: ServingRequest) -> Option<ServingError> {
        let request_id = match request {
            ServingRequest::GenerateChoices(choices) => self.submit_choices(0, choices)[0],
            request => self.submit_request(0, request),
        };
        match self.responses[&request_id].last() {
            Some(ServingResponse::Failed(error)) => Some(error.clone()),
            _ => None,
        }
    }

    /// Computes `count` answers to prompts of 250 tokens, and delivers `delivered_tokens` of each.
    pub(super) fn run_long_prompts(&mut self, count: u8, has_keys: bool, delivered_tokens: usize) {
        let create_choice = |index| {
            let idempotency = has_keys.then(|| Idempotency::new(&[index; 32], b"body"));
            GenerationRequest { prompt: vec![1; 249], ..create_paid_choice("alice", 1, idempotency) }
        };
        let request_ids = self.submit_choices(0, (0..count).map(create_choice).collect());
        request_ids.iter().for_each(|request_id| drop(self.wait_for_answer(*request_id)));
        for request_id in request_ids {
            self.send_request(0, request_id, ServingRequest::Finish { delivered_tokens });
        }
        self.run_until(|cluster| cluster.get_status(0).serving.request_count == 0);
    }
}

#[test]
fn refuse_choices_whose_total_exceeds_quota_without_computing_any() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", Some(3 * 14));
    let request_ids = cluster.submit_paid_choices(0, 4);
    cluster.run_for(Duration::from_secs(2));
    let error = MeteringError::QuotaExceeded { required_tokens: 4 * 14, available_tokens: 3 * 14 };
    for request_id in request_ids {
        assert_eq!(cluster.responses[&request_id], [ServingResponse::Failed(error.clone().into())]);
    }
}

#[test]
fn run_competing_requests_one_after_another() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", Some(6 * 14));
    let requests = [0, 1].map(|gateway_index| cluster.submit_paid_choices(gateway_index, 4));
    cluster.run_for(Duration::from_secs(5));
    let count_started = |ids: &Vec<u64>| ids.iter().filter(|id| !cluster.responses[id].is_empty()).count();
    assert_eq!(requests.each_ref().map(count_started), [4, 0]);
    assert_eq!(cluster.ledger.metering.create_report().members[0].reserved_tokens, 4 * 14);
    for request_id in &requests[0] {
        assert_eq!(cluster.finish_request(0, *request_id, 1), ServingResponse::Settled);
    }
    requests[1].iter().for_each(|request_id| drop(cluster.wait_for_answer(*request_id)));
}

#[test]
fn count_only_unpaid_choices_of_retry() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", Some(2 * 14));
    let choices = [1, 2].map(|byte| create_paid_choice("alice", 10, Some(Idempotency::new(&[byte; 32], b"body"))));
    for gateway_index in [0, 1] {
        for request_id in cluster.submit_choices(gateway_index, choices.to_vec()) {
            cluster.wait_for_answer(request_id);
            assert_eq!(cluster.finish_request(gateway_index, request_id, 10), ServingResponse::Settled);
        }
    }
    assert_eq!(cluster.ledger.metering.create_report().members[0].completion_tokens, 20);
}

#[test]
fn admit_all_choices_or_none_and_count_replays() {
    let mut cluster =
        Cluster::new(ServingConfig { max_request_count: 16, max_queued_requests: 0, ..ServingConfig::default() });
    cluster.add_account("alice", None);
    let create_choices = |count| ServingRequest::GenerateChoices(vec![create_paid_choice("alice", 10, None); count]);
    let create_replay = || ServingRequest::Replay { key_hash: KeyHash::from_api_key("alice") };
    let error = cluster.find_refusal(create_choices(13));
    assert!(matches!(&error, Some(ServingError::InvalidRequest(text)) if text.contains("13 choices")), "{error:?}");
    let request_id = cluster.submit_paid_choices(0, 1)[0];
    assert_eq!(cluster.find_refusal(create_choices(12)), Some(ServingError::MemberLimit { request_count: 1 }));
    assert_eq!(cluster.get_status(0).serving.request_count, 1);
    cluster.finish_request(0, request_id, 0);
    cluster.submit_paid_choices(0, 12);
    // Every choice that the account can have computed at once can be replayed, also while its share is in use.
    let replay_ids = [(); 12].map(|()| cluster.submit_request(0, create_replay()));
    assert!(replay_ids.iter().all(|request_id| cluster.responses[request_id] == [ServingResponse::Settled]));
    assert_eq!(cluster.get_status(0).serving.request_count, 24);
    assert_eq!(cluster.find_refusal(create_replay()), Some(ServingError::MemberLimit { request_count: 12 }));
    cluster.finish_request(0, replay_ids[0], 0);
    assert_eq!(cluster.find_refusal(create_replay()), None);
}

#[test]
fn queue_all_choices_until_every_one_has_a_slot() {
    let mut cluster = Cluster::new(ServingConfig { max_request_count: 16, ..ServingConfig::default() });
    cluster.add_account("alice", None);
    let first_id = cluster.submit_paid_choices(0, 1)[0];
    cluster.wait_for_answer(first_id);
    let request_ids = cluster.submit_paid_choices(0, 12);
    cluster.run_for(Duration::from_secs(3));
    let mut responses = request_ids.iter().flat_map(|request_id| &cluster.responses[request_id]);
    assert!(responses.all(|response| *response == ServingResponse::Progress), "{:?}", cluster.responses);
    assert_eq!(cluster.find_busy_nodes(1), [0; 0]);

    cluster.finish_request(0, first_id, 0);
    request_ids.iter().for_each(|request_id| drop(cluster.wait_for_answer(*request_id)));
    request_ids.iter().for_each(|request_id| drop(cluster.finish_request(0, *request_id, 10)));
    assert_eq!(cluster.ledger.metering.create_report().members[0].completion_tokens, 12 * 10);
}

#[test]
fn charge_stopped_answer_without_computing_further_tokens() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let request_id = cluster.submit_request(0, create_paid_generation("alice", 60, None));
    cluster.run_until(|cluster| !cluster.responses[&request_id].is_empty());
    cluster.send_request(0, request_id, ServingRequest::Stop);
    cluster.run_for(Duration::from_secs(40));
    assert_eq!((cluster.responses[&request_id].len(), cluster.find_busy_nodes(1)), (1, Vec::new()));
    assert_eq!(cluster.finish_request(0, request_id, 1), ServingResponse::Settled);
    assert_eq!(cluster.ledger.metering.create_report().members[0].completion_tokens, 1);
}

#[test]
fn refuse_account_until_its_cancelled_work_has_drained() {
    let mut cluster = Cluster::new(ServingConfig::default());
    ["alice", "bob"].into_iter().for_each(|member| cluster.add_account(member, None));
    cluster.run_long_prompts(36, false, 0);
    let error = cluster.find_refusal(create_paid_generation("alice", 1, None));
    assert_eq!(error, Some(ServingError::UnpaidWork { delay_seconds: (36 * 250 - 8192u64).div_ceil(64) }));
    assert_eq!(cluster.find_refusal(create_paid_generation("bob", 1, None)), None);
    cluster.run_for(Duration::from_secs(13));
    assert_eq!(cluster.find_refusal(create_paid_generation("alice", 1, None)), None);
}

#[test]
fn unpaid_work_counts_at_all_gateways_and_after_their_restart() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    // The excess of 3,808 tokens drains in 59.5 s.
    cluster.run_long_prompts(48, false, 0);
    let start_time = cluster.elapsed;
    let list_refusals = |cluster: &mut Cluster| {
        [0, 1, 2].map(|gateway_index| {
            let request_id = cluster.submit_request(gateway_index, create_paid_generation("alice", 1, None));
            let response = cluster.wait_for_last_response(request_id);
            matches!(response, ServingResponse::Failed(ServingError::UnpaidWork { .. }))
        })
    };
    let restart_gateways = |cluster: &mut Cluster| {
        for (gateway_index, machine_index) in cluster.list_replicas(0).into_iter().enumerate() {
            cluster.restart_node(gateway_index);
            cluster.run_for(Duration::from_secs(3));
            cluster.run_until(|cluster| cluster.is_serving(machine_index));
        }
    };
    cluster.run_for(Duration::from_secs(1));
    assert_eq!(list_refusals(&mut cluster), [true; 3]);
    restart_gateways(&mut cluster);
    assert_eq!(list_refusals(&mut cluster), [true; 3]);
    cluster.run_until(|cluster| cluster.elapsed >= start_time + Duration::from_secs(70));
    restart_gateways(&mut cluster);
    assert_eq!(list_refusals(&mut cluster), [false; 3]);
}

#[test]
fn exclude_aborted_choices_from_unpaid_work() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let choice = GenerationRequest { prompt: vec![1; 249], ..create_paid_choice("alice", 1, None) };
    let request_ids = cluster.submit_choices(0, vec![choice; 36]);
    request_ids.iter().for_each(|request_id| drop(cluster.wait_for_answer(*request_id)));
    for request_id in request_ids {
        cluster.send_request(0, request_id, ServingRequest::Abort);
    }
    cluster.run_until(|cluster| cluster.ledger.metering.create_report().members[0].reserved_tokens == 0);
    assert_eq!(cluster.get_status(0).serving.request_count, 0);
    assert_eq!(cluster.ledger.metering.create_report().members[0].completion_tokens, 0);
    assert_eq!(cluster.find_refusal(create_paid_generation("alice", 1, None)), None);
}

#[test]
fn bound_free_retries_by_charged_tokens() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    // The first attempt pays for 10,000 tokens, which raises the limit to 18,192.
    (0..3).for_each(|_| cluster.run_long_prompts(40, true, 1));
    assert_eq!(cluster.ledger.metering.create_report().members[0].completion_tokens, 40);
    let error = cluster.find_refusal(create_paid_generation("alice", 1, None));
    assert!(matches!(error, Some(ServingError::UnpaidWork { .. })), "{error:?}");
}
