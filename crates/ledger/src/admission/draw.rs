//! The ledger's rules for the placement draw, a commit-and-reveal round among the voters.
//!
//! A majority of voters commits to secrets. The last commitment freezes the candidates and the stage sizes, and the
//! draw completes when every committed secret is revealed. So nobody knows the outcome while the inputs can change.
//! A contributor that withholds its secret is excluded from the next round by a majority of voters.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::command::AdmissionRefusal;
use super::invitation::InvitationTerms;
use super::placement::{Eligibility, draw_stage};
use super::signatures::get_majority_size;
use super::state::{AdmissionStatus, MemberRecord};
use crate::Ledger;
use crate::genesis::Contact;
use crate::identity::{PublicKey, compute_digest};

/// Bounds the identities that have spent an invitation and wait for the draw.
pub const MAX_CANDIDATE_COUNT: usize = 4096;

/// An identity whose invitation a voter has verified.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Candidate {
    pub contact: Contact,
    pub terms: InvitationTerms,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Contribution {
    pub commitment: [u8; 32],
    pub unix_time: u64,
    pub secret: Option<[u8; 32]>,
}

/// The inputs of a draw, fixed before any secret is revealed.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct DrawInputs {
    candidate_count: usize,
    stage_sizes: Vec<usize>,
    is_forming: bool,
    /// The part of `stage_sizes` that does not meet a stage's need for vetted members.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    open_sizes: Vec<usize>,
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

impl Ledger {
    pub(super) fn enqueue_candidates(&mut self, candidates: &[Candidate]) {
        for candidate in candidates {
            let admission = &mut self.admission;
            let identity = candidate.contact.public_key;
            if admission.candidates.len() < MAX_CANDIDATE_COUNT
                && candidate.contact.has_bounded_addresses()
                && admission.candidates.iter().all(|queued| queued.contact.public_key != identity)
                && admission.check_unspent(candidate.terms.key).is_ok()
            {
                admission.candidates.push(candidate.clone());
            }
        }
    }

    /// While a run forms, an absent member keeps its slot until every slot has been assigned once. Otherwise its
    /// return would leave one stage too large and another waiting for a volunteer that was never invited.
    fn get_vetted_draw_sizes(&self) -> Vec<usize> {
        let assigned_sizes = self.count_stage_members(|member_id| self.fills_vetted_slot(member_id));
        let placement = &self.get_config().placement;
        let has_free_slot =
            assigned_sizes.iter().enumerate().any(|(index, size)| *size < placement.get_formation_size(index));
        if self.saved.is_none() && has_free_slot {
            return assigned_sizes;
        }
        // After a restart most replicas are briefly unavailable. A stage that cannot save even with them goes first.
        let present_sizes = self.count_stage_members(|id| self.is_present(id) && self.fills_vetted_slot(id));
        let lacks_holders = |stage_index: usize| {
            present_sizes[stage_index] < 2 && self.get_quorum_replicas(stage_index).all(|id| self.fills_vetted_slot(id))
        };
        if self.restricts_open_members() && (0..present_sizes.len()).any(lacks_holders) {
            present_sizes
        } else {
            self.get_vetted_sizes()
        }
    }

    fn get_draw_inputs(&self) -> DrawInputs {
        let open_sizes = if self.restricts_open_members() { self.get_open_sizes() } else { Vec::new() };
        let mut stage_sizes = self.get_vetted_draw_sizes();
        stage_sizes.iter_mut().zip(&open_sizes).for_each(|(size, open_size)| *size += open_size);
        let candidate_count = self.admission.candidates.len();
        DrawInputs { candidate_count, stage_sizes, is_forming: self.saved.is_none(), open_sizes }
    }

    fn check_draw(&self, round: u64, is_expected: bool) -> Result<(), AdmissionRefusal> {
        let current_round = self.admission.draw.round;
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
        let (draw, candidate_count) = (&self.admission.draw, self.admission.candidates.len());
        self.check_draw(round, !draw.is_sealed() && !draw.excluded.contains(&voter) && candidate_count > 0)?;
        self.admission.draw.contributions.entry(voter).or_insert(contribution);
        if self.admission.draw.contributions.len() >= get_majority_size(self.admission.get_voters().len()) {
            self.admission.draw.inputs = Some(self.get_draw_inputs());
        }
        Ok(())
    }

