//! A validator's part in the placement draw. It keeps nothing that a restart would lose: secrets derive from its key.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use rand::Rng;

use super::ratifier::get_vote_retry_interval;
use super::role::{send_to_validators, take_timeout};
use crate::context::Context;
use crate::identity::{PublicKey, Signer};
use crate::ledger::Ledger;
use crate::ledger::admission::{AdmissionCommand, DrawVote, compute_commitment};
use crate::message::VoterMessage;

/// After this long, a contributor whose secret the ledger lacks sends it to every validator.
const REVEAL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a voter waits for the others, after two retries, before it reports them as absent.
const ABSENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// While a run forms, the first draw waits until no candidate has arrived for this long. It can balance only the stages
/// that it fills by itself.
const FORMATION_ARRIVAL_TIMEOUT: Duration = Duration::from_secs(5);
/// About this many validators propose a secret that its contributor has failed to get into the ledger.
const SECRET_PROPOSER_COUNT: u32 = 8;

#[derive(Default)]
pub(super) struct DrawVoter {
    /// The round, whether it is sealed, and when this voter first saw that.
    phase: Option<((u64, bool), Instant)>,
    proposal_time: Option<Instant>,
    /// The time in this phase's commitment. It stays the same, so that the coordinator recognizes a repetition.
    unix_time: u64,
    /// What other voters have sent directly for the current round.
    committed_voters: BTreeSet<PublicKey>,
    /// By commitment.
    secrets: BTreeMap<[u8; 32], [u8; 32]>,
    /// The number of candidates, and when it last changed.
    last_arrival: Option<(usize, Instant)>,
}

impl DrawVoter {
    pub fn handle_commitment(&mut self, context: &Context, voter: PublicKey, round: u64) {
        if round == context.ledger.admission.draw.round {
            self.committed_voters.insert(voter);
        }
    }

    pub fn handle_secret(&mut self, context: &Context, round: u64, secret: [u8; 32]) {
        let (draw, commitment) = (&context.ledger.admission.draw, compute_commitment(&secret));
        if round == draw.round && draw.contributions.values().any(|entry| entry.commitment == commitment) {
            self.secrets.insert(commitment, secret);
        }
    }

    pub fn cast_due_votes(&mut self, context: &mut Context) {
        let (admission, now) = (&context.ledger.admission, context.now);
        let phase = (admission.draw.round, admission.draw.is_sealed());
        if !context.is_registered() || !context.ledger.is_validator(context.member_id) || !context.ledger.is_draw_due()
        {
            *self = Self::default();
            return;
        }
        if self.phase.is_none() && self.awaits_candidates(context) {
            return;
        }
        if self.phase.is_none_or(|(previous, _)| previous != phase) {
            let unix_time = context.environment.get_unix_time().as_secs();
            *self = Self { phase: Some((phase, now)), unix_time, ..Self::default() };
        }
        let retry_interval = get_vote_retry_interval(context.environment);
        if !take_timeout(&mut self.proposal_time, now, retry_interval) {
            return;
        }
        let age = self.phase.map_or(Duration::ZERO, |(_, start_time)| now - start_time);
        let is_overdue = age >= ABSENCE_TIMEOUT + 2 * retry_interval;
        let secret = derive_draw_secret(context.ledger, &context.environment.signer);
        if admission.draw.is_sealed() {
            self.reveal_secret(context, secret, age >= REVEAL_TIMEOUT, is_overdue);
        } else {
            self.commit_secret(context, secret, is_overdue);
        }
    }

    fn awaits_candidates(&mut self, context: &Context) -> bool {
        let (ledger, candidate_count) = (context.ledger, context.ledger.admission.candidates.len());
        self.last_arrival.take_if(|(count, _)| *count != candidate_count);
        let (_, arrival_time) = self.last_arrival.get_or_insert((candidate_count, context.now));
        ledger.admission.draw.round == 0
            && ledger.admission.draw.contributions.is_empty()
            && ledger.lacks_formation_candidates()
            && context.now - *arrival_time < FORMATION_ARRIVAL_TIMEOUT
    }

    fn commit_secret(&mut self, context: &mut Context, secret: [u8; 32], is_overdue: bool) {
        let (admission, identity) = (&context.ledger.admission, context.environment.public_key);
        let draw = &admission.draw;
        if draw.excluded.contains(&identity) {
            return;
        }
        if !draw.contributions.contains_key(&identity) {
            let commitment = compute_commitment(&secret);
            propose_vote(context, DrawVote::Commit { commitment, unix_time: self.unix_time });
        }
        if !draw.excluded.is_empty() {
            send_to_validators(context, VoterMessage::Committed { round: draw.round });
            let committed_count = self.committed_voters.difference(&draw.excluded).count() + 1;
            if is_overdue && committed_count < context.ledger.get_draw_majority_size() {
                propose_vote(context, DrawVote::ClearExclusions);
            }
        }
    }

    fn reveal_secret(&mut self, context: &mut Context, secret: [u8; 32], is_delayed: bool, is_overdue: bool) {
        let draw = &context.ledger.admission.draw;
        let round = draw.round;
        if draw.contributions.get(&context.environment.public_key).is_some_and(|it| it.secret.is_none()) {
            self.secrets.insert(compute_commitment(&secret), secret);
            if is_delayed {
                send_to_validators(context, VoterMessage::Secret { round, secret });
            }
        }
        let validator_count = (context.ledger.list_validators().count() as u32).max(SECRET_PROPOSER_COUNT);
        // One exclusion ends the round, so only the first absent contributor is reported.
        let mut first_absent = None;
        for (voter, contribution) in draw.contributions.iter().filter(|(_, entry)| entry.secret.is_none()) {
            match self.secrets.get(&contribution.commitment) {
                Some(&secret)
                    if *voter == context.environment.public_key
                        || context.environment.rng.random_ratio(SECRET_PROPOSER_COUNT, validator_count) =>
                {
                    context.propose(AdmissionCommand::Reveal { round, secret }.into())
                }
                Some(_) => {}
                None => first_absent = first_absent.or(Some(*voter)),
            }
        }
        if let Some(voter) = first_absent.filter(|_| is_overdue) {
            propose_vote(context, DrawVote::ReportAbsence(voter));
        }
    }
}

/// A history that a restart has given up may have revealed the secrets of this round.
fn derive_draw_secret(ledger: &Ledger, signer: &Signer) -> [u8; 32] {
    let content = (ledger.get_run_id(), ledger.admission.draw.round);
    match &ledger.restart_seal {
        Some(seal) => signer.derive_secret("shapeshift draw secret v2", &(content, seal.first_digest)),
        None => signer.derive_secret("shapeshift draw secret v1", &content),
    }
}

fn propose_vote(context: &mut Context, vote: DrawVote) {
    context.propose(AdmissionCommand::sign_vote(context.ledger, vote, &context.environment.signer).into());
}
