//! An in-memory file system that simulates power loss, full disks and corruption.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rand::Rng;

use crate::FileSystem;

/// Maps file names to inode numbers.
type Directory = BTreeMap<String, u64>;

#[derive(Clone, Debug, Default)]
struct Inode {
    bytes: Vec<u8>,
    /// Length of the prefix of `bytes` that survives a power loss.
    synced_byte_count: usize,
    /// The durable contents before an unsynced truncation, which a power loss may restore.
    bytes_before_truncation: Option<Vec<u8>>,
    /// The offset and the previous bytes of each unsynced overwrite, of which a power loss may restore any part.
    overwritten_ranges: Vec<(usize, Vec<u8>)>,
    /// The number of further reads that fail as at a bad sector.
    failing_read_count: usize,
}

impl Inode {
    fn mark_synced(&mut self) {
        self.synced_byte_count = self.bytes.len();
        self.bytes_before_truncation = None;
        self.overwritten_ranges.clear();
    }

    fn discard_unsynced_writes(&mut self, rng: &mut impl Rng) {
        while let Some((offset, previous)) = self.overwritten_ranges.pop() {
            let split_index = rng.random_range(0..=previous.len());
            let ranges = [0..0, 0..split_index, split_index..previous.len(), 0..previous.len()];
            let range = ranges[rng.random_range(0..ranges.len())].clone();
            if let Some(target) = self.bytes.get_mut(offset + range.start..offset + range.end) {
                target.copy_from_slice(&previous[range]);
            }
        }
        if let Some(bytes) = self.bytes_before_truncation.take().filter(|_| rng.random()) {
            self.bytes = bytes;
        } else if self.synced_byte_count < self.bytes.len() {
            let offset = rng.random_range(self.synced_byte_count..self.bytes.len());
            match rng.random_range(0..4) {
                0 => self.bytes.truncate(self.synced_byte_count),
                1 => self.bytes.truncate(offset),
                2 => {
                    let end_offset = rng.random_range(offset..=self.bytes.len());
                    self.bytes[offset..end_offset].fill(0);
                }
                _ => {}
            }
        }
        self.mark_synced();
    }
}

#[derive(Clone, Debug, Default)]
struct Disk {
    inodes: BTreeMap<u64, Inode>,
    directory: Directory,
    /// The directory's earlier states since its last sync. A power loss may restore any of them.
    unsynced_directories: Vec<Directory>,
    capacity: Option<usize>,
    is_copy_on_write: bool,
    unwritable_prefix: Option<&'static str>,
    remaining_operation_count: Option<u64>,
}

impl Disk {
    fn get_inode(&mut self, name: &str) -> io::Result<&mut Inode> {
        let inode = self.directory.get(name).and_then(|number| self.inodes.get_mut(number));
        inode.ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn modify_directory(&mut self) -> &mut Directory {
        self.unsynced_directories.push(self.directory.clone());
        &mut self.directory
    }

    fn sync_directory(&mut self) {
        self.unsynced_directories.clear();
        self.inodes.retain(|number, _| self.directory.values().any(|linked_number| linked_number == number));
    }

    fn get_byte_count(&self) -> usize {
        self.directory.values().map(|number| self.inodes[number].bytes.len()).sum()
    }
}

/// A simulated directory. Clones share one disk; [`duplicate_disk`](Self::duplicate_disk) copies it.
#[derive(Clone, Debug, Default)]
pub struct MemoryFileSystem {
    disk: Arc<Mutex<Disk>>,
}

impl MemoryFileSystem {
    /// Makes the next `read_count` reads of the file `name` fail with `EIO`.
    pub fn fail_reads(&self, name: &str, read_count: usize) -> io::Result<()> {
        self.lock_disk().get_inode(name).map(|inode| inode.failing_read_count = read_count)
    }

    /// Creates an empty disk of unlimited capacity.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns an independent copy of the disk, unsynced writes included.
    pub fn duplicate_disk(&self) -> Self {
        Self { disk: Arc::new(Mutex::new(self.lock_disk().clone())) }
    }

    /// Simulates a power loss: each unsynced write is kept, lost, torn or zeroed. Clears the operation limit.
    pub fn crash(&self, rng: &mut impl Rng) {
        let mut disk = self.lock_disk();
        let version_index = rng.random_range(0..=disk.unsynced_directories.len());
        if version_index < disk.unsynced_directories.len() {
            disk.directory = disk.unsynced_directories.swap_remove(version_index);
        }
        disk.sync_directory();
        disk.inodes.values_mut().for_each(|inode| inode.discard_unsynced_writes(rng));
        disk.remaining_operation_count = None;
    }

    /// Flips one random bit of one random file and returns the file's name, or `None` if every file is empty.
    pub fn corrupt_random_file(&self, rng: &mut impl Rng) -> Option<String> {
        let mut disk = self.lock_disk();
        let files = disk.directory.iter().filter(|(_, number)| !disk.inodes[number].bytes.is_empty());
        let name = rand::seq::IteratorRandom::choose(files, rng)?.0.clone();
        let bytes = &mut disk.get_inode(&name).ok()?.bytes;
        let offset = rng.random_range(0..bytes.len());
        bytes[offset] ^= 1 << rng.random_range(0..8);
        Some(name)
    }

