//! The members' reports of their ledgers, and what they rule out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use crate::context::Environment;
use crate::identity::PublicKey;
use crate::ledger::admission::Proposal;
use crate::ledger::committee::VALIDATOR_STAGE_COUNT;
use crate::ledger::recovery::LedgerSummary;
use crate::ledger::{Ledger, MemberId};
use crate::message::LedgerReport;
use crate::version::Digest;

/// A node knows the restarts of its ledger, of its promise and of two documents, and lists them with and without its last promise.
const MAX_REPORTED_RESTART_COUNT: usize = 8;

/// Returns the members that may hold a ledger or a saved version, each with its stage.
pub(super) fn list_recipients(environment: &Environment, ledger: &Ledger) -> BTreeMap<PublicKey, usize> {
    // An evicted member may have its stage's last copy. It connects to the voters when it returns.
    let is_returning = |id, identity| ledger.is_quorum_member(id) && environment.links.contains_key(identity);
    let members = ledger.members.iter().filter(|(id, member)| {
        !ledger.admission.is_removed(**id)
            && (ledger.is_replica(**id) || ledger.admission.is_active(**id) || is_returning(**id, &member.public_key))
    });
    members.map(|(_, member)| (member.public_key, member.stage_index)).collect()
}

pub(super) fn is_vetted_member(ledger: &Ledger, identity: &PublicKey) -> bool {
    ledger.find_member_id(identity).is_some_and(|id| ledger.is_quorum_member(id))
}

/// Whether `peers` are vetted members of more operators than may lie.
pub(crate) fn exceeds_fault_tolerance<'a>(ledger: &Ledger, peers: impl IntoIterator<Item = &'a PublicKey>) -> bool {
    let members = peers.into_iter().filter_map(|peer| ledger.find_member_id(peer));
    let operators = members.filter(|id| ledger.is_quorum_member(*id)).filter_map(|id| ledger.get_operator(id));
    BTreeSet::from_iter(operators).len() > ledger.get_committee().get_fault_tolerance().max(1)
}

/// Whether `base` and the ledger of `summary` each have an entry that the other lacks, or may have one.
pub(super) fn has_other_history(base: &Ledger, summary: &LedgerSummary) -> bool {
    !base.contains_ledger(&summary.id) && !summary.contains_ledger(&base.compute_id())
}

#[derive(Default)]
pub(super) struct LedgerReports {
    /// Each member's latest report, and when it arrived.
    reports: BTreeMap<PublicKey, (LedgerReport, Instant)>,
    /// The authentic restarts that vetted members have promised or seen, by [`Proposal::compute_restart_digest`].
    restarts: BTreeMap<Digest, Proposal>,
}

impl LedgerReports {
    /// Ignores a `peer` that `ledger` does not name.
    pub fn insert_report(&mut self, ledger: &Ledger, now: Instant, peer: PublicKey, mut report: LedgerReport) {
        let is_bounded = report.archived_ledger.iter().chain([&report.ledger]).all(|it| it.lineage.is_bounded());
        if !is_bounded || ledger.find_member_id(&peer).is_none() {
            return;
        }
        for proposal in std::mem::take(&mut report.restarts).into_iter().take(MAX_REPORTED_RESTART_COUNT) {
            let digest = proposal.compute_restart_digest();
            if !self.restarts.contains_key(&digest)
                && is_vetted_member(ledger, &peer)
                && ledger.genesis.verify_with_any_founders(|genesis| proposal.verify_signatures(genesis)).is_ok()
            {
                self.restarts.insert(digest, proposal);
            }
        }
        self.reports.insert(peer, (report, now));
    }

    pub fn get_report(&self, peer: &PublicKey) -> Option<&LedgerReport> {
        self.reports.get(peer).map(|(report, _)| report)
    }

    pub fn get_report_time(&self, peer: &PublicKey) -> Option<Instant> {
        self.reports.get(peer).map(|(_, time)| *time)
    }

    pub fn list_reports(&self) -> impl Iterator<Item = (&PublicKey, &LedgerReport)> {
        self.reports.iter().map(|(peer, (report, _))| (peer, report))
    }

    /// Returns the lower median of the clocks of the vetted members of `ledger` at `now`.
    pub fn compute_median_time(&self, ledger: &Ledger, now: Instant) -> Option<Duration> {
        let reports = self.reports.iter().filter(|(peer, _)| is_vetted_member(ledger, peer));
        let mut times = Vec::from_iter(reports.map(|(_, (report, time))| report.unix_time.saturating_add(now - *time)));
        times.sort_unstable();
        times.get(times.len().checked_sub(1)? / 2).copied()
    }

