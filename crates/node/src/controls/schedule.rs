//! The times of day at which a node works.

use std::fmt;
use std::str::FromStr;

use chrono::NaiveTime;
use serde::{Deserialize, Serialize};

const TIME_FORMAT: &str = "%H:%M";
const MAX_INTERVAL_COUNT: usize = 24;

/// Intervals of local time, written like `22:00-07:00,12:00-13:00`. Each includes its start and excludes its end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct DailySchedule(Vec<(NaiveTime, NaiveTime)>);

impl DailySchedule {
    /// Returns the start of the next interval, or `None` if an interval contains `time`.
    pub(super) fn find_next_start(&self, time: NaiveTime) -> Option<NaiveTime> {
        let contains_time = |&(start, end): &(NaiveTime, NaiveTime)| {
            if start < end { (start..end).contains(&time) } else { !(end..start).contains(&time) }
        };
        let starts = self.0.iter().map(|(start, _)| *start);
        starts.min_by_key(|start| (*start < time, *start)).filter(|_| !self.0.iter().any(contains_time))
    }
}

fn parse_interval(text: &str) -> Result<(NaiveTime, NaiveTime), String> {
    let parse_time = |text: &str| NaiveTime::parse_from_str(text.trim(), TIME_FORMAT).ok();
    let parse_end = |text: &str| if text.trim() == "24:00" { Some(NaiveTime::MIN) } else { parse_time(text) };
    match text.split_once('-').and_then(|(start, end)| parse_time(start).zip(parse_end(end))) {
        Some((start, end)) if start == end => {
            Err(format!("the interval `{text}` ends at its start; a node without a schedule works all day"))
        }
        interval => interval.ok_or_else(|| format!("`{text}` is not an interval of local time such as 22:00-07:00")),
    }
}

impl FromStr for DailySchedule {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.split(',').count() {
            count if count > MAX_INTERVAL_COUNT => {
                Err(format!("the schedule has {count} intervals, but the limit is {MAX_INTERVAL_COUNT}"))
            }
            _ => text.split(',').map(parse_interval).collect::<Result<_, _>>().map(Self),
        }
    }
}

impl fmt::Display for DailySchedule {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_interval = |(start, end): &(NaiveTime, NaiveTime)| {
            format!("{}-{}", start.format(TIME_FORMAT), end.format(TIME_FORMAT))
        };
        formatter.write_str(&Vec::from_iter(self.0.iter().map(format_interval)).join(","))
    }
}

impl TryFrom<String> for DailySchedule {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<DailySchedule> for String {
    fn from(schedule: DailySchedule) -> Self {
        schedule.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_next_start_across_midnight() {
        let find_start = |schedule: &str, time: &str| {
            let start = schedule.parse::<DailySchedule>().unwrap().find_next_start(time.parse().unwrap());
            start.map(|start| start.format(TIME_FORMAT).to_string())
        };
        for time in ["22:00", "23:59", "00:00", "06:59", "12:30"] {
            assert_eq!(find_start("22:00-07:00, 12:00-13:00", time), None, "{time}");
        }
        assert_eq!(find_start("22:00-07:00,12:00-13:00", "07:00").unwrap(), "12:00");
        assert_eq!(find_start("22:00-07:00,12:00-13:00", "13:00").unwrap(), "22:00");
        assert_eq!(find_start("9:00-10:00,8:00-8:30", "23:00").unwrap(), "08:00");
        assert_eq!(find_start("18:00-24:00", "00:00").unwrap(), "18:00");
    }

    #[test]
    fn errors_name_the_interval() {
        for text in ["", "22:00", "22-7", "25:00-07:00", "07:00-07:00", "1:00-2:00-3:00", "é-é"] {
            assert!(text.parse::<DailySchedule>().unwrap_err().contains(&format!("`{text}`")), "{text}");
        }
        assert!(["1:00-2:00"; 25].join(",").parse::<DailySchedule>().unwrap_err().contains("25 intervals"));
    }
}
