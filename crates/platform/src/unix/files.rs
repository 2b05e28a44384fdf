//! Durability, locks, permissions and identity of files.

use std::fs::{DirBuilder, File, OpenOptions, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

use tempfile::NamedTempFile;

use crate::FileId;

/// Makes the earlier creations, renames and removals in `directory` durable.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// Makes the contents of the file at `path` durable.
pub fn sync_file(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_data()
}

/// Fails if [`sync_directory`] gives no guarantee on the file system of `directory`.
pub fn check_file_system(_directory: &Path) -> io::Result<()> {
    Ok(())
}

/// Locks `directory` for as long as the returned file is open. Returns `None` if another holder has the lock.
pub fn try_lock_directory(directory: &Path) -> io::Result<Option<File>> {
    crate::try_lock_file(File::open(directory)?)
}

/// Whether this module has created the file with `name`. A listing of a directory must skip it.
pub fn is_internal_name(_name: &str) -> bool {
    false
}

/// Creates `directory` and its missing ancestors, accessible only to their owner.
pub fn create_private_directory(directory: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(directory)
}

/// Keeps other users from replacing the files in a `directory` that existed.
pub fn protect_directory(directory: &Path) -> io::Result<()> {
    std::fs::set_permissions(directory, Permissions::from_mode(directory.metadata()?.mode() & !0o022))
}

/// Returns options for a file in a private directory.
pub fn create_private_options() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.mode(0o600);
    options
}

/// Creates a file that only its owner can access, in any directory. Fails if `path` exists.
pub fn create_secret_file(path: &Path) -> io::Result<File> {
    create_private_options().write(true).create_new(true).open(path)
}

/// Gives `file` the owner of the file at `path`, so that root can replace a file of a service's user.
pub fn copy_owner(path: &Path, file: &File) {
    if let Some(metadata) = rustix::process::geteuid().is_root().then(|| path.metadata().ok()).flatten() {
        let _ = std::os::unix::fs::fchown(file, Some(metadata.uid()), Some(metadata.gid()));
    }
}

/// Returns the mode of `file` if other users can access it.
pub fn find_exposing_mode(file: &File) -> io::Result<Option<u32>> {
    let metadata = file.metadata()?;
    let mode = metadata.mode() & 0o777;
    // A systemd credential belongs to root. Its group bits are the mask of the ACL that lets the service read it.
    let is_credential = (mode, metadata.uid(), metadata.gid()) == (0o440, 0, 0);
    Ok((mode & 0o077 != 0 && !is_credential).then_some(mode))
}

/// Creates a temporary file in `directory`. Unless it `is_private`, it has the permissions of any new file.
pub fn create_temporary_file(directory: &Path, is_private: bool) -> io::Result<NamedTempFile> {
    let permissions = Permissions::from_mode(if is_private { 0o600 } else { 0o666 });
    tempfile::Builder::new().permissions(permissions).tempfile_in(directory)
}

/// Fills `buffer` from `offset`. The file's cursor is unspecified afterwards.
pub fn read_exact_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    file.read_exact_at(buffer, offset)
}

fn convert_metadata(metadata: std::fs::Metadata) -> FileId {
    FileId { device: metadata.dev(), index: metadata.ino() }
}

pub fn read_file_id(file: &File) -> io::Result<FileId> {
    file.metadata().map(convert_metadata)
}

/// Follows symbolic links.
pub fn read_path_id(path: &Path) -> io::Result<FileId> {
    path.metadata().map(convert_metadata)
}

/// Returns values that change when the file at `path` is written or replaced.
pub fn read_timestamps(path: &Path) -> Option<[i64; 4]> {
    path.metadata().ok().map(|it| [it.mtime(), it.mtime_nsec(), it.ctime(), it.ctime_nsec()])
}

/// Whether `error` says that the disk cannot read the data.
pub fn is_device_error(error: &io::Error) -> bool {
    error.raw_os_error() == create_device_error().raw_os_error()
}

pub fn create_device_error() -> io::Error {
    rustix::io::Errno::IO.into()
}
