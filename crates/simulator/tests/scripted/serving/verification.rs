//! Replicas whose results are finite but wrong, and stages without two operators.

use std::collections::BTreeSet;

use shapeshift_model::compute::ResultKind;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::ledger::{Command, Contradiction, Offense, QuarantineCause};

use super::*;

impl Cluster {
    fn assert_refusal(&mut self, expected_text: &str) {
        let request_id = self.start_answer(0);
        let responses = &self.responses[&request_id];
        assert!(
            matches!(&responses[..], [ServingResponse::Failed(error)] if error.to_string().contains(expected_text)),
            "{responses:?}"
        );
    }
}

#[test]
fn answer_correctly_and_name_wrong_replica_of_every_stage() {
    for (first_index, output_scale) in [0.0, -1.0, 1.0 + f32::EPSILON].into_iter().enumerate() {
        for index_step in 0..REPLICA_COUNT {
            let mut cluster = Cluster::new(ServingConfig::default());
            let wrong_replicas = BTreeSet::from_iter((0..STAGE_COUNT).map(|stage_index| {
                let replica_index = (first_index + stage_index * index_step) % REPLICA_COUNT;
                cluster.scale_outputs(stage_index * REPLICA_COUNT + replica_index, output_scale)
            }));
            for _ in 0..6 {
                let request_id = cluster.start_answer(0);
                cluster.verify_answer(request_id);
                cluster.finish_request(0, request_id, 60);
            }
            let status = cluster.get_status(0).serving;
            assert!(!status.wrong_replicas.is_empty());
            assert!(status.wrong_replicas.iter().all(|identity| wrong_replicas.contains(identity)), "{status:?}");
            assert!(status.failover_count <= 2 * STAGE_COUNT as u64, "{status:?}");
        }
    }
}

#[test]
fn settle_disagreement_in_mid_answer_and_credit_only_correct_replicas() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let request_id = cluster.submit_request(0, create_paid_generation("alice", 60, None));
    cluster.run_until(|cluster| !cluster.responses[&request_id].is_empty());
    let wrong_replica = cluster.scale_outputs(cluster.find_busy_nodes(2)[0], 0.5);
    cluster.verify_answer(request_id);
    assert_eq!(cluster.finish_request(0, request_id, 60), ServingResponse::Settled);
    assert_eq!(cluster.get_status(0).serving.wrong_replicas, [wrong_replica]);
    let mut volunteers = cluster.ledger.metering.create_report().volunteers;
    volunteers.retain(|row| row.served_tokens > 0);
    assert_eq!(volunteers.len(), 2 * STAGE_COUNT);
    assert!(
        volunteers.iter().all(|row| row.served_tokens == 64 && row.identity != wrong_replica.to_string()),
        "{volunteers:?}"
    );
}

#[test]
fn refuse_answer_if_no_two_operators_agree() {
    for stage_index in 0..STAGE_COUNT {
        let mut cluster = Cluster::new(ServingConfig::default());
        let [_, second, third] = std::array::from_fn(|index| stage_index * REPLICA_COUNT + index);
        cluster.scale_outputs(second, 0.5);
        cluster.scale_outputs(third, 2.0);
        cluster.assert_refusal(&format!("replicas of stage {stage_index} computed different values"));
        cluster.stopped_nodes.extend([second, third]);
        cluster.assert_refusal("no progress");
        assert_eq!(cluster.get_status(0).serving.wrong_replicas, []);
    }
}

#[test]
#[should_panic(expected = "known issue: two operators with the same wrong values pass the verification")]
fn known_issue_two_equally_wrong_replicas_give_no_wrong_answer() {
    let mut cluster = Cluster::new(ServingConfig::default());
    let request_id = cluster.start_answer(0);
    let expected = cluster.wait_for_answer(request_id);
    cluster.finish_request(0, request_id, 60);
    (1..3).for_each(|index| _ = cluster.scale_outputs(REPLICA_COUNT + index, 0.5));
    let request_id = cluster.start_answer(0);
    let is_refused = matches!(cluster.wait_for_last_response(request_id), ServingResponse::Failed(_));
    assert!(
        is_refused || cluster.wait_for_answer(request_id) == expected,
        "known issue: two operators with the same wrong values pass the verification"
    );
}

