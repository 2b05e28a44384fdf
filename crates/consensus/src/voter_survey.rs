//! Asks the voters for their membership, on behalf of a caller that is about to stop one of them.
//!
//! A member's own log cannot tell it that it was removed, because the leader stops replicating to it before that entry.
//! A membership that a majority of its own voters has as their newest is in the log of every later leader, so earlier
//! voters are not needed again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;

use crate::{PeerId, RaftId};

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
    /// The newest membership of this member and of each peer that has answered, and when it was recorded.
    reports: BTreeMap<RaftId, (Vec<BTreeSet<RaftId>>, Instant)>,
    request_time: Option<Instant>,
}

impl VoterSurvey {
    /// Starts a round. Returns the voters that recent reports name.
    pub fn start_round(&mut self, max_age: Duration) -> BTreeSet<PeerId> {
        self.request_time = Some(Instant::now());
        self.reports.retain(|_, (_, time)| time.elapsed() < max_age);
        self.reports.values().flat_map(|(voter_sets, _)| voter_sets).flatten().map(|id| id.peer).collect()
    }

    pub fn is_running(&self, max_age: Duration) -> bool {
        self.request_time.is_some_and(|time| time.elapsed() < max_age)
    }

    pub fn record_report(&mut self, sender: RaftId, voter_sets: Vec<BTreeSet<RaftId>>) {
        self.reports.retain(|id, _| id.peer != sender.peer);
        self.reports.insert(sender, (voter_sets, Instant::now()));
    }

    pub fn find_settled_voters(&self) -> Option<SettledVoters> {
        self.reports.values().find_map(|(voter_sets, _)| {
            let [voters] = voter_sets.as_slice() else { return None };
            let has_reported = |id: &&RaftId| self.reports.get(id).is_some_and(|(sets, _)| sets == voter_sets);
            let responders = BTreeSet::from_iter(voters.iter().filter(has_reported).map(|id| id.peer));
            (responders.len() * 2 > voters.len())
                .then(|| SettledVoters { voters: voters.iter().map(|id| id.peer).collect(), responders })
        })
    }
}
