//! Two preallocated files, `NAME.reserve0` and `NAME.reserve1`, that hold a log while the disk is full.
//!
//! They are overwritten in place, and in turn, so that a power loss leaves one of them valid. Each is a log whose first
//! record is a [`SlotHeader`]. The valid file with the higher sequence number supersedes the log, unless it is released.

use std::io;

use bytes::Bytes;

use crate::FileSystem;
use crate::log_format::{HEADER_BYTE_COUNT, decode_log, decode_record, encode_records};

const SUFFIXES: [&str; 2] = [".reserve0", ".reserve1"];
/// The file header, and the record of a [`SlotHeader`].
const RECORDS_OFFSET: usize = 2 * HEADER_BYTE_COUNT + 3 * size_of::<u64>();

#[derive(Clone, Copy, Debug, Default)]
struct SlotHeader {
    sequence_number: u64,
    /// Added to the offsets in the later records' checksums, which invalidates the remains of earlier contents. It is 0 in a
    /// released file.
    base_offset: u64,
    /// The file is valid only with this many records, which makes a replacement atomic.
    record_count: u64,
}

impl SlotHeader {
    fn encode_file(self, records: &[Bytes]) -> Vec<u8> {
        let fields = [self.sequence_number, self.base_offset, self.record_count].map(u64::to_le_bytes).concat();
        [encode_records(0, &[fields]), encode_records(self.base_offset as usize + RECORDS_OFFSET, records)].concat()
    }

    /// Returns the header and the records of a valid `file`.
    fn decode_file(file: &Bytes) -> Option<(Self, Vec<Bytes>)> {
        let fields = decode_log(&file.slice(..RECORDS_OFFSET.min(file.len()))).ok()?.records.pop()?;
        let fields = <[[u8; 8]; 3]>::try_from(fields.as_chunks().0).ok()?;
        let [sequence_number, base_offset, record_count] = fields.map(u64::from_le_bytes);
        let (mut records, mut offset) = (Vec::new(), RECORDS_OFFSET);
        while let Some(record) = decode_record(file, base_offset as usize, offset) {
            offset += HEADER_BYTE_COUNT + record.len();
            records.push(record);
        }
        (records.len() as u64 >= record_count).then_some((Self { sequence_number, base_offset, record_count }, records))
    }
}

/// Returns the log to which the file `name` belongs, if that is a reserve.
pub(crate) fn parse_reserve_name(name: &str) -> Option<&str> {
    SUFFIXES.iter().find_map(|suffix| name.strip_suffix(suffix))
}

