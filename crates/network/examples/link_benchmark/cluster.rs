//! Nodes with one thread each, and the measurement helpers.

use std::{
    net::SocketAddr,
    sync::LazyLock,
    time::{Duration, Instant},
};

use anyhow::Context;
use shapeshift_network::{CongestionControl, LinkConditions, Network, NetworkConfig, Priority};
use tokio::sync::{mpsc, oneshot};

static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Controller {
    SharedUplink,
    Bbr,
    Cubic,
}

#[derive(clap::Args)]
pub struct LinkOptions {
    #[arg(long, global = true, value_enum, default_value = "shared-uplink")]
    controller: Controller,
    /// Mbit/s.
    #[arg(long, global = true, default_value_t = 100)]
    pub uplink: u64,
    /// Mbit/s.
    #[arg(long, global = true, default_value_t = 100)]
    pub downlink: u64,
    /// Round-trip time in milliseconds.
    #[arg(long, global = true, default_value_t = 80)]
    pub rtt: u64,
    /// Places the nodes in three regions, with this round-trip time in milliseconds within a region.
    #[arg(long, global = true)]
    region_rtt: Option<u64>,
    /// Milliseconds.
    #[arg(long, global = true, default_value_t = 100)]
    buffer: u64,
    /// Milliseconds.
    #[arg(long, global = true, default_value_t = 0)]
    jitter: u64,
    /// Milliseconds.
    #[arg(long, global = true, default_value_t = 0)]
    coalescing: u64,
    /// Percent.
    #[arg(long, global = true, default_value_t = 0.0)]
    loss: f64,
    /// Limits the downlink of the last node to this many Mbit/s.
    #[arg(long, global = true)]
    pub slow_downlink: Option<u64>,
    /// Uses plain loopback UDP without the emulator.
    #[arg(long, global = true)]
    plain: bool,
}

impl LinkOptions {
    pub fn build_config(&self, node_index: u8) -> NetworkConfig {
        let mut config = NetworkConfig::new([node_index; 32], [0; 32], 1);
        config.emulated_link = (!self.plain).then(|| self.build_conditions(node_index.into()));
        config.congestion_control = match self.controller {
            Controller::SharedUplink => CongestionControl::SharedUplink,
            Controller::Bbr => CongestionControl::Bbr,
            Controller::Cubic => CongestionControl::Cubic,
        };
        config
    }

    pub fn build_conditions(&self, node_index: usize) -> LinkConditions {
        let get_rtt = |is_local: bool| Duration::from_millis(self.region_rtt.filter(|_| is_local).unwrap_or(self.rtt));
        LinkConditions {
            uplink_bits_per_second: Some(self.uplink * 1_000_000),
            downlink_bits_per_second: Some(self.downlink * 1_000_000),
            buffer_duration: Duration::from_millis(self.buffer),
            region: (node_index % 3) as u8,
            round_trip_times: (0..3).map(|row| (0..3).map(|column| get_rtt(row == column)).collect()).collect(),
            jitter: Duration::from_millis(self.jitter),
            loss_probability: self.loss / 100.0,
            coalescing_delay: Duration::from_millis(self.coalescing),
            ..LinkConditions::default()
        }
    }
}

/// A received message. Times are milliseconds on the clock of `get_time`.
pub struct Delivery {
    pub priority: Priority,
    pub byte_count: usize,
    pub send_time: f64,
    pub receive_time: f64,
}

pub struct Node {
    pub network: Network,
    stop_sender: oneshot::Sender<()>,
    thread: std::thread::JoinHandle<anyhow::Result<()>>,
}

impl Node {
    async fn start(config: NetworkConfig, deliveries: mpsc::UnboundedSender<Delivery>) -> anyhow::Result<Self> {
        let (network_sender, network_receiver) = oneshot::channel();
        let (stop_sender, mut stop_receiver) = oneshot::channel();
        let serve = async move {
            let (network, mut incoming) = Network::bind(config).await?;
            let _ = network_sender.send(network);
            loop {
                let message = tokio::select! {
                    Some(message) = incoming.recv() => message,
                    _ = &mut stop_receiver => return Ok(()),
                };
                let send_time = f64::from_le_bytes(message.bytes[..8].try_into()?);
                let (priority, byte_count) = (message.priority, message.bytes.len());
                deliveries.send(Delivery { priority, byte_count, send_time, receive_time: get_time() })?;
            }
        };
        let thread =
            std::thread::spawn(|| tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(serve));
        Ok(Self { network: network_receiver.await.context("a node failed to start")?, stop_sender, thread })
    }
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub deliveries: mpsc::UnboundedReceiver<Delivery>,
    delivery_sender: mpsc::UnboundedSender<Delivery>,
}

