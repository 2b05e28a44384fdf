//! Keeps heartbeats small while many versions are unsaved: a member sends each acknowledgement once, and its lead
//! retains it. The oldest is in every heartbeat, so a lost heartbeat delays a save by at most one more.

use super::certificates::MAX_RECORDS_PER_STAGE;
use crate::message::MemberReport;
use crate::version::Acknowledgement;

fn is_listed(votes: &[Acknowledgement], vote: &Acknowledgement) -> bool {
    votes.iter().any(|listed| listed.record == vote.record)
}

/// Returns the oldest of `votes`, and those that are not in `sent_votes`.
pub(super) fn select_unsent_votes(votes: &[Acknowledgement], sent_votes: &[Acknowledgement]) -> Vec<Acknowledgement> {
    votes.iter().take(1).chain(votes.iter().skip(1).filter(|vote| !is_listed(sent_votes, vote))).cloned().collect()
}

/// Adds the votes of the sender's `previous` report that `report` omits: those of its attempt that follow its oldest.
pub(super) fn restore_omitted_votes(report: &mut MemberReport, previous: &MemberReport) {
    let votes = &mut report.acknowledgements;
    let Some(oldest) = votes.first().filter(|_| report.incarnation == previous.incarnation) else { return };
    let get_position = |vote: &Acknowledgement| vote.record.version.position;
    let omitted = previous.acknowledgements.iter().take(MAX_RECORDS_PER_STAGE).filter(|vote| {
        vote.record.attempt == oldest.record.attempt
            && get_position(vote) > get_position(oldest)
            && votes.iter().all(|sent| get_position(sent) != get_position(vote))
    });
    votes.extend(omitted.cloned().collect::<Vec<_>>());
    votes.sort_by_key(get_position);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::identity::SecretKey;
    use crate::version::{Digest, Position, Version, VersionRecord};

    fn create_report(steps: std::ops::Range<u64>, attempt: u64) -> MemberReport {
        let get_version = |step| Version { position: Position { step, epoch: 0 }, digest: Digest([0; 32]) };
        let votes = steps.map(|step| {
            let (version, parent) = (get_version(step), Some(get_version(step - 1)));
            let record = VersionRecord { parent, ..VersionRecord::from_saved_version(version, attempt) };
            record.acknowledge(&SecretKey::from_bytes([1; 32]), 0)
        });
        MemberReport { acknowledgements: votes.collect(), ..MemberReport::default() }
    }

    #[test]
    fn lead_restores_exactly_the_votes_that_the_member_holds() {
        let previous = create_report(1..9, 0);
        for (steps, attempt, sent_count) in [(1..9, 0, 1), (3..11, 0, 3), (9..11, 0, 2), (2..4, 1, 2), (5..5, 0, 0)] {
            let expected = create_report(steps, attempt).acknowledgements;
            let acknowledgements = select_unsent_votes(&expected, &previous.acknowledgements);
            assert_eq!(acknowledgements.len(), sent_count);
            let mut report = MemberReport { acknowledgements, ..MemberReport::default() };
            restore_omitted_votes(&mut report, &previous);
            assert!(
                report.acknowledgements.iter().map(|vote| &vote.record).eq(expected.iter().map(|vote| &vote.record))
            );
        }
    }

    #[test]
    fn lead_retains_the_votes_after_a_lost_one() {
        let mut report = create_report(1..2, 0);
        restore_omitted_votes(&mut report, &create_report(3..5, 0));
        assert!(report.acknowledgements.iter().map(|vote| vote.record.version.position.step).eq([1, 3, 4]));
    }
}
