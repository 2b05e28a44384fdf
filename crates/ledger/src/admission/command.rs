//! Admission's ledger commands.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::containment::{REPORT_LIMIT, SHARED_REPORT_LIMIT};
use super::draw::{Candidate, Contribution};
use super::proposal::{FounderAction, Proposal};
use super::signatures::{QuorumError, get_majority_size};
use super::state::AdmissionStatus;
use crate::identity::{PublicKey, Signature, Signer};
use crate::metering::format_unix_time;
use crate::metering::{MeteringCommand, is_future_label};
use crate::recovery::RevocationClaim;
use crate::{Command, Ledger, MemberId, Refusal};

const DRAW_VOTE_DOMAIN: &str = "shapeshift draw vote v1";

/// A change to the admission state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AdmissionCommand {
    /// Spends the candidates' invitations. A candidate whose invitation is spent or revoked is skipped.
    Enqueue(Vec<Candidate>),
    /// A validator's signed part in a draw.
    Vote { round: u64, vote: DrawVote, voter: PublicKey, signature: Signature },
    /// The secret behind a commitment of the sealed draw.
    Reveal { round: u64, secret: [u8; 32] },
    /// A validator's signature of the statement that awaits its ratification.
    Ratify { validator: PublicKey, signature: Signature },
    /// Queues an inactive member for its stage.
    RequestAccess(MemberId),
    /// Deactivates a learner that has been silent for the eviction timeout.
    ExpireLearner(MemberId),
    /// `reporter` has refused a tensor from `sender` when its ledger was at `ledger_index`.
    ReportInvalidTensor {
        reporter: MemberId,
        sender: MemberId,
        ledger_index: u64,
        /// The tensor's step.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        step: Option<u64>,
    },
    /// Executes a founder proposal that was submitted at `unix_time`.
    Execute { proposal: Box<Proposal>, unix_time: u64 },
    /// Revokes the API keys of a proposal that a recovery has lost. See [`Ledger::awaits_revocation_claim`].
    RepeatRevocation(Box<RevocationClaim>),
}

/// What a validator states about one round of the draw.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum DrawVote {
    /// The digest of its secret, and its clock, against which invitations expire.
    Commit { commitment: [u8; 32], unix_time: u64 },
    /// It has not received this contributor's secret.
    ReportAbsence(PublicKey),
    /// Too few of the validators that are not excluded have committed, so the exclusions must end.
    ClearExclusions,
}

/// Why the ledger refused an [`AdmissionCommand`] or a replica set.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum AdmissionRefusal {
    #[error("{0} is not a validator, or its signature is invalid or outdated")]
    InvalidVote(PublicKey),
    #[error("the command for draw round {round} does not fit the state of round {current_round}")]
    StaleDraw { round: u64, current_round: u64 },
    #[error("{0:?} is not active and ratified, so it cannot become a replica")]
    InactiveMember(MemberId),
    #[error("the proposal lacks a majority of this run's founders: {0}")]
    UnsignedProposal(QuorumError),
    #[error("proposal {0} was already executed")]
    ReplayedProposal(String),
    #[error(
        "the proposal expired at {}, and the time is {}",
        format_unix_time(*expires_at),
        format_unix_time(*unix_time)
    )]
    ExpiredProposal { expires_at: u64, unix_time: u64 },
    #[error("{name} is {value}, but must be {requirement}")]
    InvalidValue { name: &'static str, value: String, requirement: String },
    #[error("identity {0} is not a member of the run")]
    UnknownIdentity(PublicKey),
    #[error("no vetted machine of operator {0} has joined the run")]
    UnknownOperator(PublicKey),
    #[error("a machine of operator {0} has joined the run in the meantime; repeat the command")]
    JoinedOperator(PublicKey),
    #[error("machine {machine} does not belong to operator {operator}")]
    ForeignMachine { machine: PublicKey, operator: PublicKey },
    #[error("invitation {invitation} was already used by identity {identity}; remove that identity instead")]
    SpentInvitation { invitation: PublicKey, identity: PublicKey },
}

impl From<AdmissionCommand> for Command {
    fn from(command: AdmissionCommand) -> Self {
        Self::Admission(command)
    }
}

impl AdmissionCommand {
    pub fn sign_vote(ledger: &Ledger, vote: DrawVote, signer: &Signer) -> Self {
        let round = ledger.admission.draw.round;
        let signature = signer.sign(DRAW_VOTE_DOMAIN, &(ledger.get_run_id(), round, vote));
        Self::Vote { round, vote, voter: signer.get_public_key(), signature }
    }

    /// Whether this is a part of a draw or a ratification, which validators repeat until the ledger has it.
    pub fn is_validator_vote(&self) -> bool {
        matches!(self, Self::Vote { .. } | Self::Reveal { .. } | Self::Ratify { .. })
    }