fn get_file_name(log_name: &str, slot_index: usize) -> String {
    format!("{log_name}{}", SUFFIXES[slot_index])
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LogReserve {
    /// The space for appended records. With 0, the files do not grow.
    pub min_byte_count: usize,
    byte_counts: [usize; 2],
    sequence_number: u64,
    /// The file with the last durable contents, which the next replacement must not overwrite.
    current_index: usize,
    /// Whether a file may supersede the log.
    pub is_in_use: bool,
    /// The base offset and the end of the current file's records. `None` if the next write must be a replacement.
    append_position: Option<(usize, usize)>,
}

impl LogReserve {
    /// Returns the reserve of `log_name`, and the records that supersede that log. `read_file` returns a missing file as empty.
    pub fn read_files<E>(
        log_name: &str,
        mut read_file: impl FnMut(&str) -> Result<Bytes, E>,
    ) -> Result<(Self, Option<Vec<Bytes>>), E> {
        let files = [read_file(&get_file_name(log_name, 0))?, read_file(&get_file_name(log_name, 1))?];
        let slots = files.iter().enumerate().filter_map(|(index, file)| Some((index, SlotHeader::decode_file(file)?)));
        let (current_index, (header, records)) = slots.max_by_key(|(_, it)| it.0.sequence_number).unwrap_or_default();
        let (byte_counts, sequence_number) = (files.map(|file| file.len()), header.sequence_number);
        let reserve =
            Self { byte_counts, sequence_number, current_index, is_in_use: header.base_offset > 0, ..Self::default() };
        Ok((reserve, reserve.is_in_use.then_some(records)))
    }

    /// Returns the part of the files' size that depends on the log's.
    pub fn count_variable_bytes(&self) -> usize {
        self.byte_counts.iter().map(|count| count.saturating_sub(self.min_byte_count)).sum()
    }

    /// Extends the files for a log of `log_byte_count` bytes, as far as the disk has space.
    pub fn extend_files(&mut self, file_system: &impl FileSystem, log_name: &str, log_byte_count: usize) {
        let required_count = self.min_byte_count + log_byte_count;
        for (index, byte_count) in self.byte_counts.iter_mut().enumerate() {
            if self.min_byte_count > 0 && *byte_count < required_count {
                let (name, zeros) =
                    (get_file_name(log_name, index), vec![0; required_count + log_byte_count / 2 - *byte_count]);
                // The next replacement of the log repeats a failed extension.
                let _ = file_system.append_file(&name, &zeros);
                let result = file_system.sync_file(&name).and_then(|()| file_system.sync_directory());
                *byte_count =
                    result.and_then(|()| file_system.count_file_bytes(&name)).map_or(*byte_count, |it| it as usize);
            }
        }
    }

    fn write_range(
        &self,
        file_system: &impl FileSystem,
        name: (&str, usize),
        (offset, bytes): (usize, &[u8]),
        sync: bool,
    ) -> io::Result<()> {
        let file_name = get_file_name(name.0, name.1);
        self.check_capacity(name.1, offset + bytes.len())?;
        file_system.overwrite_file(&file_name, offset as u64, bytes)?;
        if sync { file_system.sync_file(&file_name) } else { Ok(()) }
    }

    fn check_capacity(&self, slot_index: usize, byte_count: usize) -> io::Result<()> {
        let capacity = self.byte_counts[slot_index];
        let message =
            || format!("no space left on the disk, and the log needs {byte_count} of {capacity} reserved bytes");
        if byte_count <= capacity { Ok(()) } else { Err(io::Error::new(io::ErrorKind::StorageFull, message())) }
    }

    /// Makes `records`, or with `None` a release, the contents of the other file.
    fn switch_file(
        &mut self,
        file_system: &impl FileSystem,
        log_name: &str,
        records: Option<&[Bytes]>,
    ) -> io::Result<()> {
        (self.sequence_number, self.append_position) = (self.sequence_number + 1, None);
        // A power loss can undo a sequence number, so the base offset also depends on the records.
        let compute_base_offset = |records: &[Bytes]| {
            let mut hasher = blake3::Hasher::new();
            records.iter().fold(hasher.update(&self.sequence_number.to_le_bytes()), |it, record| it.update(record));
            u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes")) >> 1 | 1
        };
        let (base_offset, records) = (records.map_or(0, compute_base_offset), records.unwrap_or_default());
        let header =
            SlotHeader { sequence_number: self.sequence_number, base_offset, record_count: records.len() as u64 };
        let (index, bytes) = (1 - self.current_index, header.encode_file(records));
        self.check_capacity(index, bytes.len())?;
        self.is_in_use = true;
        self.write_range(file_system, (log_name, index), (0, &bytes), true)?;
        (self.current_index, self.append_position) =
            (index, (base_offset > 0).then_some((base_offset as usize, bytes.len())));
        Ok(())
    }

    /// Supersedes the log with `records`, atomically and durably.
    pub fn replace_records(
        &mut self,
        file_system: &impl FileSystem,
        log_name: &str,
        records: &[Bytes],
    ) -> io::Result<()> {
        self.switch_file(file_system, log_name, Some(records))
    }

    /// Fails after a restart or an error, until the next replacement.
    pub fn append_records(
        &mut self,
        file_system: &impl FileSystem,
        log_name: &str,
        records: &[impl AsRef<[u8]>],
        sync: bool,
    ) -> io::Result<()> {
        let position = self.append_position.take();
        let (base_offset, offset) =
            position.ok_or_else(|| io::Error::other("the log's reserve awaits a replacement"))?;
        let bytes = encode_records(base_offset + offset, records);
        self.write_range(file_system, (log_name, self.current_index), (offset, &bytes), sync)?;
        self.append_position = Some((base_offset, offset + bytes.len()));
        Ok(())
    }

    /// Makes the log valid again. Both files record that, so that damage to one cannot revive the other's records.
    pub fn release_files(&mut self, file_system: &impl FileSystem, log_name: &str) -> io::Result<()> {
        if self.is_in_use {
            self.switch_file(file_system, log_name, None)?;
            if self.check_capacity(1 - self.current_index, RECORDS_OFFSET).is_ok() {
                self.switch_file(file_system, log_name, None)?;
            }
            self.is_in_use = false;
        }
        Ok(())
    }
}
