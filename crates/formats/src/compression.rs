//! Compression of ledger entries and control messages, which removes most of the bytes that field names cost.

use std::borrow::Cow;
use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{CParameter, get_frame_content_size};

use crate::encoding::{COMPRESSED_FORMAT, DecodeError};

/// A zstd dictionary that was trained on simulated traffic. It is part of the format, so it must never change.
const DICTIONARY: &[u8] = include_bytes!("compression.dictionary");
/// Level 5 saves few more bytes, and its match search took 1% of a node's CPU time.
const COMPRESSION_LEVEL: i32 = 2;
const MAX_CACHED_RECORD_BYTES: usize = 256 << 10;
/// Every frame starts with this, so it is not transmitted.
const MAGIC_NUMBER: [u8; 4] = zstd::zstd_safe::MAGICNUMBER.to_le_bytes();
/// Bounds the memory and time that one received byte can cost.
const MAX_COMPRESSION_RATIO: usize = 128;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = {
        let mut compressor = Compressor::with_dictionary(COMPRESSION_LEVEL, DICTIONARY).expect("a valid dictionary");
        compressor.set_parameter(CParameter::DictIdFlag(false)).expect("a valid parameter");
        compressor.into()
    };
    static DECOMPRESSOR: RefCell<Decompressor<'static>> =
        Decompressor::with_dictionary(DICTIONARY).expect("a valid dictionary").into();
    /// The last record and its result. A broadcast encodes one message for many recipients in a row.
    static LAST_COMPRESSION: RefCell<(Vec<u8>, Vec<u8>)> = RefCell::default();
}

/// Returns the compressed format of `record`, or `record` itself if that is shorter or a receiver would refuse the ratio.
pub fn compress_record(record: Vec<u8>) -> Vec<u8> {
    if record.len() > MAX_CACHED_RECORD_BYTES {
        return compress_uncached(&record);
    }
    LAST_COMPRESSION.with_borrow_mut(|(last_record, result)| {
        if *last_record != record {
            (*result, *last_record) = (compress_uncached(&record), record);
        }
        result.clone()
    })
}

fn compress_uncached(record: &[u8]) -> Vec<u8> {
    let frame = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(record)).expect("any bytes compress");
    let frame = &frame[MAGIC_NUMBER.len()..];
    let is_usable = (frame.len() + 2..=frame.len() * MAX_COMPRESSION_RATIO).contains(&record.len());
    if is_usable { [&[COMPRESSED_FORMAT], frame].concat() } else { record.to_vec() }
}

/// Reverses [`compress_record`]. Refuses a result above `max_byte_count` before it allocates.
pub fn decompress_record(bytes: &[u8], max_byte_count: usize) -> Result<Cow<'_, [u8]>, DecodeError> {
    DecodeError::check_size(bytes.len(), max_byte_count)?;
    let [COMPRESSED_FORMAT, frame @ ..] = bytes else { return Ok(bytes.into()) };
    let max_byte_count = max_byte_count.min(frame.len() * MAX_COMPRESSION_RATIO);
    let frame = [&MAGIC_NUMBER, frame].concat();
    let byte_count = get_frame_content_size(&frame).ok().flatten().ok_or(DecodeError::Inconsistent("zstd header"))?;
    DecodeError::check_size(byte_count as usize, max_byte_count)?;
    Ok(DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(&frame, byte_count as usize))?.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuse_a_frame_that_expands_beyond_either_limit() {
        let record: Vec<u8> = (0..=255).cycle().take(4096).collect();
        let compressed = compress_record(record.clone());
        assert!(compressed.len() < 400);
        assert_eq!(decompress_record(&compressed, 4096).unwrap(), record);
        assert!(matches!(decompress_record(&compressed, 4095), Err(DecodeError::Oversized { .. })));

        let zeros = vec![0; 1 << 20];
        let frame = zstd::bulk::compress(&zeros, 1).unwrap();
        let compressed = [&[COMPRESSED_FORMAT], &frame[MAGIC_NUMBER.len()..]].concat();
        assert!(matches!(decompress_record(&compressed, usize::MAX), Err(DecodeError::Oversized { .. })));
        assert_eq!(compress_record(zeros.clone()), zeros);
    }
}
