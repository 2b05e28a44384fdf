//! A voter's rule for signing assignments: at most one stage per identity and one identity per invitation, ever.
//!
//! Two majorities of an odd number of voters can overlap in a single voter. If that one is a lying coordinator, it
//! could show each half another ledger and get both halves' signatures. So a voter first pledges its assignments to
//! the other voters directly, and signs only what none of them contradicts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use super::certificate::{Assignment, BATCH_DOMAIN, BatchHeader};
use super::merkle::MerkleTree;
use super::message::VoterMessage;
use super::role::send_to_voters;
use super::signatures::get_majority_size;
use crate::context::Context;
use crate::encoding::{decode_versioned, encode_versioned};
use crate::identity::PublicKey;
use crate::io::{StorageRequest, StoredContents};
use crate::ledger::{Ledger, MemberId};

const LOG_NAME: &str = "assignments.log";
/// The most assignments in one batch, pledge or log record.
pub(super) const MAX_BATCH_SIZE: usize = 2048;
/// After this long, a pledge needs replies from only a majority of voters.
const UNANIMITY_TIMEOUT: Duration = Duration::from_secs(1);
const PLEDGE_TIMEOUT: Duration = Duration::from_secs(5);
/// Voters that pass their records to a new voter. With two, one of them is honest if a single voter lies.
const HANDOVER_SENDER_COUNT: usize = 2;

/// The assignments of some members according to one ledger.
pub(super) struct Batch {
    pub header: BatchHeader,
    pub assignments: Vec<Assignment>,
    pub tree: MerkleTree,
}

impl Batch {
    /// Returns `None` if `ledger` lacks an assignment for one of `member_ids`.
    pub fn new(ledger: &Ledger, member_ids: &[MemberId]) -> Option<Self> {
        let assignments: Vec<_> = member_ids.iter().map(|id| ledger.get_assignment(*id)).collect::<Option<_>>()?;
        let tree = MerkleTree::new(assignments.iter().map(Assignment::get_digest).collect());
        let voter_set = &ledger.admission.voter_set;
        let header = BatchHeader { run_id: voter_set.run_id, voter_set_index: voter_set.index, root: tree.get_root() };
        Some(Self { header, assignments, tree })
    }
}

/// The first stage seen for each identity, and the first identity seen for each invitation.
#[derive(Default)]
struct Records {
    stages: BTreeMap<PublicKey, usize>,
    invitations: BTreeMap<PublicKey, Assignment>,
}

impl Records {
    fn contradicts(&self, assignment: &Assignment) -> bool {
        self.stages.get(&assignment.identity).is_some_and(|stage_index| *stage_index != assignment.stage_index)
            || self.invitations.get(&assignment.terms.key).is_some_and(|first| first.identity != assignment.identity)
    }

    /// Returns whether `assignment` is consistent with the records and was not among them.
    fn insert(&mut self, assignment: &Assignment) -> bool {
        if self.contradicts(assignment) || self.invitations.contains_key(&assignment.terms.key) {
            return false;
        }
        self.stages.insert(assignment.identity, assignment.stage_index);
        self.invitations.insert(assignment.terms.key, *assignment);
        true
    }
}

struct PledgeRound {
    round: u64,
    start_time: Instant,
    assignments: Vec<Assignment>,
    repliers: BTreeSet<PublicKey>,
    /// The write of `assignments`, until it is durable.
    storage_request_id: Option<u64>,
}

pub(super) struct Signer {
    records: Records,
    /// The newest batch that each voter has asked this one to sign.
    requests: BTreeMap<MemberId, Batch>,
    pledge: Option<PledgeRound>,
    /// Invitations whose assignment is on disk and was pledged without contradiction.
    confirmed_invitations: BTreeSet<PublicKey>,
    /// Identities whose assignment another voter contradicts.
    disputed_identities: BTreeSet<PublicKey>,
    known_voters: Vec<PublicKey>,
}

impl Signer {
    pub fn new(ledger: &Ledger, contents: &StoredContents) -> Self {
        let mut records = Records::default();
        for record in contents.logs.get(LOG_NAME).into_iter().flatten() {
            for assignment in decode_versioned::<Vec<Assignment>>(record).unwrap_or_default() {
                records.insert(&assignment);
            }
        }
        Self {
            records,
            requests: BTreeMap::new(),
            pledge: None,
            confirmed_invitations: BTreeSet::new(),
            disputed_identities: BTreeSet::new(),
            known_voters: ledger.admission.get_voters().to_vec(),
        }
    }

    /// Whether this voter has evidence against `assignment`.
    pub fn is_disputed(&self, assignment: &Assignment) -> bool {
        self.records.contradicts(assignment) || self.disputed_identities.contains(&assignment.identity)
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        sender: MemberId,
        voter_set_index: usize,
        member_ids: &[MemberId],
    ) {
        if member_ids.len() <= MAX_BATCH_SIZE
            && voter_set_index == context.ledger.admission.voter_set.index
            && let Some(batch) = Batch::new(context.ledger, member_ids)
        {
            self.requests.insert(sender, batch);
            self.advance(context);
        }
    }

