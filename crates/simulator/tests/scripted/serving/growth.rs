//! Funds and cache memory that grow with an answer, and the queue of a full gateway.

use shapeshift_protocol::ledger::serving::get_cache_bytes;

use super::*;

fn create_cluster(config: ServingConfig) -> Cluster {
    Cluster::with_model(config, |model| model.sequence_length = 1024)
}

fn create_long_answer(member: &str, max_token_count: usize, idempotency: Option<Idempotency>) -> ServingRequest {
    let request = create_paid_choice(member, max_token_count, idempotency);
    ServingRequest::Generate(GenerationRequest { sampling: Sampling::GREEDY, max_draft_tokens: Some(31), ..request })
}

impl Cluster {
    /// Returns the reserved and the used tokens.
    fn get_account_tokens(&self, member: &str) -> (u64, u64) {
        let account = self.ledger.metering.find_account(&KeyHash::from_api_key(member)).unwrap();
        (account.reserved_tokens, account.usage.get_total())
    }

    /// Returns the length of a greedy answer, after its check and its charge.
    fn complete_long_answer(&mut self, request_id: u64) -> usize {
        let (position, answer) = self.wait_for_answer(request_id);
        self.assert_answer(position, &PROMPT, Sampling::GREEDY, &answer);
        self.responses.insert(request_id, Vec::new());
        self.send_request(0, request_id, ServingRequest::Complete { delivered_tokens: answer.len() });
        assert_eq!(self.wait_for_last_response(request_id), ServingResponse::Settled);
        answer.len()
    }
}

#[test]
fn end_answer_where_its_funds_end_and_let_a_retry_pay_only_the_rest() {
    let mut cluster = create_cluster(ServingConfig::default());
    let idempotency = Some(Idempotency::new(&[7; 32], b"body"));
    cluster.add_account("alice", Some(604));
    let request_id = cluster.submit_request(0, create_long_answer("alice", 1000, idempotency));
    cluster.run_until(|cluster| !cluster.responses[&request_id].is_empty());
    assert_eq!(cluster.get_account_tokens("alice"), (260, 0));
    assert_eq!(cluster.complete_long_answer(request_id), 600);
    assert_eq!(cluster.get_account_tokens("alice"), (0, 604));
    for (quota, expected_length) in [(604, 600), (5000, 1000), (1004, 1000)] {
        let update = shapeshift_protocol::metering::AccountUpdate {
            member: "alice".into(),
            new_key: None,
            deposit: 0,
            token_quota: Some(Some(quota)),
            revoke_keys: false,
        };
        cluster.forge_ledger(|ledger| ledger.metering.update_account(&update).unwrap());
        let request_id = cluster.submit_request(0, create_long_answer("alice", 1000, idempotency));
        assert_eq!(cluster.complete_long_answer(request_id), expected_length);
        assert_eq!(cluster.get_account_tokens("alice"), (0, 4 + expected_length as u64));
    }
}

#[test]
fn share_a_quota_among_growing_answers_without_exceeding_it() {
    let mut cluster = create_cluster(ServingConfig::default());
    cluster.add_account("alice", Some(1000));
    let request_ids = [0, 1].map(|_| cluster.submit_request(0, create_long_answer("alice", 1000, None)));
    let lengths = request_ids.map(|request_id| cluster.complete_long_answer(request_id));
    assert_eq!((lengths[0] + lengths[1] + 8, cluster.get_account_tokens("alice")), (1000, (0, 1000)));
}

#[test]
fn answer_gets_the_funds_that_stopped_answers_have_not_used() {
    for (gateway_index, has_keys) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut cluster = create_cluster(ServingConfig::default());
        cluster.add_account("alice", Some(3 * 260));
        let create_idempotency = |index| has_keys.then(|| Idempotency::new(&[index; 32], b"body"));
        let stopped_ids = [1, 2].map(|index| {
            let choice = GenerationRequest {
                stop_tokens: Vec::from_iter(0..VOCABULARY_SIZE as u32),
                ..create_paid_choice("alice", 600, create_idempotency(index))
            };
            cluster.submit_request(gateway_index, ServingRequest::Generate(choice))
        });
        let request_id = cluster.submit_request(0, create_long_answer("alice", 600, create_idempotency(0)));
        // As in a response without `stream`, no choice is delivered before the last has ended.
        assert_eq!(cluster.complete_long_answer(request_id), 600);
        stopped_ids.iter().for_each(|request_id| _ = cluster.finish_request(gateway_index, *request_id, 1));
        assert_eq!(cluster.get_account_tokens("alice"), (0, 604 + 2 * 5));
    }
}

