//! A seeded discrete-event simulation of real engines. The network, disks and clocks are simulated.

pub mod adversary;
pub mod application;
pub mod checker;
pub mod cluster;
pub mod disk;
pub mod entries;
pub mod network;
pub mod scenario;
pub mod signers;
