//! The coordinator's verified acknowledgements, from which it builds commit records.

use std::collections::{BTreeMap, BTreeSet};

use crate::ledger::{Ledger, MemberId, Save, StagePlan, StageSave, Transition};
use crate::message::VersionCertificate;
use crate::version::{Version, VersionRecord};

pub(super) const MAX_RECORDS_PER_STAGE: usize = 64;

struct Votes {
    record: VersionRecord,
    /// The incarnation for which each signer's signature was verified.
    signers: BTreeMap<MemberId, u64>,
    /// The plan that `record` names. If that is unknown, the stage's plan for the step when the signers first were a quorum.
    plan: Option<StagePlan>,
}

impl Votes {
    /// Returns the signers whose votes count in `ledger`, if they are a quorum of `stage_index`.
    fn find_quorum(&self, ledger: &Ledger, stage_index: usize) -> Option<BTreeSet<MemberId>> {
        let signers = self.signers.iter().filter(|(member_id, incarnation)| {
            // A removed replica stays in its set until its eviction, but has exited with its copy.
            !ledger.admission.is_removed(**member_id)
                && ledger.is_quorum_replica(**member_id)
                && ledger.members[member_id].incarnation == **incarnation
        });
        let holders: BTreeSet<_> = signers.map(|(member_id, _)| *member_id).collect();
        // Provisional members may be a quorum, but must not have the only copies once a vetted replica works.
        let is_vetted = |member_id: MemberId| ledger.admission.is_vetted(member_id);
        let lacks_vetted_holder = !holders.iter().copied().any(is_vetted)
            && ledger.restricts_open_members()
            && ledger.get_quorum_replicas(stage_index).any(|id| is_vetted(id) && ledger.is_available(id));
        (holders.len() >= ledger.get_quorum_size(stage_index) && !lacks_vetted_holder).then_some(holders)
    }
}

#[derive(Default)]
pub(super) struct CertificatePool {
    stages: BTreeMap<usize, Vec<Votes>>,
    /// The last step whose stages used different versions, and the attempt that repeats it. That attempt runs it on saved
    /// versions only, so its checksums are ignored, and a member that forges them cannot stop the run.
    repeated_step: Option<(u64, u64)>,
}

impl CertificatePool {
    /// Keeps the valid signatures of `certificate`, so that a lead cannot invent an acknowledgement.
    pub fn add_certificate(&mut self, ledger: &Ledger, stage_index: usize, certificate: VersionCertificate) {
        let VersionCertificate { record, signatures } = certificate;
        let is_pending = |record: &VersionRecord| {
            record.attempt == ledger.attempt && Some(record.version.position) > ledger.get_saved_position()
        };
        let pool = self.stages.entry(stage_index).or_default();
        pool.retain(|votes| is_pending(&votes.record) && !votes.signers.is_empty());
        if !is_pending(&record) {
            return;
        }
        if !pool.iter().any(|votes| votes.record == record) && pool.len() < MAX_RECORDS_PER_STAGE {
            pool.push(Votes { record: record.clone(), signers: BTreeMap::new(), plan: None });
        }
        let Some(votes) = pool.iter_mut().find(|votes| votes.record == record) else { return };
        if votes.find_quorum(ledger, stage_index).is_some() {
            return;
        }
        for (member_id, signature) in signatures {
            if let Some(member) = ledger.members.get(&member_id).filter(|member| member.stage_index == stage_index)
                && votes.signers.get(&member_id) != Some(&member.incarnation)
                && record.verify_acknowledgement(&member.public_key, member.incarnation, &signature)
            {
                votes.signers.insert(member_id, member.incarnation);
            }
        }
        let is_update = record.parent.is_some_and(|parent| parent.position.step < record.version.position.step);
        if is_update && votes.plan.is_none() && votes.find_quorum(ledger, stage_index).is_some() {
            let step = record.version.position.step;
            let named_plan =
                record.plan_revision.and_then(|revision| ledger.find_plan_revision(stage_index, revision, step));
            votes.plan = named_plan.or_else(|| Some(&ledger.get_plan(step)?.stages[stage_index])).cloned();
        }
    }

    /// The commit records of the consecutive positions for which every stage has a quorum. One entry carries them all,
    /// so the round trip of a commit does not bound the step rate.
    pub fn build_saves(&self, ledger: &Ledger) -> impl Iterator<Item = Save> {
        let first_save = self.build_save(ledger, None);
        std::iter::successors(first_save, |save| {
            ledger.saved.as_ref().and_then(|_| self.build_save(ledger, Some(save)))
        })
    }

    /// Returns whether the attempt must be aborted, because a pass of the next step may have run on a version that a
    /// repair has replaced.
    pub fn detect_replaced_version(&mut self, ledger: &Ledger) -> bool {
        let step = ledger.get_saved_step() + 1;
        let quorums = (0..ledger.get_stage_count()).filter_map(|index| self.find_successor(ledger, None, index));
        let has_conflict = self.has_checksum_conflict(ledger, step, quorums.map(|(record, _)| record));
        if has_conflict {
            self.repeated_step = Some((step, ledger.attempt + 1));
        }
        has_conflict
    }

