//! Reads the state of a node that is not running.

use shapeshift_migration::migrate_contents;
use shapeshift_protocol::feed::{
    LEDGER_LOG_NAME, VOTE_LOG_NAME, read_saved_versions, read_stored_index, read_stored_ledger,
};
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::io::StoredContents;
use shapeshift_protocol::ledger::Ledger;
use shapeshift_protocol::restore_saved_version;
use shapeshift_protocol::version::Position;
use shapeshift_storage::{FileSystem, OsFileSystem, read_contents, read_log};

use crate::directory::NodeDirectory;
use crate::error::NodeError;

/// What a stopped node last knew of its run.
pub struct StoppedNode {
    /// The node's copy of the ledger. The run may have advanced since.
    pub ledger: Ledger,
    directory: NodeDirectory,
}

impl StoppedNode {
    /// Reads the ledger without taking a lock, so that a node can start meanwhile. Returns `None` if the node has not
    /// joined a run.
    pub fn read(directory: &NodeDirectory) -> Result<Option<Self>, NodeError> {
        let ledger = decode_ledger_log(directory, read_stored_ledger)?;
        Ok(ledger.map(|ledger| Self { ledger, directory: directory.clone() }))
    }

    /// Returns the index of the ledger that [`Self::read`] would return, without replaying its entries.
    pub fn read_ledger_index(directory: &NodeDirectory) -> Result<Option<u64>, NodeError> {
        decode_ledger_log(directory, read_stored_index)
    }

    /// Returns the stage that the ledger assigned to `identity`.
    pub fn get_stage_index(&self, identity: &PublicKey) -> Option<usize> {
        self.ledger.get_member_stage(self.ledger.find_member_id(identity)?)
    }

    /// Returns a saved version as a `safetensors` file. It precedes that of the stored ledger if the node has followed
    /// the ledger for longer than its stage, as a leaving node does.
    pub fn export_stage(&self, identity: &PublicKey) -> Result<(Position, Vec<u8>), NodeError> {
        let missing = || NodeError::NoSavedStage(self.directory.0.clone());
        let path = self.directory.get_state_path();
        let describe_error =
            |reason: &dyn ToString| NodeError::InvalidFile { path: path.clone(), reason: reason.to_string() };
        let stage_index = self.get_stage_index(identity).ok_or_else(missing)?;
        let file_system = OsFileSystem::open(&path)?;
        let contents = migrate_contents(read_contents(&file_system)?.into())?;
        let saved_versions = read_saved_versions(&contents, stage_index).map_err(|error| describe_error(&error))?;
        let read_archive = |name: &str| file_system.read_file(name);
        let (position, state) =
            restore_saved_version(&contents, (&self.ledger, stage_index), &saved_versions, read_archive)
                .map_err(|error| describe_error(&error))?
                .ok_or_else(missing)?;
        let state = std::sync::Arc::new(state).merge_bases();
        Ok((position, state.to_safetensors(position.step, position.epoch)))
    }
}

fn decode_ledger_log<T, E: ToString>(
    directory: &NodeDirectory,
    decode: impl FnOnce(&StoredContents) -> Result<T, E>,
) -> Result<T, NodeError> {
    let path = directory.get_state_path().join(LEDGER_LOG_NAME);
    // A running validator drops an entry from its votes only once the other log has it.
    let votes = read_log(&path.with_file_name(VOTE_LOG_NAME))?;
    let logs = [(VOTE_LOG_NAME.to_owned(), votes), (LEDGER_LOG_NAME.to_owned(), read_log(&path)?)].into();
    decode(&migrate_contents(StoredContents { logs, ..StoredContents::default() })?)
        .map_err(|error| NodeError::InvalidFile { path, reason: error.to_string() })
}
