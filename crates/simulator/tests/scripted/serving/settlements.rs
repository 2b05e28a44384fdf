//! The charges of delivered answers that cannot commit at once.

use serde::{Deserialize, Serialize};
use shapeshift_protocol::Input;
use shapeshift_protocol::encoding::{decode_versioned, encode_versioned};
use shapeshift_protocol::ledger::MemberId;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::ledger::serving::Settlement;
use shapeshift_protocol::message::{AdmissionMessage, Message, ServingMessage};
use shapeshift_protocol::metering::AccountUpdate;
use shapeshift_simulator::scripted::TestCluster;

use super::*;
use crate::recovery::{create_paused_cluster, recover_accepting_loss};

impl Cluster {
    /// Returns the charged completion tokens and the reserved tokens of the only account.
    fn get_token_counts(&self) -> (u64, u64) {
        let usage = &self.ledger.metering.create_report().members[0];
        (usage.completion_tokens, usage.reserved_tokens)
    }

    /// Generates an answer of 60 tokens at gateway 1, whose lease updates are lost from then on.
    fn generate_unsettled_answer(&mut self, idempotency: Option<Idempotency>) -> u64 {
        let request_id = self.submit_request(1, create_paid_generation("alice", 60, idempotency));
        self.wait_for_answer(request_id);
        self.run_until(|cluster| cluster.ledger.serving.get_pinned_versions(0).count() == 0);
        self.stopped_nodes.insert(1);
        request_id
    }

    /// Commits the lease updates of gateway 1 again, until it has settled everything.
    fn resume_settlements(&mut self) {
        self.stopped_nodes.clear();
        self.run_until(|cluster| cluster.ledger.serving.leases.values().all(|lease| lease.is_empty()));
        let barrier_id = self.submit_request(1, ServingRequest::Synchronize);
        self.wait_for_last_response(barrier_id);
        self.run_until(|cluster| cluster.get_status(1).serving.request_count == 0);
    }

    /// Gives gateway 1 a successor, because stage 0 keeps three voters. Its lease updates commit only meanwhile.
    fn add_spare_voter(&mut self) {
        self.stopped_nodes.clear();
        while self.list_replicas(0).len() == REPLICA_COUNT {
            let joiner = self.invite_node(true);
            self.run_until(|cluster| cluster.is_serving(joiner));
        }
        self.stopped_nodes.insert(1);
    }

    /// Asserts that the leaving gateway 1 waits for one charge of 60 tokens, and exits once that has committed.
    #[track_caller]
    fn assert_exit_after_charge(&mut self, machine_index: usize) {
        assert_eq!(self.nodes[machine_index].exit_reason, None);
        let reason = self.get_status(1).handover_wait_reason.unwrap();
        assert!(reason.contains("the charges of 1 answers"), "{reason}");
        self.stopped_nodes.clear();
        self.run_until(|cluster| cluster.nodes[machine_index].exit_reason.is_some());
        assert_eq!(self.get_token_counts(), (60, 0));
    }

    /// Restarts gateway 1, and resumes its settlements once the proposals of its previous process are lost.
    fn restart_and_resume_settlements(&mut self) {
        self.restart_node(1);
        self.run_for(Duration::from_secs(5));
        self.resume_settlements();
    }
}

#[test]
fn delivered_answer_is_charged_after_loss_of_gateway() {
    for are_peers_restarted in [false, true] {
        let mut cluster = Cluster::new(ServingConfig::default());
        cluster.add_account("alice", None);
        let request_id = cluster.generate_unsettled_answer(None);
        cluster.stopped_nodes.clear();
        cluster.is_consensus_stopped = true;
        // The barrier's update stays in flight, so no lease update carries the charge.
        cluster.submit_request(1, ServingRequest::Synchronize);
        cluster.run_for(Duration::from_secs(1));
        cluster.send_request(1, request_id, ServingRequest::Complete { delivered_tokens: 60 });
        let gateway = cluster.list_replicas(0)[1];
        cluster.run_for(Duration::from_millis(1));
        cluster.partition.insert(gateway);
        cluster.stopped_nodes.insert(1);
        cluster.run_for(Duration::from_secs(3));
        if are_peers_restarted {
            (0..STAGE_COUNT * REPLICA_COUNT).for_each(|node_index| cluster.restart_node(node_index));
        }
        cluster.is_consensus_stopped = false;
        cluster.run_until(|cluster| cluster.get_token_counts().1 == 0);
        cluster.run_for(Duration::from_secs(5));
        assert_eq!(cluster.get_token_counts(), (60, 0), "are_peers_restarted={are_peers_restarted}");
    }
}