    fn has_checksum_conflict<'a>(
        &self,
        ledger: &Ledger,
        step: u64,
        records: impl Iterator<Item = &'a VersionRecord>,
    ) -> bool {
        let mut checksums = records.filter_map(|record| record.checksum);
        self.repeated_step != Some((step, ledger.attempt))
            && checksums.next().is_some_and(|first| checksums.any(|checksum| checksum != first))
    }

    /// Builds the commit record that follows `previous`, or else the saved version.
    fn build_save(&self, ledger: &Ledger, previous: Option<&Save>) -> Option<Save> {
        let quorums = (0..ledger.get_stage_count()).map(|index| self.find_successor(ledger, previous, index));
        let quorums: Vec<_> = quorums.collect::<Option<_>>()?;
        let VersionRecord { version: Version { position, .. }, training_loss, ignored_target_count, .. } =
            *quorums.last()?.0;
        if self.has_checksum_conflict(ledger, position.step, quorums.iter().map(|(record, _)| *record)) {
            return None;
        }
        let computed_tokens = self.count_computed_tokens(ledger, quorums.iter().map(|(record, _)| *record));
        let stages = Vec::from_iter(quorums.into_iter().map(|(record, holders)| StageSave {
            parent_digest: record.parent.map(|parent| parent.digest),
            digest: record.version.digest,
            holders,
        }));
        let (attempt, ledger_index) = (ledger.attempt, ledger.index);
        let training_loss = training_loss.map(|loss| mark_zero_loss(ledger, loss, ignored_target_count));
        Some(Save { position, attempt, ledger_index, stages, training_loss, ignored_target_count, computed_tokens })
    }

    /// Returns [`Save::computed_tokens`] for `records`, which has one record for each stage.
    fn count_computed_tokens<'a>(
        &self,
        ledger: &Ledger,
        records: impl Iterator<Item = &'a VersionRecord>,
    ) -> BTreeMap<MemberId, u64> {
        let mut token_counts = BTreeMap::new();
        for (stage_index, record) in records.enumerate() {
            let step = record.version.position.step;
            let votes = self.stages[&stage_index].iter().find(|votes| votes.record == *record);
            if let Some(plan) = votes.and_then(|votes| votes.plan.as_ref())
                && ledger.get_plan(step).is_some_and(|current| current.stages[stage_index].revision != plan.revision)
            {
                for (member_id, token_count) in plan.list_token_counts(ledger.get_config(), step, true) {
                    *token_counts.entry(member_id).or_default() += token_count;
                }
            }
        }
        token_counts
    }

    /// Returns the record of `stage_index` that follows `previous`, or else the saved version, with its quorum.
    pub fn find_successor(
        &self,
        ledger: &Ledger,
        previous: Option<&Save>,
        stage_index: usize,
    ) -> Option<(&VersionRecord, BTreeSet<MemberId>)> {
        let transition = ledger.get_transition(previous.map(|save| save.position).or(ledger.get_saved_position()))?;
        let position = transition.get_position();
        let parent = previous.map(|save| Version { position: save.position, digest: save.stages[stage_index].digest });
        let parent = parent.or(ledger.get_saved_version(stage_index));
        let seed_commitments = match transition {
            Transition::Update(_) => Vec::new(),
            Transition::Fold(_) => ledger.get_seed_commitments(position.epoch, stage_index)?,
        };
        let mut candidates = self.stages.get(&stage_index)?.iter().filter(|Votes { record, .. }| {
            (record.attempt, record.version.position, record.parent) == (ledger.attempt, position, parent)
                && record.seed_commitments == seed_commitments
        });
        candidates.find_map(|votes| Some((&votes.record, votes.find_quorum(ledger, stage_index)?)))
    }
}

/// A loss of 0 stands for a step without targets, so one that has rounded to 0 becomes the least positive number.
fn mark_zero_loss(ledger: &Ledger, loss: f32, ignored_target_count: Option<u64>) -> f32 {
    let has_targets = ignored_target_count.unwrap_or(0) < ledger.get_config().training.batch_tokens as u64;
    if has_targets && loss == 0.0 { f32::MIN_POSITIVE } else { loss }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::genesis::{Genesis, GenesisContents};

    #[test]
    fn only_a_step_without_targets_has_a_loss_of_zero() {
        let (config, founders, voters, dataset_digest, nonce) = Default::default();
        let ledger =
            Ledger::new(Genesis::new(GenesisContents { config, founders, voters, dataset_digest, nonce }).into());
        let batch_tokens = ledger.get_config().training.batch_tokens as u64;
        let is_zero = [None, Some(1), Some(batch_tokens)].map(|count| mark_zero_loss(&ledger, 0.0, count) == 0.0);
        assert_eq!(is_zero, [false, false, true]);
    }
}
