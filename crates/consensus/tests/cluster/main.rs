//! Tests of whole consensus groups. Unless a test says otherwise, time is virtual.

mod disk_faults;
mod harness;
mod random_faults;
mod replication;
mod voter_changes;
