//! Tells a submitter that its proposal has expired by the coordinator's clock, which may be ahead of its own.

use std::time::{Duration, Instant};

use crate::context::Context;
use crate::ledger::admission::AdmissionCommand;
use crate::ledger::evidence::Submission;
use crate::ledger::{Command, MemberId};
use crate::message::{AdmissionMessage, ExpiryNotice};

/// A submitter that keeps submitting gets new notices, so an older one may be from a clock that has been corrected.
const NOTICE_LIFETIME: Duration = Duration::from_secs(5);

/// The last notice that this node has received.
#[derive(Default)]
pub(super) struct ExpiryNoticeCache(Option<(ExpiryNotice, Instant)>);

impl ExpiryNoticeCache {
    pub fn set_notice(&mut self, now: Instant, notice: ExpiryNotice) {
        self.0 = Some((notice, now));
    }

    pub fn get_notice(&self, now: Instant) -> Option<ExpiryNotice> {
        self.0.filter(|(_, time)| now - *time < NOTICE_LIFETIME).map(|(notice, _)| notice)
    }
}

/// Answers the first expired proposal among the `submissions` of `sender`.
pub(crate) fn send_expiry_notice(context: &mut Context, sender: MemberId, submissions: &[Submission], unix_time: u64) {
    for Submission { command, .. } in submissions {
        if let Command::Admission(AdmissionCommand::Execute { proposal, .. }) = command
            && unix_time > proposal.terms.expires_at
        {
            let notice = ExpiryNotice { proposal_id: proposal.terms.id, unix_time };
            return context.send(sender, AdmissionMessage::ProposalExpired(notice).into());
        }
    }
}