#[test]
fn contradicted_replica_serves_no_gateway_until_it_restarts() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let request_id = cluster.submit_request(0, create_paid_generation("alice", 60, None));
    cluster.run_until(|cluster| !cluster.responses[&request_id].is_empty());
    let wrong_index = cluster.find_busy_nodes(2)[0];
    let wrong_replica = cluster.scale_outputs(wrong_index, 0.5);
    cluster.verify_answer(request_id);
    cluster.finish_request(0, request_id, 60);
    assert_eq!(cluster.get_status(0).serving.wrong_replicas, [wrong_replica]);
    cluster.run_for(Duration::from_secs(20));
    let member_id = cluster.ledger.find_member_id(&wrong_replica).unwrap();
    cluster.alter_message = Box::new(move |message| {
        let ServingMessage::Results { results, .. } = message else { return };
        assert!(results.iter().all(|result| !result.route.contains(&member_id)), "the wrong replica has served");
    });
    for gateway_index in (0..REPLICA_COUNT).cycle().take(4 * REPLICA_COUNT) {
        let request_id = cluster.start_answer(gateway_index);
        cluster.verify_answer(request_id);
        cluster.finish_request(gateway_index, request_id, 60);
    }
    assert!(
        (0..STAGE_COUNT * REPLICA_COUNT)
            .all(|index| cluster.get_status(index).serving.wrong_replicas == [wrong_replica])
    );

    cluster.restart_node(wrong_index);
    cluster.run_until(|cluster| {
        (0..REPLICA_COUNT).all(|index| cluster.get_status(index).serving.wrong_replicas.is_empty())
    });
}

#[test]
fn restart_does_not_clear_a_third_contradiction() {
    let mut cluster = Cluster::new(ServingConfig::default());
    let machine_index = cluster.list_replicas(1)[1];
    let member_id = cluster.get_member_id(machine_index).unwrap();
    for (gateway_index, stays_excluded) in [(0, false), (1, false), (2, true)] {
        cluster.scale_outputs(REPLICA_COUNT + 1, 0.5);
        let request_ids =
            [(); 3].map(|()| cluster.submit_request(gateway_index, ServingRequest::Generate(create_generation(60))));
        request_ids.into_iter().for_each(|request_id| _ = cluster.verify_answer(request_id));
        cluster.run_until(|cluster| cluster.ledger.is_contradicted(member_id));
        let incarnation = cluster.ledger.members[&member_id].incarnation;
        cluster.restart_node(REPLICA_COUNT + 1);
        cluster.run_until(|cluster| {
            cluster.ledger.members[&member_id].incarnation != incarnation && cluster.ledger.is_available(member_id)
        });
        assert_eq!(cluster.ledger.is_contradicted(member_id), stays_excluded);
    }
}

#[test]
fn replica_with_a_verdict_earns_nothing_for_an_answer_that_settles_later() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let request_id = cluster.submit_request(0, create_paid_generation("alice", 60, None));
    cluster.run_until(|cluster| !cluster.responses[&request_id].is_empty());
    let machine_index = cluster.list_replicas(1)[cluster.find_busy_nodes(1)[0] % REPLICA_COUNT];
    let member_id = cluster.get_member_id(machine_index).unwrap();
    cluster.wait_for_answer(request_id);
    let offense = Offense { step: 1, result: ResultKind::Activation, is_false_accusation: false };
    cluster.forge_ledger(|ledger| _ = ledger.verdicts.insert(member_id, offense));
    cluster.finish_request(0, request_id, 60);
    let identity = cluster.ledger.members[&member_id].public_key.to_string();
    let volunteers = cluster.ledger.metering.create_report().volunteers;
    assert_eq!(volunteers.iter().filter(|row| row.served_tokens > 0).count(), 2 * STAGE_COUNT - 1);
    assert!(volunteers.iter().all(|row| row.identity != identity || (row.served_tokens, row.revenue) == (0, 0)));
}

#[test]
fn gateway_cannot_exclude_a_replica_on_its_own_word() {
    let cluster = Cluster::new(ServingConfig::default());
    let (gateway, accused) = (cluster.list_replicas(0)[0], cluster.list_replicas(1)[0]);
    let member_id = cluster.get_member_id(accused).unwrap();
    let report = Contradiction { member_id, incarnation: cluster.ledger.members[&member_id].incarnation };
    let signer = &cluster.nodes[gateway].key;
    let submission =
        cluster.ledger.sign_command(Command::Contradiction(report), cluster.get_member_id(gateway).unwrap(), signer);
    assert!(cluster.ledger.check_evidence(&submission.command, &submission.evidence).is_err());
}

#[test]
fn false_contradictions_leave_two_operators_in_every_stage() {
    let mut cluster = Cluster::new(ServingConfig::default());
    let members = cluster.ledger.members.iter();
    let reports = Vec::from_iter(
        members.map(|(&member_id, member)| Contradiction { member_id, incarnation: member.incarnation }),
    );
    assert!(
        !cluster.ledger.accepts_contradiction(Contradiction { incarnation: !reports[0].incarnation, ..reports[0] })
    );
    let mut ledger = cluster.ledger.clone();
    let entry = ledger.encode_entry(&Vec::from_iter(reports.into_iter().map(Command::Contradiction)));
    ledger.apply_entry(ledger.index + 1, &entry).unwrap();
    cluster.forge_ledger(|forged| forged.members = ledger.members.clone());
    cluster.run_until(|cluster| cluster.get_status(0).serving.wrong_replicas.len() == STAGE_COUNT);
    let request_id = cluster.start_answer(0);
    cluster.verify_answer(request_id);
}

