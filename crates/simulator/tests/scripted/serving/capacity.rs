//! Whatever one account sends, another's small request and a scoring request start.

use shapeshift_protocol::ledger::serving::get_cache_bytes;

use super::*;

/// Its gateways have cache memory for 4,096 tokens. Only "unfunded" has a quota.
fn create_cluster() -> Cluster {
    let config = ServingConfig { cache_bytes: 1 << 20, ..ServingConfig::default() };
    let mut cluster = Cluster::with_model(config, |model| (model.sequence_length, model.width) = (1024, 32));
    assert_eq!(get_cache_bytes(&cluster.ledger.get_config().model, 4096), 1 << 20);
    ["batch", "large", "small"].into_iter().for_each(|member| cluster.add_account(member, None));
    cluster.add_account("unfunded", Some(1));
    cluster
}

fn create_choice(member: &str, prompt_length: usize, max_token_count: usize) -> GenerationRequest {
    let request = create_paid_choice(member, max_token_count, None);
    GenerationRequest { prompt: vec![1; prompt_length], max_draft_tokens: Some(0), ..request }
}

impl Cluster {
    fn count_tokens(&self, request_id: u64) -> usize {
        let count_tokens = |response: &ServingResponse| match response {
            ServingResponse::Tokens { tokens, .. } => tokens.len(),
            _ => 0,
        };
        self.responses[&request_id].iter().map(count_tokens).sum()
    }

    /// Checks that a small request is answered while none of `request_ids` has ended.
    fn assert_small_answer_precedes(&mut self, request_ids: &[u64]) {
        let request_id = self.submit_request(0, create_paid_generation("small", 2, None));
        self.wait_for_answer(request_id);
        self.finish_request(0, request_id, 2);
        for response in request_ids.iter().filter_map(|request_id| self.responses[request_id].last()) {
            let has_ended =
                matches!(response, ServingResponse::Tokens { is_final: true, .. } | ServingResponse::Failed(_));
            assert!(!has_ended, "{response:?}");
        }
    }
}

#[test]
fn keep_the_growing_answers_of_one_account_within_its_share() {
    let mut cluster = create_cluster();
    let create_request = || ServingRequest::Generate(create_choice("batch", 250, 280));
    let request_ids = [(); 12].map(|()| cluster.submit_request(0, create_request()));
    for token_count in [20, 265] {
        cluster.run_until(|cluster| cluster.count_tokens(request_ids[0]) > token_count);
        cluster.assert_small_answer_precedes(&request_ids);
    }
    let has_ended = |cluster: &Cluster, request_id: &u64| match cluster.responses[request_id].last() {
        Some(ServingResponse::Failed(error)) => panic!("{error:?}"),
        response => matches!(response, Some(ServingResponse::Tokens { is_final: true, .. })),
    };
    request_ids.iter().for_each(|request_id| _ = cluster.run_until(|cluster| has_ended(cluster, request_id)));
}

#[test]
fn let_small_requests_pass_a_large_one_without_starving_it() {
    let mut cluster = create_cluster();
    let running_ids = cluster.submit_choices(0, vec![create_choice("batch", 520, 60); 3]);
    let large_ids = cluster.submit_choices(0, vec![create_choice("large", 900, 2); 3]);
    cluster.assert_small_answer_precedes(&[&running_ids[..], &large_ids].concat());
    // These would fit now, but not beside the large request.
    let later_ids = cluster.submit_choices(0, vec![create_choice("small", 900, 2); 1]);
    for request_id in running_ids {
        cluster.run_until(|cluster| cluster.count_tokens(request_id) == 60);
        assert_eq!(cluster.count_tokens(later_ids[0]), 0);
        cluster.finish_request(0, request_id, 60);
    }
    cluster.run_until(|cluster| large_ids.iter().all(|request_id| cluster.count_tokens(*request_id) == 2));
}

#[test]
fn refuse_an_unfunded_request_without_a_slot() {
    let mut cluster = create_cluster();
    let running_ids = cluster.submit_choices(0, vec![create_choice("batch", 520, 60); 3]);
    let request_id = cluster.submit_choices(0, vec![create_choice("unfunded", 900, 2); 3])[0];
    cluster.run_until(|cluster| cluster.responses[&request_id].iter().any(|it| *it != ServingResponse::Progress));
    let response = cluster.responses[&request_id].last();
    assert!(matches!(response, Some(ServingResponse::Failed(ServingError::Metering(_)))), "{response:?}");
    cluster.assert_small_answer_precedes(&running_ids);
}

#[test]
fn score_at_a_full_gateway() {
    let mut cluster = Cluster::new(ServingConfig { max_request_count: 2, ..ServingConfig::default() });
    for member in ["alice", "bob", "carol"] {
        cluster.add_account(member, None);
        cluster.submit_request(0, create_paid_generation(member, 2, None));
    }
    let request_id = cluster.submit_request(0, ServingRequest::Probe);
    assert_eq!(cluster.find_refusal(ServingRequest::Probe), Some(ServingError::Overloaded { request_count: 3 }));
    let response = cluster.wait_for_last_response(request_id);
    assert!(matches!(response, ServingResponse::Scores(_)), "{response:?}");
}

#[test]
fn unpaid_work_at_one_gateway_counts_at_the_others() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    cluster.run_long_prompts(36, false, 0);
    let is_refused = |cluster: &mut Cluster, gateway_index| {
        let request_id = cluster.submit_request(gateway_index, create_paid_generation("alice", 1, None));
        matches!(cluster.wait_for_last_response(request_id), ServingResponse::Failed(ServingError::UnpaidWork { .. }))
    };
    assert!(is_refused(&mut cluster, 0));
    // The update that releases the reservations also reports their work.
    cluster.run_until(|cluster| cluster.ledger.metering.create_report().members[0].reserved_tokens == 0);
    assert!(is_refused(&mut cluster, 1));
}
