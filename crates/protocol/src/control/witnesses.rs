//! The evidence that lets a restarted voter take part in a bare majority, although a voter's disk may be old.
//!
//! Every replica stores the ledger, so it is a witness of what has committed. The voter first obtains each newer ledger
//! that a witness claims, and then counts the witnesses that know of nothing later.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::Rng;

use crate::context::Context;
use crate::ledger::{Ledger, Lineage, MemberId};
use crate::message::{FeedMessage, Message, WitnessReport};

const REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// The number of old disks in each stage that a survey tolerates.
pub(crate) const TOLERATED_OLD_DISK_COUNT: usize = 1;

/// The witnesses of one stage that know of nothing beyond the voter's ledger.
#[derive(Clone, Copy, Debug)]
struct StageWitnesses {
    replica_count: usize,
    registered_count: usize,
    restarted_count: usize,
}

impl StageWitnesses {
    fn has_majority(self) -> bool {
        self.registered_count + self.restarted_count > self.replica_count / 2
    }

    /// Whether every majority of the stage contains one of these witnesses whose disk is not old.
    fn intersects_every_majority(self) -> bool {
        let current_count = self.registered_count + self.restarted_count.saturating_sub(TOLERATED_OLD_DISK_COUNT);
        2 * current_count >= self.replica_count
    }
}

pub(crate) struct WitnessSurvey {
    survey_id: u64,
    request_time: Option<Instant>,
    reports: BTreeMap<MemberId, WitnessReport>,
}

impl WitnessSurvey {
    pub fn new(context: &mut Context) -> Self {
        Self { survey_id: context.environment.rng.random(), request_time: None, reports: BTreeMap::new() }
    }

    pub fn record_report(&mut self, sender: MemberId, report: WitnessReport) {
        if report.survey_id == self.survey_id {
            self.reports.insert(sender, report);
        }
    }

    /// Asks the witnesses that do not count yet, at most once per `REQUEST_INTERVAL`.
    pub fn send_requests(&mut self, context: &mut Context) {
        if self.request_time.is_some_and(|time| context.now - time < REQUEST_INTERVAL) {
            return;
        }
        self.request_time = Some(context.now);
        let ledger = context.ledger;
        for witness in (1..ledger.get_stage_count()).flat_map(|stage_index| ledger.get_witnesses(stage_index)) {
            if !self.find_confirmation(ledger, witness).is_some_and(|report| report.is_registered) {
                context.send(witness, Message::Feed(FeedMessage::WitnessRequest { survey_id: self.survey_id }));
            }
        }
    }

    /// Says which witnesses are missing, or returns `None` if they form a quorum.
    pub fn describe_wait(&self, ledger: &Ledger) -> Option<String> {
        let stages: Vec<_> =
            (1..ledger.get_stage_count()).map(|index| (index, self.count_witnesses(ledger, index))).collect();
        let shortfall = match stages.iter().find(|(_, stage)| !stage.has_majority()) {
            Some((stage_index, stage)) => format!(
                "only {} of the {} replicas of stage {stage_index} confirm",
                stage.registered_count + stage.restarted_count,
                stage.replica_count
            ),
            None if stages.iter().any(|(_, stage)| stage.intersects_every_majority()) => return None,
            None => "no stage has a running majority, or one replica more than a majority, that confirms".to_owned(),
        };
        Some(format!(
            "this voter has restarted and cannot rule out an old disk: {shortfall} that step {} is the last saved step",
            ledger.get_saved_step()
        ))
    }

    fn find_confirmation(&self, ledger: &Ledger, witness: MemberId) -> Option<&WitnessReport> {
        self.reports.get(&witness).filter(|report| report.ledger_index <= ledger.index)
    }

    fn count_witnesses(&self, ledger: &Ledger, stage_index: usize) -> StageWitnesses {
        let mut stage = StageWitnesses { replica_count: 0, registered_count: 0, restarted_count: 0 };
        for witness in ledger.get_witnesses(stage_index) {
            stage.replica_count += 1;
            match self.find_confirmation(ledger, witness) {
                Some(report) if report.is_registered => stage.registered_count += 1,
                Some(_) => stage.restarted_count += 1,
                None => {}
            }
        }
        stage
    }
}

/// The reports of this witness on which a restart may still rely.
///
/// An absent voter can deliver an entry after the report, and the restart can then lose it. Consensus orders the
/// witness's next registration after the restart, so a ledger that has that registration is not lost.
#[derive(Default)]
pub(crate) struct PendingReports {
    /// Each reported ledger index, by the `registration_count` that follows the report.
    ledger_indices: BTreeMap<u64, u64>,
    /// Each voter's latest survey.
    survey_ids: BTreeMap<MemberId, u64>,
}

impl PendingReports {
    /// Returns whether `survey_id` is new. One registration covers all reports to a survey.
    pub fn record_survey(&mut self, voter: MemberId, survey_id: u64) -> bool {
        self.survey_ids.insert(voter, survey_id) != Some(survey_id)
    }

    pub fn record_report(&mut self, ledger_index: u64, registration_count: u64) {
        self.ledger_indices.entry(registration_count).or_insert(ledger_index);
    }

    pub fn handle_ledger_change(&mut self, context: &Context) {
        let recorded_count = context.ledger.members[&context.member_id].registration_count;
        self.ledger_indices.retain(|registration_count, _| *registration_count > recorded_count);
    }

    /// Returns the highest index whose confirmation may count this process. Returns `None` until it is registered,
    /// because an earlier process may have reported any index.
    pub fn get_confirmable_index(&self, context: &Context) -> Option<u64> {
        context.is_registered().then(|| self.ledger_indices.values().copied().min().unwrap_or(u64::MAX))
    }

    /// Omits the entries whose confirmation cannot have counted this node, because it may have fetched lost ones.
    pub fn get_attested_lineage(&self, context: &Context) -> Lineage {
        let index = self.get_confirmable_index(context).unwrap_or(context.environment.ledger_log.attested_index);
        context.ledger.get_lineage().get_prefix(index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tolerate_one_old_disk_among_restarted_witnesses() {
        let cases = [
            ((3, 2, 0), true),
            ((3, 1, 1), false),
            ((3, 0, 2), false),
            ((3, 0, 3), true),
            ((2, 0, 2), true),
            ((4, 0, 3), true),
            ((5, 2, 1), false),
            ((5, 1, 3), true),
        ];
        for ((replica_count, registered_count, restarted_count), expected) in cases {
            let stage = StageWitnesses { replica_count, registered_count, restarted_count };
            assert_eq!(stage.intersects_every_majority(), expected, "{stage:?}");
        }
    }
}