    pub fn has_restart(&self, digest: &Digest) -> bool {
        self.restarts.contains_key(digest)
    }

    /// Returns the restarts other than the one with `own_digest`.
    fn list_other_restarts(&self, own_digest: Option<Digest>) -> impl Iterator<Item = &Proposal> {
        self.restarts.iter().filter(move |(digest, _)| Some(**digest) != own_digest).map(|(_, proposal)| proposal)
    }

    /// Returns the highest generation that a restart other than the one with `own_digest` has used.
    pub fn find_used_generation(&self, own_digest: Option<Digest>) -> u64 {
        self.list_other_restarts(own_digest).filter_map(Proposal::get_recovery_generation).max().unwrap_or(0)
    }

    /// Returns the restart of the highest generation, unless another one has used that generation too.
    pub fn find_latest_restart(&self) -> Option<&Proposal> {
        let (digest, latest) = self.restarts.iter().max_by_key(|(_, proposal)| proposal.get_recovery_generation())?;
        (latest.get_recovery_generation() > Some(self.find_used_generation(Some(*digest)))).then_some(latest)
    }

    /// Says why the restart with `own_digest` could give up a final entry, if it continues `base` with the reports of the
    /// members that satisfy `has_answered`.
    pub fn describe_possible_loss(
        &self,
        base: &Ledger,
        own_digest: Option<Digest>,
        has_answered: impl Fn(&PublicKey) -> bool,
    ) -> Option<String> {
        let mut vetted_reports = self.list_reports().filter(|(peer, _)| is_vetted_member(base, peer));
        let conflict = vetted_reports.find_map(|(peer, report)| {
            if has_other_history(base, &report.ledger) {
                return Some(format!("{peer} holds another history, with {}", report.ledger.id.describe_ledger()));
            }
            // A later restart has resolved the fork that an earlier generation has seen.
            let is_unresolved = report.is_halted && base.compare_generation(report.ledger.id.index).is_le();
            is_unresolved.then(|| format!("{peer} has stopped because of another history"))
        });
        if conflict.is_some() {
            return conflict;
        }
        let has_report = |identity: &PublicKey| self.get_report(identity).is_some() && has_answered(identity);
        let has_member_report = |id: MemberId| base.members.get(&id).is_some_and(|it| has_report(&it.public_key));
        // A restart shrinks the committee, to as few as two validators, so one silent member and one old disk can hide its
        // entries. One that has accepted a loss may also have continued a ledger with other members than those of `base`.
        let validator_stages = 1..base.get_stage_count().min(VALIDATOR_STAGE_COUNT);
        let has_silent_replica = !validator_stages.flat_map(|it| base.get_quorum_replicas(it)).all(has_member_report);
        let may_have_continued = |proposal: &&Proposal| {
            let voters = proposal.get_recovery_voters().unwrap_or_default();
            proposal.accepts_loss() || has_silent_replica || !voters.iter().all(has_report)
        };
        let restarts = self.list_other_restarts(own_digest).filter(may_have_continued);
        let is_executed =
            |proposal: &Proposal| base.admission.list_recoveries().any(|it| it.has_same_restart(proposal));
        let generation = restarts.filter(|it| !is_executed(it)).filter_map(Proposal::get_recovery_generation).max();
        if let Some(generation) = generation.filter(|generation| *generation >= base.get_generation_number()) {
            return Some(format!("the restart as generation {generation} may have continued among the silent nodes"));
        }
        // A quorum shares a validator with every commit only while at most `f` of it have lost their votes. The genesis
        // shows nothing about the committees that have followed it, and the majorities of releases up to 0.4.0 tolerate none.
        let tolerated_count =
            if base.index == 0 || base.has_raft_rules() { 0 } else { base.get_committee().get_fault_tolerance() };
        let has_lost_votes = |id: &MemberId| {
            let is_empty = |report: &LedgerReport| report.ledger.id.index == 0 && base.index > 0;
            has_member_report(*id)
                && self.get_report(&base.members[id].public_key).is_some_and(|it| it.has_lost_votes || is_empty(it))
        };
        let witnesses =
            base.list_validators().chain(base.replicas.iter().flatten().copied().filter(|_| base.has_raft_rules()));
        let uncounted_ids = BTreeSet::from_iter(witnesses.filter(has_lost_votes).skip(tolerated_count));
        let has_quorum = base.rules_out_later_entries(|id| has_member_report(id) && !uncounted_ids.contains(&id));
        (!has_quorum).then(|| {
            "no quorum of the validators has answered with intact disks, so silent nodes may have committed later saves, deposits or charges"
                .to_owned()
        })
    }
}
