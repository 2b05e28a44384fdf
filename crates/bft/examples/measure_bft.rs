//! Measures commit latency, traffic, CPU and failover under 10 commands of 4 KiB per second.
//!
//! Engines and signatures are real, and each call's real duration delays its outputs. Time is virtual. Each node has a
//! 100 Mbit/s uplink, round trips take 80 ms plus jitter, and a sync takes 5 ms.
//!
//! Usage: `measure_bft [ROUND_TRIP_JITTER_MS [SYNC_MS]]`.

// The example uses only part of the test harness.
#[allow(dead_code)]
#[path = "../tests/simulation/harness/mod.rs"]
mod harness;

use std::time::Duration;

use harness::cluster::{Cluster, create_committee};
use harness::signers::Scheme;
use rand::Rng;
use shapeshift_bft::{Message, Segment};

const COMMAND_COUNT: usize = 150;

fn format_samples(mut samples: Vec<Duration>) -> String {
    samples.sort();
    format!("{} / {}", samples[samples.len() / 2].as_millis(), samples[samples.len() - 1].as_millis())
}

/// Submits commands on the proposer at `intervals`. Returns the latencies on the proposer and on the last validator.
fn measure_latencies(cluster: &mut Cluster, intervals: Vec<Duration>) -> [String; 2] {
    let mut pending: [Vec<(u64, Duration)>; 2] = Default::default();
    let mut samples: [Vec<Duration>; 2] = Default::default();
    let mut intervals = intervals.into_iter();
    while intervals.len() > 0 || !pending[1].is_empty() {
        let mut deadline = cluster.now + Duration::from_millis(1);
        if let Some(interval) = intervals.next() {
            let id = cluster.submit_command(0, None);
            pending.iter_mut().for_each(|commands| commands.push((id, cluster.now)));
            deadline = cluster.now + interval;
        }
        while cluster.process_event(deadline) {
            for (column, node_count) in [1, cluster.nodes.len()].into_iter().enumerate() {
                let applied = pending[column]
                    .extract_if(.., |(id, _)| (0..node_count).all(|index| cluster.is_applied(index, *id)));
                let get_end_time =
                    || (0..node_count).map(|index| cluster.get_completion_time(index)).fold(cluster.now, Duration::max);
                samples[column].extend(applied.map(|(_, submitted_at)| get_end_time() - submitted_at));
            }
        }
    }
    samples.map(format_samples)
}

/// Returns the Mbit/s sent and the percentage of a core, for the proposer and for the mean of the other validators.
fn format_costs(cluster: &Cluster, duration: Duration) -> String {
    let costs = [&cluster.nodes[..1], &cluster.nodes[1..]].map(|nodes| {
        let seconds = duration.as_secs_f64() * nodes.len() as f64;
        let rate = nodes.iter().map(|node| node.sent_byte_count).sum::<usize>() as f64 * 8e-6 / seconds;
        let cpu_percent = nodes.iter().map(|node| node.cpu_time.as_secs_f64()).sum::<f64>() * 100.0 / seconds;
        format!("{rate:.2} Mbit/s, {cpu_percent:.1}%")
    });
    costs.join(" | ")
}

/// Returns a new follower's CPU time per block, when it receives the chain with one certificate per `block_count`.
fn measure_follower(cluster: &mut Cluster, block_count: usize) -> Duration {
    let (index, sender) = (cluster.nodes.len(), cluster.nodes[0].id);
    cluster.add_node(index);
    cluster.start_nodes([index]);
    for segment in Segment::merge_segments(cluster.nodes[0].disk.segments.clone(), block_count) {
        cluster.call_engine(index, |engine, now| engine.handle_message(sender, Message::Segment(segment), now));
    }
    let height = cluster.get_engine(index).get_tip().height;
    assert_eq!(height, cluster.get_engine(0).get_tip().height);
    cluster.crash_nodes([index]);
    cluster.nodes[index].cpu_time / height as u32
}

fn measure_failover(cluster: &mut Cluster, validator_count: usize) -> Duration {
    let proposer = cluster.find_node(cluster.get_engine(0).get_proposer());
    let crashed_at = cluster.now;
    cluster.crash_nodes([proposer]);
    cluster.commit_command((proposer + 1) % validator_count);
    let duration = cluster.now - crashed_at;
    cluster.start_nodes([proposer]);
    cluster.commit_command(proposer);
    duration
}

fn main() -> anyhow::Result<()> {
    let parse_argument = |index, default| {
        std::env::args().nth(index).map_or(Ok(default), |text| text.parse()).map(Duration::from_millis)
    };
    for (validator_count, mode) in [(16, "broadcast"), (16, "aggregate"), (80, "broadcast"), (80, "aggregate")] {
        let committee = create_committee(Scheme::Ed25519, 0..validator_count, validator_count / 4);
        let mut cluster = Cluster::new(0, Scheme::Ed25519, validator_count, committee);
        cluster.config.max_broadcast_validator_count = if mode == "broadcast" { validator_count } else { 0 };
        cluster.network.jitter = parse_argument(1, 0)? / 2;
        cluster.sync_latency = parse_argument(2, 5)?;
        cluster.command_padding = vec![0; 4096];
        cluster.start_nodes(0..validator_count);
        cluster.commit_command(0);
        cluster.measures_cpu = true;
        cluster.nodes.iter_mut().for_each(|node| node.sent_byte_count = 0);

        let started_at = cluster.now;
        let intervals = (0..COMMAND_COUNT).map(|_| Duration::from_millis(cluster.rng.random_range(50..150))).collect();
        let loaded = measure_latencies(&mut cluster, intervals);
        let costs = format_costs(&cluster, cluster.now - started_at);
        let block_rate = (cluster.checker.blocks.len() - 1) as f64 / (cluster.now - started_at).as_secs_f64();
        let follower_times = [1, 4, 16].map(|block_count| measure_follower(&mut cluster, block_count).as_micros());
        // Discards the followers' remaining events before their indices become invalid.
        cluster.advance_time(Duration::from_secs(1));
        cluster.nodes.truncate(validator_count);
        let idle = measure_latencies(&mut cluster, vec![Duration::from_secs(1); 9]);
        let failover = format_samples((0..5).map(|_| measure_failover(&mut cluster, validator_count)).collect());
        println!("{validator_count} validators, {mode}: {block_rate:.1} blocks/s; proposer | others: {costs}");
        println!("  median / maximum ms on [proposer, all]: idle {idle:?}, loaded {loaded:?}; failover {failover}");
        println!("  follower microseconds per block at 1, 4 and 16 blocks per certificate: {follower_times:?}");
    }
    Ok(())
}
