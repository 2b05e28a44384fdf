//! A volunteer's controls over a running node: pauses and limits (`journal/volunteer-controls.md`).
//!
//! A pause is a departure followed by a restart of the process, which then waits in [`standby`]. The protocol therefore
//! has no paused state, and the operating system frees all memory, including the GPU's.

mod change;
mod handover;
mod handover_result;
#[cfg(test)]
mod known_issues;
mod pause;
mod schedule;
mod standby;
mod traffic;

use std::sync::Arc;
use std::time::{Duration, Instant};

use chrono::Local;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shapeshift_network::Network;
use shapeshift_protocol::identity::PublicKey;
use tokio::sync::Notify;

pub use self::change::ControlChange;
use self::change::{requires_restart, store_changes};
pub(crate) use self::handover::drive_pause;
pub(crate) use self::handover_result::delete_handover_result;
use self::handover_result::{NEW_LIMITS_REASON, write_handover_result};
pub use self::pause::ManualPause;
use self::pause::{CAP_RESERVE_DIVISOR, find_pause_reason};
pub use self::schedule::DailySchedule;
pub use self::standby::Standby;
use self::traffic::MonthlyTraffic;
use crate::dataset::run_blocking;
use crate::directory::NodeDirectory;
use crate::error::NodeError;
use crate::settings::{Limits, NodeSettings};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A crash loses the count of at most this interval's traffic, and at most the reserve of the cap.
const TRAFFIC_WRITE_INTERVAL: Duration = Duration::from_secs(60);

/// A node's limits and their present effect.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ControlState {
    pub limits: Limits,
    /// The bytes exchanged with other nodes in this calendar month, in both directions.
    pub monthly_traffic_bytes: u64,
    /// Why the node stays out of its run, or is leaving it.
    pub pause_reason: Option<String>,
}

impl ControlState {
    /// Whether the whole cap of the month is spent, so that no handover delays the pause.
    fn is_cap_spent(&self) -> bool {
        self.limits.monthly_traffic_bytes.is_some_and(|cap| self.monthly_traffic_bytes >= cap)
    }
}

/// The controls of the node whose directory this process has locked.
pub struct Controls {
    directory: NodeDirectory,
    identity: PublicKey,
    state: Mutex<State>,
    /// Orders the writes of files. The event loop reads `state`, which is therefore never locked during a write.
    write_lock: Mutex<()>,
    changed: Notify,
}

struct State {
    settings: NodeSettings,
    traffic: MonthlyTraffic,
    /// The part of this process's traffic that `traffic` includes.
    counted_bytes: u64,
}

impl Controls {
    /// `settings` are the stored ones. An unreadable count of traffic is an error only if it has a cap.
    pub fn open(directory: NodeDirectory, identity: PublicKey, settings: NodeSettings) -> Result<Arc<Self>, NodeError> {
        let has_cap = settings.limits.monthly_traffic_bytes.is_some();
        let traffic =
            MonthlyTraffic::read(&directory).or_else(|error| (!has_cap).then(Default::default).ok_or(error))?;
        let state = Mutex::new(State { settings, traffic, counted_bytes: 0 });
        let controls = Self { directory, identity, state, write_lock: Mutex::default(), changed: Notify::new() };
        // The file must have its block before the disk is full.
        if has_cap {
            controls.write_traffic();
        }
        Ok(Arc::new(controls))
    }

    pub fn get_settings(&self) -> NodeSettings {
        self.state.lock().settings.clone()
    }

    pub fn get_state(&self) -> ControlState {
        let (state, now) = (self.state.lock(), Local::now());
        ControlState {
            limits: state.settings.limits.clone(),
            monthly_traffic_bytes: state.traffic.get_byte_count(now),
            pause_reason: find_pause_reason(&state.settings, &state.traffic, now).map(|reason| reason.to_string()),
        }
    }

    /// Stores all of `changes` or none.
    pub async fn apply_changes(self: Arc<Self>, changes: Vec<ControlChange>) -> Result<ControlState, NodeError> {
        run_blocking(move || {
            if !changes.is_empty() {
                let _guard = self.write_lock.lock();
                let settings = store_changes(&self.directory, &self.identity, changes)?;
                self.state.lock().settings = settings;
                self.changed.notify_one();
            }
            Ok(self.get_state())
        })
        .await
    }

