//! A validator's part in detecting a coordinator that omits a mandatory command (`journal/checked-coordinator.md`).
//!
//! The validator that receives an overdue command from its proposer relays it to all others. Each reminds the coordinator
//! of its oldest one, and objects once several reminders and blocks have passed without it. An honest coordinator puts
//! reminders before its other commands, and a slow one is also slow to decide those blocks.

use std::cell::LazyCell;
use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use shapeshift_bft::NodeId;

use super::removals::{describe_observed_shortage, list_removal_targets};
use crate::context::Context;
use crate::encoding::encode_versioned;
use crate::ledger::admission::AdmissionCommand;
use crate::ledger::evidence::Submission;
use crate::ledger::{Command, MemberId};
use crate::message::{ControlMessage, Message};

/// A validator relays one command, and sends one reminder, in this time.
const INTERVAL: Duration = Duration::from_secs(4);
const MIN_REMINDER_COUNT: u32 = 4;
/// The smallest entries of this many blocks have room for a typical command of every validator.
const MIN_BLOCK_COUNT: u64 = 12;
/// Each coordinator that is replaced for one command doubles the reminders of the next, up to this many times.
const MAX_DOUBLING_COUNT: u32 = 8;
/// Exceeds an admission, a revocation or a removal with the signatures of all founders.
const MAX_SUBMISSION_BYTES: usize = 16 << 10;

#[derive(Clone)]
pub(crate) struct OverdueCommand {
    /// The proposer, or the validator that has relayed the command.
    pub sender: MemberId,
    pub proposer: MemberId,
    pub submission: Submission,
}

impl OverdueCommand {
    /// Whether the ledger lacks this command, and an honest coordinator accepts it.
    fn is_acceptable(&self, context: &Context) -> bool {
        let (ledger, Submission { command, evidence }) = (context.ledger, &self.submission);
        ledger.lacks_mandatory_command(command)
            && encode_versioned(&self.submission).len() <= MAX_SUBMISSION_BYTES
            && command.accepts_proposer(ledger, self.proposer, context.environment.get_ledger_time().as_secs())
            && ledger.check_evidence(command, evidence).is_ok()
    }

    fn list_removal_targets(&self, context: &Context) -> BTreeSet<MemberId> {
        match &self.submission.command {
            Command::Admission(AdmissionCommand::Execute { proposal, .. }) => {
                list_removal_targets(context.ledger, proposal)
            }
            _ => BTreeSet::new(),
        }
    }
}

/// Oldest first. Each sender has at most one command, so no sender can displace or long delay that of another.
#[derive(Default)]
pub(super) struct OverdueQueue(pub VecDeque<OverdueCommand>);

impl OverdueQueue {
    pub fn push_command(&mut self, context: &Context, new: OverdueCommand) {
        let bytes = LazyCell::new(|| encode_versioned(&new.submission.command));
        if self.0.iter().all(|it| it.sender != new.sender)
            && self.0.iter().all(|it| encode_versioned(&it.submission.command) != *bytes)
            && new.is_acceptable(context)
        {
            self.0.push_back(new);
        }
    }

    /// Drops commands until the oldest is one that an honest coordinator commits with effect. Returns whether it has
    /// dropped any.
    fn drop_ineffective_commands(&mut self, context: &Context) -> bool {
        let (mut ledger, initial_count) = (None, self.0.len());
        let mut is_effective = |command: &OverdueCommand| {
            let targets = command.list_removal_targets(context);
            command.is_acceptable(context)
                && (targets.is_empty() || describe_observed_shortage(context, &targets).is_none())
                && ledger
                    .get_or_insert_with(|| context.ledger.clone())
                    .simulate_mandatory_command(&command.submission.command)
        };
        while self.0.pop_front_if(|command| !is_effective(command)).is_some() {}
        self.0.len() < initial_count
    }
}

/// The reminders of one command since the anchor of the proposers' order has last moved.
#[derive(Clone, Copy)]
struct Reminders {
    anchor: NodeId,
    first_height: u64,
    count: u32,
    doubling_count: u32,
}

