//! Crash-safe files and logs in one directory.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shapeshift_platform::files::is_device_error;

use crate::log_format::{FORMAT_VERSION, UnsupportedVersion, decode_log, encode_records};
use crate::reserve::{LogReserve, parse_reserve_name};
use crate::{FileSystem, StorageError};

/// A file with this suffix is not read with its directory, but only by [`Store::read_file`].
pub const ARCHIVE_SUFFIX: &str = ".archive";
const LOG_SUFFIX: &str = ".log";
const TEMPORARY_SUFFIX: &str = ".partial";
/// A transient error must not discard a file.
const READ_RETRY_COUNT: usize = 4;
const READ_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Everything that a directory holds.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Contents {
    /// The files written by [`Store::write_file`]. They have no checksum; the caller verifies them.
    pub files: BTreeMap<String, Bytes>,
    /// The size of each file that ends in [`ARCHIVE_SUFFIX`]. `files` omits them.
    pub archives: BTreeMap<String, u64>,
    /// Each log's records up to its first bad checksum.
    pub logs: BTreeMap<String, Vec<Bytes>>,
    /// The logs that had invalid bytes after their last valid record, from a torn write or from corruption.
    pub truncated_logs: BTreeSet<String>,
}

/// A change to a directory. Names that end in `.log` are logs of checksummed records.
pub enum StorageRequest {
    /// See [`Store::write_file`]. The file is the concatenation of `parts`. With `reserved_snapshot_count`, a node
    /// refuses the file unless its stage's segments and that many further files of this size still fit.
    WriteFile { name: String, parts: Vec<Bytes>, reserved_snapshot_count: Option<u64> },
    /// See [`Store::replace_log`].
    ReplaceLog { name: String, records: Vec<Bytes> },
    /// See [`Store::append_log`].
    AppendLog { name: String, record: Bytes, sync: bool },
    /// See [`Store::delete`].
    Delete { name: String },
}

/// What a log needs before the next append.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Repair {
    #[default]
    None,
    /// Invalid bytes may follow the last record.
    Truncate,
    /// A sync failed. The kernel may have dropped the dirty pages, so a later sync would not write them.
    Rewrite,
}

#[derive(Clone, Copy, Debug, Default)]
struct LogState {
    valid_byte_count: usize,
    repair: Repair,
    is_name_durable: bool,
}

/// Crash-safe files and logs in one directory. Names that end in `.log` are logs. Every call blocks.
///
/// A failed call may or may not have taken effect. It never affects earlier or later calls.
#[derive(Debug)]
pub struct Store<F> {
    file_system: Arc<F>,
    logs: BTreeMap<String, LogState>,
    reserves: BTreeMap<String, LogReserve>,
}

/// Reads a directory without modifying it.
pub fn read_contents(file_system: &impl FileSystem) -> Result<Contents, StorageError> {
    let (mut contents, _) = scan_directory(file_system)?;
    apply_reserves(&mut contents);
    Ok(contents)
}

/// Reads the valid records of the log at `path` without locking its directory. A missing log has none.
pub fn read_log(path: &Path) -> Result<Vec<Bytes>, StorageError> {
    let read_file = |path: PathBuf| match std::fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Bytes::new()),
        result => result.map(Bytes::from).map_err(|source| StorageError::Io { operation: "read", path, source }),
    };
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    if let (_, Some(records)) = LogReserve::read_files(&name, |name| read_file(path.with_file_name(name)))? {
        return Ok(records);
    }
    let log = decode_log(&read_file(path.to_owned())?);
    Ok(log.map_err(|error| describe_version_error(path.to_owned(), error))?.records)
}

/// Takes the reserves' files out of `contents`, and replaces the logs that they supersede.
fn apply_reserves(contents: &mut Contents) -> BTreeMap<String, LogReserve> {
    let names =
        BTreeSet::from_iter(contents.files.keys().filter_map(|name| parse_reserve_name(name).map(str::to_owned)));
    let read_reserve = |name: String| {
        let take_file = |name: &str| Ok::<_, Infallible>(contents.files.remove(name).unwrap_or_default());
        let Ok((reserve, records)) = LogReserve::read_files(&name, take_file);
        contents.logs.extend(records.map(|records| (name.clone(), records)));
        (name, reserve)
    };
    names.into_iter().map(read_reserve).collect()
}

fn describe_version_error(path: PathBuf, UnsupportedVersion(version): UnsupportedVersion) -> StorageError {
    StorageError::UnsupportedVersion { path, version, expected_version: FORMAT_VERSION }
}

