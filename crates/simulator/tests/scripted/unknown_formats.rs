//! Data that a node cannot read, and peers of a newer protocol version.

use serde_json::json;
use shapeshift_protocol::encoding::{DecodeError, encode_versioned};
use shapeshift_protocol::feed::{LEDGER_LOG_NAME, StoredRecord};
use shapeshift_protocol::io::{ConsensusEvent, ExitReason, LinkState};
use shapeshift_protocol::message::Snapshot;
use shapeshift_protocol::protocol_version::{PROTOCOL_VERSION, UnsupportedProtocolVersion};
use shapeshift_protocol::{Input, Ledger, StartError, read_stored_ledger};
use shapeshift_simulator::scripted::{TestCluster, create_config};

#[test]
fn committed_entry_with_anything_unknown_stops_the_node_and_is_not_applied() {
    let mut cluster = TestCluster::form(create_config(2, 3));
    for (bytes, expected_text) in [
        (encode_versioned(&json!([{"Split": {"stage_index": 1}}])), "unknown variant `Split`"),
        (encode_versioned(&json!([{"Abort": {"attempt": 0, "cause": 1}}])), "field \"cause\" is unknown"),
        (vec![9, 0], "format version 9 is unknown"),
    ] {
        let previous_index = cluster.get_status(1).ledger_index;
        let mut batch = cluster.create_batch(&mut cluster.get_process(1).unwrap().get_ledger().unwrap().clone(), &[]);
        batch.entries[0].bytes = bytes.into();
        cluster.handle_input(1, Input::Consensus(ConsensusEvent::Committed(batch)));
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
    let names = ["ledger.log", "invitation.log", "certificate.log", "votes.log", "halt.log", &stage_log_name];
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
    let snapshot = encode_versioned(&json!({ "index": 1, "protocol_version": PROTOCOL_VERSION + 1 }));
    let record =
        encode_versioned(&StoredRecord::State(Box::new(Snapshot { bytes: snapshot.into(), endorsement: None })));
    cluster.edit_disk(4, |disk| {
        disk.logs.insert(LEDGER_LOG_NAME.to_owned(), vec![record.into()]);
        disk.logs.entry("certificate.log".to_owned()).or_default().push(vec![9, 0].into());
    });
    let error = cluster.try_restart_node(4).unwrap_err();
    let is_outdated =
        matches!(error.downcast_ref(), Some(StartError::StoredLedger(DecodeError::UnsupportedProtocolVersion(_))));
    assert!(is_outdated, "{error}");
}

#[test]
fn member_and_applicant_exit_only_if_a_voter_requires_a_newer_version() {
    for is_applicant in [false, true] {
        let mut cluster = TestCluster::form(create_config(2, 3));
        let (voter, [other_member, member]) =
            (cluster.list_voters()[0], [0, 1].map(|index| cluster.list_replicas(1)[index]));
        let index = if is_applicant { cluster.invite_node(true) } else { member };
        let run_version = PROTOCOL_VERSION + 1;
        for (peer_index, required_version, expected_reason) in [
            (other_member, run_version, None),
            (voter, PROTOCOL_VERSION, None),
            (voter, run_version, Some(ExitReason::Outdated(UnsupportedProtocolVersion { run_version }))),
        ] {
            let link = LinkState { required_protocol_version: Some(required_version), ..LinkState::default() };
            let peers = [(cluster.nodes[peer_index].identity, link)].into();
            cluster.handle_input(index, Input::Links { peers, uplink_bytes_per_second: None });
            cluster.handle_input(index, Input::Tick);
            let case =
                format!("is_applicant={is_applicant} peer_index={peer_index} required_version={required_version}");
            assert_eq!(cluster.nodes[index].exit_reason, expected_reason, "{case}");
        }
    }
}