#[test]
fn retry_gets_the_funds_that_its_stopped_choices_share_with_another_attempt() {
    for is_first_gateway_lost in [true, false] {
        let mut cluster = create_cluster(ServingConfig::default());
        cluster.add_account("alice", Some(3 * 260));
        let create_choice = |index: u8| {
            let stop_tokens = Vec::from_iter((0..VOCABULARY_SIZE as u32).filter(|_| index > 0));
            let choice = create_paid_choice("alice", 600, Some(Idempotency::new(&[index; 32], b"body")));
            GenerationRequest { stop_tokens, sampling: Sampling::GREEDY, max_draft_tokens: Some(31), ..choice }
        };
        let [first_ids, retry_ids] =
            [1, 0].map(|gateway_index| cluster.submit_choices(gateway_index, (0..3).map(create_choice).collect()));
        cluster.run_until(|cluster| {
            cluster.ledger.serving.leases.values().map(|lease| lease.reservations.len()).sum::<usize>() == 6
        });
        cluster.stopped_nodes.extend(is_first_gateway_lost.then_some(1));
        cluster.wait_for_final_response(retry_ids[0]);
        assert_eq!(cluster.complete_long_answer(retry_ids[0]), 600);
        retry_ids[1..].iter().for_each(|request_id| _ = cluster.finish_request(0, *request_id, 1));
        first_ids.iter().for_each(|id| cluster.send_request(1, *id, ServingRequest::Finish { delivered_tokens: 1 }));
        cluster.run_until(|cluster| cluster.get_account_tokens("alice").0 == 0);
        assert_eq!(cluster.get_account_tokens("alice"), (0, 604 + 2 * 5));
    }
}

#[test]
fn answer_waits_for_the_funds_of_a_lost_gateway() {
    let mut cluster = create_cluster(ServingConfig::default());
    cluster.add_account("alice", Some(604));
    cluster.submit_request(1, create_long_answer("alice", 600, None));
    cluster.run_until(|cluster| cluster.get_account_tokens("alice").0 > 0);
    cluster.stopped_nodes.insert(1);
    let request_id = cluster.submit_request(0, create_long_answer("alice", 600, None));
    cluster.wait_for_final_response(request_id);
    assert_eq!(cluster.complete_long_answer(request_id), 600);
}

#[test]
fn answers_that_wait_for_each_others_funds_end_with_exactly_those() {
    for (token_quota, gateway_indices) in [(790, [0, 0, 0]), (1000, [0, 1, 2]), (1400, [0, 1, 1])] {
        let mut cluster = create_cluster(ServingConfig::default());
        cluster.add_account("alice", Some(token_quota));
        let request_ids = [0, 1, 2].map(|index| {
            let choice = GenerationRequest {
                max_draft_tokens: Some(15 * index as u8),
                ..create_paid_choice("alice", 1000, None)
            };
            cluster.submit_request(gateway_indices[index], ServingRequest::Generate(choice))
        });
        let is_complete = |response: Option<&ServingResponse>| match response {
            Some(ServingResponse::Failed(error)) => panic!("{error:?}"),
            response => matches!(response, Some(ServingResponse::Tokens { is_final: true, .. })),
        };
        cluster.run_until(|cluster| request_ids.iter().all(|id| is_complete(cluster.responses[id].last())));
        for (request_id, gateway_index) in request_ids.into_iter().zip(gateway_indices) {
            cluster.finish_request(gateway_index, request_id, 1000);
        }
        assert_eq!(cluster.get_account_tokens("alice"), (0, token_quota));
    }
}

#[test]
fn finish_answers_whose_caches_together_outgrow_the_memory() {
    let config = ServingConfig { cache_bytes: 1 << 20, ..ServingConfig::default() };
    let mut cluster = Cluster::with_model(config, |model| (model.sequence_length, model.width) = (768, 128));
    assert_eq!(get_cache_bytes(&cluster.ledger.get_config().model, 1024), 1 << 20);
    cluster.add_account("alice", None);
    let request_ids = [0, 1, 2].map(|_| cluster.submit_request(0, create_long_answer("alice", 600, None)));
    cluster.run_until(|cluster| request_ids.iter().all(|request_id| !cluster.responses[request_id].is_empty()));
    assert_eq!(request_ids.map(|request_id| cluster.complete_long_answer(request_id)), [600; 3]);
    assert_eq!(cluster.get_status(0).serving.failover_count, 0);
    cluster.assert_idle();
}

