//! `shapeshift propose`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use shapeshift_data::Tokenizer;
use shapeshift_protocol::genesis::Genesis;
use shapeshift_protocol::identity::{PublicKey, compute_digest};
use shapeshift_protocol::inference::MAX_TOP_COUNT;
use shapeshift_protocol::ledger::admission::{Appointment, FounderAction};
use shapeshift_protocol::ledger::amendments::{
    AmendmentRefusal, LearningRateChange, ScheduledChange, list_changeable_settings,
};
use shapeshift_protocol::metering::{AccountUpdate, MeteringCommand, Prices, RevenueSplit, validate_name};
use shapeshift_protocol::version::Position;

use crate::corpus::read_chat_template;
use crate::founder::{
    CHAT_TEMPLATE_SETTING, DEFAULT_VALIDITY, Execution, FounderOptions, Founders, RecoveryOptions, WeightedDataset,
    check_retry_age, create_revival_restart, create_upgrade_action, fetch_or_read_ledger, get_unix_time,
    install_mixture, parse_invitation_id, print_ledgers, refuse_misspelled_name, submit_action, submit_rollback,
};
use crate::import::check_unrecorded_context_limit;
use crate::inference::ensure_api_key;

/// Keeps a proposal well below the size limit of a ledger entry.
const MAX_PAYOUT_COUNT: usize = 1000;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    founder: FounderOptions,
    /// How long the proposal can be submitted.
    #[arg(long, value_name = "DURATION", global = true, default_value = DEFAULT_VALIDITY, value_parser = humantime::parse_duration)]
    expires_in: Duration,
    /// An idempotency key, such as a bank transfer's reference. Of all proposals with one ID, at most one takes effect.
    /// [default: random]
    #[arg(long, value_name = "TEXT", global = true, value_parser = parse_proposal_id)]
    id: Option<[u8; 16]>,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Start a run that has fewer volunteers than its formation sizes. Later ones join it as usual.
    Start {
        /// The vetted replicas that each stage needs for the start. Stage 0 needs at least 3.
        #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u16).range(2..))]
        replicas: u16,
    },
    /// Stop training at the saved step. Rotation and serving continue.
    Pause,
    /// Continue a paused or diverged run, and cancel a pending rollback.
    Resume,
    /// Raise the run's total step count. The learning-rate schedule stretches with it.
    Extend {
        /// The new total.
        #[arg(long, value_name = "N")]
        steps: u64,
    },
    /// Make the saved step the last. Rotation and serving continue.
    EndTraining,
    /// Keep the saved version as a checkpoint until it is released.
    Checkpoint,
    /// Let a pinned checkpoint expire.
    ReleaseCheckpoint {
        /// The checkpoint's step.
        #[arg(long, value_name = "N")]
        step: u64,
        /// The checkpoint's epoch, if rollbacks have left several of this step. [default: the present timeline's]
        #[arg(long, value_name = "N")]
        epoch: Option<u64>,
    },
    /// Pin a checkpoint and serve it to the requests whose "model" is NAME. A name that exists moves to it.
    Publish {
        /// Up to 64 ASCII letters, digits and characters of "._-/:".
        name: String,
        /// The saved step, or a checkpoint's step as `status` lists it.
        #[arg(long, value_name = "N")]
        step: u64,
        /// The checkpoint's epoch, if rollbacks have left several of this step. [default: the present timeline's]
        #[arg(long, value_name = "N")]
        epoch: Option<u64>,
        /// The limit on prompt plus answer, in tokens. [default: the checkpoint's model.sequence_length]
        #[arg(long, value_name = "N")]
        context_length: Option<usize>,
    },
    /// Stop serving a published model. Its checkpoint stays pinned.
    Unpublish {
        /// The name that `publish` has given.
        name: String,
    },
    /// Make a checkpoint the saved version. A paused or diverged run stays paused.
    Rollback {
        /// The checkpoint's step, as `status` lists it.
        #[arg(long, value_name = "N")]
        step: u64,
        /// The checkpoint's epoch, if rollbacks have left several of this step. [default: the present timeline's]
        #[arg(long, value_name = "N")]
        epoch: Option<u64>,
        /// Skip the data of this many steps after the checkpoint.
        #[arg(long, value_name = "N", default_value_t = 0)]
        skip_steps: u64,
    },
    /// Multiply the scheduled learning rates by a factor, which replaces any earlier one.
    LearningRate {
        /// From 0 to 10.
        #[arg(long, value_name = "FACTOR")]
        factor: f32,
        /// The first step with this factor. [default: every step from now on, also after a rollback]
        #[arg(long, value_name = "N")]
        from_step: Option<u64>,
        /// Raise the factor from 0 over this many steps.
        #[arg(long, value_name = "N", default_value_t = 0)]
        warmup_steps: u64,
    },
    /// Change the optimizer, the batch, the sequence length, the codecs or a limit.
    #[command(after_help = format!("Settings:\n  {}", list_changeable_settings().join("\n  ")))]
    Configure {
        /// A setting and its value, such as containment.max_activation_rms=1e7.
        #[arg(value_name = "NAME=VALUE", required_unless_present = "chat_template", value_parser = parse_setting)]
        settings: Vec<(String, String)>,
        /// Set serving.chat_template to this file's Jinja template.
        #[arg(long, value_name = "FILE", value_parser = read_chat_template)]
        chat_template: Option<String>,
        /// The first step with these settings. [default: every step from now on, also after a rollback]
        #[arg(long, value_name = "N")]
        from_step: Option<u64>,
        /// A directory with the imported model's config.json, which bounds model.sequence_length if the genesis is from
        /// release 0.3.0 or earlier. [default: the import of --data-dir]
        #[arg(long, value_name = "DIR")]
        import: Option<PathBuf>,
    },
    /// Give one founder's vote to a new key. If the run has accounts, continue with `reseal-names`.
    ReplaceFounder {
        #[arg(value_name = "OLD_PUBLIC_KEY")]
        old_key: PublicKey,
        #[arg(value_name = "NEW_PUBLIC_KEY")]
        new_key: PublicKey,
    },
    /// Encrypt the accounts' names for the present founders. Needs --data-dir.
    ResealNames,
    /// Train the following steps on another dataset, or on a mixture. All need the tokenizer of the first.
    /// Conversations that were prepared with another chat template also make that the API's.
    Dataset {
        /// An output of `prepare`, and its relative share of the tokens.
        #[arg(value_name = "DIR[=WEIGHT]", required = true)]
        datasets: Vec<WeightedDataset>,
        /// The first step with these datasets. [default: every step from now on, also after a rollback]
        #[arg(long, value_name = "N")]
        from_step: Option<u64>,
        /// Read only the manifests, because the files are already in the subdirectory DIGEST of the nodes' --dataset-url.
        #[arg(long)]
        uploaded: bool,
        /// The run's first dataset, into which the new ones are linked or copied. [default: `dataset` in --data-dir]
        #[arg(long, value_name = "DIR")]
        first_dataset: Option<PathBuf>,
    },
    /// Let a key deposit into existing accounts with `top-up`.
    BillingKey {
        #[arg(value_name = "PUBLIC_KEY")]
        billing_key: PublicKey,
        /// What the key may deposit in total from now on. 0 revokes it.
        #[arg(long, value_name = "AMOUNT")]
        allowance: u64,
    },
    /// Let one key create accounts, revoke API keys and read statements with `treasury`. It replaces the present one.
    Treasurer {
        #[arg(value_name = "PUBLIC_KEY", required_unless_present = "remove")]
        treasurer: Option<PublicKey>,
        /// The API keys that it may add from now on.
        #[arg(long, value_name = "N", default_value_t = 1000)]
        quota: u64,
        /// Remove the treasurer.
        #[arg(long, conflicts_with_all = ["treasurer", "quota"])]
        remove: bool,
    },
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
    /// Remove an identity permanently. It receives nothing further. An operator's key removes all its machines.
    Remove {
        #[arg(value_name = "PUBLIC_KEY")]
        identity: PublicKey,
    },
    /// Let a key vet operators for a fixed set of stages, or change its quota.
    Vetter {
        #[arg(value_name = "PUBLIC_KEY")]
        vetter: PublicKey,
        /// The most operators that it can ever admit. 0 ends its appointment.
        #[arg(long, value_name = "N")]
        quota: usize,
        /// The stages that its operators can draw. [default: an eighth of all, without the first and the last]
        #[arg(long, value_name = "INDEX,...", value_delimiter = ',')]
        stages: Vec<usize>,
    },
    /// Create or change a customer's account for metered inference.
    Account(AccountOptions),
    /// Let an account request top log-probabilities. Evaluation needs them, but they make distillation cheaper.
    TopLogprobs {
        /// The account's name.
        #[arg(value_name = "ACCOUNT")]
        member: String,
        /// The most alternatives a token. 0 ends the grant.
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(..=i64::from(MAX_TOP_COUNT)))]
        limit: u8,
    },
    /// Record amounts that the collective has paid to volunteers. It moves no money.
    Payout {
        /// A volunteer and an amount of at most its unpaid revenue.
        #[arg(value_name = "PUBLIC_KEY=AMOUNT", required = true, value_parser = parse_payout)]
        payouts: Vec<(PublicKey, u64)>,
    },
    /// Subtract a mistaken or refunded deposit from an account's balance.
    ReverseDeposit {
        /// The account's name.
        #[arg(value_name = "ACCOUNT")]
        member: String,
        /// At most the part of the balance that no request has reserved.
        #[arg(value_parser = clap::value_parser!(u64).range(1..))]
        amount: u64,
    },
    /// Undo payouts that were recorded by mistake, so that the amounts are unpaid again.
    ReversePayout {
        /// A volunteer and an amount of at most its recorded payouts.
        #[arg(value_name = "PUBLIC_KEY=AMOUNT", required = true, value_parser = parse_payout)]
        payouts: Vec<(PublicKey, u64)>,
    },
    /// End the open accounting period, which fixes its `statement`, and open the next.
    ClosePeriod,
    /// Set the prices per token, in the collective's smallest currency unit.
    Prices {
        /// The price of a prompt token.
        #[arg(long, value_name = "AMOUNT")]
        prompt: u64,
        /// The price of a generated token.
        #[arg(long, value_name = "AMOUNT")]
        completion: u64,
    },
    /// Set the percentages in which later charges are divided. They must add up to 100.
    RevenueSplit {
        /// For all past work, in proportion to its operations.
        #[arg(long, value_name = "PERCENT")]
        training: u8,
        /// For the replicas that compute the answer.
        #[arg(long, value_name = "PERCENT")]
        serving: u8,
        /// For the available replicas of all stages.
        #[arg(long, value_name = "PERCENT")]
        holding: u8,
    },
    /// Restart the ledger after its validators have lost their quorum for good, or choose one history of a fork.
    Recover(RecoveryOptions),
    /// Continue a run that was stopped under release 0.4.0 or earlier, once its nodes run this one. Needs --data-dir.
    Upgrade,
}

