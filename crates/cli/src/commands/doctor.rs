//! `shapeshift doctor`: what this machine can do in a run, before it joins.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use serde::Serialize;
use shapeshift_node::{
    MachineAssessment, NodeDirectory, NodeSettings, Reachability, RunInspection, StartOptions, assess_machine,
    get_available_disk_bytes, get_available_memory_bytes, get_unix_seconds, inspect_run,
};
use shapeshift_protocol::ledger::admission::InvitationToken;
use shapeshift_protocol::{Genesis, SecretKey};
use shapeshift_testbed::scenario::Scenario;
use shapeshift_testbed::units::{BitRate, ByteCount};

use crate::address::parse_relay_url;
use crate::device::DeviceOption;
use crate::estimate::{StageEstimate, estimate_run};
use crate::exit_code::InvalidOption;
use crate::founder::{generate_random_bytes, read_genesis, read_key};
use crate::limit_options::LimitOptions;
use crate::progress::print_line;

/// Assumed for this machine's GPU, because measuring it would take minutes.
const GPU_TERAFLOPS: f64 = 30.0;
const DEFAULT_ROUND_TRIP_SECONDS: f64 = 0.08;
const DAYS_PER_MONTH: f64 = 30.0;

/// Pass the options with which the node would run. The command spends no invitation and writes no file. It exits with 1
/// if it finds a problem, such as a token that was already used or revoked.
#[derive(clap::Args)]
pub struct Arguments {
    /// The invitation or the application token. [default: describe only the machine]
    #[arg(long, value_name = "TOKEN", env = "SHAPESHIFT_INVITE", hide_env_values = true)]
    invite: Option<String>,
    /// The run's genesis, instead of an invitation.
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// Where the node would keep its files. It need not exist.
    #[arg(long, value_name = "DIR", default_value = ".")]
    data_dir: PathBuf,
    /// The rate of this machine's uplink, such as 50mbit. [default: 100mbit]
    #[arg(long, value_name = "RATE")]
    uplink: Option<BitRate>,
    /// The public address of a forwarded port. Repeatable.
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Vec<String>,
    /// The collective's relay. [default: the invitation's, if it names one]
    #[arg(long, value_name = "URL", value_parser = parse_relay_url)]
    relay: Option<String>,
    /// Contact the run only through the relay, which hides this machine's IP address from other nodes.
    #[arg(long)]
    relay_only: bool,
    /// Accept a stage for which this machine is far too slow.
    #[arg(long)]
    allow_slow: bool,
    /// Print JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    device: DeviceOption,
    #[command(flatten)]
    limits: LimitOptions,
}

#[derive(Default, Serialize)]
struct Report {
    /// `cpu`, or the GPU's name. Without a run, that for a large stage.
    device: String,
    thread_count: usize,
    available_memory_bytes: Option<u64>,
    available_disk_bytes: Option<u64>,
    run: Option<RunReport>,
    network: Option<NetworkReport>,
    /// What would keep the node from joining or from working.
    problems: Vec<String>,
    warnings: Vec<String>,
}

/// The largest requirement among the stages that the machine could draw.
#[derive(Serialize)]
struct RunReport {
    stage_indices: Vec<usize>,
    memory_bytes: u64,
    gpu_memory_bytes: u64,
    disk_bytes: u64,
    disk_write_bytes_per_day: u64,
    traffic_bytes_per_month: u64,
    uplink_bits_per_second: u64,
    tokens_per_second: u64,
}

#[derive(Serialize)]
struct NetworkReport {
    contact_count: usize,
    answered_contact_count: usize,
    max_round_trip_seconds: Option<f64>,
    addresses: Vec<String>,
    reachability: Reachability,
}

impl Arguments {
    fn build_options(&self) -> anyhow::Result<StartOptions> {
        let mut settings = NodeSettings {
            advertise: self.advertise.clone(),
            relay: self.relay.clone(),
            is_relay_only: self.relay_only,
            device: self.device.check_selection()?.unwrap_or_default(),
            uplink_bits_per_second: self.uplink.map(|rate| rate.0),
            allows_slow_machine: self.allow_slow,
            ..NodeSettings::default()
        };
        self.limits.apply_to(&mut settings);
        self.invite.iter().for_each(|token| settings.set_token(token));
        let secret_key = SecretKey::from_bytes(generate_random_bytes()?);
        let invitation = settings.parse_invitation(true, secret_key.get_public_key());
        let invitation = invitation.map_err(|error| InvalidOption(format!("invalid --invite: {error}")))?;
        let genesis = self.genesis.as_deref().map(read_genesis).transpose()?;
        let is_same_run = |(token, genesis): (&InvitationToken, &Genesis)| token.run_id == genesis.get_run_id();
        ensure!(
            invitation.as_ref().zip(genesis.as_ref()).is_none_or(is_same_run),
            InvalidOption("--invite and --genesis name different runs".into())
        );
        let path = std::path::absolute(&self.data_dir).context("invalid --data-dir")?;
        let directory = NodeDirectory(path.ancestors().find(|path| path.exists()).unwrap_or(Path::new(".")).to_owned());
        Ok(StartOptions { directory, settings, secret_key, key_path: None, genesis, invitation })
    }
}

