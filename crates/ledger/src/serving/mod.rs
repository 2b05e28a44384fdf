//! The replicated state of inference: its settings, and the gateways' leases on saved versions.

mod cache_pins;
mod config;
mod final_charges;
mod leases;
mod pin_selection;
mod reservations;
mod unpaid_work;

pub use self::config::{
    MAX_PREFIX_CACHE_DURATION, MAX_SCORED_SEQUENCE_COUNT, MAX_SCORED_TOKEN_COUNT, ServingConfig, get_cache_bytes,
    get_message_row_count, get_row_bytes,
};
pub use self::final_charges::FinalCharges;
pub use self::leases::{
    Lease, LeaseCommand, LeaseUpdate, ModelVersion, Purpose, ServingLedger, Settlement, Validation,
};
pub use self::pin_selection::PinClass;
pub use self::unpaid_work::{DRAINED_TOKENS_PER_SECOND, UnpaidWork, UnpaidWorkReport};
