//! Signatures of more than two thirds of the validators, without which no member receives a stage.
//!
//! A commit tolerates only `2q - n - 1` faulty validators, and a release of weights cannot be undone. The ledger
//! therefore fixes one [`Statement`] at a time, which the last ratified committee signs. A correct validator signs only
//! the statement of its own committed ledger, so two conflicting ones need more than a third of one committee. Later
//! committees do not count, because two forks could evict each other's validators.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shapeshift_bft::NodeId;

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
struct SignedStatement {
    statement: Statement,
    /// By index in the committee that precedes the statement.
    signatures: SignatureSet,
}

/// The ratifications of the present generation. They begin with the voters that the founders have named.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ratifications {
    /// The last ratified committee.
    committee: Committee,
    member_count: u32,
    /// The ratifications that have changed the committee, oldest first.
    changes: Segmented<Vec<SignedStatement>>,
    /// The last ratification, unless it is in `changes`.
    latest: Option<SignedStatement>,
    pending: Option<SignedStatement>,
}

fn create_committee(validators: impl IntoIterator<Item = PublicKey>, quorum: usize) -> Option<Committee> {
    Committee::new(validators.into_iter().map(|key| NodeId(key.0)).collect(), quorum).ok()
}

fn create_first_committee(voters: &[PublicKey]) -> Option<Committee> {
    let voters = BTreeSet::from_iter(voters.iter().copied());
    create_committee(voters.iter().copied(), get_majority_size(voters.len()))
}

impl Statement {
    fn derive_committee(&self, previous: &Committee) -> Option<Committee> {
        let toggled = BTreeSet::from_iter(self.toggled.iter().copied());
        create_committee(&BTreeSet::from_iter(list_keys(previous)) ^ &toggled, self.quorum)
    }
}

impl SignedStatement {
    /// Returns the committee that follows `previous`, if more than two thirds of `previous` have signed.
    fn verify_signatures(&self, run_id: [u8; 32], previous: &Committee) -> Option<Committee> {
        let (signers, content) = (Vec::from_iter(list_keys(previous)), (run_id, previous, &self.statement));
        self.signatures.verify(&signers, previous.get_supermajority(), RATIFICATION_DOMAIN, &content).ok()?;
        self.statement.derive_committee(previous)
    }
}

impl Ratifications {
    /// Begins with `voters`, which the founders have signed, and with the members below `member_count`.
    pub fn new(voters: &[PublicKey], member_count: u32) -> Self {
        let committee = create_first_committee(voters).expect("a generation has at least one voter");
        Self { committee, member_count, changes: Segmented::default(), latest: None, pending: None }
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

    /// Returns the ledger index of the statement that awaits signatures.
    pub fn get_pending_index(&self) -> Option<u64> {
        self.pending.as_ref().map(|pending| pending.statement.ledger_index)
    }

    /// Whether a statement is pending and none is ratified. Only the first voters can authenticate a snapshot then.
    pub fn awaits_first_ratification(&self) -> bool {
        self.pending.is_some() && self.latest.is_none() && self.changes.is_empty()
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
        let next = pending.statement.derive_committee(&self.committee).map(list_all);
        [(self.committee.clone(), self.list_missing_signers().collect())].into_iter().chain(next).collect()
    }

    fn get_last_ratified(&self) -> Option<&Statement> {
        self.latest.as_ref().or(self.changes.last()).map(|signed| &signed.statement)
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
        self.ratifications.pending = Some(SignedStatement { statement, signatures: SignatureSet::default() });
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
        let Ratifications { committee, member_count, changes, latest, pending } = &mut self.ratifications;
        let is_valid = |it: &&mut SignedStatement| {
            is_missing && validator.verify(RATIFICATION_DOMAIN, &(run_id, &*committee, &it.statement), &signature)
        };
        let signed = pending.as_mut().filter(is_valid).ok_or(AdmissionRefusal::InvalidVote(validator))?;
        signed.signatures.insert(&Vec::from_iter(list_keys(committee)), validator, signature);
        if let Some(signed) = pending.take_if(|it| it.signatures.get_count() >= committee.get_supermajority())
            && let Some(next) = signed.statement.derive_committee(committee)
        {
            *member_count = signed.statement.member_count;
            if std::mem::replace(committee, next) == *committee {
                *latest = Some(signed);
            } else {
                *latest = None;
                changes.push(signed);
            }
        }
        Ok(())
    }

    /// Returns the last ratified committee of this snapshot, if its ratifications are authentic and match its members.
    ///
    /// They must continue those of `own`, the receiver's ledger, if that is of the same generation. Otherwise they must
    /// follow from the generation's first voters, which the caller authenticates.
    pub fn verify_ratifications(&self, own: Option<&Self>) -> Option<&Committee> {
        let (claimed, run_id) = (&self.ratifications, self.get_run_id());
        let known = own.filter(|own| own.get_generation_number() == self.get_generation_number());
        let (first, changes) = match known.map(|own| &own.ratifications) {
            Some(known) => (known.committee.clone(), claimed.changes.strip_prefix(&known.changes[..])?),
            None => (create_first_committee(&self.get_generation().voters)?, &claimed.changes[..]),
        };
        let mut statements = changes.iter().chain(&claimed.latest);
        let last = statements.try_fold(first, |previous, signed| signed.verify_signatures(run_id, &previous))?;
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
