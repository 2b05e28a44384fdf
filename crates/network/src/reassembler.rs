//! Reads a stream out of order, so that parity can replace the parts that are missing.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use bytes::{Buf, BytesMut};

use crate::{
    parity::{STRIPE_BYTES, repair_block},
    receive_buffer::SMALL_MESSAGE_BYTES,
};

/// Reading out of order extends QUIC's window past a gap, so these limits replace it.
const MAX_BUFFERED_BYTES: u64 = 32 << 20;
const MAX_GAP_COUNT: usize = 8192;
const MAX_DISTANT_CHUNK_COUNT: usize = 32_768;
/// No read looks further ahead. A chunk that starts later is stored by itself, so the gap before it takes no memory.
const LOOKAHEAD_BYTES: u64 = SMALL_MESSAGE_BYTES as u64;

#[derive(Debug, thiserror::Error)]
#[error("data at stream offset {0} exceeds the limit of {MAX_BUFFERED_BYTES} unread bytes or {MAX_GAP_COUNT} gaps")]
pub(crate) struct ReassemblyOverflow(u64);

/// The unread part of a stream whose chunks arrive in any order.
pub(crate) struct Reassembler {
    /// The stream offset of `buffer`.
    start_offset: u64,
    /// Gaps hold zeros.
    buffer: BytesMut,
    /// The stream ranges that are not in `buffer`, in order. The last one is the unbounded rest of the stream.
    gaps: VecDeque<Range<u64>>,
    /// The chunks beyond `LOOKAHEAD_BYTES`, by stream offset. QUIC delivers each byte once, so they do not overlap.
    distant_chunks: BTreeMap<u64, Box<[u8]>>,
}

impl Reassembler {
    pub fn new(start_offset: u64) -> Self {
        let gaps = std::iter::once(start_offset..u64::MAX).collect();
        Self { start_offset, buffer: BytesMut::new(), gaps, distant_chunks: BTreeMap::new() }
    }

    /// Ignores the part of a chunk that was already read or repaired.
    pub fn insert_chunk(&mut self, offset: u64, bytes: &[u8]) -> Result<(), ReassemblyOverflow> {
        let range = offset.max(self.start_offset)..offset + bytes.len() as u64;
        if range.is_empty() {
            return Ok(());
        }
        let is_fragmented = self.gaps.len() > MAX_GAP_COUNT || self.distant_chunks.len() >= MAX_DISTANT_CHUNK_COUNT;
        if range.end - self.start_offset > MAX_BUFFERED_BYTES || is_fragmented {
            return Err(ReassemblyOverflow(range.end));
        }
        if range.start - self.start_offset > LOOKAHEAD_BYTES {
            self.distant_chunks.insert(offset, bytes.into());
        } else {
            self.copy_to_buffer(range.start, &bytes[(range.start - offset) as usize..]);
        }
        Ok(())
    }

    fn copy_to_buffer(&mut self, offset: u64, bytes: &[u8]) {
        let start = (offset - self.start_offset) as usize;
        self.buffer.resize(self.buffer.len().max(start + bytes.len()), 0);
        self.buffer[start..][..bytes.len()].copy_from_slice(bytes);
        self.remove_gaps(offset..offset + bytes.len() as u64);
    }

    fn remove_gaps(&mut self, range: Range<u64>) {
        let mut index = self.gaps.partition_point(|gap| gap.end <= range.start);
        while let Some(gap) = self.gaps.get(index).filter(|gap| gap.start < range.end).cloned() {
            self.gaps.remove(index);
            for rest in [gap.start..range.start, range.end..gap.end].into_iter().filter(|rest| !rest.is_empty()) {
                self.gaps.insert(index, rest);
                index += 1;
            }
        }
    }

    /// The missing parts of `range`. Both are relative to the first unread byte.
    fn list_gaps(&self, range: Range<usize>) -> impl Iterator<Item = Range<usize>> {
        let [start, end] = [range.start, range.end].map(|index| self.start_offset + index as u64);
        let gaps = self.gaps.iter().skip_while(move |gap| gap.end <= start).take_while(move |gap| gap.start < end);
        let to_index = move |offset: u64| (offset.clamp(start, end) - self.start_offset) as usize;
        gaps.map(move |gap| to_index(gap.start)..to_index(gap.end))
    }

