//! The ledger's rules for the placement draw, a commit-and-reveal round among the validators.
//!
//! A majority of them commits to secrets. The last commitment freezes the candidates and the stage sizes, and the
//! draw completes when every committed secret is revealed. So nobody knows the outcome while the inputs can change.
//! A contributor that withholds its secret is excluded from the next round by a majority of them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::claim::MachineClaim;
use super::command::{AdmissionRefusal, DrawVote};
use super::invitation::InvitationTerms;
use super::stage_capacities::StageCapacities;
use super::state::AdmissionState;
use crate::genesis::Contact;
use crate::identity::{PublicKey, compute_digest};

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
    /// Vetted candidates beyond this count stay queued as spares.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vacancy_count: Option<usize>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Draw {
    pub round: u64,
    pub contributions: BTreeMap<PublicKey, Contribution>,
    pub(super) inputs: Option<DrawInputs>,
    /// For each contributor, the validators that have not received its secret.
    pub absence_reports: BTreeMap<PublicKey, BTreeSet<PublicKey>>,
    /// Validators that withheld a secret since the last completed draw.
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

    /// Whether `vote` of `voter` would advance this round.
    pub(super) fn awaits_vote(&self, voter: PublicKey, vote: DrawVote) -> bool {
        match vote {
            DrawVote::Commit { .. } => !self.is_sealed() && !self.contributions.contains_key(&voter),
            DrawVote::ReportAbsence(absent) => {
                self.contributions.get(&absent).is_some_and(|contribution| contribution.secret.is_none())
                    && self.absence_reports.get(&absent).is_none_or(|reporters| !reporters.contains(&voter))
            }
            DrawVote::ClearExclusions => !self.excluded.is_empty(),
        }
    }

    /// Returns the inputs of a completed draw, its randomness, and the time against which invitations expire.
    pub(super) fn into_outcome(self) -> Option<(DrawInputs, [u8; 32], u64)> {
        let secrets: Vec<_> = self.contributions.values().map(|contribution| contribution.secret).collect();
        // One voter's clock cannot lower the upper median below every other voter's.
        let mut unix_times: Vec<u64> = self.contributions.values().map(|contribution| contribution.unix_time).collect();
        unix_times.sort_unstable();
        let unix_time = unix_times.get(unix_times.len() / 2).copied().unwrap_or(0);
        Some((self.inputs?, compute_digest("shapeshift draw v1", &secrets), unix_time))
    }

    /// Forgets the exclusions, and the commitments of an unsealed draw, which counted toward another majority.
    pub fn handle_committee_change(&mut self) {
        self.excluded.clear();
        if !self.is_sealed() {
            self.contributions.clear();
        }
    }
}

impl AdmissionState {
    pub(super) fn check_draw(&self, round: u64, is_expected: bool) -> Result<(), AdmissionRefusal> {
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
    ) -> Result<(), AdmissionRefusal> {
        let (draw, candidate_count) = (&self.draw, self.candidates.len());
        self.check_draw(round, !draw.is_sealed() && !draw.excluded.contains(&voter) && candidate_count > 0)?;
        self.draw.contributions.entry(voter).or_insert(contribution);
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
        majority_size: usize,
    ) -> Result<(), AdmissionRefusal> {
        let draw = &self.draw;
        self.check_draw(round, draw.is_sealed() && draw.contributions.contains_key(&absent))?;
        let draw = &mut self.draw;
        let reporters = draw.absence_reports.entry(absent).or_default();
        reporters.insert(voter);
        if reporters.len() >= majority_size {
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
}
