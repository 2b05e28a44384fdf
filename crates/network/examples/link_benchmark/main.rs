//! Benchmarks of the transport on emulated links. `journal/details/network.md` has commands and results.

mod cluster;
mod mesh;
mod scenarios;

use clap::{Parser, Subcommand};

#[derive(Parser)]
#[command(about = "Benchmarks of the transport on emulated links")]
struct Arguments {
    #[command(flatten)]
    links: cluster::LinkOptions,
    #[command(subcommand)]
    scenario: Scenario,
}

#[derive(Subcommand)]
enum Scenario {
    /// Sequential hops of a training step: a burst after an idle period, then messages to stage peers.
    Chain(scenarios::ChainOptions),
    /// Continuous tensors from each sender to each receiver, with heartbeats on the same connections.
    Saturate(scenarios::SaturateOptions),
    /// Tensors of 16 to 300 KB and heartbeats between all nodes, on uneven links in four regions.
    Mesh(mesh::MeshOptions),
    /// The one-way delay of single small messages, which shows the emulator's timing error.
    Latency,
    /// The time from a peer's restart until it receives a message.
    Restart,
    /// CPU time and memory of idle connections.
    Idle,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let Arguments { links, scenario } = Arguments::parse();
    match scenario {
        Scenario::Chain(options) => scenarios::run_chain(&links, &options).await,
        Scenario::Saturate(options) => scenarios::run_saturate(&links, &options).await,
        Scenario::Mesh(options) => mesh::run_mesh(&links, &options),
        Scenario::Latency => scenarios::run_latency(&links).await,
        Scenario::Restart => scenarios::run_restart(&links).await,
        Scenario::Idle => scenarios::run_idle(&links).await,
    }
}