    /// Whether this is a validator's vote that `ledger` has, or no longer needs.
    pub fn is_obsolete_vote(&self, ledger: &Ledger) -> bool {
        let draw = &ledger.admission.draw;
        match *self {
            Self::Vote { round, vote, voter, .. } => round != draw.round || !draw.awaits_vote(voter, vote),
            Self::Reveal { round, secret } => {
                round != draw.round || draw.contributions.values().any(|it| it.secret == Some(secret))
            }
            Self::Ratify { validator, .. } => ledger.ratifications.list_missing_signers().all(|it| it != validator),
            _ => false,
        }
    }

    /// Whether the coordinator, whose clock shows `unix_time`, proposes this command on behalf of `proposer`.
    pub fn accepts_proposer(&self, ledger: &Ledger, proposer: MemberId, unix_time: u64) -> bool {
        match self {
            Self::RequestAccess(member_id) | Self::ReportInvalidTensor { reporter: member_id, .. } => {
                *member_id == proposer
            }
            Self::ExpireLearner(_) => false,
            Self::RepeatRevocation(claim) => ledger.accepts_revocation_claim(claim),
            Self::Execute { proposal, unix_time: submitter_time } => {
                // The ledger compares a closing's label only with `submitter_time`, which may be equally wrong.
                if let FounderAction::Metering(MeteringCommand::ClosePeriod { unix_time: label }) =
                    proposal.terms.action
                    && is_future_label(label, unix_time)
                    && !is_future_label(label, *submitter_time)
                {
                    return false;
                }
                unix_time <= proposal.terms.expires_at && proposal.verify_signatures(&ledger.genesis).is_ok()
            }
            Self::Ratify { validator, .. } => {
                ledger.find_member_id(validator) == Some(proposer)
                    && ledger.ratifications.list_missing_signers().any(|signer| signer == *validator)
            }
            Self::Vote { .. } | Self::Reveal { .. } => ledger.is_validator(proposer),
            Self::Enqueue(_) => ledger.get_member_stage(proposer) == Some(0),
        }
    }
}

impl Ledger {
    pub(crate) fn apply_admission_command(&mut self, command: &AdmissionCommand) -> Result<(), Refusal> {
        match *command {
            AdmissionCommand::Enqueue(ref candidates) => self.enqueue_candidates(candidates),
            AdmissionCommand::Vote { round, vote, voter, signature } => {
                // Half of the votes follow the majority, and need no verification.
                let is_late = matches!(vote, DrawVote::Commit { .. }) && self.admission.draw.is_sealed();
                self.admission.check_draw(round, !is_late)?;
                let majority_size = self.get_draw_majority_size();
                if !self.find_member_id(&voter).is_some_and(|member_id| self.is_validator(member_id))
                    || !voter.verify(DRAW_VOTE_DOMAIN, &(self.get_run_id(), round, vote), &signature)
                {
                    return Err(AdmissionRefusal::InvalidVote(voter).into());
                }
                match vote {
                    DrawVote::Commit { commitment, unix_time } => {
                        let contribution = Contribution { commitment, unix_time, secret: None };
                        self.admission.add_contribution(round, voter, contribution)?;
                        if self.admission.draw.contributions.len() >= majority_size {
                            self.admission.draw.inputs = Some(self.get_draw_inputs());
                        }
                    }
                    DrawVote::ReportAbsence(absent) => {
                        self.admission.report_absence(round, voter, absent, majority_size)?
                    }
                    DrawVote::ClearExclusions => self.admission.clear_exclusions(round, voter)?,
                }
            }
            AdmissionCommand::Reveal { round, secret } => self.reveal_secret(round, secret)?,
            AdmissionCommand::Ratify { validator, signature } => {
                self.add_ratification_signature(validator, signature)?
            }
            AdmissionCommand::RequestAccess(member_id) => self.enqueue_member(member_id),
            AdmissionCommand::ExpireLearner(member_id) if self.is_replica(member_id) => {}
            AdmissionCommand::ExpireLearner(member_id) => self.deactivate_member(member_id, AdmissionStatus::Inactive),
            AdmissionCommand::ReportInvalidTensor { reporter, sender, ledger_index, step } => {
                self.record_invalid_tensor(reporter, sender, ledger_index, step)
            }
            // A recovery replaces consensus, so it is never an entry.
            AdmissionCommand::Execute { ref proposal, .. } if proposal.get_recovery_voters().is_some() => {}
            AdmissionCommand::Execute { ref proposal, unix_time } => self.execute_proposal(proposal, unix_time)?,
            AdmissionCommand::RepeatRevocation(ref claim) => self.apply_revocation_claim(claim),
        }
        Ok(())
    }

    /// The number of validators that seal a draw, or exclude a contributor from it.
    pub fn get_draw_majority_size(&self) -> usize {
        get_majority_size(self.list_validators().count())
    }

    /// Whether `member_id` is active, and the validators have ratified its stage.
    pub fn has_stage_access(&self, member_id: MemberId) -> bool {
        self.admission.is_active(member_id) && self.ratifications.covers_member(member_id)
    }

