//! The upgrade from a release with validators keeps every committed entry.

use shapeshift_protocol::encoding::encode_versioned;
use shapeshift_protocol::feed::{LEDGER_LOG_NAME, StoredRecord};
use shapeshift_protocol::ledger::LedgerConverter;
use shapeshift_protocol::message::Snapshot;
use shapeshift_protocol::read_stored_ledger;
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::recovery::{create_paused_cluster, get_generation_number, submit_recovery};
use super::vote_logs::{commit_on_stopped_validators, is_extended};

/// Leaves the disk of the stopped node `index` as the migration does: a ledger without an endorsement, and the earlier votes.
pub fn convert_stored_ledger(cluster: &mut TestCluster, index: usize, has_raft_rules: bool) {
    cluster.edit_disk(index, |disk| {
        let mut ledger = read_stored_ledger(disk).unwrap().unwrap();
        if has_raft_rules {
            let voters = ledger.genesis.get_voter_keys();
            LedgerConverter(&mut ledger).set_released_voters(&voters);
        }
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
    (0..6).for_each(|index| convert_stored_ledger(&mut cluster, index, false));
    (2..6).for_each(|index| cluster.restart_node(index));
    submit_recovery(&mut cluster, &[2]);
    cluster.wait_until(|cluster| cluster.ledger.get_generation_number() == 1);
    assert!(is_extended(&cluster, 2));
    stragglers.iter().for_each(|index| cluster.restart_node(*index));
    cluster.wait_until(|cluster| (0..6).all(|index| cluster.is_serving(index)));
    assert!(stragglers.iter().all(|index| !cluster.read_disk(*index).logs.contains_key("superseded-ledger.log")));
}

#[test]
fn wiped_voter_does_not_count_toward_an_upgrade_from_raft() {
    for is_wiped in [false, true] {
        let mut cluster = TestCluster::start(create_config(2, 3));
        cluster.wait_until(|cluster| (0..3).all(|index| cluster.is_serving(index)));
        (0..3).for_each(|index| cluster.stop_node(index));
        (1..3).for_each(|index| convert_stored_ledger(&mut cluster, index, true));
        if is_wiped {
            cluster.wipe_disk(1);
        }
        (1..3).for_each(|index| cluster.restart_node(index));
        submit_recovery(&mut cluster, &[2]);
        cluster.wait_until(|it| it.get_status(2).recovery_refusal.is_some() || get_generation_number(it, 2) == 1);
        assert_eq!(cluster.get_status(2).recovery_refusal.is_some(), is_wiped);
    }
}
