//! Signatures of more than two thirds of the validators, without which no member receives a stage.
//!
//! A commit tolerates only `2q - n - 1` faulty validators, and a release of weights cannot be undone. The ledger
//! therefore fixes one [`Statement`] at a time, which the last ratified committee signs. A correct validator signs only
//! the statement of its own committed ledger, so two conflicting ones need more than a third of one committee. Later
//! committees do not count, because two forks could evict each other's validators.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shapeshift_bft::NodeId;

use super::changes::{CommitteeChanges, contains_quorum};
use super::{Committee, list_keys};
use crate::admission::{AdmissionCommand, AdmissionRefusal, SignatureSet, get_majority_size};
use crate::identity::{PublicKey, Signature, Signer, compute_digest};
use crate::segments::Segmented;
use crate::version::Digest;
use crate::{Ledger, MemberId};

const RATIFICATION_DOMAIN: &str = "shapeshift ratification v1";

/// The members and the committee after one entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Statement {
    ledger_index: u64,
    history_digest: Digest,
    /// The statement covers the members with a lower ID.
    member_count: u32,
    /// Covers the identity and the stage of each of them.
    members_digest: Digest,
    /// The identities that enter or leave the committee.
    toggled: Vec<PublicKey>,
    quorum: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct SignedStatement {
    statement: Statement,
    /// By index in the committee that precedes the statement.
    signatures: SignatureSet,
    /// That committee, if the ratification that has named it is dropped.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    signing_committee: Option<Committee>,
}

/// The ratifications of the present generation. They begin with the first voters, or with the committee of a restart's seal.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ratifications {
    /// The last ratified committee.
    pub(super) committee: Committee,
    member_count: u32,
    pub(super) changes: Segmented<CommitteeChanges>,
    /// The number of `changes` that compactions have retained.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    compacted_count: usize,
    /// The last ratification, unless it is in `changes`.
    latest: Option<SignedStatement>,
    pending: Option<SignedStatement>,
}

pub(super) fn create_committee(validators: impl IntoIterator<Item = PublicKey>, quorum: usize) -> Option<Committee> {
    Committee::new(validators.into_iter().map(|key| NodeId(key.0)).collect(), quorum).ok()
}

fn create_first_committee(voters: &[PublicKey]) -> Option<Committee> {
    let voters = BTreeSet::from_iter(voters.iter().copied());
    create_committee(voters.iter().copied(), get_majority_size(voters.len()))
}

/// Returns the committee that the last of `statements` names, if each follows from its predecessor and the first from `first`.
pub(super) fn verify_statements<'a>(
    run_id: [u8; 32],
    first: Committee,
    mut statements: impl Iterator<Item = &'a SignedStatement>,
) -> Option<Committee> {
    statements.try_fold(first, |previous, signed| signed.verify_signatures(run_id, &previous))
}

impl SignedStatement {
    pub fn get_index(&self) -> u64 {
        self.statement.ledger_index
    }

    pub fn count_signatures(&self) -> usize {
        self.signatures.get_count()
    }

    pub fn has_same_signatures(&self, other: &Self) -> bool {
        (&self.statement, &self.signatures) == (&other.statement, &other.signatures)
    }

    pub fn follows_gap(&self) -> bool {
        self.signing_committee.is_some()
    }

    pub fn with_signing_committee(self, signing_committee: Option<Committee>) -> Self {
        Self { signing_committee, ..self }
    }

    /// Returns the members of `signing_committee` that have a signature, valid or not.
    pub fn list_signers(&self, signing_committee: &Committee) -> Vec<NodeId> {
        let validators = signing_committee.get_validators().iter().enumerate();
        validators.filter(|(index, _)| self.signatures.has_signer(*index)).map(|(_, validator)| *validator).collect()
    }

    /// Returns the committee that the statement names. `previous` is that of the preceding retained statement.
    pub fn derive_committee(&self, previous: &Committee) -> Option<Committee> {
        let signers = BTreeSet::from_iter(list_keys(self.signing_committee.as_ref().unwrap_or(previous)));
        let toggled = BTreeSet::from_iter(self.statement.toggled.iter().copied());
        create_committee(&signers ^ &toggled, self.statement.quorum)
    }

    /// Returns the committee that the statement names, if more than two thirds of the committee before it have signed,
    /// and among them a quorum of `trusted`. Those differ only after a gap.
    fn verify_signatures(&self, run_id: [u8; 32], trusted: &Committee) -> Option<Committee> {
        let previous = self.signing_committee.as_ref().unwrap_or(trusted);
        let (signers, content) = (self.list_signers(previous), (run_id, previous, &self.statement));
        let is_valid = signers.len() >= previous.get_supermajority()
            && (!self.follows_gap() || contains_quorum(&signers, trusted))
            && self.signatures.verify_all(&Vec::from_iter(list_keys(previous)), RATIFICATION_DOMAIN, &content);
        self.derive_committee(trusted).filter(|_| is_valid)
    }
}

