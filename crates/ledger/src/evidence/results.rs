//! The signed inference results that prove a contradiction (`journal/bugs/gateway-excludes-honest-replicas.md`).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::EvidenceError;
use crate::identity::{Signature, Signer};
use crate::{Contradiction, Ledger, MemberId};

const SIGNATURE_DOMAIN: &str = "shapeshift inference result v1";

/// A replica's statement that one input has given one output.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedResult {
    pub member_id: MemberId,
    incarnation: u64,
    /// Covers everything on which the output depends, so that a gateway cannot make correct replicas differ.
    input_digest: [u8; 32],
    output_digest: [u8; 16],
    signature: Signature,
}

impl SignedResult {
    pub fn new(
        ledger: &Ledger,
        (member_id, incarnation): (MemberId, u64),
        (input_digest, output_digest): ([u8; 32], [u8; 16]),
        signer: &Signer,
    ) -> Self {
        let signature = signer.sign(SIGNATURE_DOMAIN, &(ledger.get_run_id(), incarnation, input_digest, output_digest));
        Self { member_id, incarnation, input_digest, output_digest, signature }
    }

    fn check_signature(&self, ledger: &Ledger) -> Result<(), EvidenceError> {
        let content = (ledger.get_run_id(), self.incarnation, self.input_digest, self.output_digest);
        let member = ledger.members.get(&self.member_id);
        let is_valid = member.is_some_and(|it| it.public_key.verify(SIGNATURE_DOMAIN, &content, &self.signature));
        is_valid.then_some(()).ok_or(EvidenceError::InvalidSignature(self.member_id))
    }
}

impl Ledger {
    /// Checks that the first of `results` is from the process that `report` names, and that two other operators of its
    /// stage agree on another output for its input. All open members count as one operator.
    pub(super) fn check_contradiction(
        &self,
        report: Contradiction,
        results: &[SignedResult; 3],
    ) -> Result<(), EvidenceError> {
        results.iter().try_for_each(|result| result.check_signature(self))?;
        let [wrong, witnesses @ ..] = results;
        if witnesses
            .iter()
            .any(|witness| !self.is_replica(witness.member_id) || self.admission.is_removed(witness.member_id))
        {
            return Err(EvidenceError::Outdated);
        }
        let get_operator =
            |it: &SignedResult| self.get_operator(it.member_id).filter(|_| self.is_quorum_member(it.member_id));
        let contradicts = |witness: &SignedResult| {
            self.get_member_stage(witness.member_id) == self.get_member_stage(wrong.member_id)
                && (witness.input_digest, witness.output_digest) == (wrong.input_digest, witnesses[0].output_digest)
                && witness.output_digest != wrong.output_digest
        };
        let is_proof = (wrong.member_id, wrong.incarnation) == (report.member_id, report.incarnation)
            && witnesses.iter().all(contradicts)
            && BTreeSet::from_iter(witnesses.iter().map(get_operator)).len() == witnesses.len();
        is_proof.then_some(()).ok_or(EvidenceError::Missing("the contradicting results of two operators"))
    }
}
