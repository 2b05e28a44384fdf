//! The signed statements of verification.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shapeshift_model::Sketch;

use crate::context::Context;
use crate::identity::{Signature, compute_digest};
use crate::ledger::MemberId;
use crate::message::ResultId;
use crate::version::Digest;

const STATEMENT_DOMAIN: &str = "shapeshift verification statement v1";

/// A contribution as the sum of its microbatches' sketches.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Terms {
    pub seed: u64,
    pub sketches: Vec<Sketch>,
    /// The term that the checker recomputes.
    pub term_index: usize,
}

/// Returns the digest of `sketches` and their norms, which the producer sends before it learns the selected term.
pub(super) fn commit_sketches(sketches: &[Sketch]) -> (Digest, Vec<f32>) {
    let norms = sketches.iter().map(|sketch| sketch.compute_norm() as f32).collect();
    (Digest(compute_digest("shapeshift sketches v1", sketches)), norms)
}

/// Covers what the challenger and the producer of a contribution have exchanged.
pub(super) fn compute_transcript_digest(seed: u64, commitment: &(Digest, Vec<f32>), term_index: usize) -> Digest {
    Digest(compute_digest("shapeshift sketch transcript v1", &(seed, commitment, term_index)))
}

/// A producer's account of how it has computed a result.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Claim {
    pub producer: MemberId,
    pub result: ResultId,
    /// See `StepRecord::compute_function_digest`.
    pub function_digest: Digest,
    /// Each with its sender's signature, in the order of `StepRecord::list_inputs`.
    pub inputs: Vec<(Bytes, Signature)>,
    pub terms: Option<Terms>,
    pub output: Bytes,
}

impl Claim {
    pub fn create_approval(&self) -> Statement<'static> {
        let digest_terms =
            |terms: &Terms| compute_transcript_digest(terms.seed, &commit_sketches(&terms.sketches), terms.term_index);
        let transcript_digest = self.terms.as_ref().map(digest_terms);
        Statement::Approval { producer: self.producer, result: self.result, transcript_digest }
    }
}

#[derive(Serialize)]
pub(super) enum Statement<'a> {
    /// The signer has produced this result.
    Result(ResultId),
    Claim(&'a Claim),
    /// The signer has recomputed this result.
    Approval {
        producer: MemberId,
        result: ResultId,
        transcript_digest: Option<Digest>,
    },
}

impl Statement<'_> {
    pub fn create_signature(&self, context: &Context) -> Signature {
        context.environment.signer.sign(STATEMENT_DOMAIN, &(context.ledger.get_run_id(), self))
    }

    pub fn is_signed_by(&self, context: &Context, signer: MemberId, signature: &Signature) -> bool {
        let (member, content) = (context.ledger.members.get(&signer), (context.ledger.get_run_id(), self));
        member.is_some_and(|member| member.public_key.verify(STATEMENT_DOMAIN, &content, signature))
    }
}
