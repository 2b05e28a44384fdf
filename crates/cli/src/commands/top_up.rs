//! `shapeshift top-up`.

use std::path::PathBuf;

use anyhow::ensure;
use shapeshift_protocol::ledger::admission::Proposal;

use super::propose::parse_proposal_id;
use crate::founder::{Execution, describe_replay, fetch_ledger, read_key, submit_proposal};

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of any running node, or of a local cluster.
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The key that `propose billing-key` has named.
    #[arg(long, value_name = "FILE")]
    billing_key: PathBuf,
    /// The account's ID, as a founder's `usage --json` lists it.
    #[arg(long, value_name = "ID")]
    account: String,
    /// The amount to add to the balance.
    #[arg(long, value_name = "AMOUNT")]
    deposit: u64,
    /// The payment's reference. Of all top-ups with one ID, at most one takes effect.
    #[arg(long, value_name = "TEXT", value_parser = parse_proposal_id)]
    id: [u8; 16],
}

pub fn run_command(Arguments { data_dir, billing_key, account, deposit, id }: Arguments) -> anyhow::Result<()> {
    let (key, ledger) = (read_key(&billing_key)?, fetch_ledger(&data_dir)?);
    let proposal = Proposal::create_top_up(&ledger.genesis, &key, account, deposit, id);
    ensure!(submit_proposal(&data_dir, &proposal)? != Execution::Replayed, describe_replay(&proposal));
    Ok(())
}
