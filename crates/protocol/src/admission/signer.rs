//! A voter's rule for signing assignments: at most one stage per identity and one identity per invitation, ever.
//!
//! Two majorities of an odd number of voters can overlap in a single voter. If that one is a Byzantine coordinator, it
//! could show each half another ledger and get both halves' signatures. So a voter first pledges its assignments to
//! the other voters directly, and signs only what none of them contradicts and a [`PledgeQuorum`] has recorded.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use super::pledge_quorum::{PledgeQuorum, list_witnesses};
use super::pledge_records::PledgeRecords;
use super::role::send_to_voters;
use crate::context::Context;
use crate::identity::PublicKey;
use crate::io::StoredContents;
use crate::ledger::admission::{Assignment, BATCH_DOMAIN, BatchHeader};
use crate::ledger::{Ledger, MemberId};
use crate::merkle::MerkleTree;
use crate::message::{AdmissionMessage, VoterMessage};

/// The most assignments in one batch, pledge or log record.
pub(super) const MAX_BATCH_SIZE: usize = 2048;
/// After this long, a pledge no longer waits for every voter.
const UNANIMITY_TIMEOUT: Duration = Duration::from_secs(1);
const PLEDGE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long `status` reports a failed pledge. A member without a certificate causes the next one sooner.
const FAILURE_RETENTION: Duration = Duration::from_secs(20);
/// Voters that pass their records to a new voter. With two, one of them is honest if at most one voter is Byzantine.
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

struct PledgeRound {
    round: u64,
    start_time: Instant,
    assignments: Vec<Assignment>,
    repliers: BTreeSet<PublicKey>,
    /// The witnesses that have recorded all of `assignments`, or `None` if none was asked.
    witnesses: Option<BTreeSet<PublicKey>>,
    /// The write of `assignments`, until it is durable.
    storage_request_id: Option<u64>,
}

pub(super) struct BatchSigner {
    pub records: PledgeRecords,
    pub quorum: PledgeQuorum,
    /// The newest batch that each voter has asked this one to sign.
    requests: BTreeMap<MemberId, Batch>,
    pledge: Option<PledgeRound>,
    /// The assignments, by invitation, that are on disk and that a quorum has recorded.
    confirmed_assignments: BTreeMap<PublicKey, Assignment>,
    /// Identities whose assignment another voter contradicts.
    disputed_identities: BTreeSet<PublicKey>,
    known_voters: Vec<PublicKey>,
    /// For each voter, the assignments that were confirmed without its reply since the voter set last changed.
    missed_assignments: BTreeMap<PublicKey, Vec<Assignment>>,
    /// When and why the last pledge failed.
    pledge_failure: Option<(Instant, String)>,
}

impl BatchSigner {
    pub fn new(context: &Context, contents: &StoredContents) -> Self {
        Self {
            records: PledgeRecords::new(contents),
            quorum: PledgeQuorum::new(context.now),
            requests: BTreeMap::new(),
            pledge: None,
            confirmed_assignments: BTreeMap::new(),
            disputed_identities: BTreeSet::new(),
            known_voters: context.ledger.admission.get_voters().to_vec(),
            missed_assignments: BTreeMap::new(),
            pledge_failure: None,
        }
    }

    /// Says why this voter cannot sign the certificates that members have asked for.
    pub fn describe_wait(&self, now: Instant) -> Option<String> {
        let (_, reason) = self.pledge_failure.as_ref().filter(|(time, _)| now - *time < FAILURE_RETENTION)?;
        Some(format!("a joiner's certificate is delayed: {reason}"))
    }

    /// Whether this voter has evidence against `assignment`.
    pub fn is_disputed(&self, assignment: &Assignment) -> bool {
        self.records.contradicts_assignment(assignment) || self.disputed_identities.contains(&assignment.identity)
    }