/// The other validators may have revoked the key meanwhile.
#[test]
fn gateway_without_a_quorum_does_not_answer() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let complete_request = |cluster: &mut Cluster| {
        let request_id = cluster.submit_request(1, create_paid_generation("alice", 10, None));
        cluster.wait_for_answer(request_id);
        cluster.finish_request(1, request_id, 10);
    };
    complete_request(&mut cluster);
    cluster.is_consensus_stopped = true;
    cluster.run_for(Duration::from_secs(10));
    let request_id = cluster.submit_request(1, create_paid_generation("alice", 10, None));
    cluster.wait_for_last_response(request_id);
    let expected = ServingError::PinTimeout { timeout: ServingConfig::default().progress_timeout };
    assert_eq!(cluster.responses[&request_id], [ServingResponse::Failed(expected)]);
    cluster.is_consensus_stopped = false;
    complete_request(&mut cluster);
    assert_eq!(cluster.get_token_counts(), (20, 0));
}

#[test]
fn delivered_answer_is_charged_after_a_crash_that_precedes_its_finish() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let request_id = cluster.generate_unsettled_answer(None);
    let ServingResponse::Tokens { details, .. } = cluster.wait_for_last_response(request_id) else { unreachable!() };
    let record = details.charge_template.unwrap().encode_record(60, false);
    for _ in 0..2 {
        cluster.edit_disk(1, |disk| disk.add_charge_records(vec![record.clone().into()]));
        cluster.restart_and_resume_settlements();
        assert_eq!(cluster.get_token_counts(), (60, 0));
    }
}

#[test]
fn keep_lease_while_consensus_is_stopped() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let request_id = cluster.generate_unsettled_answer(None);
    cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 60 });
    cluster.is_consensus_stopped = true;
    cluster.run_for(Duration::from_secs(60));
    cluster.is_consensus_stopped = false;
    cluster.run_for(Duration::from_secs(6));
    assert_eq!(cluster.get_token_counts(), (0, 64));
    cluster.resume_settlements();
    assert_eq!(cluster.get_token_counts(), (60, 0));
}

#[test]
fn charge_delivered_answer_after_expiry_of_its_lease() {
    for is_delivered_before_expiry in [true, false] {
        let mut cluster = Cluster::new(ServingConfig::default());
        cluster.add_account("alice", None);
        let request_id = cluster.generate_unsettled_answer(None);
        if !is_delivered_before_expiry {
            cluster.run_until(|cluster| cluster.get_token_counts() == (0, 0));
        }
        cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 60 });
        cluster.run_until(|cluster| cluster.get_token_counts() == (0, 0));
        cluster.resume_settlements();
        assert_eq!(cluster.get_token_counts(), (60, 0));
    }
}

#[test]
fn charge_delivered_answer_once_after_restart_of_its_gateway() {
    for has_lease_expired in [false, true] {
        let mut cluster = Cluster::new(ServingConfig::default());
        cluster.add_account("alice", None);
        let request_id = cluster.generate_unsettled_answer(None);
        cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 60 });
        cluster.run_for(Duration::from_secs(1));
        if has_lease_expired {
            cluster.run_until(|cluster| cluster.get_token_counts() == (0, 0));
        }
        for _ in 0..2 {
            cluster.restart_node(1);
            cluster.run_for(Duration::from_secs(5));
            cluster.resume_settlements();
            assert_eq!(cluster.get_token_counts(), (60, 0), "has_lease_expired={has_lease_expired}");
        }
    }
}

#[test]
fn drop_late_charge_that_exceeds_quota_or_that_retry_has_paid() {
    for (token_quota, idempotency) in [(Some(64), None), (None, Some(Idempotency::new(&[7; 32], b"body")))] {
        let mut cluster = Cluster::new(ServingConfig::default());
        cluster.add_account("alice", token_quota);
        let request_id = cluster.generate_unsettled_answer(idempotency);
        cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 60 });
        cluster.run_until(|cluster| cluster.get_token_counts() == (0, 0));
        let retry_id = cluster.submit_request(0, create_paid_generation("alice", 60, idempotency));
        cluster.wait_for_answer(retry_id);
        assert_eq!(cluster.finish_request(0, retry_id, 60), ServingResponse::Settled);
        cluster.resume_settlements();
        assert_eq!(cluster.get_token_counts(), (60, 0));
    }
}

