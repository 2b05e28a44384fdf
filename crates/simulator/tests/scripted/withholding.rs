//! Replicas that withhold results or proofs lose their work, and leads that misreport lose their role.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::mpsc;
use std::time::Duration;

use shapeshift_protocol::io::TICK_INTERVAL;
use shapeshift_protocol::ledger::QuarantineCause;
use shapeshift_protocol::message::{
    Challenge, ControlMessage, MissingInput, Priority, ResultId, ResultItem, StageReport, StepBody, TensorKind,
    TransferMessage, VerificationMessage,
};
use shapeshift_protocol::version::Digest;
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

type MessageFilter = fn(&Message) -> bool;

fn list_quarantined_nodes(cluster: &TestCluster) -> Vec<(usize, QuarantineCause)> {
    let get_cause = |index| Some((index, cluster.ledger.get_quarantine_cause(cluster.get_member_id(index)?)?));
    (0..cluster.nodes.len()).filter_map(get_cause).collect()
}

/// Drops the evidence of node `index` until it is quarantined for that, and then delivers all messages again.
pub(super) fn quarantine_node(cluster: &mut TestCluster, index: usize) {
    cluster.interceptor = Box::new(move |sender, _, message| {
        sender != index || !matches!(message, Message::Verification(VerificationMessage::Evidence { .. }))
    });
    cluster.wait_until(|cluster| list_quarantined_nodes(cluster).contains(&(index, QuarantineCause::Withholding)));
    cluster.interceptor = Box::new(|_, _, _| true);
    cluster.wait_for_steps(3);
}

/// Drops the messages of one replica of stage 1 that match `is_withheld`, while that replica claims to make progress.
fn check_quarantine(is_withheld: MessageFilter) {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let faulty = cluster.list_replicas(1)[1];
    cluster.interceptor = Box::new(move |sender, _, message| {
        if let Message::Control(ControlMessage::Heartbeat(heartbeat)) = message {
            heartbeat.report.performance.is_advancing |= sender == faulty;
        }
        sender != faulty || !is_withheld(message)
    });
    while list_quarantined_nodes(&cluster).is_empty() {
        assert!(cluster.ledger.get_saved_step() < 500, "nobody was quarantined");
        cluster.wait_for_steps(1);
    }
    cluster.wait_for_steps(60);
    assert_eq!(list_quarantined_nodes(&cluster), [(faulty, QuarantineCause::Withholding)]);
    assert!(cluster.get_status(faulty).wait_reasons.iter().any(|reason| reason.contains("results or their proofs")));
    assert!(cluster.ledger.verdicts.is_empty());
}

#[test]
fn quarantine_a_replica_that_withholds_any_kind_of_result() {
    let filters: [MessageFilter; 4] = [
        |it| matches!(it, Message::Step(it) if matches!(it.body, StepBody::Tensor { kind: TensorKind::Activation, .. })),
        |it| matches!(it, Message::Step(it) if matches!(it.body, StepBody::Tensor { kind: TensorKind::Gradient, .. })),
        |it| matches!(it, Message::Step(it) if matches!(it.body, StepBody::Contribution(_))),
        |it| {
            matches!(it, Message::Transfer(TransferMessage::Successors { .. }))
                || matches!(it, Message::Step(it) if matches!(it.body, StepBody::Shard(_)))
        },
    ];
    filters.into_iter().for_each(check_quarantine);
}

/// Drops the tensors of node `faulty`, while it claims to make progress.
fn withhold_tensors(cluster: &mut TestCluster, faulty: usize) {
    cluster.interceptor = Box::new(move |sender, _, message| {
        if let Message::Control(ControlMessage::Heartbeat(heartbeat)) = message {
            heartbeat.report.performance.is_advancing |= sender == faulty;
        }
        sender != faulty || !matches!(message, Message::Step(step) if matches!(step.body, StepBody::Tensor { .. }))
    });
}