    /// Limits the total size of the files. A write beyond `capacity` is torn and fails with `ENOSPC`.
    pub fn set_capacity(&self, capacity: Option<usize>) {
        self.lock_disk().capacity = capacity;
    }

    /// With `is_copy_on_write`, an overwrite needs as much free space as an append, as on Btrfs or ZFS.
    pub fn set_copy_on_write(&self, is_copy_on_write: bool) {
        self.lock_disk().is_copy_on_write = is_copy_on_write;
    }

    /// Makes every write to a file whose name starts with `prefix` fail with `ENOSPC`.
    pub fn set_unwritable_prefix(&self, prefix: Option<&'static str>) {
        self.lock_disk().unwritable_prefix = prefix;
    }

    /// Makes every modifying operation after the next `operation_count` fail, as if the process had died there.
    pub fn set_operation_limit(&self, operation_count: Option<u64>) {
        self.lock_disk().remaining_operation_count = operation_count;
    }

    /// Returns the total size of the files.
    pub fn get_byte_count(&self) -> usize {
        self.lock_disk().get_byte_count()
    }

    /// Returns how many more bytes fit, if the capacity is limited.
    pub fn count_free_bytes(&self) -> Option<usize> {
        let disk = self.lock_disk();
        disk.capacity.map(|capacity| capacity.saturating_sub(disk.get_byte_count()))
    }

    fn lock_disk(&self) -> MutexGuard<'_, Disk> {
        self.disk.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn begin_operation(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let mut disk = self.lock_disk();
        if let Some(count) = &mut disk.remaining_operation_count {
            *count = count.checked_sub(1).ok_or_else(|| io::Error::other("simulated operation limit reached"))?;
        }
        Ok(disk)
    }

    fn begin_write(&self, name: &str) -> io::Result<MutexGuard<'_, Disk>> {
        let disk = self.begin_operation()?;
        let is_unwritable = disk.unwritable_prefix.is_some_and(|prefix| name.starts_with(prefix));
        if is_unwritable { Err(io::ErrorKind::StorageFull.into()) } else { Ok(disk) }
    }
}

impl FileSystem for MemoryFileSystem {
    fn get_directory(&self) -> &Path {
        Path::new("memory")
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.lock_disk().directory.keys().cloned().collect())
    }

    fn read_file(&self, name: &str) -> io::Result<Vec<u8>> {
        let mut disk = self.lock_disk();
        let inode = disk.get_inode(name)?;
        if inode.failing_read_count > 0 {
            inode.failing_read_count -= 1;
            return Err(shapeshift_platform::files::create_device_error());
        }
        Ok(inode.bytes.clone())
    }

    fn count_file_bytes(&self, name: &str) -> io::Result<u64> {
        Ok(self.lock_disk().get_inode(name)?.bytes.len() as u64)
    }

    fn append_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut disk = self.begin_write(name)?;
        if !disk.directory.contains_key(name) {
            let number = disk.inodes.last_key_value().map_or(0, |(number, _)| number + 1);
            disk.inodes.insert(number, Inode::default());
            disk.modify_directory().insert(name.to_owned(), number);
        }
        let free_count = disk.capacity.map_or(usize::MAX, |capacity| capacity.saturating_sub(disk.get_byte_count()));
        disk.get_inode(name)?.bytes.extend_from_slice(&bytes[..bytes.len().min(free_count)]);
        if bytes.len() > free_count { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn overwrite_file(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut disk = self.begin_write(name)?;
        if disk.is_copy_on_write && disk.capacity.is_some_and(|limit| disk.get_byte_count() + bytes.len() > limit) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let (inode, offset) = (disk.get_inode(name)?, offset as usize);
        let target = inode.bytes.get_mut(offset..offset + bytes.len()).ok_or(io::ErrorKind::InvalidInput)?;
        inode.overwritten_ranges.push((offset, target.to_vec()));
        target.copy_from_slice(bytes);
        Ok(())
    }

    fn truncate_file(&self, name: &str, byte_count: u64) -> io::Result<()> {
        let mut disk = self.begin_operation()?;
        let inode = disk.get_inode(name)?;
        let byte_count = byte_count as usize;
        if byte_count < inode.synced_byte_count {
            inode.bytes_before_truncation.get_or_insert_with(|| inode.bytes[..inode.synced_byte_count].to_vec());
            inode.synced_byte_count = byte_count;
        }
        inode.bytes.truncate(byte_count);
        Ok(())
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        self.begin_operation()?.get_inode(name).map(Inode::mark_synced)
    }

    fn rename_file(&self, source_name: &str, target_name: &str) -> io::Result<()> {
        let mut disk = self.begin_operation()?;
        let directory = disk.modify_directory();
        let number = directory.remove(source_name).ok_or(io::ErrorKind::NotFound)?;
        directory.insert(target_name.to_owned(), number);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut disk = self.begin_operation()?;
        if disk.directory.contains_key(name) {
            disk.modify_directory().remove(name);
        }
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.begin_operation()?.sync_directory();
        Ok(())
    }
}
