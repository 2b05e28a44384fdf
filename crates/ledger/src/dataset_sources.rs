//! Which members of stage 0 can supply a dataset without their peers, so that the last of them does not leave.

use std::collections::BTreeSet;

use crate::version::Digest;
use crate::{Ledger, MemberId, Refusal};

impl Ledger {
    /// Returns the datasets of the unsaved steps and of all scheduled mixtures in the order of their use, and then those
    /// that only a rollback to a retained checkpoint needs.
    pub fn list_usable_datasets(&self) -> Vec<Digest> {
        let saved_step = self.get_saved_step();
        let checkpoint_steps = self.checkpoints.retained.iter().map(|checkpoint| checkpoint.saved.position.step);
        let steps = [saved_step, checkpoint_steps.fold(saved_step, u64::min)];
        let digests = steps.into_iter().flat_map(|step| self.list_datasets_from(step.saturating_add(1)));
        let mut listed_digests = BTreeSet::new();
        digests.filter(|digest| listed_digests.insert(*digest)).collect()
    }

    /// Returns [`Self::list_usable_datasets`] as a set.
    pub fn list_required_datasets(&self) -> BTreeSet<Digest> {
        self.list_usable_datasets().into_iter().collect()
    }

    pub fn is_dataset_source(&self, member_id: MemberId, digest: Digest) -> bool {
        self.dataset_sources.get(&member_id).is_some_and(|digests| digests.contains(&digest))
    }

    /// Whether `member_id` has reported all or some shards of `digest`. It may have the only copy of those.
    pub fn may_hold_dataset(&self, member_id: MemberId, digest: Digest) -> bool {
        self.is_dataset_source(member_id, digest)
            || self.former_dataset_sources.get(&member_id).is_some_and(|digests| digests.contains(&digest))
    }

    /// Whether `member_id` has no shard of `digest`, but an object store in which it has checked only the shards' sizes.
    pub fn is_unverified_dataset_source(&self, member_id: MemberId, digest: Digest) -> bool {
        let records = [&self.dataset_sources, &self.former_dataset_sources];
        records.iter().all(|record| record.get(&member_id).is_some_and(|digests| digests.contains(&digest)))
    }

    /// Returns the active members that may have shards of `digest` on their disks.
    pub fn list_shard_holders(&self, digest: Digest) -> impl Iterator<Item = MemberId> {
        self.dataset_sources.keys().chain(self.former_dataset_sources.keys()).copied().filter(move |id| {
            self.may_hold_dataset(*id, digest)
                && !self.is_unverified_dataset_source(*id, digest)
                && self.admission.is_active(*id)
        })
    }

    /// Returns the live members that can supply every shard of `digest`, verified or not.
    pub fn list_live_sources(&self, digest: Digest) -> impl Iterator<Item = MemberId> {
        self.dataset_sources.keys().copied().filter(move |id| self.is_dataset_source(*id, digest) && self.is_live(*id))
    }

    /// Returns the live members that have hashed every shard of `digest`.
    pub fn list_verified_sources(&self, digest: Digest) -> impl Iterator<Item = MemberId> {
        self.list_live_sources(digest).filter(move |id| !self.is_unverified_dataset_source(*id, digest))
    }

    /// Returns the required datasets without a live source that satisfies `remains`. An unverified source replaces only
    /// other unverified ones.
    pub fn list_sourceless_datasets(&self, remains: impl Fn(MemberId) -> bool) -> BTreeSet<Digest> {
        let leavers = self.dataset_sources.keys().chain(self.former_dataset_sources.keys()).filter(|id| !remains(**id));
        let mut digests = self.list_required_datasets();
        digests.retain(|&digest| {
            let is_unverified = |id| self.is_unverified_dataset_source(id, digest);
            let loses_shards = leavers.clone().any(|id| self.may_hold_dataset(*id, digest) && !is_unverified(*id));
            self.list_live_sources(digest).all(|id| !remains(id) || (loses_shards && is_unverified(id)))
        });
        digests
    }

    pub fn can_report_datasets(&self, member_id: MemberId) -> bool {
        self.get_member_stage(member_id) == Some(0) && self.is_active_quorum_member(member_id)
    }

    pub(crate) fn record_dataset_source(
        &mut self,
        member_id: MemberId,
        digests: &BTreeSet<Digest>,
        partial_digests: &BTreeSet<Digest>,
    ) -> Result<(), Refusal> {
        if !self.can_report_datasets(member_id) {
            return Err(Refusal::UnknownMember(member_id));
        }
        let required_digests = self.list_required_datasets();
        self.former_dataset_sources.insert(member_id, partial_digests & &required_digests);
        self.dataset_sources.insert(member_id, digests & &required_digests);
        for sources in [&mut self.dataset_sources, &mut self.former_dataset_sources] {
            sources.retain(|id, digests| !digests.is_empty() && self.admission.is_active(*id));
        }
        Ok(())
    }
}
