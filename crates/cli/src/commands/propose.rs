//! `shapeshift propose`.

use std::time::Duration;

use shapeshift_protocol::admission::{FounderAction, InvitationToken};
use shapeshift_protocol::identity::PublicKey;

use crate::founder::{DEFAULT_VALIDITY, FounderOptions, submit_proposal};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    founder: FounderOptions,
    /// How long the proposal can be submitted.
    #[arg(long, value_name = "DURATION", global = true, default_value = DEFAULT_VALIDITY, value_parser = humantime::parse_duration)]
    expires_in: Duration,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Stop training at the saved step. Rotation and serving continue.
    Pause,
    /// Continue a paused run.
    Resume,
    /// Raise the run's total step count. The learning-rate schedule stretches with it.
    Extend {
        /// The new total.
        #[arg(long, value_name = "N")]
        steps: u64,
    },
    /// Make the saved step the last. Rotation and serving continue.
    EndTraining,
    /// Set the time between rotations.
    RotationInterval {
        #[arg(value_name = "DURATION", value_parser = humantime::parse_duration)]
        interval: Duration,
    },
    /// Invalidate an invitation that has not been used.
    Revoke {
        /// The invitation's token, or its ID as `sign --dry-run` prints it.
        #[arg(value_parser = parse_invitation_id)]
        invitation: PublicKey,
    },
    /// Remove an identity permanently. It receives nothing further.
    Remove {
        #[arg(value_name = "PUBLIC_KEY")]
        identity: PublicKey,
    },
    /// Start a new generation after stage 0 has lost its majority for good.
    Recover {
        /// A surviving replica of stage 0. Name every one that is running.
        #[arg(long = "voter", value_name = "PUBLIC_KEY", required = true)]
        voters: Vec<PublicKey>,
        /// The number of this recovery: 1 for the run's first.
        #[arg(long, value_name = "N", default_value_t = 1)]
        generation: u64,
    },
}

fn parse_invitation_id(text: &str) -> anyhow::Result<PublicKey> {
    text.parse().or_else(|_| Ok(text.parse::<InvitationToken>()?.get_terms().key))
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let (genesis, founders) = arguments.founder.load()?;
    let action = match arguments.action {
        Action::Pause => FounderAction::Pause,
        Action::Resume => FounderAction::Resume,
        Action::Extend { steps } => FounderAction::Extend { total_steps: steps },
        Action::EndTraining => FounderAction::EndTraining,
        Action::RotationInterval { interval } => FounderAction::SetRotationInterval(interval),
        Action::Revoke { invitation } => FounderAction::RevokeInvitation(invitation),
        Action::Remove { identity } => FounderAction::RemoveIdentity(identity),
        Action::Recover { voters, generation } => FounderAction::Recover { generation, voters },
    };
    let proposal = founders.create_proposal(&genesis, action, arguments.expires_in)?;
    match (proposal.verify_signatures(&genesis), &arguments.founder.data_dir) {
        (Ok(()), Some(directory)) => return submit_proposal(directory, &proposal),
        (Ok(()), None) => eprintln!("The proposal is fully signed. Pass it to `shapeshift submit`."),
        (Err(error), _) => eprintln!("The proposal has {error}. Pass it to another founder for `shapeshift sign`."),
    }
    println!("{proposal}");
    Ok(())
}
