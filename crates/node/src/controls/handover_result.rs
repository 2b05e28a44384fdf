//! Tells a process in standby whether its predecessor has handed over.

use std::io::ErrorKind;

use shapeshift_protocol::identity::PublicKey;

use crate::directory::{NodeDirectory, write_private_file};
use crate::error::NodeError;
use crate::stopped::StoppedNode;

const UNCONFIRMED_REASON: &str = "it has stopped without confirming that other members hold its copies";

/// The result of a process that has interrupted the handover of its pause. The next one continues it.
pub(super) const NEW_LIMITS_REASON: &str = "it has restarted with new limits before its handover";

/// Stores why the run may still need this node, or with `None` that it does not.
pub(super) fn write_handover_result(directory: &NodeDirectory, failure: Option<&str>) -> Result<(), NodeError> {
    write_private_file(&directory.get_handover_failure_path(), failure.unwrap_or_default().as_bytes())
}

/// Must precede any work, so that no crash leaves the result of an earlier handover.
pub(crate) fn delete_handover_result(directory: &NodeDirectory) -> Result<(), NodeError> {
    let path = directory.get_handover_failure_path();
    match std::fs::remove_file(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.and_then(|()| shapeshift_platform::files::sync_directory(&directory.0)),
    }
    .map_err(NodeError::describe_io("delete", &path))
}

/// Says why the run may need the stopped `node`, which is `None` without a readable ledger.
pub(super) fn read_handover_failure(
    directory: &NodeDirectory,
    node: Option<&StoppedNode>,
    identity: &PublicKey,
) -> Option<String> {
    if let Ok(reason) = std::fs::read_to_string(directory.get_handover_failure_path()) {
        return (!reason.is_empty()).then_some(reason);
    }
    let may_be_needed = match node {
        Some(StoppedNode { ledger, .. }) => ledger.find_member_id(identity).is_some_and(|member_id| {
            let is_holder = ledger.is_quorum_member(member_id) || ledger.may_hold_complete_checkpoint(member_id);
            is_holder && !ledger.admission.is_removed(member_id)
        }),
        // Only a member or a first voter has one of these files.
        None => directory.get_contacts_path().exists() || directory.get_genesis_path().exists(),
    };
    may_be_needed.then(|| UNCONFIRMED_REASON.to_owned())
}