/// A replica of the last stage could hide a wrong predecessor by reporting the digests of the other lane.
#[test]
fn reject_attestations_copied_from_other_lane() {
    let mut cluster = Cluster::new(ServingConfig::default());
    let mut first_results = std::collections::BTreeMap::new();
    cluster.alter_message = Box::new(move |message| {
        let ServingMessage::Results { results, .. } = message else { return };
        for result in results {
            let first = first_results.entry((result.stream_number / 4, result.index)).or_insert_with(|| result.clone());
            (result.attestations, result.tokens) = (first.attestations.clone(), first.tokens.clone());
        }
    });
    cluster.assert_refusal("malformed");
}

#[test]
fn route_around_silent_or_non_finite_replica_in_every_stage() {
    for replica_index in 0..REPLICA_COUNT {
        let node_indices = (0..STAGE_COUNT).map(|stage_index| stage_index * REPLICA_COUNT + replica_index);
        for is_silent in [true, false] {
            let mut cluster = Cluster::new(ServingConfig::default());
            if is_silent {
                cluster.stopped_nodes.extend(node_indices.clone().filter(|index| *index > 0));
            } else {
                cluster.faulty_nodes.extend(node_indices.clone());
            }
            let request_id = cluster.start_answer(0);
            cluster.verify_answer(request_id);
        }
    }
}

#[test]
fn use_quarantined_replicas_if_stage_has_one_available_operator() {
    let start_request = |quarantine| {
        let mut cluster = Cluster::new(ServingConfig::default());
        cluster.add_account("alice", None);
        // The coordinator would make the healthy replicas available again.
        cluster.entry_filter = Box::new(|ledger, bytes| {
            let mut commands = ledger.decode_entry(&bytes).unwrap();
            commands.retain(|command| !matches!(command, Command::SetAvailability { .. }));
            ledger.encode_entry(&commands).into()
        });
        cluster.forge_ledger(|ledger| {
            for member_id in ledger.replicas[1].iter().skip(1) {
                let member = ledger.members.get_mut(member_id).unwrap();
                (member.is_available, member.quarantine) = (false, quarantine);
            }
        });
        let request_id = cluster.submit_request(0, create_paid_generation("alice", 60, None));
        (cluster, request_id)
    };
    let (mut cluster, request_id) = start_request(None);
    let error = ServingError::UnverifiableStage { stage_index: 1 };
    assert_eq!(cluster.wait_for_last_response(request_id), ServingResponse::Failed(error));
    let (mut cluster, request_id) = start_request(Some(QuarantineCause::Straggler));
    cluster.verify_answer(request_id);
}

#[test]
fn avoid_a_replica_that_cannot_reach_the_next_stage() {
    for sender in REPLICA_COUNT..2 * REPLICA_COUNT {
        let mut cluster = Cluster::new(ServingConfig::default());
        cluster.broken_links.extend((2 * REPLICA_COUNT..3 * REPLICA_COUNT).map(|recipient| (sender, recipient)));
        let request_id = cluster.start_answer(0);
        cluster.verify_answer(request_id);
    }
}

/// A removed member stays in its replica set while its stage cannot evict it, and later stages carry its attestations.
#[test]
fn discard_results_in_flight_from_removed_members() {
    for config in [ServingConfig::default(), create_unverified_config()] {
        let mut cluster = Cluster::new(config);
        let request_id = cluster.submit_request(0, ServingRequest::Generate(create_generation(60)));
        cluster.stopped_nodes.extend(3 * REPLICA_COUNT..4 * REPLICA_COUNT);
        let identities: [_; REPLICA_COUNT] =
            std::array::from_fn(|index| cluster.scale_outputs(REPLICA_COUNT + index, -1.0));
        let lane_count = 1 + usize::from(cluster.ledger.get_config().serving.verify_answers);
        cluster.run_until(|cluster| cluster.find_busy_nodes(2).len() == lane_count);
        let removals =
            identities.map(|identity| cluster.run.create_proposal(FounderAction::RemoveIdentity(identity), 2));
        cluster.forge_ledger(|ledger| removals.iter().for_each(|removal| ledger.execute_proposal(removal, 0).unwrap()));
        cluster.stopped_nodes.clear();
        cluster.wait_for_last_response(request_id);
        assert_eq!(cluster.ledger.replicas[1].len(), REPLICA_COUNT);
        let responses = &cluster.responses[&request_id];
        assert!(matches!(responses[..], [ServingResponse::Failed(_)]), "lane_count={lane_count}: {responses:?}");
    }
}