#[test]
fn complete_barrier_after_more_charges_than_one_update_holds() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let request_ids = cluster.submit_choices(1, vec![create_paid_choice("alice", 1, None); 600]);
    request_ids.iter().for_each(|request_id| drop(cluster.wait_for_answer(*request_id)));
    for request_id in request_ids {
        cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 1 });
    }
    let barrier_id = cluster.submit_request(1, ServingRequest::Synchronize);
    assert_eq!(cluster.wait_for_last_response(barrier_id), ServingResponse::Settled);
    assert_eq!(cluster.get_token_counts(), (600, 0));
}

#[test]
fn divide_charges_whose_routes_exceed_one_entry() {
    #[derive(Serialize, Deserialize)]
    struct ChargeRecord {
        incarnation: u64,
        settlements: Vec<Settlement>,
    }

    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let request_ids = cluster.submit_choices(1, vec![create_paid_choice("alice", 1, None); 500]);
    request_ids.iter().for_each(|request_id| drop(cluster.wait_for_answer(*request_id)));
    cluster.stopped_nodes.insert(1);
    for request_id in request_ids {
        cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 1 });
    }
    cluster.run_for(Duration::from_secs(1));
    // The two routes of 128 stages, in a run that has had many members.
    cluster.edit_disk(1, |disk| {
        let bytes = &mut disk.logs.get_mut("charges.log").unwrap()[0];
        let mut record: ChargeRecord = decode_versioned(bytes).unwrap();
        record.settlements.iter_mut().for_each(|settlement| settlement.route.resize(2 * 128, MemberId(100_000)));
        *bytes = encode_versioned(&record).into();
    });
    cluster.restart_node(1);
    cluster.resume_settlements();
    assert_eq!(cluster.get_token_counts(), (500, 0));
}

#[test]
fn release_cancelled_request_before_later_charges() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let request_ids = cluster.submit_choices(1, vec![create_paid_choice("alice", 1, None); 1200]);
    request_ids.iter().for_each(|request_id| drop(cluster.wait_for_answer(*request_id)));
    let cancelled_id = request_ids[1];
    for request_id in request_ids {
        let delivered_tokens = usize::from(request_id != cancelled_id);
        cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens });
    }
    cluster.run_until(|cluster| {
        cluster.ledger.serving.leases.values().all(|lease| lease.find_reservation(cancelled_id).is_none())
    });
    let (charged_count, _) = cluster.get_token_counts();
    assert!(charged_count <= 512, "charged_count={charged_count}");
}

#[test]
fn reserve_less_than_an_update_settles_while_charges_are_queued() {
    let mut cluster = Cluster::new(ServingConfig { max_request_count: 4096, ..ServingConfig::default() });
    ["alice", "bob"].into_iter().for_each(|member| cluster.add_account(member, None));
    let request_ids = cluster.submit_choices(1, vec![create_paid_choice("alice", 1, None); 1200]);
    request_ids.iter().for_each(|request_id| drop(cluster.wait_for_answer(*request_id)));
    for request_id in request_ids {
        cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 1 });
    }
    for _ in 0..8 {
        cluster.submit_choices(1, vec![create_paid_choice("bob", 1, None); 100]);
    }
    let get_reserved_tokens = |cluster: &Cluster, member: &str| {
        cluster.ledger.metering.find_account(&KeyHash::from_api_key(member)).unwrap().reserved_tokens
    };
    let initial_tokens = get_reserved_tokens(&cluster, "alice");
    cluster.run_until(|cluster| get_reserved_tokens(cluster, "bob") > 0);
    let reserved_tokens = get_reserved_tokens(&cluster, "alice") + get_reserved_tokens(&cluster, "bob");
    assert!(reserved_tokens < initial_tokens, "reserved_tokens={reserved_tokens}, initial_tokens={initial_tokens}");
}

#[test]
fn charge_late_for_the_part_that_no_retry_has_paid() {
    let (mut cluster, idempotency) =
        (Cluster::new(ServingConfig::default()), Some(Idempotency::new(&[7; 32], b"body")));
    cluster.add_account("alice", Some(64));
    let request_id = cluster.generate_unsettled_answer(idempotency);
    cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 60 });
    cluster.run_until(|cluster| cluster.get_token_counts() == (0, 0));
    let retry_id = cluster.submit_request(0, create_paid_generation("alice", 60, idempotency));
    cluster.wait_for_answer(retry_id);
    assert_eq!(cluster.finish_request(0, retry_id, 30), ServingResponse::Settled);
    cluster.resume_settlements();
    assert_eq!(cluster.get_token_counts(), (60, 0));
}