#[derive(clap::Args)]
struct AccountOptions {
    /// The account's name, which only founders can read. A new name needs --api-key-file, without --revoke-keys.
    #[arg(value_name = "ACCOUNT")]
    member: String,
    /// Add the API key in FILE. If FILE does not exist, a new key is written to it. The proposal holds only its hash.
    #[arg(long, value_name = "FILE")]
    api_key_file: Option<PathBuf>,
    /// Create the account even if its name looks like a misspelling of another account's, and fail if the name exists.
    /// Without --data-dir, every account but the first needs it.
    #[arg(long, requires = "api_key_file", conflicts_with = "revoke_keys")]
    create: bool,
    /// Revoke the account's existing API keys.
    #[arg(long)]
    revoke_keys: bool,
    /// Add this amount to the balance.
    #[arg(long, value_name = "AMOUNT", default_value_t = 0)]
    deposit: u64,
    /// Limit the account's total of prompt and generated tokens, past use included.
    #[arg(long, value_name = "TOKENS")]
    quota: Option<u64>,
    /// Remove that limit.
    #[arg(long, conflicts_with = "quota")]
    no_quota: bool,
}

impl AccountOptions {
    fn create_action(
        self,
        genesis: &Genesis,
        founders: &Founders,
        directory: Option<&Path>,
    ) -> anyhow::Result<FounderAction> {
        let Self { member, api_key_file, create, revoke_keys, deposit, quota, no_quota } = self;
        validate_name(&member)?;
        let ledger = directory.map(fetch_or_read_ledger).transpose()?;
        let token_quota = (no_quota || quota.is_some()).then_some(quota);
        let new_key = api_key_file.as_deref().map(ensure_api_key).transpose()?;
        let update = AccountUpdate { member, revoke_keys, new_key, deposit, token_quota };
        if let Some((ledger, key_hash)) = ledger.as_ref().zip(new_key).filter(|_| update.may_create_account()) {
            let names = founders.decrypt_names(ledger)?;
            if !create {
                refuse_misspelled_name(&update.member, names.into_values().collect())?;
            } else if let Some((account_id, _)) = names.iter().find(|(_, name)| **name == update.member) {
                ledger.metering.check_repeated_creation(account_id, key_hash)?;
            }
        }
        if create && ledger.is_none() {
            let update = update.replace_member(founders.seal_account_name(genesis, None, &update)?);
            return Ok(FounderAction::Metering(MeteringCommand::CreateSealedAccount(Box::new(update))));
        }
        founders.create_account_action(genesis, ledger.as_ref(), &update)
    }
}

