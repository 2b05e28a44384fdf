//! A started node signs no vote until it has reached the heights that a quorum reported after its start. A read barrier
//! also waits for the heights at which those validators have precommitted.
//!
//! Reports are signed and cover the query's nonce, so other validators can collect and relay them across cut links.

use std::collections::BTreeMap;

use super::Engine;
use crate::error::check_limit;
use crate::{
    Application, Digest, Error, HeightQuery, HeightReport, MAX_VALIDATOR_COUNT, Message, NodeId, SignedDigest, Time,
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
        Digest::compute("reporters", &self.reports.keys().collect::<Vec<_>>())
    }

    fn create_request(&self, requester: NodeId, hop_count: usize) -> Message {
        let query = HeightQuery { requester, nonce: self.nonce };
        Message::HeightRequest { query, hop_count, reporters_digest: self.hash_reporters() }
    }
}

fn hash_report(chain_id: Digest, query: HeightQuery, height: u64, has_precommit: bool) -> Digest {
    Digest::compute("height report", &(chain_id, query, height, has_precommit))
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

    fn sign_report(&self, query: HeightQuery) -> HeightReport {
        let (height, has_precommit) = (self.tip.height, self.state.as_ref().is_some_and(|state| state.has_precommit()));
        let signature = self.signer.sign_digest(hash_report(self.tip.chain_id, query, height, has_precommit));
        HeightReport { height, has_precommit, signature }
    }

    /// Queries the validators that have not reported, and forwards other validators' queries to `relays`.
    pub(super) fn request_heights(&mut self, relays: &[NodeId]) {
        let is_required = self.state.is_some() || self.barriers.queried_id.is_some();
        let is_large = self.has_large_committee();
        if let Some(own) = self.height_reports.get_mut(&self.node_id).filter(|_| is_required) {
            let mut recipients = self.tip.committee.get_validators().to_vec();
            let is_direct = is_large && own.request_count < recipients.len() / VALIDATORS_PER_DIRECT_RETRY;
            own.request_count += 1;
            let request = own.create_request(self.node_id, if is_direct { 0 } else { recipients.len() });
            recipients.retain(|peer| relays.contains(peer) || !own.reports.contains_key(peer));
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
        known.reports.entry(self.node_id).or_insert_with(|| self.sign_report(query));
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
        reports.retain(|peer, _| !known.reports.contains_key(peer) && self.tip.committee.find_index(*peer).is_some());
        let create_item = |(signer, report): (&NodeId, &HeightReport)| SignedDigest {
            signer: *signer,
            digest: hash_report(self.tip.chain_id, query, report.height, report.has_precommit),
            signature: report.signature,
        };
        if !self.signer.verify_batch(&reports.iter().map(create_item).collect::<Vec<_>>()) {
            return Err(Error::InvalidHeightReport { nonce: query.nonce });
        }
        known.reports.extend(reports);
        Ok(())
    }

    pub(super) fn update_catch_up(&mut self) {
        while let Some(own) = self.height_reports.get(&self.node_id).filter(|_| self.halted_height.is_none()) {
            let committee = &self.tip.committee;
            let has_quorum = |is_reached: &dyn Fn(NodeId) -> bool| {
                committee.get_validators().iter().filter(|peer| is_reached(**peer)).count() >= committee.get_quorum()
            };
            let list_report = |peer| own.reports.get(&peer).into_iter();
            let has_caught_up =
                has_quorum(&|peer| peer == self.node_id || list_report(peer).any(|it| it.height <= self.tip.height));
            // A commit elsewhere needs a quorum of precommits, and so that of a correct validator among these.
            let is_passed = |it: &HeightReport| (it.height, it.has_precommit) <= (self.tip.height, false);
            let has_passed = has_quorum(&|peer| list_report(peer).any(is_passed));
            self.has_caught_up |= has_caught_up;
            let is_complete = if self.barriers.queried_id.is_some() { has_passed } else { self.has_caught_up };
            if !is_complete {
                return;
            }
            self.height_reports.remove(&self.node_id);
            if let Some(passed_id) = self.barriers.queried_id.take() {
                self.outputs.passed_barrier_id = Some(passed_id);
                if passed_id < self.barriers.requested_id {
                    self.begin_barrier_query();
                }
            }
        }
    }
}
