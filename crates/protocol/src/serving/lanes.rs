//! Divides a stage's replicas among the *lanes* of a verified stream: parallel routes that compute the same chunks.
//!
//! Every node derives the division from its ledger and the stream's first chunk, so lanes take different operators
//! without coordination. It is only a preference: the gateway checks who has actually computed each stage.

use std::collections::{BTreeMap, BTreeSet};

use crate::identity::PublicKey;
use crate::inference::ServingError;
use crate::ledger::{Ledger, MemberId};
use crate::message::{Chunk, StreamId};
use crate::version::Position;

/// The operators that must agree on each stage's output.
pub(super) const REQUIRED_OPERATOR_COUNT: usize = 2;
/// The lanes of one attempt have consecutive stream numbers that start at a multiple of this.
const LANE_NUMBER_STRIDE: u64 = 4;

pub(super) fn verifies_answers(ledger: &Ledger) -> bool {
    ledger.get_config().serving.verify_answers
}

/// Returns the operator that vouches for `member_id`. All open members share `None`, since one person may run them.
/// Provisional members vouch for themselves only while their stage has no vetted replica, and could not answer otherwise.
pub(super) fn get_vouching_operator(ledger: &Ledger, member_id: MemberId) -> Option<PublicKey> {
    let is_vetted = |id: &MemberId| ledger.admission.is_vetted(*id);
    let defers_to_vetted_replica = !is_vetted(&member_id)
        && ledger.restricts_open_members()
        && ledger.get_member_stage(member_id).is_some_and(|index| ledger.replicas[index].iter().any(is_vetted));
    ledger.get_operator(member_id).filter(|_| ledger.is_quorum_member(member_id) && !defers_to_vetted_replica)
}

/// Whether no other replica of the stage of `member_id` has its vouching operator.
pub(super) fn is_sole_replica_of_operator(ledger: &Ledger, member_id: MemberId) -> bool {
    let (operator, stage_index) = (get_vouching_operator(ledger, member_id), ledger.get_member_stage(member_id));
    let mut replicas = stage_index.into_iter().flat_map(|index| &ledger.replicas[index]);
    replicas.all(|id| *id == member_id || get_vouching_operator(ledger, *id) != operator)
}

/// Returns the available replicas of `stage_index`, and its quarantined ones too if an answer needs their operators.
/// A contradicted replica is never among them.
pub(super) fn get_serving_replicas(ledger: &Ledger, stage_index: usize) -> impl Iterator<Item = MemberId> + '_ {
    let replicas = ledger.replicas[stage_index].iter().copied().filter(|id| !ledger.is_contradicted(*id));
    let available_replicas = replicas.clone().filter(|id| ledger.is_available(*id));
    let operators = BTreeSet::from_iter(available_replicas.map(|id| get_vouching_operator(ledger, id)));
    let lacks_operators = verifies_answers(ledger) && operators.len() < REQUIRED_OPERATOR_COUNT;
    let is_serving = move |id: &MemberId| ledger.is_available(*id) || (lacks_operators && ledger.is_live(*id));
    replicas.filter(is_serving)
}

/// Whether `member_id` can compute the published `checkpoint`. Every replica may still hold one that was withdrawn.
pub(super) fn may_hold_model(ledger: &Ledger, member_id: MemberId, checkpoint: Option<Position>) -> bool {
    let retained = checkpoint.filter(|position| ledger.checkpoints.find_checkpoint(*position).is_some());
    retained.is_none_or(|position| ledger.holds_checkpoint(member_id, position))
}

/// Returns the serving replicas of `stage_index` that can compute the published `checkpoint`, or the default model.
pub(super) fn list_model_replicas(
    ledger: &Ledger,
    stage_index: usize,
    checkpoint: Option<Position>,
) -> impl Iterator<Item = MemberId> + '_ {
    get_serving_replicas(ledger, stage_index).filter(move |member_id| may_hold_model(ledger, *member_id, checkpoint))
}

/// Checks that every stage has the operators for an answer of the published `checkpoint`, or of the default model.
pub fn check_stages(ledger: &Ledger, checkpoint: Option<Position>) -> Result<(), ServingError> {
    let list_replicas = |stage_index: &usize| list_model_replicas(ledger, *stage_index, checkpoint);
    if let Some(stage_index) = (0..ledger.get_stage_count()).find(|index| list_replicas(index).next().is_none()) {
        return Err(ServingError::MissingStage { stage_index });
    }
    let lacks_operators = |stage_index: &usize| {
        divide_replicas(ledger, list_replicas(stage_index), REQUIRED_OPERATOR_COUNT, |_| 0).iter().any(Vec::is_empty)
    };
    let stage_index = (0..ledger.get_stage_count()).filter(|_| verifies_answers(ledger)).find(lacks_operators);
    stage_index.map_or(Ok(()), |stage_index| Err(ServingError::UnverifiableStage { stage_index }))
}

