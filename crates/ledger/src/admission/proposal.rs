//! Founder proposals: changes to a run that take effect once a majority of founders has signed them.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use humantime_serde::re::humantime::format_duration;
use serde::{Deserialize, Serialize};

use super::invitation::{InvitationTerms, NotFounderError, add_founder_signature};
use super::signatures::{QuorumError, SignatureSet};
use super::text::{TextError, decode_text, encode_text};
use super::vetters::Appointment;
use super::vetting::Vetting;
use crate::amendments::{LearningRateChange, ScheduledChange};
use crate::committee::Committee;
use crate::genesis::Genesis;
use crate::identity::{PublicKey, SecretKey, compute_digest};
use crate::metering::{MeteringCommand, SealedName, TreasurerAppointment, TreasuryCommand};
use crate::recovery::RestartTerms;
use crate::version::{Digest, Position};

const PROPOSAL_DOMAIN: &str = "shapeshift proposal v1";
const PROPOSAL_PREFIX: &str = "proposal1_";

/// What a proposal does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FounderAction {
    /// Stops training at the saved step. Rotation and serving continue.
    Pause,
    /// Continues a paused or diverged run, and cancels a pending rollback.
    Resume,
    /// Raises the run's total step count.
    Extend {
        /// The new total.
        total_steps: u64,
    },
    /// Makes the saved step the run's last.
    EndTraining,
    /// Sets the time between rotations.
    SetRotationInterval(Duration),
    /// Invalidates the unspent invitation with this ID.
    RevokeInvitation(PublicKey),
    /// Removes an identity permanently.
    RemoveIdentity(PublicKey),
    /// Changes prices or a member's account.
    Metering(MeteringCommand),
    /// A `Restart` that names no ledger and accepts no loss, as releases up to 0.4.0 have signed it.
    Recover {
        /// The number of the new generation.
        generation: u64,
        /// The surviving replicas of stage 0, which become the voters.
        voters: Vec<PublicKey>,
    },
    /// Lets a key vet operators, or changes its quota.
    AppointVetter(Appointment),
    /// Revokes a machine's identity or invitation ID. Its operator signs this action in place of the founders.
    RevokeMachine { operator: PublicKey, machine: PublicKey },
    /// Keeps the saved version as a checkpoint until it is released.
    PinCheckpoint,
    /// Lets a pinned checkpoint expire.
    ReleaseCheckpoint {
        /// The checkpoint's step.
        step: u64,
    },
    /// Makes a checkpoint the saved version.
    RollBack {
        /// The checkpoint's step.
        step: u64,
        /// The number of batches after that step which are not trained on again.
        skipped_step_count: u64,
    },
    /// Multiplies the scheduled learning rates.
    SetLearningRate(LearningRateChange),
    /// Changes settings, given as names and the text of their values.
    Configure(BTreeMap<String, String>),
    /// Gives one founder's vote to another key.
    ReplaceFounder { old_key: PublicKey, new_key: PublicKey },
    /// Replaces the first of each pair of account names with the second, which the present founders can read.
    ResealNames(Vec<(SealedName, SealedName)>),
    /// Trains the following steps on the dataset whose manifest has this digest.
    SetDataset(Digest),
    /// Lets `billing_key` deposit `allowance` in total from now on.
    SetBillingKey { billing_key: PublicKey, allowance: u64 },
    /// Deposits into an existing account, once per `reference`. `billing_key` signs this in place of the founders.
    TopUp { billing_key: PublicKey, account_id: String, amount: u64, reference: [u8; 16] },
    /// Changes settings or datasets, at once or from a named step.
    ScheduleChange(ScheduledChange),
    /// Like `RollBack`, for one of several checkpoints of a step.
    RollBackTo { position: Position, skipped_step_count: u64 },
    /// Like `ReleaseCheckpoint`, for one of several checkpoints of a step.
    ReleaseCheckpointAt(Position),
    /// Like `RevokeMachine`, for an operator without a member. `vetting` proves that the signer is an operator.
    RevokeFirstMachine { vetting: Box<Vetting>, machine: PublicKey },
    /// Starts a new generation from a history that the founders have chosen.
    Restart(Box<RestartTerms>),
    /// Serves the checkpoint of `step` under `name`. `epoch` selects among several of that step.
    PublishModel { name: String, step: u64, epoch: Option<u64>, context_length: Option<usize> },
    /// Stops serving a published name.
    UnpublishModel(String),
    /// Lets a forming run start once every stage has this many replicas.
    Start { replica_count: usize },
    /// Replaces the treasurer, or removes it.
    AppointTreasurer(Option<Box<TreasurerAppointment>>),
    /// `treasurer` signs this in place of the founders. `nonce` distinguishes equal commands.
    Treasury { treasurer: PublicKey, command: Box<TreasuryCommand>, nonce: [u8; 16] },
    /// Like `ReplaceFounder`, but later account names have tags under keys that no earlier founder or treasurer knows.
    ReplaceFounderAndNameKeys { old_key: PublicKey, new_key: PublicKey },
    /// Like `Restart`, but it counts only once more than `f` validators of the committee have verified its first ledger.
    VerifiedRestart(Box<RestartTerms>, Committee),
}

