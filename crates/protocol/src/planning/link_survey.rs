//! Measures a replica's round trips to the next stage and within its own, for the planner.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::context::Context;
use crate::ledger::MemberId;

const SURVEY_INTERVAL: Duration = Duration::from_secs(1);
/// Enough to find the nearby replicas of a region with a tenth of the nodes.
const MAX_SURVEYED_PEER_COUNT: usize = 24;
pub(super) const MAX_REPORTED_PEER_COUNT: usize = 10;
const MAX_DIALS_PER_SURVEY: usize = 8;
/// An estimate is the least recent sample, because queues only add delay. It rises by at most this factor a survey.
const MAX_GROWTH: f64 = 1.02;
/// Links count as uniform if their round trips differ by less than this, or by less than a part of the shortest.
const UNIFORM_SPREAD: Duration = Duration::from_millis(25);
const UNIFORM_SPREAD_DIVISOR: u32 = 4;

#[derive(Default)]
pub(crate) struct LinkSurvey {
    /// For the members of this stage and its neighbors.
    round_trips: BTreeMap<MemberId, Duration>,
    /// The shortest round trips to the next stage, in milliseconds.
    report: Vec<(MemberId, u16)>,
    stage_round_trip: Option<u16>,
    survey_time: Option<Instant>,
}

fn convert_to_milliseconds(time: &Duration) -> u16 {
    time.as_millis().min(u16::MAX.into()) as u16
}

impl LinkSurvey {
    pub fn get_round_trips(&mut self, context: &mut Context) -> Vec<(MemberId, u16)> {
        if self.survey_time.is_none_or(|time| context.now - time >= SURVEY_INTERVAL) {
            self.survey_time = Some(context.now);
            self.survey_links(context);
        }
        self.report.clone()
    }

    /// Returns the last survey's longest round trip within the stage, in milliseconds.
    pub fn get_stage_round_trip(&self) -> Option<u16> {
        self.stage_round_trip
    }

    fn survey_links(&mut self, context: &mut Context) {
        let (ledger, mut samples) = (context.ledger, Vec::new());
        self.round_trips.retain(|member_id, _| ledger.is_replica(*member_id));
        for member_id in
            ledger.replicas.iter().take(context.stage_index + 2).skip(context.stage_index.saturating_sub(1)).flatten()
        {
            let link = context.get_link(*member_id).filter(|link| link.unreachable_duration.is_zero());
            if let Some(sample) = link.map(|link| link.round_trip_time).filter(|sample| !sample.is_zero()) {
                let estimate = self.round_trips.entry(*member_id).or_insert(sample);
                *estimate = sample.min(estimate.mul_f64(MAX_GROWTH));
                samples.push(sample);
            }
        }
        if let Some(mean) = samples.iter().sum::<Duration>().checked_div(samples.len() as u32) {
            context.environment.resource_monitor.record_round_trip(mean);
        }
        let siblings = ledger.get_available_replicas(context.stage_index);
        self.stage_round_trip =
            siblings.filter_map(|member_id| self.round_trips.get(&member_id)).max().map(convert_to_milliseconds);
        let Some(next_replicas) = ledger.replicas.get(context.stage_index + 1) else { return };
        let measured =
            next_replicas.iter().filter_map(|member_id| Some((*member_id, self.round_trips.get(member_id)?)));
        self.report = measured.map(|(member_id, time)| (member_id, convert_to_milliseconds(time))).collect();
        self.report.sort_by_key(|(_, milliseconds)| *milliseconds);
        self.report.truncate(MAX_REPORTED_PEER_COUNT);

        // On uniform links every route is as good as any other, so further connections would be wasted.
        let extremes = self.round_trips.values().min().zip(self.round_trips.values().max());
        // An overloaded machine delays its samples, so the margin does not count as a difference between links.
        let is_uneven = |(shortest, longest): (&Duration, &Duration)| {
            let max_spread = UNIFORM_SPREAD.max(*shortest / UNIFORM_SPREAD_DIVISOR);
            *longest - *shortest > max_spread + context.environment.timeout_margin
        };
        if extremes.is_some_and(is_uneven) {
            let offset = context.member_id.0 as usize % next_replicas.len().max(1);
            let sample =
                next_replicas.iter().cycle().skip(offset).take(MAX_SURVEYED_PEER_COUNT.min(next_replicas.len()));
            let unknown = sample
                .filter(|member_id| ledger.is_available(**member_id) && !self.round_trips.contains_key(member_id))
                .take(MAX_DIALS_PER_SURVEY);
            context.environment.outbox.connect_peers(unknown.map(|member_id| ledger.members[member_id].public_key));
        }
    }
}
