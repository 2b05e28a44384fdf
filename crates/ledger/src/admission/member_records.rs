//! The records of all members that a run has had, with indices, so that no query has to visit the departed ones.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use serde::{Deserialize, Serialize, Serializer};

use super::state::{AdmissionStatus, MemberRecord};
use crate::MemberId;
use crate::identity::PublicKey;
use crate::segments::Segmented;

type RecordMap = BTreeMap<MemberId, MemberRecord>;
type KeyPrefix = [u8; 8];

/// Only the records are serialized. The indices may have outdated entries, which the queries skip.
#[derive(Clone, Debug, Deserialize)]
#[serde(from = "RecordMap")]
pub struct MemberRecords {
    records: Segmented<RecordMap>,
    present_ids: BTreeSet<MemberId>,
    /// By member ID, up to the first ID without a record.
    summaries: Vec<RecordSummary>,
    /// The invitations, the delegating operator and the vetter of each member.
    key_index: BTreeSet<(KeyPrefix, MemberId)>,
    /// The record that was last borrowed mutably. The next change indexes it.
    modified_id: Option<MemberId>,
}

/// What quorums and every entry read of each member. A search of the records takes about 20 times as long.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RecordSummary {
    pub status: AdmissionStatus,
    pub is_vetted: bool,
    /// Whether the invitation names an operator.
    pub is_delegated: bool,
}

fn get_key_prefix(key: PublicKey) -> KeyPrefix {
    std::array::from_fn(|index| key.0[index])
}

impl MemberRecord {
    fn get_summary(&self) -> RecordSummary {
        RecordSummary {
            status: self.status,
            is_vetted: self.invitation.is_none_or(|terms| terms.is_vetted),
            is_delegated: self.invitation.is_some_and(|terms| terms.delegation.is_some()),
        }
    }

    pub(super) fn is_present(&self) -> bool {
        matches!(self.status, AdmissionStatus::Waiting | AdmissionStatus::Active)
    }

    fn list_index_entries(&self, member_id: MemberId) -> impl Iterator<Item = (KeyPrefix, MemberId)> + '_ {
        let delegation = self.invitation.and_then(|terms| terms.delegation);
        let signers = [delegation.map(|it| it.operator), delegation.and_then(|it| it.vetter)];
        let keys = self.list_invitations().map(|terms| terms.key).chain(signers.into_iter().flatten());
        keys.map(move |key| (get_key_prefix(key), member_id))
    }
}

impl MemberRecords {
    pub fn insert(&mut self, member_id: MemberId, record: MemberRecord) {
        self.prepare_change(member_id);
        self.records.insert(member_id, record);
    }

    pub fn get_mut(&mut self, member_id: &MemberId) -> Option<&mut MemberRecord> {
        self.prepare_change(*member_id);
        self.records.get_mut(member_id)
    }

    fn prepare_change(&mut self, member_id: MemberId) {
        if let Some(previous_id) = self.modified_id.replace(member_id) {
            let record = self.records.get(&previous_id);
            self.key_index.extend(record.into_iter().flat_map(|record| record.list_index_entries(previous_id)));
            if let Some(summary) = record.map(MemberRecord::get_summary) {
                let index = previous_id.0 as usize;
                match index.cmp(&self.summaries.len()) {
                    Ordering::Less => self.summaries[index] = summary,
                    Ordering::Equal => self.summaries.push(summary),
                    Ordering::Greater => {}
                }
            }
            if !record.is_some_and(MemberRecord::is_present) {
                self.present_ids.remove(&previous_id);
            }
        }
        self.present_ids.insert(member_id);
    }

    pub(crate) fn get_summary(&self, member_id: MemberId) -> Option<RecordSummary> {
        let summary = self.summaries.get(member_id.0 as usize).filter(|_| Some(member_id) != self.modified_id);
        summary.copied().or_else(|| self.records.get(&member_id).map(MemberRecord::get_summary))
    }

    /// Returns the waiting and active members in ascending order.
    pub fn list_present_ids(&self) -> impl Iterator<Item = MemberId> + '_ {
        let is_present =
            |id: &MemberId| Some(*id) != self.modified_id || self.get(id).is_some_and(MemberRecord::is_present);
        self.present_ids.iter().copied().filter(is_present)
    }

    /// Returns a superset of the members whose invitation, delegating operator or vetter is `key`.
    pub(super) fn list_ids_by_key(&self, key: PublicKey) -> BTreeSet<MemberId> {
        let prefix = get_key_prefix(key);
        let entries = self.key_index.range((prefix, MemberId(0))..=(prefix, MemberId(u32::MAX)));
        entries.map(|(_, member_id)| *member_id).chain(self.modified_id).collect()
    }
}

impl From<RecordMap> for MemberRecords {
    fn from(records: RecordMap) -> Self {
        let present_ids = records.iter().filter(|(_, record)| record.is_present()).map(|(id, _)| *id).collect();
        let key_index = records.iter().flat_map(|(member_id, record)| record.list_index_entries(*member_id)).collect();
        let consecutive = records.iter().zip(0..).take_while(|((member_id, _), index)| member_id.0 == *index);
        let summaries = consecutive.map(|((_, record), _)| record.get_summary()).collect();
        Self { records: records.into(), present_ids, summaries, key_index, modified_id: None }
    }
}

impl Deref for MemberRecords {
    type Target = RecordMap;

    fn deref(&self) -> &RecordMap {
        &self.records
    }
}

impl Serialize for MemberRecords {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.records.serialize(serializer)
    }
}
