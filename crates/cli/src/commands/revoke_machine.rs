//! `shapeshift revoke-machine`.

use std::path::PathBuf;

use anyhow::ensure;
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::ledger::admission::{InvitationToken, Proposal};

use crate::founder::{Execution, fetch_ledger, parse_invitation_id, read_key, submit_proposal};

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of another running node, or of a local cluster.
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The key of the machine's operator.
    #[arg(long, value_name = "FILE")]
    operator_key: PathBuf,
    /// The machine's public key as `exposure` prints it, or its invitation, used or not.
    #[arg(value_parser = parse_machine)]
    machine: (PublicKey, Option<Box<InvitationToken>>),
}

/// Returns the identity or the invitation ID, and the invitation if `text` is one.
fn parse_machine(text: &str) -> anyhow::Result<(PublicKey, Option<Box<InvitationToken>>)> {
    Ok((parse_invitation_id(text)?, text.parse().ok().map(Box::new)))
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let (operator, ledger) = (read_key(&arguments.operator_key)?, fetch_ledger(&arguments.data_dir)?);
    let ((machine, invitation), operator_key) = (arguments.machine, operator.get_public_key());
    ensure!(
        invitation.as_ref().is_none_or(|invitation| invitation.get_terms().get_operator(machine) == operator_key),
        "cannot revoke invitation {machine}: it is not an invitation of operator {operator_key}"
    );
    let proposal = match invitation.and_then(|invitation| invitation.get_vetting()) {
        Some(vetting) if !ledger.has_vetted_machine(operator_key) => {
            Proposal::create_first_machine_revocation(&ledger.genesis, &operator, vetting, machine)
        }
        _ => Proposal::create_machine_revocation(&ledger.genesis, &operator, machine),
    };
    if submit_proposal(&arguments.data_dir, &proposal)? == Execution::Replayed {
        eprintln!("Machine {machine} was already revoked.");
    } else if ledger.find_member_id(&machine).or(ledger.admission.find_invitee(machine)).is_none() {
        eprintln!(
            "No member had the key or the invitation {machine}, so no running machine was removed. The revocation \
             applies only to machines of operator {operator_key}."
        );
    }
    Ok(())
}
