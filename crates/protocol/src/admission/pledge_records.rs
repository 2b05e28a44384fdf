//! A node's durable record of the assignments that voters have pledged to it.
//!
//! Voters keep one, and so do the members of other stages that voters have used as witnesses.

use std::collections::BTreeMap;

use super::signer::MAX_BATCH_SIZE;
use crate::context::Context;
use crate::encoding::encode_versioned;
use crate::identity::PublicKey;
use crate::io::{StorageRequest, StoredContents};
use crate::ledger::MemberId;
use crate::ledger::admission::Assignment;
use crate::message::VoterMessage;
use crate::stored_records::{CHECKED_AT_START, RecordError};

const LOG_NAME: &str = "assignments.log";

pub(crate) fn read_stored_pledges(contents: &StoredContents) -> Result<Vec<Vec<Assignment>>, RecordError> {
    contents.read_records(LOG_NAME)
}

/// The first stage and operator seen for each identity and operator, and the first identity seen for each invitation.
#[derive(Default)]
pub(super) struct PledgeRecords {
    placements: BTreeMap<PublicKey, (usize, PublicKey)>,
    invitations: BTreeMap<PublicKey, Assignment>,
    /// Recorded assignments, by invitation, whose write has not succeeded, with the ID of that write.
    unsynced_writes: BTreeMap<PublicKey, u64>,
    /// Each voter's newest pledge, with the ID of the write that its reply waits for.
    pending_replies: BTreeMap<MemberId, (u64, VoterMessage)>,
}

/// Returns the stage and the operator that `assignment` fixes for its identity, and for that operator's own key.
fn list_placements(assignment: &Assignment) -> [(PublicKey, (usize, PublicKey)); 2] {
    let operator = assignment.terms.get_operator(assignment.identity);
    [assignment.identity, operator].map(|key| (key, (assignment.stage_index, operator)))
}

impl PledgeRecords {
    pub fn new(contents: &StoredContents) -> Self {
        let mut records = Self::default();
        for assignment in read_stored_pledges(contents).expect(CHECKED_AT_START).iter().flatten() {
            records.insert_assignment(assignment);
        }
        records
    }

    pub fn get_assignments(&self) -> Vec<Assignment> {
        self.invitations.values().copied().collect()
    }

    pub fn get_operator(&self, identity: &PublicKey) -> Option<PublicKey> {
        self.placements.get(identity).map(|(_, operator)| *operator)
    }

    pub fn contradicts_assignment(&self, assignment: &Assignment) -> bool {
        let differs = |(key, placement): &(_, _)| self.placements.get(key).is_some_and(|first| first != placement);
        list_placements(assignment).iter().any(differs)
            || self.invitations.get(&assignment.terms.key).is_some_and(|first| first.identity != assignment.identity)
    }

    /// Returns whether `assignment` is consistent with the records and was not among them.
    fn insert_assignment(&mut self, assignment: &Assignment) -> bool {
        if self.contradicts_assignment(assignment) || self.invitations.contains_key(&assignment.terms.key) {
            return false;
        }
        self.placements.extend(list_placements(assignment));
        self.invitations.insert(assignment.terms.key, *assignment);
        true
    }

    /// Records those of `assignments` that nothing contradicts. Returns the ID of the write that makes them durable, or
    /// `None` if they already are.
    pub fn record_assignments(&mut self, context: &mut Context, assignments: &[Assignment]) -> Option<u64> {
        let mut unwritten = assignments.to_vec();
        unwritten.retain(|assignment| {
            self.insert_assignment(assignment)
                || (self.unsynced_writes.contains_key(&assignment.terms.key)
                    && !self.contradicts_assignment(assignment))
        });
        if unwritten.is_empty() {
            return None;
        }
        let record = encode_versioned(&unwritten).into();
        let request_id =
            context.environment.store(StorageRequest::AppendLog { name: LOG_NAME.to_owned(), record, sync: true });
        self.unsynced_writes.extend(unwritten.iter().map(|assignment| (assignment.terms.key, request_id)));
        Some(request_id)
    }

    /// Records a voter's pledge, and replies once that is durable.
    pub fn handle_pledge(&mut self, context: &mut Context, sender: MemberId, round: u64, assignments: &[Assignment]) {
        // The ledger bounds honest pledges, apart from those that are ahead of this node's copy.
        let ledger = context.ledger;
        let record_limit = ledger.members.len() + ledger.admission.revoked_invitations.len() + 2 * MAX_BATCH_SIZE;
        if assignments.len() > MAX_BATCH_SIZE || self.invitations.len() > record_limit {
            let assignment_count = assignments.len();
            return context
                .reject_message(sender, format_args!("a pledge of {assignment_count} assignments exceeds the limit"));
        }
        let request_id = self.record_assignments(context, assignments);
        let conflicts =
            assignments.iter().filter(|assignment| self.contradicts_assignment(assignment)).copied().collect();
        let reply = VoterMessage::PledgeReply { round, conflicts };
        match request_id {
            _ if round == 0 => {}
            Some(request_id) => drop(self.pending_replies.insert(sender, (request_id, reply))),
            None => context.send(sender, reply.into()),
        }
    }

    pub fn handle_storage_result(&mut self, context: &mut Context, request_id: u64, is_durable: bool) {
        self.unsynced_writes.retain(|_, write_id| !is_durable || *write_id != request_id);
        for (voter, (_, reply)) in self.pending_replies.extract_if(.., |_, (write_id, _)| *write_id == request_id) {
            if is_durable {
                context.send(voter, reply.into());
            }
        }
    }
}