    fn is_confirmed(&self, assignment: &Assignment) -> bool {
        self.confirmed_assignments.get(&assignment.terms.key) == Some(assignment)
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
            self.sign_pledged_batches(context);
        }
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
        self.sign_pledged_batches(context);
    }

    /// A witness's conflict only withholds its own reply, so that a Byzantine one cannot block an admission.
    pub fn handle_witness_reply(&mut self, context: &mut Context, witness: PublicKey, round: u64, has_conflicts: bool) {
        let pledge = self.pledge.as_mut().filter(|pledge| pledge.round == round && !has_conflicts);
        if let Some(witnesses) = pledge.and_then(|pledge| pledge.witnesses.as_mut()) {
            witnesses.insert(witness);
            self.sign_pledged_batches(context);
        }
    }

    pub fn handle_storage_result(&mut self, context: &mut Context, request_id: u64, is_durable: bool) {
        self.records.handle_storage_result(context, request_id, is_durable);
        if let Some(pledge) =
            self.pledge.as_mut().filter(|pledge| is_durable && pledge.storage_request_id == Some(request_id))
        {
            pledge.storage_request_id = None;
            self.sign_pledged_batches(context);
        }
    }

    pub fn sign_pledged_batches(&mut self, context: &mut Context) {
        if !self.quorum.verify_voter_set(context) {
            return self.requests.clear();
        }
        self.hand_over_records(context);
        self.finish_pledge(context);
        for (requester, batch) in std::mem::take(&mut self.requests) {
            if let Some(assignment) = batch.assignments.iter().find(|assignment| self.is_disputed(assignment)) {
                let Assignment { identity, stage_index, .. } = assignment;
                let reason = format_args!("stage {stage_index} for identity {identity} contradicts a voter's records");
                context.reject_message(requester, reason);
            } else if batch.assignments.iter().all(|assignment| self.is_confirmed(assignment)) {
                let signature = context.environment.signer.sign(BATCH_DOMAIN, &batch.header);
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
        let unconfirmed = requested.filter(|assignment| !self.is_confirmed(assignment));
        let assignments: Vec<Assignment> = unconfirmed.take(MAX_BATCH_SIZE).copied().collect();
        let round = rand::Rng::random_range(&mut context.environment.rng, 1..=u64::MAX);
        send_to_voters(context, VoterMessage::Pledge { round, assignments: assignments.clone() });
        let storage_request_id = self.records.record_assignments(context, &assignments);
        let repliers = [context.environment.public_key].into();
        self.pledge = Some(PledgeRound {
            round,
            start_time: context.now,
            assignments,
            repliers,
            witnesses: None,
            storage_request_id,
        });
    }

    fn finish_pledge(&mut self, context: &mut Context) {
        let Some(pledge) = &mut self.pledge else { return };
        let (voters, elapsed) = (context.ledger.admission.get_voters(), context.now - pledge.start_time);
        let reply_count = voters.iter().filter(|voter| pledge.repliers.contains(voter)).count();
        let has_waited = reply_count == voters.len() || elapsed >= UNANIMITY_TIMEOUT;
        if has_waited && pledge.witnesses.is_none() && self.quorum.requires_witnesses(reply_count) {
            pledge.witnesses = Some(BTreeSet::new());
            let message = VoterMessage::Pledge { round: pledge.round, assignments: pledge.assignments.clone() };
            for witness in list_witnesses(context.ledger) {
                context.request_certificate(witness);
                context.send(witness, message.clone().into());
            }
        }
        if has_waited
            && pledge.storage_request_id.is_none()
            && self.quorum.is_reached(context, reply_count, pledge.witnesses.iter().flatten())
        {
            let assignments = pledge.assignments.iter();
            self.confirmed_assignments.extend(assignments.map(|assignment| (assignment.terms.key, *assignment)));
            for voter in voters.iter().filter(|voter| !pledge.repliers.contains(voter)) {
                self.missed_assignments.entry(*voter).or_default().extend(&pledge.assignments);
            }
            (self.pledge, self.pledge_failure) = (None, None);
        } else if elapsed >= PLEDGE_TIMEOUT {
            let reason = match pledge.storage_request_id {
                Some(_) => "this voter has not written the assignment to its disk".to_owned(),
                None => self.quorum.describe_shortfall(context, reply_count, pledge.witnesses.iter().flatten()),
            };
            self.pledge_failure = Some((context.now, reason));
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
        // A majority of the new set may lack every voter that recorded an earlier pledge.
        let missed_assignments = std::mem::take(&mut self.missed_assignments);
        for (voter, assignments) in missed_assignments.iter().filter(|(voter, _)| voter_set.contains(voter)) {
            send_records(context, *voter, assignments);
        }
        let mut senders = previous_voters.iter().filter(|voter| voter_set.contains(voter)).take(HANDOVER_SENDER_COUNT);
        if !senders.any(|sender| *sender == context.environment.public_key) {
            return;
        }
        let assignments = self.records.get_assignments();
        for voter in voter_set.voters.iter().filter(|voter| !previous_voters.contains(voter)) {
            send_records(context, *voter, &assignments);
        }
    }
}

fn send_records(context: &mut Context, voter: PublicKey, assignments: &[Assignment]) {
    for chunk in assignments.chunks(MAX_BATCH_SIZE) {
        context.environment.send_public_message(
            voter,
            AdmissionMessage::Voter(VoterMessage::Pledge { round: 0, assignments: chunk.to_vec() }),
        );
    }
}