#[test]
fn withholder_stalls_the_run_only_once() {
    for changes_coordinator in [false, true] {
        let mut cluster = TestCluster::form(create_config(2, 3));
        let faulty = cluster.list_replicas(1)[1];
        withhold_tensors(&mut cluster, faulty);
        let (mut stall_count, mut return_count, mut was_serving) = (0, 0, true);
        while cluster.elapsed < Duration::from_secs(600) {
            let (start_time, step) = (cluster.elapsed, cluster.ledger.get_saved_step());
            cluster.wait_until(|cluster| {
                let is_serving = cluster.ledger.is_available(cluster.get_member_id(faulty).unwrap());
                return_count += usize::from(!std::mem::replace(&mut was_serving, is_serving) && is_serving);
                cluster.ledger.get_saved_step() > step
            });
            let is_stall = cluster.elapsed - start_time > Duration::from_secs(6);
            stall_count += usize::from(is_stall);
            if is_stall && changes_coordinator {
                let term = cluster.term;
                cluster.partition = [cluster.leader.unwrap()].into();
                cluster.wait_until(|cluster| cluster.term > term);
                cluster.partition.clear();
                cluster.wait_for_steps(3);
            }
        }
        assert_eq!((stall_count, return_count), (1, 1), "changes_coordinator={changes_coordinator}");
    }
}

/// A replica returns from a quarantine, works correctly for `honest_duration`, and then withholds its tensors.
fn assert_second_stall_is_short(honest_duration: Duration) {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let faulty = cluster.list_replicas(1)[1];
    quarantine_node(&mut cluster, faulty);
    (0..cluster.nodes.len()).for_each(|index| cluster.set_job_duration(index, Duration::from_millis(100)));
    cluster.run_for(Duration::from_secs(120));
    cluster.wait_until(|cluster| cluster.is_serving(faulty));
    cluster.run_for(honest_duration);
    let start_time = cluster.elapsed;
    withhold_tensors(&mut cluster, faulty);
    cluster.wait_until(|cluster| !cluster.is_serving(faulty));
    let duration = cluster.elapsed - start_time;
    assert!(
        duration < Duration::from_secs(15),
        "known issue: a withholder gets the whole stall timeout after its probation: {duration:?}"
    );
}

#[test]
fn withholder_on_probation_loses_its_work_before_the_stall_timeout() {
    assert_second_stall_is_short(Duration::from_secs(10));
}

#[test]
#[should_panic(expected = "known issue: a withholder gets the whole stall timeout after its probation")]
fn known_issue_withholder_loses_its_work_before_the_stall_timeout_after_its_probation() {
    assert_second_stall_is_short(Duration::from_secs(240));
}

#[test]
fn replica_on_probation_keeps_its_work_while_a_peer_fails() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let probationer = cluster.list_replicas(1)[1];
    quarantine_node(&mut cluster, probationer);
    cluster.run_for(Duration::from_secs(120));
    cluster.wait_until(|cluster| cluster.is_serving(probationer));
    (0..cluster.nodes.len()).for_each(|index| cluster.set_job_duration(index, Duration::from_millis(500)));
    for stage_index in [0, 1, 2] {
        cluster.wait_for_steps(3);
        let mut replicas = cluster.list_replicas(stage_index).into_iter();
        let peer = replicas.rfind(|index| *index != probationer && cluster.leader != Some(*index)).unwrap();
        cluster.partition = [peer].into();
        cluster.wait_for_steps(2);
        cluster.partition.clear();
        assert_ne!(
            cluster.ledger.get_quarantine_cause(cluster.get_member_id(probationer).unwrap()),
            Some(QuarantineCause::Withholding)
        );
    }
}

#[test]
fn replica_on_probation_keeps_its_work_while_a_whole_stage_is_suspended() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let probationer = cluster.list_replicas(1)[1];
    let probationer_id = cluster.get_member_id(probationer).unwrap();
    quarantine_node(&mut cluster, probationer);
    cluster.run_for(Duration::from_secs(120));
    cluster.wait_until(|cluster| cluster.is_serving(probationer));
    for stage_index in [2, 1] {
        cluster.wait_for_steps(3);
        // The stage's last report names a result that is merely in flight.
        let (replicas, has_reported) = (cluster.list_replicas(2), Rc::new(Cell::new(false)));
        let recorded_report = has_reported.clone();
        cluster.interceptor = Box::new(move |sender, _, message| {
            if let Message::Control(ControlMessage::Report(report)) = message
                && replicas.contains(&sender)
            {
                let mut results = report.members.iter().filter_map(|it| it.performance.awaited_result);
                recorded_report.set(recorded_report.get() || results.any(|it| it.sender == probationer_id));
            }
            sender != probationer || message.get_priority() != Priority::Tensor || recorded_report.get()
        });
        cluster.wait_until(|_| has_reported.get());
        cluster.partition = BTreeSet::from_iter(cluster.list_replicas(stage_index));
        cluster.run_for(Duration::from_secs(6));
        cluster.partition.clear();
        let end_time = cluster.elapsed + Duration::from_secs(1);
        cluster.wait_until(|cluster| {
            let cause = cluster.ledger.get_quarantine_cause(probationer_id);
            assert_ne!(cause, Some(QuarantineCause::Withholding), "stage_index={stage_index}");
            cluster.elapsed >= end_time
        });
    }
}

