//! Which members of stage 0 can supply a dataset without their peers, so that the last of them does not leave.

use std::collections::BTreeSet;

use crate::feature::Feature;
use crate::version::Digest;
use crate::{Ledger, MemberId, Refusal};

impl Ledger {
    /// Returns the datasets of the unsaved steps and of the next scheduled mixture. A finished run needs none.
    pub fn list_required_datasets(&self) -> BTreeSet<Digest> {
        let (mixture, next_mixture) =
            (self.get_mixture(), self.list_pending_changes().find_map(|change| change.mixture.as_ref()));
        let digests = mixture.list_digests().chain(next_mixture.into_iter().flat_map(|mixture| mixture.list_digests()));
        digests.filter(|_| self.get_saved_step() < self.total_steps).collect()
    }

    pub fn is_dataset_source(&self, member_id: MemberId, digest: Digest) -> bool {
        self.dataset_sources.get(&member_id).is_some_and(|digests| digests.contains(&digest))
    }

    /// Returns the required datasets without a live source that satisfies `remains`.
    pub fn list_sourceless_datasets(&self, remains: impl Fn(MemberId) -> bool) -> BTreeSet<Digest> {
        let mut digests = self.list_required_datasets();
        for (_, supplied) in self.dataset_sources.iter().filter(|(id, _)| self.is_live(**id) && remains(**id)) {
            digests.retain(|digest| !supplied.contains(digest));
        }
        digests
    }

    pub fn can_report_datasets(&self, member_id: MemberId) -> bool {
        self.is_active(Feature::LongRunRules)
            && self.get_member_stage(member_id) == Some(0)
            && self.is_active_quorum_member(member_id)
    }

    pub(crate) fn record_dataset_source(
        &mut self,
        member_id: MemberId,
        digests: &BTreeSet<Digest>,
    ) -> Result<(), Refusal> {
        if !self.can_report_datasets(member_id) {
            return Err(Refusal::UnknownMember(member_id));
        }
        self.dataset_sources.insert(member_id, digests & &self.list_required_datasets());
        self.dataset_sources.retain(|id, digests| !digests.is_empty() && self.admission.is_active(*id));
        Ok(())
    }
}
