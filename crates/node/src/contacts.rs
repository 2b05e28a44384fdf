//! Keeps the voters' addresses outside `state/`, for a node that loses its ledger after its first contacts have left.
//!
//! The file exists only once the node has seen a committed entry. It thereby also tells a first voter that the run has
//! begun, and that it must not form it again. A copy beside the key also exposes a directory that was restored from the time of a
//! smaller committee.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use shapeshift_protocol::genesis::Contact;
use shapeshift_protocol::ledger::Ledger;
use tokio::task::JoinHandle;

use crate::directory::{read_json, write_json};
use crate::error::NodeError;

const MAX_CONTACT_COUNT: usize = 16;

/// The number of faulty validators that the committee has tolerated since `ledger_index`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct FaultTolerance {
    ledger_index: u64,
    validator_count: usize,
}

#[derive(Serialize, Deserialize)]
struct StoredContacts {
    /// In hexadecimal.
    run_id: String,
    voters: Vec<Contact>,
    /// This node's ledger was durable up to its index.
    #[serde(default)]
    fault_tolerance: Option<FaultTolerance>,
}

pub(crate) struct ContactFiles {
    /// In hexadecimal.
    run_id: String,
    paths: Vec<PathBuf>,
    /// The contacts of the last write.
    contacts: Vec<Contact>,
    /// The latest value in any file.
    stored_tolerance: Option<FaultTolerance>,
    /// Replaces `stored_tolerance` once its entry is durable.
    latest_tolerance: Option<FaultTolerance>,
    write_task: Option<JoinHandle<()>>,
}

impl ContactFiles {
    pub fn new(run_id: [u8; 32], paths: Vec<PathBuf>) -> Self {
        let (contacts, stored_tolerance, latest_tolerance, write_task) = Default::default();
        let files =
            Self { run_id: hex::encode(run_id), paths, contacts, stored_tolerance, latest_tolerance, write_task };
        let tolerance = files.read_files().filter_map(|stored| stored.ok()?.fault_tolerance).max();
        Self { stored_tolerance: tolerance, latest_tolerance: tolerance, ..files }
    }

    /// Reads the existing files, except those of another run. An unreadable file may belong to this run.
    fn read_files(&self) -> impl Iterator<Item = Result<StoredContacts, NodeError>> {
        let results = self.paths.iter().filter(|path| path.exists()).map(|path| read_json::<StoredContacts>(path));
        results.filter(|result| !result.as_ref().is_ok_and(|stored| stored.run_id != self.run_id))
    }

    pub fn has_run_begun(&self) -> bool {
        self.read_files().next().is_some()
    }

    /// Whether this node has had a later ledger than its stored `ledger`, with a committee that tolerates more old disks.
    /// That many backups could be a quorum of the earlier committee.
    pub fn exposes_old_committee(&self, ledger: &Ledger) -> bool {
        self.stored_tolerance.is_some_and(|stored| {
            stored.ledger_index > ledger.index && stored.validator_count > ledger.get_committee().get_fault_tolerance()
        })
    }

    /// Returns the contacts of the first readable file.
    pub fn read_contacts(&self) -> Vec<Contact> {
        let mut lists =
            self.read_files().filter_map(|it| it.inspect_err(|error| tracing::warn!(%error, "ignoring contacts")).ok());
        lists.next().into_iter().flat_map(|stored| stored.voters).take(MAX_CONTACT_COUNT).collect()
    }

    /// Rewrites the files in the background if the voters of `ledger`, their addresses or the fault tolerance have changed.
    pub fn follow_ledger(&mut self, ledger: &Ledger, durable_index: u64) {
        if ledger.index == 0 || self.write_task.as_ref().is_some_and(|task| !task.is_finished()) {
            return;
        }
        let voters = ledger.get_voter_ids().filter_map(|member_id| ledger.get_contact(member_id));
        let contacts: Vec<_> = voters.take(MAX_CONTACT_COUNT).collect();
        let validator_count = ledger.get_committee().get_fault_tolerance();
        if self
            .latest_tolerance
            .is_none_or(|it| it.ledger_index < ledger.index && it.validator_count != validator_count)
        {
            self.latest_tolerance = Some(FaultTolerance { ledger_index: ledger.index, validator_count });
        }
        let fault_tolerance =
            self.latest_tolerance.filter(|it| it.ledger_index <= durable_index).or(self.stored_tolerance);
        if contacts != self.contacts || fault_tolerance != self.stored_tolerance {
            self.stored_tolerance = fault_tolerance;
            self.contacts.clone_from(&contacts);
            let paths = self.paths.clone();
            let stored = StoredContacts { run_id: self.run_id.clone(), voters: contacts, fault_tolerance };
            self.write_task = Some(tokio::task::spawn_blocking(move || {
                for error in paths.iter().filter_map(|path| write_json(path, &stored).err()) {
                    tracing::warn!(%error, "cannot store the voters' addresses");
                }
            }));
        }
    }
}
