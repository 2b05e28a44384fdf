//! A relay or an echoing peer, for `tests/python/test_home_networks.py`.

use std::{
    net::SocketAddr,
    time::{Duration, Instant},
};

use bytes::Bytes;
use clap::Parser;
use shapeshift_network::{Network, NetworkConfig, Priority, Relay, RelayConfig};

const PAYLOAD_BYTES: usize = 17_000;
/// Later echoes are not printed, because they may have been sent before a fault.
const MAX_ECHO_MILLISECONDS: u64 = 1000;

#[derive(Parser)]
enum Command {
    /// Runs a relay.
    Relay { listen: SocketAddr },
    /// Prints its public key, then returns every message to its sender.
    Serve { relay_url: String },
    /// Sends a message every 100 ms, and prints `direct` or `relayed` for every echo.
    Ping { relay_url: String, public_key: String },
}

fn build_payload(send_time: u64) -> Bytes {
    send_time.to_le_bytes().repeat(PAYLOAD_BYTES / 8).into()
}

fn build_config(key: u8, relay_url: &str) -> NetworkConfig {
    let listen = ([0, 0, 0, 0], 0).into();
    NetworkConfig { listen, relay: Some(relay_url.into()), ..NetworkConfig::new([key; 32], [0; 32], 1) }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Relay { listen } => {
            let relay = Relay::bind(RelayConfig { listen, client_limit_bits_per_second: None }).await?;
            println!("{}", relay.get_url());
            std::future::pending().await
        }
        Command::Serve { relay_url } => {
            let (network, mut incoming) = Network::bind(build_config(1, &relay_url)).await?;
            println!("{}", hex::encode(network.get_local_id()));
            while let Some(message) = incoming.recv().await {
                network.send(message.peer, message.priority, message.bytes);
            }
            Ok(())
        }
        Command::Ping { relay_url, public_key } => {
            let (network, mut incoming) = Network::bind(build_config(2, &relay_url)).await?;
            let peer = hex::FromHex::from_hex(public_key)?;
            network.set_peer_addresses(peer, vec![relay_url]);
            let start_time = Instant::now();
            let get_milliseconds = || start_time.elapsed().as_millis() as u64;
            let mut interval = tokio::time::interval(Duration::from_millis(100));
            loop {
                tokio::select! {
                    _ = interval.tick() => network.send(peer, Priority::Tensor, build_payload(get_milliseconds())),
                    Some(message) = incoming.recv() => {
                        let send_time = u64::from_le_bytes(message.bytes[..8].try_into()?);
                        anyhow::ensure!(message.bytes == build_payload(send_time), "the echo differs from the message");
                        let is_relayed = network.get_link_statistics().iter().any(|(_, link)| link.is_relayed);
                        if get_milliseconds() - send_time < MAX_ECHO_MILLISECONDS {
                            println!("{}", if is_relayed { "relayed" } else { "direct" });
                        }
                    }
                }
            }
        }
    }
}
