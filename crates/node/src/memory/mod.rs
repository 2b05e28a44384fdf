//! A node's memory budget (`journal/memory-budget.md`).

mod api;
mod budget;
mod model;

pub use budget::get_memory_budget_bytes;
pub(crate) use budget::{MemoryBudget, estimate_ledger_memory_bytes};
pub use model::{MemoryModel, Processor};