#[test]
fn divide_the_replicas_memory_among_gateways() {
    let config = ServingConfig { cache_bytes: 1 << 20, ..ServingConfig::default() };
    let mut cluster = Cluster::with_model(config, |model| (model.sequence_length, model.width) = (768, 128));
    cluster.add_account("alice", None);
    let submit_answer =
        |cluster: &mut Cluster, index| cluster.submit_request(index, create_long_answer("alice", 300, None));
    let mut request_ids = [0, 1].map(|index| submit_answer(&mut cluster, index)).to_vec();
    cluster.run_until(|cluster| request_ids.iter().all(|request_id| !cluster.responses[request_id].is_empty()));
    request_ids.extend([0, 0, 1, 1].map(|index| submit_answer(&mut cluster, index)));
    assert!(request_ids.into_iter().all(|request_id| cluster.wait_for_answer(request_id).1.len() == 300));
    assert_eq!([0, 1].map(|index| cluster.get_status(index).serving.failover_count), [0, 0]);
}

#[test]
fn oldest_answers_of_several_gateways_finish_although_they_outgrow_the_memory() {
    let config = ServingConfig { cache_bytes: 1 << 20, progress_timeout: Duration::from_secs(5), ..Default::default() };
    let mut cluster = Cluster::with_model(config, |model| (model.sequence_length, model.width) = (768, 128));
    cluster.add_account("alice", None);
    // Each replica has memory for 1,024 tokens. The caches start with 256 and grow to 768. Without drafts, an answer
    // holds its cache for longer than `progress_timeout`.
    let request = GenerationRequest { max_draft_tokens: Some(0), ..create_paid_choice("alice", 700, None) };
    let request_ids = [0, 1, 2].map(|index| cluster.submit_request(index, ServingRequest::Generate(request.clone())));
    let is_complete = |response: Option<&ServingResponse>| match response {
        Some(ServingResponse::Failed(error)) => panic!("{error:?}"),
        response => matches!(response, Some(ServingResponse::Tokens { is_final: true, .. })),
    };
    cluster.run_until(|cluster| request_ids.map(|id| is_complete(cluster.responses[&id].last())) == [true; 3]);
}

#[test]
fn long_answer_precedes_the_younger_answers_of_another_gateway() {
    let config = ServingConfig { cache_bytes: 1 << 20, max_draft_tokens: 0, ..Default::default() };
    let mut cluster = Cluster::with_model(config, |model| (model.sequence_length, model.width) = (1024, 128));
    ["alice", "bob"].into_iter().for_each(|member| cluster.add_account(member, None));
    // After 28 tokens, its cache grows from 768 tokens to nearly all of the 1,024 that a replica holds.
    let request = GenerationRequest { prompt: vec![1; 740], ..create_paid_choice("alice", 260, None) };
    let long_id = cluster.submit_request(0, ServingRequest::Generate(request));
    let has_tokens = |response: &ServingResponse| matches!(response, ServingResponse::Tokens { .. });
    cluster.run_until(|cluster| cluster.responses[&long_id].iter().any(has_tokens));
    let create_short_request = |max_token_count| {
        ServingRequest::Generate(GenerationRequest {
            prompt: vec![1; 60],
            ..create_paid_choice("bob", max_token_count, None)
        })
    };
    let mut short_ids = [20, 27, 34, 41].map(|count| (cluster.submit_request(1, create_short_request(count)), count));
    let deadline = cluster.elapsed + Duration::from_secs(30);
    while cluster.responses[&long_id].iter().filter(|it| has_tokens(it)).count() < 40 {
        assert!(cluster.elapsed < deadline, "the long answer has starved");
        cluster.run_for(Duration::from_millis(100));
        for (request_id, count) in &mut short_ids {
            if matches!(cluster.responses[request_id].last(), Some(ServingResponse::Tokens { is_final: true, .. })) {
                cluster.send_request(1, *request_id, ServingRequest::Finish { delivered_tokens: *count });
                *request_id = cluster.submit_request(1, create_short_request(*count));
            }
        }
    }
    cluster.finish_request(0, long_id, 40);
    for (request_id, _) in short_ids {
        assert!(matches!(cluster.wait_for_final_response(request_id), ServingResponse::Tokens { .. }));
    }
}

