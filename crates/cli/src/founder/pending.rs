//! Durable records of submitted proposals whose outcome has not been reported.
//!
//! A submitted proposal can commit at any later time. The ledger executes each proposal ID once, so a command that is
//! repeated after a timeout, a signal or a crash takes the ID from the record.

use std::fs::{File, TryLockError};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::Context;
use shapeshift_node::create_private_directory;
use shapeshift_protocol::ledger::admission::Proposal;

const RECORD_DIRECTORY_NAME: &str = "pending-proposals";
/// Starts the file name of a record whose ID the user has supplied, by `--id` or in a signed proposal.
const SUPPLIED_ID_PREFIX: &str = "supplied-";
const RECORD_EXTENSION: &str = "txt";

/// One record. It stays locked while this value exists, so that concurrent commands are not taken for repetitions.
pub struct PendingProposal {
    pub proposal: Proposal,
    pub path: PathBuf,
    locked_file: File,
}

fn sync_parent_directory(path: &Path) -> std::io::Result<()> {
    shapeshift_platform::files::sync_directory(&path.with_file_name("."))
}

impl PendingProposal {
    /// Records `proposal` in `data_directory`.
    pub fn create(data_directory: &Path, proposal: &Proposal, has_generated_id: bool) -> anyhow::Result<Self> {
        let prefix = if has_generated_id { "proposal-" } else { SUPPLIED_ID_PREFIX };
        let directory = data_directory.join(RECORD_DIRECTORY_NAME);
        create_private_directory(&directory)?;
        let write_record = || {
            let mut file = tempfile::Builder::new().prefix(prefix).tempfile_in(&directory)?;
            file.as_file().lock()?;
            writeln!(file, "{proposal}")?;
            file.as_file().sync_all()?;
            let path = file.path().with_extension(RECORD_EXTENSION);
            let locked_file = file.persist_noclobber(&path)?;
            [&path, &directory].into_iter().try_for_each(|path| sync_parent_directory(path))?;
            anyhow::Ok(Self { proposal: proposal.clone(), path, locked_file })
        };
        write_record().with_context(|| format!("cannot record the proposal in {}", directory.display()))
    }

    /// Returns a record that satisfies `is_match` and that no running command holds.
    pub fn find(data_directory: &Path, is_match: impl Fn(&Proposal) -> bool) -> anyhow::Result<Option<Self>> {
        Self::find_by_name(data_directory, |_| true, is_match)
    }

    /// Returns the record with `id`. Without `id`, it is like [`Self::find`] among the records whose ID a command has
    /// generated, because a supplied ID names its own payment.
    pub fn find_retry(
        data_directory: &Path,
        id: Option<[u8; 16]>,
        is_match: impl Fn(&Proposal) -> bool,
    ) -> anyhow::Result<Option<Self>> {
        match id {
            Some(id) => Self::find(data_directory, |pending| pending.terms.id == id),
            None => Self::find_by_name(data_directory, |name| !name.starts_with(SUPPLIED_ID_PREFIX), is_match),
        }
    }

    fn find_by_name(
        data_directory: &Path,
        is_matching_name: impl Fn(&str) -> bool,
        is_match: impl Fn(&Proposal) -> bool,
    ) -> anyhow::Result<Option<Self>> {
        let directory = data_directory.join(RECORD_DIRECTORY_NAME);
        if !directory.exists() {
            return Ok(None);
        }
        for entry in directory.read_dir().with_context(|| format!("cannot list {}", directory.display()))? {
            let path = entry?.path();
            if path.extension().is_some_and(|extension| extension == RECORD_EXTENSION)
                && path.file_name().is_some_and(|name| is_matching_name(&name.to_string_lossy()))
                && let Some(record) = Self::lock_record(&path, &is_match)
                    .with_context(|| format!("cannot read the pending proposal {}", path.display()))?
            {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }

    fn lock_record(path: &Path, is_match: impl Fn(&Proposal) -> bool) -> anyhow::Result<Option<Self>> {
        let file = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let proposal = match std::io::read_to_string(&file) {
            // On Windows, another command's lock also prevents reading.
            Err(_) if matches!(file.try_lock(), Err(TryLockError::WouldBlock)) => return Ok(None),
            result => result?.parse()?,
        };
        if !is_match(&proposal) {
            return Ok(None);
        }
        match file.try_lock() {
            // The previous holder may have removed the record since it was opened.
            Ok(()) => Ok(path.exists().then(|| Self { proposal, path: path.to_owned(), locked_file: file })),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }

    /// Returns the time of the first submission. A record is written once.
    pub fn read_submission_time(&self) -> anyhow::Result<SystemTime> {
        let result = self.locked_file.metadata().and_then(|metadata| metadata.modified());
        result.with_context(|| format!("cannot read the modification time of {}", self.path.display()))
    }

    /// Deletes the record durably, after which an equal command is a new proposal.
    pub fn remove(self) -> anyhow::Result<()> {
        let result = std::fs::remove_file(&self.path).and_then(|()| sync_parent_directory(&self.path));
        result.with_context(|| format!("the proposal is committed, but {} cannot be removed", self.path.display()))
    }
}