/// Returns the number of an attempt's first lane, and the index of the lane with `stream_number`.
pub(super) fn split_stream_number(stream_number: u64) -> (u64, usize) {
    let lane_index = stream_number % LANE_NUMBER_STRIDE;
    (stream_number - lane_index, lane_index as usize)
}

/// Returns the stream that a replica may not compute together with that of `chunk`. The third lane excludes none,
/// because a stage may have only two operators.
pub(super) fn get_excluded_stream(chunk: &Chunk) -> Option<StreamId> {
    let is_exclusive = chunk.lane_count > 0 && split_stream_number(chunk.stream.number).1 < REQUIRED_OPERATOR_COUNT;
    is_exclusive.then_some(StreamId { number: chunk.stream.number ^ 1, ..chunk.stream })
}

/// Returns the replicas of `stage_index` that the lane of `first_chunk` prefers.
pub(super) fn list_lane_replicas(ledger: &Ledger, stage_index: usize, first_chunk: &Chunk) -> Vec<MemberId> {
    let (lane_index, replicas) = (
        split_stream_number(first_chunk.stream.number).1,
        list_model_replicas(ledger, stage_index, first_chunk.checkpoint),
    );
    let get_penalty = |member_id| first_chunk.get_penalty(member_id);
    let Some(disputants) = first_chunk.disputants.filter(|ids| ledger.get_member_stage(ids[0]) == Some(stage_index))
    else {
        let mut lanes = divide_replicas(ledger, replicas, usize::from(first_chunk.lane_count).max(1), get_penalty);
        return lanes.swap_remove(lane_index % lanes.len());
    };
    if let Some(disputant) = disputants.get(lane_index) {
        return vec![*disputant];
    }
    let operators = disputants.map(|member_id| get_vouching_operator(ledger, member_id));
    replicas.filter(|member_id| !operators.contains(&get_vouching_operator(ledger, *member_id))).collect()
}

/// Assigns the operators of `replicas` to `lane_count` lanes in turn. A replica with a penalty gets a lane only if
/// fewer than two operators have a lower one.
pub(super) fn divide_replicas(
    ledger: &Ledger,
    replicas: impl Iterator<Item = MemberId>,
    lane_count: usize,
    get_penalty: impl Fn(MemberId) -> u32,
) -> Vec<Vec<MemberId>> {
    let mut replicas: Vec<_> = replicas.map(|member_id| (get_penalty(member_id), member_id)).collect();
    replicas.sort_unstable();
    let (mut lanes, mut operators) = (vec![Vec::new(); lane_count], BTreeMap::new());
    for (penalty, member_id) in replicas {
        let operator_count = operators.len();
        if penalty > 0 && operator_count >= REQUIRED_OPERATOR_COUNT {
            break;
        }
        let entry = operators.entry(get_vouching_operator(ledger, member_id));
        let (lane_index, lowest_penalty) = *entry.or_insert((operator_count % lane_count, penalty));
        if penalty == lowest_penalty {
            lanes[lane_index].push(member_id);
        }
    }
    lanes
}

#[cfg(test)]
mod tests {
    use super::*;

    use crate::genesis::{Contact, Genesis, GenesisContents};
    use crate::ledger::LedgerConverter;
    use crate::ledger::admission::InvitationTerms;

    /// Returns an upgraded ledger of protocol version 1, in which `open_count` of the three replicas of stage 0 are open.
    fn create_upgraded_ledger(open_count: u32) -> Ledger {
        let (config, founders, dataset_digest, nonce) = Default::default();
        let voters = (0..3).map(|byte| Contact { public_key: PublicKey([byte; 32]), addresses: Vec::new() }).collect();
        let contents = GenesisContents { config, founders, voters, dataset_digest, nonce };
        let mut ledger = Ledger::new(Genesis::new(contents).into());
        for index in 0..open_count {
            let record = ledger.admission.records.get_mut(&MemberId(index)).unwrap();
            record.invitation = Some(InvitationTerms::new(PublicKey([9 + index as u8; 32]), false, 0));
        }
        LedgerConverter(&mut ledger).record_provisional_members();
        assert!(ledger.is_quorum_member(MemberId(0)));
        ledger
    }

    #[test]
    fn provisional_members_count_as_one_operator_beside_a_vetted_replica() {
        let ledger = create_upgraded_ledger(2);
        let has_operator = [0, 1, 2].map(|index| get_vouching_operator(&ledger, MemberId(index)).is_some());
        assert_eq!(has_operator, [false, false, true]);
    }

    #[test]
    #[should_panic(expected = "known issue: an open member is its own operator")]
    fn known_issue_provisional_members_count_as_one_operator_without_a_vetted_replica() {
        let operator = get_vouching_operator(&create_upgraded_ledger(3), MemberId(0));
        assert_eq!(operator, None, "known issue: an open member is its own operator");
    }
}
