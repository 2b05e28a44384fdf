//! The evidence that a restarted member needs before it votes or acknowledges entries.
//!
//! Its disk may be an old copy that lacks votes and entries. Any quorum that counted them has other members, so reports
//! from enough voters bound what is missing. A bare majority is not enough, and also needs a quorum of witnesses.
//!
//! The rule does no I/O and reads no clock, so that a simulator can drive it. Time only delays the use of the
//! witnesses; it never replaces evidence.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::{PeerId, RaftId};

/// A restart on the evidence of witnesses skips this many terms. An absent voter may hold entries of terms that no
/// witness has seen, and Raft would take those for the new entries with the same term and index.
pub(crate) const SKIPPED_TERM_COUNT: u64 = 1 << 16;

/// The term and index of a log entry. Of two logs, the one with the greater last position is newer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    /// The term in which the entry was proposed.
    pub term: u64,
    /// The entry's index.
    pub index: u64,
}

/// What nodes outside the group know to be committed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Witnessed {
    /// The highest index of a committed entry.
    pub index: u64,
    /// The highest term in which an entry was committed.
    pub term: u64,
    /// Whether a quorum of witnesses has confirmed, since this process started, that it knows of nothing later.
    pub has_quorum: bool,
}

impl Witnessed {
    /// Keeps `self.has_quorum`, because another process's quorum may predate this one.
    fn merge_with(self, other: Self) -> Self {
        Self { index: self.index.max(other.index), term: self.term.max(other.term), ..self }
    }

    fn is_covered_by(self, last_entry: LogPosition) -> bool {
        last_entry.index >= self.index && last_entry.term >= self.term
    }
}

/// A summary of one member's disk.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogSummary {
    /// The highest term in which the member has voted or followed a leader.
    pub term: u64,
    /// The last entry, committed or not.
    pub last_entry: LogPosition,
    /// The last entry that the member knows to be committed.
    pub committed: LogPosition,
    /// The newest membership: one set, or two during a change. A report omits it if it equals the asker's.
    pub voter_sets: Vec<BTreeSet<RaftId>>,
}

/// The oldest log that a member may help elect.
#[derive(Clone, Copy, Debug, Default)]
pub struct VoteFloor {
    committed: LogPosition,
    witnessed: Witnessed,
    /// The newest reported entry. It may be uncommitted and its only holder may fail, so from the given time on, a
    /// quorum of witnesses overrides it.
    tentative: Option<(LogPosition, Instant)>,
    /// The restart has needed the evidence of witnesses.
    pub(crate) is_witnessed: bool,
}

impl VoteFloor {
    /// Returns whether a log that ends at `last_entry` may get this member's vote.
    pub fn permits_candidate(&self, last_entry: LogPosition, witnessed: Witnessed, now: Instant) -> bool {
        last_entry >= self.committed
            && witnessed.merge_with(self.witnessed).is_covered_by(last_entry)
            && self.tentative.is_none_or(|(entry, time)| last_entry >= entry || (witnessed.has_quorum && now >= time))
    }

    /// Returns whether the newest reported entry is overdue in this member's log, which ends at `last_entry`.
    pub fn requires_witnesses(&self, last_entry: LogPosition, now: Instant) -> bool {
        self.tentative.is_some_and(|(entry, time)| last_entry < entry && now >= time)
    }

    /// Returns the term below which every leader is deposed.
    pub fn get_witnessed_term(&self, witnessed: Witnessed) -> u64 {
        self.witnessed.term.max(witnessed.term)
    }
}

/// What a restarted member does next.
#[derive(Clone, Copy, Debug)]
pub enum RestartDecision {
    /// Too few voters have reported, or none of them has the witnessed entries.
    AwaitVoters,
    /// A bare majority has reported. It needs another voter or a quorum of witnesses.
    AwaitWitnesses,
    /// The member may participate.
    Participate {
        /// The member abstains up to this term.
        term: u64,
        /// The limit on its later votes.
        floor: VoteFloor,
    },
}

