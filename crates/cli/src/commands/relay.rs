//! `shapeshift relay`: forwards encrypted traffic between nodes that cannot reach each other directly.

use std::net::SocketAddr;

use shapeshift_network::{Relay, RelayConfig};
use shapeshift_testbed::units::BitRate;

use crate::address::parse_listen_address;
use crate::progress::{print_line, write_with_timeout};
use crate::runtime::{StopSignals, block_on, raise_process_limits};

#[derive(clap::Args)]
pub struct Arguments {
    /// The address to bind, for TCP and UDP, such as 0.0.0.0:3340, or [::]:3340 for IPv4 and IPv6.
    #[arg(long, value_name = "ADDR", value_parser = parse_listen_address)]
    listen: SocketAddr,
    /// The rate at which each node may send through the relay, such as 20mbit. [default: unlimited]
    #[arg(long, value_name = "RATE")]
    max_client_rate: Option<BitRate>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    raise_process_limits();
    crate::logging::log_to_writer(std::io::stderr())?;
    let client_limit_bits_per_second = arguments.max_client_rate.map(|rate| rate.0);
    block_on(async {
        let mut signals = StopSignals::register()?;
        let relay = Relay::bind(RelayConfig { listen: arguments.listen, client_limit_bits_per_second }).await?;
        let mut message = format!("Relay listening on {}", relay.get_url());
        if arguments.listen.ip().is_unspecified() {
            message += "\nPass that URL to `init --relay`, with this machine's public address as the host.";
        }
        write_with_timeout(move || print_line(&message)).await;
        signals.wait_for_signal().await;
        relay.shut_down().await;
        Ok(())
    })
}
