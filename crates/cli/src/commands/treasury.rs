//! `shapeshift treasury`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use shapeshift_protocol::ledger::admission::Proposal;
use shapeshift_protocol::metering::{KeyHash, Treasurer, TreasuryCommand, format_key_id, validate_name};
use shapeshift_protocol::{Ledger, SecretKey};

use crate::founder::{
    compute_expiry_time, fetch_synchronized_ledger, generate_random_bytes, get_unix_time, read_key,
    refuse_misspelled_name, submit_proposal,
};
use crate::inference::ensure_api_key;
use crate::progress::{print_error_line, print_line};

/// A command whose outcome is unknown must not take effect much later, such as after the revocation of its API key.
const VALIDITY: Duration = Duration::from_secs(600);

/// Repeating a command is safe. `usage` and `statement` take the same --key.
#[derive(clap::Args)]
pub struct Arguments {
    /// The directory of any running node, or of a local cluster.
    #[arg(long, value_name = "DIR", global = true)]
    data_dir: Option<PathBuf>,
    /// The key that `propose treasurer` has named.
    #[arg(long, value_name = "FILE", global = true)]
    key: Option<PathBuf>,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print an account's ID and its API keys' IDs as JSON. Statements then show its name.
    Account {
        /// The account's name.
        name: String,
        /// First add the API key in FILE, and create the account if the name is new. If FILE does not exist, a new key
        /// is written to it.
        #[arg(long, value_name = "FILE")]
        api_key_file: Option<PathBuf>,
        /// Create the account even if its name looks like a misspelling of another account's, and fail if the name exists.
        #[arg(long, requires = "api_key_file")]
        create: bool,
    },
    /// Revoke one API key of any account.
    RevokeKey {
        /// The key's ID, as `treasury account` prints it.
        #[arg(required_unless_present = "api_key_file")]
        key_id: Option<String>,
        /// A file with the key itself.
        #[arg(long, value_name = "FILE", conflicts_with = "key_id")]
        api_key_file: Option<PathBuf>,
    },
}

struct Session<'a> {
    directory: &'a Path,
    key: &'a SecretKey,
    ledger: &'a Ledger,
    treasurer: Treasurer<'a>,
}

impl Session<'_> {
    fn create_proposal(&self, command: TreasuryCommand) -> anyhow::Result<Proposal> {
        let (nonce, expires_at) = (generate_random_bytes()?, compute_expiry_time(VALIDITY));
        let proposal = Proposal::create_treasury_command(&self.ledger.genesis, self.key, command, nonce, expires_at);
        let result = self.ledger.check_proposal(&proposal, get_unix_time());
        result.with_context(|| format!("cannot {}", proposal.terms.action)).map(|()| proposal)
    }

    fn submit_command(&self, command: TreasuryCommand) -> anyhow::Result<()> {
        submit_proposal(self.directory, &self.create_proposal(command)?).map(drop)
    }

    fn add_key(&self, name: &str, path: &Path, is_creation: bool) -> anyhow::Result<()> {
        let account_id = self.treasurer.find_account_id(name)?;
        if account_id.is_none() && !is_creation {
            refuse_misspelled_name(name, self.treasurer.decrypt_labels().into_values().collect())?;
        }
        let is_new_file = !path.exists();
        let key_hash = ensure_api_key(path)?;
        if account_id.is_some() && self.ledger.metering.get_member(&key_hash).ok() == account_id.as_deref() {
            print_error_line("The account already has this API key.");
            return Ok(());
        }
        // Only before the submission, because a submitted proposal may take effect although the command fails.
        let remove_new_file = |_: &anyhow::Error| _ = is_new_file.then(|| std::fs::remove_file(path));
        if let Some(account_id) = account_id.as_ref().filter(|_| is_creation) {
            let result = self.ledger.metering.check_repeated_creation(account_id, key_hash);
            result.map_err(anyhow::Error::from).inspect_err(remove_new_file)?;
        }
        let command = match account_id {
            Some(_) => self.treasurer.create_key_command(name, key_hash)?,
            None => self.treasurer.create_account_command(name, key_hash)?,
        };
        let proposal = self.create_proposal(command);
        submit_proposal(self.directory, &proposal.inspect_err(remove_new_file)?).map(drop)
    }

    fn print_account(&self, name: &str) -> anyhow::Result<()> {
        let account_id = self.treasurer.find_account_id(name)?;
        let account_id =
            account_id.with_context(|| format!("no account is named {name:?}; --api-key-file creates it"))?;
        self.treasurer.create_label_command(name, &account_id).map(|it| self.submit_command(it)).transpose()?;
        let keys = self.ledger.metering.get_keys();
        let key_ids = Vec::from_iter(keys.iter().filter(|(_, id)| **id == account_id).map(|(it, _)| format_key_id(it)));
        print_line(&format!("{:#}", serde_json::json!({ "name": name, "account_id": account_id, "key_ids": key_ids })));
        Ok(())
    }

    fn find_key(&self, key_id: &str) -> anyhow::Result<KeyHash> {
        let keys = self.ledger.metering.get_keys();
        let matches = Vec::from_iter(keys.keys().filter(|hash| format_key_id(hash).eq_ignore_ascii_case(key_id)));
        // The argument may be a pasted API key, which the message must not repeat.
        ensure!(matches.len() == 1, "{} valid API keys have that ID, which is 16 hexadecimal digits", matches.len());
        Ok(*matches[0])
    }
}

pub fn run_command(Arguments { data_dir, key, action }: Arguments) -> anyhow::Result<()> {
    let directory = &data_dir.context("pass --data-dir DIR")?;
    let key = &read_key(&key.context("pass the treasurer's key with --key FILE")?)?;
    let run_session = |operation: &dyn Fn(Session) -> anyhow::Result<()>| {
        let ledger = &fetch_synchronized_ledger(directory)?;
        operation(Session {
            directory,
            key,
            ledger,
            treasurer: Treasurer::open(&ledger.genesis, &ledger.metering, key)?,
        })
    };
    match action {
        Action::Account { name, api_key_file, create } => {
            validate_name(&name)?;
            api_key_file.iter().try_for_each(|path| run_session(&|session| session.add_key(&name, path, create)))?;
            run_session(&|session| session.print_account(&name))
        }
        Action::RevokeKey { key_id, api_key_file } => run_session(&|session| {
            let key_hash = match &api_key_file {
                Some(path) => {
                    ensure!(path.exists(), "--api-key-file {} does not exist", path.display());
                    ensure_api_key(path)?
                }
                None => session.find_key(key_id.as_deref().unwrap_or_default())?,
            };
            session.submit_command(TreasuryCommand::RevokeKey(key_hash))
        }),
    }
}
