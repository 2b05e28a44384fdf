//! A proposer's part in detecting omissions: it sends a command that it has repeated in vain to a random validator.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;

use super::{draw_fallback_delay, is_bulk_command};
use crate::context::Context;
use crate::encoding::encode_versioned;
use crate::identity::compute_digest;
use crate::ledger::Command;
use crate::ledger::admission::AdmissionCommand;
use crate::ledger::evidence::{Evidence, Submission};
use crate::message::{ControlMessage, Message};

/// A command is overdue after this long. Each further notice takes as long again as all earlier ones.
const MIN_DELAY: Duration = Duration::from_secs(5);
const MAX_DELAY: Duration = Duration::from_secs(60);
/// Bounds the notices of a voter with many applicants.
const MIN_NOTICE_INTERVAL: Duration = Duration::from_secs(1);
/// An applicant may ask every other voter before it repeats its request here.
const CANDIDATE_RETENTION: Duration = Duration::from_secs(600);
const MAX_COMMAND_COUNT: usize = 4096;

struct Repetitions {
    start_time: Instant,
    notice_deadline: Instant,
    /// A later proposal starts a new series.
    expiry_time: Instant,
}

#[derive(Default)]
pub(super) struct OverdueProposals {
    /// By [`compute_command_key`].
    commands: BTreeMap<[u8; 32], Repetitions>,
    notice_time: Option<Instant>,
}

/// Returns a value that the repetitions of `command` share.
fn compute_command_key(command: &Command) -> [u8; 32] {
    let bytes = match command {
        Command::Admission(AdmissionCommand::Execute { proposal, .. }) => encode_versioned(&proposal.terms.id),
        command => encode_versioned(command),
    };
    compute_digest("shapeshift repeated command", &bytes)
}

impl OverdueProposals {
    /// Sees the `submissions` that this node passes to another node's coordinator.
    pub fn record_submissions(&mut self, context: &mut Context, submissions: &[Submission]) {
        let retention = MAX_DELAY + context.environment.commit_pace.get_commit_delay();
        for submission in submissions {
            if let (Command::Admission(AdmissionCommand::Enqueue(candidates)), Evidence::Invitations(redemptions)) =
                (&submission.command, &submission.evidence)
            {
                // The other candidates of a batch differ between repetitions.
                for (candidate, redemption) in candidates.iter().zip(redemptions) {
                    let command = AdmissionCommand::Enqueue(vec![candidate.clone()]).into();
                    let evidence = Evidence::Invitations(vec![redemption.clone()]);
                    self.record_submission(context, &Submission { command, evidence }, CANDIDATE_RETENTION);
                }
            } else {
                self.record_submission(context, submission, retention);
            }
        }
    }

    fn record_submission(&mut self, context: &mut Context, submission: &Submission, retention: Duration) {
        let (ledger, now, command) = (context.ledger, context.now, &submission.command);
        if !ledger.lacks_mandatory_command(command) {
            return;
        }
        let (key, environment) = (compute_command_key(command), &*context.environment);
        let extension = 2 * environment.timeout_margin + environment.commit_pace.get_commit_delay();
        let Some(repetitions) = self.commands.get_mut(&key).filter(|it| now < it.expiry_time) else {
            if self.commands.len() >= MAX_COMMAND_COUNT {
                self.commands.retain(|_, it| now < it.expiry_time);
            }
            if self.commands.len() >= MAX_COMMAND_COUNT {
                self.commands.pop_first();
            }
            let stagger = if is_bulk_command(command) { draw_fallback_delay(context) } else { Duration::ZERO };
            let (notice_deadline, expiry_time) = (now + MIN_DELAY + stagger, now + retention);
            self.commands.insert(key, Repetitions { start_time: now, notice_deadline, expiry_time });
            return;
        };
        repetitions.expiry_time = now + retention;
        if now < repetitions.notice_deadline + extension
            || self.notice_time.is_some_and(|time| now - time < MIN_NOTICE_INTERVAL + extension)
        {
            return;
        }
        (repetitions.notice_deadline, self.notice_time) =
            (now + MAX_DELAY.min(now - repetitions.start_time), Some(now));
        // A validator that proposes the command needs no other to check it.
        let recipient = match ledger.is_validator(context.member_id) {
            true => Some(context.member_id),
            false => ledger.list_validators().choose(&mut context.environment.rng),
        };
        let message = Message::Control(ControlMessage::OverdueProposal(Box::new(submission.clone())));
        recipient.into_iter().for_each(|validator_id| context.send(validator_id, message.clone()));
    }
}
