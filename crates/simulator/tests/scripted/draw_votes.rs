//! Every node applies the validators' votes in a draw, so their number must not grow when commits are slow.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use shapeshift_protocol::Message;
use shapeshift_protocol::ledger::Command;
use shapeshift_protocol::ledger::admission::{AdmissionCommand, DrawVote};
use shapeshift_protocol::message::{AdmissionMessage, VoterMessage};
use shapeshift_simulator::scripted::{TestCluster, create_config};

const VALIDATOR_COUNT: usize = 12;

/// Returns a cluster, and the admission commands that its coordinator proposes from now on.
fn form_cluster() -> (TestCluster, Rc<RefCell<Vec<AdmissionCommand>>>) {
    let mut config = create_config(4, VALIDATOR_COUNT / 4);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    cluster.wait_for_steps(2);
    let commands = Rc::new(RefCell::new(Vec::new()));
    let recorded_commands = commands.clone();
    cluster.proposal_filter = Some(Box::new(move |_, submissions| {
        recorded_commands.borrow_mut().extend(submissions.iter().filter_map(|it| match &it.command {
            Command::Admission(command) => Some(command.clone()),
            _ => None,
        }));
    }));
    (cluster, commands)
}

#[test]
fn join_with_slow_commits_proposes_each_vote_once() {
    let (mut cluster, commands) = form_cluster();
    (0..VALIDATOR_COUNT).for_each(|index| cluster.set_write_duration(index, Duration::from_millis(300)));
    let joiner = cluster.invite_node(false);
    cluster.wait_until(|cluster| {
        cluster.get_member_id(joiner).is_some_and(|id| cluster.ledger.ratifications.covers_member(id))
    });
    let count_commands =
        |is_counted: fn(&&AdmissionCommand) -> bool| commands.borrow().iter().filter(is_counted).count();
    let majority_size = VALIDATOR_COUNT / 2 + 1;
    let counts = [
        count_commands(|it| matches!(it, AdmissionCommand::Vote { .. })),
        count_commands(|it| matches!(it, AdmissionCommand::Reveal { .. })),
        count_commands(|it| matches!(it, AdmissionCommand::Ratify { .. })),
    ];
    assert!(counts.iter().all(|count| (majority_size..=VALIDATOR_COUNT).contains(count)), "counts={counts:?}");
}

#[test]
fn validators_report_one_absent_contributor_of_a_round() {
    let (mut cluster, commands) = form_cluster();
    let round = cluster.ledger.admission.draw.round;
    cluster.interceptor = Box::new(|_, _, message| {
        !matches!(message, Message::Admission(AdmissionMessage::Voter(VoterMessage::Secret { .. })))
    });
    let mut record_commands = cluster.proposal_filter.take().unwrap();
    cluster.proposal_filter = Some(Box::new(move |ledger, submissions| {
        submissions.retain(|it| !matches!(it.command, Command::Admission(AdmissionCommand::Reveal { .. })));
        record_commands(ledger, submissions);
    }));
    cluster.invite_node(false);
    cluster.wait_until(|cluster| cluster.ledger.admission.draw.round > round);
    assert_eq!(cluster.ledger.admission.draw.excluded.len(), 1);
    let is_report =
        |it: &&AdmissionCommand| matches!(it, AdmissionCommand::Vote { vote: DrawVote::ReportAbsence(_), .. });
    let report_count = commands.borrow().iter().filter(is_report).count();
    assert!(report_count <= VALIDATOR_COUNT, "report_count={report_count}");
}

#[test]
fn prompt_draw_sends_no_secret_between_validators() {
    let (mut cluster, _) = form_cluster();
    cluster.interceptor = Box::new(|_, _, message| {
        assert!(!matches!(message, Message::Admission(AdmissionMessage::Voter(VoterMessage::Secret { .. }))));
        true
    });
    let joiner = cluster.invite_node(false);
    cluster.wait_until(|cluster| cluster.get_member_id(joiner).is_some());
}
