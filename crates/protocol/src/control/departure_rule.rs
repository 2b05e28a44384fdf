//! The one rule that says whether members may go: for an exit, a pause, a revocation and a removal.
//!
//! The members that stay must hold the saved version, the checkpoints and the datasets, commit entries, and ratify
//! admissions (`journal/departure-rule.md`).

use std::collections::BTreeSet;

use crate::held_copies::{
    HeldCopies, count_checkpoint_holders, describe_sourceless_dataset, get_required_holder_count,
};
use crate::identity::PublicKey;
use crate::ledger::checkpoints::Checkpoint;
use crate::ledger::committee::{Committee, list_keys};
use crate::ledger::{Ledger, MemberId};
use crate::message::CopyId;

pub(crate) enum DepartureKind<'a> {
    /// The member has asked to go, and signs ratifications while it waits.
    Exit,
    /// The members exit at the entry that removes them. `reported_holders` have the saved version, whether or not the
    /// ledger records that.
    Removal { reported_holders: &'a BTreeSet<MemberId> },
}

pub(crate) struct DepartureCheck<'a> {
    pub ledger: &'a Ledger,
    pub kind: DepartureKind<'a>,
    /// The members that go, which belong to one stage.
    pub member_ids: &'a BTreeSet<MemberId>,
    pub copies: HeldCopies<'a>,
    /// Whether a member that the ledger lists as live runs, follows the saved version and stays.
    pub is_source: &'a dyn Fn(MemberId) -> bool,
    /// Whether a member has hashed its copy since the request to depart.
    pub has_intact_copy: &'a dyn Fn(MemberId, CopyId) -> bool,
    /// Whether a member runs, has a working disk and stays.
    pub is_signer: &'a dyn Fn(MemberId) -> bool,
    /// Whether the run has given up the signature of a member.
    pub is_lost: &'a dyn Fn(MemberId) -> bool,
}

impl DepartureCheck<'_> {
    /// Says what the run would lack without the members, or returns `None` if they may go.
    pub fn describe_shortage(&self) -> Option<String> {
        self.describe_version_shortage()
            .or_else(|| self.describe_checkpoint_shortage())
            .or_else(|| self.describe_dataset_shortage())
            .or_else(|| self.describe_quorum_shortage())
            .or_else(|| self.describe_signer_shortage())
            .or_else(|| self.describe_unchecked_copy())
    }

    fn describe_unchecked_copy(&self) -> Option<String> {
        let is_exit = matches!(self.kind, DepartureKind::Exit);
        let mut copies =
            self.copies.list_scarce_copies(self.ledger, self.member_ids, is_exit, self.is_source).into_iter();
        let subject = match copies.find(|(copy, ids)| !ids.iter().any(|id| (self.has_intact_copy)(*id, *copy)))?.0 {
            CopyId::Checkpoint(position) => format!("the checkpoint of step {}", position.step),
            CopyId::Dataset { digest, .. } => format!("the dataset {}", hex::encode(digest.0)),
        };
        Some(format!("no holder of {subject} has yet hashed its copy and found it intact"))
    }

    fn get_stage_index(&self) -> Option<usize> {
        self.ledger.get_member_stage(*self.member_ids.first()?)
    }

    fn is_remaining_source(&self, member_id: MemberId) -> bool {
        !self.member_ids.contains(&member_id) && self.ledger.is_live(member_id) && (self.is_source)(member_id)
    }

    fn describe_version_shortage(&self) -> Option<String> {
        let (ledger, stage_index) = (self.ledger, self.get_stage_index()?);
        let saved = ledger.saved.as_ref().filter(|_| self.copies.may_hold_saved_version)?;
        let recorded_holders = &saved.stages[stage_index].holders;
        let remains = |id: &&MemberId| {
            ledger.get_member_stage(**id) == Some(stage_index)
                && ledger.is_active_quorum_member(**id)
                && self.is_remaining_source(**id)
        };
        let (holder_count, required_count) = match self.kind {
            DepartureKind::Exit => (
                ledger.count_quorum_members(recorded_holders.iter().filter(remains)),
                ledger.get_quorum_size(stage_index),
            ),
            // A stage of two must be able to lose a hostile member.
            DepartureKind::Removal { reported_holders } => {
                (recorded_holders.union(reported_holders).filter(remains).count(), 1)
            }
        };
        describe_holder_shortage(format!("step {}", saved.position.step), stage_index, holder_count, required_count)
    }

    fn describe_checkpoint_shortage(&self) -> Option<String> {
        let (ledger, stage_index) = (self.ledger, self.get_stage_index()?);
        let remains = |id: MemberId| self.is_remaining_source(id);
        // Only available replicas download a checkpoint, so a removal does not wait for more copies than they can make.
        let max_required_count = match self.kind {
            DepartureKind::Exit => usize::MAX,
            DepartureKind::Removal { .. } => {
                let recipients = ledger.get_available_replicas(stage_index);
                let recipients = recipients.filter(|id| !self.member_ids.contains(id) && ledger.is_quorum_member(*id));
                BTreeSet::from_iter(recipients.map(|id| ledger.get_operator(id))).len().max(1)
            }
        };
        self.copies.checkpoints.iter().find_map(|checkpoint: &&Checkpoint| {
            describe_holder_shortage(
                format!("the checkpoint of step {}", checkpoint.saved.position.step),
                stage_index,
                count_checkpoint_holders(ledger, checkpoint, stage_index, remains),
                get_required_holder_count(checkpoint).min(max_required_count),
            )
        })
    }

    /// Whether the shards or the object store of `member_id` are as available afterwards as the ledger says.
    pub fn keeps_datasets(&self, member_id: MemberId) -> bool {
        !self.member_ids.contains(&member_id) && (!self.ledger.is_live(member_id) || (self.is_source)(member_id))
    }

    fn describe_dataset_shortage(&self) -> Option<String> {
        let mut digests = self.ledger.list_sourceless_datasets(|id| self.keeps_datasets(id)).into_iter();
        let digest = digests.find(|digest| self.member_ids.iter().any(|id| self.ledger.may_hold_dataset(*id, *digest)));
        digest.map(describe_sourceless_dataset)
    }

    fn count_signers(&self, keys: impl Iterator<Item = PublicKey>) -> usize {
        count_present_members(self.ledger, keys, |id| !self.member_ids.contains(&id) && (self.is_signer)(id))
    }

    /// Returns the committee that orders the ledger afterwards, if one of the members validates.
    fn find_remaining_committee(&self) -> Option<Committee> {
        self.member_ids.iter().any(|id| self.ledger.is_validator(*id)).then(|| match self.kind {
            DepartureKind::Exit => self.ledger.get_committee(),
            DepartureKind::Removal { .. } => self.ledger.predict_committee_without(self.member_ids),
        })
    }

    /// The part of the rule without which no further entry would commit.
    pub fn describe_quorum_shortage(&self) -> Option<String> {
        self.describe_validator_shortage().or_else(|| self.describe_voter_shortage())
    }

    /// Only a voter can coordinate, and only a coordinator passes a removed machine's vote to another of its operator.
    fn describe_voter_shortage(&self) -> Option<String> {
        let is_voter = |id: &&MemberId| self.ledger.is_voter(**id);
        let mut others = self.ledger.replicas[0].difference(self.member_ids).filter(is_voter);
        (matches!(self.kind, DepartureKind::Removal { .. })
            && self.member_ids.iter().any(|id| is_voter(&id))
            && !others.any(|id| (self.is_signer)(*id)))
        .then(|| "stage 0 would keep no reachable voter that can coordinate".to_owned())
    }

    fn describe_validator_shortage(&self) -> Option<String> {
        let committee = self.find_remaining_committee()?;
        let (vote_count, quorum) = (self.count_signers(list_keys(&committee)), committee.get_quorum());
        let verb = if matches!(self.kind, DepartureKind::Exit) { "has" } else { "would keep" };
        (vote_count < quorum)
            .then(|| format!("the ledger {verb} {vote_count} of the {quorum} reachable validators that it needs"))
    }

    /// Each committee ratifies its successor, so all that count on one of the members need their two thirds. One that has
    /// lost a third ratifies nothing with the members either, so neither it nor a later one counts.
    fn describe_signer_shortage(&self) -> Option<String> {
        let is_departing =
            |key: &PublicKey| self.member_ids.iter().any(|id| self.ledger.members[id].public_key == *key);
        let mut committees = self.ledger.ratifications.list_signing_committees();
        let stopped_index = committees.iter().position(|(committee, missing_signers)| {
            let is_lost = |id| !self.member_ids.contains(&id) && (self.is_lost)(id);
            let lost_count = count_present_members(self.ledger, missing_signers.iter().copied(), is_lost);
            committee.get_validators().len() - lost_count < committee.get_supermajority()
        });
        committees.truncate(stopped_index.unwrap_or(usize::MAX));
        committees.retain(|(_, missing_signers)| missing_signers.iter().any(is_departing));
        let remaining_committee = self.find_remaining_committee().filter(|_| stopped_index.is_none());
        committees.extend(remaining_committee.map(|it| (it.clone(), list_keys(&it).collect())));
        committees.into_iter().find_map(|(committee, missing_signers)| {
            let signature_count = committee.get_validators().len() - missing_signers.len();
            let signer_count = signature_count + self.count_signers(missing_signers.into_iter());
            let required_count = committee.get_supermajority();
            (signer_count < required_count).then(|| {
                format!("admission has {signer_count} of the {required_count} reachable validators that it needs")
            })
        })
    }
}