#[derive(Default)]
pub(crate) struct OmissionMonitor {
    unrelayed: OverdueQueue,
    relay_time: Option<Instant>,
    relayed: OverdueQueue,
    reminder_time: Option<Instant>,
    /// For the oldest of `relayed`.
    reminders: Option<Reminders>,
    /// The generation and the index of the ledger with which the queues were last compared.
    ledger_position: (u64, u64),
}

impl OmissionMonitor {
    pub fn add_command(&mut self, context: &Context, command: OverdueCommand, is_relayed: bool) {
        if context.ledger.is_validator(context.member_id) {
            let queue = if is_relayed { &mut self.relayed } else { &mut self.unrelayed };
            queue.push_command(context, command);
        }
    }

    /// `coordinator_id` is the coordinator that this validator's consensus names.
    pub fn check_omissions(&mut self, context: &mut Context, coordinator_id: Option<MemberId>) {
        self.follow_ledger(context);
        let Context { ledger, now, .. } = *context;
        let interval = INTERVAL + context.environment.timeout_margin;
        let is_due = |time: Option<Instant>| time.is_none_or(|time| now - time >= interval);
        if !self.unrelayed.0.is_empty() && is_due(self.relay_time) {
            self.relay_time = Some(now);
            self.unrelayed.drop_ineffective_commands(context);
            if let Some(message) = self.unrelayed.0.pop_front().as_ref().map(create_reminder) {
                ledger.list_validators().for_each(|validator_id| context.send(validator_id, message.clone()));
            }
        }
        if !self.relayed.0.is_empty() && is_due(self.reminder_time) {
            self.reminder_time = Some(now);
            self.remind_coordinator(context, coordinator_id);
        }
        if self.reminders.is_none() {
            context.environment.omitting_anchor = None;
        }
    }

    /// Drops each command that an entry has included, because a later entry may undo its effect.
    fn follow_ledger(&mut self, Context { ledger, member_id, .. }: &Context) {
        let position = (ledger.get_generation_number(), ledger.index);
        let previous = std::mem::replace(&mut self.ledger_position, position);
        if previous == position {
            return;
        }
        if previous.0 != position.0 || (!self.relayed.0.is_empty() && !ledger.is_validator(*member_id)) {
            *self = Self { ledger_position: position, ..Self::default() };
        }
        let is_missing = |it: &OverdueCommand| ledger.lacks_mandatory_command(&it.submission.command);
        self.reminders.take_if(|_| !self.relayed.0.front().is_some_and(is_missing));
        self.relayed.0.retain(is_missing);
    }

    fn remind_coordinator(&mut self, context: &mut Context, coordinator_id: Option<MemberId>) {
        if self.relayed.drop_ineffective_commands(context) {
            self.reminders = None;
        }
        let Some((command, (height, anchor))) = self.relayed.0.front().zip(context.environment.commit_pace.tip) else {
            return;
        };
        let first = Reminders { anchor, first_height: height, count: 0, doubling_count: 0 };
        let reminders = self.reminders.get_or_insert(first);
        if reminders.anchor != anchor {
            let has_objected = context.environment.omitting_anchor.is_some();
            let doubling_count = MAX_DOUBLING_COUNT.min(reminders.doubling_count + u32::from(has_objected));
            *reminders = Reminders { doubling_count, ..first };
        }
        // A removal may wait for members that have failed, until the ledger shows that.
        let removal_delay = match command.list_removal_targets(context).is_empty() {
            true => Duration::ZERO,
            false => context.ledger.get_config().membership.eviction_timeout,
        };
        let timeout = removal_delay.saturating_add(INTERVAL * (MIN_REMINDER_COUNT << reminders.doubling_count));
        let is_omitted = INTERVAL * reminders.count >= timeout && height >= reminders.first_height + MIN_BLOCK_COUNT;
        context.environment.omitting_anchor = is_omitted.then_some(anchor);
        reminders.count += 1;
        coordinator_id.into_iter().for_each(|recipient| context.send(recipient, create_reminder(command)));
    }
}

fn create_reminder(OverdueCommand { proposer, submission, .. }: &OverdueCommand) -> Message {
    Message::Control(ControlMessage::Reminder { proposer: *proposer, submission: Box::new(submission.clone()) })
}
