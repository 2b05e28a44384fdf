//! The traffic patterns.

use std::time::Duration;

use anyhow::Context;
use shapeshift_network::Priority;
use tokio::time;

use crate::cluster::{Cluster, LinkOptions, get_time, read_cpu_seconds, summarize_values};

const MESSAGE_BYTES: usize = 17_000;
const STAGE_MESSAGE_BYTES: usize = 30_000;
/// A full emulated packet takes 1,480 bytes on the link and carries about 1,415 bytes of a stream.
pub const WIRE_BYTES_PER_PAYLOAD_BYTE: f64 = 1480.0 / 1415.0;

#[derive(clap::Args)]
pub struct ChainOptions {
    /// Messages of 17 KB in each burst.
    #[arg(long, default_value_t = 50)]
    messages: usize,
    /// The peers that receive a burst's messages in turn.
    #[arg(long, default_value_t = 1)]
    fanout: usize,
    /// The peers that receive 30 KB after each burst.
    #[arg(long, default_value_t = 3)]
    stage_peers: usize,
    #[arg(long, default_value_t = 12)]
    nodes: usize,
    /// Passes around the ring of nodes. The first is reported separately.
    #[arg(long, default_value_t = 6)]
    steps: usize,
}

pub async fn run_chain(links: &LinkOptions, options: &ChainOptions) -> anyhow::Result<()> {
    let (node_count, peer_count) = (options.nodes, options.fanout + options.stage_peers);
    anyhow::ensure!(peer_count < node_count, "--fanout plus --stage-peers must be less than --nodes");
    let get_peer = |sender: usize, index: usize| (sender + 1 + index) % node_count;
    let mut pairs: Vec<_> = (0..node_count)
        .flat_map(|sender| (0..peer_count).map(move |index| (sender, get_peer(sender, index))))
        .collect();
    // With --slow-downlink, an extra node downloads state from node 0 throughout.
    pairs.extend(links.slow_downlink.map(|_| (0, node_count)));
    let mut cluster = Cluster::start(links, node_count + usize::from(links.slow_downlink.is_some()), &pairs).await?;
    if links.slow_downlink.is_some() {
        (0..200).for_each(|_| cluster.send_message(0, node_count, Priority::Bulk, 256 << 10));
    }
    let start_cpu_seconds = read_cpu_seconds()?;
    let rate = links.uplink.min(links.downlink * options.fanout as u64) as f64;
    let get_ideal_time = |message_count: usize| {
        links.rtt as f64 / 2.0 + (message_count * MESSAGE_BYTES * 8) as f64 * WIRE_BYTES_PER_PAYLOAD_BYTE / rate / 1e3
    };
    let (mut first_excess, mut last_excess) = (Vec::new(), Vec::new());
    for sender in (0..node_count).cycle().take(node_count * options.steps) {
        for index in 0..options.messages {
            cluster.send_message(sender, get_peer(sender, index % options.fanout), Priority::Tensor, MESSAGE_BYTES);
        }
        for index in options.fanout..peer_count {
            cluster.send_message(sender, get_peer(sender, index), Priority::Tensor, STAGE_MESSAGE_BYTES);
        }
        let mut deliveries = Vec::new();
        while deliveries.len() < options.messages {
            let delivery = cluster.receive_message(Priority::Tensor).await?;
            deliveries.extend((delivery.byte_count == MESSAGE_BYTES).then_some(delivery));
        }
        let start_time = deliveries.iter().map(|delivery| delivery.send_time).fold(f64::INFINITY, f64::min);
        first_excess.push(deliveries[0].receive_time - start_time - get_ideal_time(1));
        last_excess.push(deliveries[options.messages - 1].receive_time - start_time - get_ideal_time(options.messages));
    }
    println!("ideal hop {:.1} ms; {}", get_ideal_time(options.messages), cluster.describe_senders(node_count));
    let byte_count =
        node_count * options.steps * (options.messages * MESSAGE_BYTES + options.stage_peers * STAGE_MESSAGE_BYTES);
    println!("{:.2} CPU s/GB", (read_cpu_seconds()? - start_cpu_seconds) * 1e9 / byte_count as f64);
    println!("excess ms, first message: {}", summarize_values(first_excess.split_off(node_count)));
    println!("excess ms, last message:  {}", summarize_values(last_excess.split_off(node_count)));
    println!("excess ms, first step:    {}", summarize_values(last_excess));
    Ok(())
}

#[derive(clap::Args)]
pub struct SaturateOptions {
    #[arg(long, default_value_t = 1)]
    senders: usize,
    #[arg(long, default_value_t = 1)]
    receivers: usize,
    /// The duration, of which the first two seconds are reported separately.
    #[arg(long, default_value_t = 10)]
    seconds: u64,
    /// The bytes that each sender keeps queued, over all its receivers.
    #[arg(long, default_value_t = 8_000_000)]
    backlog: u64,
}

