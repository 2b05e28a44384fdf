//! A node's memory budget (`journal/memory-budget.md`).

mod api;
mod budget;
mod model;
mod shares;

pub(crate) use api::{estimate_answer_bytes, estimate_min_api_bytes};
pub use budget::get_memory_budget_bytes;
pub(crate) use budget::{MemoryBudget, estimate_ledger_memory_bytes};
pub use model::{MemoryModel, Processor};
pub use shares::check_replica_memory;
