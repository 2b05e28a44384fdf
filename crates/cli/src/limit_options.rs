//! The options that limit what a node uses of its machine.

use std::fmt::Display;
use std::num::NonZeroUsize;
use std::str::FromStr;

use shapeshift_node::{ControlChange, ControlState, DailySchedule, Limits, NodeSettings};
use shapeshift_testbed::units::{BitRate, ByteCount};

const MAX_THREAD_COUNT: usize = 1024;

/// A limit, or `none`.
#[derive(Clone)]
struct LimitValue<T>(Option<T>);

impl<T: FromStr> FromStr for LimitValue<T> {
    type Err = T::Err;

    fn from_str(text: &str) -> Result<Self, T::Err> {
        if text.eq_ignore_ascii_case("none") { Ok(Self(None)) } else { text.parse().map(Some).map(Self) }
    }
}

fn parse_thread_count(text: &str) -> anyhow::Result<LimitValue<NonZeroUsize>> {
    let value: LimitValue<NonZeroUsize> = text.parse()?;
    anyhow::ensure!(value.0.is_none_or(|count| count.get() <= MAX_THREAD_COUNT), "must be at most {MAX_THREAD_COUNT}");
    Ok(value)
}

#[derive(clap::Args)]
#[command(next_help_heading = "Limits (`none` removes one)")]
pub struct LimitOptions {
    /// The threads for one computation. [default: all cores]
    #[arg(long, value_name = "N", value_parser = parse_thread_count)]
    threads: Option<LimitValue<NonZeroUsize>>,
    /// The upload rate, such as 20mbit. [default: unlimited]
    #[arg(long, value_name = "RATE")]
    max_upload: Option<LimitValue<BitRate>>,
    /// The memory budget, such as 8GB. The node recomputes and waits to stay within it. [default: what the stage can
    /// use of the available memory]
    #[arg(long, value_name = "SIZE")]
    max_memory: Option<LimitValue<ByteCount>>,
    /// The disk space for the stage, such as 20GB. Stage 0 copies a dataset of up to 256 MiB regardless.
    /// [default: what is free]
    #[arg(long, value_name = "SIZE")]
    max_disk: Option<LimitValue<ByteCount>>,
    /// The upload and download of one calendar month, such as 1TB, without the clients of --http. The node then pauses
    /// until the next month. [default: unlimited]
    #[arg(long, value_name = "SIZE")]
    max_monthly_traffic: Option<LimitValue<ByteCount>>,
    /// The local times at which the node works, such as 22:00-07:00,12:00-13:00. It pauses at all others.
    /// [default: all day]
    #[arg(long, value_name = "INTERVALS")]
    schedule: Option<LimitValue<DailySchedule>>,
}

impl LimitOptions {
    pub fn apply_to(&self, settings: &mut NodeSettings) {
        self.list_changes().into_iter().for_each(|change| change.apply_to(settings));
    }

    /// Returns one change for each given option.
    pub fn list_changes(&self) -> Vec<ControlChange> {
        let get_bytes = |option: &Option<LimitValue<ByteCount>>| Some(option.as_ref()?.0.map(|size| size.0));
        let changes = [
            self.threads.as_ref().map(|value| ControlChange::ThreadCount(value.0)),
            self.max_upload.as_ref().map(|value| ControlChange::UploadBitsPerSecond(value.0.map(|rate| rate.0))),
            get_bytes(&self.max_memory).map(ControlChange::MemoryBytes),
            get_bytes(&self.max_disk).map(ControlChange::DiskBytes),
            get_bytes(&self.max_monthly_traffic).map(ControlChange::MonthlyTrafficBytes),
            self.schedule.as_ref().map(|value| ControlChange::Schedule(value.0.clone())),
        ];
        changes.into_iter().flatten().collect()
    }
}

/// Returns one line for each option.
pub fn format_limits(limits: &Limits) -> String {
    fn format_line(name: &str, value: Option<impl Display>) -> String {
        format!("--{name:<21}{}", value.map_or("none".to_owned(), |value| value.to_string()))
    }
    [
        format_line("threads", limits.thread_count),
        format_line("max-upload", limits.upload_bits_per_second.map(|rate| format!("{}mbit", rate as f64 / 1e6))),
        format_line("max-memory", limits.memory_bytes.map(ByteCount)),
        format_line("max-disk", limits.disk_bytes.map(ByteCount)),
        format_line("max-monthly-traffic", limits.monthly_traffic_bytes.map(ByteCount)),
        format_line("schedule", limits.schedule.as_ref()),
    ]
    .join("\n")
}

pub fn format_traffic(state: &ControlState) -> String {
    let cap = state.limits.monthly_traffic_bytes.map(|byte_count| format!(" of {}", ByteCount(byte_count)));
    format!("Traffic: {}{} this month", ByteCount(state.monthly_traffic_bytes), cap.unwrap_or_default())
}
