//! The coordinator's decision to move the run to a newer protocol version.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use crate::ledger::{Ledger, MemberId};
use crate::message::MemberSummary;

/// How long a version that enough replicas support waits for the remaining members, which its activation would stop.
const GRACE_PERIOD: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Upgrade {
    /// When each newer version first had enough support.
    support_times: BTreeMap<u32, Instant>,
}

impl Upgrade {
    /// Returns the protocol version to activate. `members` are those whose heartbeats reach their leads.
    pub fn decide_version<'a>(
        &mut self,
        ledger: &Ledger,
        now: Instant,
        members: impl Iterator<Item = &'a MemberSummary>,
    ) -> Option<u32> {
        let (mut heard_count, mut versions) = (0, BTreeMap::new());
        for member in members {
            heard_count += 1;
            versions.extend(member.newer_protocol_version.map(|version| (member.member_id, version)));
        }
        if versions.is_empty() {
            self.support_times.clear();
            return None;
        }
        let get_version = |member_id| versions.get(&member_id).copied().unwrap_or(0);
        let version = (0..ledger.get_stage_count()).map(|index| get_stage_version(ledger, index, get_version)).min()?;
        if version <= ledger.get_protocol_version() {
            return None;
        }
        let supporters: BTreeSet<_> = versions.keys().filter(|member_id| get_version(**member_id) >= version).collect();
        let is_unanimous = supporters.len() == heard_count
            && ledger.members.iter().all(|(member_id, member)| !member.is_available || supporters.contains(member_id));
        let support_time = *self.support_times.entry(version).or_insert(now);
        (is_unanimous || now - support_time >= GRACE_PERIOD).then_some(version)
    }
}

/// Returns the newest version that one more than a quorum of the stage's replicas support, or all of a smaller stage.
fn get_stage_version(ledger: &Ledger, stage_index: usize, get_version: impl Fn(MemberId) -> u32) -> u32 {
    let replicas = ledger.get_quorum_replicas(stage_index);
    let mut versions: Vec<_> = replicas.map(|id| if ledger.is_live(id) { get_version(id) } else { 0 }).collect();
    versions.sort_unstable();
    versions.into_iter().rev().take(ledger.get_quorum_size(stage_index) + 1).min().unwrap_or(u32::MAX)
}
