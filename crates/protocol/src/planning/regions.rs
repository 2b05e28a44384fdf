//! Estimates the round trips that nobody has measured yet from the regions that members claim, so that the first plan
//! of a run or of a joiner already prefers short links.

use std::collections::BTreeMap;

use super::link_survey::MAX_REPORTED_PEER_COUNT;
use super::measurements::{MIN_ROUND_TRIP_SECONDS, Performances, ROUND_TRIP_DEAD_BAND, find_quantile};
use crate::ledger::{Ledger, MemberId};

/// Until one is measured, a round trip within a region is assumed to be this fraction of any other.
const ASSUMED_FRACTION: f64 = 0.25;

pub(super) struct Regions {
    /// Empty if the claims distinguish no links.
    region_ids: BTreeMap<MemberId, u32>,
    round_trip_seconds: f64,
}

impl Regions {
    /// `default_seconds` is assumed for the other links without a measurement.
    pub fn new(ledger: &Ledger, members: &[MemberId], performances: &Performances, default_seconds: f64) -> Self {
        let get_claim = |id: &MemberId| Some((*id, ledger.admission.records.get(id)?.claim.region_id?));
        Self::from_claims(members.iter().filter_map(get_claim).collect(), performances, default_seconds)
    }

    fn from_claims(mut region_ids: BTreeMap<MemberId, u32>, performances: &Performances, default_seconds: f64) -> Self {
        let regional_times = region_ids.iter().flat_map(|(member_id, region_id)| {
            let reported = performances.get(member_id).into_iter().flat_map(|known| &known.round_trips);
            reported.filter(|(peer, _)| region_ids.get(peer) == Some(region_id))
        });
        let median = find_quantile(regional_times.map(|(_, milliseconds)| f64::from(*milliseconds) / 1000.0), 0.5);
        let round_trip_seconds = median.unwrap_or(ASSUMED_FRACTION * default_seconds).max(MIN_ROUND_TRIP_SECONDS);
        let has_one_region = region_ids.values().min() == region_ids.values().max();
        if has_one_region || ROUND_TRIP_DEAD_BAND * round_trip_seconds > default_seconds {
            region_ids.clear();
        }
        Self { region_ids, round_trip_seconds }
    }

    /// Returns the indices and round trips of the `next_members` in the region of `member_id` that `reported` lacks.
    /// A full report names the nearest members, so it disproves the claims of the others.
    pub fn list_assumed_links(
        &self,
        member_id: MemberId,
        reported: &[(MemberId, u16)],
        next_members: &[MemberId],
    ) -> Vec<(usize, f64)> {
        let region_id = self.region_ids.get(&member_id).filter(|_| reported.len() < MAX_REPORTED_PEER_COUNT);
        let is_assumed = |peer: &MemberId| {
            region_id.is_some() && self.region_ids.get(peer) == region_id && reported.iter().all(|(id, _)| id != peer)
        };
        let indices = (0..next_members.len()).filter(|index| is_assumed(&next_members[*index]));
        indices.map(|index| (index, self.round_trip_seconds)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::Performance;

    /// Returns the assumed links of member 0 to the others, whose IDs are their indices in `region_ids`.
    fn list_links(region_ids: [u32; 4], round_trips: &[(MemberId, u16)]) -> Vec<(usize, f64)> {
        let performance = Performance { round_trips: round_trips.to_vec(), ..Performance::default() };
        let claims = (0..).map(MemberId).zip(region_ids).collect();
        let regions = Regions::from_claims(claims, &[(MemberId(0), &performance)].into(), 0.125);
        regions.list_assumed_links(MemberId(0), round_trips, &[1, 2, 3].map(MemberId))
    }

    #[test]
    fn assume_short_links_within_a_region_unless_measurements_disagree() {
        assert_eq!(list_links([7, 7, 8, 7], &[]), [(0, 0.03125), (2, 0.03125)]);
        assert_eq!(list_links([7, 7, 8, 7], &[(MemberId(1), 50)]), [(2, 0.05)]);
        assert_eq!(list_links([7, 7, 8, 7], &[(MemberId(1), 120)]), []);
        assert_eq!(list_links([7; 4], &[]), []);
    }
}
