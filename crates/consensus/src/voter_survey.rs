//! Asks the voters for their membership, on behalf of a caller that is about to stop one of them.
//!
//! A member's own log cannot tell it that it was removed, because the leader stops replicating to it before that entry.
//! A membership that a majority of its own voters has as their newest is in the log of every later leader, so earlier
//! voters are not needed again. Former voters and old disks can still report an earlier one, so a report of another
//! membership than this member's counts only if it comes from a newer log.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;

use crate::{LogSummary, PeerId, RaftId};

/// A membership that is not joint, and that a majority of its voters has as their newest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SettledVoters {
    /// The voters of the membership.
    pub voters: BTreeSet<PeerId>,
    /// The voters that have just reported the membership, under the Raft IDs that it names.
    pub responders: BTreeSet<PeerId>,
}

#[derive(Default)]
pub(crate) struct VoterSurvey {
    /// The log of this member and of each peer that has answered, and when it was recorded.
    reports: BTreeMap<RaftId, (LogSummary, Instant)>,
    /// Unlike this member's report, it stays valid outside a session.
    pub own_log: LogSummary,
    request_time: Option<Instant>,
}

impl VoterSurvey {
    /// Starts a round. Returns the voters that recent reports name.
    pub fn start_round(&mut self, max_age: Duration) -> BTreeSet<PeerId> {
        self.request_time = Some(Instant::now());
        self.reports.retain(|_, (_, time)| time.elapsed() < max_age);
        self.reports.values().flat_map(|(log, _)| &log.voter_sets).flatten().map(|id| id.peer).collect()
    }

    pub fn is_running(&self, max_age: Duration) -> bool {
        self.request_time.is_some_and(|time| time.elapsed() < max_age)
    }

    pub fn record_report(&mut self, sender: RaftId, log: LogSummary) {
        self.reports.retain(|id, _| id.peer != sender.peer);
        self.reports.insert(sender, (log, Instant::now()));
    }

    /// Of several settled memberships, returns the one whose oldest responder has the newest log.
    pub fn find_settled_voters(&self) -> Option<SettledVoters> {
        let is_recent =
            |log: &LogSummary| log.voter_sets == self.own_log.voter_sets || log.last_entry > self.own_log.last_entry;
        let candidates = self.reports.values().filter_map(|(LogSummary { voter_sets, .. }, _)| {
            let [voters] = voter_sets.as_slice() else { return None };
            let logs = voters.iter().filter_map(|id| Some((id.peer, &self.reports.get(id)?.0)));
            let logs = logs.filter(|(_, log)| log.voter_sets == *voter_sets && is_recent(log));
            let oldest_entry = logs.clone().map(|(_, log)| log.last_entry).min()?;
            let responders = BTreeSet::from_iter(logs.map(|(peer, _)| peer));
            (responders.len() * 2 > voters.len()).then(|| {
                (oldest_entry, SettledVoters { voters: voters.iter().map(|id| id.peer).collect(), responders })
            })
        });
        candidates.max_by_key(|(oldest_entry, _)| *oldest_entry).map(|(_, settled)| settled)
    }
}