pub async fn run_saturate(links: &LinkOptions, options: &SaturateOptions) -> anyhow::Result<()> {
    let receivers = options.senders..options.senders + options.receivers;
    let pairs: Vec<_> =
        (0..options.senders).flat_map(|sender| receivers.clone().map(move |receiver| (sender, receiver))).collect();
    let mut cluster = Cluster::start(links, receivers.end, &pairs).await?;
    let (start_time, start_cpu_seconds) = (get_time(), read_cpu_seconds()?);
    let mut interval = time::interval(Duration::from_millis(20));
    for tick in 0..options.seconds * 50 {
        interval.tick().await;
        for sender in 0..options.senders {
            let links = cluster.nodes[sender].network.get_link_statistics();
            let count_missing_messages = |receiver: usize| {
                let id = cluster.nodes[receiver].network.get_local_id();
                let queued_bytes =
                    links.iter().find(|(peer, _)| *peer == id).map_or(0, |(_, link)| link.queued_tensor_bytes);
                (options.backlog / options.receivers as u64).saturating_sub(queued_bytes) / MESSAGE_BYTES as u64
            };
            let mut messages: Vec<_> = receivers
                .clone()
                .flat_map(|receiver| (0..count_missing_messages(receiver)).map(move |index| (index, receiver)))
                .collect();
            messages.sort();
            messages
                .into_iter()
                .for_each(|(_, receiver)| cluster.send_message(sender, receiver, Priority::Tensor, MESSAGE_BYTES));
            if tick % 10 == 0 {
                receivers.clone().for_each(|receiver| cluster.send_message(sender, receiver, Priority::Control, 100));
            }
        }
    }
    let (warm_time, end_time, cpu_seconds) = (start_time + 2000.0, get_time(), read_cpu_seconds()? - start_cpu_seconds);
    let (mut total_bytes, mut warm_bytes, mut cold_delays, mut warm_delays) = (0.0, 0.0, Vec::new(), Vec::new());
    while let Ok(delivery) = cluster.deliveries.try_recv() {
        total_bytes += delivery.byte_count as f64;
        warm_bytes += if delivery.receive_time > warm_time { delivery.byte_count as f64 } else { 0.0 };
        if delivery.priority == Priority::Control {
            let delays = if delivery.send_time > warm_time { &mut warm_delays } else { &mut cold_delays };
            delays.push(delivery.receive_time - delivery.send_time);
        }
    }
    println!(
        "goodput {:.1} Mbit/s; {:.2} CPU s/GB; {}",
        warm_bytes * 8.0 / (end_time - warm_time) / 1e3,
        cpu_seconds * 1e9 / total_bytes,
        cluster.describe_senders(options.senders)
    );
    println!("heartbeat ms: {}; first 2 s: {}", summarize_values(warm_delays), summarize_values(cold_delays));
    Ok(())
}

pub async fn run_latency(links: &LinkOptions) -> anyhow::Result<()> {
    let mut cluster = Cluster::start(links, 2, &[(0, 1)]).await?;
    let mut excess = Vec::new();
    for _ in 0..200 {
        cluster.send_message(0, 1, Priority::Control, 8);
        let delivery = cluster.receive_message(Priority::Control).await?;
        excess.push(delivery.receive_time - delivery.send_time - links.rtt as f64 / 2.0);
    }
    println!("excess ms: {}", summarize_values(excess));
    Ok(())
}

pub async fn run_restart(links: &LinkOptions) -> anyhow::Result<()> {
    let mut cluster = Cluster::start(links, 2, &[(0, 1)]).await?;
    let (sender, id) = (cluster.nodes[0].network.clone(), cluster.nodes[1].network.get_local_id());
    let heartbeat_sender = sender.clone();
    tokio::spawn(async move {
        loop {
            heartbeat_sender.send(id, Priority::Control, get_time().to_le_bytes().to_vec().into());
            time::sleep(Duration::from_millis(200)).await;
        }
    });
    for has_same_address in [true, false] {
        let mut delays = Vec::new();
        for downtime in [0, 300, 1000, 2500, 4000, 7000] {
            let address = cluster.crash_last_node()?;
            time::sleep(Duration::from_millis(downtime)).await;
            while cluster.deliveries.try_recv().is_ok() {}
            cluster.add_node(links, has_same_address.then_some(address)).await?;
            let start_time = get_time();
            sender.set_peer_addresses(id, cluster.nodes[1].network.get_local_addresses());
            delays.push(cluster.receive_message(Priority::Control).await?.receive_time - start_time);
            time::sleep(Duration::from_secs(1)).await;
        }
        println!("has_same_address {has_same_address}: ms {delays:.0?}");
    }
    Ok(())
}

pub async fn run_idle(links: &LinkOptions) -> anyhow::Result<()> {
    const CLUSTER_SIZE: usize = 31;
    const SECONDS: u64 = 15;
    let pairs: Vec<_> =
        (0..CLUSTER_SIZE).flat_map(|sender| (0..sender).map(move |receiver| (sender, receiver))).collect();
    let _cluster = Cluster::start(links, CLUSTER_SIZE, &pairs).await?;
    let start_cpu_seconds = read_cpu_seconds()?;
    time::sleep(Duration::from_secs(SECONDS)).await;
    let core_fraction = (read_cpu_seconds()? - start_cpu_seconds) / SECONDS as f64;
    let status = std::fs::read_to_string("/proc/self/status")?;
    let kilobytes = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.split_whitespace().next());
    println!(
        "per node with 30 connections: {:.1} ms to connect, {:.3}% of a core, {:.1} MB",
        1e3 * start_cpu_seconds / CLUSTER_SIZE as f64,
        100.0 * core_fraction / CLUSTER_SIZE as f64,
        kilobytes.context("RssAnon is missing")?.parse::<f64>()? / 1e3 / CLUSTER_SIZE as f64
    );
    Ok(())
}