/// A path that drops full datagrams delivers heartbeats, but no tensors.
#[test]
fn name_the_replica_whose_result_a_stalled_step_lacks() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    cluster.wait_for_steps(10);
    let faulty = cluster.list_replicas(1)[1];
    cluster.interceptor =
        Box::new(move |sender, _, message| sender != faulty || message.get_priority() != Priority::Tensor);
    let (receivers, expected_text) =
        (cluster.list_replicas(2), format!("from replica {} of stage 1", cluster.nodes[faulty].identity));
    let has_reason = |cluster: &TestCluster| {
        let mut reasons = receivers.iter().flat_map(|index| cluster.get_status(*index).wait_reasons);
        reasons.any(|reason| reason.contains(&expected_text))
    };
    cluster.wait_until(|cluster| has_reason(cluster) || !cluster.is_serving(faulty));
    assert!(has_reason(&cluster), "the stall had no reason before the quarantine");
    cluster.wait_for_steps(3);
    assert!(!has_reason(&cluster));
}

#[test]
fn report_no_missing_result_during_steps_that_are_always_long() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    (0..cluster.nodes.len()).for_each(|index| cluster.set_job_duration(index, Duration::from_secs(12)));
    let wait_for_save = |cluster: &mut TestCluster, is_checked: bool| {
        let saved_step = cluster.ledger.get_saved_step();
        while cluster.ledger.get_saved_step() == saved_step {
            cluster.run_for(Duration::from_secs(1));
            assert!(cluster.elapsed < Duration::from_secs(7200), "step {} was not saved", saved_step + 1);
            let reasons = Vec::from_iter((0..cluster.nodes.len()).flat_map(|it| cluster.get_status(it).wait_reasons));
            assert!(!is_checked || !reasons.iter().any(|reason| reason.contains("lacks a result")), "{reasons:?}");
        }
    };
    (0..6).for_each(|save_index| wait_for_save(&mut cluster, save_index >= 4));
}

#[test]
fn quarantine_a_replica_that_proves_nothing() {
    check_quarantine(|message| matches!(message, Message::Verification(VerificationMessage::Evidence { .. })));
}

#[test]
fn quarantine_a_replica_that_proves_only_a_quarter_of_its_results() {
    check_quarantine(
        |message| matches!(message, Message::Verification(VerificationMessage::Commitment { result, .. }) if result.digest.0[0] >= 64),
    );
}

#[test]
fn quarantine_nobody_for_a_silent_checker() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let replicas = cluster.list_replicas(1);
    let checker_id = cluster.get_member_id(replicas[1]).unwrap();
    cluster.interceptor = Box::new(move |sender, _, message| match message {
        Message::Verification(VerificationMessage::Approval { producer, result, .. }) => {
            sender != replicas[1] || *producer == checker_id || !matches!(result.item, ResultItem::Tensor { .. })
        }
        _ => true,
    });
    for _ in 0..600 {
        cluster.wait_for_steps(1);
        assert_eq!(list_quarantined_nodes(&cluster), []);
    }
    assert!(count_timeouts(&cluster, 2) > 30);
}

#[test]
fn quarantine_nobody_for_a_silent_checker_while_the_other_one_is_quarantined() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let [_, checker, absent] = cluster.list_replicas(1)[..] else { panic!("expected three replicas") };
    quarantine_node(&mut cluster, absent);
    let checker_ids = [checker, absent].map(|index| cluster.get_member_id(index).unwrap());
    cluster.interceptor = Box::new(move |sender, _, message| match message {
        Message::Verification(VerificationMessage::Approval { producer, result, .. }) => {
            ![checker, absent].contains(&sender)
                || checker_ids.contains(producer)
                || !matches!(result.item, ResultItem::Tensor { .. })
        }
        _ => true,
    });
    let deadline = cluster.elapsed + Duration::from_secs(100);
    while cluster.elapsed < deadline {
        cluster.wait_for_steps(1);
        assert_eq!(list_quarantined_nodes(&cluster), [(absent, QuarantineCause::Withholding)]);
    }
    assert!(count_timeouts(&cluster, 2) > 16, "{}", count_timeouts(&cluster, 2));
}

