//! A started node signs no vote until it has reached the heights that a quorum reported after its start. A read barrier
//! also waits for the heights at which those validators have precommitted.
//!
//! That quorum includes at most `f` validators that know of lost votes. It waits for more than two thirds for a while if
//! all have just started, because an old disk need not know that it is one (`journal/lost-votes.md`).
//!
//! Reports are signed and cover the query's nonce, so other validators can collect and relay them across cut links.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use super::Engine;
use crate::error::check_limit;
use crate::{
    Application, Committee, Digest, Error, HeightQuery, HeightReport, MAX_VALIDATOR_COUNT, Message, NodeId, Signature,
    SignedDigest, Time,
};

/// A large committee relays a query only after one retry for this many validators. If all of them start at once, the
/// relayed queries take `n³` signature verifications, whereas direct answers normally suffice.
const VALIDATORS_PER_DIRECT_RETRY: usize = 4;

/// The reports for one node's latest query.
pub(super) struct HeightReports {
    nonce: u64,
    /// If positive, this node sends the query to some peers at its next retry.
    hop_count: usize,
    /// How often this node has sent the query, if it is its own.
    request_count: usize,
    reports: BTreeMap<NodeId, HeightReport>,
}

impl HeightReports {
    pub fn new(nonce: u64) -> Self {
        Self { nonce, hop_count: 0, request_count: 0, reports: BTreeMap::new() }
    }

    fn hash_reporters(&self) -> Digest {
        Digest::compute("reporters", &self.reports)
    }

    fn requires_report(&self, peer: &NodeId, report: &HeightReport) -> bool {
        self.reports.get(peer).is_none_or(|known| report.replaces_report(known))
    }

    fn create_request(&self, requester: NodeId, hop_count: usize) -> Message {
        let query = HeightQuery { requester, nonce: self.nonce };
        Message::HeightRequest { query, hop_count, reporters_digest: self.hash_reporters() }
    }
}

impl HeightReport {
    fn compute_digest(&self, chain_id: Digest, query: HeightQuery) -> Digest {
        Digest::compute("height report", &(chain_id, query, Self { signature: Signature::default(), ..*self }))
    }

    /// Whether a later report of the same validator may differ in a way that matters to a catch-up.
    fn is_provisional(&self) -> bool {
        !self.is_voting || self.has_lost_votes
    }

    /// A final report stays, so that a catch-up does not chase a growing chain.
    fn replaces_report(&self, known: &Self) -> bool {
        let get_order = |it: &Self| (it.height, !it.has_lost_votes, it.is_voting);
        known.is_provisional() && get_order(self) > get_order(known)
    }
}

#[derive(Default)]
pub(super) struct CatchUp {
    /// The tip's height and committee when this node caught up.
    completion: Option<(u64, Committee)>,
    /// Since when this node has reached the reports of a quorum.
    quorum_time: Option<Duration>,
}

impl CatchUp {
    pub fn is_complete(&self) -> bool {
        self.completion.is_some()
    }
}

/// Why a started validator does not vote, although a quorum has answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CatchUpWait {
    /// See [`crate::Config::restart_delay`].
    MoreValidators { remaining_duration: Duration },
    /// Of the validators that have answered, `lost_count` have lost their votes, and only `tolerated_count` of them count.
    IntactLogs { lost_count: usize, tolerated_count: usize },
}

#[derive(Default)]
struct ReportCounts {
    total: usize,
    lost: usize,
    /// Includes at most `f` validators that have lost their votes.
    effective: usize,
    /// The validators with intact logs that vote.
    voting: usize,
}

/// One query serves all barriers that were requested before it.
#[derive(Default)]
pub(super) struct ReadBarriers {
    requested_id: u64,
    /// The last barrier that this node's present query serves.
    queried_id: Option<u64>,
}

impl<A: Application> Engine<A> {
    /// Returns the ID of a barrier. Once it has passed, this node has every block that any node committed before this call.
    pub fn request_read_barrier(&mut self, now: Time) -> u64 {
        self.now = now;
        self.barriers.requested_id += 1;
        if self.barriers.queried_id.is_none() {
            self.begin_barrier_query();
        }
        self.advance_state();
        self.barriers.requested_id
    }

    fn begin_barrier_query(&mut self) {
        self.barriers.queried_id = Some(self.barriers.requested_id);
        let nonce = self.draw_random_number();
        let mut own = HeightReports::new(nonce);
        own.reports.insert(self.node_id, self.sign_report(HeightQuery { requester: self.node_id, nonce }));
        self.broadcast_message(own.create_request(self.node_id, 0));
        self.height_reports.insert(self.node_id, own);
    }

