//! `shapeshift sign`.

use std::io::Write;

use anyhow::Context;
use shapeshift_protocol::ledger::admission::{InvitationToken, Proposal, QuorumError, TextError};
use shapeshift_protocol::metering::format_unix_time;

use crate::founder::{FounderOptions, get_unix_time, read_lines};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    founder: FounderOptions,
    /// Only describe the tokens, without signing them.
    #[arg(long)]
    dry_run: bool,
    /// Invitations or proposals. Default: one a line from standard input.
    #[arg(value_name = "TOKEN")]
    tokens: Vec<String>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let (genesis, founders) = arguments.founder.load()?;
    for (index, line) in read_lines(arguments.tokens, "invitations or proposals")?.into_iter().enumerate() {
        let sign_token = || match line.parse::<Proposal>() {
            Err(TextError::UnknownPrefix { .. }) => {
                let mut token: InvitationToken = line.parse()?;
                if !arguments.dry_run {
                    founders.sign_invitation(&genesis, &mut token)?;
                }
                let terms = token.get_terms();
                let kind = match terms.is_vetted {
                    true if terms.get_operator(terms.key) != terms.key => "machine invitation",
                    true => "vetted invitation for identity",
                    false => "open invitation",
                };
                print_description(
                    &format!("{kind} {}", terms.key),
                    terms.expires_at,
                    token.verify_signatures(&genesis),
                );
                anyhow::Ok(token.to_string())
            }
            proposal => {
                let mut proposal = proposal?;
                if !arguments.dry_run {
                    founders.sign_proposal(&genesis, &mut proposal)?;
                }
                let subject = format!("proposal to {}", founders.describe_action(&genesis, &proposal.terms.action)?);
                print_description(&subject, proposal.terms.expires_at, proposal.verify_signatures(&genesis));
                Ok(proposal.to_string())
            }
        };
        let token = sign_token().with_context(|| format!("cannot sign token {}", index + 1))?;
        if !arguments.dry_run {
            writeln!(std::io::stdout(), "{token}")?;
        }
    }
    Ok(())
}

fn print_description(subject: &str, expires_at: u64, quorum: Result<(), QuorumError>) {
    let (verb, expiry) =
        (if get_unix_time() > expires_at { "expired" } else { "expires" }, format_unix_time(expires_at));
    let state = quorum.map_or_else(|error| error.to_string(), |()| "fully signed".to_owned());
    eprintln!("{subject}, {verb} {expiry}: {state}");
}
