//! Signed statements that replicas hold a version on disk, which saves and replica sets need.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::EvidenceError;
use crate::encoding::encode_versioned;
use crate::identity::{Signature, SignedDigest, verify_batch};
use crate::version::{Position, VersionRecord};
use crate::{Ledger, MemberId, Save, StageSave};

/// Acknowledgements of one version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VersionCertificate {
    pub record: VersionRecord,
    pub signatures: Vec<(MemberId, Signature)>,
}

impl VersionCertificate {
    pub fn list_signers(&self) -> BTreeSet<MemberId> {
        self.signatures.iter().map(|(member_id, _)| *member_id).collect()
    }

    fn list_signatures(&self) -> impl Iterator<Item = (MemberId, (&VersionRecord, Signature))> {
        self.signatures.iter().map(|(member_id, signature)| (*member_id, (&self.record, *signature)))
    }
}

/// At most one signature for each member, which bounds the cost of a verification.
type Signatures<'a> = BTreeMap<MemberId, (&'a VersionRecord, Signature)>;

/// Whether the stages of `records` have computed their step on different versions.
pub fn has_checksum_conflict<'a>(records: impl IntoIterator<Item = &'a VersionRecord>) -> bool {
    let mut checksums = records.into_iter().filter_map(|record| record.checksum);
    checksums.next().is_some_and(|first| checksums.any(|checksum| checksum != first))
}

impl Ledger {
    /// Whether the acknowledgement of `member_id` counts for a save of `stage_index`. A removed replica stays in its set
    /// until its eviction, but has exited with its copy.
    pub fn may_vote_for_save(&self, stage_index: usize, member_id: MemberId) -> bool {
        self.get_member_stage(member_id) == Some(stage_index)
            && self.is_quorum_replica(member_id)
            && !self.admission.is_removed(member_id)
    }

    /// Whether `holders`, which all satisfy [`Self::may_vote_for_save`], suffice for a save of `stage_index`.
    pub fn is_save_quorum(&self, stage_index: usize, holders: &BTreeSet<MemberId>) -> bool {
        // Provisional members may be a quorum, but must not have the only copies once a vetted replica works.
        let is_vetted = |member_id: MemberId| self.admission.is_vetted(member_id);
        let lacks_vetted_holder = !holders.iter().copied().any(is_vetted)
            && self.restricts_open_members()
            && self.get_quorum_replicas(stage_index).any(|id| is_vetted(id) && self.is_available(id));
        holders.len() >= self.get_quorum_size(stage_index) && !lacks_vetted_holder
    }

    /// Returns the only save for which `certificates`, one for each stage, are the evidence.
    pub fn create_save(&self, certificates: &[VersionCertificate]) -> Option<Save> {
        let VersionRecord { version, attempt, training_loss, ignored_target_count, .. } = certificates.last()?.record;
        let is_same_operation =
            |record: &VersionRecord| (record.version.position, record.attempt) == (version.position, attempt);
        if certificates.len() != self.get_stage_count() || !certificates.iter().all(|it| is_same_operation(&it.record))
        {
            return None;
        }
        let stages = certificates.iter().map(|certificate| StageSave {
            parent_digest: certificate.record.parent.map(|parent| parent.digest),
            digest: certificate.record.version.digest,
            holders: certificate.list_signers(),
        });
        Some(Save {
            position: version.position,
            attempt,
            ledger_index: self.index,
            stages: stages.collect(),
            training_loss: training_loss.map(|loss| self.mark_zero_loss(loss, ignored_target_count)),
            ignored_target_count,
            computed_tokens: self.count_computed_tokens(certificates),
        })
    }

    /// A loss of 0 stands for a step without targets, so one that has rounded to 0 becomes the least positive number.
    pub(super) fn mark_zero_loss(&self, loss: f32, ignored_target_count: Option<u64>) -> f32 {
        let has_targets = ignored_target_count.unwrap_or(0) < self.get_config().training.batch_tokens as u64;
        if has_targets && loss == 0.0 { f32::MIN_POSITIVE } else { loss }
    }

    /// Returns [`Save::computed_tokens`].
    fn count_computed_tokens(&self, certificates: &[VersionCertificate]) -> BTreeMap<MemberId, u64> {
        let mut token_counts = BTreeMap::new();
        for (stage_index, VersionCertificate { record, .. }) in certificates.iter().enumerate() {
            let step = record.version.position.step;
            if let Some(revision) = record.plan_revision
                && self.get_plan(step).is_some_and(|current| current.stages[stage_index].revision != revision)
                && let Some(plan) = self.find_plan_revision(stage_index, revision, step)
            {
                for (member_id, token_count) in plan.list_token_counts(self.get_config(), step, true) {
                    *token_counts.entry(member_id).or_default() += token_count;
                }
            }
        }
        token_counts
    }

    /// Keeps the signatures that the present processes of the members of `stage_index` have made.
    pub fn retain_valid_signatures(&self, stage_index: usize, certificate: &mut VersionCertificate) {
        let is_in_stage = |(member_id, _): &(MemberId, _)| self.get_member_stage(*member_id) == Some(stage_index);
        let mut signatures = Signatures::from_iter(certificate.list_signatures().filter(is_in_stage));
        if !self.are_signatures_valid(&signatures) {
            signatures.retain(|member_id, signed| self.are_signatures_valid([(member_id, &*signed)]));
        }
        certificate.signatures = signatures.into_iter().map(|(id, (_, signature))| (id, signature)).collect();
    }

