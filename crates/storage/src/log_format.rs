//! The log file format: a header followed by length-prefixed, checksummed records. Integers are little-endian.
//!
//! ```text
//! header: "SSLG" | version: u32 | checksum: 8 bytes
//! record: payload length: u64 | checksum: 8 bytes | payload
//! ```
//!
//! A checksum is the first 8 bytes of BLAKE3 over the file offset and the data, so a record is valid at one offset only.

use bytes::Bytes;

pub(crate) const FORMAT_VERSION: u32 = 1;
const MAGIC: [u8; 4] = *b"SSLG";
/// Size of the file header and of each record header.
pub(crate) const HEADER_BYTE_COUNT: usize = 16;

/// The valid prefix of a log file.
#[derive(Debug, Default)]
pub(crate) struct DecodedLog {
    pub records: Vec<Bytes>,
    /// Zero if the file header is missing or corrupt.
    pub valid_byte_count: usize,
}

/// The file header is intact and names this other format version.
#[derive(Debug, PartialEq)]
pub(crate) struct UnsupportedVersion(pub u32);

fn compute_checksum(offset: usize, bytes: &[u8]) -> [u8; 8] {
    let mut checksum = [0; 8];
    blake3::Hasher::new().update(&(offset as u64).to_le_bytes()).update(bytes).finalize_xof().fill(&mut checksum);
    checksum
}

fn encode_header(version: u32) -> Vec<u8> {
    let fields = [MAGIC, version.to_le_bytes()].concat();
    [fields.as_slice(), &compute_checksum(0, &fields)].concat()
}

/// Encodes `records` for appending to a file of `file_byte_count` bytes. An empty file gets the header first.
pub(crate) fn encode_records(file_byte_count: usize, records: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut bytes = if file_byte_count == 0 { encode_header(FORMAT_VERSION) } else { Vec::new() };
    for record in records.iter().map(AsRef::as_ref) {
        let checksum = compute_checksum(file_byte_count + bytes.len(), record);
        bytes.extend_from_slice(&(record.len() as u64).to_le_bytes());
        bytes.extend_from_slice(&checksum);
        bytes.extend_from_slice(record);
    }
    bytes
}

/// Decodes the record at `offset`, which was encoded for a file of `base_offset + offset` bytes.
pub(crate) fn decode_record(file: &Bytes, base_offset: usize, offset: usize) -> Option<Bytes> {
    let (length, remainder) = file.get(offset..)?.split_first_chunk::<8>()?;
    let (checksum, remainder) = remainder.split_first_chunk::<8>()?;
    let payload = remainder.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)?;
    (compute_checksum(base_offset.wrapping_add(offset), payload) == *checksum).then(|| file.slice_ref(payload))
}

/// Decodes `file` up to its first incomplete or corrupt record.
pub(crate) fn decode_log(file: &Bytes) -> Result<DecodedLog, UnsupportedVersion> {
    let version = file.get(MAGIC.len()..).and_then(<[u8]>::first_chunk).map(|bytes| u32::from_le_bytes(*bytes));
    match version.filter(|version| file.starts_with(&encode_header(*version))) {
        None => return Ok(DecodedLog::default()),
        Some(FORMAT_VERSION) => {}
        Some(version) => return Err(UnsupportedVersion(version)),
    }
    let mut log = DecodedLog { records: Vec::new(), valid_byte_count: HEADER_BYTE_COUNT };
    while let Some(record) = decode_record(file, 0, log.valid_byte_count) {
        log.valid_byte_count += HEADER_BYTE_COUNT + record.len();
        log.records.push(record);
    }
    Ok(log)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    fn generate_records() -> impl Strategy<Value = Vec<Vec<u8>>> {
        vec(vec(any::<u8>(), 0..40), 0..8)
    }

    fn count_records_before(records: &[Vec<u8>], offset: usize) -> usize {
        (1..=records.len()).take_while(|count| encode_records(0, &records[..*count]).len() <= offset).count()
    }

    proptest! {
        #[test]
        fn decode_complete_records_of_truncated_log(records in generate_records(), index: Index) {
            let file = Bytes::from(encode_records(0, &records));
            let byte_count = index.index(file.len() + 1);
            let log = decode_log(&file.slice(..byte_count)).unwrap();
            prop_assert_eq!(log.records, &records[..count_records_before(&records, byte_count)]);
        }

        #[test]
        fn stop_at_corrupt_byte(records in generate_records(), index: Index, mask in 1..=u8::MAX) {
            let mut file = encode_records(0, &records);
            let offset = index.index(file.len());
            file[offset] ^= mask;
            let log = decode_log(&file.into()).unwrap();
            prop_assert_eq!(log.records, &records[..count_records_before(&records, offset)]);
        }

        #[test]
        fn ignore_trailing_bytes(records in generate_records(), tail in vec(prop_oneof![Just(0), any::<u8>()], 0..80)) {
            let file = encode_records(0, &records);
            let log = decode_log(&[file.as_slice(), &tail].concat().into()).unwrap();
            prop_assert_eq!(log.valid_byte_count, file.len());
            prop_assert_eq!(log.records, records);
        }
    }

    #[test]
    fn reject_other_format_version() {
        assert_eq!(decode_log(&encode_header(2).into()).unwrap_err(), UnsupportedVersion(2));
    }
}
