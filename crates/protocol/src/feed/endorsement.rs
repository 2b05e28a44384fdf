//! A commit certificate as the proof of one state of the ledger, which lets any member relay entries and snapshots.
//!
//! A block's header covers the hash chain of all entries and the digest of the resulting state. One certificate therefore
//! authenticates any number of entries under one committee, and also a snapshot.

use shapeshift_bft::{self as bft, ChainTip, Committee, NodeId, ProposerOrder};

use crate::context::Environment;
use crate::encoding::{DecodeError, decode_versioned};
use crate::ledger::{Entry, Ledger, extend_history};
use crate::message::{Endorsement, EntryBatch, LedgerStateId, LockedEntry, Snapshot};
use crate::version::Digest;

/// Why relayed entries or a relayed snapshot were not applied.
#[derive(Debug, thiserror::Error)]
pub(crate) enum EndorsementError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Certificate(#[from] bft::Error),
    #[error("ledger entry {index} with previous_index {previous_index} does not follow index {expected_index}")]
    WrongEntryIndex { index: u64, previous_index: u64, expected_index: u64 },
    #[error("the ledger snapshot is of run {}, expected run {}", hex::encode(received), hex::encode(expected))]
    WrongRun { received: [u8; 32], expected: [u8; 32] },
    #[error("no certificate or seal covers the ledger state with index {index}")]
    UncoveredState { index: u64 },
    #[error("the founders have not signed the restart that has begun generation {generation_number}")]
    UnsignedRestart { generation_number: u64 },
    /// Not necessarily a forgery: the ratification of a new committee may be pending.
    #[error("too few validators that this node can authenticate have signed the ledger state with index {index}")]
    UnknownValidators { index: u64 },
}

/// Returns the `state_digest` of the header with which `committee` decides a ledger state.
pub fn hash_endorsed_state(state: LedgerStateId, state_digest: Digest, committee: &Committee) -> bft::Digest {
    bft::Digest::compute("ledger state", &(state, state_digest, committee))
}

/// Every vote covers it, so a restart invalidates all earlier ones.
pub fn compute_chain_id(ledger: &Ledger) -> bft::Digest {
    let first_digest = ledger.restart_seal.as_ref().map(|seal| seal.first_digest);
    bft::Digest::compute("chain", &(ledger.get_run_id(), ledger.get_generation_number(), first_digest))
}

/// Returns the tip at `last_block`, after which the state is `ledger`. Heights continue across generations.
pub(crate) fn create_chain_tip(ledger: &Ledger, last_block: Option<&Endorsement>) -> ChainTip {
    let generation = ledger.get_generation();
    let (height, first) = (generation.first_index, NodeId(generation.voters[0].0));
    let committee = last_block.and_then(|it| it.previous_committee.clone()).unwrap_or_else(|| ledger.get_committee());
    let mut tip = ChainTip {
        height,
        proposers: ProposerOrder { first, anchor: first, since_height: height },
        ..ChainTip::from_genesis(compute_chain_id(ledger), committee, first, 0)
    };
    last_block.into_iter().for_each(|block| tip.apply_header(&block.header, &block.certificate));
    tip
}

/// Whether `signers` include more members of `trusted` than may be faulty, and more than a third. A majority suffices, or
/// else one of three validators could not replace its disk.
pub(crate) fn are_signers_trusted(signers: impl Iterator<Item = NodeId>, trusted: &Committee) -> bool {
    let validator_count = trusted.get_validators().len();
    signers.filter(|signer| trusted.find_index(*signer).is_some()).count()
        > trusted.get_fault_tolerance().clamp(validator_count / 3, validator_count / 2)
}

impl Endorsement {
    /// Returns the median clock of the validators that have committed the last entry of `ledger`, in milliseconds.
    pub fn compute_commit_time(&self, ledger: &Ledger) -> u64 {
        create_chain_tip(ledger, Some(self)).get_next_time()
    }

    /// Whether the header covers the other fields, if `committee` has decided it.
    pub(crate) fn matches_header(&self, committee: &Committee) -> bool {
        self.header.state_digest == hash_endorsed_state(self.state, self.state_digest, committee)
            && self.previous_committee.as_ref() == self.header.next_committee.as_ref().map(|_| committee)
    }

    fn verify_certificate(
        &self,
        environment: &Environment,
        ledger: &Ledger,
        committee: &Committee,
    ) -> Result<(), EndorsementError> {
        if !self.matches_header(committee) {
            return Err(EndorsementError::UncoveredState { index: self.state.index });
        }
        Ok(self.header.verify_certificate(
            &self.certificate,
            compute_chain_id(ledger),
            committee,
            &environment.consensus_signer,
        )?)
    }

    /// Checks that the committee of `ledger` has decided the block.
    pub(crate) fn verify_successor(&self, environment: &Environment, ledger: &Ledger) -> Result<(), EndorsementError> {
        if ledger.awaits_upgrade() {
            return Err(EndorsementError::UnknownValidators { index: self.state.index });
        }
        self.verify_certificate(environment, ledger, &ledger.get_committee())
    }

    /// `committee` has signed the verified certificate.
    fn has_trusted_signers(&self, committee: &Committee, trusted: &Committee) -> bool {
        are_signers_trusted(self.certificate.list_voters(committee), trusted)
    }
}

impl EntryBatch {
    /// Whether a stored batch follows `ledger`. The logs of the ledger and of the votes may come from different backups.
    pub fn continues_ledger(&self, ledger: &Ledger) -> bool {
        self.check_history(ledger).is_ok()
    }

