//! What a cluster needs from the program that runs it: keys, process settings and a display.

use std::path::PathBuf;
use std::pin::Pin;
use std::process::Command;

use shapeshift_node::{NodeDirectory, PromptRequest};
use shapeshift_protocol::genesis::Contact;
use shapeshift_protocol::ledger::admission::InvitationToken;
use shapeshift_protocol::{Genesis, PublicKey, RunConfig};

use crate::report::StepRecord;

pub type PendingAnswer = Pin<Box<dyn Future<Output = anyhow::Result<()>> + Send>>;

pub trait ClusterHost: Sync {
    /// Returns a node's identity, after creating its key if the node is new.
    fn ensure_identity(&self, directory: &NodeDirectory) -> anyhow::Result<PublicKey>;

    /// Signs an invitation as the founders. It is vetted if it names an `invitee`.
    fn issue_invitation(
        &self,
        genesis: &Genesis,
        invitee: Option<PublicKey>,
        contacts: Vec<Contact>,
        generation: u64,
    ) -> anyhow::Result<InvitationToken>;

    /// Runs on the thread that is about to start `node_count` processes.
    fn configure_scheduling(&self, node_count: usize);

    /// Runs before each start of a node's process.
    fn configure_process(&self, command: &mut Command, config: &RunConfig);

    fn create_display(&self, saved_step: u64, config: &RunConfig) -> Box<dyn ProgressObserver>;

    /// Sends `request` to the cluster in `directory` as a customer would, and discards the answer.
    fn send_prompt(&self, directory: PathBuf, request: PromptRequest) -> PendingAnswer;
}

/// Receives the progress of training.
pub trait ProgressObserver {
    fn set_total_steps(&mut self, total_steps: u64);

    fn set_batch_tokens(&mut self, batch_tokens: usize);

    fn show_step(&mut self, record: &StepRecord);

    /// Says why no step is being saved.
    fn show_wait(&mut self, reason: &str);

    /// Prints a line above the progress bar.
    fn show_message(&self, line: &str);

    /// Leaves the progress bar on the screen as it is. Later output is plain lines.
    fn finish_bar(&mut self);
}
