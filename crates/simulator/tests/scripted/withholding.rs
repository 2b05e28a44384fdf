//! Replicas that withhold results or proofs lose their work, and leads that misreport lose their role.

use shapeshift_protocol::Message;
use shapeshift_protocol::ledger::QuarantineCause;
use shapeshift_protocol::message::{
    ControlMessage, ResultItem, StageReport, StepBody, TensorKind, TransferMessage, VerificationMessage,
};
use shapeshift_simulator::scripted::{TestCluster, create_config};

type MessageFilter = fn(&Message) -> bool;

fn list_quarantined_nodes(cluster: &TestCluster) -> Vec<(usize, QuarantineCause)> {
    let get_cause = |index| Some((index, cluster.ledger.get_quarantine_cause(cluster.get_member_id(index)?)?));
    (0..cluster.nodes.len()).filter_map(get_cause).collect()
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
    let timeout_counts =
        cluster.list_replicas(2).into_iter().map(|index| cluster.get_status(index).verification.timeout_count);
    assert!(timeout_counts.sum::<u64>() > 30);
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
