//! Uneven nodes that all send to each other, on emulated links or with one process per machine.

use std::{
    collections::HashMap,
    net::SocketAddr,
    time::{Duration, SystemTime},
};

use anyhow::Context;
use bytes::{Buf, BufMut};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use shapeshift_network::{LinkConditions, Network, PeerId, Priority};
use tokio::time;

use crate::{
    cluster::{LinkOptions, read_cpu_seconds, summarize_values},
    scenarios::WIRE_BYTES_PER_PAYLOAD_BYTE,
};

/// Milliseconds, as in the `commons` benchmark.
const ROUND_TRIP_TIMES: [[u64; 4]; 4] =
    [[20, 80, 120, 180], [80, 20, 100, 160], [120, 100, 20, 140], [180, 160, 140, 20]];
const REGIONS: [u8; 10] = [0, 1, 2, 0, 1, 0, 3, 2, 0, 1];
const WARM_UP_SECONDS: f64 = 5.0;
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct MeshOptions {
    #[arg(long, default_value_t = 8)]
    nodes: u8,
    /// The uplinks in Mbit/s, assigned to the nodes in turn.
    #[arg(long, value_delimiter = ',', default_value = "20,50,100,200")]
    rates: Vec<f64>,
    /// The ratio of each downlink to its uplink. A peer's share of the traffic is proportional to its rate.
    #[arg(long, default_value_t = 1.0)]
    downlink_ratio: f64,
    /// The offered load as a fraction of each uplink.
    #[arg(long, default_value_t = 0.5)]
    load: f64,
    /// The limit of a node's offered load, in Mbit/s.
    #[arg(long, default_value_t = 60.0)]
    max_rate: f64,
    /// The smallest and the largest tensor, in kilobytes.
    #[arg(long, num_args = 2, default_values_t = [16.0, 300.0])]
    sizes: Vec<f64>,
    /// The measured duration, which follows 5 s of warm-up.
    #[arg(long, default_value_t = 15.0)]
    seconds: f64,
    /// Milliseconds that are added to every emulated round trip after the warm-up.
    #[arg(long, default_value_t = 0)]
    rtt_increase: u64,
    /// Runs only this node, without the emulator. Start all nodes at the same time.
    #[arg(long, requires = "addresses")]
    node_index: Option<u8>,
    /// Each node's HOST:PORT.
    #[arg(long, value_delimiter = ',', requires = "node_index")]
    addresses: Vec<String>,
}

impl MeshOptions {
    fn get_rate(&self, node_index: u8) -> f64 {
        self.rates[usize::from(node_index) % self.rates.len()]
    }

    fn build_conditions(&self, links: &LinkOptions, node_index: u8, rtt_increase: u64) -> LinkConditions {
        let convert_row = |row: [u64; 4]| row.map(|time| Duration::from_millis(time + rtt_increase)).into();
        LinkConditions {
            uplink_bits_per_second: Some((self.get_rate(node_index) * 1e6) as u64),
            downlink_bits_per_second: Some((self.get_rate(node_index) * self.downlink_ratio * 1e6) as u64),
            region: REGIONS[usize::from(node_index) % REGIONS.len()],
            round_trip_times: ROUND_TRIP_TIMES.map(convert_row).into(),
            ..links.build_conditions(0)
        }
    }
}

fn get_unix_seconds() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

fn get_peer_id(node_index: u8) -> PeerId {
    *iroh::SecretKey::from_bytes(&[node_index; 32]).public().as_bytes()
}

/// The message starts with `ideal_time`, at which a lossless first-in first-out uplink would have sent it.
fn send_message(network: &Network, peer: PeerId, priority: Priority, byte_count: usize, ideal_time: f64) {
    let mut payload = vec![0; byte_count];
    (&mut payload[..]).put_f64(ideal_time);
    network.send(peer, priority, payload.into());
}

/// Sends messages with log-uniform sizes and Poisson arrivals.
async fn send_tensors(network: &Network, options: &MeshOptions, node_index: u8, peers: &[(PeerId, f64)]) {
    let mut random = SmallRng::seed_from_u64(node_index.into());
    let rate = options.get_rate(node_index);
    let get_seconds = |byte_count: f64, rate: f64| byte_count * WIRE_BYTES_PER_PAYLOAD_BYTE * 8e-6 / rate;
    let (min_bytes, size_ratio) = (1e3 * options.sizes[0], options.sizes[1] / options.sizes[0]);
    let mean_bytes = if size_ratio == 1.0 { min_bytes } else { min_bytes * (size_ratio - 1.0) / size_ratio.ln() };
    let mean_interval = get_seconds(mean_bytes, options.max_rate.min(options.load * rate));
    let (mut send_time, mut ideal_time) = (time::Instant::now() + Duration::from_secs(1), 0.0_f64);
    while let Ok((peer, _)) = peers.choose_weighted(&mut random, |(_, rate)| *rate) {
        send_time += Duration::from_secs_f64(-mean_interval * (1.0 - random.random::<f64>()).ln());
        time::sleep_until(send_time).await;
        let byte_count = min_bytes * size_ratio.powf(random.random());
        ideal_time = ideal_time.max(get_unix_seconds()) + get_seconds(byte_count, rate);
        send_message(network, *peer, Priority::Tensor, byte_count as usize, ideal_time);
    }
}

async fn send_heartbeats(network: &Network, peers: &[(PeerId, f64)]) {
    for (peer, _) in peers.iter().cycle() {
        send_message(network, *peer, Priority::Control, 100, get_unix_seconds());
        time::sleep(HEARTBEAT_INTERVAL / peers.len() as u32).await;
    }
}