impl Report {
    fn add_network(&mut self, inspection: &RunInspection) {
        let RunInspection { contact_count, round_trip_times, incompatibility, addresses, reachability, .. } =
            inspection;
        if round_trip_times.is_empty() {
            let cause = incompatibility.as_deref().unwrap_or("the run may be down, or a firewall may block UDP");
            self.problems.push(format!("none of the run's {contact_count} contacts has answered: {cause}"));
        }
        let relay = addresses.iter().find(|address| shapeshift_network::is_relay_url(address));
        if let Some(relay) = relay.filter(|_| *reachability != Reachability::Relay) {
            self.warnings.push(format!("the relay {relay} has not delivered a test message"));
        }
        if *reachability == Reachability::Unreachable && !round_trip_times.is_empty() {
            let remedy = "pass the collective's --relay, or forward a UDP port and pass --advertise";
            self.problems.push(format!("other nodes cannot connect to this machine; {remedy}"));
        }
        self.network = Some(NetworkReport {
            contact_count: *contact_count,
            answered_contact_count: round_trip_times.len(),
            max_round_trip_seconds: round_trip_times.iter().max().map(|time| time.as_secs_f64()),
            addresses: addresses.clone(),
            reachability: *reachability,
        });
    }

    fn add_token_verdict(&mut self, invitation: &InvitationToken, verdict: Option<Result<(), String>>) {
        let verdict = verdict.unwrap_or_else(|| {
            self.warnings.push("no contact has verified the token's signatures, or that it is unused".into());
            invitation.get_terms().check_expiry(get_unix_seconds() as u64).map_err(|error| error.to_string())
        });
        self.problems.extend(verdict.err());
    }

    fn add_run(
        &mut self,
        options: &StartOptions,
        genesis: &Genesis,
        assessment: MachineAssessment,
    ) -> anyhow::Result<()> {
        let (config, settings, stage_indices) = (&genesis.config, &options.settings, &assessment.stage_indices);
        self.problems.extend(assessment.errors.iter().map(ToString::to_string));
        if stage_indices.is_empty() {
            self.problems.push("the invitation is open, but every stage needs a vetted one".into());
            return Ok(());
        }
        let parameter_count = stage_indices.iter().map(|index| config.count_stage_parameters(*index)).max();
        let gpu = settings.device.find_gpu(parameter_count.unwrap_or(0) as usize);
        self.device = gpu.as_ref().map_or("cpu".into(), |gpu| gpu.properties.name.clone());
        let estimate = estimate_run(config, &self.create_scenario(&assessment, gpu.is_some())?)?;
        let find_maximum = |get_bytes: fn(&StageEstimate) -> u64| {
            stage_indices.iter().map(|index| get_bytes(&estimate.stages[*index])).max().unwrap_or(0)
        };
        let run = RunReport {
            stage_indices: stage_indices.clone(),
            memory_bytes: find_maximum(|stage| stage.memory_bytes),
            gpu_memory_bytes: find_maximum(|stage| stage.gpu_memory_bytes),
            disk_bytes: find_maximum(|stage| stage.disk_bytes),
            disk_write_bytes_per_day: find_maximum(|stage| stage.disk_write_bytes_per_day),
            traffic_bytes_per_month: find_maximum(|stage| stage.traffic_bytes_per_month),
            uplink_bits_per_second: assessment.uplink_bits_per_second,
            tokens_per_second: assessment.tokens_per_second as u64,
        };
        if let Some(cap) = settings.limits.monthly_traffic_bytes.filter(|cap| *cap < run.traffic_bytes_per_month) {
            let day_count = DAYS_PER_MONTH * cap as f64 / run.traffic_bytes_per_month as f64;
            self.warnings
                .push(format!("--max-monthly-traffic lasts for about {day_count:.1} days of training a month"));
        }
        self.run = Some(run);
        Ok(())
    }

