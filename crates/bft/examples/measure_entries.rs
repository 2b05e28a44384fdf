//! Measures the commit time of consecutive entries, the proposer's upload and the failover time on limited links and disks.
//!
//! Time is virtual, round trips take 80 ms, and signatures take no time.

// The example uses only part of the test harness.
#[allow(dead_code)]
#[path = "../tests/simulation/harness/mod.rs"]
mod harness;

use std::time::Duration;

use harness::entries::EntryLoad;

/// The validators, an entry's KB, each uplink's Mbit/s and a sync's milliseconds.
const CASES: [(usize, usize, f64, u64); 8] = [
    (16, 7, 100.0, 5),
    (80, 25, 100.0, 5),
    (80, 25, 10.0, 5),
    (80, 100, 10.0, 5),
    (256, 75, 100.0, 5),
    (256, 300, 100.0, 5),
    (12, 1, 100.0, 2500),
    (80, 25, 100.0, 2500),
];

fn main() {
    for (validator_count, entry_kilobytes, uplink_megabits, sync_milliseconds) in CASES {
        let mut load = EntryLoad::start(validator_count, 1000 * entry_kilobytes);
        load.cluster.network.uplink_bits_per_second = 1e6 * uplink_megabits;
        load.cluster.sync_latency = Duration::from_millis(sync_milliseconds);
        let [first, steady] = [(); 2].map(|()| load.run_entries(30, Duration::from_secs(60 + sync_milliseconds / 10)));
        let entry_count = steady.entry_count.max(1);
        let failover = (steady.entry_count > 0).then(|| load.measure_failover());
        println!(
            "{validator_count} validators, {entry_kilobytes} KB, {uplink_megabits} Mbit/s, {sync_milliseconds} ms a sync: \
             {} + {} entries, {} + {} changes; an entry takes {:?}, {} KB of the busiest node and {} KB of all; \
             failover {failover:?}",
            first.entry_count,
            steady.entry_count,
            first.proposer_change_count,
            steady.proposer_change_count,
            steady.duration / entry_count as u32,
            steady.max_sent_byte_count / entry_count / 1000,
            steady.total_sent_byte_count / entry_count / 1000,
        );
    }
}
