//! The founders' recovery: a signed restart of the ledger from a history that they have chosen.

mod accepted_loss;
mod document;
mod generation;
mod terms;

pub use self::accepted_loss::AcceptedLoss;
pub use self::document::{RestartDocument, RestartSeal};
pub use self::generation::Generation;
pub use self::terms::{LedgerId, LedgerSummary, RestartTerms};