    /// Describes a run in which every volunteer has this machine and its round trip. The join's own check covers the GPU's memory.
    fn create_scenario(&self, assessment: &MachineAssessment, has_gpu: bool) -> anyhow::Result<Scenario> {
        let MachineAssessment { thread_gigaflops, uplink_bits_per_second, .. } = assessment;
        let gpu =
            if has_gpu { format!("gpu = {{ teraflops = {GPU_TERAFLOPS:?}, memory = '1TB' }}") } else { String::new() };
        let round_trip_seconds = self.network.as_ref().and_then(|network| network.max_round_trip_seconds);
        let round_trip_milliseconds = (1e3 * round_trip_seconds.unwrap_or(DEFAULT_ROUND_TRIP_SECONDS)).ceil();
        Ok(toml::from_str(&format!(
            "regions.round_trip_within = '{round_trip_milliseconds}ms'\n[[links]]\nuplink = '{uplink_bits_per_second}bit'\n\
             [[compute]]\nthreads = {}\ngigaflops = {thread_gigaflops:?}\n{gpu}",
            self.thread_count
        ))?)
    }

    fn format_lines(&self) -> Vec<String> {
        let format_resource = |required_bytes: Option<u64>, available_bytes: Option<u64>| {
            let required = required_bytes.map(|byte_count| format!("{} needed, ", ByteCount(byte_count)));
            let available = available_bytes.map_or("unknown".into(), |byte_count| ByteCount(byte_count).to_string());
            format!("{}{available} available", required.unwrap_or_default())
        };
        let run = self.run.as_ref();
        let mut lines = vec![
            format!("Device:    {}, with {} CPU threads", self.device, self.thread_count),
            format!("Memory:    {}", format_resource(run.map(|run| run.memory_bytes), self.available_memory_bytes)),
            format!("Disk:      {}", format_resource(run.map(|run| run.disk_bytes), self.available_disk_bytes)),
        ];
        if let Some(run) = run {
            let gpu_bytes = Some(run.gpu_memory_bytes).filter(|byte_count| *byte_count > 0);
            lines.extend(gpu_bytes.map(|byte_count| format!("GPU:       {} needed", ByteCount(byte_count))));
            lines.extend([
                format!("Writes:    about {} a day", ByteCount(run.disk_write_bytes_per_day)),
                format!(
                    "Traffic:   about {} a month in both directions, if all volunteers have this machine and {} Mbit/s",
                    ByteCount(run.traffic_bytes_per_month),
                    run.uplink_bits_per_second as f64 / 1e6
                ),
                format!(
                    "Speed:     about {} tokens/s, in one stage of {}",
                    run.tokens_per_second,
                    run.stage_indices.len()
                ),
            ]);
        }
        if let Some(network) = &self.network {
            let time = network.max_round_trip_seconds.map(|seconds| format!(" within {:.0} ms", 1e3 * seconds));
            let (count, total_count) = (network.answered_contact_count, network.contact_count);
            lines.push(format!("Contacts:  {count} of {total_count} answer{}", time.unwrap_or_default()));
            let reachability = match network.reachability {
                Reachability::Relay => "yes, through the relay",
                Reachability::PublicAddress => "at a public address, unless a firewall blocks UDP",
                Reachability::PrivateNetwork => "within the run's private network, unless a firewall blocks UDP",
                Reachability::Unreachable => "no",
            };
            lines.push(format!("Reachable: {reachability}"));
        } else {
            lines.push("Pass --invite to compare this machine with a run.".into());
        }
        lines.extend(self.warnings.iter().map(|warning| format!("Warning:   {warning}")));
        lines
    }
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let options = arguments.build_options()?;
    let mut report = Report {
        device: options.settings.device.find_gpu(usize::MAX).map_or("cpu".into(), |gpu| gpu.properties.name),
        thread_count: options.settings.limits.get_thread_count().get(),
        available_memory_bytes: get_available_memory_bytes(),
        available_disk_bytes: get_available_disk_bytes(&options.directory.0),
        problems: Vec::from_iter(shapeshift_model::run_self_test().err().map(|error| error.to_string())),
        ..Report::default()
    };
    if options.invitation.is_some() || options.genesis.is_some() {
        let node_key = read_key(&NodeDirectory(arguments.data_dir.clone()).get_key_path()).ok();
        let inspection = inspect_run(&options, node_key.map(|key| key.get_public_key())).await?;
        report.add_network(&inspection);
        if let Some(invitation) = &options.invitation {
            report.add_token_verdict(invitation, inspection.token_verdict.clone());
        }
        if let Some(genesis) = &inspection.genesis {
            report.add_run(&options, genesis, assess_machine(&options, genesis, &inspection))?;
        }
    }
    print_line(&if arguments.json { serde_json::to_string_pretty(&report)? } else { report.format_lines().join("\n") });
    ensure!(report.problems.is_empty(), "{}", report.problems.join("\nerror: "));
    Ok(())
}
