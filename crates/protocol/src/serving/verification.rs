//! A gateway's comparison of the results that the lanes of a stream return for one chunk.
//!
//! Starting from the tokens that the gateway sent, a stage's output is *verified* once two operators attest that they
//! computed it from the verified output of the previous stage. Equal final tokens would not suffice: faulty replicas of
//! different stages, one in each lane, can produce those.

use std::collections::BTreeMap;

use super::attestation::{ATTESTATION_BYTES, AttestationKeys, Provenance, Transcript};
use super::lanes::{REQUIRED_OPERATOR_COUNT, get_vouching_operator};
use crate::context::Context;
use crate::inference::{Failure, SampledToken};
use crate::ledger::evidence::SignedResult;
use crate::ledger::{Ledger, MemberId};
use crate::message::ChunkResult;

/// A result that may reach the client.
pub(super) struct AcceptedResult {
    pub tokens: Vec<SampledToken>,
    /// The members that earn credit: one or two routes, concatenated.
    pub routes: Vec<MemberId>,
}

/// A replica that two operators have contradicted, with the three signed results if they have all arrived.
pub(super) type WrongReplica = (MemberId, Option<Box<[SignedResult; 3]>>);

/// One replica's part in a lane.
#[derive(Clone, Copy)]
struct AttestedHop {
    member_id: MemberId,
    output: Transcript,
}

/// Rejects `results` if a member that has lost access to its stage computed a part of them. A removed member stays in
/// its replica set until the stage can evict it, and the later stages may not know of the removal yet.
pub(super) fn check_route_members(ledger: &Ledger, results: &[ChunkResult]) -> Result<(), Failure> {
    for ChunkResult { route, .. } in results {
        if let Some(stage_index) = route.iter().position(|member_id| !ledger.admission.is_active(*member_id)) {
            let suspects = [route[stage_index], route[stage_index.saturating_sub(1)]];
            return Err(Failure::InvalidResult { stage_index, suspects });
        }
    }
    Ok(())
}

#[derive(Default)]
pub(super) struct Verifier {
    keys: AttestationKeys,
}

impl Verifier {
    /// Compares the `results` of all lanes for the chunk that ends the transcript `input`. Each has its whole route.
    /// A replica that contradicts two operators is added to `wrong_replicas`, even if a later stage stays unverified.
    pub fn verify_results(
        &mut self,
        context: &Context,
        input: Transcript,
        results: Vec<ChunkResult>,
        wrong_replicas: &mut Vec<WrongReplica>,
    ) -> Result<AcceptedResult, Failure> {
        let authenticate = |result| Ok((self.authenticate_lane(context, input, result)?, result));
        let mut lanes = results.iter().map(authenticate).collect::<Result<Vec<_>, Failure>>()?;
        check_route_members(context.ledger, &results)?;
        let mut routes = vec![Vec::new(); REQUIRED_OPERATOR_COUNT];
        for stage_index in 0..context.ledger.get_stage_count() {
            let hops: Vec<AttestedHop> = lanes.iter().map(|(hops, _)| hops[stage_index]).collect();
            let mut votes: BTreeMap<Transcript, BTreeMap<_, MemberId>> = BTreeMap::new();
            for hop in hops.iter().filter(|hop| !context.ledger.is_contradicted(hop.member_id)) {
                let operator = get_vouching_operator(context.ledger, hop.member_id);
                votes.entry(hop.output).or_default().insert(operator, hop.member_id);
            }
            let Some((output, voters)) = votes.into_iter().find(|(_, voters)| voters.len() >= REQUIRED_OPERATOR_COUNT)
            else {
                let dissenter = hops.iter().find(|hop| hop.output != hops[0].output);
                let replicas = [hops[0].member_id, dissenter.unwrap_or(&hops[1]).member_id];
                return Err(match dissenter {
                    Some(_) => Failure::Disagreement { stage_index, replicas },
                    None => Failure::SingleOperator { stage_index, replicas },
                });
            };
            let voters = Vec::from_iter(voters.into_values());
            routes.iter_mut().zip(&voters).for_each(|(route, member_id)| route.push(*member_id));
            let find_signed_result = |member_id| {
                let (_, result) = lanes.iter().find(|(hops, _)| hops[stage_index].member_id == member_id)?;
                result.signed_results.get(stage_index).cloned()
            };
            wrong_replicas.extend(hops.iter().filter(|hop| hop.output != output).map(|hop| {
                let proof = [hop.member_id, voters[0], voters[1]].into_iter().filter_map(find_signed_result);
                (hop.member_id, Vec::from_iter(proof).try_into().ok())
            }));
            lanes.retain(|(hops, _)| hops[stage_index].output == output);
        }
        Ok(AcceptedResult { tokens: lanes[0].1.tokens.clone(), routes: routes.concat() })
    }

    /// Checks that the attestations of `result` lead from `input` to its tokens, through one replica of each stage.
    fn authenticate_lane(
        &mut self,
        context: &Context,
        mut input: Transcript,
        result: &ChunkResult,
    ) -> Result<Vec<AttestedHop>, Failure> {
        let (ledger, route) = (context.ledger, &result.route);
        let (stage_count, sender) = (ledger.get_stage_count(), route[route.len() - 1]);
        let sender_failure = Failure::InvalidResult { stage_index: stage_count - 1, suspects: [sender; 2] };
        if route.len() != stage_count || result.attestations.len() != stage_count * ATTESTATION_BYTES {
            return Err(sender_failure);
        }
        let (mut hops, mut provenance, mut last_invalid_index) =
            (Vec::with_capacity(stage_count), Provenance::default(), None);
        for (stage_index, (&member_id, attestation)) in route.iter().zip(result.attestations.as_chunks().0).enumerate()
        {
            let output = Transcript::from_attestation(attestation);
            if self.keys.create_attestation(context, member_id, &provenance, input, output) != Some(*attestation) {
                last_invalid_index = Some(stage_index);
            }
            provenance.append_stage(result.index, Some(member_id), attestation);
            hops.push(AttestedHop { member_id, output });
            input = output;
        }
        if let Some(stage_index) = last_invalid_index {
            // A correct replica has compared its input with its predecessor's attestation. The successor may have altered
            // the provenance, but no later replica can have, because that would invalidate the successor's MAC too.
            let indices = [stage_index, (stage_index + 1).min(stage_count - 1)];
            return Err(Failure::InvalidAttestation { stage_index, suspects: indices.map(|index| route[index]) });
        }
        if let Some(stage_index) = (0..stage_count).find(|index| !ledger.replicas[*index].contains(&route[*index])) {
            return Err(Failure::InvalidResult { stage_index, suspects: [route[stage_index]; 2] });
        }
        if input == Transcript::from_tokens(&result.tokens) { Ok(hops) } else { Err(sender_failure) }
    }
}
