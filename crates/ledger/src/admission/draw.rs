//! The ledger's rules for the placement draw, a commit-and-reveal round among the voters.
//!
//! A majority of voters commits to secrets. The last commitment freezes the candidates and the stage sizes, and the
//! draw completes when every committed secret is revealed. So nobody knows the outcome while the inputs can change.
//! A contributor that withholds its secret is excluded from the next round by a majority of voters.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::claim::MachineClaim;
use super::command::AdmissionRefusal;
use super::invitation::InvitationTerms;
use super::signatures::get_majority_size;
use super::stage_capacities::StageCapacities;
use super::state::AdmissionState;
use crate::genesis::Contact;
use crate::identity::{PublicKey, compute_digest};
use crate::{MemberId, RunConfig};

/// Bounds the identities that have spent an invitation and wait for the draw.
pub const MAX_CANDIDATE_COUNT: usize = 4096;

/// An identity whose invitation a voter has verified.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Candidate {
    pub contact: Contact,
    pub terms: InvitationTerms,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub claim: MachineClaim,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contribution {
    pub commitment: [u8; 32],
    pub unix_time: u64,
    pub secret: Option<[u8; 32]>,
}

/// The inputs of a draw, fixed before any secret is revealed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct DrawInputs {
    pub candidate_count: usize,
    pub stage_sizes: Vec<usize>,
    pub is_forming: bool,
    /// The part of `stage_sizes` that does not meet a stage's need for vetted members.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub open_sizes: Vec<usize>,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub capacities: Option<StageCapacities>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Draw {
    pub round: u64,
    pub contributions: BTreeMap<PublicKey, Contribution>,
    inputs: Option<DrawInputs>,
    /// For each contributor, the voters that have not received its secret.
    pub absence_reports: BTreeMap<PublicKey, BTreeSet<PublicKey>>,
    /// Voters that withheld a secret since the last completed draw.
    pub excluded: BTreeSet<PublicKey>,
}

pub fn compute_commitment(secret: &[u8; 32]) -> [u8; 32] {
    compute_digest("shapeshift draw commitment v1", secret)
}

impl Draw {
    pub fn new(round: u64) -> Self {
        Self { round, ..Self::default() }
    }

    /// Whether the contributors are fixed, so that they may reveal their secrets.
    pub fn is_sealed(&self) -> bool {
        self.inputs.is_some()
    }

    /// Forgets the exclusions, and the commitments of an unsealed draw, which counted toward another majority.
    pub fn handle_voter_set_change(&mut self) {
        self.excluded.clear();
        if !self.is_sealed() {
            self.contributions.clear();
        }
    }
}

impl AdmissionState {
    pub(super) fn enqueue_candidates(&mut self, candidates: &[Candidate]) {
        for candidate in candidates {
            let identity = candidate.contact.public_key;
            if self.candidates.len() < MAX_CANDIDATE_COUNT
                && candidate.contact.has_bounded_addresses()
                && self.candidates.iter().all(|queued| queued.contact.public_key != identity)
                && self.check_unspent(candidate.terms.key).is_ok()
            {
                self.candidates.push(candidate.clone());
            }
        }
    }

    fn check_draw(&self, round: u64, is_expected: bool) -> Result<(), AdmissionRefusal> {
        let current_round = self.draw.round;
        if round == current_round && is_expected {
            Ok(())
        } else {
            Err(AdmissionRefusal::StaleDraw { round, current_round })
        }
    }

    pub(super) fn add_contribution(
        &mut self,
        round: u64,
        voter: PublicKey,
        contribution: Contribution,
        inputs: DrawInputs,
    ) -> Result<(), AdmissionRefusal> {
        let (draw, candidate_count) = (&self.draw, self.candidates.len());
        self.check_draw(round, !draw.is_sealed() && !draw.excluded.contains(&voter) && candidate_count > 0)?;
        self.draw.contributions.entry(voter).or_insert(contribution);
        if self.draw.contributions.len() >= get_majority_size(self.get_voters().len()) {
            self.draw.inputs = Some(inputs);
        }
        Ok(())
    }

    /// Returns the draw once all of its secrets are known.
    pub(super) fn reveal_secret(&mut self, round: u64, secret: [u8; 32]) -> Result<Option<Draw>, AdmissionRefusal> {
        self.check_draw(round, self.draw.is_sealed())?;
        let (contributions, commitment) = (&mut self.draw.contributions, compute_commitment(&secret));
        for contribution in contributions.values_mut().filter(|contribution| contribution.commitment == commitment) {
            contribution.secret = Some(secret);
        }
        let is_complete = contributions.values().all(|contribution| contribution.secret.is_some());
        Ok(is_complete.then(|| std::mem::replace(&mut self.draw, Draw::new(round + 1))))
    }

    pub(super) fn report_absence(
        &mut self,
        round: u64,
        voter: PublicKey,
        absent: PublicKey,
    ) -> Result<(), AdmissionRefusal> {
        let draw = &self.draw;
        self.check_draw(round, draw.is_sealed() && draw.contributions.contains_key(&absent))?;
        let voter_count = self.get_voters().len();
        let draw = &mut self.draw;
        let reporters = draw.absence_reports.entry(absent).or_default();
        reporters.insert(voter);
        if reporters.len() >= get_majority_size(voter_count) {
            let mut excluded = std::mem::take(&mut draw.excluded);
            excluded.insert(absent);
            *draw = Draw { round: round + 1, excluded, ..Draw::default() };
        }
        Ok(())
    }

    pub(super) fn clear_exclusions(&mut self, round: u64, voter: PublicKey) -> Result<(), AdmissionRefusal> {
        self.check_draw(round, !self.draw.excluded.contains(&voter))?;
        self.draw.excluded.clear();
        Ok(())
    }

    /// Draws the stages of the candidates of `draw`, and returns the new members. `member_ids` names the present ones.
    pub(super) fn assign_candidates(
        &mut self,
        draw: Draw,
        config: &RunConfig,
        member_ids: &BTreeMap<PublicKey, MemberId>,
        is_restricted: bool,
    ) -> Vec<(Candidate, usize)> {
        let Some(inputs) = draw.inputs else { return Vec::new() };
        let secrets: Vec<_> = draw.contributions.values().map(|contribution| contribution.secret).collect();
        let randomness = compute_digest("shapeshift draw v1", &secrets);
        // One voter's clock cannot lower the upper median below every other voter's.
        let mut unix_times: Vec<u64> = draw.contributions.values().map(|contribution| contribution.unix_time).collect();
        unix_times.sort_unstable();
        let unix_time = unix_times.get(unix_times.len() / 2).copied().unwrap_or(0);
        let mut joiners = Vec::new();

        let candidate_count = inputs.candidate_count.min(self.candidates.len());
        for Candidate { contact, terms, claim } in self.candidates.drain(..candidate_count).collect::<Vec<_>>() {
            if terms.check_expiry(unix_time).is_err() || self.revoked_invitations.contains(&terms.key) {
                continue;
            }
            if let Some(member_id) = member_ids.get(&contact.public_key) {
                // The identity has lost its first invitation. It keeps its stage.
                let record = self.records.get_mut(member_id);
                if let Some(current) = record.and_then(|record| record.invitation.as_mut())
                    && (terms.is_vetted || !current.is_vetted)
                {
                    self.revoked_invitations.insert(std::mem::replace(current, terms).key);
                }
                continue;
            }
            joiners.push(Candidate { contact, terms, claim });
        }
        inputs.assign_stages(config, is_restricted, joiners, randomness)
    }
}
