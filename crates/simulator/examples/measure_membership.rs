//! Measures what formation, surges, churn and a mass failure cost the nodes of a large run, in lockstep.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Debug, Write};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use clap::Parser;
use rand::seq::SliceRandom;
use shapeshift_protocol::io::TICK_INTERVAL;
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 32)]
    stages: usize,
    /// The replicas of each stage with which the run forms.
    #[arg(long, default_value_t = 20)]
    replicas: usize,
    /// `form`, `step:COUNT`, `wait:SECONDS`, `join:COUNT` or `kill:PERCENT`, in order.
    #[arg(default_values = ["form", "step:1"])]
    phases: Vec<String>,
}

/// The totals of one kind of message.
#[derive(Default)]
struct Traffic {
    message_count: usize,
    /// By sender.
    byte_counts: BTreeMap<usize, usize>,
    pairs: BTreeSet<(usize, usize)>,
}

/// Keeps the first two variant names of a `Debug` output, and aborts the formatting of the rest.
#[derive(Default)]
struct VariantNames(String, usize);

impl Write for VariantNames {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        if text.starts_with(char::is_alphabetic) {
            self.0.extend([text, " "]);
            self.1 += 1;
        }
        if self.1 < 2 { Ok(()) } else { Err(fmt::Error) }
    }
}

fn get_variant_names(value: &impl Debug) -> String {
    let mut names = VariantNames::default();
    write!(names, "{value:?}").ok();
    names.0
}

fn count_available_members(cluster: &TestCluster) -> usize {
    cluster.ledger.members.values().filter(|member| member.is_available).count()
}

/// Delivers the messages and ticks in place of the cluster, to time each node's inputs.
struct Driver {
    cluster: TestCluster,
    messages: Receiver<(usize, usize, Message)>,
    traffic: BTreeMap<String, Traffic>,
    /// The time that each node has spent on each kind of input.
    durations: BTreeMap<(usize, String), Duration>,
}

impl Driver {
    fn time_input(&mut self, index: usize, names: String, input: Input) {
        let start_time = Instant::now();
        self.cluster.handle_input(index, input);
        *self.durations.entry((index, names)).or_default() += start_time.elapsed();
    }

    fn run_round(&mut self) {
        self.cluster.paused_nodes = (0..self.cluster.nodes.len()).collect();
        self.cluster.run_round(TICK_INTERVAL);
        while let Ok((sender, recipient, message)) = self.messages.try_recv() {
            let names = get_variant_names(&message);
            let totals = self.traffic.entry(names.clone()).or_default();
            *totals.byte_counts.entry(sender).or_default() +=
                postcard::experimental::serialized_size(&message).unwrap_or(0);
            totals.message_count += 1;
            totals.pairs.insert((sender.min(recipient), sender.max(recipient)));
            self.time_input(recipient, names, Input::Message { peer: self.cluster.nodes[sender].identity, message });
        }
        (0..self.cluster.nodes.len()).for_each(|index| self.time_input(index, "Tick".to_owned(), Input::Tick));
    }

    /// Runs until `is_finished`, and prints one line for each simulated second.
    fn run_phase(&mut self, is_finished: impl Fn(&TestCluster) -> bool) {
        while !is_finished(&self.cluster) {
            let start_index = self.cluster.ledger.index;
            (0..Duration::from_secs(1).div_duration_f64(TICK_INTERVAL) as usize).for_each(|_| self.run_round());
            let (cluster, durations) = (&self.cluster, std::mem::take(&mut self.durations));
            let mut totals = vec![Duration::ZERO; cluster.nodes.len()];
            durations.iter().for_each(|((index, _), duration)| totals[*index] += *duration);
            let ((index, names), duration) =
                durations.iter().max_by_key(|(_, duration)| **duration).expect("nodes tick");
            let ledger = &cluster.ledger;
            println!(
                "{:3} s: {:5.1?} a node, at most {:3.0?} ({duration:.0?} for {names} on node {index}); {} entries, {} \
                 members, {} available, {} validators, {} terms, saved {:?}, {} KB",
                cluster.elapsed.as_secs(),
                totals.iter().sum::<Duration>() / totals.len() as u32,
                totals.iter().max().expect("a run has nodes"),
                ledger.index - start_index,
                ledger.members.len(),
                count_available_members(cluster),
                ledger.list_validators().count(),
                cluster.term_count,
                ledger.get_saved_position().map(|position| (position.step, position.epoch)),
                ledger.count_bytes() >> 10,
            );
        }
        self.print_traffic();
    }

    fn print_traffic(&mut self) {
        let node_count = self.cluster.nodes.len() as f64;
        for (names, Traffic { message_count, byte_counts, pairs }) in std::mem::take(&mut self.traffic) {
            let mut peer_counts = vec![0; self.cluster.nodes.len()];
            pairs.iter().flat_map(|(first, second)| [first, second]).for_each(|index| peer_counts[*index] += 1);
            println!(
                "  {names:32} a node: {:7.1} messages; {:7.1} KB, at most {:6}; {:5.1} peers, at most {}",
                message_count as f64 / node_count,
                byte_counts.values().sum::<usize>() as f64 / 1024.0 / node_count,
                byte_counts.values().max().unwrap_or(&0) >> 10,
                2.0 * pairs.len() as f64 / node_count,
                peer_counts.iter().max().unwrap_or(&0),
            );
        }
    }
}

fn main() {
    let Arguments { stages, replicas, phases } = Arguments::parse();
    let mut config = create_config(stages, replicas);
    config.training.batch_tokens = 4 * 2 * replicas;
    config.membership = Default::default();
    config.rotation = Default::default();
    let mut cluster = TestCluster::start(config);
    let (message_sender, messages) = mpsc::channel();
    cluster.interceptor =
        Box::new(move |sender, recipient, message| message_sender.send((sender, recipient, message.clone())).is_err());
    let mut driver = Driver { cluster, messages, traffic: BTreeMap::new(), durations: BTreeMap::new() };
    for phase in phases {
        let cluster = &mut driver.cluster;
        println!("{phase}");
        let (name, value) = phase.split_once(':').unwrap_or((&phase, "0"));
        let (value, step) =
            (value.parse::<usize>().expect("a phase's value is a count"), cluster.ledger.get_saved_step());
        match name {
            "form" => {
                (0..cluster.run.count_formation_volunteers()).for_each(|_| _ = cluster.invite_node(true));
                driver.run_phase(|cluster| cluster.ledger.get_saved_step() > 0);
            }
            "wait" => {
                let end_time = cluster.elapsed + Duration::from_secs(value as u64);
                driver.run_phase(|cluster| cluster.elapsed >= end_time);
            }
            "step" => driver.run_phase(|cluster| cluster.ledger.get_saved_step() >= step + value as u64),
            "join" => {
                let expected_count = count_available_members(cluster) + value;
                (0..value).for_each(|_| _ = cluster.invite_node(true));
                driver.run_phase(|cluster| count_available_members(cluster) >= expected_count);
            }
            "kill" => {
                let mut indices = Vec::from_iter(0..cluster.nodes.len());
                indices.shuffle(&mut cluster.run.rng);
                indices[..indices.len() * value / 100].iter().for_each(|index| cluster.stop_node(*index));
                driver.run_phase(|cluster| cluster.ledger.get_saved_step() > step + 3);
            }
            _ => panic!("phase is {phase}, expected form, step:COUNT, wait:SECONDS, join:COUNT or kill:PERCENT"),
        }
    }
}
