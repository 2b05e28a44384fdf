//! The records of all members that a run has had, with indices, so that no query has to visit the departed ones.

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
    /// The invitations, the delegating operator and the vetter of each member.
    key_index: BTreeSet<(KeyPrefix, MemberId)>,
    /// The record that was last borrowed mutably. The next change indexes it.
    modified_id: Option<MemberId>,
}

fn get_key_prefix(key: PublicKey) -> KeyPrefix {
    std::array::from_fn(|index| key.0[index])
}

impl MemberRecord {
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
            if !record.is_some_and(MemberRecord::is_present) {
                self.present_ids.remove(&previous_id);
            }
        }
        self.present_ids.insert(member_id);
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
        Self { records: records.into(), present_ids, key_index, modified_id: None }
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
