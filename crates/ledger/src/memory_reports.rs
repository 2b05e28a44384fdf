//! The memory that each replica may use, so that a proposal can be checked against it. No rule depends on it.

use serde::{Deserialize, Serialize};

use crate::{Ledger, MemberId, Refusal};

/// What a member says about its machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryReport {
    /// The memory for its stage.
    pub megabytes: u32,
    #[serde(rename = "threads")]
    pub thread_count: u16,
    #[serde(rename = "gpu")]
    pub has_gpu: bool,
}

impl Ledger {
    pub fn get_memory_report(&self, member_id: MemberId) -> Option<MemoryReport> {
        self.memory_reports.get(&member_id).copied()
    }

    pub(crate) fn record_memory(&mut self, member_id: MemberId, report: MemoryReport) -> Result<(), Refusal> {
        if !self.is_replica(member_id) {
            return Err(Refusal::UnknownMember(member_id));
        }
        self.memory_reports.retain(|id, _| self.replicas.iter().any(|replicas| replicas.contains(id)));
        self.memory_reports.insert(member_id, report);
        Ok(())
    }
}
