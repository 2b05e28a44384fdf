//! The founders' recovery: a signed restart of the ledger from a history that they have chosen.
//!
//! Nothing here depends on how entries are ordered, apart from [`crate::Ledger::rules_out_later_entries`] and
//! `Ledger::reset_witness_sets`.

mod document;
mod generation;
mod terms;

pub use self::document::{RestartDocument, RestartSeal};
pub use self::generation::Generation;
pub use self::terms::{LedgerId, LedgerSummary, RestartTerms};
