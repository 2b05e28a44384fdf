//! The validators refuse a coordinator's command whose evidence is false, and say why.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use shapeshift_protocol::Message;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::ledger::evidence::{Evidence, Submission};
use shapeshift_protocol::ledger::{Command, Ledger};
use shapeshift_protocol::message::ControlMessage;
use shapeshift_simulator::FalseCommand;
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::forgery::has_rejection;

/// Adds the first result of `forge` to a proposal of the coordinator, and returns the reasons of the validators that have
/// refused that entry.
pub fn propose_forgery(
    cluster: &mut TestCluster,
    forge: impl Fn(&Ledger, &[Submission]) -> Option<Submission> + 'static,
) -> Vec<String> {
    let ledger_index = Rc::new(Cell::new(None));
    let recorded_index = ledger_index.clone();
    cluster.proposal_filter = Some(Box::new(move |ledger, submissions| {
        if let Some(forgery) = forge(ledger, submissions).filter(|_| recorded_index.get().is_none()) {
            recorded_index.set(Some(ledger.index));
            submissions.insert(0, forgery);
        }
    }));
    let term = cluster.term;
    cluster.wait_until(|_| ledger_index.get().is_some());
    cluster.wait_until(|cluster| cluster.term > term);
    let prefix = format!(
        "this validator has refused the coordinator's entry after ledger index {}: ",
        ledger_index.get().unwrap()
    );
    let warnings = cluster
        .list_validators()
        .into_iter()
        .filter_map(|index| cluster.get_process(index))
        .flat_map(|node| node.get_status().warnings);
    warnings.filter_map(|warning| Some(warning.strip_prefix(&prefix)?.to_owned())).collect()
}

#[test]
fn validators_refuse_each_false_command_and_say_why() {
    let mut config = create_config(2, 5);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    // This replica is the invented holder.
    cluster.stop_node(cluster.list_replicas(1)[4]);
    for (kind, expected_reason) in [
        (FalseCommand::InventedSave, "is invalid"),
        (FalseCommand::AlteredSave, "differs from what the replicas have signed"),
        (FalseCommand::InventedHolder, "is invalid"),
        (FalseCommand::Registration, "is invalid"),
        (FalseCommand::Admission, "too few founder signatures"),
        (FalseCommand::Lease, "is invalid"),
        (FalseCommand::CheckpointReport, "may not cause this command"),
    ] {
        let key = cluster.nodes[cluster.leader.unwrap()].key.clone();
        let reasons =
            propose_forgery(&mut cluster, move |ledger, genuine| kind.forge_submission(ledger, &key, genuine));
        assert_eq!(reasons.iter().filter(|it| it.contains(expected_reason)).count(), 8, "{kind:?}: {reasons:?}");
        cluster.wait_for_steps(2);
    }
    assert!(cluster.nodes.iter().all(|node| node.exit_reason.is_none()));
}

#[test]
fn coordinator_does_not_propose_a_members_false_command() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let (coordinator, sender) = (cluster.leader.unwrap(), cluster.list_voters()[2]);
    let forgery = FalseCommand::Admission.forge_submission(&cluster.ledger, &cluster.nodes[sender].key, &[]);
    cluster.inject_message(sender, coordinator, Message::Control(ControlMessage::Proposals(Vec::from_iter(forgery))));
    cluster.wait_for_steps(2);
    assert!(has_rejection(&cluster, "too few founder signatures"));
    assert!(cluster.ledger.admission.candidates.is_empty());
}

#[test]
fn lead_cannot_invent_a_holder() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    cluster.execute_action(0, FounderAction::Pause);
    let forged_signature = cluster.nodes[0].key.sign("another domain", &());
    cluster.interceptor = Box::new(move |_, _, message| {
        if let Message::Control(ControlMessage::Report(report)) = message {
            let signatures = report.holder_certificates.iter_mut().flat_map(|it| &mut it.signatures);
            signatures.for_each(|(_, signature)| *signature = forged_signature);
        }
        true
    });
    let joiner = cluster.invite_node(true);
    cluster.wait_until(|cluster| cluster.get_status(joiner).held_position == cluster.ledger.get_saved_position());
    cluster.run_for(Duration::from_secs(3));
    let (member_id, stage_index) = (cluster.get_member_id(joiner).unwrap(), cluster.nodes[joiner].stage_index.unwrap());
    assert!(!cluster.ledger.is_recorded_holder(stage_index, member_id));
    cluster.interceptor = Box::new(|_, _, _| true);
    cluster.wait_until(|cluster| cluster.is_serving(joiner));
}

#[test]
fn coordinator_cannot_evict_reachable_replicas() {
    let mut cluster = TestCluster::form(create_config(2, 5));
    let reasons = propose_forgery(&mut cluster, |ledger, _| {
        let replicas = ledger.saved.as_ref()?.stages[1].holders.iter().copied().take(2).collect();
        let (position, holders, ledger_index) = (ledger.get_saved_position(), Clone::clone(&replicas), ledger.index);
        let command = Command::SetReplicas { stage_index: 1, replicas, position, holders, ledger_index };
        Some(Submission { command, evidence: Evidence::None })
    });
    assert_eq!(cluster.ledger.replicas[1].len(), 5);
    assert_eq!(
        reasons.iter().filter(|it| it.contains("whose votes this validator receives")).count(),
        9,
        "{reasons:?}"
    );
    cluster.wait_for_steps(2);
}