    /// Checks that every new replica is active and ratified.
    pub fn check_replica_admission(&self, replicas: &BTreeSet<MemberId>) -> Result<(), AdmissionRefusal> {
        let refused = replicas.iter().find(|id| !self.is_replica(**id) && !self.has_stage_access(**id));
        refused.map_or(Ok(()), |member_id| Err(AdmissionRefusal::InactiveMember(*member_id)))
    }

    /// Whether, for each of `senders`, two other operators have reported the rest. Otherwise one member's false reports
    /// could be all that exonerates a faulty sender.
    fn has_independent_reporters(&self, senders: &BTreeSet<MemberId>) -> bool {
        senders.iter().all(|sender| {
            let is_independent = |id: &MemberId| self.get_operator(*id) != self.get_operator(*sender);
            let peers = senders.iter().copied().filter(|id| self.is_quorum_replica(*id) && is_independent(id));
            let reporters = peers.flat_map(|id| self.admission.containment.list_reporters(id)).filter(is_independent);
            BTreeSet::from_iter(reporters.map(|id| self.get_operator(id))).len() > 1
        })
    }

    /// Whether a majority of the operators of some stage has reported `sender`, so that one of the reports is true.
    fn has_majority_of_reporters(&self, sender: MemberId) -> bool {
        let list_stages =
            || self.admission.containment.list_reporters(sender).filter_map(|id| self.get_member_stage(id));
        list_stages().any(|index| list_stages().filter(|other| *other == index).count() >= self.get_quorum_size(index))
    }

    /// `ledger_index` is the reporter's, so that the reports of one incident count once.
    pub fn record_invalid_tensor(
        &mut self,
        reporter: MemberId,
        sender: MemberId,
        ledger_index: u64,
        step: Option<u64>,
    ) {
        let (Some(stage_index), Some(saved)) = (self.get_member_stage(sender), self.get_saved_position()) else {
            return;
        };
        let last_index = self.get_stage_count() - 1;
        let is_neighbor = |reporter_stage: usize| {
            reporter_stage.abs_diff(stage_index) <= 1 || (stage_index, reporter_stage) == (0, last_index)
        };
        let substitute_count =
            self.get_available_replicas(stage_index).filter(|member_id| *member_id != sender).count();
        if !self.is_replica(reporter)
            || !self.get_member_stage(reporter).is_some_and(is_neighbor)
            || self.diagnose_refusal(reporter, sender, step)
            || substitute_count == 0
        {
            return;
        }
        // Open reporters can have work redone, but no number of them can evict a vetted replica.
        if self.is_quorum_member(sender) && !self.is_quorum_member(reporter) {
            return self.set_availability(sender, false);
        }
        let remaining_count =
            self.get_quorum_replicas(stage_index).filter(|id| *id != sender && self.is_available(*id)).count();
        let keeps_quorum = !self.is_quorum_replica(sender) || remaining_count >= self.get_quorum_size(stage_index);
        let is_available = self.is_available(sender);
        // All machines of an operator are one reporter.
        let reporter = self.list_sibling_machines(reporter).next().unwrap_or(reporter);
        let containment = &mut self.admission.containment;
        if !containment.add_reporter(sender, reporter, saved.step, ledger_index) || !is_available {
            return;
        }
        let incident_count = containment.count_incident(sender, saved.step, self.index);
        // A refusal can abort the attempt, and the next one computes overlapped steps on other weights. A tensor that
        // exceeds a limit on every replica may then be gone before enough of them have sent it to pause the run.
        let mut reported_replicas = BTreeSet::new();
        if self.overlaps_steps() {
            let is_reported = |id: &MemberId| self.admission.containment.has_recent_report(*id, saved.step);
            reported_replicas.extend(self.replicas[stage_index].iter().copied().filter(is_reported));
        }
        let reported_count = self.count_quorum_members(&reported_replicas);
        // Only a step that is saved in the attempt of its refusal shows that a substitute has stayed within the limit.
        let is_confirmed = !self.overlaps_steps() || self.awaits_upgrade() || {
            let step = step.unwrap_or(saved.step + 1);
            self.admission.containment.count_confirmed_incidents(sender, step, saved.step) + 1 >= REPORT_LIMIT
        };
        let report_limit = if reported_count > 1 || !is_confirmed { SHARED_REPORT_LIMIT } else { REPORT_LIMIT };
        let is_evictable = keeps_quorum
            && (!self.is_quorum_replica(sender) || self.awaits_upgrade() || self.has_majority_of_reporters(sender));
        if reported_count >= self.get_quorum_size(stage_index) && self.has_independent_reporters(&reported_replicas) {
            reported_replicas.into_iter().for_each(|id| self.admission.containment.discard_shared_reports(id));
        } else if incident_count >= report_limit
            && (keeps_quorum || !self.awaits_upgrade())
            && self.admission.containment.suspend_member(sender, reporter, saved.epoch)
            && is_evictable
        {
            self.deactivate_member(sender, AdmissionStatus::Inactive);
        }
        self.set_availability(sender, false);
    }
}
