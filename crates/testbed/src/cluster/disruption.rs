//! The restarts and partitions that the audit repeats while a coalition follows its strategy.

use std::time::Duration;

use crate::scenario::{Action, Fault, Role, StageLimit, Target};

/// One kind of fault in the audit's cycle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Disruption {
    RestartCoordinator,
    /// Separates the coalition from all honest nodes.
    PartitionCoalition,
    /// Restarts one honest node of each stage, preferring its lead.
    RestartStageLeads,
    RestartCoalition,
    /// Separates a minority of each stage's honest nodes, including the coordinator, from all other nodes.
    PartitionMinority,
    /// Restarts the coalition's nodes with only their keys and recordings.
    WipeCoalition,
}

impl Disruption {
    /// Every kind, in the order of the cycle.
    pub const ALL: [Self; 6] = [
        Self::RestartCoordinator,
        Self::PartitionCoalition,
        Self::RestartStageLeads,
        Self::RestartCoalition,
        Self::PartitionMinority,
        Self::WipeCoalition,
    ];

    /// Returns the fault for the given node indices. A partition heals after `partition_duration`.
    pub fn create_fault(self, honest: Vec<usize>, coalition: Vec<usize>, partition_duration: Duration) -> Fault {
        let honest = Target { nodes: Some(honest), leaders_first: true, ..Target::default() };
        let coalition = Target { nodes: Some(coalition), ..Target::default() };
        let (action, target) = match self {
            Self::RestartCoordinator => (Action::Restart, Target { role: Role::Coordinator, ..Target::default() }),
            Self::PartitionCoalition => (Action::Partition, coalition),
            Self::RestartStageLeads => (Action::Restart, Target { per_stage: Some(StageLimit::Count(1)), ..honest }),
            Self::RestartCoalition => (Action::Restart, coalition),
            Self::PartitionMinority => (Action::Partition, Target { per_stage: Some(StageLimit::Minority), ..honest }),
            Self::WipeCoalition => (Action::Wipe, coalition),
        };
        let duration = (action == Action::Partition).then_some(partition_duration);
        let (send_delay, receive_delay) = Default::default();
        Fault {
            action,
            at: None,
            on: None,
            after_fault: None,
            duration,
            period: None,
            send_delay,
            receive_delay,
            target,
        }
    }
}
