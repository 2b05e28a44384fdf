//! Forward error correction within a stream, so that a lost packet costs no round trip.
//!
//! A block is one or two parity stripes followed by data, which is divided into rows of `STRIPE_BYTES`. A packet carries
//! one contiguous range of the stream that is no longer than a row, so its loss erases at most one byte in each column.
//! The last stripe is the XOR of the data rows. A stripe before it is the sum in GF(256) of all later rows, each times 2
//! to the power of its index, as in RAID 6. QUIC still retransmits a lost packet; the receiver does not wait for it.

use std::{ops::Range, time::Duration};

/// The stream data of a packet in a 1,500-byte frame is shorter than this.
pub(crate) const STRIPE_BYTES: usize = 1456;
/// The data of one block. A stripe adds 4.4% to a full block.
pub(crate) const MAX_BLOCK_DATA_BYTES: usize = 32 << 10;
pub(crate) const MAX_STRIPE_COUNT: usize = 2;
/// The low byte of the field's polynomial.
const FIELD_POLYNOMIAL: u8 = 0x1d;
/// A stripe would add over a third to smaller messages.
const MIN_PROTECTED_BYTES: usize = 4 << 10;
/// The round trips from a packet's loss to its retransmission.
const RETRANSMISSION_ROUND_TRIPS: f64 = 1.25;
/// Large messages to different peers alternate and end together, so this much of a backlog hides no retransmission.
const MAX_CONCURRENT_BYTES: usize = 512 << 10;
const CONCURRENT_MESSAGE_COUNT: usize = 4;
/// The delays of retransmissions add up over a step's hops, while the hops' transmissions overlap. A second of the
/// former therefore counts as this many of the latter.
const DELAY_WEIGHT: f64 = 8.0;

/// An uplink that loses packets at random.
#[derive(Clone, Copy)]
pub(crate) struct LossyUplink {
    pub loss_fraction: f64,
    pub bytes_per_second: f64,
}

impl LossyUplink {
    /// Chooses the stripes for a message of `byte_count` bytes. Behind a long backlog, a retransmission arrives before
    /// the backlog's end does, and parity would only lengthen the backlog.
    pub fn choose_stripe_count(self, byte_count: usize, backlog_bytes: usize, round_trip_time: Duration) -> usize {
        let retransmission_bytes = RETRANSMISSION_ROUND_TRIPS * round_trip_time.as_secs_f64() * self.bytes_per_second;
        let concurrent_bytes = MAX_CONCURRENT_BYTES.min(CONCURRENT_MESSAGE_COUNT * byte_count);
        if byte_count < MIN_PROTECTED_BYTES || backlog_bytes as f64 >= retransmission_bytes + concurrent_bytes as f64 {
            return 0;
        }
        let packet_count = 1 + byte_count.min(MAX_BLOCK_DATA_BYTES).div_ceil(STRIPE_BYTES);
        let double_loss_probability = (packet_count as f64 * self.loss_fraction).powi(2) / 2.0;
        1 + usize::from(DELAY_WEIGHT * double_loss_probability * retransmission_bytes > STRIPE_BYTES as f64)
    }
}

fn double_element(value: u8) -> u8 {
    (value << 1) ^ if value >= 0x80 { FIELD_POLYNOMIAL } else { 0 }
}

fn multiply_elements(left: u8, right: u8) -> u8 {
    (0..u8::BITS).rev().fold(0, |product, bit| double_element(product) ^ if right >> bit & 1 == 1 { left } else { 0 })
}

fn compute_parity(bytes: &[u8]) -> [u8; STRIPE_BYTES] {
    let mut parity = [0; STRIPE_BYTES];
    for row in bytes.chunks(STRIPE_BYTES) {
        parity.iter_mut().zip(row).for_each(|(sum, byte)| *sum ^= byte);
    }
    parity
}

fn compute_weighted_parity(bytes: &[u8]) -> [u8; STRIPE_BYTES] {
    let mut parity = [0; STRIPE_BYTES];
    // Only the last row can be short, and the sums beyond its end are still zero.
    for row in bytes.chunks(STRIPE_BYTES).rev() {
        parity.iter_mut().zip(row).for_each(|(sum, byte)| *sum = double_element(*sum) ^ byte);
    }
    parity
}

