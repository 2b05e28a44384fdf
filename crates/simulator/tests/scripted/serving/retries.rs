//! Retries under one idempotency key, and the read barrier.

use super::*;

fn create_retry() -> ServingRequest {
    create_paid_generation("alice", 60, Some(Idempotency::new(&[7; 32], b"body")))
}

#[test]
fn give_retry_version_and_quota_of_attempt_at_stopped_gateway() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", Some(64));
    let first_id = cluster.submit_request(0, create_retry());
    cluster.run_until(|cluster| !cluster.responses[&first_id].is_empty());
    cluster.stopped_nodes.insert(0);
    cluster.save_version();
    let retry_id = cluster.submit_request(1, create_retry());
    assert_eq!(cluster.verify_answer(retry_id).step, 0);
    assert_eq!(cluster.finish_request(1, retry_id, 60), ServingResponse::Settled);

    cluster.run_until(|cluster| cluster.ledger.serving.get_pinned_versions(0).count() == 0);
    let late_id = cluster.submit_request(1, create_retry());
    let error = MeteringError::QuotaExceeded { required_tokens: 64, available_tokens: 0 };
    assert_eq!(cluster.wait_for_last_response(late_id), ServingResponse::Failed(error.into()));
}

#[test]
fn bind_receipt_to_version_that_replaces_lost_one() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", Some(64));
    let first_id = cluster.submit_request(0, create_retry());
    cluster.run_until(|cluster| cluster.find_busy_nodes(0).contains(&0));
    let newest_position = cluster.save_version();
    (2 * REPLICA_COUNT..3 * REPLICA_COUNT).for_each(|node_index| cluster.restart_node(node_index));
    assert_eq!(cluster.verify_answer(first_id), newest_position);
    assert_eq!(cluster.finish_request(0, first_id, 60), ServingResponse::Settled);
    let retry_id = cluster.submit_request(1, create_retry());
    assert_eq!(cluster.verify_answer(retry_id), newest_position);
}

#[test]
fn match_retry_with_receipt_of_released_digest() {
    for has_released_receipt in [true, false] {
        let mut cluster = Cluster::new(ServingConfig::default());
        cluster.add_account("alice", None);
        let [released, first, second] =
            ["sorted", "first", "second"].map(|body| Idempotency::new(&[7; 32], body.as_bytes()));
        let first_attempt =
            if has_released_receipt { (released, None) } else { (first, Some([released.fingerprint; 2])) };
        let is_answered =
            [first_attempt, (second, Some([released.fingerprint; 2]))].map(|(idempotency, released_fingerprints)| {
                let mut choice = create_paid_choice("alice", 10, Some(idempotency));
                choice.payer.as_mut().unwrap().released_fingerprints = released_fingerprints;
                let request_id = cluster.submit_request(0, ServingRequest::Generate(choice));
                let response = cluster.wait_for_last_response(request_id);
                cluster.finish_request(0, request_id, 10);
                response != ServingResponse::Failed(MeteringError::IdempotencyKeyReused.into())
            });
        assert_eq!(is_answered, [true, has_released_receipt]);
        assert_eq!(cluster.ledger.metering.create_report().members[0].completion_tokens, 10);
    }
}

#[test]
fn complete_barrier_only_after_commit() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.is_consensus_stopped = true;
    let request_id = cluster.submit_request(0, ServingRequest::Synchronize);
    cluster.run_for(Duration::from_secs(5));
    assert_eq!(cluster.responses[&request_id], []);
    cluster.is_consensus_stopped = false;
    assert_eq!(cluster.wait_for_last_response(request_id), ServingResponse::Settled);
    let ledger_index = cluster.ledger.index;
    cluster.assert_idle();
    assert_eq!(cluster.ledger.index, ledger_index);
}

#[test]
fn report_timeout_instead_of_quota_of_unsynchronized_ledger() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", Some(1));
    cluster.is_consensus_stopped = true;
    let request_id = cluster.submit_request(1, create_retry());
    let error = ServingError::PinTimeout { timeout: Duration::from_secs(30) };
    assert_eq!(cluster.wait_for_last_response(request_id), ServingResponse::Failed(error));
}