fn describe_error(
    file_system: &impl FileSystem,
    operation: &'static str,
    name: &str,
    source: io::Error,
) -> StorageError {
    StorageError::Io { operation, path: file_system.get_directory().join(name), source }
}

fn scan_directory(file_system: &impl FileSystem) -> Result<(Contents, BTreeMap<String, LogState>), StorageError> {
    let mut contents = Contents::default();
    let mut states = BTreeMap::new();
    let mut names = file_system.list_files().map_err(|source| describe_error(file_system, "list", "", source))?;
    names.retain(|name| !name.ends_with(TEMPORARY_SUFFIX));
    for name in names.iter().cloned() {
        let describe_read_error = |source| describe_error(file_system, "read", &name, source);
        if name.ends_with(ARCHIVE_SUFFIX) {
            let byte_count = file_system.count_file_bytes(&name).map_err(describe_read_error)?;
            contents.archives.insert(name, byte_count);
            continue;
        }
        let bytes = Bytes::from(read_or_mark_corrupt(file_system, &name, &names).map_err(describe_read_error)?);
        if !name.ends_with(LOG_SUFFIX) {
            contents.files.insert(name, bytes);
            continue;
        }
        let log = decode_log(&bytes)
            .map_err(|error| describe_version_error(file_system.get_directory().join(&name), error))?;
        let mut state = LogState { valid_byte_count: log.valid_byte_count, ..LogState::default() };
        if log.valid_byte_count < bytes.len() {
            state.repair = Repair::Truncate;
            contents.truncated_logs.insert(name.clone());
        }
        states.insert(name.clone(), state);
        contents.logs.insert(name, log.records);
    }
    Ok((contents, states))
}

/// Reads `name`, and retries after `EIO`.
fn read_with_retries(file_system: &impl FileSystem, name: &str) -> io::Result<Vec<u8>> {
    for _ in 0..READ_RETRY_COUNT {
        match file_system.read_file(name) {
            Err(error) if is_device_error(&error) => std::thread::sleep(READ_RETRY_INTERVAL),
            result => return result,
        }
    }
    file_system.read_file(name)
}

/// Returns the contents of `name`. A file with a bad sector reads as zeros, which its caller repairs like other damage.
///
/// That repair discards the file, so an error counts as a bad sector only if all other `names` are readable. Otherwise
/// the storage has failed as a whole, perhaps for every holder, and its data may be intact.
fn read_or_mark_corrupt(file_system: &impl FileSystem, name: &str, names: &[String]) -> io::Result<Vec<u8>> {
    let error = match read_with_retries(file_system, name) {
        Err(error) if is_device_error(&error) => error,
        result => return result,
    };
    let mut others = names.iter().filter(|other| *other != name && !other.ends_with(ARCHIVE_SUFFIX)).peekable();
    if others.peek().is_none() || others.any(|other| file_system.read_file(other).is_err()) {
        return Err(error);
    }
    // The storage may have returned since the last retry.
    file_system.read_file(name).or_else(|_| Ok(vec![0; file_system.count_file_bytes(name)? as usize]))
}

fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

fn validate_name(name: &str, is_log_expected: Option<bool>) -> Result<(), StorageError> {
    let requirement = if matches!(name, "" | "." | "..") || name.contains('/') {
        "expected one path component"
    } else if name.ends_with(TEMPORARY_SUFFIX) {
        "the suffix .partial is reserved"
    } else if is_log_expected.is_some_and(|is_log| is_log != name.ends_with(LOG_SUFFIX)) {
        "logs, and only logs, end in .log"
    } else {
        return Ok(());
    };
    Err(StorageError::InvalidName { name: name.to_owned(), requirement })
}

impl<F: FileSystem> Store<F> {
    /// Reads the directory and removes the temporary files of interrupted writes. Needs no free space.
    ///
    /// The returned contents are durable, even if the process that wrote them died before it synced.
    pub fn open(file_system: F) -> Result<(Self, Contents), StorageError> {
        let mut store = Self { file_system: Arc::new(file_system), logs: BTreeMap::new(), reserves: BTreeMap::new() };
        let contents = store.reload_contents()?;
        Ok((store, contents))
    }

    /// Reads the directory again, as [`open`](Self::open) does.
    pub fn reload_contents(&mut self) -> Result<Contents, StorageError> {
        let mut contents;
        (contents, self.logs) = scan_directory(&*self.file_system)?;
        // Only this store writes its reserves, so it keeps what it knows of them.
        self.reserves = apply_reserves(&mut contents).into_iter().chain(std::mem::take(&mut self.reserves)).collect();
        self.sync_existing_files().map_err(|source| describe_error(&*self.file_system, "sync", "", source))?;
        Ok(contents)
    }

