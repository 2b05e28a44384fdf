//! A started node signs no vote until it has reached the heights that a quorum reported after its start.
//!
//! Reports are signed and cover the start's nonce, so other validators can collect and relay them across cut links.

use std::collections::BTreeMap;

use super::Engine;
use crate::error::check_limit;
use crate::{
    Application, Digest, Error, HeightQuery, HeightReport, MAX_VALIDATOR_COUNT, Message, NodeId, SignedDigest,
};

/// The reports for one validator's latest start.
pub(super) struct HeightReports {
    nonce: u64,
    /// If positive, this node sends the query to some peers at its next retry.
    hop_count: usize,
    reports: BTreeMap<NodeId, HeightReport>,
}

impl HeightReports {
    pub fn new(nonce: u64) -> Self {
        Self { nonce, hop_count: 0, reports: BTreeMap::new() }
    }

    fn hash_reporters(&self) -> Digest {
        Digest::compute("reporters", &self.reports.keys().collect::<Vec<_>>())
    }

    fn create_request(&self, requester: NodeId, hop_count: usize) -> Message {
        let query = HeightQuery { requester, nonce: self.nonce };
        Message::HeightRequest { query, hop_count, reporters_digest: self.hash_reporters() }
    }
}

fn hash_report(chain_id: Digest, query: HeightQuery, height: u64) -> Digest {
    Digest::compute("height report", &(chain_id, query, height))
}

impl<A: Application> Engine<A> {
    /// Queries the validators that have not reported, and forwards other validators' queries to `relays`.
    pub(super) fn request_heights(&mut self, relays: &[NodeId]) {
        if let Some(own) = self.height_reports.get(&self.node_id).filter(|_| self.state.is_some()) {
            let mut recipients = self.tip.committee.get_validators().to_vec();
            let request = own.create_request(self.node_id, recipients.len());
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
        if query.requester == self.node_id || self.tip.committee.find_index(query.requester).is_none() {
            return;
        }
        let known = self.height_reports.remove(&query.requester).filter(|known| known.nonce == query.nonce);
        let mut known = known.unwrap_or_else(|| HeightReports::new(query.nonce));
        known.reports.entry(self.node_id).or_insert_with(|| HeightReport {
            height: self.tip.height,
            signature: self.signer.sign_digest(hash_report(self.tip.chain_id, query, self.tip.height)),
        });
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
            digest: hash_report(self.tip.chain_id, query, report.height),
            signature: report.signature,
        };
        if !self.signer.verify_batch(&reports.iter().map(create_item).collect::<Vec<_>>()) {
            return Err(Error::InvalidHeightReport { nonce: query.nonce });
        }
        known.reports.extend(reports);
        Ok(())
    }

    pub(super) fn update_catch_up(&mut self) {
        let Some(own) = self.height_reports.get(&self.node_id) else { return };
        let is_reached = |peer: &&NodeId| {
            **peer == self.node_id || own.reports.get(peer).is_some_and(|report| report.height <= self.tip.height)
        };
        if self.tip.committee.get_validators().iter().filter(is_reached).count() >= self.tip.committee.get_quorum() {
            self.height_reports.remove(&self.node_id);
        }
    }
}
