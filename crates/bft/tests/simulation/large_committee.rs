//! The number of messages in a large committee.

use std::time::Duration;

use crate::harness::cluster::{Cluster, create_committee};
use crate::harness::entries::EntryLoad;
use crate::harness::signers::Scheme;

const VALIDATOR_COUNT: usize = 32;

/// Returns validators that neither poll each other nor repeat their first broadcast of a vote.
fn start_validators() -> Cluster {
    let mut cluster = Cluster::start_validators(4, VALIDATOR_COUNT / 4);
    for index in 0..VALIDATOR_COUNT {
        cluster.call_engine(index, |engine, _| {
            let config = engine.get_config_mut();
            (config.retry_interval, config.vote_broadcast_interval) =
                (Duration::from_secs(3600), Duration::from_secs(3600));
        });
    }
    cluster.advance_time(cluster.config.retry_interval);
    cluster.commit_command(0);
    cluster
}

#[test]
fn block_takes_five_messages_a_validator() {
    let mut cluster = start_validators();
    cluster.sent_message_count = 0;
    cluster.commit_command(0);
    assert_eq!(cluster.sent_message_count, 5 * (VALIDATOR_COUNT - 1));
}

#[test]
fn validators_commit_without_a_proposer_that_stops_relaying_votes() {
    // The proposer has sent its proposal after no one-way delay, and the quorum of prevotes after two.
    for delay_count in [1, 3] {
        let mut cluster = start_validators();
        let id = cluster.submit_command(0, None);
        cluster.advance_time(delay_count * cluster.network.one_way_delay);
        cluster.crash_nodes([0]);
        cluster.wait_for_command("the commit", id).and(cluster.check_safety()).unwrap();
        assert_eq!(cluster.nodes[1].disk.segments.last().unwrap().certificate.subject.round, 0);
    }
}

#[test]
fn simultaneous_start_with_failed_rounds_takes_a_few_messages_for_each_pair() {
    let committee = create_committee(Scheme::Hash, 0..VALIDATOR_COUNT, VALIDATOR_COUNT / 4);
    let mut cluster = Cluster::new(0, Scheme::Hash, VALIDATOR_COUNT, committee);
    let absent_indices = [0, 1, 2].map(|round| cluster.find_node(cluster.genesis.get_proposer(round)));
    cluster.start_nodes((0..VALIDATOR_COUNT).filter(|index| !absent_indices.contains(index)));
    cluster.advance_time(Duration::from_secs(10));
    let messages_per_pair = cluster.sent_message_count / VALIDATOR_COUNT.pow(2);
    // The votes of four rounds take eight.
    assert!(messages_per_pair <= 12, "messages_per_pair={messages_per_pair}");
}

#[test]
fn validator_with_links_to_a_minority_catches_up_through_relays() {
    let mut cluster = Cluster::start_validators(4, VALIDATOR_COUNT / 4);
    let last_index = VALIDATOR_COUNT - 1;
    cluster.crash_nodes([last_index]);
    let is_cut = |sender: usize, receiver: usize| sender.max(receiver) == last_index && sender.min(receiver) >= 8;
    cluster.network.cut_links_where(VALIDATOR_COUNT, is_cut);
    cluster.start_nodes([last_index]);
    cluster.wait_until("catch-up", |cluster| cluster.get_engine(last_index).is_voting()).unwrap();
}

#[test]
fn proposer_uploads_each_certificate_once_to_each_relay() {
    let mut load = EntryLoad::start(256, 0);
    load.run_entries(2, Duration::from_secs(60));
    let statistics = load.run_entries(8, Duration::from_secs(60));
    let (committee, certificate) = load.cluster.get_engine(0).get_tip().last_commit.as_ref().unwrap();
    let certificate_byte_count = postcard::experimental::serialized_size(certificate).unwrap();
    let relay_byte_count = statistics.max_sent_byte_count / statistics.entry_count / committee.get_relay_count();
    // The two quorums, the headers and the lists of recipients.
    assert!(relay_byte_count < 3 * certificate_byte_count, "{relay_byte_count} bytes, {statistics:?}");
}

#[test]
fn relay_forwards_a_proposal_before_it_votes() {
    let mut cluster = start_validators();
    cluster.sync_latency = Duration::from_millis(200);
    cluster.nodes.iter_mut().for_each(|node| node.disk.records.clear());
    cluster.submit_command(0, None);
    cluster.advance_time(cluster.sync_latency + 3 * cluster.network.one_way_delay);
    assert!(cluster.nodes.iter().all(|node| !node.disk.records.is_empty()));
}