#[test]
fn leaving_gateway_exits_only_after_its_charges() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let request_id = cluster.generate_unsettled_answer(None);
    cluster.add_spare_voter();
    cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 60 });
    let machine_index = cluster.request_departure(1);
    cluster.run_for(Duration::from_secs(10));
    assert!(cluster.list_replicas(0).contains(&machine_index), "a gateway with a pending charge must remain a replica");
    cluster.assert_exit_after_charge(machine_index);
}

#[test]
fn evicted_leaver_exits_only_after_its_charges() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let request_id = cluster.generate_unsettled_answer(None);
    cluster.add_spare_voter();
    // Before `Finish`, the gateway has no charge and therefore reports its departure.
    let machine_index = cluster.request_departure(1);
    cluster.run_until(|cluster| !cluster.list_replicas(0).contains(&machine_index));
    cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 60 });
    // This exceeds the 5 s for which a leaver waits as a voter or witness.
    cluster.run_for(Duration::from_secs(10));
    assert!(!cluster.list_replicas(0).contains(&machine_index));
    cluster.assert_exit_after_charge(machine_index);
}

#[test]
fn charge_late_for_the_part_that_the_quota_covers() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", Some(100));
    let request_id = cluster.generate_unsettled_answer(None);
    cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 60 });
    cluster.run_until(|cluster| cluster.get_token_counts() == (0, 0));
    let other_id = cluster.submit_request(0, create_paid_generation("alice", 60, None));
    cluster.wait_for_answer(other_id);
    assert_eq!(cluster.finish_request(0, other_id, 60), ServingResponse::Settled);
    cluster.resume_settlements();
    // The two prompts take 8 tokens of the quota.
    assert_eq!(cluster.get_token_counts(), (92, 0));
}

#[test]
fn late_charge_covers_its_whole_answer_once_the_account_has_funds() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", Some(100));
    let request_id = cluster.generate_unsettled_answer(None);
    cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 60 });
    cluster.run_until(|cluster| cluster.get_token_counts() == (0, 0));
    let other_id = cluster.submit_request(0, create_paid_generation("alice", 60, None));
    cluster.wait_for_answer(other_id);
    cluster.finish_request(0, other_id, 60);
    cluster.resume_settlements();
    for (token_quota, expected_count) in [(110, 102), (1000, 120), (2000, 120)] {
        let update =
            AccountUpdate { member: "alice".into(), token_quota: Some(Some(token_quota)), ..Default::default() };
        cluster.forge_ledger(|ledger| ledger.metering.update_account(&update).unwrap());
        cluster.resume_settlements();
        assert_eq!(cluster.get_token_counts(), (expected_count, 0));
    }
}

#[test]
fn late_charge_gets_the_funds_that_another_request_releases() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", Some(70));
    let request_id = cluster.generate_unsettled_answer(None);
    cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 60 });
    cluster.run_until(|cluster| cluster.get_token_counts() == (0, 0));
    let other_id = cluster.submit_request(0, create_paid_generation("alice", 60, None));
    cluster.wait_for_answer(other_id);
    cluster.stopped_nodes.clear();
    cluster.run_until(|cluster| cluster.get_status(1).serving.request_count == 0);
    cluster.finish_request(0, other_id, 1);
    assert_eq!(cluster.get_token_counts(), (61, 0));
}

#[derive(Clone, Copy, PartialEq)]
enum ChargeState {
    Undelivered,
    Uncommitted,
    /// It has committed in the entries that the recovery gives up.
    Committed,
}

