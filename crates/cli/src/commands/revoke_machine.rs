//! `shapeshift revoke-machine`.

use std::path::PathBuf;

use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::ledger::admission::Proposal;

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
    #[arg(value_parser = parse_invitation_id)]
    machine: PublicKey,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let (operator, ledger) = (read_key(&arguments.operator_key)?, fetch_ledger(&arguments.data_dir)?);
    let machine = arguments.machine;
    let proposal = Proposal::create_machine_revocation(&ledger.genesis, &operator, machine);
    if submit_proposal(&arguments.data_dir, &proposal)? == Execution::Replayed {
        eprintln!("Machine {machine} was already revoked.");
    } else if ledger.find_member_id(&machine).or(ledger.admission.find_invitee(machine)).is_none() {
        eprintln!("No member had the key or the invitation {machine}, so no running machine was removed.");
    }
    Ok(())
}