    /// Returns the non-empty `range` of the unread bytes, if all of it has arrived.
    pub fn peek_bytes(&self, range: Range<usize>) -> Option<&[u8]> {
        self.list_gaps(range.clone()).next().is_none().then(|| &self.buffer[range])
    }

    /// Discards `byte_count` bytes, at most `LOOKAHEAD_BYTES`, whether or not they have arrived.
    pub fn skip_bytes(&mut self, byte_count: usize) {
        self.remove_gaps(self.start_offset..self.start_offset + byte_count as u64);
        self.buffer.advance(byte_count.min(self.buffer.len()));
        self.start_offset += byte_count as u64;
        while let Some(entry) = self.distant_chunks.first_entry()
            && entry.key() - self.start_offset <= LOOKAHEAD_BYTES
        {
            let (offset, bytes) = entry.remove_entry();
            self.copy_to_buffer(offset, &bytes);
        }
    }

    /// Moves the bytes before the first gap to `output`, as far as they fit, and returns their number.
    pub fn read_prefix(&mut self, output: &mut [u8]) -> usize {
        let byte_count = self.list_gaps(0..output.len()).next().map_or(output.len(), |gap| gap.start);
        output[..byte_count].copy_from_slice(&self.buffer[..byte_count]);
        self.skip_bytes(byte_count);
        byte_count
    }

    /// Moves the data of the next block, except its first `skipped_bytes`, to `output`, which has that length.
    /// Returns `false` if too much is missing.
    pub fn read_block(&mut self, stripe_count: usize, skipped_bytes: usize, output: &mut [u8]) -> bool {
        let parity_bytes = stripe_count * STRIPE_BYTES;
        let block_length = parity_bytes + skipped_bytes + output.len();
        if self.list_gaps(0..block_length).map(|gap| gap.len()).sum::<usize>() > parity_bytes {
            return false;
        }
        let gaps: Vec<_> = self.list_gaps(0..block_length).collect();
        self.buffer.resize(self.buffer.len().max(block_length), 0);
        if !gaps.is_empty() && !repair_block(&mut self.buffer[..block_length], stripe_count, &gaps) {
            return false;
        }
        output.copy_from_slice(&self.buffer[parity_bytes + skipped_bytes..block_length]);
        self.skip_bytes(block_length);
        true
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};

    use super::*;
    use crate::parity::{MAX_BLOCK_DATA_BYTES, encode_blocks};

    fn create_stream(byte_count: usize, stripe_count: usize) -> (Vec<u8>, Vec<u8>) {
        let mut data = vec![0; byte_count];
        StdRng::seed_from_u64(0).fill(&mut data[..]);
        let stream = encode_blocks(&data, stripe_count);
        (data, stream)
    }

    /// Reads as many blocks as possible into `output`, starting at `read_count`, and returns the new count.
    fn read_blocks(reassembler: &mut Reassembler, output: &mut [u8], read_count: usize) -> usize {
        let blocks = output[read_count..].chunks_mut(MAX_BLOCK_DATA_BYTES);
        read_count + blocks.map_while(|block| reassembler.read_block(1, 0, block).then_some(block.len())).sum::<usize>()
    }

    #[test]
    fn repairs_one_lost_packet_at_any_offset() {
        for byte_count in [1, STRIPE_BYTES, 17_000, MAX_BLOCK_DATA_BYTES + 1] {
            let (data, stream) = create_stream(byte_count, 1);
            for start in (0..stream.len()).step_by(97) {
                let end = stream.len().min(start + STRIPE_BYTES);
                let (mut reassembler, mut output) = (Reassembler::new(5), vec![0; byte_count]);
                reassembler.insert_chunk(5 + end as u64, &stream[end..]).unwrap();
                reassembler.insert_chunk(5, &stream[..start]).unwrap();
                assert_eq!(read_blocks(&mut reassembler, &mut output, 0), byte_count, "start = {start}");
                assert!(output == data, "byte_count = {byte_count}, start = {start}");
            }
        }
    }