/// Accepts the 32 hexadecimal digits that messages print, and hashes any other text.
pub(super) fn parse_proposal_id(text: &str) -> anyhow::Result<[u8; 16]> {
    ensure!(!text.trim().is_empty(), "expected a non-empty ID");
    let digest = compute_digest("shapeshift proposal id v1", text);
    Ok(hex::FromHex::from_hex(text).unwrap_or(std::array::from_fn(|index| digest[index])))
}

fn parse_setting(text: &str) -> anyhow::Result<(String, String)> {
    let (name, value) = text.split_once('=').context("expected NAME=VALUE")?;
    ensure!(list_changeable_settings().contains(&name), AmendmentRefusal::FixedSetting(name.to_owned()));
    Ok((name.to_owned(), value.to_owned()))
}

fn collect_settings(settings: Vec<(String, String)>) -> anyhow::Result<BTreeMap<String, String>> {
    let mut values = BTreeMap::new();
    for (name, value) in settings {
        ensure!(values.insert(name.clone(), value).is_none(), "setting {name} is named more than once");
    }
    Ok(values)
}

fn parse_payout(text: &str) -> anyhow::Result<(PublicKey, u64)> {
    let (identity, amount) = text.split_once('=').context("expected PUBLIC_KEY=AMOUNT")?;
    let amount = amount.parse().ok().filter(|amount| *amount > 0).context("expected a positive integer as AMOUNT")?;
    Ok((identity.parse()?, amount))
}

