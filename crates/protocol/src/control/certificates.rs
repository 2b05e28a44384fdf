//! The coordinator's verified acknowledgements, from which it builds commit records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use crate::identity::Signature;
use crate::ledger::evidence::{VersionCertificate, has_checksum_conflict};
use crate::ledger::{Ledger, MemberId, Save, Transition};
use crate::version::{Version, VersionRecord};

pub(super) const MAX_RECORDS_PER_STAGE: usize = 64;

struct Votes {
    record: VersionRecord,
    /// Each signature, with the incarnation for which it was verified.
    signers: BTreeMap<MemberId, (u64, Signature)>,
}

impl Votes {
    /// Returns the signers whose votes count in `ledger`, if they are a quorum of `stage_index`.
    fn find_quorum(&self, ledger: &Ledger, stage_index: usize) -> Option<BTreeSet<MemberId>> {
        let signers = self.signers.iter().filter(|(member_id, (incarnation, _))| {
            ledger.may_vote_for_save(stage_index, **member_id) && ledger.members[member_id].incarnation == *incarnation
        });
        Some(signers.map(|(member_id, _)| *member_id).collect()).filter(|ids| ledger.is_save_quorum(stage_index, ids))
    }

    fn create_certificate(&self, holders: &BTreeSet<MemberId>) -> VersionCertificate {
        let signatures = holders.iter().map(|member_id| (*member_id, self.signers[member_id].1));
        VersionCertificate { record: self.record.clone(), signatures: signatures.collect() }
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
    pub fn add_certificate(&mut self, ledger: &Ledger, stage_index: usize, mut certificate: VersionCertificate) {
        let record = certificate.record.clone();
        let is_pending = |record: &VersionRecord| {
            record.attempt == ledger.attempt && Some(record.version.position) > ledger.get_saved_position()
        };
        let pool = self.stages.entry(stage_index).or_default();
        pool.retain(|votes| is_pending(&votes.record) && !votes.signers.is_empty());
        if !is_pending(&record) {
            return;
        }
        if !pool.iter().any(|votes| votes.record == record) && pool.len() < MAX_RECORDS_PER_STAGE {
            pool.push(Votes { record: record.clone(), signers: BTreeMap::new() });
        }
        let Some(votes) = pool.iter_mut().find(|votes| votes.record == record) else { return };
        if votes.find_quorum(ledger, stage_index).is_some() {
            return;
        }
        let get_incarnation = |member_id: &MemberId| ledger.members.get(member_id).map(|member| member.incarnation);
        certificate.signatures.retain(|(id, _)| votes.signers.get(id).map(|signed| signed.0) != get_incarnation(id));
        ledger.retain_valid_signatures(stage_index, &mut certificate);
        for (member_id, signature) in certificate.signatures {
            votes.signers.insert(member_id, (ledger.members[&member_id].incarnation, signature));
        }
    }

    /// The commit records of the consecutive positions for which every stage has a quorum, with their evidence. One entry
    /// carries them all, so the round trip of a commit does not bound the step rate.
    pub fn build_saves(&self, ledger: &Ledger) -> impl Iterator<Item = (Save, Vec<VersionCertificate>)> {
        std::iter::successors(self.build_save(ledger, None), |(save, _)| {
            ledger.saved.as_ref().and_then(|_| self.build_save(ledger, Some(save)))
        })
    }

    /// Returns the stages from one to the next whose checksum differs. The attempt must then be aborted, because a pass of
    /// the next step may have run on a version that a repair has replaced.
    pub fn detect_replaced_version(&mut self, ledger: &Ledger) -> Option<RangeInclusive<usize>> {
        let step = ledger.get_saved_step() + 1;
        let find_record = |index| Some((index, &self.find_successor(ledger, None, index)?.0.record));
        let records = (0..ledger.get_stage_count()).filter_map(find_record);
        let records = Vec::from_iter(records.filter(|(_, record)| record.checksum.is_some()));
        let pair =
            records.windows(2).find(|pair| self.has_checksum_conflict(ledger, step, pair.iter().map(|it| it.1)))?;
        let stage_indices = pair[0].0..=pair[1].0;
        self.repeated_step = Some((step, ledger.attempt + 1));
        Some(stage_indices)
    }

    fn has_checksum_conflict<'a>(
        &self,
        ledger: &Ledger,
        step: u64,
        records: impl Iterator<Item = &'a VersionRecord>,
    ) -> bool {
        self.repeated_step != Some((step, ledger.attempt)) && has_checksum_conflict(records)
    }

    /// Builds the commit record that follows `previous`, or else the saved version.
    fn build_save(&self, ledger: &Ledger, previous: Option<&Save>) -> Option<(Save, Vec<VersionCertificate>)> {
        let quorums = (0..ledger.get_stage_count()).map(|index| self.find_successor(ledger, previous, index));
        let quorums: Vec<_> = quorums.collect::<Option<_>>()?;
        let certificates = Vec::from_iter(quorums.iter().map(|(votes, holders)| votes.create_certificate(holders)));
        let (save, records) = (ledger.create_save(&certificates)?, certificates.iter().map(|it| &it.record));
        (!self.has_checksum_conflict(ledger, save.position.step, records)).then_some((save, certificates))
    }

    /// Whether a quorum of `stage_index` has acknowledged the version that follows the saved one.
    pub fn has_successor(&self, ledger: &Ledger, stage_index: usize) -> bool {
        self.find_successor(ledger, None, stage_index).is_some()
    }

    /// Returns the votes of `stage_index` for the version that follows `previous`, or else the saved version, with its quorum.
    fn find_successor(
        &self,
        ledger: &Ledger,
        previous: Option<&Save>,
        stage_index: usize,
    ) -> Option<(&Votes, BTreeSet<MemberId>)> {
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
        candidates.find_map(|votes| Some((votes, votes.find_quorum(ledger, stage_index)?)))
    }
}