    /// Returns the data of a block with two stripes, without the packets of `packet_bytes` that begin at `lost_starts`.
    fn read_lossy_block(stream: &[u8], lost_starts: &[usize], packet_bytes: usize) -> Option<Vec<u8>> {
        let (mut reassembler, mut start) = (Reassembler::new(0), 0);
        for &end in lost_starts.iter().chain([&stream.len()]) {
            reassembler.insert_chunk(start as u64, stream.get(start..end).unwrap_or_default()).unwrap();
            start = end + packet_bytes;
        }
        let mut output = vec![0; stream.len() - 2 * STRIPE_BYTES];
        reassembler.read_block(2, 0, &mut output).then_some(output)
    }

    #[test]
    fn two_stripes_repair_any_two_lost_packets_but_not_three() {
        let random = &mut StdRng::seed_from_u64(0);
        for byte_count in [1, STRIPE_BYTES, 17_000, MAX_BLOCK_DATA_BYTES] {
            let (data, stream) = create_stream(byte_count, 2);
            for _ in 0..300 {
                let mut starts = [(); 2].map(|()| random.random_range(0..stream.len()));
                starts.sort_unstable();
                let output = read_lossy_block(&stream, &starts, random.random_range(1100..=STRIPE_BYTES));
                assert!(output.as_ref() == Some(&data), "byte_count = {byte_count}, starts = {starts:?}");
            }
        }
        let (_, stream) = create_stream(17_000, 2);
        assert_eq!(read_lossy_block(&stream, &[0, 3 * STRIPE_BYTES, 5 * STRIPE_BYTES], 100), None);
    }

    #[test]
    fn waits_for_a_gap_that_is_longer_than_a_stripe() {
        let (data, stream) = create_stream(17_000, 1);
        let (mut reassembler, mut output) = (Reassembler::new(0), vec![0; data.len()]);
        reassembler.insert_chunk(0, &stream[..3000]).unwrap();
        reassembler.insert_chunk(3001 + STRIPE_BYTES as u64, &stream[3001 + STRIPE_BYTES..]).unwrap();
        assert!(!reassembler.read_block(1, 0, &mut output));
        reassembler.insert_chunk(3000, &stream[3000..3001]).unwrap();
        assert!(reassembler.read_block(1, 0, &mut output) && output == data);
    }

    #[test]
    fn reassembles_shuffled_and_late_chunks() {
        let (data, stream) = create_stream(200_000, 1);
        for seed in 0..50 {
            let random = &mut StdRng::seed_from_u64(seed);
            let chunk_size = random.random_range(100..3000);
            let mut chunks: Vec<_> = (0..).step_by(chunk_size).zip(stream.chunks(chunk_size)).collect();
            chunks.chunks_mut(random.random_range(1..100)).for_each(|window| window.shuffle(random));
            let (mut reassembler, mut output, mut read_count) = (Reassembler::new(0), vec![0; data.len()], 0);
            for (offset, bytes) in chunks {
                reassembler.insert_chunk(offset, bytes).unwrap();
                read_count = read_blocks(&mut reassembler, &mut output, read_count);
            }
            assert!(output == data && reassembler.buffer.is_empty() && reassembler.gaps.len() == 1, "seed = {seed}");
        }
    }

    #[test]
    fn allocates_nothing_for_the_gap_before_a_distant_chunk() {
        let mut reassembler = Reassembler::new(0);
        reassembler.insert_chunk(MAX_BUFFERED_BYTES - 1, &[0]).unwrap();
        assert_eq!((reassembler.buffer.capacity(), reassembler.distant_chunks.len()), (0, 1));
    }

    #[test]
    fn refuses_distant_data_and_too_many_gaps() {
        assert!(Reassembler::new(0).insert_chunk(MAX_BUFFERED_BYTES, &[0]).is_err());
        let mut reassembler = Reassembler::new(0);
        let accepted = (1..).take_while(|index| reassembler.insert_chunk(2 * index, &[0]).is_ok());
        assert_eq!(accepted.count(), MAX_GAP_COUNT);
    }
}
