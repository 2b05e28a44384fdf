//! Sending versions and checkpoints to the other members of a stage, and fetching them.

mod backlog;
pub(super) mod catch_up;
pub(super) mod checkpoint_transfer;
mod offer_checks;
pub(super) mod transfer;
mod transfer_store;
pub(super) mod unadopted_update;