/// Returns the charged tokens of an answer whose gateway follows a recovery that has its reservation, but not its ledger.
fn count_charged_tokens_after_recovery(state: ChargeState) -> u64 {
    let mut cluster = create_paused_cluster(2, 3);
    let new_key = Some(KeyHash::from_api_key("alice"));
    let update = AccountUpdate { member: "alice".into(), new_key, deposit: 1000, ..Default::default() };
    cluster.forge_ledger(|ledger| ledger.metering.update_account(&update).unwrap());
    cluster.interceptor = Box::new(|_, _, message| !matches!(message, Message::Serving(ServingMessage::Charges(_))));
    let choice = GenerationRequest { prompt: vec![1], ..create_paid_choice("alice", 1, None) };
    cluster.handle_input(1, Input::Serving { request_id: 1, request: ServingRequest::Generate(choice) });
    cluster.wait_until(|cluster| cluster.responses.contains_key(&1));
    assert!(matches!(cluster.responses[&1][..], [ServingResponse::Tokens { is_final: true, .. }]));
    cluster.run_for(Duration::from_secs(1));
    let finish_if = |cluster: &mut TestCluster, expected_state| {
        if state == expected_state {
            cluster.handle_input(
                1,
                Input::Serving { request_id: 1, request: ServingRequest::Finish { delivered_tokens: 1 } },
            );
        }
    };
    cluster.partition = [0, cluster.list_replicas(1)[0]].into();
    finish_if(&mut cluster, ChargeState::Committed);
    cluster.handle_input(1, Input::Serving { request_id: 2, request: ServingRequest::Synchronize });
    cluster.wait_until(|cluster| cluster.responses.contains_key(&2));
    cluster.stop_node(2);
    finish_if(&mut cluster, ChargeState::Uncommitted);
    let history_id = cluster.get_status(1).history_id;
    recover_accepting_loss(&mut cluster, 0);
    cluster.partition.clear();
    cluster.wait_until(|cluster| cluster.get_status(1).history_id != history_id);
    finish_if(&mut cluster, ChargeState::Undelivered);
    cluster.wait_until(|cluster| cluster.is_serving(1) && cluster.get_status(1).serving.request_count == 0);
    cluster.wait_until(|cluster| cluster.ledger.metering.create_report().members[0].reserved_tokens == 0);
    cluster.ledger.metering.create_report().members[0].completion_tokens
}

#[test]
fn delivered_answer_is_charged_after_a_recovery_has_replaced_its_gateways_ledger() {
    assert_eq!([ChargeState::Uncommitted, ChargeState::Undelivered].map(count_charged_tokens_after_recovery), [1, 1]);
}

#[test]
#[should_panic(expected = "known issue: a returning node repeats no lost charge")]
fn known_issue_charge_that_a_recovery_has_given_up_is_repeated() {
    let token_count = count_charged_tokens_after_recovery(ChargeState::Committed);
    assert_eq!(token_count, 1, "known issue: a returning node repeats no lost charge");
}

#[test]
fn retry_in_progress_pays_the_rest_of_a_partial_late_charge() {
    for (token_quota, late_token_count) in [(66, 2), (100, 36)] {
        let (mut cluster, idempotency) =
            (Cluster::new(ServingConfig::default()), Some(Idempotency::new(&[7; 32], b"body")));
        let get_used_tokens = |cluster: &Cluster| {
            let usage = &cluster.ledger.metering.create_report().members[0];
            usage.prompt_tokens + usage.completion_tokens
        };
        cluster.add_account("alice", Some(token_quota));
        let request_id = cluster.generate_unsettled_answer(idempotency);
        cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 60 });
        cluster.run_until(|cluster| cluster.get_token_counts() == (0, 0));
        let retry_id = cluster.submit_request(0, create_paid_generation("alice", 60, idempotency));
        cluster.wait_for_answer(retry_id);
        cluster.stopped_nodes.clear();
        cluster.run_until(|cluster| cluster.get_status(1).serving.request_count == 0);
        assert_eq!(get_used_tokens(&cluster), late_token_count);
        assert_eq!(cluster.finish_request(0, retry_id, 60), ServingResponse::Settled);
        assert_eq!((get_used_tokens(&cluster), cluster.get_token_counts()), (64, (60, 0)));
    }
}

#[test]
fn charge_after_restart_although_one_stored_record_is_corrupt() {
    for log_name in ["charges.log", "charges-copy.log"] {
        let mut cluster = Cluster::new(ServingConfig::default());
        cluster.add_account("alice", None);
        let request_id = cluster.generate_unsettled_answer(None);
        cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 60 });
        cluster.run_for(Duration::from_secs(1));
        // The store omits a record whose checksum is wrong.
        cluster.edit_disk(1, |disk| disk.logs.get_mut(log_name).unwrap().clear());
        cluster.restart_and_resume_settlements();
        assert_eq!(cluster.get_token_counts(), (60, 0), "log_name={log_name}");
    }
}

