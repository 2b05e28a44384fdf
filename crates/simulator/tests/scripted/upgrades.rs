//! Clusters whose nodes support different protocol versions, and data that a node cannot read.

use std::time::Duration;

use serde_json::json;
use shapeshift_protocol::encoding::{DecodeError, encode_versioned};
use shapeshift_protocol::feature::{BASE_PROTOCOL_VERSION, PROTOCOL_VERSION, UnsupportedProtocolVersion};
use shapeshift_protocol::io::{ConsensusEvent, ExitReason};
use shapeshift_protocol::ledger::Entry;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::{Input, Ledger, StartError, read_stored_ledger};
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::confirmation::confirm_ledger;
use super::holders::leave_run;

const OUTDATED: ExitReason = ExitReason::Outdated(UnsupportedProtocolVersion {
    run_version: PROTOCOL_VERSION,
    max_version: BASE_PROTOCOL_VERSION,
});

/// Returns the cluster and the replicas of each of its two stages.
fn form_old_cluster() -> (TestCluster, [Vec<usize>; 2]) {
    let mut cluster = TestCluster::start_with_version(create_config(2, 5), BASE_PROTOCOL_VERSION);
    cluster.complete_formation();
    let replicas = [0, 1].map(|stage_index| cluster.list_replicas(stage_index));
    (cluster, replicas)
}

fn upgrade_nodes(cluster: &mut TestCluster, indices: &[usize]) {
    for &index in indices {
        cluster.nodes[index].max_protocol_version = PROTOCOL_VERSION;
        cluster.restart_node(index);
        cluster.wait_until(|cluster| cluster.is_serving(index));
    }
}

#[test]
fn version_activates_as_soon_as_the_last_member_supports_it() {
    let (mut cluster, [first, second]) = form_old_cluster();
    upgrade_nodes(&mut cluster, &[&first, &second[1..]].concat());
    cluster.wait_for_steps(3);
    assert_eq!(cluster.ledger.get_protocol_version(), BASE_PROTOCOL_VERSION);
    assert!(cluster.get_status(0).warnings.concat().contains("the run stays at protocol version 2"));
    upgrade_nodes(&mut cluster, &second[..1]);
    cluster.wait_for_steps(3);
    assert_eq!(cluster.ledger.get_protocol_version(), PROTOCOL_VERSION);
    assert!((0..cluster.nodes.len()).all(|index| cluster.is_serving(index)));
}

#[test]
fn returning_voter_confirms_without_the_sets_of_its_stored_ledger() {
    let (mut cluster, [first, second]) = form_old_cluster();
    let returning_voter = first[4];
    for &index in [returning_voter, first[3]].iter().chain(&second[2..]) {
        leave_run(&mut cluster, index);
        cluster.run_for(Duration::from_secs(2));
    }
    upgrade_nodes(&mut cluster, &[returning_voter]);
    assert!(confirm_ledger(&mut cluster, returning_voter));
    assert_eq!(cluster.ledger.get_protocol_version(), BASE_PROTOCOL_VERSION);
}

#[test]
fn version_needs_a_spare_replica_in_every_stage_and_stops_old_nodes_after_the_grace_period() {
    let (mut cluster, [first, second]) = form_old_cluster();
    cluster.execute_action(0, FounderAction::Pause);
    upgrade_nodes(&mut cluster, &[&first, &second[2..]].concat());
    cluster.run_for(Duration::from_secs(3700));
    assert_eq!(cluster.ledger.get_protocol_version(), BASE_PROTOCOL_VERSION);

    upgrade_nodes(&mut cluster, &second[1..2]);
    cluster.run_for(Duration::from_secs(3550));
    assert_eq!(cluster.ledger.get_protocol_version(), BASE_PROTOCOL_VERSION);
    assert_eq!(cluster.wait_for_exit(second[0]), OUTDATED);

    cluster.restart_node(second[0]);
    assert_eq!(cluster.wait_for_exit(second[0]), OUTDATED);
    let joiner = cluster.invite_node(true);
    assert_eq!(cluster.wait_for_exit(joiner), OUTDATED);
    upgrade_nodes(&mut cluster, &[second[0], joiner]);
    cluster.execute_action(0, FounderAction::Resume);
    cluster.wait_for_steps(2);
}

#[test]
fn committed_entry_with_anything_unknown_stops_the_node_and_is_not_applied() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    for (bytes, expected_text) in [
        (encode_versioned(&json!([{"Split": {"stage_index": 1}}])), "unknown variant `Split`"),
        (encode_versioned(&json!([{"Abort": {"attempt": 0, "cause": 1}}])), "field \"cause\" is unknown"),
        (encode_versioned(&json!([{"ActivateProtocolVersion": 1000}])), "the run uses protocol version 1000"),
        (vec![9, 0], "format version 9 is unknown"),
    ] {
        let previous_index = cluster.get_status(1).ledger_index;
        let entry = Entry { previous_index, index: previous_index + 1, bytes: bytes.into() };
        cluster.handle_input(1, Input::Consensus(ConsensusEvent::Committed(entry)));
        let reason = cluster.nodes[1].exit_reason.as_ref().unwrap().to_string();
        assert!(reason.contains(expected_text), "{reason}");
        assert_eq!(read_stored_ledger(&cluster.read_disk(1)).unwrap().unwrap().index, previous_index);
        cluster.restart_node(1);
    }
}

#[test]
fn record_of_an_unknown_format_in_any_log_prevents_the_start() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    let stage_log_name = format!("stage-0-0-{}.log", "0".repeat(64));
    let names = ["ledger.log", "invitation.log", "certificate.log", "assignments.log", &stage_log_name];
    for name in names {
        cluster.edit_disk(4, |disk| {
            disk.logs.entry(name.to_owned()).or_default().push(vec![9, 0].into());
        });
        let error = cluster.try_restart_node(4).unwrap_err().to_string();
        assert!(error.contains("format version 9 is unknown"), "{name}: {error}");
        cluster.edit_disk(4, |disk| {
            disk.logs.get_mut(name).unwrap().pop();
        });
    }
}

#[test]
fn snapshot_of_a_newer_version_is_refused_for_its_version_and_not_for_its_fields() {
    let bytes = encode_versioned(&json!({ "future_field": [1, 2], "protocol_version": PROTOCOL_VERSION + 1 }));
    let error = Ledger::from_bytes(&bytes).unwrap_err();
    assert!(matches!(error, DecodeError::UnsupportedProtocolVersion(_)), "{error}");
}

#[test]
fn outdated_node_checks_the_ledgers_version_before_it_decodes_other_logs() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    cluster.stop_node(4);
    cluster.edit_disk(4, |disk| disk.logs.entry("certificate.log".to_owned()).or_default().push(vec![9, 0].into()));
    cluster.nodes[4].max_protocol_version = PROTOCOL_VERSION - 1;
    let error = cluster.try_restart_node(4).unwrap_err();
    assert!(matches!(error.downcast_ref(), Some(StartError::Outdated(_))), "{error}");
}
