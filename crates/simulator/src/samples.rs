//! The encoded messages, entries and snapshots of a simulated run, as input for golden files.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shapeshift_protocol::Message;
use shapeshift_protocol::compression::decompress_record;
use shapeshift_protocol::message::FeedMessage;

use crate::Options;
use crate::world::World;

/// One [`Sample`] a line. Lines that a release contains are never changed or removed.
pub const GOLDEN_FILE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/golden.jsonl");
/// Below the shortest link delay, so that every message is seen in transit.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
const SAMPLE_COUNT: u32 = 2000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SampleKind {
    Message,
    Entry,
    Snapshot,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sample {
    pub kind: SampleKind,
    #[serde(with = "hex")]
    pub bytes: Vec<u8>,
}

impl Sample {
    /// Returns the uncompressed record, because compressed bytes may differ between versions of zstd.
    pub fn get_record(&self) -> Vec<u8> {
        let record = &self.bytes[usize::from(self.kind == SampleKind::Message)..];
        decompress_record(record, usize::MAX).expect("the dictionary is unchanged").into_owned()
    }
}

pub fn collect_samples(seed: u64) -> BTreeSet<Sample> {
    let (mut world, mut samples) = (World::new(seed, Options::default()), BTreeSet::new());
    for index in 1..=SAMPLE_COUNT {
        world.run_until(index * SAMPLE_INTERVAL);
        for bytes in world.list_messages_in_transit() {
            if samples.insert(Sample { kind: SampleKind::Message, bytes: bytes.to_vec() })
                && let Ok(Message::Feed(FeedMessage::Entries(batch))) = Message::decode(bytes)
            {
                let entries = batch.entries.into_iter();
                samples.extend(entries.map(|entry| Sample { kind: SampleKind::Entry, bytes: entry.bytes.to_vec() }));
            }
        }
    }
    samples.insert(Sample { kind: SampleKind::Snapshot, bytes: world.consensus.ledger.to_bytes() });
    samples
}
