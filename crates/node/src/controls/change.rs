//! The edits that `pause`, `resume` and `limit` make to a node's stored settings.

use std::num::NonZeroUsize;

use serde::{Deserialize, Serialize};
use shapeshift_protocol::identity::PublicKey;

use super::{DailySchedule, ManualPause};
use crate::capacity::check_changed_limits;
use crate::directory::NodeDirectory;
use crate::error::NodeError;
use crate::settings::{Limits, NodeSettings};

/// One edit. `None` removes the pause or the limit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ControlChange {
    Pause(Option<ManualPause>),
    /// The result of an application.
    Invitation(String),
    ThreadCount(Option<NonZeroUsize>),
    UploadBitsPerSecond(Option<u64>),
    MemoryBytes(Option<u64>),
    DiskBytes(Option<u64>),
    MonthlyTrafficBytes(Option<u64>),
    Schedule(Option<DailySchedule>),
}

impl ControlChange {
    pub fn apply_to(self, settings: &mut NodeSettings) {
        let limits = &mut settings.limits;
        match self {
            Self::Pause(pause) => settings.pause = pause,
            Self::Invitation(token) => settings.invitation = Some(token),
            Self::ThreadCount(count) => limits.thread_count = count,
            Self::UploadBitsPerSecond(rate) => limits.upload_bits_per_second = rate,
            Self::MemoryBytes(byte_count) => limits.memory_bytes = byte_count,
            Self::DiskBytes(byte_count) => limits.disk_bytes = byte_count,
            Self::MonthlyTrafficBytes(byte_count) => limits.monthly_traffic_bytes = byte_count,
            Self::Schedule(schedule) => limits.schedule = schedule,
        }
    }
}

/// Stores all of `changes` or none, and returns the new settings. The caller must hold the lock of `directory`.
pub(super) fn store_changes(
    directory: &NodeDirectory,
    identity: &PublicKey,
    changes: Vec<ControlChange>,
) -> Result<NodeSettings, NodeError> {
    let mut settings = NodeSettings::read(directory)?;
    let previous_limits = settings.limits.clone();
    changes.into_iter().for_each(|change| change.apply_to(&mut settings));
    check_changed_limits(directory, identity, &previous_limits, &settings)?;
    settings.write(directory)?;
    Ok(settings)
}

/// Whether a process that has started with `first` must restart to follow `second`.
pub(super) fn requires_restart(first: &Limits, second: &Limits) -> bool {
    let get_fixed_limits = |limits: &Limits| (limits.thread_count, limits.memory_bytes, limits.disk_bytes);
    get_fixed_limits(first) != get_fixed_limits(second)
}