    /// Returns a store through which another thread writes the log `name`. This one must not change that log any more.
    pub fn split_log(&mut self, name: &str) -> Self {
        let logs = self.logs.remove_entry(name).into_iter().collect();
        Self {
            file_system: self.file_system.clone(),
            logs,
            reserves: self.reserves.remove_entry(name).into_iter().collect(),
        }
    }

    /// Keeps disk space in which the log `name` can be replaced, and extended by `min_byte_count` bytes, once the disk is
    /// full. In that space, an append fails after an error or a restart, until the log is replaced.
    pub fn reserve_log_space(&mut self, name: &str, min_byte_count: usize) {
        self.reserves.entry(name.to_owned()).or_default().min_byte_count = min_byte_count;
    }

    /// Like [`Self::reserve_log_space`], but allocates the space at once, because the log's first write may find the disk full.
    pub fn allocate_log_space(&mut self, name: &str, min_byte_count: usize) {
        let reserve = self.reserves.entry(name.to_owned()).or_default();
        reserve.min_byte_count = min_byte_count;
        reserve.extend_files(&*self.file_system, name, 0);
    }

    /// Returns the reserved space of all logs, without the part that does not depend on their sizes.
    pub fn count_reserved_bytes(&self) -> u64 {
        self.reserves.values().map(|reserve| reserve.count_variable_bytes() as u64).sum()
    }

    /// Executes `request` in the reserved space of its log. Returns `None` if it would need other space.
    pub fn execute_in_reserve(&mut self, request: &StorageRequest) -> Option<Result<(), StorageError>> {
        match request {
            StorageRequest::ReplaceLog { name, records } => {
                let result = self.reserves.get_mut(name)?.replace_records(&*self.file_system, name, records);
                Some(result.map_err(|source| describe_error(&*self.file_system, "write", name, source)))
            }
            StorageRequest::AppendLog { name, .. } if self.reserves.get(name)?.is_in_use => {
                Some(self.execute_request(request))
            }
            _ => None,
        }
    }

    /// Returns the directory's path.
    pub fn get_directory(&self) -> &Path {
        self.file_system.get_directory()
    }

    /// Calls the method that `request` names.
    pub fn execute_request(&mut self, request: &StorageRequest) -> Result<(), StorageError> {
        match request {
            StorageRequest::WriteFile { name, parts, .. } => self.write_parts(name, parts),
            StorageRequest::ReplaceLog { name, records } => self.replace_log(name, records),
            StorageRequest::AppendLog { name, record, sync } => self.append_log(name, record, *sync),
            StorageRequest::Delete { name } => self.delete(name),
        }
    }

    /// Returns the contents of a file, or `None` if it does not exist.
    pub fn read_file(&self, name: &str) -> Result<Option<Bytes>, StorageError> {
        validate_name(name, Some(false))?;
        match self.file_system.read_file(name) {
            Ok(bytes) => Ok(Some(bytes.into())),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(source) => Err(describe_error(&*self.file_system, "read", name, source)),
        }
    }

    /// Creates or replaces a file atomically and durably.
    pub fn write_file(&mut self, name: &str, bytes: &[u8]) -> Result<(), StorageError> {
        self.write_parts(name, &[bytes])
    }

    fn write_parts(&mut self, name: &str, parts: &[impl AsRef<[u8]>]) -> Result<(), StorageError> {
        validate_name(name, Some(false))?;
        self.replace_file(name, parts)
            .and_then(|()| self.file_system.sync_directory())
            .map_err(|source| describe_error(&*self.file_system, "write", name, source))
    }

    /// Creates or replaces a log atomically and durably.
    pub fn replace_log(&mut self, name: &str, records: &[Bytes]) -> Result<(), StorageError> {
        validate_name(name, Some(true))?;
        let bytes = encode_records(0, records);
        let result = self.write_log(name, &bytes).and_then(|()| self.sync_log_name(name));
        let file_system = &*self.file_system;
        let result = match (result, self.reserves.get_mut(name)) {
            (Ok(()), Some(reserve)) => {
                reserve.extend_files(file_system, name, bytes.len());
                reserve.release_files(file_system, name)
            }
            (Err(error), Some(reserve)) if is_out_of_space(&error) => {
                reserve.replace_records(file_system, name, records)
            }
            (result, _) => result,
        };
        result.map_err(|source| describe_error(file_system, "write", name, source))
    }

