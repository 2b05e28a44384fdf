//! Decides whether a node works now.

use std::fmt;

use chrono::{DateTime, Local, NaiveTime};
use serde::{Deserialize, Serialize};

use super::traffic::MonthlyTraffic;
use crate::settings::NodeSettings;

/// A node pauses this fraction of its cap early, because its handover sends data too.
pub(super) const CAP_RESERVE_DIVISOR: u64 = 100;

/// The stored result of `shapeshift pause`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ManualPause {
    /// `None` lasts until `shapeshift resume`.
    pub end_unix_seconds: Option<i64>,
}

/// Why a node stays out of its run.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum PauseReason {
    Manual { end_time: Option<DateTime<Local>> },
    TrafficCap,
    Schedule { start_time: NaiveTime },
}

pub(super) fn find_pause_reason(
    settings: &NodeSettings,
    traffic: &MonthlyTraffic,
    now: DateTime<Local>,
) -> Option<PauseReason> {
    if let Some(ManualPause { end_unix_seconds }) = settings.pause
        && end_unix_seconds.is_none_or(|seconds| now.timestamp() < seconds)
    {
        let end_time = end_unix_seconds.and_then(DateTime::from_timestamp_secs).map(DateTime::from);
        return Some(PauseReason::Manual { end_time });
    }
    let limits = &settings.limits;
    if limits.monthly_traffic_bytes.is_some_and(|cap| traffic.get_byte_count(now) >= cap - cap / CAP_RESERVE_DIVISOR) {
        return Some(PauseReason::TrafficCap);
    }
    let start_time = limits.schedule.as_ref()?.find_next_start(now.time())?;
    Some(PauseReason::Schedule { start_time })
}

impl fmt::Display for PauseReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Manual { end_time: None } => write!(formatter, "paused until `shapeshift resume`"),
            Self::Manual { end_time: Some(time) } => write!(formatter, "paused until {}", time.format("%F %T")),
            Self::TrafficCap => write!(formatter, "paused until the next month by --max-monthly-traffic"),
            Self::Schedule { start_time } => {
                write!(formatter, "paused until {} by --schedule", start_time.format("%H:%M"))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use chrono::{TimeDelta, TimeZone};

    use super::*;

    #[test]
    fn each_reason_ends_at_its_time() {
        let now = Local.with_ymd_and_hms(2030, 1, 31, 12, 0, 0).unwrap();
        let (mut settings, mut traffic) = (NodeSettings::default(), MonthlyTraffic::default());
        settings.limits.monthly_traffic_bytes = Some(1000);
        settings.limits.schedule = "06:00-18:00".parse().ok();
        traffic.add_bytes(now, 989);
        assert_eq!(find_pause_reason(&settings, &traffic, now), None);

        traffic.add_bytes(now, 1);
        settings.pause = Some(ManualPause { end_unix_seconds: Some(now.timestamp() + 3600) });
        let reasons = [0, 1, 12, 18].map(|hours| {
            find_pause_reason(&settings, &traffic, now + TimeDelta::hours(hours)).map(|reason| reason.to_string())
        });
        let expected = [
            Some("paused until 2030-01-31 13:00:00"),
            Some("paused until the next month by --max-monthly-traffic"),
            Some("paused until 06:00 by --schedule"),
            None,
        ];
        assert_eq!(reasons.each_ref().map(Option::as_deref), expected);

        traffic.add_bytes(now + TimeDelta::days(1), 5);
        assert_eq!(traffic.get_byte_count(now + TimeDelta::days(1)), 5);
    }
}
