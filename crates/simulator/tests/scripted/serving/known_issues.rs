//! Inherent limits and open bugs of serving and metering. A control omits each trigger.

use shapeshift_protocol::metering::{AvailableVersions, ReservationRequest, TokenCounts};

use super::*;

/// Gateway 0 invents a request. With `reads_ledger`, it takes the hash of the API key from its own ledger.
fn assert_invented_request_is_free(reads_ledger: bool) {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let ledger = cluster.get_process(cluster.list_replicas(0)[0]).unwrap().get_ledger().unwrap();
    let stored_hash = *ledger.metering.get_keys().keys().next().unwrap();
    let mut request = create_paid_choice("guessed key", 10, None);
    request.payer.iter_mut().filter(|_| reads_ledger).for_each(|payer| payer.key_hash = stored_hash);
    let request_id = cluster.submit_request(0, ServingRequest::Generate(request));
    cluster.wait_for_last_response(request_id);
    cluster.finish_request(0, request_id, 10);
    let charged_amount = cluster.ledger.metering.create_report().members[0].charged_amount;
    assert_eq!(charged_amount, 0, "known issue: a charge needs no proof of a request");
}

#[test]
fn gateway_cannot_charge_with_a_guessed_key() {
    assert_invented_request_is_free(false);
}

#[test]
#[should_panic(expected = "known issue: a charge needs no proof of a request")]
fn known_issue_gateway_cannot_charge_without_a_request() {
    assert_invented_request_is_free(true);
}

/// Repeats a paid request after `later_key_count` others of its account, each with its own idempotency key.
fn assert_late_retry_is_free(later_key_count: usize) {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let mut metering = cluster.ledger.metering.clone();
    let versions = AvailableVersions {
        newest: Position { step: 0, epoch: 0 },
        pinned: Default::default(),
        allows_step_change: true,
    };
    let mut charge_request = |index: usize| {
        let request = ReservationRequest {
            key_hash: KeyHash::from_api_key("alice"),
            limit: TokenCounts { prompt: 1, completion: 1 },
            idempotency: Some(Idempotency::new(&KeyHash::from_api_key(&index.to_string()).0, b"body")),
            later_choice: None,
            checkpoint: None,
            cached_position: None,
        };
        let reservation = metering.reserve_tokens(&request, Some(&versions)).unwrap();
        metering.settle_reservation(reservation, Some(1))
    };
    (0..=later_key_count).for_each(|index| assert_eq!(charge_request(index), 2));
    assert_eq!(charge_request(0), 0, "known issue: the ledger evicts the receipts of idempotency keys");
}

#[test]
fn retry_after_16383_later_keys_is_free() {
    assert_late_retry_is_free(16_383);
}

#[test]
#[should_panic(expected = "known issue: the ledger evicts the receipts of idempotency keys")]
fn known_issue_retry_after_16384_later_keys_is_free() {
    assert_late_retry_is_free(16_384);
}

/// Restarts a gateway whose charge has reached no peer. With `loses_disk`, its stored charges are lost too.
fn assert_delivered_answer_is_charged(loses_disk: bool) {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let request_id = cluster.submit_request(1, create_paid_generation("alice", 10, None));
    cluster.wait_for_answer(request_id);
    cluster.stopped_nodes.insert(1);
    cluster.broken_links.extend((0..STAGE_COUNT * REPLICA_COUNT).map(|node_index| (1, node_index)));
    cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 10 });
    cluster.run_for(Duration::from_secs(1));
    cluster.edit_disk(1, |disk| disk.logs.retain(|name, _| !loses_disk || !name.starts_with("charges")));
    cluster.restart_node(1);
    cluster.run_for(Duration::from_secs(5));
    cluster.stopped_nodes.clear();
    cluster.run_until(|cluster| cluster.ledger.metering.create_report().members[0].reserved_tokens == 0);
    cluster.run_for(Duration::from_secs(5));
    let charged_count = cluster.ledger.metering.create_report().members[0].completion_tokens;
    assert_eq!(charged_count, 10, "known issue: an answer is delivered before its charge is replicated");
}

#[test]
fn delivered_answer_is_charged_from_the_only_copy_of_its_charge() {
    assert_delivered_answer_is_charged(false);
}

#[test]
#[should_panic(expected = "known issue: an answer is delivered before its charge is replicated")]
fn known_issue_delivered_answer_is_charged_after_the_loss_of_an_isolated_gateway() {
    assert_delivered_answer_is_charged(true);
}
