//! One append-only log of segments and records.

use rand::Rng;
use shapeshift_bft::{Outputs, Record, Segment};

#[derive(Clone, Default)]
pub struct Disk {
    pub segments: Vec<Segment>,
    pub records: Vec<Record>,
    /// The lengths of `segments` and `records` before each write.
    writes: Vec<(usize, usize)>,
    synced_write_count: usize,
}

impl Disk {
    pub fn append_outputs(&mut self, outputs: &Outputs) {
        for segment in &outputs.segments {
            self.writes.push((self.segments.len(), self.records.len()));
            self.segments.push(segment.clone());
        }
        for record in &outputs.records {
            self.writes.push((self.segments.len(), self.records.len()));
            self.records.push(record.clone());
        }
        if outputs.requires_sync {
            self.synced_write_count = self.writes.len();
        }
    }

    pub fn count_unsynced_writes(&self) -> usize {
        self.writes.len() - self.synced_write_count
    }

    pub fn lose_unsynced_suffix(&mut self, rng: &mut impl Rng) {
        self.roll_back_writes(rng.random_range(0..=self.count_unsynced_writes()));
    }

    pub fn roll_back_writes(&mut self, write_count: usize) {
        self.synced_write_count = self.writes.len().saturating_sub(write_count);
        if let Some((segment_count, record_count)) = self.writes.drain(self.synced_write_count..).next() {
            self.segments.truncate(segment_count);
            self.records.truncate(record_count);
        }
    }

    pub fn read_segments(&self, first_height: u64) -> Vec<Segment> {
        let first_index = self.segments.partition_point(|segment| segment.certificate.subject.height < first_height);
        Segment::merge_segments(self.segments[first_index..].iter().take(64).cloned(), 64)
    }
}