#[test]
fn overlapping_retry_at_a_later_step_is_answered_and_charged_once() {
    for delivered_tokens in [60, 30, 0] {
        let mut cluster = Cluster::new(ServingConfig::default());
        cluster.add_account("alice", None);
        let first_id = cluster.submit_request(0, create_retry());
        cluster.wait_for_answer(first_id);
        cluster.run_until(|cluster| cluster.ledger.serving.get_pinned_versions(0).count() == 0);
        cluster.save_version();
        let retry_id = cluster.submit_request(1, create_retry());
        cluster.run_for(Duration::from_secs(1));
        cluster.finish_request(0, first_id, delivered_tokens);
        assert_eq!(cluster.verify_answer(retry_id).step, 1);
        cluster.finish_request(1, retry_id, 60);
        let usage = &cluster.ledger.metering.create_report().members[0];
        assert_eq!((usage.prompt_tokens, usage.completion_tokens, usage.reserved_tokens), (4, 60, 0));
    }
}

#[test]
fn retry_at_another_gateway_does_not_wait_for_a_delayed_charge() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", Some(64));
    let first_id = cluster.submit_request(0, create_retry());
    cluster.wait_for_answer(first_id);
    cluster.run_until(|cluster| cluster.ledger.serving.get_pinned_versions(0).count() == 0);
    cluster.save_version();
    cluster.stopped_nodes.insert(0);
    cluster.send_request(0, first_id, ServingRequest::Finish { delivered_tokens: 60 });
    let retry_id = cluster.submit_request(1, create_retry());
    assert_eq!(cluster.verify_answer(retry_id).step, 1);
    assert!(cluster.ledger.serving.leases.values().any(|lease| lease.reservations.contains_key(&first_id)));
    cluster.finish_request(1, retry_id, 60);
    cluster.stopped_nodes.clear();
    cluster.run_until(|cluster| cluster.get_status(0).serving.request_count == 0);
    let usage = &cluster.ledger.metering.create_report().members[0];
    assert_eq!((usage.prompt_tokens, usage.completion_tokens, usage.reserved_tokens), (4, 60, 0));
}

#[test]
fn retry_that_the_hold_does_not_cover_waits_for_the_charge() {
    for is_delivered in [true, false] {
        let mut cluster = Cluster::new(ServingConfig::default());
        cluster.add_account("alice", None);
        let first_attempt = create_paid_generation("alice", 10, Some(Idempotency::new(&[7; 32], b"body")));
        let first_id = cluster.submit_request(0, first_attempt);
        cluster.wait_for_answer(first_id);
        cluster.run_until(|cluster| cluster.ledger.serving.get_pinned_versions(0).count() == 0);
        cluster.save_version();
        let retry_id = cluster.submit_request(1, create_retry());
        cluster.run_for(Duration::from_secs(2));
        assert_eq!(cluster.responses[&retry_id], []);
        if !is_delivered {
            let refusal = ServingResponse::Failed(MeteringError::AttemptInProgress { step: 0 }.into());
            assert_eq!(cluster.wait_for_last_response(retry_id), refusal);
            continue;
        }
        cluster.finish_request(0, first_id, 10);
        assert_eq!(cluster.verify_answer(retry_id).step, 1);
        cluster.finish_request(1, retry_id, 60);
        let usage = &cluster.ledger.metering.create_report().members[0];
        assert_eq!((usage.prompt_tokens, usage.completion_tokens, usage.reserved_tokens), (4, 60, 0));
    }
}

