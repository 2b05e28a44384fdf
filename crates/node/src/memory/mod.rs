//! A node's memory budget (`journal/memory-budget.md`).

mod api;
mod budget;
mod model;

pub(crate) use budget::MemoryBudget;
pub use budget::get_memory_budget_bytes;
pub use model::{MemoryModel, Processor};