    /// Appends one record, creating the log if necessary. With `sync`, it and all earlier records become durable.
    pub fn append_log(&mut self, name: &str, record: &[u8], sync: bool) -> Result<(), StorageError> {
        self.append_records(name, &[record], sync)
    }

    /// Appends several records with one write. A power loss before the sync may keep any prefix of them.
    pub fn append_records(&mut self, name: &str, records: &[impl AsRef<[u8]>], sync: bool) -> Result<(), StorageError> {
        validate_name(name, Some(true))?;
        let result = match self.reserves.get_mut(name).filter(|reserve| reserve.is_in_use) {
            Some(reserve) => reserve.append_records(&*self.file_system, name, records, sync),
            None => self.repair_log(name).and_then(|()| self.extend_log(name, records, sync)),
        };
        result.map_err(|source| describe_error(&*self.file_system, "append to", name, source))
    }

    /// Deletes a file or log durably. Deleting a missing one succeeds.
    pub fn delete(&mut self, name: &str) -> Result<(), StorageError> {
        validate_name(name, None)?;
        let result = self.file_system.remove_file(name).and_then(|()| {
            self.logs.remove(name);
            self.file_system.sync_directory()?;
            self.reserves.get_mut(name).map_or(Ok(()), |reserve| reserve.release_files(&*self.file_system, name))
        });
        result.map_err(|source| describe_error(&*self.file_system, "delete", name, source))
    }

    fn sync_existing_files(&self) -> io::Result<()> {
        let names = self.file_system.list_files()?;
        for name in &names {
            if name.ends_with(TEMPORARY_SUFFIX) {
                self.file_system.remove_file(name)?;
            } else if name.ends_with(LOG_SUFFIX) || parse_reserve_name(name).is_some() {
                self.file_system.sync_file(name)?;
            }
        }
        if names.is_empty() { Ok(()) } else { self.file_system.sync_directory() }
    }

    /// Replaces `name` by a rename. The caller syncs the directory.
    fn replace_file(&self, name: &str, parts: &[impl AsRef<[u8]>]) -> io::Result<()> {
        let temporary_name = format!("{name}{TEMPORARY_SUFFIX}");
        self.file_system.remove_file(&temporary_name)?;
        let result = parts
            .iter()
            .try_for_each(|part| self.file_system.append_file(&temporary_name, part.as_ref()))
            .and_then(|()| self.file_system.sync_file(&temporary_name))
            .and_then(|()| self.file_system.rename_file(&temporary_name, name));
        if result.is_err() {
            // Frees the space. If this fails too, the next write or open removes the file.
            self.file_system.remove_file(&temporary_name).ok();
        }
        result
    }

    fn write_log(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.replace_file(name, &[bytes])?;
        self.logs.insert(name.to_owned(), LogState { valid_byte_count: bytes.len(), ..LogState::default() });
        Ok(())
    }

    fn sync_log_name(&mut self, name: &str) -> io::Result<()> {
        if let Some(state) = self.logs.get_mut(name).filter(|state| !state.is_name_durable) {
            self.file_system.sync_directory()?;
            state.is_name_durable = true;
        }
        Ok(())
    }

    fn repair_log(&mut self, name: &str) -> io::Result<()> {
        let Some(state) = self.logs.get_mut(name) else { return Ok(()) };
        match state.repair {
            Repair::None => {}
            Repair::Truncate => {
                // The sync keeps discarded records from reappearing after the new ones.
                match self.file_system.truncate_file(name, state.valid_byte_count as u64) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound && state.valid_byte_count == 0 => {}
                    result => {
                        result?;
                        self.file_system.sync_file(name).inspect_err(|_| state.repair = Repair::Rewrite)?;
                    }
                }
                state.repair = Repair::None;
            }
            Repair::Rewrite => {
                let mut bytes = self.file_system.read_file(name)?;
                bytes.truncate(state.valid_byte_count);
                self.write_log(name, &bytes)?;
            }
        }
        Ok(())
    }

    fn extend_log(&mut self, name: &str, records: &[impl AsRef<[u8]>], sync: bool) -> io::Result<()> {
        let state = self.logs.entry(name.to_owned()).or_default();
        let bytes = encode_records(state.valid_byte_count, records);
        self.file_system.append_file(name, &bytes).inspect_err(|_| state.repair = Repair::Truncate)?;
        if sync {
            self.file_system.sync_file(name).inspect_err(|_| state.repair = Repair::Rewrite)?;
        }
        state.valid_byte_count += bytes.len();
        if sync { self.sync_log_name(name) } else { Ok(()) }
    }
}