impl Ratifications {
    /// Begins with `voters`, which the founders have signed, and with the members below `member_count`.
    pub fn new(voters: &[PublicKey], member_count: u32) -> Self {
        Self::from_committee(create_first_committee(voters).expect("a generation has at least one voter"), member_count)
    }

    /// Like [`Self::new`], for a `committee` that the seal of a restart names.
    pub(crate) fn from_committee(committee: Committee, member_count: u32) -> Self {
        Self { committee, member_count, changes: Segmented::default(), compacted_count: 0, latest: None, pending: None }
    }

    /// Returns the last ratified committee, which signs the next statement.
    pub fn get_committee(&self) -> &Committee {
        &self.committee
    }

    pub fn get_member_count(&self) -> u32 {
        self.member_count
    }

    /// Whether the stage of `member_id` is ratified.
    pub fn covers_member(&self, member_id: MemberId) -> bool {
        member_id.0 < self.member_count
    }

    /// Returns the ledger index of the last ratified statement, or 0.
    pub fn get_ratified_index(&self) -> u64 {
        self.get_last_ratified().map_or(0, |statement| statement.ledger_index)
    }

    /// Returns the ledger index of the statement that awaits signatures.
    pub fn get_pending_index(&self) -> Option<u64> {
        self.pending.as_ref().map(|pending| pending.statement.ledger_index)
    }

    /// Returns the validators that have signed the pending statement, if all of its signatures are valid.
    pub fn verify_pending_signers(&self, run_id: [u8; 32]) -> Option<Vec<NodeId>> {
        let (pending, signers) = (self.pending.as_ref()?, Vec::from_iter(list_keys(&self.committee)));
        let content = (run_id, &self.committee, &pending.statement);
        pending
            .signatures
            .verify_all(&signers, RATIFICATION_DOMAIN, &content)
            .then(|| pending.list_signers(&self.committee))
    }

    /// Returns the validators that may still sign the pending statement.
    pub fn list_missing_signers(&self) -> impl Iterator<Item = PublicKey> + '_ {
        let is_missing = |index| self.pending.as_ref().is_some_and(|it| !it.signatures.has_signer(index));
        list_keys(&self.committee).enumerate().filter(move |(index, _)| is_missing(*index)).map(|(_, key)| key)
    }

    /// Returns the ratified committee and the one that the pending statement names, each with the validators that have
    /// not signed its successor yet.
    pub fn list_signing_committees(&self) -> Vec<(Committee, Vec<PublicKey>)> {
        let list_all = |committee: Committee| (committee.clone(), list_keys(&committee).collect());
        let Some(pending) = &self.pending else { return vec![list_all(self.committee.clone())] };
        let next = pending.derive_committee(&self.committee).map(list_all);
        [(self.committee.clone(), self.list_missing_signers().collect())].into_iter().chain(next).collect()
    }

    fn get_last_ratified(&self) -> Option<&Statement> {
        self.latest.as_ref().or(self.changes.get_last()).map(|signed| &signed.statement)
    }

    /// Returns the last ratified statement and the pending one.
    fn list_last_statements(&self) -> impl Iterator<Item = &Statement> {
        self.get_last_ratified().into_iter().chain(self.pending.as_ref().map(|signed| &signed.statement))
    }

    /// Whether these lack a statement of `older` without having ratified a later one. A validator that has signed that
    /// statement would sign a second successor of its predecessor here.
    pub(crate) fn contradicts_statements(&self, older: &Self) -> bool {
        let ratified_index = self.get_last_ratified().map(|statement| statement.ledger_index);
        older.list_last_statements().any(|statement| {
            ratified_index <= Some(statement.ledger_index) && self.list_last_statements().all(|own| own != statement)
        })
    }

    /// Whether the pending or the next statement may need the signature of `identity`.
    pub fn awaits_signer(&self, identity: PublicKey) -> bool {
        let is_signer = self.committee.find_index(NodeId(identity.0)).is_some();
        let is_toggled = self.pending.as_ref().is_some_and(|pending| pending.statement.toggled.contains(&identity));
        is_signer != is_toggled || self.list_missing_signers().any(|signer| signer == identity)
    }
}

impl Ledger {
    fn compute_members_digest(&self, member_count: u32) -> Digest {
        let members = self.members.range(..MemberId(member_count));
        let assignments = Vec::from_iter(members.map(|(id, member)| (id, member.public_key, member.stage_index)));
        Digest(compute_digest("shapeshift ratified members v1", &assignments))
    }

