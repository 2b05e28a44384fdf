//! Collects a majority of voters' signatures for the members that ask this voter for a certificate.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::role::send_to_voters;
use super::signer::{Batch, BatchSigner, MAX_BATCH_SIZE};
use crate::context::Context;
use crate::identity::{PublicKey, Signature};
use crate::ledger::MemberId;
use crate::ledger::admission::{Attestation, BATCH_DOMAIN, SignatureSet, get_majority_size};
use crate::message::{AdmissionMessage, VoterMessage};

/// A voter whose ledger was behind has dropped the request, so it is repeated.
const RESEND_INTERVAL: Duration = Duration::from_millis(400);
/// A batch that has no majority by then is dropped. Its members ask again.
const BATCH_TIMEOUT: Duration = Duration::from_secs(6);

struct OpenBatch {
    batch: Batch,
    member_ids: Vec<MemberId>,
    signatures: SignatureSet,
    start_time: Instant,
    request_time: Option<Instant>,
}

#[derive(Default)]
pub(super) struct Issuer {
    requesters: BTreeSet<MemberId>,
    open_batch: Option<OpenBatch>,
}

impl Issuer {
    pub fn handle_request(&mut self, member_id: MemberId) {
        self.requesters.insert(member_id);
    }

    pub fn handle_tick(&mut self, context: &mut Context, signer: &BatchSigner) {
        let (ledger, now) = (context.ledger, context.now);
        let voter_set_index = ledger.admission.voter_set.index;
        if let Some(outdated) = self.open_batch.take_if(|open| open.batch.header.voter_set_index != voter_set_index) {
            self.requesters.extend(outdated.member_ids);
        }
        self.open_batch.take_if(|open| now - open.start_time >= BATCH_TIMEOUT);
        if self.open_batch.is_none() && !self.requesters.is_empty() {
            let is_signable =
                |id: &MemberId| ledger.get_assignment(*id).is_some_and(|assignment| !signer.is_disputed(&assignment));
            let requesters = std::mem::take(&mut self.requesters).into_iter();
            let member_ids: Vec<_> = requesters.filter(is_signable).take(MAX_BATCH_SIZE).collect();
            let batch = Batch::new(ledger, &member_ids).filter(|_| !member_ids.is_empty());
            let signatures = SignatureSet::default();
            self.open_batch =
                batch.map(|batch| OpenBatch { batch, member_ids, signatures, start_time: now, request_time: None });
        }
        let is_due = |open: &&mut OpenBatch| open.request_time.is_none_or(|time| now - time >= RESEND_INTERVAL);
        if let Some(open) = self.open_batch.as_mut().filter(is_due) {
            open.request_time = Some(now);
            let request = VoterMessage::SignatureRequest { voter_set_index, member_ids: open.member_ids.clone() };
            context.send(context.member_id, request.clone().into());
            send_to_voters(context, request);
        }
    }

    pub fn handle_signature(&mut self, context: &mut Context, voter: PublicKey, root: [u8; 32], signature: Signature) {
        let voter_set = &context.ledger.admission.voter_set;
        let Some(open) = &mut self.open_batch else { return };
        let header = open.batch.header;
        if (header.root, header.voter_set_index) != (root, voter_set.index)
            || !voter.verify(BATCH_DOMAIN, &header, &signature)
        {
            return;
        }
        open.signatures.insert(&voter_set.voters, voter, signature);
        let majority_size = get_majority_size(voter_set.voters.len());
        let Some(open) = self.open_batch.take_if(|open| open.signatures.get_count() >= majority_size) else { return };
        for (leaf_index, member_id) in open.member_ids.into_iter().enumerate() {
            let (proof, signatures) = (open.batch.tree.get_proof(leaf_index), open.signatures.clone());
            let attestation = Attestation { voter_set_index: header.voter_set_index, proof, signatures };
            context.send(member_id, AdmissionMessage::Attestation(Box::new(attestation)).into());
            self.requesters.remove(&member_id);
        }
    }
}