    /// Checks that the entries lead from `ledger` to the state that the endorsement names.
    pub(super) fn check_history(&self, ledger: &Ledger) -> Result<(), EndorsementError> {
        let (mut index, mut history_digest) = (ledger.index, ledger.history_digest);
        for entry in &self.entries {
            if !entry.follows_index(index) {
                return Err(EndorsementError::WrongEntryIndex {
                    index: entry.index,
                    previous_index: entry.previous_index,
                    expected_index: index,
                });
            }
            (index, history_digest) = (entry.index, extend_history(history_digest, entry.index, &entry.bytes));
        }
        let is_covered = self.endorsement.state == LedgerStateId { index, history_digest };
        is_covered.then_some(()).ok_or(EndorsementError::UncoveredState { index })
    }
}

impl LockedEntry {
    /// Returns the height and the round of the prevotes. Of two locked entries, only the higher can be committed.
    pub(crate) fn get_rank(&self) -> (u64, u32) {
        (self.prevotes.subject.height, self.prevotes.subject.round)
    }

    /// Returns the entry, without checking it.
    pub(crate) fn decode_entry(&self) -> Option<Entry> {
        decode_versioned(self.block.commands.first()?.get_bytes()?).ok()
    }

    /// Returns the ledger after the entry, if a quorum of the committee of `ledger` has prevoted that result.
    pub(crate) fn apply_entry(&self, environment: &Environment, ledger: &Ledger) -> Option<Ledger> {
        let (header, committee) = (&self.block.header, ledger.get_committee());
        let entry = self.decode_entry().filter(|entry| entry.follows_index(ledger.index))?;
        header
            .verify_prevotes(&self.prevotes, compute_chain_id(ledger), &committee, &environment.consensus_signer)
            .ok()?;
        let mut next = ledger.clone();
        next.apply_entry(entry.index, &entry.bytes).ok()?;
        // The header names the state that the earlier release's rules have computed, so only the entry can be checked.
        if ledger.awaits_upgrade() {
            return self.block.check_integrity().is_ok().then_some(next);
        }
        let state_digest =
            hash_endorsed_state(LedgerStateId::from_ledger(&next), next.compute_state_digest(), &committee);
        (header.state_digest == state_digest).then_some(next)
    }
}

impl Snapshot {
    pub(crate) fn new(ledger: &Ledger, endorsement: Option<&Endorsement>) -> Self {
        Self { bytes: ledger.to_bytes().into(), endorsement: endorsement.cloned() }
    }

    /// Checks the proof of `decoded`, the ledger in `bytes`. `current` is the receiver's ledger, if it has one.
    pub(crate) fn verify(
        &self,
        environment: &Environment,
        decoded: &Ledger,
        run_id: [u8; 32],
        current: Option<&Ledger>,
    ) -> Result<(), EndorsementError> {
        let (index, generation_number) = (decoded.index, decoded.get_generation_number());
        if let Some(received) =
            [decoded.genesis.get_run_id(), decoded.get_run_id()].into_iter().find(|id| *id != run_id)
        {
            return Err(EndorsementError::WrongRun { received, expected: run_id });
        }
        let peer_ledger = current.filter(|current| current.get_generation_number() == generation_number);
        if decoded.awaits_upgrade() || peer_ledger.is_some_and(Ledger::awaits_upgrade) {
            return Err(EndorsementError::UncoveredState { index });
        }
        if !decoded.verify_generation(current) || (generation_number > 0 && !decoded.has_valid_seal()) {
            return Err(EndorsementError::UnsignedRestart { generation_number });
        }
        // The first voter of a restart chooses its first ledger alone, so its removal must end that power.
        let first_voter = decoded.get_generation().voters[0];
        let has_removed_voter =
            |own: &Ledger| own.find_member_id(&first_voter).is_some_and(|id| own.admission.is_removed(id));
        if generation_number > 0
            && current.is_some_and(|own| own.restart_seal != decoded.restart_seal && has_removed_voter(own))
        {
            return Err(EndorsementError::UnsignedRestart { generation_number });
        }
        let Some(endorsement) = &self.endorsement else {
            return decoded.is_sealed_state().then_some(()).ok_or(EndorsementError::UncoveredState { index });
        };
        let committee = endorsement.previous_committee.clone().unwrap_or_else(|| decoded.get_committee());
        if (endorsement.state, endorsement.state_digest)
            != (LedgerStateId::from_ledger(decoded), decoded.compute_state_digest())
        {
            return Err(EndorsementError::UncoveredState { index });
        }
        endorsement.verify_certificate(environment, decoded, &committee)?;
        // Another restart of the same generation has its own ratifications.
        let known = peer_ledger.filter(|current| current.restart_seal == decoded.restart_seal);
        let has_known_signers =
            known.is_some_and(|it| endorsement.has_trusted_signers(&committee, &it.get_committee()));
        let is_authentic = match decoded.verify_ratifications(known) {
            Some(ratified) => {
                let is_trusted = |trusted: &Committee| endorsement.has_trusted_signers(&committee, trusted);
                has_known_signers
                    || is_trusted(ratified)
                    || endorsement.verify_committee_changes(environment, decoded).iter().any(is_trusted)
            }
            // Such a ledger is never installed. It only proves a fork.
            None => known.is_some_and(|known| {
                // First voters that have formed an empty history have ratified only their own quorum in it.
                let is_empty = generation_number == 0 && known.members.len() == known.genesis.voters.len();
                let ratified = is_empty.then(|| decoded.verify_ratifications(None)).flatten();
                (has_known_signers || ratified.is_some_and(|it| endorsement.has_trusted_signers(&committee, it)))
                    && known.conflicts_with(decoded)
            }),
        };
        is_authentic.then_some(()).ok_or(EndorsementError::UnknownValidators { index })
    }
}
