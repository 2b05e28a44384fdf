//! Durability, locks, permissions and identity of files.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::windows::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use tempfile::NamedTempFile;
use windows_sys::Win32::Foundation::{ERROR_CRC, ERROR_FILE_CORRUPT, ERROR_IO_DEVICE};
use windows_sys::Win32::Storage::FileSystem::{
    FILE_FLAG_BACKUP_SEMANTICS, FILE_FLAG_DELETE_ON_CLOSE, FILE_READ_ATTRIBUTES,
};

use super::win32;
use crate::FileId;

const INTERNAL_PREFIX: &str = ".shapeshift-";

/// Windows documents no flush of a directory. NTFS appends all changes of a volume's metadata to one log, and the flush of
/// a file writes that log up to the file's last record. Flushing a new file therefore commits every earlier creation,
/// rename and removal.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    let path = directory.join(format!("{INTERNAL_PREFIX}barrier-{:016x}", rand::random::<u64>()));
    let mut barrier =
        OpenOptions::new().write(true).create_new(true).custom_flags(FILE_FLAG_DELETE_ON_CLOSE).open(path)?;
    barrier.write_all(&[0])?;
    barrier.sync_all()
}

/// A flush needs write access.
pub fn sync_file(path: &Path) -> io::Result<()> {
    OpenOptions::new().write(true).open(path)?.sync_data()
}

/// FAT and exFAT have neither a log nor access control.
pub fn check_file_system(directory: &Path) -> io::Result<()> {
    match win32::read_file_system_name(&open_for_metadata(directory)?)? {
        name if name == "NTFS" => Ok(()),
        name => Err(io::Error::other(format!("the file system is {name}, but durable writes need NTFS"))),
    }
}

/// Only a file can be locked.
pub fn try_lock_directory(directory: &Path) -> io::Result<Option<File>> {
    let path = directory.join(format!("{INTERNAL_PREFIX}lock"));
    crate::try_lock_file(OpenOptions::new().write(true).create(true).truncate(false).open(path)?)
}

pub fn is_internal_name(name: &str) -> bool {
    name.starts_with(INTERNAL_PREFIX)
}

pub fn create_private_directory(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let missing_directories = Vec::from_iter(directory.ancestors().take_while(|ancestor| !ancestor.exists()));
    std::fs::create_dir_all(&directory)?;
    missing_directories.into_iter().rev().try_for_each(win32::restrict_to_owner)
}

pub fn protect_directory(directory: &Path) -> io::Result<()> {
    win32::restrict_to_owner(directory)
}

/// The file inherits its directory's access control list.
pub fn create_private_options() -> OpenOptions {
    OpenOptions::new()
}

/// Nobody else can open the file until it is closed, by when it has its own access control list.
pub fn create_secret_file(path: &Path) -> io::Result<File> {
    let file = OpenOptions::new().write(true).create_new(true).share_mode(0).open(path)?;
    win32::restrict_to_owner(path).map(|()| file)
}

/// The access control lists name users, so ownership does not matter.
pub fn copy_owner(_path: &Path, _file: &File) {}

/// Windows has no modes, and a file's access control list is not checked.
pub fn find_exposing_mode(_file: &File) -> io::Result<Option<u32>> {
    Ok(None)
}

/// The file inherits its directory's access control list.
pub fn create_temporary_file(directory: &Path, _is_private: bool) -> io::Result<NamedTempFile> {
    NamedTempFile::new_in(directory)
}

pub fn read_exact_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    let mut read_count = 0;
    while read_count < buffer.len() {
        match file.seek_read(&mut buffer[read_count..], offset + read_count as u64)? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            byte_count => read_count += byte_count,
        }
    }
    Ok(())
}

pub fn read_file_id(file: &File) -> io::Result<FileId> {
    let information = win32::read_file_information(file)?;
    let index = u64::from(information.nFileIndexHigh) << 32 | u64::from(information.nFileIndexLow);
    Ok(FileId { device: information.dwVolumeSerialNumber.into(), index })
}

/// Opens a file or a directory.
fn open_for_metadata(path: &Path) -> io::Result<File> {
    OpenOptions::new().access_mode(FILE_READ_ATTRIBUTES).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path)
}

pub fn read_path_id(path: &Path) -> io::Result<FileId> {
    read_file_id(&open_for_metadata(path)?)
}

pub fn read_timestamps(path: &Path) -> Option<[i64; 4]> {
    let (metadata, id) = (path.metadata().ok()?, read_path_id(path).ok()?);
    Some([metadata.last_write_time(), metadata.creation_time(), metadata.file_size(), id.index].map(u64::cast_signed))
}

pub fn is_device_error(error: &io::Error) -> bool {
    error.raw_os_error().is_some_and(|code| [ERROR_CRC, ERROR_IO_DEVICE, ERROR_FILE_CORRUPT].contains(&(code as u32)))
}

pub fn create_device_error() -> io::Error {
    io::Error::from_raw_os_error(ERROR_IO_DEVICE as i32)
}
