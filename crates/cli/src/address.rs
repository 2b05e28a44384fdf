//! Parsers for the network addresses in flags.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use anyhow::{Context, ensure};

/// Parses an address to bind: `IP:PORT` or `localhost:PORT`.
pub fn parse_listen_address(text: &str) -> anyhow::Result<SocketAddr> {
    let address = match text.strip_prefix("localhost:") {
        Some(port) => port.parse().ok().map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port))),
        None => text.parse().ok(),
    };
    address.context("expected IP:PORT, such as 127.0.0.1:8080 for this machine only or 0.0.0.0:8080 for any")
}

/// Checks that `--http` can be bound, before the command starts nodes or stores the address.
pub fn check_http_address(address: SocketAddr) -> anyhow::Result<()> {
    TcpListener::bind(address).map(drop).with_context(|| format!("cannot listen on --http {address}"))
}

/// Checks that `text` is a relay's URL, before it is stored in a genesis or in a node's settings.
pub fn parse_relay_url(text: &str) -> anyhow::Result<String> {
    ensure!(shapeshift_network::is_relay_url(text), "expected a relay URL of the form http://HOST:PORT");
    shapeshift_network::validate_address(text)?;
    Ok(text.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listen_address_accepts_localhost_and_requires_a_port() {
        assert_eq!(parse_listen_address("localhost:8080").unwrap().to_string(), "127.0.0.1:8080");
        assert_eq!(parse_listen_address("[::]:7000").unwrap().to_string(), "[::]:7000");
        for text in ["8080", "localhost", "localhost:65536", "127.0.0.1", "http://127.0.0.1:8080"] {
            assert!(parse_listen_address(text).unwrap_err().to_string().contains("IP:PORT"), "{text}");
        }
    }

    #[test]
    fn relay_url_requires_the_http_scheme() {
        assert!(parse_relay_url("http://relay.example:3340").is_ok());
        for text in ["relay.example:3340", "https://relay.example", "http://", "emulated://127.0.0.1:1"] {
            assert!(parse_relay_url(text).is_err(), "{text}");
        }
    }
}