/// `stripe_count` is 1 or 2.
pub(crate) fn encode_blocks(data: &[u8], stripe_count: usize) -> Vec<u8> {
    let parity_bytes = stripe_count * STRIPE_BYTES * data.len().div_ceil(MAX_BLOCK_DATA_BYTES);
    let mut output = Vec::with_capacity(data.len() + parity_bytes);
    for block in data.chunks(MAX_BLOCK_DATA_BYTES) {
        let weighted_range = output.len()..output.len() + (stripe_count - 1) * STRIPE_BYTES;
        output.resize(weighted_range.end, 0);
        output.extend_from_slice(&compute_parity(block));
        output.extend_from_slice(block);
        if !weighted_range.is_empty() {
            let weighted_parity = compute_weighted_parity(&output[weighted_range.end..]);
            output[weighted_range].copy_from_slice(&weighted_parity);
        }
    }
    output
}

/// Restores the data in the `gaps` of `block`, which hold zeros. Returns `false`, and changes nothing, if a column lacks
/// more than `stripe_count` bytes.
pub(crate) fn repair_block(block: &mut [u8], stripe_count: usize, gaps: &[Range<usize>]) -> bool {
    // Between two of these columns, the same rows are missing.
    let mut edges: Vec<_> = gaps.iter().flat_map(|gap| [gap.start % STRIPE_BYTES, gap.end % STRIPE_BYTES]).collect();
    edges.extend([0, STRIPE_BYTES]);
    edges.sort_unstable();
    edges.dedup();
    let block_length = block.len();
    let list_missing_offsets = |column: usize| {
        (column..block_length).step_by(STRIPE_BYTES).filter(|offset| {
            gaps.get(gaps.partition_point(|gap| gap.end <= *offset)).is_some_and(|gap| gap.contains(offset))
        })
    };
    if edges.windows(2).any(|edge| list_missing_offsets(edge[0]).count() > stripe_count) {
        return false;
    }
    let (weighted_stripe, rows) = block.split_at_mut((stripe_count - 1) * STRIPE_BYTES);
    let sums = compute_parity(rows);
    let weighted_sums = if stripe_count > 1 { compute_weighted_parity(rows) } else { sums };
    for columns in edges.windows(2).map(|edge| edge[0]..edge[1]) {
        let offsets =
            list_missing_offsets(columns.start).filter_map(|offset| offset.checked_sub(weighted_stripe.len()));
        match Vec::from_iter(offsets.map(|offset| offset / STRIPE_BYTES))[..] {
            [row_index] => rows[row_index * STRIPE_BYTES..][columns.clone()].copy_from_slice(&sums[columns]),
            [first_index, second_index] => {
                let [first_weight, second_weight] =
                    [first_index, second_index].map(|index| (0..index).fold(1, |weight, _| double_element(weight)));
                let is_inverse = |value: &u8| multiply_elements(*value, first_weight ^ second_weight) == 1;
                let inverse = (1..=u8::MAX).find(is_inverse).expect("a block has fewer than 255 rows");
                for column in columns {
                    let weighted_sum = weighted_sums[column] ^ weighted_stripe[column];
                    let first =
                        multiply_elements(weighted_sum ^ multiply_elements(sums[column], second_weight), inverse);
                    rows[first_index * STRIPE_BYTES + column] = first;
                    rows[second_index * STRIPE_BYTES + column] = first ^ sums[column];
                }
            }
            _ => {}
        }
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adds_a_second_stripe_only_where_it_saves_more_time_than_it_takes() {
        let choose_count = |megabits: f64, loss_fraction, backlog_bytes| {
            let uplink = LossyUplink { loss_fraction, bytes_per_second: megabits * 125e3 };
            uplink.choose_stripe_count(17_000, backlog_bytes, Duration::from_millis(120))
        };
        assert_eq!(choose_count(100.0, 0.005, 0), 2);
        assert_eq!(choose_count(100.0, 0.0005, 0), 1);
        assert_eq!(choose_count(2.0, 0.005, 0), 1);
        assert_eq!(choose_count(100.0, 0.005, 5_000_000), 0);
    }
}
