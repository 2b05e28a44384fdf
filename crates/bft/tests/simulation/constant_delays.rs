//! Entries commit, and the proposer stops changing, under any constant delay of links or disks.

use std::time::Duration;

use crate::harness::application::TestCommand;
use crate::harness::cluster::Cluster;
use crate::harness::entries::EntryLoad;

const TIMEOUT: Duration = Duration::from_secs(7200);

/// Checks that after `entry_count` entries, as many commit under one proposer.
fn check_stable_proposer(load: &mut EntryLoad, entry_count: usize, case: &str) {
    let [first, steady] = [(); 2].map(|()| load.run_entries(entry_count, TIMEOUT));
    assert_eq!((steady.entry_count, steady.proposer_change_count), (entry_count, 0), "{case}: {first:?}, {steady:?}");
}

#[test]
fn proposer_stops_changing_under_any_delay_of_syncs_or_links() {
    for (validator_count, milliseconds) in [(12, 700), (12, 1300), (12, 2500), (12, 30_000), (28, 1300), (28, 5000)] {
        for is_disk in [true, false] {
            let mut load = EntryLoad::start(validator_count, 1000);
            let cluster = &mut load.cluster;
            *(if is_disk { &mut cluster.sync_latency } else { &mut cluster.network.one_way_delay }) =
                Duration::from_millis(milliseconds);
            let case = format!("validator_count={validator_count} milliseconds={milliseconds} is_disk={is_disk}");
            check_stable_proposer(&mut load, 40, &case);
        }
    }
}

#[test]
fn proposer_stops_changing_on_any_uplink() {
    for (validator_count, entry_byte_count, megabits) in [
        (8, 100_000, 1.0),
        (24, 25_000, 0.5),
        (80, 100_000, 10.0),
        (80, 25_000, 1.0),
        (256, 300_000, 100.0),
        (256, 75_000, 5.0),
    ] {
        let mut load = EntryLoad::start(validator_count, entry_byte_count);
        load.cluster.network.uplink_bits_per_second = 1e6 * megabits;
        let case = format!("validator_count={validator_count} entry_byte_count={entry_byte_count} megabits={megabits}");
        check_stable_proposer(&mut load, 20, &case);
    }
}

#[test]
fn no_validator_uploads_a_block_to_every_other() {
    const ENTRY_BYTE_COUNT: usize = 50_000;
    for validator_count in [16, 80, 256] {
        let statistics = EntryLoad::start(validator_count, ENTRY_BYTE_COUNT).run_entries(10, TIMEOUT);
        let copy_count = statistics.max_sent_byte_count / statistics.entry_count / ENTRY_BYTE_COUNT;
        assert!(copy_count <= 2 * validator_count.isqrt(), "validator_count={validator_count}: {statistics:?}");
    }
}

#[test]
fn proposer_keeps_its_role_while_all_but_a_quorum_crash() {
    let mut load = EntryLoad::start(80, 25_000);
    load.run_entries(3, TIMEOUT);
    let quorum = load.cluster.genesis.committee.get_quorum();
    load.cluster.crash_nodes(quorum..80);
    let statistics = load.run_entries(10, TIMEOUT);
    assert_eq!((statistics.entry_count, statistics.proposer_change_count), (10, 0));
}

#[test]
fn timeouts_return_to_their_base_after_an_overload() {
    let mut load = EntryLoad::start(12, 1000);
    let sync_latency = std::mem::replace(&mut load.cluster.sync_latency, Duration::from_secs(5));
    load.run_entries(10, TIMEOUT);
    let list_extensions =
        |load: &EntryLoad| Vec::from_iter((0..12).map(|index| load.cluster.get_engine(index).get_timeout_extension()));
    assert!(list_extensions(&load).iter().any(|extension| !extension.is_zero()));
    load.cluster.sync_latency = sync_latency;
    load.run_entries(usize::MAX, Duration::from_secs(200));
    assert_eq!(list_extensions(&load), [Duration::ZERO; 12]);
}

#[test]
fn refused_proposals_extend_no_timeout_of_a_bare_quorum() {
    for validator_count in [12, 28] {
        let cluster = &mut EntryLoad::start(validator_count, 0).cluster;
        let quorum = cluster.genesis.committee.get_quorum();
        cluster.crash_nodes(quorum..validator_count);
        for id in 0..6 {
            let tip = cluster.get_engine(0).get_tip().clone();
            let forgery = TestCommand { id, is_forged: true, ..TestCommand::default() }.to_submission();
            let proposer_index = cluster.find_node(tip.proposers.first);
            cluster.call_engine(proposer_index, |engine, now| engine.propose_commands(vec![forgery], now));
            let has_committed = |cluster: &Cluster, index| cluster.get_engine(index).get_tip().height > tip.height;
            cluster.wait_until("a later round", |it| (0..quorum).all(|index| has_committed(it, index))).unwrap();
            assert_ne!(cluster.get_engine(0).get_tip().proposers.since_height, tip.proposers.since_height);
        }
        let extensions = Vec::from_iter((0..quorum).map(|index| cluster.get_engine(index).get_timeout_extension()));
        assert_eq!(extensions, vec![Duration::ZERO; quorum], "validator_count={validator_count}");
    }
}

#[test]
fn entries_stay_fast_if_every_quorum_needs_polls_across_cut_links() {
    for validator_count in [12, 28] {
        let mut load = EntryLoad::start(validator_count, 100);
        // Each validator reaches about half of the others, and so no quorum.
        let is_cut = |sender: usize, receiver: usize| {
            sender.abs_diff(receiver).min(validator_count - sender.abs_diff(receiver)) > validator_count / 4
        };
        load.cluster.network.cut_links_where(validator_count, is_cut);
        let [_, steady] = [(); 2].map(|()| load.run_entries(30, Duration::from_secs(600)));
        assert!(steady.duration < 30 * Duration::from_secs(5), "validator_count={validator_count}: {steady:?}");
    }
}
