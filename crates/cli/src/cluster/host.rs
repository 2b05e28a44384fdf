//! The keys, process settings and display of a cluster that the command line runs.

use std::path::PathBuf;
use std::process::Command;

use shapeshift_node::{NodeDirectory, PromptRequest, create_private_directory};
use shapeshift_protocol::genesis::Contact;
use shapeshift_protocol::ledger::admission::InvitationToken;
use shapeshift_protocol::{Genesis, PublicKey, RunConfig, SecretKey};
use shapeshift_testbed::cluster::{ClusterHost, PendingAnswer, ProgressObserver};

use crate::founder::{
    DEFAULT_VALIDITY, Founders, InvitationSigner, apply_founder_changes, generate_random_bytes, load_ledger, read_key,
    write_key,
};
use crate::inference::request_answer;
use crate::process_tuning;
use crate::progress::ProgressDisplay;

pub struct CommandLineHost {
    pub directory: PathBuf,
    pub founders: Founders,
    /// Signs vetted invitations in place of the founders.
    pub vetted_signer: Option<InvitationSigner>,
}

/// Returns a node's identity, after creating its key if the node is new.
pub(super) fn ensure_identity(directory: &NodeDirectory) -> anyhow::Result<PublicKey> {
    let path = directory.get_key_path();
    if !path.exists() {
        create_private_directory(&directory.0)?;
        write_key(&path, &SecretKey::from_bytes(generate_random_bytes()?))?;
    }
    Ok(read_key(&path)?.get_public_key())
}

impl ClusterHost for CommandLineHost {
    fn ensure_identity(&self, directory: &NodeDirectory) -> anyhow::Result<PublicKey> {
        ensure_identity(directory)
    }

    fn issue_invitation(
        &self,
        genesis: &Genesis,
        invitee: Option<PublicKey>,
        contacts: Vec<Contact>,
        generation: u64,
    ) -> anyhow::Result<InvitationToken> {
        // Only the ledger has the ID of a generation after the first.
        let ledger = (generation > 0).then(|| load_ledger(&self.directory, false)).flatten();
        let generation = ledger.map_or(generation, |ledger| ledger.get_generation_id());
        match self.vetted_signer.as_ref().filter(|_| invitee.is_some()) {
            Some(signer) => {
                // A machine invitation names no identity.
                let invitee = invitee.filter(|_| !matches!(signer, InvitationSigner::Operator(..)));
                signer.issue_invitation(
                    genesis,
                    invitee,
                    contacts,
                    generation,
                    humantime::parse_duration(DEFAULT_VALIDITY)?,
                )
            }
            None => {
                self.founders.invite(&apply_founder_changes(genesis, &self.directory)?, invitee, contacts, generation)
            }
        }
    }

    fn configure_scheduling(&self, node_count: usize) {
        process_tuning::select_scheduling_policy(node_count);
    }

    fn configure_process(&self, command: &mut Command, config: &RunConfig) {
        process_tuning::restrict_small_stage_heap(command, &config.model);
    }

    fn create_display(&self, saved_step: u64, config: &RunConfig) -> Box<dyn ProgressObserver> {
        Box::new(ProgressDisplay::new(saved_step, config.training.steps, config.training.batch_tokens))
    }

    fn send_prompt(&self, directory: PathBuf, request: PromptRequest) -> PendingAnswer {
        Box::pin(async move { request_answer(&directory, request, |_| Ok(())).await })
    }
}
