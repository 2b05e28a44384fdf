//! Replacements of voters, and what a departing voter can learn about them.

use std::collections::BTreeSet;
use std::time::Duration;

use shapeshift_consensus::{PeerId, SettledVoters};

use crate::harness::{Cluster, get_peer_id};

fn list_peers(nodes: impl IntoIterator<Item = usize>) -> BTreeSet<PeerId> {
    nodes.into_iter().map(get_peer_id).collect()
}

async fn survey_voters(cluster: &mut Cluster, node: usize) -> Option<SettledVoters> {
    for _ in 0..10 {
        cluster.lock_world().handles[node].as_ref().unwrap().survey_voters(list_peers(0..3));
        cluster.run_load(Duration::from_millis(200)).await;
    }
    cluster.lock_world().checker.settled_voters.clone()
}

#[tokio::test(start_paused = true)]
async fn keep_replaced_voter_until_successor_has_caught_up() {
    let mut cluster = Cluster::new(4, 3, 0).start_cluster().await;
    let leader = cluster.find_leader().unwrap();
    let (follower, replaced) = ((leader + 1) % 3, (leader + 2) % 3);
    cluster.crash_nodes([3]);
    cluster.set_voters([leader, follower, 3]);
    cluster.run_load(Duration::from_secs(5)).await;
    assert_eq!(cluster.get_status(leader).voters, list_peers(0..3));
    cluster.crash_nodes([follower]);
    cluster.wait_for_commit([leader, replaced]).await;
    cluster.start_nodes([3]);
    cluster.wait_until(|cluster| cluster.get_status(leader).voters == list_peers([leader, follower, 3])).await;
}

#[tokio::test(start_paused = true)]
async fn ignore_desired_voters_of_earlier_term() {
    let mut cluster = Cluster::new(4, 4, 0).start_cluster().await;
    let leader = cluster.find_leader().unwrap();
    let term = cluster.get_status(leader).term;
    let followers = [1, 2, 3].map(|offset| (leader + offset) % 4);
    for node in followers {
        cluster.lock_world().handles[node].as_ref().unwrap().set_voters(list_peers(followers), term);
    }
    cluster.measure_failover().await;
    cluster.run_load(Duration::from_secs(5)).await;
    assert_eq!(cluster.get_status(followers[0]).voters, list_peers(0..4));
}

#[tokio::test(start_paused = true)]
async fn tell_removed_voter_of_settled_membership() {
    let mut cluster = Cluster::new(4, 4, 0).start_cluster().await;
    let expected = SettledVoters { voters: list_peers(0..4), responders: list_peers(1..4) };
    cluster.crash_nodes([0]);
    assert_eq!(survey_voters(&mut cluster, 3).await, Some(expected));

    cluster.set_voters(0..3);
    cluster.wait_until(|cluster| (1..3).all(|node| cluster.get_status(node).voters.len() == 3)).await;
    let expected = SettledVoters { voters: list_peers(0..3), responders: list_peers(1..3) };
    assert_eq!(survey_voters(&mut cluster, 3).await, Some(expected));
    cluster.crash_nodes([1]);
    assert_eq!(survey_voters(&mut cluster, 3).await, None);
}

#[tokio::test(start_paused = true)]
async fn ignore_obsolete_membership_of_former_voter_and_old_disk() {
    let mut cluster = Cluster::new(5, 3, 0).start_cluster().await;
    let old_disk = cluster.disks[1].duplicate_disk();
    for (replaced, voters) in [(0, 1..4), (1, 2..5)] {
        cluster.crash_nodes([replaced]);
        cluster.set_voters(voters.clone());
        cluster.wait_until(|cluster| cluster.get_status(2).voters == list_peers(voters.clone())).await;
        cluster.wait_for_commit(voters).await;
    }
    // After this restart, no peer remembers the writes that the old disk lacks.
    cluster.crash_nodes(2..5);
    cluster.start_nodes(2..5);
    cluster.wait_for_commit(2..5).await;
    cluster.start_nodes([0]);
    cluster.replace_disk(1, old_disk);
    let expected = SettledVoters { voters: list_peers(2..5), responders: list_peers(2..5) };
    assert_eq!(survey_voters(&mut cluster, 3).await, Some(expected));
    cluster.crash_nodes([2, 4]);
    assert_eq!(survey_voters(&mut cluster, 3).await, None);
}