    fn create_report(&self) -> HeightReport {
        HeightReport {
            height: self.tip.height,
            precommit_round: self.state.as_ref().and_then(|state| state.find_precommit_round()),
            is_voting: self.is_voting(),
            has_lost_votes: self.application.has_lost_votes(),
            signature: Signature::default(),
        }
    }

    fn sign_report(&self, query: HeightQuery) -> HeightReport {
        let report = self.create_report();
        HeightReport { signature: self.signer.sign_digest(report.compute_digest(self.tip.chain_id, query)), ..report }
    }

    /// Queries the validators that have not reported, and forwards other validators' queries to `relays`.
    pub(super) fn request_heights(&mut self, relays: &[NodeId]) {
        let is_required = self.state.is_some() || self.barriers.queried_id.is_some();
        let is_large = self.has_large_committee();
        if let Some(own) = self.height_reports.get_mut(&self.node_id).filter(|_| is_required) {
            let mut recipients = self.tip.committee.get_validators().to_vec();
            let is_direct = is_large
                && (own.request_count < recipients.len() / VALIDATORS_PER_DIRECT_RETRY
                    || self.catch_up.quorum_time.is_some());
            own.request_count += 1;
            let request = own.create_request(self.node_id, if is_direct { 0 } else { recipients.len() });
            let is_outdated = |it: &HeightReport| it.has_lost_votes || (!it.is_voting && it.height < self.tip.height);
            recipients.retain(|peer| relays.contains(peer) || own.reports.get(peer).is_none_or(is_outdated));
            self.send_message(recipients, request);
        }
        let requests: Vec<_> = self
            .height_reports
            .iter_mut()
            .filter_map(|(requester, known)| {
                let hop_count = std::mem::take(&mut known.hop_count).checked_sub(1)?;
                Some(known.create_request(*requester, hop_count))
            })
            .collect();
        for request in requests {
            self.send_message(relays.iter().copied(), request);
        }
    }

    pub(super) fn handle_height_request(
        &mut self,
        sender: NodeId,
        query: HeightQuery,
        hop_count: usize,
        reporters_digest: Digest,
    ) {
        if query.requester == self.node_id || self.halted_height.is_some() {
            return;
        }
        // Only validators' queries are stored and relayed, which bounds the memory.
        if self.tip.committee.find_index(query.requester).is_none() {
            let reports = BTreeMap::from([(self.node_id, self.sign_report(query))]);
            return self.send_message([sender], Message::HeightResponse { query, reports });
        }
        let known = self.height_reports.remove(&query.requester).filter(|known| known.nonce == query.nonce);
        let mut known = known.unwrap_or_else(|| HeightReports::new(query.nonce));
        if known.requires_report(&self.node_id, &self.create_report()) {
            known.reports.insert(self.node_id, self.sign_report(query));
        }
        known.hop_count = known.hop_count.max(hop_count).min(self.tip.committee.get_validators().len());
        if known.hash_reporters() != reporters_digest {
            self.send_message([sender], Message::HeightResponse { query, reports: known.reports.clone() });
        }
        self.height_reports.insert(query.requester, known);
    }

    pub(super) fn handle_height_response(
        &mut self,
        query: HeightQuery,
        mut reports: BTreeMap<NodeId, HeightReport>,
    ) -> Result<(), Error> {
        check_limit("report_count", reports.len(), MAX_VALIDATOR_COUNT)?;
        let Some(known) = self.height_reports.get_mut(&query.requester).filter(|known| known.nonce == query.nonce)
        else {
            return Ok(());
        };
        reports.retain(|peer, it| known.requires_report(peer, it) && self.tip.committee.find_index(*peer).is_some());
        let create_item = |(signer, report): (&NodeId, &HeightReport)| SignedDigest {
            signer: *signer,
            digest: report.compute_digest(self.tip.chain_id, query),
            signature: report.signature,
        };
        if !self.signer.verify_batch(&reports.iter().map(create_item).collect::<Vec<_>>()) {
            return Err(Error::InvalidHeightReport { nonce: query.nonce });
        }
        known.reports.extend(reports);
        Ok(())
    }

    /// Counts the validators that satisfy `is_reached`. This node is one, and its report may be missing.
    fn count_reports(&self, own: &HeightReports, is_reached: impl Fn(&HeightReport) -> bool) -> ReportCounts {
        let mut counts = ReportCounts::default();
        for peer in self.tip.committee.get_validators() {
            let (has_lost_votes, is_voting) = match own.reports.get(peer) {
                Some(report) if is_reached(report) => (report.has_lost_votes, report.is_voting),
                None if *peer == self.node_id => (self.application.has_lost_votes(), false),
                _ => continue,
            };
            counts.total += 1;
            counts.lost += usize::from(has_lost_votes);
            counts.voting += usize::from(is_voting && !has_lost_votes);
        }
        counts.effective = counts.total - counts.lost.saturating_sub(self.tip.committee.get_fault_tolerance());
        counts
    }