#[test]
fn answer_that_outgrows_the_replicas_memory_times_out_while_others_advance() {
    let timeout = Duration::from_secs(5);
    // With one unlimited replica, only the second lane lacks memory.
    for (unlimited_count, expected_cause) in [(0, "cache memory for only 300 tokens"), (1, "stage 1")] {
        let mut cluster = create_cluster(ServingConfig { progress_timeout: timeout, ..Default::default() });
        let cache_byte_count = get_cache_bytes(&cluster.ledger.get_config().model, 300);
        for machine_index in cluster.list_replicas(1).into_iter().skip(unlimited_count) {
            let limits = MemoryLimits { cache_byte_count, ..MemoryLimits::UNLIMITED };
            cluster.handle_input(machine_index, shapeshift_protocol::Input::MemoryLimits(limits));
        }
        // After 16 tokens, its cache grows from 256 tokens to 440.
        let request = GenerationRequest { prompt: vec![1; 240], max_draft_tokens: Some(0), ..create_generation(200) };
        let long_id = cluster.submit_request(0, ServingRequest::Generate(request));
        cluster.run_until(|cluster| cluster.responses[&long_id].len() >= 16);
        let deadline = cluster.elapsed + 2 * timeout;
        while !matches!(cluster.responses[&long_id].last(), Some(ServingResponse::Failed(_))) {
            assert!(cluster.elapsed < deadline, "no timeout with unlimited_count={unlimited_count}");
            let short_id = cluster.submit_request(0, ServingRequest::Generate(create_generation(2)));
            assert_eq!(cluster.wait_for_answer(short_id).1.len(), 2);
        }
        let Some(ServingResponse::Failed(error)) = cluster.responses[&long_id].last() else { unreachable!() };
        assert!(matches!(error, ServingError::ProgressTimeout { .. }), "{error}");
        assert!(error.to_string().contains(expected_cause), "{error}");
    }
}

#[test]
fn queue_fairly_and_refuse_beyond_the_limit_at_once() {
    let mut cluster =
        Cluster::new(ServingConfig { max_request_count: 4, max_queued_requests: 8, ..ServingConfig::default() });
    let mut submit_requests = |member: &str, count: usize| {
        cluster.add_account(member, None);
        Vec::from_iter((0..count).map(|_| cluster.submit_request(0, create_paid_generation(member, 2, None))))
    };
    let [alice_ids, bob_ids, carol_ids] =
        [("alice", 10), ("bob", 1), ("carol", 2)].map(|(name, count)| submit_requests(name, count));
    let dave_id = submit_requests("dave", 1)[0];
    let error = ServingError::MemberQueueLimit { queued_count: 6 };
    assert_eq!(cluster.responses[&alice_ids[9]], [ServingResponse::Failed(error)]);
    let error = ServingError::MemberQueueLimit { queued_count: 1 };
    assert_eq!(cluster.responses[&carol_ids[1]], [ServingResponse::Failed(error)]);
    let refused_id = cluster.submit_request(0, create_paid_generation("bob", 2, None));
    assert_eq!(cluster.responses[&refused_id], [ServingResponse::Failed(ServingError::QueueFull { queued_count: 8 })]);
    cluster.wait_for_answer(bob_ids[0]);
    let is_waiting = |cluster: &Cluster, id| cluster.responses[&id].iter().all(|it| *it == ServingResponse::Progress);
    // Those who hold no slot precede the older requests of the account that holds the most.
    for (finished_id, next_id) in [(alice_ids[0], carol_ids[0]), (alice_ids[1], dave_id)] {
        assert!(is_waiting(&cluster, next_id));
        cluster.finish_request(0, finished_id, 2);
        cluster.wait_for_answer(next_id);
        assert!(is_waiting(&cluster, alice_ids[3]));
    }
    let response = cluster.wait_for_last_response(alice_ids[3]);
    assert_eq!(response, ServingResponse::Failed(ServingError::Overloaded { request_count: 4 }));
    assert_eq!(cluster.get_account_tokens("alice"), (6, 12));
}
