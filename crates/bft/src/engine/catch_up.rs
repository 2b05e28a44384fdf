//! A started node signs no vote until it has reached the heights that a quorum reported after its start.
//!
//! Reports are signed and cover the start's nonce, so other validators can collect and relay them across cut links.

use std::collections::BTreeMap;

use super::Engine;
use crate::error::check_limit;
use crate::{
    Application, Digest, Error, HeightQuery, HeightReport, MAX_VALIDATOR_COUNT, Message, NodeId, SignedDigest,
};

const MAX_HOP_COUNT: u8 = 3;

/// The reports for one validator's latest start.
pub(super) struct HeightReports {
    nonce: u64,
    reports: BTreeMap<NodeId, HeightReport>,
}

impl HeightReports {
    pub fn new(nonce: u64) -> Self {
        Self { nonce, reports: BTreeMap::new() }
    }
}

fn hash_report(chain_id: Digest, query: HeightQuery, height: u64) -> Digest {
    Digest::compute("height report", &(chain_id, query, height))
}

impl<A: Application> Engine<A> {
    /// Queries the validators that have not reported, and asks `relays` to forward the query.
    pub(super) fn request_heights(&mut self, relays: &[NodeId]) {
        let Some(own) = self.height_reports.get(&self.node_id).filter(|_| self.state.is_some()) else { return };
        let query = HeightQuery { requester: self.node_id, nonce: own.nonce };
        let mut recipients = self.tip.committee.get_validators().to_vec();
        recipients.retain(|peer| !own.reports.contains_key(peer));
        self.send_message(recipients, Message::HeightRequest { query, hop_count: 0 });
        self.send_message(relays.iter().copied(), Message::HeightRequest { query, hop_count: MAX_HOP_COUNT });
    }

    pub(super) fn handle_height_request(&mut self, sender: NodeId, query: HeightQuery, hop_count: u8) {
        if query.requester == self.node_id || self.tip.committee.find_index(query.requester).is_none() {
            return;
        }
        let known = self.height_reports.remove(&query.requester).filter(|known| known.nonce == query.nonce);
        let mut known = known.unwrap_or_else(|| HeightReports::new(query.nonce));
        known.reports.entry(self.node_id).or_insert_with(|| HeightReport {
            height: self.tip.height,
            signature: self.signer.sign_digest(hash_report(self.tip.chain_id, query, self.tip.height)),
        });
        self.send_message([sender], Message::HeightResponse { query, reports: known.reports.clone() });
        self.height_reports.insert(query.requester, known);
        if let Some(hop_count) = hop_count.min(MAX_HOP_COUNT).checked_sub(1) {
            let peers = self.select_peers(1);
            self.send_message(peers, Message::HeightRequest { query, hop_count });
        }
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