    /// Fixes the next statement if members or validators are unratified. It runs after every entry.
    pub(crate) fn request_ratification(&mut self, committee: &Committee) {
        let ratified = &self.ratifications;
        if ratified.pending.is_some()
            || (ratified.member_count == self.next_member_id && ratified.committee == *committee)
        {
            return;
        }
        let [previous, next] = [&ratified.committee, committee].map(|it| BTreeSet::from_iter(list_keys(it)));
        let statement = Statement {
            ledger_index: self.index,
            history_digest: self.history_digest,
            member_count: self.next_member_id,
            members_digest: self.compute_members_digest(self.next_member_id),
            toggled: Vec::from_iter(&previous ^ &next),
            quorum: committee.get_quorum(),
        };
        self.ratifications.pending =
            Some(SignedStatement { statement, signatures: SignatureSet::default(), signing_committee: None });
    }

    /// Signs the pending statement. This ledger must be durable, or else a restart could follow another fork.
    pub fn sign_ratification(&self, signer: &Signer) -> Option<AdmissionCommand> {
        let statement = &self.ratifications.pending.as_ref()?.statement;
        let content = (self.get_run_id(), &self.ratifications.committee, statement);
        let (validator, signature) = (signer.get_public_key(), signer.sign(RATIFICATION_DOMAIN, &content));
        Some(AdmissionCommand::Ratify { validator, signature })
    }

    pub(crate) fn add_ratification_signature(
        &mut self,
        validator: PublicKey,
        signature: Signature,
    ) -> Result<(), AdmissionRefusal> {
        let run_id = self.get_run_id();
        let is_missing = self.ratifications.list_missing_signers().any(|signer| signer == validator);
        let Ratifications { committee, member_count, changes, latest, pending, .. } = &mut self.ratifications;
        let is_valid = |it: &&mut SignedStatement| {
            is_missing && validator.verify(RATIFICATION_DOMAIN, &(run_id, &*committee, &it.statement), &signature)
        };
        let signed = pending.as_mut().filter(is_valid).ok_or(AdmissionRefusal::InvalidVote(validator))?;
        signed.signatures.insert(&Vec::from_iter(list_keys(committee)), validator, signature);
        if let Some(signed) = pending.take_if(|it| it.signatures.get_count() >= committee.get_supermajority())
            && let Some(next) = signed.derive_committee(committee)
        {
            *member_count = signed.statement.member_count;
            if std::mem::replace(committee, next) == *committee {
                *latest = Some(signed);
            } else {
                *latest = None;
                changes.push(signed);
                self.compact_committee_changes();
            }
        }
        Ok(())
    }

    /// Returns the committee that signs this generation's first ratification.
    fn find_first_committee(&self) -> Option<Committee> {
        let sealed = self.restart_seal.as_ref().and_then(|seal| seal.first_committee.clone());
        sealed.or_else(|| create_first_committee(&self.get_generation().voters))
    }

    fn compact_committee_changes(&mut self) {
        let first = self.find_first_committee().filter(|_| !self.awaits_upgrade());
        let Ratifications { changes, compacted_count, .. } = &mut self.ratifications;
        *compacted_count = first.and_then(|first| changes.compact(first, *compacted_count)).unwrap_or(*compacted_count);
    }

    /// Returns the last ratified committee of this snapshot, if its ratifications are authentic and match its members.
    ///
    /// They must continue those of `own`, the receiver's ledger, if that is of the same generation. Otherwise they must
    /// follow from the generation's first committee, which the caller authenticates.
    pub fn verify_ratifications(&self, own: Option<&Self>) -> Option<&Committee> {
        let (claimed, run_id) = (&self.ratifications, self.get_run_id());
        let known = own.filter(|own| own.get_generation_number() == self.get_generation_number());
        let (first, changes) = match known.map(|own| &own.ratifications) {
            Some(known) => (known.committee.clone(), claimed.changes.list_successors(known.changes.get_last())?),
            None => (self.find_first_committee()?, claimed.changes.get_all()),
        };
        let statements = changes.iter().chain(&claimed.latest);
        // After a gap, the signatures do not name the trusted committee, so they could be older, or of another generation.
        if !statements.clone().is_sorted_by(|earlier, later| earlier.get_index() < later.get_index())
            || statements.clone().any(|it| it.follows_gap() && self.compare_generation(it.get_index()).is_ne())
            || claimed.changes.get_all().first().into_iter().chain(&claimed.latest).any(SignedStatement::follows_gap)
        {
            return None;
        }
        let last = verify_statements(run_id, first, statements)?;
        let has_ratified_members = match claimed.get_last_ratified() {
            Some(statement) => {
                statement.member_count == claimed.member_count
                    && statement.members_digest == self.compute_members_digest(statement.member_count)
            }
            None if let Some(own) = known => own.ratifications.member_count == claimed.member_count,
            // The seal of a restart covers the members that its first ledger has.
            None => self.get_generation_number() > 0 || claimed.member_count as usize == self.genesis.voters.len(),
        };
        (has_ratified_members && last == claimed.committee).then_some(&claimed.committee)
    }
}