#[test]
fn retry_pays_nothing_for_a_prompt_that_another_template_has_lengthened() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", Some(14));
    for (gateway_index, prompt_length) in [(0, 4), (1, 30), (2, 2)] {
        let choice = create_paid_choice("alice", 10, Some(Idempotency::new(&[7; 32], b"body")));
        let request = ServingRequest::Generate(GenerationRequest { prompt: vec![1; prompt_length], ..choice });
        let request_id = cluster.submit_request(gateway_index, request);
        cluster.wait_for_answer(request_id);
        cluster.finish_request(gateway_index, request_id, 10);
        let usage = &cluster.ledger.metering.create_report().members[0];
        assert_eq!((usage.prompt_tokens, usage.completion_tokens), (4, 10));
    }
}

#[test]
fn answer_is_free_if_its_gateway_is_lost_before_the_delivery() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let request_id = cluster.submit_request(1, create_retry());
    cluster.wait_for_answer(request_id);
    cluster.restart_node(1);
    cluster.run_until(|cluster| cluster.ledger.metering.create_report().members[0].reserved_tokens == 0);
    let charged_count = cluster.ledger.metering.create_report().members[0].completion_tokens;
    assert_eq!(charged_count, 0);
}

#[test]
fn retry_at_other_gateway_is_free_after_step_has_advanced() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    for gateway_index in [0, 1] {
        let request_id = cluster.submit_request(gateway_index, create_retry());
        cluster.wait_for_answer(request_id);
        assert_eq!(cluster.finish_request(gateway_index, request_id, 60), ServingResponse::Settled);
        cluster.save_version();
    }
    let charged_count = cluster.ledger.metering.create_report().members[0].completion_tokens;
    assert_eq!(charged_count, 60);
}

#[test]
fn retry_of_stopped_answer_needs_no_funds_at_the_same_step() {
    for (is_complete, has_step_advanced) in [(true, false), (false, false), (true, true)] {
        let mut cluster = Cluster::new(ServingConfig::default());
        cluster.add_account("alice", Some(64));
        let first_id = cluster.submit_request(0, create_retry());
        cluster.wait_for_answer(first_id);
        let delivered_tokens = 10;
        let last_request = match is_complete {
            true => ServingRequest::Complete { delivered_tokens },
            false => ServingRequest::Finish { delivered_tokens },
        };
        cluster.send_request(0, first_id, last_request);
        // This request spends the remaining quota.
        let other_id = cluster.submit_request(0, create_paid_generation("alice", 46, None));
        cluster.wait_for_answer(other_id);
        assert_eq!(cluster.finish_request(0, other_id, 46), ServingResponse::Settled);
        if has_step_advanced {
            cluster.save_version();
        }
        for gateway_index in [1, 2] {
            let retry_id = cluster.submit_request(gateway_index, create_retry());
            let response = cluster.wait_for_last_response(retry_id);
            let is_answered = matches!(response, ServingResponse::Tokens { .. });
            assert_eq!(is_answered, is_complete && !has_step_advanced, "{response:?}");
            cluster.finish_request(gateway_index, retry_id, 5);
        }
        assert_eq!(cluster.ledger.metering.create_report().members[0].completion_tokens, 56);
    }
}

#[test]
fn retry_with_a_higher_limit_does_not_share_a_smaller_hold() {
    for token_quota in [None, Some(30)] {
        let mut cluster = Cluster::new(ServingConfig::default());
        cluster.add_account("alice", token_quota);
        let first_attempt = create_paid_generation("alice", 10, Some(Idempotency::new(&[7; 32], b"body")));
        let first_id = cluster.submit_request(0, first_attempt);
        cluster.wait_for_answer(first_id);
        let retry_id = cluster.submit_request(1, create_retry());
        let barrier_id = cluster.submit_request(1, ServingRequest::Synchronize);
        cluster.wait_for_last_response(barrier_id);
        cluster.finish_request(0, first_id, 0);
        let is_answered = matches!(cluster.wait_for_last_response(retry_id), ServingResponse::Tokens { .. });
        cluster.finish_request(1, retry_id, 60);
        let charged_count = cluster.ledger.metering.create_report().members[0].completion_tokens;
        assert_eq!((is_answered, charged_count), if token_quota.is_none() { (true, 60) } else { (false, 0) });
    }
}
