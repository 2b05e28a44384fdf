//! The types on which Malachite's driver runs. It sees only block digests and validator indices: the engine verifies
//! signatures and selects proposers, and creates a driver for each height.

use std::convert::Infallible;

use derive_more::Display;
use malachite_types::{self as types, NilOrVal, Round, SignedExtension, ThresholdParam, ThresholdParams, VoteType};

use crate::{Committee, Digest};

pub type Driver = malachite_driver::Driver<Context>;

pub fn create_driver(height: u64, committee: &Committee, own_index: u16) -> Driver {
    let validator_count = committee.get_validators().len();
    // A threshold is met by strictly more than its fraction of the validators.
    let create_threshold = |count: usize| ThresholdParam::new(count as u64, validator_count as u64);
    let thresholds = ThresholdParams {
        quorum: create_threshold(committee.get_quorum() - 1),
        honest: create_threshold(committee.get_fault_tolerance()),
    };
    let validators = ValidatorSet((0..validator_count as u16).map(Validator).collect());
    Driver::new(Context, Height(height), validators, Validator(own_index), thresholds)
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Context;

#[derive(Clone, Copy, Debug, Default, Display, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Height(pub u64);

#[derive(Clone, Copy, Debug, Display, PartialEq, Eq, PartialOrd, Ord)]
pub struct Validator(pub u16);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ValidatorSet(Vec<Validator>);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    height: Height,
    round: Round,
    digest: Digest,
    valid_round: Round,
    proposer: Validator,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vote {
    pub height: Height,
    pub round: Round,
    pub kind: VoteType,
    pub value: NilOrVal<Digest>,
    pub voter: Validator,
}

/// The type of the features that the driver declares and does not use.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Unused {}

impl types::Context for Context {
    type Address = Validator;
    type Height = Height;
    type ProposalPart = Unused;
    type Proposal = Proposal;
    type Validator = Validator;
    type ValidatorSet = ValidatorSet;
    type Timeouts = types::LinearTimeouts;
    type Value = Digest;
    type Vote = Vote;
    type Extension = ();
    type SigningScheme = Unused;

    fn select_proposer<'a>(&self, _: &'a ValidatorSet, _: Height, _: Round) -> &'a Validator {
        unreachable!("the driver receives each proposer in Input::NewRound")
    }

    fn new_proposal(
        &self,
        height: Height,
        round: Round,
        digest: Digest,
        valid_round: Round,
        proposer: Validator,
    ) -> Proposal {
        Proposal { height, round, digest, valid_round, proposer }
    }

    fn new_prevote(&self, height: Height, round: Round, value: NilOrVal<Digest>, voter: Validator) -> Vote {
        Vote { height, round, kind: VoteType::Prevote, value, voter }
    }

    fn new_precommit(&self, height: Height, round: Round, value: NilOrVal<Digest>, voter: Validator) -> Vote {
        Vote { height, round, kind: VoteType::Precommit, value, voter }
    }
}

impl types::Height for Height {
    const ZERO: Self = Self(0);
    const INITIAL: Self = Self(1);

    fn increment_by(&self, count: u64) -> Self {
        Self(self.0 + count)
    }
    fn decrement_by(&self, count: u64) -> Option<Self> {
        self.0.checked_sub(count).map(Self)
    }
    fn as_u64(&self) -> u64 {
        self.0
    }
}

impl types::Address for Validator {}

impl types::Validator<Context> for Validator {
    fn address(&self) -> &Self {
        self
    }
    fn public_key(&self) -> &() {
        &()
    }
    fn voting_power(&self) -> u64 {
        1
    }
}

impl types::ValidatorSet<Context> for ValidatorSet {
    fn count(&self) -> usize {
        self.0.len()
    }
    fn total_voting_power(&self) -> u64 {
        self.0.len() as u64
    }
    fn get_by_address(&self, address: &Validator) -> Option<&Validator> {
        self.0.get(usize::from(address.0))
    }
    fn get_by_index(&self, index: usize) -> Option<&Validator> {
        self.0.get(index)
    }
}

impl types::Value for Digest {
    type Id = Self;

    fn id(&self) -> Self {
        *self
    }
}

impl types::Proposal<Context> for Proposal {
    fn height(&self) -> Height {
        self.height
    }
    fn round(&self) -> Round {
        self.round
    }
    fn value(&self) -> &Digest {
        &self.digest
    }
    fn take_value(self) -> Digest {
        self.digest
    }
    fn pol_round(&self) -> Round {
        self.valid_round
    }
    fn validator_address(&self) -> &Validator {
        &self.proposer
    }
}

impl types::Vote<Context> for Vote {
    fn height(&self) -> Height {
        self.height
    }
    fn round(&self) -> Round {
        self.round
    }
    fn value(&self) -> &NilOrVal<Digest> {
        &self.value
    }
    fn take_value(self) -> NilOrVal<Digest> {
        self.value
    }
    fn vote_type(&self) -> VoteType {
        self.kind
    }
    fn validator_address(&self) -> &Validator {
        &self.voter
    }
    fn extension(&self) -> Option<&SignedExtension<Context>> {
        None
    }
    fn take_extension(&mut self) -> Option<SignedExtension<Context>> {
        None
    }
    fn extend(self, _: SignedExtension<Context>) -> Self {
        self
    }
}

impl types::ProposalPart<Context> for Unused {
    fn is_first(&self) -> bool {
        match *self {}
    }
    fn is_last(&self) -> bool {
        match *self {}
    }
}

impl types::SigningScheme for Unused {
    type DecodingError = Infallible;
    type Signature = ();
    type PublicKey = ();
    type PrivateKey = ();

    fn decode_signature(_: &[u8]) -> Result<(), Infallible> {
        Ok(())
    }
    fn encode_signature(_: &()) -> Vec<u8> {
        Vec::new()
    }
    fn decode_public_key(_: &[u8]) -> Result<(), Infallible> {
        Ok(())
    }
    fn encode_public_key(_: &()) -> Vec<u8> {
        Vec::new()
    }
}
