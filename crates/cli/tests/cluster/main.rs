//! Tests of the `shapeshift` binary, on real processes, sockets and disks.

mod addresses;
mod audit;
mod billing;
mod boundaries;
mod disks;
mod epoch_mismatch;
mod founders;
mod harness;
mod large_tensors;
mod lifecycle;
mod options;
mod outages;
mod overlap;
mod quorums;
mod released_data;
mod restarts;
mod resumption;
mod scenarios;
mod secrets;
mod service;
mod test_peer;
mod training;
mod upgrades;
mod user_files;
mod volunteer;
mod whitening;