    /// Returns after a change or `POLL_INTERVAL`. Polling follows the wall clock through a suspension of the machine.
    async fn wait_for_poll(&self) {
        let _ = tokio::time::timeout(POLL_INTERVAL, self.changed.notified()).await;
    }

    fn write_traffic(&self) {
        let _guard = self.write_lock.lock();
        let traffic = self.state.lock().traffic.clone();
        let _ = traffic.write(&self.directory).inspect_err(|error| tracing::warn!(%error, "cannot store the traffic"));
    }
}

/// Applies the [`Controls`] to the network of a started node.
pub struct ControlMonitor {
    pub(crate) controls: Arc<Controls>,
    pub(crate) network: Network,
    pub(crate) initial_limits: Limits,
}

impl ControlMonitor {
    /// Returns this process's traffic.
    fn count_traffic(&self) -> u64 {
        let (traffic, mut state) = (self.network.get_traffic(), self.controls.state.lock());
        let byte_count = state
            .counted_bytes
            .max(traffic.wire_sent_bytes + traffic.wire_received_bytes + crate::dataset::get_downloaded_bytes());
        let new_bytes = byte_count - std::mem::replace(&mut state.counted_bytes, byte_count);
        state.traffic.add_bytes(Local::now(), new_bytes);
        byte_count
    }

    /// Returns once the process must leave its run and restart, and says why.
    pub async fn wait_for_restart(&self) -> String {
        let state = self.apply_controls_until(|state| state.pause_reason.is_some() || self.has_new_limits(state)).await;
        state.pause_reason.unwrap_or_else(|| "restarting with new limits".to_owned())
    }

    /// Returns once a restart no longer waits for the handover, and says why. A pause waits for `min_duration`, and
    /// then until it ends, the whole cap of the month is spent, or new limits need a restart.
    pub async fn wait_for_forced_restart(&self, min_duration: Duration) -> String {
        let start_time = Instant::now();
        let is_forced = |state: &ControlState| {
            start_time.elapsed() >= min_duration
                && (state.pause_reason.is_none() || state.is_cap_spent() || self.has_new_limits(state))
        };
        let state = self.apply_controls_until(is_forced).await;
        let is_pausing = state.is_cap_spent() || !self.has_new_limits(&state);
        state.pause_reason.filter(|_| is_pausing).unwrap_or_else(|| "restarting".to_owned())
    }

    fn has_new_limits(&self, state: &ControlState) -> bool {
        requires_restart(&self.initial_limits, &state.limits)
    }

    /// Counts traffic and follows the upload limit until `condition` holds.
    async fn apply_controls_until(&self, condition: impl Fn(&ControlState) -> bool) -> ControlState {
        let (mut write_time, mut written_bytes) = (Instant::now(), 0);
        let mut write_task: Option<tokio::task::JoinHandle<()>> = None;
        loop {
            self.controls.wait_for_poll().await;
            let byte_count = self.count_traffic();
            let state = self.controls.get_state();
            let limits = &state.limits;
            self.network.set_upload_limit(limits.upload_bits_per_second);
            if condition(&state) {
                return state;
            }
            let reserve_bytes = limits.monthly_traffic_bytes.map_or(u64::MAX, |cap| cap / CAP_RESERVE_DIVISOR);
            let is_due = write_time.elapsed() >= TRAFFIC_WRITE_INTERVAL || byte_count - written_bytes >= reserve_bytes;
            if is_due && write_task.as_ref().is_none_or(|task| task.is_finished()) {
                let controls = self.controls.clone();
                write_task = Some(tokio::task::spawn_blocking(move || controls.write_traffic()));
                (write_time, written_bytes) = (Instant::now(), byte_count);
            }
        }
    }

    /// Tells the next process why the run may still need this node, or with `None` that it does not.
    pub async fn store_handover_result(&self, failure: Option<String>) {
        let state = self.controls.get_state();
        let interrupts_pause = state.pause_reason.is_some() && self.has_new_limits(&state);
        let failure = failure.map(|reason| if interrupts_pause { NEW_LIMITS_REASON.to_owned() } else { reason });
        let directory = self.controls.directory.clone();
        if let Err(error) = run_blocking(move || write_handover_result(&directory, failure.as_deref())).await {
            tracing::warn!(%error, "cannot store the result of the handover");
        }
    }

    /// Stores the count of traffic, before the process ends.
    pub async fn store_traffic(&self) {
        self.count_traffic();
        let controls = self.controls.clone();
        run_blocking(move || controls.write_traffic()).await;
    }
}