impl Cluster {
    /// Starts `node_count` nodes, and connects the given pairs of node indices.
    pub async fn start(links: &LinkOptions, node_count: usize, pairs: &[(usize, usize)]) -> anyhow::Result<Self> {
        let (delivery_sender, deliveries) = mpsc::unbounded_channel();
        let mut cluster = Self { nodes: Vec::new(), deliveries, delivery_sender };
        for _ in 0..node_count {
            cluster.add_node(links, None).await?;
        }
        if let Some(rate) = links.slow_downlink {
            let conditions = LinkConditions {
                downlink_bits_per_second: Some(rate * 1_000_000),
                ..links.build_conditions(node_count - 1)
            };
            cluster.nodes[node_count - 1].network.set_link_conditions(conditions)?;
        }
        for &(sender, receiver) in pairs {
            let network = &cluster.nodes[receiver].network;
            cluster.nodes[sender].network.set_peer_addresses(network.get_local_id(), network.get_local_addresses());
            cluster.send_message(sender, receiver, Priority::Control, 8);
        }
        for _ in pairs {
            cluster.receive_message(Priority::Control).await?;
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
        Ok(cluster)
    }

    pub async fn add_node(&mut self, links: &LinkOptions, listen: Option<SocketAddr>) -> anyhow::Result<()> {
        let mut config = links.build_config(self.nodes.len().try_into()?);
        config.listen = listen.unwrap_or(config.listen);
        self.nodes.push(Node::start(config, self.delivery_sender.clone()).await?);
        Ok(())
    }

    /// Stops the last node without closing its connections, and returns its socket address.
    pub fn crash_last_node(&mut self) -> anyhow::Result<SocketAddr> {
        let Node { network, stop_sender, thread } = self.nodes.pop().context("the cluster is empty")?;
        drop(stop_sender);
        thread.join().ok().context("a node panicked")??;
        Ok(network.get_local_addresses()[0].trim_start_matches("emulated://").parse()?)
    }

    pub fn send_message(&self, sender: usize, receiver: usize, priority: Priority, byte_count: usize) {
        let mut payload = vec![0; byte_count];
        payload[..8].copy_from_slice(&get_time().to_le_bytes());
        self.nodes[sender].network.send(self.nodes[receiver].network.get_local_id(), priority, payload.into());
    }

    /// Returns the next delivery of `priority`, and discards others.
    pub async fn receive_message(&mut self, priority: Priority) -> anyhow::Result<Delivery> {
        loop {
            let delivery = tokio::time::timeout(Duration::from_secs(60), self.deliveries.recv()).await?;
            if let Some(delivery) = delivery.filter(|delivery| delivery.priority == priority) {
                return Ok(delivery);
            }
        }
    }

    /// Describes the packet loss and the uplink estimates of the first `sender_count` nodes.
    pub fn describe_senders(&self, sender_count: usize) -> String {
        let traffic: Vec<_> = self.nodes[..sender_count].iter().map(|node| node.network.get_traffic()).collect();
        let lost_bytes: u64 = traffic.iter().map(|traffic| traffic.lost_packet_count * 1480).sum();
        let sent_bytes: u64 = traffic.iter().map(|traffic| traffic.wire_sent_bytes).sum();
        let estimates = traffic.iter().filter_map(|traffic| Some(traffic.uplink_bits_per_second? as f64 / 1e6));
        format!(
            "loss {:.1}%; uplink estimate Mbit/s {}",
            100.0 * lost_bytes as f64 / sent_bytes as f64,
            summarize_values(estimates.collect())
        )
    }
}

/// Returns the milliseconds since the first call.
pub fn get_time() -> f64 {
    START_TIME.elapsed().as_secs_f64() * 1e3
}

/// Returns the CPU time of all threads of this process, on Linux.
pub fn read_cpu_seconds() -> anyhow::Result<f64> {
    let text = std::fs::read_to_string("/proc/self/stat")?;
    // The user and the system time, in ticks of 10 ms.
    let fields = text.rsplit_once(')').context("/proc/self/stat has no command name")?.1.split_whitespace();
    Ok(fields.skip(11).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()? / 100.0)
}

pub fn summarize_values(mut values: Vec<f64>) -> String {
    values.sort_by(f64::total_cmp);
    let Some(max) = values.last() else { return "none".into() };
    let mean = values.iter().sum::<f64>() / values.len() as f64;
    format!(
        "mean {mean:.2} p50 {:.2} p99 {:.2} max {max:.2}",
        values[values.len() / 2],
        values[values.len() * 99 / 100]
    )
}