    pub fn reveal_secret(&mut self, round: u64, secret: [u8; 32]) -> Result<(), AdmissionRefusal> {
        self.check_draw(round, self.admission.draw.is_sealed())?;
        let (contributions, commitment) = (&mut self.admission.draw.contributions, compute_commitment(&secret));
        for contribution in contributions.values_mut().filter(|contribution| contribution.commitment == commitment) {
            contribution.secret = Some(secret);
        }
        if contributions.values().all(|contribution| contribution.secret.is_some()) {
            let draw = std::mem::replace(&mut self.admission.draw, Draw::new(round + 1));
            self.assign_candidates(draw);
        }
        Ok(())
    }

    pub(super) fn report_absence(
        &mut self,
        round: u64,
        voter: PublicKey,
        absent: PublicKey,
    ) -> Result<(), AdmissionRefusal> {
        let draw = &self.admission.draw;
        self.check_draw(round, draw.is_sealed() && draw.contributions.contains_key(&absent))?;
        let voter_count = self.admission.get_voters().len();
        let draw = &mut self.admission.draw;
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
        self.check_draw(round, !self.admission.draw.excluded.contains(&voter))?;
        self.admission.draw.excluded.clear();
        Ok(())
    }

    fn assign_candidates(&mut self, draw: Draw) {
        let Some(DrawInputs { candidate_count, mut stage_sizes, is_forming, mut open_sizes }) = draw.inputs else {
            return;
        };
        let secrets: Vec<_> = draw.contributions.values().map(|contribution| contribution.secret).collect();
        let randomness = compute_digest("shapeshift draw v1", &secrets);
        // One voter's clock cannot lower the upper median below every other voter's.
        let mut unix_times: Vec<u64> = draw.contributions.values().map(|contribution| contribution.unix_time).collect();
        unix_times.sort_unstable();
        let unix_time = unix_times.get(unix_times.len() / 2).copied().unwrap_or(0);
        stage_sizes.resize(self.get_stage_count(), 0);
        open_sizes.resize(self.get_stage_count(), 0);
        let is_restricted = self.restricts_open_members();

        let candidate_count = candidate_count.min(self.admission.candidates.len());
        for Candidate { contact, terms } in self.admission.candidates.drain(..candidate_count).collect::<Vec<_>>() {
            if terms.check_expiry(unix_time).is_err() || self.admission.revoked_invitations.contains(&terms.key) {
                continue;
            }
            if let Some(member_id) = self.find_member_id(&contact.public_key) {
                // The identity has lost its first invitation. It keeps its stage.
                let record = self.admission.records.get_mut(&member_id);
                if let Some(current) = record.and_then(|record| record.invitation.as_mut())
                    && (terms.is_vetted || !current.is_vetted)
                {
                    self.admission.revoked_invitations.insert(std::mem::replace(current, terms).key);
                }
                continue;
            }
            let random_bytes = compute_digest("shapeshift stage v1", &(randomness, contact.public_key));
            let random_value = u64::from_le_bytes(std::array::from_fn(|index| random_bytes[index]));
            let placement = &self.get_config().placement;
            let stage_index = if terms.is_vetted {
                let sizes: Vec<_> =
                    stage_sizes.iter().zip(&open_sizes).map(|(size, open)| size.saturating_sub(*open)).collect();
                let eligibility =
                    if is_restricted && !is_forming { Eligibility::AllStages } else { Eligibility::GuardedStagesFirst };
                draw_stage(placement, &sizes, is_forming, eligibility, |_| true, random_value)
            } else {
                let has_vacancy = |index: usize| open_sizes[index] < placement.max_open_members_per_stage;
                draw_stage(placement, &stage_sizes, is_forming, Eligibility::UnguardedStages, has_vacancy, random_value)
            };
            let Some(stage_index) = stage_index else { continue };
            stage_sizes[stage_index] += 1;
            open_sizes[stage_index] += usize::from(is_restricted && !terms.is_vetted);
            let member_id = self.add_member(contact.public_key, stage_index, contact.addresses);
            let record =
                MemberRecord { invitation: Some(terms), status: AdmissionStatus::Inactive, exposure: Vec::new() };
            self.admission.records.insert(member_id, record);
            self.enqueue_member(member_id);
        }
    }
}
