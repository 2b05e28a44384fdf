//! Checks and locks for the directory that `--data-dir` names.

use std::fs::File;
use std::io::ErrorKind;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use shapeshift_node::create_private_directory;
use shapeshift_platform::files;

/// A process that was just killed holds its locks until the kernel has released its memory.
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);

/// Fails unless `directory` is missing or empty, so that no foreign file is overwritten.
pub fn check_unused_directory(directory: &Path, expected_kind: &str) -> anyhow::Result<()> {
    let entries = match std::fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        entries => entries.with_context(|| format!("cannot use --data-dir {}", directory.display()))?,
    };
    let mut names = entries
        .flatten()
        .map(|entry| entry.file_name())
        .filter(|name| !files::is_internal_name(&name.to_string_lossy()));
    match names.find(|name| name != "lost+found" && Path::new(name).extension().is_none_or(|it| it != "partial")) {
        Some(name) => {
            bail!("--data-dir {} is not {expected_kind} and not empty: it contains {name:?}", directory.display())
        }
        None => Ok(()),
    }
}

/// Creates `directory` if necessary, and locks it for as long as the returned file is open.
pub fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    create_private_directory(directory)?;
    // A directory that has another owner cannot be changed.
    let _ = files::protect_directory(directory);
    let deadline = Instant::now() + LOCK_TIMEOUT;
    loop {
        match try_lock_directory(directory)? {
            Some(file) => return Ok(file),
            None if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(20)),
            None => bail!("--data-dir {} is in use by another process", directory.display()),
        }
    }
}

/// Returns `None` if another process holds the lock.
pub fn try_lock_directory(directory: &Path) -> anyhow::Result<Option<File>> {
    files::try_lock_directory(directory).with_context(|| format!("cannot lock --data-dir {}", directory.display()))
}

#[cfg(all(test, unix))]
mod tests {
    use std::fs::Permissions;
    use std::os::unix::fs::{MetadataExt, PermissionsExt};

    use super::*;

    #[test]
    fn only_the_owner_can_write_to_a_directory_that_existed() {
        let directory = tempfile::tempdir().unwrap();
        std::fs::set_permissions(directory.path(), Permissions::from_mode(0o777)).unwrap();
        assert_eq!(lock_directory(directory.path()).unwrap().metadata().unwrap().mode() & 0o777, 0o755);
    }
}