fn count_timeouts(cluster: &TestCluster, stage_index: usize) -> u64 {
    let replicas = cluster.list_replicas(stage_index).into_iter();
    replicas.map(|index| cluster.get_status(index).verification.timeout_count).sum()
}

/// The evidence of the fast replica arrives while its checkers still compute the weights of that step.
#[test]
fn approve_a_replica_that_starts_each_step_before_its_checkers() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    for index in cluster.list_replicas(0).into_iter().skip(1) {
        cluster.set_job_duration(index, Duration::from_millis(400));
    }
    for _ in 0..100 {
        cluster.wait_for_steps(1);
        assert!(list_quarantined_nodes(&cluster).iter().all(|(_, cause)| *cause != QuarantineCause::Withholding));
    }
    assert_eq!(count_timeouts(&cluster, 1), 0);
}

#[test]
fn prove_contributions_to_three_challengers_at_once() {
    let mut config = create_config(3, 5);
    (config.model.width, config.model.ffn_width) = (128, 256);
    let mut cluster = TestCluster::form(config);
    cluster.wait_for_steps(10);
    let (producer, (message_sender, messages)) = (cluster.list_replicas(1)[0], mpsc::channel());
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        if sender == producer {
            message_sender.send((recipient, message.clone())).unwrap();
        }
        true
    });
    let mut contributions = BTreeMap::new();
    cluster.wait_until(|_| {
        contributions.extend(messages.try_iter().filter_map(|(recipient, message)| {
            let Message::Step(message) = message else { return None };
            let (item, bytes) = message.body.get_result()?;
            let result = ResultId { tag: message.tag, item, digest: Digest::from_content(bytes) };
            matches!(item, ResultItem::Contribution { .. }).then_some((recipient, result))
        }));
        contributions.len() >= 3
    });
    cluster.set_job_duration(producer, TICK_INTERVAL / 5);
    for (&challenger, &result) in &contributions {
        let checker = cluster.get_member_id(challenger).unwrap();
        let message = VerificationMessage::Challenge(Challenge { result, checker, seed: 1, is_urgent: true }).into();
        cluster.handle_input(producer, Input::Message { peer: cluster.nodes[challenger].identity, message });
    }
    cluster.wait_for_steps(3);
    let commitments = messages.try_iter().filter_map(|(recipient, message)| match message {
        Message::Verification(VerificationMessage::Commitment { result, .. }) => Some((recipient, result)),
        _ => None,
    });
    let commitments = commitments.filter(|(recipient, result)| contributions.get(recipient) == Some(result));
    assert_eq!(BTreeMap::from_iter(commitments), contributions);
}

#[test]
fn continue_a_quarantine_for_withholding_after_an_election() {
    let mut cluster = TestCluster::form(create_config(3, 3));
    let faulty = cluster.list_replicas(1)[1];
    quarantine_node(&mut cluster, faulty);
    let successor = cluster.list_replicas(0).into_iter().find(|index| cluster.leader != Some(*index));
    (cluster.leader, cluster.term) = (successor, cluster.term + 1);
    cluster.run_for(Duration::from_secs(120));
    assert_eq!(list_quarantined_nodes(&cluster), [(faulty, QuarantineCause::Withholding)]);
    cluster.wait_until(|cluster| cluster.is_serving(faulty));
}

#[test]
fn quarantine_a_replica_that_keeps_its_receivers_from_proving_their_results() {
    check_quarantine(|message| matches!(message, Message::Verification(VerificationMessage::ResultSignature { .. })));
}

#[test]
fn replace_a_lead_that_drops_acknowledgements_or_misreports_a_replica() {
    let falsifications: [fn(&mut StageReport); 2] = [
        |report| report.certificates.clear(),
        |report| report.members.iter_mut().skip(2).for_each(|it| it.health.is_current = false),
    ];
    for falsify_report in falsifications {
        let mut cluster = TestCluster::form(create_config(3, 3));
        let replicas = cluster.list_replicas(1);
        let lead = replicas[0];
        assert!(cluster.get_status(lead).is_lead);
        cluster.interceptor = Box::new(move |sender, _, message| {
            match message {
                Message::Control(ControlMessage::Report(report)) if sender == lead => falsify_report(report),
                Message::Control(ControlMessage::Heartbeat(heartbeat)) if sender == lead => {
                    heartbeat.demotion_count = 0
                }
                _ => {}
            }
            true
        });
        cluster.wait_until(|cluster| !cluster.get_status(lead).is_lead);
        cluster.wait_for_steps(5);
        assert!(replicas.iter().all(|index| cluster.is_serving(*index)));
        assert_eq!(Vec::from_iter(cluster.ledger.lead_penalties.keys()), [&cluster.get_member_id(lead).unwrap()]);
    }
}