    fn are_signatures_valid<'a>(
        &self,
        signatures: impl IntoIterator<Item = (&'a MemberId, &'a (&'a VersionRecord, Signature))>,
    ) -> bool {
        let items = signatures.into_iter().map(|(member_id, &(record, signature))| {
            let member = self.members.get(member_id)?;
            let digest = record.compute_acknowledgement_digest(member.incarnation)?;
            Some(SignedDigest { signer: member.public_key, digest, signature })
        });
        items.collect::<Option<Vec<_>>>().is_some_and(|items| verify_batch(&items))
    }

    /// Whether `member_id` has restarted after `ledger_index`. A command of that index then does not make it a holder.
    fn has_restarted_since(&self, member_id: MemberId, ledger_index: u64) -> bool {
        self.members.get(&member_id).is_some_and(|member| member.incarnation_index > ledger_index)
    }

    /// Verifies the signatures of a command that was created at `ledger_index`, unless its `contents` are wrong.
    fn verify_holders(
        &self,
        ledger_index: u64,
        contents: Result<Signatures, EvidenceError>,
    ) -> Result<(), EvidenceError> {
        // Otherwise a registration in the same entry would not withdraw the previous process's signature.
        if ledger_index > self.index {
            return Err(EvidenceError::FutureIndex { ledger_index, index: self.index });
        }
        let mut signatures =
            contents.map_err(|error| if ledger_index < self.index { EvidenceError::Outdated } else { error })?;
        signatures.retain(|member_id, _| !self.has_restarted_since(*member_id, ledger_index));
        if self.are_signatures_valid(&signatures) {
            return Ok(());
        }
        let invalid_item = signatures.iter().find(|item| !self.are_signatures_valid([*item]));
        invalid_item.map_or(Ok(()), |(member_id, _)| Err(EvidenceError::InvalidSignature(*member_id)))
    }

    pub(super) fn check_pending_save(&self, save: &Save) -> Result<(), EvidenceError> {
        let is_pending = save.attempt == self.attempt && Some(save.position) > self.get_saved_position();
        is_pending.then_some(()).ok_or(EvidenceError::Outdated)
    }

    pub(super) fn check_save(&self, save: &Save, certificates: &[VersionCertificate]) -> Result<(), EvidenceError> {
        self.check_pending_save(save)?;
        let list_signatures = |()| certificates.iter().flat_map(VersionCertificate::list_signatures).collect();
        self.verify_holders(save.ledger_index, self.check_save_contents(save, certificates).map(list_signatures))
    }

    pub(super) fn check_save_contents(
        &self,
        save: &Save,
        certificates: &[VersionCertificate],
    ) -> Result<(), EvidenceError> {
        let position @ Position { step, epoch } = save.position;
        let expected = self.create_save(certificates).map(|it| Save { ledger_index: save.ledger_index, ..it });
        // The encodings are compared because a loss may be NaN.
        if expected.is_none_or(|expected| encode_versioned(&expected) != encode_versioned(save)) {
            return Err(EvidenceError::AlteredSave(position));
        }
        for (stage_index, (StageSave { holders, .. }, VersionCertificate { record, .. })) in
            save.stages.iter().zip(certificates).enumerate()
        {
            if !holders.iter().all(|id| self.may_vote_for_save(stage_index, *id))
                || !self.is_save_quorum(stage_index, holders)
            {
                let quorum_size = self.get_quorum_size(stage_index);
                return Err(EvidenceError::MissingQuorum { stage_index, position, quorum_size });
            }
            let is_fold = record.parent.is_none_or(|parent| parent.position.epoch != epoch);
            let commitments = if is_fold { self.get_seed_commitments(epoch, stage_index) } else { Some(Vec::new()) };
            if commitments.as_ref() != Some(&record.seed_commitments) {
                return Err(EvidenceError::WrongSeeds { stage_index, epoch });
            }
        }
        // The first step of an attempt runs on saved versions, so a member that forges checksums cannot stop the run.
        if step.saturating_sub(self.attempt_start_step) > 1
            && has_checksum_conflict(certificates.iter().map(|it| &it.record))
        {
            return Err(EvidenceError::ChecksumConflict { step });
        }
        Ok(())
    }

    /// Whether a signature of `record` shows that its signer still holds the saved version of `stage_index`. After an
    /// abort, a replica may have deleted what it had acknowledged.
    pub fn is_saved_record(&self, stage_index: usize, record: &VersionRecord) -> bool {
        record.attempt == self.attempt && Some(record.version) == self.get_saved_version(stage_index)
    }

    pub fn is_recorded_holder(&self, stage_index: usize, member_id: MemberId) -> bool {
        self.saved.as_ref().is_some_and(|saved| saved.stages[stage_index].holders.contains(&member_id))
    }

    pub(super) fn check_replica_holders(
        &self,
        stage_index: usize,
        position: Option<Position>,
        holders: &BTreeSet<MemberId>,
        ledger_index: u64,
        certificates: &[VersionCertificate],
    ) -> Result<(), EvidenceError> {
        if position != self.get_saved_position() || stage_index >= self.get_stage_count() {
            return Err(EvidenceError::Outdated);
        }
        let certificates = certificates.iter().filter(|it| self.is_saved_record(stage_index, &it.record));
        let signatures = Signatures::from_iter(certificates.flat_map(VersionCertificate::list_signatures));
        let new_holders = holders.iter().filter(|id| position.is_some() && !self.is_recorded_holder(stage_index, **id));
        let find_signature = |id: &MemberId| Ok((*id, *signatures.get(id).ok_or(EvidenceError::UnprovenHolder(*id))?));
        self.verify_holders(ledger_index, new_holders.map(find_signature).collect())
    }
}