/// The reports that a restarted member has collected.
#[derive(Debug)]
pub struct RestartRule {
    own_id: RaftId,
    own_voter_sets: Vec<BTreeSet<RaftId>>,
    /// The maximum of each field over all reports, with the membership of the newest log.
    newest: LogSummary,
    witnessed: Witnessed,
    reporters: BTreeSet<RaftId>,
    inquiry_timeout: Duration,
    majority_time: Option<Instant>,
}

impl RestartRule {
    /// `inquiry_timeout` is how long the member waits for voters before it turns to the witnesses.
    pub fn new(own_id: RaftId, own_log: LogSummary, inquiry_timeout: Duration) -> Self {
        Self {
            own_id,
            own_voter_sets: own_log.voter_sets.clone(),
            newest: own_log,
            witnessed: Witnessed::default(),
            reporters: BTreeSet::new(),
            inquiry_timeout,
            majority_time: None,
        }
    }

    /// Returns the other voters of this member's membership and of the newest one.
    pub fn get_recipients(&self) -> BTreeSet<PeerId> {
        let voters = self.own_voter_sets.iter().chain(&self.newest.voter_sets).flatten();
        voters.map(|id| id.peer).filter(|peer| *peer != self.own_id.peer).collect()
    }

    /// Returns the newest membership's voters that have not reported under any Raft ID.
    pub fn get_awaited_peers(&self) -> BTreeSet<PeerId> {
        let voters = self.newest.voter_sets.iter().flatten().map(|id| id.peer);
        voters.filter(|peer| *peer != self.own_id.peer && !self.reporters.iter().any(|id| id.peer == *peer)).collect()
    }

    /// Records the state that `sender` had at some time after this member's restart.
    pub fn add_report(&mut self, sender: RaftId, log: LogSummary, witnessed: Witnessed) {
        self.reporters.retain(|id| id.peer != sender.peer);
        self.reporters.insert(sender);
        self.witnessed = self.witnessed.merge_with(witnessed);
        let newest = &mut self.newest;
        newest.term = newest.term.max(log.term);
        newest.committed = newest.committed.max(log.committed);
        if log.last_entry > newest.last_entry {
            newest.last_entry = log.last_entry;
            newest.voter_sets = if log.voter_sets.is_empty() { self.own_voter_sets.clone() } else { log.voter_sets };
        }
    }

    /// Decides from the reports so far and from what this member's own witnesses have said.
    pub fn evaluate_evidence(&mut self, witnessed: Witnessed, now: Instant) -> RestartDecision {
        let mut term = self.newest.term;
        // A sole voter is a bare majority, whose old disk may lack the entry that has added other voters.
        let is_sole_voter = self.reporters.is_empty() && self.get_recipients().is_empty();
        if is_sole_voter || (!self.get_awaited_peers().is_empty() && !self.intersects_every_quorum()) {
            if !self.has_majority(&self.own_voter_sets) && !self.has_majority(&self.newest.voter_sets) {
                return RestartDecision::AwaitVoters;
            }
            let is_early = !is_sole_voter && now < *self.majority_time.get_or_insert(now) + self.inquiry_timeout;
            if is_early || !witnessed.merge_with(self.witnessed).is_covered_by(self.newest.last_entry) {
                return RestartDecision::AwaitVoters;
            }
            if !witnessed.has_quorum {
                return RestartDecision::AwaitWitnesses;
            }
            term = term.saturating_add(SKIPPED_TERM_COUNT);
        }
        let tentative = Some((self.newest.last_entry, now + self.inquiry_timeout));
        let is_witnessed = term > self.newest.term;
        let floor = VoteFloor { committed: self.newest.committed, witnessed: self.witnessed, tentative, is_witnessed };
        RestartDecision::Participate { term, floor }
    }

    fn intersects_every_quorum(&self) -> bool {
        self.newest.voter_sets.iter().all(|voters| voters.intersection(&self.reporters).count() * 2 >= voters.len())
    }

    fn has_majority(&self, voter_sets: &[BTreeSet<RaftId>]) -> bool {
        let is_present = |id: &&RaftId| **id == self.own_id || self.reporters.contains(id);
        voter_sets.iter().all(|voters| voters.iter().filter(is_present).count() * 2 > voters.len())
    }
}
