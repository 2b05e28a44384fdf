//! Reads the state of a node that is not running.

use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::io::StoredContents;
use shapeshift_protocol::ledger::{Ledger, read_stored_ledger};
use shapeshift_protocol::restore_stored_version;
use shapeshift_protocol::version::Position;
use shapeshift_storage::{OsFileSystem, read_contents};

use crate::directory::NodeDirectory;
use crate::disk::convert_contents;
use crate::error::NodeError;

/// What a stopped node last knew of its run.
pub struct StoppedNode {
    /// The node's copy of the ledger. The run may have advanced since.
    pub ledger: Ledger,
    directory: NodeDirectory,
    contents: StoredContents,
}

impl StoppedNode {
    /// Reads `directory` without changing it. Returns `None` if the node has not joined a run.
    pub fn read(directory: &NodeDirectory) -> Result<Option<Self>, NodeError> {
        let path = directory.get_state_path();
        if !path.is_dir() {
            return Ok(None);
        }
        let contents = convert_contents(read_contents(&OsFileSystem::open(&path)?)?);
        let ledger = read_stored_ledger(&contents)
            .map_err(|error| NodeError::InvalidFile { path, reason: error.to_string() })?;
        Ok(ledger.map(|ledger| Self { ledger, directory: directory.clone(), contents }))
    }

    /// Returns the stage that the ledger assigned to `identity`.
    pub fn get_stage_index(&self, identity: &PublicKey) -> Option<usize> {
        self.ledger.get_member_stage(self.ledger.find_member_id(identity)?)
    }

    /// Returns the version that the stored ledger names as saved, as a `safetensors` file.
    pub fn export_stage(&self, identity: &PublicKey) -> Result<(Position, Vec<u8>), NodeError> {
        let missing = || NodeError::NoSavedStage(self.directory.0.clone());
        let stage_index = self.get_stage_index(identity).ok_or_else(missing)?;
        let version = self.ledger.get_saved_version(stage_index).ok_or_else(missing)?;
        let state = restore_stored_version(&self.contents, self.ledger.get_config(), stage_index, version).map_err(
            |error| NodeError::InvalidFile { path: self.directory.get_state_path(), reason: error.to_string() },
        )?;
        Ok((version.position, state.to_safetensors(version.position.step, version.position.epoch)))
    }
}
