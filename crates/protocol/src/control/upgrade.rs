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
/// A replica counts although it is not live: one that is suspended may need the new version to return.
fn get_stage_version(ledger: &Ledger, stage_index: usize, get_version: impl Fn(MemberId) -> u32) -> u32 {
    let replicas = ledger.get_quorum_replicas(stage_index);
    let mut versions: Vec<_> = replicas.map(get_version).collect();
    versions.sort_unstable();
    versions.into_iter().rev().take(ledger.get_quorum_size(stage_index) + 1).min().unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::feature::{BASE_PROTOCOL_VERSION, PROTOCOL_VERSION};
    use crate::genesis::{Contact, Genesis, GenesisContents};
    use crate::identity::PublicKey;

    #[test]
    fn count_the_version_of_a_replica_that_is_heard_but_not_live() {
        let voters = (0..3).map(|index| Contact { public_key: PublicKey([index; 32]), addresses: Vec::new() });
        let (config, founders, dataset_digest, nonce) = Default::default();
        let contents = GenesisContents { config, founders, voters: voters.collect(), dataset_digest, nonce };
        let mut ledger = Ledger::new(Genesis::with_protocol_version(contents, BASE_PROTOCOL_VERSION).into());
        (0..2).for_each(|index| ledger.set_availability(MemberId(index), true));
        let members = [0, 1, 2].map(|index| MemberSummary {
            member_id: MemberId(index),
            health: Default::default(),
            holds_saved_version: true,
            newer_protocol_version: Some(PROTOCOL_VERSION),
            performance: Default::default(),
        });
        let decide_version =
            |count| Upgrade::default().decide_version(&ledger, Instant::now(), members[..count].iter());
        assert_eq!([2, 3].map(decide_version), [None, Some(PROTOCOL_VERSION)]);
    }
}