fn collect_payouts(payouts: Vec<(PublicKey, u64)>) -> anyhow::Result<BTreeMap<PublicKey, u64>> {
    ensure!(
        payouts.len() <= MAX_PAYOUT_COUNT,
        "{} payouts exceed a proposal's limit of {MAX_PAYOUT_COUNT}",
        payouts.len()
    );
    let mut amounts = BTreeMap::new();
    for (identity, amount) in payouts {
        ensure!(amounts.insert(identity, amount).is_none(), "identity {identity} is named more than once");
    }
    Ok(amounts)
}

/// Without `stages`, the ledger in `directory` gives the vetter's present stages or the default for a new vetter.
fn create_appointment(
    vetter: PublicKey,
    quota: usize,
    stages: Vec<usize>,
    directory: Option<&Path>,
) -> anyhow::Result<Appointment> {
    let stage_indices = if stages.is_empty() {
        let directory = directory.context("pass --stages, or --data-dir to choose stages that few vetters have")?;
        fetch_or_read_ledger(directory)?.choose_vetter_stages(vetter)
    } else {
        stages.into_iter().collect()
    };
    ensure!(!stage_indices.is_empty(), "the run has no stage between its first and its last; pass --stages");
    Ok(Appointment { vetter, quota, stage_indices })
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    if matches!(&arguments.action, Action::Recover(options) if options.dry_run) {
        return print_ledgers(arguments.founder.data_dir.as_deref().context("--dry-run needs --data-dir DIR")?);
    }
    let (genesis, founders) = arguments.founder.load()?;
    let new_key_path = match &arguments.action {
        Action::Account(options) => options.api_key_file.clone().filter(|path| !path.exists()),
        _ => None,
    };
    // Only before submission: a submitted proposal may take effect although the command fails.
    let remove_new_key = |_: &anyhow::Error| new_key_path.iter().for_each(|path| drop(std::fs::remove_file(path)));
    let propose_action = |action: FounderAction, id: Option<[u8; 16]>| {
        let proposal =
            founders.create_proposal(&genesis, action.clone(), id, arguments.expires_in).inspect_err(remove_new_key)?;
        match (proposal.verify_signatures(&genesis), &arguments.founder.data_dir) {
            (Ok(()), Some(directory)) => {
                let submit = if action.is_rollback() { submit_rollback } else { submit_action };
                let execution = submit(directory, (&genesis, &founders), &action, id, arguments.expires_in)?;
                if let (Execution::Confirmed { submitted_at }, None) = (execution, id) {
                    eprintln!("{}", check_retry_age(&founders.describe_action(&genesis, &action)?, submitted_at)?);
                }
                return Ok(());
            }
            (Ok(()), None) => eprintln!("The proposal is fully signed. Pass it to `shapeshift submit`."),
            (Err(error), _) => eprintln!("The proposal has {error}. Pass it to another founder for `shapeshift sign`."),
        }
        let directory = arguments.founder.data_dir.as_deref().filter(|_| action.is_rollback());
        let restart = directory.map(create_revival_restart).transpose()?.flatten();
        println!("{proposal}");
        if let Some(restart) = restart {
            println!("{}", founders.create_proposal(&genesis, restart, None, arguments.expires_in)?);
        }
        Ok(())
    };
    let action = match arguments.action {
        Action::Start { replicas } => FounderAction::Start { replica_count: replicas.into() },
        Action::Treasurer { treasurer: Some(key), quota, .. } => {
            founders.create_treasurer_action(&genesis, key, quota)?
        }
        Action::Treasurer { treasurer: None, .. } => FounderAction::AppointTreasurer(None),
        Action::Pause => FounderAction::Pause,
        Action::Resume => FounderAction::Resume,
        Action::Extend { steps } => FounderAction::Extend { total_steps: steps },
        Action::EndTraining => FounderAction::EndTraining,
        Action::LearningRate { factor, from_step, warmup_steps } => {
            FounderAction::SetLearningRate(LearningRateChange {
                factor,
                first_step: from_step,
                warmup_step_count: warmup_steps,
            })
        }
        Action::Configure { mut settings, chat_template, from_step: first_step, import } => {
            settings.extend(chat_template.map(|template| (CHAT_TEMPLATE_SETTING.to_owned(), template)));
            let settings = collect_settings(settings)?;
            if let Some(template) = settings.get(CHAT_TEMPLATE_SETTING) {
                Tokenizer::for_bytes().with_chat_template(template).check_chat_template()?;
            }
            if let Some(length) = settings.get("model.sequence_length").and_then(|text| text.parse().ok()) {
                let data_dir = arguments.founder.data_dir.as_deref();
                check_unrecorded_context_limit(genesis.get_original_config(), length, import.as_deref(), data_dir)?;
            }
            match first_step {
                None => FounderAction::Configure(settings),
                Some(_) => FounderAction::ScheduleChange(ScheduledChange { first_step, settings, mixture: None }),
            }
        }
        Action::ReplaceFounder { old_key, new_key } => FounderAction::ReplaceFounderAndNameKeys { old_key, new_key },
        Action::ResealNames => {
            let ledger = fetch_or_read_ledger(arguments.founder.data_dir.as_deref().context("pass --data-dir DIR")?)?;
            let actions = founders.create_resealing_actions(&ledger)?;
            let count = actions.len();
            ensure!(count <= 1 || arguments.id.is_none(), "--id names one proposal, but the names need {count}");
            return actions.into_iter().try_for_each(|action| propose_action(action, arguments.id));
        }
        Action::Dataset { datasets, from_step: first_step, uploaded, first_dataset } => {
            let first_directory = first_dataset.or_else(|| Some(arguments.founder.data_dir.as_ref()?.join("dataset")));
            let first_directory = first_directory.context("pass --first-dataset DIR")?;
            let change = install_mixture(&genesis, &datasets, &first_directory, uploaded)?;
            FounderAction::ScheduleChange(ScheduledChange { first_step, ..change })
        }
        Action::BillingKey { billing_key, allowance } => FounderAction::SetBillingKey { billing_key, allowance },
        Action::Publish { name, step, epoch, context_length } => {
            FounderAction::PublishModel { name, step, epoch, context_length }
        }
        Action::Unpublish { name } => FounderAction::UnpublishModel(name),
        Action::Checkpoint => FounderAction::PinCheckpoint,
        Action::ReleaseCheckpoint { step, epoch: None } => FounderAction::ReleaseCheckpoint { step },
        Action::ReleaseCheckpoint { step, epoch: Some(epoch) } => {
            FounderAction::ReleaseCheckpointAt(Position { step, epoch })
        }
        Action::Rollback { step, epoch: Some(epoch), skip_steps } => {
            FounderAction::RollBackTo { position: Position { step, epoch }, skipped_step_count: skip_steps }
        }
        Action::Rollback { step, epoch: None, skip_steps } => {
            FounderAction::RollBack { step, skipped_step_count: skip_steps }
        }
        Action::RotationInterval { interval } => FounderAction::SetRotationInterval(interval),
        Action::Revoke { invitation } => FounderAction::RevokeInvitation(invitation),
        Action::Remove { identity } => FounderAction::RemoveIdentity(identity),
        Action::Vetter { vetter, quota, stages } => FounderAction::AppointVetter(create_appointment(
            vetter,
            quota,
            stages,
            arguments.founder.data_dir.as_deref(),
        )?),
        Action::Account(options) => options
            .create_action(&genesis, &founders, arguments.founder.data_dir.as_deref())
            .inspect_err(remove_new_key)?,
        Action::TopLogprobs { member, limit } => {
            let ledger = arguments.founder.data_dir.as_deref().map(fetch_or_read_ledger).transpose()?;
            founders.create_top_count_action(&genesis, ledger.as_ref(), member, limit)?
        }
        Action::Payout { payouts } => {
            FounderAction::Metering(MeteringCommand::RecordPayouts(collect_payouts(payouts)?))
        }
        Action::ReversePayout { payouts } => {
            FounderAction::Metering(MeteringCommand::ReversePayouts(collect_payouts(payouts)?))
        }
        Action::ReverseDeposit { member, amount } => {
            let ledger = arguments.founder.data_dir.as_deref().map(fetch_or_read_ledger).transpose()?;
            let update = AccountUpdate { member, ..AccountUpdate::default() };
            let member = Box::new(founders.seal_account_name(&genesis, ledger.as_ref(), &update)?);
            FounderAction::Metering(MeteringCommand::ReverseDeposit { member, amount })
        }
        Action::ClosePeriod => FounderAction::Metering(MeteringCommand::ClosePeriod { unix_time: get_unix_time() }),
        Action::Prices { prompt, completion } => {
            FounderAction::Metering(MeteringCommand::SetPrices(Prices { prompt, completion }))
        }
        Action::RevenueSplit { training, serving, holding } => {
            let split = RevenueSplit { training, serving, holding }.validate_sum()?;
            FounderAction::Metering(MeteringCommand::SetRevenueSplit(split))
        }
        Action::Upgrade => {
            create_upgrade_action(arguments.founder.data_dir.as_deref().context("pass --data-dir DIR")?, arguments.id)?
        }
        Action::Recover(options) => options.create_action(arguments.founder.data_dir.as_deref(), arguments.id)?,
    };
    propose_action(action, arguments.id)
}
