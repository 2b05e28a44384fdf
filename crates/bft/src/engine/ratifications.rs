//! Collects and gives the signatures of a [`Ratification`].

use super::Engine;
use crate::{Application, ChainPoint, Error, Message, NodeId, Ratification, Signature, SignedDigest};

/// A restarted validator cannot sign earlier heights, so after this many retries the collector asks for its tip instead.
const MAX_RETRY_COUNT: u32 = 16;

pub(super) struct Collection {
    base: ChainPoint,
    ratification: Ratification,
    retry_count: u32,
}

impl<A: Application> Engine<A> {
    /// Asks the committee of `base` to sign the tip or a later block, until [`crate::Outputs::ratification`] has the result.
    /// Does nothing if the tip is not above `base`, or while a request for the same `base` is pending.
    pub fn request_ratification(&mut self, base: ChainPoint) {
        if base.height < self.tip.height && self.collection.as_ref().is_none_or(|pending| pending.base != base) {
            let point = self.find_chain_point(self.tip.height).expect("the history has the tip");
            let ratification = Ratification { point, signatures: Default::default() };
            self.collection = Some(Collection { base, ratification, retry_count: 0 });
            self.request_signatures();
        }
    }

    pub(super) fn request_signatures(&mut self) {
        if let Some(expired) = self.collection.take_if(|pending| pending.retry_count == MAX_RETRY_COUNT) {
            return self.request_ratification(expired.base);
        }
        let Some(Collection { base, ratification, retry_count }) = &mut self.collection else { return };
        *retry_count += 1;
        let validators = (0..).zip(base.committee.get_validators());
        let missing = validators.filter(|(index, _)| !ratification.signatures.contains_key(index));
        let (recipients, height) = (Vec::from_iter(missing.map(|(_, id)| *id)), ratification.point.height);
        if let Some(signature) = recipients.contains(&self.node_id).then(|| self.sign_chain_point(height)).flatten() {
            self.handle_ratification_response(self.node_id, height, signature).expect("the signature is this node's");
        }
        self.send_message(recipients, Message::RatificationRequest { height });
    }

    fn find_chain_point(&self, height: u64) -> Option<ChainPoint> {
        let digest = self.history.get(&height)?.digest;
        let committee = self.history.get(&(height + 1)).map_or(&self.tip.committee, |next| &next.committee).clone();
        Some(ChainPoint { height, digest, committee })
    }

    fn sign_chain_point(&mut self, height: u64) -> Option<Signature> {
        let point = self.find_chain_point(height).filter(|_| self.halted_height.is_none())?;
        // Otherwise a restart could put this node on another fork.
        self.outputs.requires_sync = true;
        Some(self.signer.sign_digest(point.compute_signed_digest(self.tip.chain_id)))
    }

    pub(super) fn handle_ratification_request(&mut self, sender: NodeId, height: u64) {
        if let Some(signature) = self.sign_chain_point(height) {
            self.send_message([sender], Message::RatificationResponse { height, signature });
        }
    }

    pub(super) fn handle_ratification_response(
        &mut self,
        sender: NodeId,
        height: u64,
        signature: Signature,
    ) -> Result<(), Error> {
        let Some(Collection { base, ratification, .. }) = &mut self.collection else { return Ok(()) };
        let index = base.committee.find_index(sender).filter(|index| !ratification.signatures.contains_key(index));
        let Some(index) = index.filter(|_| height == ratification.point.height) else { return Ok(()) };
        let digest = ratification.point.compute_signed_digest(self.tip.chain_id);
        let required_count = base.committee.get_supermajority();
        if !self.signer.verify_batch(&[SignedDigest { signer: sender, digest, signature }]) {
            return Err(Error::InvalidRatification { height, base_height: base.height, required_count });
        }
        ratification.signatures.insert(index, signature);
        if ratification.signatures.len() >= required_count {
            self.outputs.ratification = self.collection.take().map(|complete| complete.ratification);
        }
        Ok(())
    }
}
