//! Some stages permanently lose their majorities, and continue without the founders.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use shapeshift_protocol::Genesis;

use crate::machine::MachineIndex;
use crate::scenario::Scenario;
use crate::world::World;

/// Exceeds the liveness timeout, so that only a shrink lets the run continue.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(100);
const SURVIVOR_COUNT: usize = 2;

impl Scenario {
    pub(crate) fn prevent_evictions(&mut self) {
        let mut contents = (**self.genesis).clone();
        contents.config.membership.eviction_timeout = EVICTION_TIMEOUT;
        (self.genesis, self.loses_majorities) = (Arc::new(Genesis::new(contents)), false);
    }
}

impl World {
    /// Returns all but two vetted replicas of as many stages as leave the validators a quorum. One of the two holds the
    /// saved version.
    pub(crate) fn select_lost_stage_majorities(&mut self) -> Option<BTreeSet<MachineIndex>> {
        let mut lost_machines = BTreeSet::new();
        for stage_index in (0..self.consensus.ledger.get_stage_count()).rev() {
            let replicas = self.shuffle_replicas_after_holder(stage_index)?;
            let extended = &lost_machines | &BTreeSet::from_iter(replicas.into_iter().skip(SURVIVOR_COUNT));
            let ledger = &self.consensus.ledger;
            let (vote_count, quorum_size) = ledger.count_validator_votes(|member_id| {
                extended.iter().all(|index| self.machines[*index].public_key != ledger.members[&member_id].public_key)
            });
            if vote_count >= quorum_size {
                lost_machines = extended;
            }
        }
        Some(lost_machines)
    }
}
