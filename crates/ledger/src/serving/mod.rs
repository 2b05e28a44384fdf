//! The replicated state of inference: its settings, and the gateways' leases on saved versions.

mod config;
mod final_charges;
mod leases;
mod reservations;

pub use self::config::{ServingConfig, get_cache_bytes, get_message_row_count, get_row_bytes};
pub use self::final_charges::FinalCharges;
pub use self::leases::{Lease, LeaseCommand, LeaseUpdate, Purpose, ServingLedger, Settlement, Validation};
