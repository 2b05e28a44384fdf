//! A fork resolves itself if only one history can have been confirmed.

use std::time::Duration;

use shapeshift_protocol::Input;
use shapeshift_protocol::io::ConsensusEvent;
use shapeshift_protocol::ledger::{Command, Entry};
use shapeshift_simulator::scripted::{TestCluster, create_config};

fn holds_lost_entry(cluster: &TestCluster, index: usize) -> bool {
    cluster.get_process(index).unwrap().get_ledger().unwrap().conflicts_with(&cluster.ledger)
}

#[test]
fn set_aside_lost_entries_that_a_wiped_voter_has_fetched() {
    let mut config = create_config(3, 3);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);

    // Only voter 2 keeps an entry. The others continue after an election, which takes an index.
    let ledger = cluster.ledger.clone();
    let bytes = ledger.encode_entry(&[Command::Abort { attempt: ledger.attempt }]).into();
    let lost_entry = Entry { previous_index: ledger.index, index: ledger.index + 1, bytes };
    cluster.partition.insert(2);
    cluster.handle_input(2, Input::Consensus(ConsensusEvent::Committed(lost_entry)));
    cluster.ledger.apply_entry(ledger.index + 2, &ledger.encode_entry(&[])).unwrap();
    cluster.wait_for_steps(10);

    cluster.stop_node(1);
    cluster.wipe_disk(1);
    cluster.partition.insert(1);
    [1, 2].into_iter().for_each(|index| cluster.restart_node(index));
    cluster.wait_until(|cluster| holds_lost_entry(cluster, 1));
    cluster.partition.clear();
    cluster.wait_until(|cluster| (0..3).all(|index| !holds_lost_entry(cluster, index) && cluster.is_serving(index)));
    cluster.wait_for_steps(5);
}