/// Counts the members among `keys` that satisfy `is_present`.
pub(super) fn count_present_members(
    ledger: &Ledger,
    keys: impl Iterator<Item = PublicKey>,
    is_present: impl Fn(MemberId) -> bool,
) -> usize {
    keys.filter_map(|key| ledger.find_member_id(&key)).filter(|member_id| is_present(*member_id)).count()
}

/// Whether the ledger or a ratification counts on `member_id`.
pub(crate) fn is_signing_member(ledger: &Ledger, member_id: MemberId) -> bool {
    ledger.is_validator(member_id) || ledger.ratifications.awaits_signer(ledger.members[&member_id].public_key)
}

/// Returns the members whose presence can permit the departure of `member_ids`.
pub(crate) fn list_successors(ledger: &Ledger, member_ids: &BTreeSet<MemberId>) -> BTreeSet<MemberId> {
    let stage_index = member_ids.first().and_then(|member_id| ledger.get_member_stage(*member_id));
    let replicas = stage_index.into_iter().flat_map(|stage_index| &ledger.replicas[stage_index]).copied();
    let mut successors = BTreeSet::from_iter(replicas.filter(|id| ledger.is_quorum_member(*id)));
    if member_ids.iter().any(|member_id| is_signing_member(ledger, *member_id)) {
        let keys = ledger.ratifications.list_signing_committees().into_iter().flat_map(|(_, keys)| keys);
        successors.extend(keys.filter_map(|key| ledger.find_member_id(&key)).chain(ledger.list_validators()));
    }
    &successors - member_ids
}

fn describe_holder_shortage(
    subject: String,
    stage_index: usize,
    holder_count: usize,
    required_count: usize,
) -> Option<String> {
    (holder_count < required_count).then(|| {
        format!(
            "{subject} of stage {stage_index} has {holder_count} of the {required_count} reachable vetted holders that it needs"
        )
    })
}