/// Each report explains the stall, so that the stall timeout does not expire and no replica objects.
#[test]
fn replace_a_lead_whose_false_reports_explain_a_stall() {
    let falsifications: [fn(&mut StageReport, u64); 4] = [
        |report, _| {
            report.certificates.clear();
            for member in &mut report.members {
                (member.health.is_current, member.health.missing_input) = (false, Some(MissingInput::Memory));
            }
        },
        |report, _| {
            report.certificates.clear();
            report.members.iter_mut().for_each(|member| member.performance.is_advancing = true);
        },
        |report, report_count| {
            report.certificates.clear();
            report.stalled_attempt = Some(report_count % 64);
        },
        |report, report_count| {
            report.certificates.clear();
            report.members.iter_mut().for_each(|member| member.health.is_current = report_count % 40 < 4);
        },
    ];
    for (index, falsify_report) in falsifications.into_iter().enumerate() {
        println!("falsification {index}");
        let mut cluster = TestCluster::form(create_config(3, 3));
        cluster.wait_for_steps(3);
        let (lead, mut report_count) = (cluster.list_replicas(1)[0], 0);
        assert!(cluster.get_status(lead).is_lead);
        cluster.interceptor = Box::new(move |sender, _, message| {
            match message {
                Message::Control(ControlMessage::Report(report)) if sender == lead => {
                    report_count += 1;
                    falsify_report(report, report_count)
                }
                Message::Control(ControlMessage::Heartbeat(heartbeat)) if sender == lead => {
                    heartbeat.demotion_count = 0
                }
                _ => {}
            }
            true
        });
        cluster.wait_for_steps(10);
        assert_eq!(Vec::from_iter(cluster.ledger.lead_penalties.keys()), [&cluster.get_member_id(lead).unwrap()]);
    }
}

#[test]
#[should_panic(expected = "known issue: each saved step restarts the timeout for a lead that explains a stall")]
fn known_issue_lead_that_passes_one_step_in_each_stall_timeout_is_replaced() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    cluster.wait_for_steps(3);
    let (lead, is_withholding) = (cluster.list_replicas(1)[0], Rc::new(Cell::new(true)));
    assert!(cluster.get_status(lead).is_lead);
    let is_filtered = is_withholding.clone();
    cluster.interceptor = Box::new(move |sender, _, message| {
        if let Message::Control(ControlMessage::Report(report)) = message
            && sender == lead
            && is_filtered.get()
        {
            report.certificates.clear();
            report.members.iter_mut().for_each(|member| member.performance.is_advancing = true);
        }
        true
    });
    let is_replaced = (0..6).any(|_| {
        is_withholding.set(true);
        cluster.run_for(Duration::from_secs(20));
        is_withholding.set(false);
        cluster.wait_for_steps(1);
        !cluster.get_status(lead).is_lead
    });
    assert!(is_replaced, "known issue: each saved step restarts the timeout for a lead that explains a stall");
}

#[test]
fn stage_that_returns_just_before_the_stall_timeout_gets_nobody_blamed() {
    for (tick_count, outage_milliseconds) in (0..4).flat_map(|count| [28_500, 29_000, 29_500].map(|it| (count, it))) {
        let mut config = create_config(3, 3);
        (config.rotation.interval, config.membership.eviction_timeout) =
            (Duration::from_secs(1), Duration::from_secs(600));
        (config.training.batch_tokens, config.training.microbatch_sequences) = (12 * config.model.sequence_length, 1);
        let mut cluster = TestCluster::form(config);
        (0..9).for_each(|index| cluster.set_job_duration(index, Duration::from_millis(10 * index as u64)));
        cluster.wait_for_steps(2);
        cluster.wait_until(|it| {
            it.ledger.rotation.as_ref().is_some_and(|next| next.after_step > it.ledger.get_saved_step())
        });
        cluster.run_for(2 * tick_count * TICK_INTERVAL);
        let replicas = cluster.list_replicas(1);
        replicas.iter().for_each(|index| cluster.stop_node(*index));
        cluster.run_for(Duration::from_millis(outage_milliseconds));
        replicas.iter().for_each(|index| cluster.restart_node(*index));
        cluster.wait_for_steps(3);
        assert_eq!(list_quarantined_nodes(&cluster), [], "outage_milliseconds={outage_milliseconds}");
    }
}