#[test]
fn store_charges_once_a_full_disk_has_space() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let request_id = cluster.generate_unsettled_answer(None);
    let machine_index = cluster.list_replicas(0)[1];
    cluster.get_file_system(machine_index).set_unwritable_prefix(Some("charges"));
    cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 60 });
    cluster.run_for(Duration::from_secs(3));
    cluster.get_file_system(machine_index).set_unwritable_prefix(None);
    cluster.run_for(Duration::from_secs(3));
    cluster.restart_and_resume_settlements();
    assert_eq!(cluster.get_token_counts(), (60, 0));
}

#[test]
fn leaving_gateway_charges_after_expiry_of_its_lease() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let request_id = cluster.generate_unsettled_answer(None);
    cluster.add_spare_voter();
    cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 60 });
    cluster.run_until(|cluster| cluster.get_token_counts() == (0, 0));
    let machine_index = cluster.request_departure(1);
    cluster.run_for(Duration::from_secs(10));
    // Any lease update deletes the expired reservations of the evicted gateways.
    let barrier_id = cluster.submit_request(0, ServingRequest::Synchronize);
    cluster.wait_for_last_response(barrier_id);
    cluster.stopped_nodes.clear();
    cluster.run_until(|cluster| cluster.nodes[machine_index].exit_reason.is_some());
    assert_eq!(cluster.get_token_counts(), (60, 0));
}

#[test]
fn delivered_answer_is_charged_after_removal_of_gateway() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let request_id = cluster.generate_unsettled_answer(None);
    cluster.add_spare_voter();
    let [submitter, gateway, ..] = cluster.list_replicas(0)[..] else { panic!("stage 0 must have 4 replicas") };
    let action = FounderAction::RemoveIdentity(cluster.nodes[gateway].identity);
    let proposal = cluster.run.create_proposal(action, 2);
    cluster.handle_input(submitter, Input::SubmitProposal(Box::new(proposal)));
    cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 60 });
    // The cluster has no driver, so the test sends the exiting process's message.
    let charges = cluster.get_process(gateway).unwrap().sign_final_charges().remove(0);
    cluster.run_for(Duration::from_secs(12));
    cluster.stopped_nodes.clear();
    cluster.run_until(|cluster| cluster.nodes[gateway].exit_reason.is_some() && cluster.get_token_counts().1 == 0);
    for _ in 0..2 {
        let peer = cluster.run.create_key().get_public_key();
        let message = AdmissionMessage::FinalCharges(Box::new(charges.clone())).into();
        cluster.handle_input(submitter, Input::Message { peer, message });
        let barrier_id = cluster.submit_request(0, ServingRequest::Synchronize);
        cluster.wait_for_last_response(barrier_id);
        assert_eq!(cluster.get_token_counts(), (60, 0));
    }
}

#[test]
fn report_unstored_charges_until_their_write_has_succeeded() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let request_id = cluster.generate_unsettled_answer(None);
    let machine_index = cluster.list_replicas(0)[1];
    let has_unstored_charges = |cluster: &Cluster| cluster.get_status(1).serving.has_unstored_charges;
    assert!(!has_unstored_charges(&cluster));
    cluster.get_file_system(machine_index).set_unwritable_prefix(Some("charges"));
    cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 60 });
    assert!(has_unstored_charges(&cluster));
    cluster.run_for(Duration::from_secs(3));
    assert!(has_unstored_charges(&cluster));
    cluster.get_file_system(machine_index).set_unwritable_prefix(None);
    cluster.run_until(|cluster| !has_unstored_charges(cluster));
    cluster.restart_and_resume_settlements();
    assert_eq!(cluster.get_token_counts(), (60, 0));
}

