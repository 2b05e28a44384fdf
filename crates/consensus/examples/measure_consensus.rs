//! Measures commit latency, leader traffic, failover and restart time on emulated 80 to 120 ms links.
//!
//! Usage: `measure_consensus [SYNC_MILLISECONDS]`. Without an argument time is virtual and disks are instantaneous.
//! With one, each member runs on its own thread against the real clock, and each sync takes that long.

// The example uses only part of the test harness.
#[allow(dead_code)]
#[path = "../tests/cluster/harness.rs"]
mod harness;

use std::time::Duration;

use harness::Cluster;
use shapeshift_storage::DiskConditions;

const LOAD_DURATION: Duration = Duration::from_secs(10);

fn format_samples(mut samples: Vec<Duration>) -> String {
    samples.sort();
    format!("{} / {}", samples[samples.len() / 2].as_millis(), samples[samples.len() - 1].as_millis())
}

async fn measure_group(voter_count: usize, sync_latency: Option<Duration>) {
    let mut cluster = Cluster::new(voter_count, voter_count, 0);
    cluster.command_byte_count = 4096;
    cluster.uses_threads = sync_latency.is_some();
    let conditions = DiskConditions { sync_latency: sync_latency.unwrap_or_default(), ..DiskConditions::default() };
    cluster.disk_emulator.set_conditions(conditions);
    let mut cluster = cluster.start_cluster().await;
    let sample_count = if cluster.uses_threads { 5 } else { 50 };

    let leader = cluster.find_leader().expect("a command has just been committed");
    cluster.lock_world().sent_byte_counts.fill(0);
    let initial_term_count = cluster.lock_world().checker.leaders.len();
    cluster.run_load(LOAD_DURATION).await;
    let leader_rate = cluster.lock_world().sent_byte_counts[leader] as f64 * 8e-6 / LOAD_DURATION.as_secs_f64();
    let extra_election_count = cluster.lock_world().checker.leaders.len() - initial_term_count;

    let mut samples: [Vec<Duration>; 4] = Default::default();
    for _ in 0..sample_count {
        let [leader_latency, follower_latency] = cluster.measure_commit().await;
        cluster.run_load(Duration::from_millis(500)).await;
        let (_, failover_duration) = cluster.measure_failover().await;
        cluster.crash_nodes(0..voter_count);
        cluster.start_nodes(0..voter_count);
        let restart_duration = cluster.wait_until(|cluster| cluster.find_leader().is_some()).await;
        cluster.wait_for_commit(0..voter_count).await;
        let durations = [leader_latency, follower_latency, failover_duration, restart_duration];
        samples.iter_mut().zip(durations).for_each(|(column, duration)| column.push(duration));
    }
    let columns = samples.map(format_samples).join(" | ");
    println!("| {voter_count} | {columns} | {leader_rate:.2} | {extra_election_count} |");
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let sync_latency =
        std::env::args().nth(1).map(|argument| argument.parse().map(Duration::from_millis)).transpose()?;
    println!("Times are median / maximum in ms. The load is ten 4 KB commands a second.");
    println!("| Voters | Commit | Commit on all | Failover | Restart of all | Leader Mbit/s | Elections under load |");
    for voter_count in [3, 20, 64] {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(sync_latency.is_none()).build()?;
        runtime.block_on(measure_group(voter_count, sync_latency));
    }
    Ok(())
}
