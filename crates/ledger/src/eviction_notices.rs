//! The notice that precedes the eviction of a voting replica from which the validators receive no votes.
//!
//! A notice changes no rule of the ledger. It lets the validators check the eviction (`journal/checked-coordinator.md`).

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{Ledger, MemberId, Refusal};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum EvictionNotice {
    /// The coordinator says that the member is absent. A signature of `nonce` shows that it has run since.
    Announced { nonce: u64 },
    /// The member's present process is leaving.
    Requested,
}

impl Ledger {
    /// Whether the validators accept the eviction of `member_id` only after an announcement.
    pub fn requires_eviction_announcement(&self, member_id: MemberId) -> bool {
        self.saved.is_some()
            && self.is_quorum_replica(member_id)
            && self.admission.is_active(member_id)
            && self.eviction_notices.get(&member_id) != Some(&EvictionNotice::Requested)
            && !self.is_validator(member_id)
    }

    /// Returns each member whose eviction is announced, with the announcement's nonce.
    pub fn list_announced_evictions(&self) -> impl Iterator<Item = (MemberId, u64)> + '_ {
        self.eviction_notices.iter().filter_map(|(member_id, notice)| match notice {
            EvictionNotice::Announced { nonce } => Some((*member_id, *nonce)),
            EvictionNotice::Requested => None,
        })
    }

    /// Applies `Command::AnnounceEvictions`. A member that stays announced keeps its nonce.
    pub(super) fn announce_evictions(&mut self, stage_index: usize, ids: &BTreeSet<MemberId>) -> Result<(), Refusal> {
        self.check_stage_members(stage_index, ids)?;
        let nonce = u64::from_le_bytes(*self.history_digest.0.first_chunk().expect("a digest has 32 bytes"));
        for member_id in self.replicas.get(stage_index).into_iter().flatten() {
            match (ids.contains(member_id), self.eviction_notices.get(member_id)) {
                (true, None) => _ = self.eviction_notices.insert(*member_id, EvictionNotice::Announced { nonce }),
                (false, Some(EvictionNotice::Announced { .. })) => _ = self.eviction_notices.remove(member_id),
                _ => {}
            }
        }
        Ok(())
    }

    /// Applies `Command::RequestEviction`.
    pub(super) fn request_eviction(&mut self, member_id: MemberId, incarnation: u64) -> Result<(), Refusal> {
        if !self.is_replica(member_id) || self.members[&member_id].incarnation != incarnation {
            return Err(Refusal::UnknownMember(member_id));
        }
        self.eviction_notices.insert(member_id, EvictionNotice::Requested);
        Ok(())
    }
}
