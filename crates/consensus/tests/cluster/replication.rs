//! Commits, elections, compaction and membership changes.

use std::sync::mpsc;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use shapeshift_consensus::{Consensus, ConsensusConfig, ConsensusError, Event, Generation, Role};
use shapeshift_storage::{DiskConditions, MemoryFileSystem, OsFileSystem};

use crate::harness::{Checker, Cluster, HashChain, Observation, get_peer_id};

#[tokio::test(start_paused = true)]
async fn commit_in_one_round_trip() {
    let mut cluster = Cluster::new(5, 5, 0).start_cluster().await;
    for _ in 0..20 {
        let [leader_latency, follower_latency] = cluster.measure_commit().await;
        assert!(leader_latency <= Duration::from_millis(125), "{leader_latency:?}");
        assert!(follower_latency <= Duration::from_millis(190), "{follower_latency:?}");
    }
    cluster.run_load(Duration::from_secs(30)).await;
    assert_eq!(cluster.lock_world().checker.leaders.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn report_no_lost_voter_while_first_voters_bootstrap() {
    for seed in 0..8 {
        let mut cluster = Cluster::new(3, 3, seed);
        for node in 0..3 {
            cluster.start_nodes([node]);
            for _ in 0..1010 {
                tokio::time::sleep(Duration::from_millis(1)).await;
                let statuses = [0, 1, 2].map(|node| cluster.get_status(node));
                let reports_loss =
                    statuses.iter().any(|status| status.leader.is_none() && !status.lost_voters.is_empty());
                assert!(!reports_loss, "seed={seed}: {statuses:?}");
            }
        }
        cluster.wait_for_commit(0..3).await;
    }
}

#[tokio::test(start_paused = true)]
async fn commit_every_proposal_at_long_round_trips() {
    let mut cluster = Cluster::new(3, 3, 0).start_cluster().await;
    for extra_delay in [250, 400].map(Duration::from_millis) {
        cluster.lock_world().extra_delay = extra_delay;
        for _ in 0..20 {
            let [leader_latency, _] = cluster.measure_commit().await;
            assert!(leader_latency <= Duration::from_secs(2), "{leader_latency:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn commands_commit_at_round_trips_of_1300_milliseconds() {
    let mut cluster = Cluster::new(3, 3, 0).start_cluster().await;
    cluster.lock_world().extra_delay = Duration::from_millis(600);
    cluster.run_load(Duration::from_secs(30)).await;
    let index = cluster.get_last_index();
    cluster.run_load(Duration::from_secs(30)).await;
    assert!(cluster.get_last_index() > index);
}

#[tokio::test(start_paused = true)]
async fn elect_keep_and_replace_leaders_and_voters_at_long_round_trips() {
    for (seed, extra_milliseconds) in (0..24).zip([600, 950, 1200].into_iter().cycle()) {
        let voter_count = [3, 5][seed as usize % 2];
        let mut cluster = Cluster::new(voter_count + 1, voter_count, seed);
        cluster.lock_world().extra_delay = Duration::from_millis(extra_milliseconds);
        cluster = cluster.start_cluster().await;
        let leader_count = cluster.lock_world().checker.leaders.len();
        tokio::time::sleep(Duration::from_secs(60)).await;
        cluster.wait_for_commit(0..voter_count).await;
        assert_eq!(cluster.lock_world().checker.leaders.len(), leader_count, "seed={seed}");

        let (crashed_node, duration) = cluster.measure_failover().await;
        println!("seed={seed} extra_milliseconds={extra_milliseconds}: failover in {duration:?}");
        let voters = (0..=voter_count).filter(|node| *node != crashed_node);
        cluster.set_voters(voters.clone());
        cluster.wait_for_commit(voters).await;
    }
}

/// Cuts genuine messages at every offset, with and without a huge length prefix at the cut.
#[tokio::test(start_paused = true)]
async fn survive_truncated_messages() {
    let mut cluster = Cluster::new(3, 3, 0);
    cluster.lock_world().recorded_messages = Some(Vec::new());
    cluster = cluster.start_cluster().await;
    cluster.run_load(Duration::from_secs(1)).await;
    let messages = cluster.lock_world().recorded_messages.take().unwrap();
    assert!(messages.len() > 20);
    for ((sender, recipient), bytes) in messages {
        for length in 0..bytes.len() {
            let huge_length = [&bytes[..length], &[0xff; 8], &[0x7f]].concat();
            for message in [bytes.slice(..length), huge_length.into()] {
                cluster.get_handle(recipient).unwrap().handle_message(get_peer_id(sender), message);
            }
            tokio::task::yield_now().await;
        }
    }
    cluster.wait_for_commit(0..3).await;
}

#[tokio::test(start_paused = true)]
async fn replace_killed_leader_among_64_voters() {
    let mut cluster = Cluster::new(64, 64, 0).start_cluster().await;
    for _ in 0..3 {
        cluster.measure_commit().await;
        let (_, duration) = cluster.measure_failover().await;
        assert!(duration <= Duration::from_millis(2500), "{duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn keep_leader_when_follower_returns_from_partition() {
    let mut cluster = Cluster::new(3, 3, 0).start_cluster().await;
    let follower = (cluster.find_leader().unwrap() + 1) % 3;
    cluster.lock_world().partitions[follower] = 1;
    cluster.run_load(Duration::from_secs(20)).await;
    assert_eq!(cluster.get_status(follower).leader, None);
    cluster.lock_world().partitions[follower] = 0;
    cluster.wait_for_commit(0..3).await;
    assert_eq!(cluster.lock_world().checker.leaders.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn withdraw_leader_without_quorum() {
    let mut cluster = Cluster::new(3, 3, 0).start_cluster().await;
    let leader = cluster.find_leader().unwrap();
    cluster.lock_world().partitions[leader] = 1;
    cluster.wait_until(|cluster| cluster.get_status(leader).leader.is_none()).await;
    cluster.lock_world().partitions[leader] = 0;
    cluster.wait_for_commit(0..3).await;
}

#[tokio::test(start_paused = true)]
async fn replace_leader_that_sends_but_does_not_receive() {
    let mut cluster = Cluster::new(3, 3, 0).start_cluster().await;
    let leader = cluster.find_leader().unwrap();
    cluster.lock_world().unreachable_node = Some(leader);
    cluster.wait_until(|cluster| cluster.find_leader().is_some_and(|node| node != leader)).await;
    cluster.wait_for_commit((0..3).filter(|node| *node != leader)).await;
    cluster.lock_world().unreachable_node = None;
    cluster.wait_for_commit(0..3).await;
}

#[tokio::test(start_paused = true)]
async fn transfer_leadership_to_the_named_voter() {
    let mut cluster = Cluster::new(5, 5, 0).start_cluster().await;
    for _ in 0..5 {
        let leader = cluster.find_leader().unwrap();
        let successor = (leader + 3) % 5;
        cluster.propose_commands();
        cluster.get_handle(leader).unwrap().transfer_leadership(get_peer_id(successor));
        cluster.wait_until(|cluster| cluster.find_leader() == Some(successor)).await;
        cluster.wait_for_commit(0..5).await;
    }
}

#[tokio::test(start_paused = true)]
async fn commit_after_a_transfer_to_a_crashed_voter() {
    let mut cluster = Cluster::new(3, 3, 0).start_cluster().await;
    let leader = cluster.find_leader().unwrap();
    let successor = (leader + 1) % 3;
    cluster.crash_nodes([successor]);
    cluster.get_handle(leader).unwrap().transfer_leadership(get_peer_id(successor));
    cluster.run_load(Duration::from_secs(1)).await;
    cluster.wait_for_commit((0..3).filter(|node| *node != successor)).await;
}

#[tokio::test(start_paused = true)]
async fn keep_disk_and_task_count_flat() {
    let mut cluster = Cluster::new(3, 3, 0).start_cluster().await;
    cluster.command_byte_count = 4096;
    let count_tasks = || tokio::runtime::Handle::current().metrics().num_alive_tasks();
    let initial_task_count = count_tasks();
    for round_index in 0..12 {
        cluster.crash_nodes([round_index % 3]);
        cluster.start_nodes(0..3);
        cluster.run_load(Duration::from_secs(10)).await;
        assert!(cluster.disks.iter().all(|disk| disk.get_byte_count() < 48 * 4096));
    }
    assert!(cluster.get_last_index() > 800);
    assert!(count_tasks() <= initial_task_count + 6, "{} tasks, initially {initial_task_count}", count_tasks());
}

#[tokio::test(start_paused = true)]
async fn add_voter_through_multi_chunk_snapshot() {
    let mut cluster = Cluster::new(4, 3, 0);
    cluster.padding_byte_count = 1 << 20;
    let mut cluster = cluster.start_cluster().await;
    cluster.run_load(Duration::from_secs(10)).await;
    assert_eq!(cluster.get_status(3).role, Role::Learner);
    cluster.set_voters(0..4);
    cluster.wait_for_commit(0..4).await;
}

#[tokio::test(start_paused = true)]
async fn remove_dead_voters() {
    let mut cluster = Cluster::new(5, 5, 0).start_cluster().await;
    cluster.crash_nodes([0, 1]);
    cluster.set_voters(2..5);
    cluster.wait_until(|cluster| (2..5).all(|node| cluster.get_status(node).voters.len() == 3)).await;
    cluster.crash_nodes([2]);
    cluster.wait_for_commit(3..5).await;
}

#[tokio::test(start_paused = true)]
async fn replace_every_voter_including_leader() {
    let mut cluster = Cluster::new(6, 3, 0).start_cluster().await;
    cluster.set_voters(3..6);
    let duration = cluster.wait_until(|cluster| cluster.find_leader().is_some_and(|leader| leader >= 3)).await;
    assert!(duration < Duration::from_secs(3), "{duration:?}");
    cluster
        .wait_until(|cluster| (3..6).all(|node| cluster.get_status(node).voters == (3..6).map(get_peer_id).collect()))
        .await;
    cluster.crash_nodes(0..3);
    cluster.wait_for_commit(3..6).await;
}

#[tokio::test(start_paused = true)]
async fn keep_voters_while_desired_majority_is_unreachable() {
    let mut cluster = Cluster::new(5, 3, 0).start_cluster().await;
    cluster.crash_nodes([3, 4]);
    cluster.set_voters([0, 3, 4]);
    cluster.run_load(Duration::from_secs(10)).await;
    cluster.wait_for_commit(0..3).await;
    assert_eq!(cluster.get_status(0).voters, (0..3).map(get_peer_id).collect());
}

#[tokio::test(start_paused = true)]
async fn ignore_undecodable_messages() {
    let mut cluster = Cluster::new(3, 3, 0).start_cluster().await;
    for byte_count in 0..2000 {
        let bytes: Bytes = (0..byte_count % 100).map(|_| cluster.lock_world().rng.random::<u8>()).collect();
        cluster.get_handle(byte_count % 3).unwrap().handle_message(get_peer_id(2), bytes);
    }
    cluster.wait_for_commit(0..3).await;
    assert_eq!(cluster.lock_world().checker.leaders.len(), 1);
}

/// Uses real threads and a real clock.
#[tokio::test]
async fn elect_leader_when_sync_outlasts_election_timeout() {
    let mut cluster = Cluster::new(3, 3, 0);
    cluster.uses_threads = true;
    cluster.configs.iter_mut().for_each(|config| config.election_timeout = Duration::from_millis(450));
    cluster
        .disk_emulator
        .set_conditions(DiskConditions { sync_latency: Duration::from_millis(500), ..Default::default() });
    assert!(cluster.start_cluster().await.get_last_index() > 0);
}

/// Uses a real thread, clock and directory.
#[test]
fn replay_commands_from_real_directory() {
    let directory = tempfile::tempdir().unwrap();
    let start_member = || {
        let mut config = ConsensusConfig::new(get_peer_id(0), Generation::from_genesis([get_peer_id(0)]));
        config.election_timeout = Duration::from_millis(300);
        let (sender, receiver) = mpsc::channel();
        let file_system = OsFileSystem::open(directory.path()).unwrap();
        let on_event = move |event| sender.send(event).unwrap_or(());
        let consensus = Consensus::start(config, file_system, HashChain::default(), on_event).unwrap();
        (consensus, move || receiver.recv_timeout(Duration::from_secs(60)).unwrap())
    };
    let (consensus, receive_event) = start_member();
    assert_eq!(receive_event(), Event::Leader { peer: Some(get_peer_id(0)), term: 1 });
    consensus.propose("command".into());
    let expected_event = Event::Committed { previous_index: 0, index: 2, bytes: "command".into() };
    assert_eq!(receive_event(), expected_event);
    drop(consensus);

    let (consensus, receive_event) = start_member();
    assert_eq!(receive_event(), Event::WitnessesRequired);
    consensus.confirm_witness_quorum();
    assert_eq!(receive_event(), expected_event);
    assert_eq!(receive_event(), Event::Leader { peer: Some(get_peer_id(0)), term: 2 + (1 << 16) });
}

#[tokio::test(start_paused = true)]
async fn elect_only_voters_that_are_candidates() {
    let mut cluster = Cluster::new(3, 3, 0).start_cluster().await;
    for _ in 0..3 {
        let candidate = (cluster.find_leader().unwrap() + 2) % 3;
        (0..3).for_each(|node| cluster.get_handle(node).unwrap().set_candidacy(node == candidate));
        cluster.wait_until(|cluster| cluster.find_leader() == Some(candidate)).await;
        cluster.wait_for_commit(0..3).await;
    }
    assert_eq!(cluster.lock_world().checker.leaders.len(), 4);
}

#[tokio::test(start_paused = true)]
async fn replace_a_leader_whose_candidacy_is_not_renewed() {
    const TIMEOUT: Duration = Duration::from_secs(5);
    let mut cluster = Cluster::new(3, 3, 0).start_cluster().await;
    let leader = cluster.find_leader().unwrap();
    cluster.get_handle(leader).unwrap().renew_candidacy(TIMEOUT);
    assert!(cluster.wait_until(|cluster| cluster.find_leader().is_some_and(|node| node != leader)).await >= TIMEOUT);
    cluster.wait_for_commit(0..3).await;

    cluster.get_handle(leader).unwrap().renew_candidacy(100 * TIMEOUT);
    (0..3).for_each(|node| cluster.get_handle(node).unwrap().set_candidacy(node == leader));
    cluster.wait_until(|cluster| cluster.find_leader() == Some(leader)).await;
}

#[test]
fn reject_empty_voter_set() {
    let config = ConsensusConfig::new(get_peer_id(0), Generation::from_genesis([]));
    let result = Consensus::start(config, MemoryFileSystem::new(), HashChain::default(), drop);
    assert!(matches!(result, Err(ConsensusError::InvalidConfig(_))));
}

#[test]
fn detect_violations_in_checker() {
    let create_commit = |index, bytes: &'static str| Event::Committed { previous_index: 0, index, bytes: bytes.into() };
    let create_leader = |node| Event::Leader { peer: Some(get_peer_id(node)), term: 1 };
    let wrong_snapshot = Event::Restored { index: 2, snapshot: vec![0; 8].into() };
    for conflicting_event in
        [create_commit(2, "other"), create_commit(3, "skips index 2"), create_leader(1), wrong_snapshot]
    {
        let mut checker = Checker::default();
        for event in [create_commit(2, "first"), create_commit(2, "first"), create_leader(0), conflicting_event] {
            checker.check_event(&mut Observation::default(), &event);
        }
        assert_eq!(checker.violations.len(), 1);
    }
}
