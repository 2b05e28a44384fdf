//! The upgrade from a release with validators keeps every committed entry.

use shapeshift_protocol::encoding::encode_versioned;
use shapeshift_protocol::feed::{LEDGER_LOG_NAME, StoredRecord};
use shapeshift_protocol::ledger::LedgerConverter;
use shapeshift_protocol::message::Snapshot;
use shapeshift_protocol::read_stored_ledger;
use shapeshift_simulator::scripted::TestCluster;

use super::recovery::{create_paused_cluster, submit_recovery};
use super::vote_logs::{commit_on_stopped_validators, is_extended};

/// Leaves the disk of the stopped node `index` as the migration does: a ledger without an endorsement, and the earlier votes.
fn convert_stored_ledger(cluster: &mut TestCluster, index: usize) {
    cluster.edit_disk(index, |disk| {
        let mut ledger = read_stored_ledger(disk).unwrap().unwrap();
        LedgerConverter(&mut ledger).require_upgrade();
        let record = StoredRecord::State(Box::new(Snapshot { bytes: ledger.to_bytes().into(), endorsement: None }));
        disk.logs.insert(LEDGER_LOG_NAME.to_owned(), vec![encode_versioned(&record).into()]);
    });
}

#[test]
fn upgrade_includes_the_entry_that_only_stragglers_have_committed() {
    let mut cluster = create_paused_cluster(2, 3);
    let stragglers = [0, 1];
    commit_on_stopped_validators(&mut cluster, &stragglers);
    (2..6).for_each(|index| cluster.stop_node(index));
    (0..6).for_each(|index| convert_stored_ledger(&mut cluster, index));
    (2..6).for_each(|index| cluster.restart_node(index));
    submit_recovery(&mut cluster, &[2]);
    cluster.wait_until(|cluster| cluster.ledger.get_generation_number() == 1);
    assert!(is_extended(&cluster, 2));
    stragglers.iter().for_each(|index| cluster.restart_node(*index));
    cluster.wait_until(|cluster| (0..6).all(|index| cluster.is_serving(index)));
    assert!(stragglers.iter().all(|index| !cluster.read_disk(*index).logs.contains_key("superseded-ledger.log")));
}