    pub fn handle_pledge(
        &mut self,
        context: &mut Context,
        sender: MemberId,
        round: u64,
        mut assignments: Vec<Assignment>,
    ) {
        // The ledger bounds honest pledges, apart from those that are ahead of this node's copy.
        let ledger = context.ledger;
        let record_limit = ledger.members.len() + ledger.admission.revoked_invitations.len() + 2 * MAX_BATCH_SIZE;
        if assignments.len() > MAX_BATCH_SIZE || self.records.invitations.len() > record_limit {
            return context.reject_message(
                sender,
                format_args!("a pledge of {} assignments exceeds the limit", assignments.len()),
            );
        }
        let conflicts = assignments.iter().filter(|assignment| self.records.contradicts(assignment)).copied().collect();
        assignments.retain(|assignment| self.records.insert(assignment));
        if !assignments.is_empty() {
            store_assignments(context, &assignments);
        }
        context.send(sender, VoterMessage::PledgeReply { round, conflicts }.into());
    }

    pub fn handle_pledge_reply(
        &mut self,
        context: &mut Context,
        voter: PublicKey,
        round: u64,
        conflicts: &[Assignment],
    ) {
        let Some(pledge) = self.pledge.as_mut().filter(|pledge| pledge.round == round) else { return };
        let conflicts = conflicts.iter().take(MAX_BATCH_SIZE).filter(|conflict| pledge.assignments.contains(conflict));
        self.disputed_identities.extend(conflicts.map(|conflict| conflict.identity));
        pledge.repliers.insert(voter);
        self.advance(context);
    }

    pub fn handle_storage_result(&mut self, context: &mut Context, request_id: u64, is_durable: bool) {
        if let Some(pledge) =
            self.pledge.as_mut().filter(|pledge| is_durable && pledge.storage_request_id == Some(request_id))
        {
            pledge.storage_request_id = None;
            self.advance(context);
        }
    }

    pub fn advance(&mut self, context: &mut Context) {
        self.hand_over_records(context);
        self.finish_pledge(context);
        for (requester, batch) in std::mem::take(&mut self.requests) {
            if let Some(assignment) = batch.assignments.iter().find(|assignment| self.is_disputed(assignment)) {
                let Assignment { identity, stage_index, .. } = assignment;
                let reason = format_args!("stage {stage_index} for identity {identity} contradicts a voter's records");
                context.reject_message(requester, reason);
            } else if batch
                .assignments
                .iter()
                .all(|assignment| self.confirmed_invitations.contains(&assignment.terms.key))
            {
                let signature = context.environment.secret_key.sign(BATCH_DOMAIN, &batch.header);
                context.send(requester, VoterMessage::BatchSignature { root: batch.header.root, signature }.into());
            } else {
                self.requests.insert(requester, batch);
            }
        }
        if self.pledge.is_none() && !self.requests.is_empty() {
            self.begin_pledge(context);
        }
    }

    fn begin_pledge(&mut self, context: &mut Context) {
        let requested = self.requests.values().flat_map(|batch| &batch.assignments);
        let unconfirmed = requested.filter(|assignment| !self.confirmed_invitations.contains(&assignment.terms.key));
        let assignments: Vec<Assignment> = unconfirmed.take(MAX_BATCH_SIZE).copied().collect();
        for assignment in &assignments {
            self.records.insert(assignment);
        }
        let round = rand::Rng::random_range(&mut context.environment.rng, 1..=u64::MAX);
        send_to_voters(context, VoterMessage::Pledge { round, assignments: assignments.clone() });
        let storage_request_id = Some(store_assignments(context, &assignments));
        let repliers = [context.environment.public_key].into();
        self.pledge = Some(PledgeRound { round, start_time: context.now, assignments, repliers, storage_request_id });
    }

    fn finish_pledge(&mut self, context: &Context) {
        let Some(pledge) = &self.pledge else { return };
        let (voters, elapsed) = (context.ledger.admission.get_voters(), context.now - pledge.start_time);
        let reply_count = voters.iter().filter(|voter| pledge.repliers.contains(voter)).count();
        let required_count = if elapsed < UNANIMITY_TIMEOUT { voters.len() } else { get_majority_size(voters.len()) };
        if pledge.storage_request_id.is_none() && reply_count >= required_count {
            self.confirmed_invitations.extend(pledge.assignments.iter().map(|assignment| assignment.terms.key));
            self.pledge = None;
        } else if elapsed >= PLEDGE_TIMEOUT {
            // Requesters repeat their requests.
            (self.pledge, self.requests) = (None, BTreeMap::new());
        }
    }

    /// Passes the records to each new voter, so that they outlive the voters that made them.
    fn hand_over_records(&mut self, context: &mut Context) {
        let voter_set = &context.ledger.admission.voter_set;
        if self.known_voters == voter_set.voters {
            return;
        }
        let previous_voters = std::mem::replace(&mut self.known_voters, voter_set.voters.clone());
        let mut senders = previous_voters.iter().filter(|voter| voter_set.contains(voter)).take(HANDOVER_SENDER_COUNT);
        if !senders.any(|sender| *sender == context.environment.public_key) {
            return;
        }
        let assignments: Vec<Assignment> = self.records.invitations.values().copied().collect();
        for voter in voter_set.voters.iter().filter(|voter| !previous_voters.contains(voter)) {
            for chunk in assignments.chunks(MAX_BATCH_SIZE) {
                context
                    .environment
                    .send_to_peer(*voter, VoterMessage::Pledge { round: 0, assignments: chunk.to_vec() }.into());
            }
        }
    }
}

fn store_assignments(context: &mut Context, assignments: &[Assignment]) -> u64 {
    let record = encode_versioned(assignments).into();
    context.environment.store(StorageRequest::AppendLog { name: LOG_NAME.to_owned(), record, sync: true })
}