impl FounderAction {
    /// Whether executing the action twice has twice the effect.
    pub fn is_cumulative(&self) -> bool {
        matches!(self, Self::Metering(command) if command.is_cumulative()) || self.is_rollback()
    }

    pub fn is_rollback(&self) -> bool {
        matches!(self, Self::RollBack { .. } | Self::RollBackTo { .. })
    }

    /// Whether the actions differ at most in who proposed them and when.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        let names = self.get_sealed_name().zip(other.get_sealed_name());
        self.compute_effect_digest() == other.compute_effect_digest()
            && names.is_none_or(|(name, other_name)| name.is_same_name(other_name))
    }

    /// Returns the name of the account that the action changes, if the action has it sealed.
    pub(super) fn get_sealed_name(&self) -> Option<&SealedName> {
        if let Self::Metering(command) = self { command.get_sealed_name() } else { None }
    }

    /// Covers everything but [`Self::get_sealed_name`] and who proposed the action when.
    pub(super) fn compute_effect_digest(&self) -> [u8; 32] {
        match self {
            Self::Metering(command) => command.compute_effect_digest(),
            _ => compute_digest("shapeshift action effect v1", self),
        }
    }
}

/// An action with the founders' signatures collected so far. Its text form is one line.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Proposal {
    /// The run that the proposal is for.
    pub run_id: [u8; 32],
    /// What the founders sign, together with the run ID.
    pub terms: ProposalTerms,
    signatures: SignatureSet,
}

/// The signed part of a [`Proposal`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProposalTerms {
    /// The ledger executes each ID once.
    pub id: [u8; 16],
    /// Unix time in seconds after which the proposal cannot be submitted.
    pub expires_at: u64,
    /// What the proposal does.
    pub action: FounderAction,
}

impl ProposalTerms {
    /// The ID is derived, so that an operator cannot use up an ID that the founders are going to choose.
    fn for_machine_revocation(operator: PublicKey, machine: PublicKey) -> Self {
        let digest = compute_digest("shapeshift machine revocation v1", &(operator, machine));
        let action = FounderAction::RevokeMachine { operator, machine };
        Self { id: std::array::from_fn(|index| digest[index]), expires_at: u64::MAX, action }
    }
}

/// The ID omits the vetting, so that a vetter cannot make the ledger record one revocation under many IDs.
fn derive_first_revocation_id(operator: PublicKey, machine: PublicKey) -> [u8; 16] {
    let digest = compute_digest("shapeshift first machine revocation v1", &(operator, machine));
    std::array::from_fn(|index| digest[index])
}

/// A billing key must not use up an ID that the founders are going to choose.
pub(crate) fn derive_top_up_id(reference: &[u8; 16]) -> [u8; 16] {
    let digest = compute_digest("shapeshift top-up v1", reference);
    std::array::from_fn(|index| digest[index])
}

/// The same holds for a treasurer.
fn derive_treasury_id(nonce: &[u8; 16]) -> [u8; 16] {
    let digest = compute_digest("shapeshift treasury command v1", nonce);
    std::array::from_fn(|index| digest[index])
}

impl Proposal {
    /// Creates the fully signed proposal to execute `command`. `nonce` must be random.
    pub fn create_treasury_command(
        genesis: &Genesis,
        key: &SecretKey,
        command: TreasuryCommand,
        nonce: [u8; 16],
        expires_at: u64,
    ) -> Self {
        let action = FounderAction::Treasury { treasurer: key.get_public_key(), command: command.into(), nonce };
        Self::sign_alone(genesis, ProposalTerms { id: derive_treasury_id(&nonce), expires_at, action }, key)
    }

