//! One module per subcommand. Each exports `Arguments` and `run_command`.

mod applications;
mod audit;
mod check_history;
mod completions;
mod devices;
mod doctor;
mod estimate;
mod export_stage;
mod exposure;
mod generate;
mod grammar_worker;
mod import;
mod init;
mod invite;
mod keygen;
mod limit;
mod local;
mod node;
mod pause;
mod prepare;
mod probe;
mod propose;
mod reference;
mod relay;
mod resume;
mod revoke_machine;
mod sign;
mod statement;
mod status;
mod submit;
mod top_up;
mod treasury;
mod usage;

use crate::runtime::block_on;

/// The subcommands, in the order that `--help` lists them.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a cluster of node processes on this machine, train and stop. Resumes a stored run.
    Local(local::Arguments),
    /// Run the same training in one process: synchronous, uncompressed and unrotated.
    Reference(reference::Arguments),
    /// Show what this machine can do in a run, and what the run needs, before joining it.
    Doctor(doctor::Arguments),
    /// Run one volunteer's node.
    Node(node::Arguments),
    /// Take one node out of its run and free its memory. `propose pause` pauses the whole run.
    Pause(pause::Arguments),
    /// End one node's pause.
    Resume(resume::Arguments),
    /// Show or change one node's limits.
    Limit(limit::Arguments),
    /// List this machine's GPUs, with their self-test results and speeds.
    Devices(devices::Arguments),
    /// Show the saved step, the epoch, the stages and the reasons for any wait.
    Status(status::Arguments),
    /// Pass fixed inputs through the live cluster, and print the log-probabilities of the newest saved version, or after a
    /// divergence those of the checkpoint that answers.
    Probe(probe::Arguments),
    /// Continue a prompt with the live cluster.
    Generate(generate::Arguments),
    /// Show a volunteer its credit and revenue, or a founder all accounts and volunteers.
    Usage(usage::Arguments),
    /// Show the deposits, charges, earnings and payouts of one accounting period.
    Statement(statement::Arguments),
    /// Write a node's own saved stage as safetensors.
    ExportStage(export_stage::Arguments),
    /// Turn a corpus into hashed token shards.
    Prepare(prepare::Arguments),
    /// Divide a Hugging Face model into stages, from which a run can start.
    Import(import::Arguments),
    /// Create a founder's or a volunteer's key.
    Keygen(keygen::Arguments),
    /// Predict each stage's memory, disk writes and upload, and the run's speed and duration.
    Estimate(estimate::Arguments),
    /// Write a run's genesis.
    Init(init::Arguments),
    /// Issue invitations, as a founder, a vetter or an operator.
    Invite(invite::Arguments),
    /// List, approve or reject the volunteers who have applied, as a founder or a vetter.
    Applications(applications::Arguments),
    /// Remove one of an operator's own machines for good.
    RevokeMachine(revoke_machine::Arguments),
    /// Create accounts and revoke API keys, as the treasurer.
    Treasury(treasury::Arguments),
    /// Deposit into an account with a billing key.
    TopUp(top_up::Arguments),
    /// Create a founders' proposal, such as to pause or extend the run.
    Propose(propose::Arguments),
    /// Add a founder's signature to invitations or proposals.
    Sign(sign::Arguments),
    /// Submit signed proposals through a running node.
    Submit(submit::Arguments),
    /// List which identity has held which stage, over which epochs.
    Exposure(exposure::Arguments),
    /// Measure the best copy of the model that a coalition of nodes can assemble, on local clusters.
    Audit(audit::Arguments),
    /// Check the nodes' event histories against the promises P1, P2, P3 and P5.
    CheckHistory(check_history::Arguments),
    /// Relay traffic for nodes that cannot reach each other directly.
    Relay(relay::Arguments),
    /// Print a shell completion script.
    Completions(completions::Arguments),
    #[command(name = shapeshift_data::GRAMMAR_WORKER_COMMAND, hide = true)]
    GrammarWorker,
}

/// Runs one subcommand to completion.
pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Local(arguments) => local::run_command(arguments),
        Command::Reference(arguments) => reference::run_command(arguments),
        Command::Node(arguments) => node::run_command(arguments),
        Command::Doctor(arguments) => block_on(doctor::run_command(arguments)),
        Command::Pause(arguments) => block_on(pause::run_command(arguments)),
        Command::Resume(arguments) => block_on(resume::run_command(arguments)),
        Command::Limit(arguments) => block_on(limit::run_command(arguments)),
        Command::Devices(arguments) => devices::run_command(arguments),
        Command::Status(arguments) => status::run_command(arguments),
        Command::Probe(arguments) => block_on(probe::run_command(arguments)),
        Command::Generate(arguments) => block_on(generate::run_command(arguments)),
        Command::Usage(arguments) => usage::run_command(arguments),
        Command::Statement(arguments) => statement::run_command(arguments),
        Command::ExportStage(arguments) => export_stage::run_command(arguments),
        Command::Prepare(arguments) => prepare::run_command(arguments),
        Command::Import(arguments) => import::run_command(arguments),
        Command::Keygen(arguments) => keygen::run_command(arguments),
        Command::Estimate(arguments) => estimate::run_command(arguments),
        Command::Init(arguments) => init::run_command(arguments),
        Command::Invite(arguments) => invite::run_command(arguments),
        Command::Treasury(arguments) => treasury::run_command(arguments),
        Command::Applications(arguments) => applications::run_command(arguments),
        Command::TopUp(arguments) => top_up::run_command(arguments),
        Command::RevokeMachine(arguments) => revoke_machine::run_command(arguments),
        Command::Propose(arguments) => propose::run_command(arguments),
        Command::Sign(arguments) => sign::run_command(arguments),
        Command::Submit(arguments) => submit::run_command(arguments),
        Command::Exposure(arguments) => exposure::run_command(arguments),
        Command::Audit(arguments) => audit::run_command(arguments),
        Command::CheckHistory(arguments) => check_history::run_command(arguments),
        Command::Relay(arguments) => relay::run_command(arguments),
        Command::Completions(arguments) => completions::run_command(arguments),
        Command::GrammarWorker => grammar_worker::run_command(),
    }
}