#[test]
fn delivered_answer_is_charged_after_a_copy_replaces_the_gateway() {
    for has_copy_updated_lease in [true, false] {
        let mut cluster = Cluster::new(ServingConfig::default());
        cluster.add_account("alice", None);
        let request_id = cluster.generate_unsettled_answer(None);
        let [voter, gateway, ..] = cluster.list_replicas(0)[..] else { panic!("stage 0 must have 3 replicas") };
        let disk_copy = cluster.read_disk(gateway);
        cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 60 });
        // The cluster runs one process per identity, so the test sends the old process's message.
        let charges = cluster.get_process(gateway).unwrap().sign_final_charges().remove(0);
        cluster.edit_disk(1, |disk| *disk = disk_copy);
        if has_copy_updated_lease {
            cluster.restart_and_resume_settlements();
        } else {
            cluster.restart_node(1);
            cluster.run_until(|cluster| cluster.is_serving(gateway));
        }
        let mut altered_charges = charges.clone();
        altered_charges.settlements[0].completion_tokens = Some(30);
        let reserved_tokens = if has_copy_updated_lease { 0 } else { 64 };
        for (charges, expected) in [(&altered_charges, (0, reserved_tokens)), (&charges, (60, 0)), (&charges, (60, 0))]
        {
            let peer = cluster.run.create_key().get_public_key();
            let message = AdmissionMessage::FinalCharges(Box::new(charges.clone())).into();
            cluster.handle_input(voter, Input::Message { peer, message });
            let barrier_id = cluster.submit_request(0, ServingRequest::Synchronize);
            cluster.wait_for_last_response(barrier_id);
            assert_eq!(cluster.get_token_counts(), expected);
        }
    }
}

#[test]
fn restarted_gateway_settles_stored_charges_after_its_copies_have_crashed() {
    // The ledger keeps the reservations of 8 processes, and the last copy's are still those of the lease.
    for (copy_count, expected_tokens) in [(1, 60), (2, 60), (8, 60), (9, 0)] {
        let mut cluster = Cluster::new(ServingConfig::default());
        cluster.add_account("alice", None);
        let request_id = cluster.generate_unsettled_answer(None);
        let gateway = cluster.list_replicas(0)[1];
        cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 60 });
        // No peer gets a copy of the charge.
        cluster.alter_message = Box::new(|message| {
            if let ServingMessage::Charges(charges) = message {
                charges.settlements.clear();
            }
        });
        cluster.run_for(Duration::from_secs(1));
        let mut charge_logs = cluster.read_disk(gateway).logs;
        charge_logs.retain(|name, _| name.starts_with("charges"));
        cluster.edit_disk(1, |disk| disk.logs.retain(|name, _| !charge_logs.contains_key(name)));
        for _ in 0..copy_count {
            cluster.restart_node(1);
            cluster.run_until(|cluster| cluster.is_serving(gateway));
            cluster.stopped_nodes.clear();
            cluster.generate_unsettled_answer(None);
        }
        assert_eq!(cluster.get_token_counts(), (0, 64));
        cluster.edit_disk(1, |disk| disk.logs.extend(charge_logs));
        for _ in 0..2 {
            cluster.restart_and_resume_settlements();
            assert_eq!(cluster.get_token_counts(), (expected_tokens, 0), "copy_count={copy_count}");
            cluster.generate_unsettled_answer(None);
        }
    }
}

#[test]
fn evicted_gateway_settles_its_charges_after_its_return() {
    for (is_restarted, is_long_absence) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut cluster = Cluster::new(ServingConfig::default());
        cluster.add_account("alice", None);
        let request_id = cluster.generate_unsettled_answer(None);
        cluster.add_spare_voter();
        let gateway = cluster.list_replicas(0)[1];
        let member_id = cluster.get_member_id(gateway).unwrap();
        cluster.partition.insert(gateway);
        cluster.send_request(1, request_id, ServingRequest::Finish { delivered_tokens: 60 });
        cluster.run_until(|cluster| {
            !cluster.ledger.admission.is_active(member_id) && cluster.get_token_counts() == (0, 0)
        });
        // Any lease update takes the expired reservations out of an evicted gateway's lease.
        let barrier_id = cluster.submit_request(0, ServingRequest::Synchronize);
        cluster.wait_for_last_response(barrier_id);
        assert!(cluster.ledger.serving.leases[&member_id].find_reservation(request_id).is_none());
        if is_long_absence {
            cluster.forge_ledger(|ledger| ledger.index += 100_000);
            let barrier_id = cluster.submit_request(0, ServingRequest::Synchronize);
            cluster.wait_for_last_response(barrier_id);
        }
        if is_restarted {
            cluster.restart_node(1);
        }
        cluster.partition.clear();
        cluster.stopped_nodes.clear();
        cluster.run_until(|cluster| cluster.ledger.is_available(member_id) && cluster.is_serving(gateway));
        cluster.run_for(Duration::from_secs(5));
        assert_eq!(
            cluster.get_token_counts(),
            (60, 0),
            "is_restarted={is_restarted}, is_long_absence={is_long_absence}"
        );
    }
}
