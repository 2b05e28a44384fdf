//! Keeps the voters' addresses outside `state/`, for a node that loses its ledger after its first contacts have left.
//!
//! The file exists only once the node has seen a committed entry. It thereby also tells a first voter that the run has
//! begun, and that it must not form it again.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use shapeshift_protocol::genesis::Contact;
use shapeshift_protocol::ledger::Ledger;
use tokio::task::JoinHandle;

use crate::directory::{read_json, write_json};
use crate::error::NodeError;

const MAX_CONTACT_COUNT: usize = 16;

#[derive(Serialize, Deserialize)]
struct StoredContacts {
    /// In hexadecimal.
    run_id: String,
    voters: Vec<Contact>,
}

pub(crate) struct ContactFiles {
    /// In hexadecimal.
    run_id: String,
    paths: Vec<PathBuf>,
    /// The contacts of the last write.
    contacts: Vec<Contact>,
    write_task: Option<JoinHandle<()>>,
}

impl ContactFiles {
    pub fn new(run_id: [u8; 32], paths: Vec<PathBuf>) -> Self {
        Self { run_id: hex::encode(run_id), paths, contacts: Vec::new(), write_task: None }
    }

    /// Reads the existing files, except those of another run. An unreadable file may belong to this run.
    fn read_files(&self) -> impl Iterator<Item = Result<StoredContacts, NodeError>> {
        let results = self.paths.iter().filter(|path| path.exists()).map(|path| read_json::<StoredContacts>(path));
        results.filter(|result| !result.as_ref().is_ok_and(|stored| stored.run_id != self.run_id))
    }

    pub fn has_run_begun(&self) -> bool {
        self.read_files().next().is_some()
    }

    /// Returns the contacts of the first readable file.
    pub fn read_contacts(&self) -> Vec<Contact> {
        let mut lists =
            self.read_files().filter_map(|it| it.inspect_err(|error| tracing::warn!(%error, "ignoring contacts")).ok());
        lists.next().into_iter().flat_map(|stored| stored.voters).take(MAX_CONTACT_COUNT).collect()
    }

    /// Rewrites the files in the background if the voters of `ledger` or their addresses have changed.
    pub fn follow_ledger(&mut self, ledger: &Ledger) {
        if ledger.index == 0 || self.write_task.as_ref().is_some_and(|task| !task.is_finished()) {
            return;
        }
        let voters = ledger.get_voter_ids().filter_map(|member_id| ledger.get_contact(member_id));
        let contacts: Vec<_> = voters.take(MAX_CONTACT_COUNT).collect();
        if contacts != self.contacts {
            self.contacts.clone_from(&contacts);
            let paths = self.paths.clone();
            let stored = StoredContacts { run_id: self.run_id.clone(), voters: contacts };
            self.write_task = Some(tokio::task::spawn_blocking(move || {
                for error in paths.iter().filter_map(|path| write_json(path, &stored).err()) {
                    tracing::warn!(%error, "cannot store the voters' addresses");
                }
            }));
        }
    }
}