    /// Whether this node has everything that the validator of `report` had, including the block that it had locked.
    fn has_reached_report(&self, report: &HeightReport) -> bool {
        let valid_round = self.state.as_ref().and_then(|state| state.get_valid_proposal()).map(|(round, _)| round);
        match report.height.cmp(&self.tip.height) {
            // A validator that has just started finds out whether its disk is old only from the later blocks.
            Ordering::Less => report.is_voting,
            Ordering::Equal => report.precommit_round <= valid_round,
            Ordering::Greater => false,
        }
    }

    /// Says why this validator does not vote, although a quorum has answered.
    pub fn get_catch_up_wait(&self) -> Option<CatchUpWait> {
        let own = self.height_reports.get(&self.node_id).filter(|_| !self.catch_up.is_complete())?;
        let (counts, committee) = (self.count_reports(own, |it| self.has_reached_report(it)), &self.tip.committee);
        match self.catch_up.quorum_time {
            Some(time) => Some(CatchUpWait::MoreValidators {
                remaining_duration: (time + self.config.restart_delay).saturating_sub(self.now.monotonic),
            }),
            None => (counts.total >= committee.get_quorum()).then(|| CatchUpWait::IntactLogs {
                lost_count: counts.lost,
                tolerated_count: committee.get_fault_tolerance(),
            }),
        }
    }

    fn has_caught_up(&mut self) -> bool {
        let Some(own) = self.height_reports.get(&self.node_id) else { return false };
        let (counts, committee) = (self.count_reports(own, |it| self.has_reached_report(it)), &self.tip.committee);
        let (now, has_quorum) = (self.now.monotonic, counts.effective >= committee.get_quorum());
        self.catch_up.quorum_time = has_quorum.then(|| self.catch_up.quorum_time.unwrap_or(now));
        self.catch_up.quorum_time.is_some_and(|quorum_time| {
            counts.effective >= committee.get_supermajority()
                || counts.total == committee.get_validators().len()
                || counts.voting > committee.get_fault_tolerance()
                || now >= quorum_time + self.config.restart_delay
        })
    }

    /// Returns the only block for which this validator may vote. At its first height it may have precommitted any block
    /// that a quorum has prevoted, in a log that it no longer has.
    pub(super) fn find_inherited_lock(&self) -> Option<Digest> {
        self.catch_up.completion.as_ref().filter(|(height, _)| *height == self.tip.height)?;
        Some(self.state.as_ref()?.get_valid_proposal()?.1.block.header.compute_digest())
    }

    /// A validator with lost votes may have voted in the next committee too, of which its reports say nothing.
    pub(super) fn repeat_outdated_catch_up(&mut self) {
        let is_outdated = |(_, committee): &(u64, Committee)| *committee != self.tip.committee;
        if self.application.has_lost_votes() && self.catch_up.completion.as_ref().is_some_and(is_outdated) {
            self.catch_up = CatchUp::default();
            self.begin_catch_up_query();
        }
    }

    fn begin_catch_up_query(&mut self) {
        let nonce = self.draw_random_number();
        self.height_reports.entry(self.node_id).or_insert_with(|| HeightReports::new(nonce));
    }

    pub(super) fn update_catch_up(&mut self) {
        while self.halted_height.is_none() && self.height_reports.contains_key(&self.node_id) {
            if !self.catch_up.is_complete() && self.has_caught_up() {
                let completion = Some((self.tip.height, self.tip.committee.clone()));
                self.catch_up = CatchUp { completion, quorum_time: None };
            }
            let own = &self.height_reports[&self.node_id];
            // A commit elsewhere needs a quorum of precommits, and so that of a correct validator among these.
            let is_passed = |it: &HeightReport| (it.height, it.precommit_round) <= (self.tip.height, None);
            let is_complete = match self.barriers.queried_id {
                Some(_) => self.count_reports(own, is_passed).effective >= self.tip.committee.get_quorum(),
                None => self.catch_up.is_complete(),
            };
            if !is_complete {
                return;
            }
            self.height_reports.remove(&self.node_id);
            if let Some(passed_id) = self.barriers.queried_id.take() {
                self.outputs.passed_barrier_id = Some(passed_id);
                if passed_id < self.barriers.requested_id {
                    self.begin_barrier_query();
                } else if !self.catch_up.is_complete() {
                    self.begin_catch_up_query();
                }
            }
        }
    }
}
