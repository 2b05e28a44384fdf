//! Admission tests that need the ledger or whole nodes. Those that lie do so through the crate's private fields.

mod catching_up;
mod cluster;
mod coalition;
mod containment;
mod control_bytes;
mod equivocation;
mod forgery;
mod founders;
mod joining;
mod ledger_driver;
mod open_members;
mod relaying;
mod resources;
mod run;
mod striping;
mod surge;
mod upgrades;
