//! Counts the control plane's messages and bytes in a run with paying clients, in simulated time.

use std::time::{Duration, Instant};

use clap::Parser;
use shapeshift_simulator::scripted::{ClientLoad, MessageCounts, TrafficTable};

const WARM_UP_DURATION: Duration = Duration::from_secs(8);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 32)]
    stage_count: usize,
    #[arg(long, default_value_t = 20)]
    replica_count: usize,
    #[arg(long, default_value_t = 100)]
    client_count: usize,
    #[arg(long, default_value_t = 16)]
    seconds: u64,
}

/// Prints the mean rates of the nodes `indices`.
fn print_rates(title: &str, table: &TrafficTable, indices: &[usize], seconds: u64) {
    let mut totals = std::collections::BTreeMap::<_, MessageCounts>::new();
    for (kind, counts) in indices.iter().filter_map(|index| table.get(index)).flatten() {
        for total_kind in [*kind, "all"] {
            let total = totals.entry(total_kind).or_default();
            total.message_count += counts.message_count;
            total.byte_count += counts.byte_count;
        }
    }
    let compute_rate = |count: usize| count as f64 / (indices.len() as u64 * seconds) as f64;
    let describe = |(kind, total): (&str, MessageCounts)| {
        format!("{kind} {:.2} ({:.0})", compute_rate(total.byte_count) * 8e-6, compute_rate(total.message_count))
    };
    println!("{title}: {}", Vec::from_iter(totals.into_iter().map(describe)).join(", "));
}

fn describe_durations(sorted: &[Duration]) -> String {
    let mean = sorted.iter().sum::<Duration>() / sorted.len().max(1) as u32;
    format!("{} samples, mean {mean:.2?}, maximum {:.2?}", sorted.len(), sorted.last().copied().unwrap_or_default())
}

fn main() {
    let Arguments { stage_count, replica_count, client_count, seconds } = Arguments::parse();
    let mut load = ClientLoad::start(stage_count, replica_count, client_count);
    load.measure_traffic(WARM_UP_DURATION);
    let (term_count, start_time) = (load.cluster.term_count, Instant::now());
    let statistics = load.measure_traffic(Duration::from_secs(seconds));
    let (cluster, coordinator) = (&load.cluster, load.cluster.leader.expect("the run has a coordinator"));
    println!(
        "{seconds} s ({:.0?} of real time): {} entries, {} steps, {} changes of the coordinator",
        start_time.elapsed(),
        statistics.entry_count,
        statistics.step_count,
        cluster.term_count - term_count
    );
    println!("answers: {}", describe_durations(&statistics.answer_durations));
    println!("saves: {}", describe_durations(&statistics.save_delays));
    println!("Mbit/s (messages a second)");
    let validators = Vec::from_iter(cluster.list_validators().into_iter().filter(|index| *index != coordinator));
    let others = Vec::from_iter((0..cluster.nodes.len()).filter(|it| *it != coordinator && !validators.contains(it)));
    for (role, indices) in [("coordinator", &[coordinator][..]), ("validator", &validators), ("other node", &others)] {
        print_rates(&format!("{role} sends"), &statistics.sent, indices, seconds);
        print_rates(&format!("{role} receives"), &statistics.received, indices, seconds);
    }
    let count_bytes = |index: &usize| statistics.sent[index].values().map(|it| it.byte_count).sum::<usize>();
    for (role, indices) in [("busiest validator", validators), ("busiest other node", others)] {
        let busiest = Vec::from_iter(indices.into_iter().max_by_key(count_bytes));
        print_rates(&format!("{role} sends"), &statistics.sent, &busiest, seconds);
    }
}