    /// Creates the fully signed proposal to deposit `amount`.
    pub fn create_top_up(
        genesis: &Genesis,
        key: &SecretKey,
        account_id: String,
        amount: u64,
        reference: [u8; 16],
    ) -> Self {
        let action = FounderAction::TopUp { billing_key: key.get_public_key(), account_id, amount, reference };
        Self::sign_alone(genesis, ProposalTerms { id: derive_top_up_id(&reference), expires_at: u64::MAX, action }, key)
    }

    /// Creates the fully signed proposal to revoke `machine`, which is an identity or an invitation ID.
    pub fn create_machine_revocation(genesis: &Genesis, operator: &SecretKey, machine: PublicKey) -> Self {
        Self::sign_alone(genesis, ProposalTerms::for_machine_revocation(operator.get_public_key(), machine), operator)
    }

    /// Like [`Self::create_machine_revocation`], before a machine of `operator` has joined.
    pub fn create_first_machine_revocation(
        genesis: &Genesis,
        operator: &SecretKey,
        vetting: Vetting,
        machine: PublicKey,
    ) -> Self {
        let id = derive_first_revocation_id(vetting.operator, machine);
        let action = FounderAction::RevokeFirstMachine { vetting: Box::new(vetting), machine };
        Self::sign_alone(genesis, ProposalTerms { id, expires_at: u64::MAX, action }, operator)
    }

    fn sign_alone(genesis: &Genesis, terms: ProposalTerms, key: &SecretKey) -> Self {
        let (signer, mut proposal) = (key.get_public_key(), Self::new(genesis, terms));
        let signature = key.sign(PROPOSAL_DOMAIN, &(proposal.run_id, &proposal.terms));
        proposal.signatures.insert(&[signer], signer, signature);
        proposal
    }

    /// Creates a proposal without signatures.
    pub fn new(genesis: &Genesis, terms: ProposalTerms) -> Self {
        Self { run_id: genesis.get_run_id(), terms, signatures: SignatureSet::default() }
    }

    /// Adds one founder's signature.
    pub fn sign(&mut self, genesis: &Genesis, founder: &SecretKey) -> Result<(), NotFounderError> {
        add_founder_signature(&mut self.signatures, genesis, founder, PROPOSAL_DOMAIN, (self.run_id, &self.terms))
    }

    /// Checks that a majority of the founders of `genesis` has signed for that run, or the revoking operator.
    pub fn verify_signatures(&self, genesis: &Genesis) -> Result<(), QuorumError> {
        let signers = match &self.terms.action {
            FounderAction::RevokeMachine { operator, machine }
                if self.terms == ProposalTerms::for_machine_revocation(*operator, *machine) =>
            {
                std::slice::from_ref(operator)
            }
            FounderAction::RevokeFirstMachine { vetting, machine }
                if self.terms.id == derive_first_revocation_id(vetting.operator, *machine) =>
            {
                std::slice::from_ref(&vetting.operator)
            }
            FounderAction::TopUp { billing_key, reference, .. } if self.terms.id == derive_top_up_id(reference) => {
                std::slice::from_ref(billing_key)
            }
            FounderAction::Treasury { treasurer, nonce, .. } if self.terms.id == derive_treasury_id(nonce) => {
                std::slice::from_ref(treasurer)
            }
            // The founders cannot sign in a treasurer's name.
            FounderAction::Treasury { .. } => &[],
            _ => &genesis.founders,
        };
        self.signatures.verify_majority(signers, PROPOSAL_DOMAIN, &(genesis.get_run_id(), &self.terms))
    }

    /// Whether this removes `identity`, which `invitation` has admitted, from the run of `genesis`.
    pub fn proves_removal(&self, genesis: &Genesis, identity: PublicKey, invitation: Option<InvitationTerms>) -> bool {
        self.names_identity(identity, invitation) && self.verify_signatures(genesis).is_ok()
    }

    /// Whether this is a removal or revocation of `identity`, which `invitation` has admitted.
    pub fn names_identity(&self, identity: PublicKey, invitation: Option<InvitationTerms>) -> bool {
        let own_operator = invitation.map_or(identity, |terms| terms.get_operator(identity));
        match self.terms.action {
            FounderAction::RemoveIdentity(key) => key == identity || key == own_operator,
            FounderAction::RevokeMachine { operator, machine } => {
                operator == own_operator
                    && (machine == identity || invitation.is_some_and(|terms| terms.key == machine))
            }
            _ => false,
        }
    }
}