/// One node's measurements after the warm-up.
#[derive(Default)]
struct NodeReport {
    /// Milliseconds beyond the ideal time and the sender's fastest heartbeat, which cancels the clock offset.
    excess_delays: Vec<(Priority, f64)>,
    /// Including the warm-up.
    total_received_bytes: u64,
    received_bytes: usize,
}

#[tokio::main(flavor = "current_thread")]
async fn run_node(
    links: &LinkOptions,
    options: &MeshOptions,
    node_index: u8,
    addresses: &[tokio::sync::SetOnce<String>],
) -> anyhow::Result<NodeReport> {
    let mut config = links.build_config(node_index);
    config.emulated_link = options.node_index.is_none().then(|| options.build_conditions(links, node_index, 0));
    let own_address = addresses.get(usize::from(node_index)).context("--node-index exceeds --addresses")?;
    if let Some((_, port)) = own_address.get().and_then(|address| address.rsplit_once(':')) {
        config.listen = SocketAddr::from(([0; 4], port.parse()?));
        config.advertise.extend(own_address.get().cloned());
    }
    let (network, mut incoming) = Network::bind(config).await?;
    let _ = own_address.set(network.get_local_addresses().remove(0));
    let mut peers = Vec::new();
    for (index, address) in (0..).zip(addresses).filter(|(index, _)| *index != node_index) {
        network.set_peer_addresses(get_peer_id(index), vec![address.wait().await.clone()]);
        peers.push((get_peer_id(index), options.get_rate(index)));
    }
    let measure_traffic = async {
        time::sleep(Duration::from_secs_f64(WARM_UP_SECONDS - 0.5)).await;
        if options.rtt_increase > 0 {
            network.set_link_conditions(options.build_conditions(links, node_index, options.rtt_increase))?;
        }
        time::sleep(Duration::from_secs_f64(0.5)).await;
        let start = network.get_traffic();
        time::sleep(Duration::from_secs_f64(options.seconds)).await;
        anyhow::Ok((start, network.get_traffic()))
    };
    let (mut report, mut delays, mut min_delays) = (NodeReport::default(), Vec::new(), HashMap::new());
    let start_time = get_unix_seconds() + WARM_UP_SECONDS;
    let receive_messages = async {
        while let Some(message) = incoming.recv().await {
            let (now, ideal_time) = (get_unix_seconds(), (&message.bytes[..]).get_f64());
            if now > start_time {
                report.received_bytes += message.bytes.len();
                delays.push((message.peer, message.priority, now - ideal_time));
                if message.priority == Priority::Control {
                    let min_delay = min_delays.entry(message.peer).or_insert(f64::INFINITY);
                    *min_delay = min_delay.min(now - ideal_time);
                }
            }
        }
    };
    let exchange_messages = async {
        let send_tensors = send_tensors(&network, options, node_index, &peers);
        tokio::join!(send_tensors, send_heartbeats(&network, &peers), receive_messages)
    };
    let (start, end) = tokio::select! {
        traffic = measure_traffic => traffic?,
        _ = exchange_messages => anyhow::bail!("the network has stopped"),
    };
    let wire_bytes = (end.wire_sent_bytes - start.wire_sent_bytes) as f64;
    println!(
        "node {node_index}: uplink {} Mbit/s, estimate {:.1}, sent {:.1}, loss {:.1}%, {} connections",
        options.get_rate(node_index),
        end.uplink_bits_per_second.map_or(f64::NAN, |rate| rate as f64 / 1e6),
        wire_bytes * 8e-6 / options.seconds,
        (end.lost_packet_count - start.lost_packet_count) as f64 * 1480e2 / wire_bytes,
        end.connection_count
    );
    let subtract_minimum = |(peer, priority, delay)| Some((priority, 1e3 * (delay - min_delays.get(&peer)?)));
    report.excess_delays = delays.into_iter().filter_map(subtract_minimum).collect();
    report.total_received_bytes = end.received_bytes.iter().sum();
    Ok(report)
}

pub fn run_mesh(links: &LinkOptions, options: &MeshOptions) -> anyhow::Result<()> {
    let (node_indices, addresses): (_, Vec<_>) = match options.node_index {
        Some(index) => (index..index + 1, options.addresses.iter().cloned().map(Into::into).collect()),
        None => (0..options.nodes, (0..options.nodes).map(|_| Default::default()).collect()),
    };
    let reports: Vec<_> = std::thread::scope(|scope| {
        let addresses = &addresses;
        let threads: Vec<_> =
            node_indices.map(|index| scope.spawn(move || run_node(links, options, index, addresses))).collect();
        threads.into_iter().map(|thread| thread.join().ok().context("a node panicked")?).collect::<Result<_, _>>()
    })?;
    let received_bytes: usize = reports.iter().map(|report| report.received_bytes).sum();
    let total_bytes: u64 = reports.iter().map(|report| report.total_received_bytes).sum();
    let goodput = received_bytes as f64 * 8e-6 / options.seconds;
    println!("goodput {goodput:.1} Mbit/s; {:.2} CPU s/GB", read_cpu_seconds()? * 1e9 / total_bytes as f64);
    for priority in [Priority::Tensor, Priority::Control] {
        let delays = reports.iter().flat_map(|report| &report.excess_delays).filter(|delay| delay.0 == priority);
        println!("excess ms, {priority:?}: {}", summarize_values(delays.map(|delay| delay.1).collect()));
    }
    Ok(())
}
