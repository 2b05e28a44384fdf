//! Protocol tests that script their faults and forgeries.

mod boundary_folds;
mod catching_up;
mod coalition;
mod confirmation;
mod containment;
mod control_bytes;
mod durability;
mod equivocation;
mod false_offers;
mod forgery;
mod founders;
mod joining;
mod ledger_driver;
mod open_members;
mod operators;
mod placement;
mod reachability;
mod recovery;
mod relaying;
mod resources;
mod serving;
mod slow_steps;
mod stragglers;
mod striping;
mod surge;
mod upgrades;