/// The description that a founder reads before signing.
impl fmt::Display for FounderAction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Pause => write!(formatter, "pause training"),
            Self::Resume => write!(formatter, "resume training"),
            Self::Extend { total_steps } => write!(formatter, "extend training to {total_steps} steps"),
            Self::EndTraining => write!(formatter, "end training at the saved step"),
            Self::SetRotationInterval(interval) => {
                write!(formatter, "set the rotation interval to {}", format_duration(*interval))
            }
            Self::RevokeInvitation(key) => write!(formatter, "revoke invitation {key}"),
            Self::RemoveIdentity(identity) => write!(formatter, "remove identity {identity}"),
            Self::AppointVetter(Appointment { vetter, quota, stage_indices }) => {
                write!(formatter, "appoint vetter {vetter} for {quota} operators in the stages {stage_indices:?}")
            }
            Self::RevokeMachine { operator, machine } => {
                write!(formatter, "revoke machine {machine} of operator {operator}")
            }
            Self::RevokeFirstMachine { vetting, machine } => {
                write!(formatter, "revoke machine {machine} of operator {}", vetting.operator)
            }
            Self::Metering(command) => formatter.write_str(&command.describe_command(None)),
            Self::SetLearningRate(LearningRateChange { factor, first_step, warmup_step_count }) => {
                let start = first_step.map_or("now".to_owned(), |step| format!("step {step}"));
                write!(
                    formatter,
                    "set the learning-rate factor to {factor} from {start}, with {warmup_step_count} warmup steps"
                )
            }
            Self::Configure(settings) => write!(formatter, "change the settings {settings:?}"),
            Self::ReplaceFounder { old_key, new_key } | Self::ReplaceFounderAndNameKeys { old_key, new_key } => {
                write!(formatter, "replace founder {old_key} with {new_key}")
            }
            Self::ResealNames(names) => {
                write!(formatter, "encrypt {} account names for the present founders", names.len())
            }
            Self::SetDataset(digest) => write!(formatter, "train on the dataset {}", hex::encode(digest.0)),
            Self::SetBillingKey { billing_key, allowance } => {
                write!(formatter, "let billing key {billing_key} deposit {allowance} in total")
            }
            Self::TopUp { account_id, amount, .. } => write!(formatter, "deposit {amount} into account {account_id:?}"),
            Self::PinCheckpoint => write!(formatter, "pin the saved version as a checkpoint"),
            Self::ReleaseCheckpoint { step } => write!(formatter, "release the checkpoint of step {step}"),
            Self::RollBack { step, skipped_step_count: 0 } => write!(formatter, "roll back to step {step}"),
            Self::RollBack { step, skipped_step_count } => {
                write!(formatter, "roll back to step {step} and skip the data of {skipped_step_count} steps")
            }
            &Self::RollBackTo { position: Position { step, epoch }, skipped_step_count } => {
                write!(formatter, "{} (the checkpoint of epoch {epoch})", Self::RollBack { step, skipped_step_count })
            }
            Self::ReleaseCheckpointAt(Position { step, epoch }) => {
                write!(formatter, "release the checkpoint of step {step} and epoch {epoch}")
            }
            Self::PublishModel { name, step, epoch, context_length } => {
                write!(formatter, "publish the checkpoint of step {step}")?;
                epoch.iter().try_for_each(|epoch| write!(formatter, " and epoch {epoch}"))?;
                write!(formatter, " as {name:?}")?;
                context_length.iter().try_for_each(|length| write!(formatter, " with a context of {length} tokens"))
            }
            Self::UnpublishModel(name) => write!(formatter, "withdraw the published model {name:?}"),
            Self::Start { replica_count } => write!(formatter, "start once every stage has {replica_count} replicas"),
            Self::AppointTreasurer(Some(appointment)) => appointment.fmt(formatter),
            Self::AppointTreasurer(None) => write!(formatter, "remove the treasurer"),
            Self::Treasury { command, .. } => command.fmt(formatter),
            Self::ScheduleChange(change) => write!(formatter, "train with {change}"),
            Self::Recover { .. } | Self::Restart(_) | Self::VerifiedRestart(..) => {
                self.get_restart_terms().iter().try_for_each(|terms| terms.fmt(formatter))
            }
        }
    }
}

impl fmt::Display for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&encode_text(PROPOSAL_PREFIX, self))
    }
}

impl FromStr for Proposal {
    type Err = TextError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        decode_text(PROPOSAL_PREFIX, text)
    }
}
