//! Asks the members on which a departure relies whether they are present.
//!
//! The ledger lists a crashed member as live until its timeout and its grace period have ended, and a heartbeat says
//! nothing about a disk. A reply therefore counts only if it is later than the request to depart, and if its sender has
//! synced the ledger of that time.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::Context;
use crate::ledger::{Ledger, MemberId};
use crate::message::{ControlMessage, Health, Message, Presence};

pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A departure that keeps waiting asks again after this long.
pub(super) const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
pub(super) const REPLY_LIFETIME: Duration = Duration::from_secs(3);

/// When a departure was requested, and the ledger's index at that time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SurveyStart {
    time: Instant,
    pub(super) ledger_index: u64,
}

impl SurveyStart {
    pub fn new(ledger: &Ledger, now: Instant) -> Self {
        Self { time: now, ledger_index: ledger.index }
    }
}

#[derive(Default)]
pub(crate) struct PresenceSurvey {
    request_times: BTreeMap<MemberId, Instant>,
    replies: BTreeMap<MemberId, (Instant, Presence)>,
}

impl Context<'_> {
    /// Sends the requests that are due. The caller repeats this while its departure waits.
    pub fn request_presence(&mut self, start: SurveyStart, member_ids: impl IntoIterator<Item = MemberId>) {
        let (now, margin) = (self.now, self.environment.timeout_margin);
        for member_id in member_ids {
            let interval =
                if self.find_presence(start, member_id).is_some() { RENEWAL_INTERVAL } else { RETRY_INTERVAL };
            let request_times = &mut self.environment.presence_survey.request_times;
            if request_times.get(&member_id).is_none_or(|time| now - *time >= interval + margin / 4) {
                request_times.insert(member_id, now);
                let request = ControlMessage::PresenceRequest { ledger_index: start.ledger_index };
                self.send(member_id, Message::Control(request));
            }
        }
    }

    /// Replies once this node's disk has `ledger_index`. The sender repeats its request until then.
    pub fn answer_presence_request(&mut self, sender: MemberId, ledger_index: u64, health: Health) {
        let log = &mut self.environment.ledger_log;
        log.required_index = log.required_index.max(ledger_index.min(self.ledger.index));
        let presence = Presence { incarnation: self.incarnation, durable_index: log.durable_index, health };
        let is_disk_prompt = log.failure.is_none() && self.environment.storage_monitor.are_votes_prompt();
        if presence.durable_index >= ledger_index && is_disk_prompt && self.is_registered() {
            self.send(sender, Message::Control(ControlMessage::Presence(presence)));
        }
    }

    pub fn record_presence(&mut self, sender: MemberId, presence: Presence) {
        let survey = &mut self.environment.presence_survey;
        if survey.request_times.contains_key(&sender) {
            survey.replies.insert(sender, (self.now, presence));
        }
    }

    /// Returns the health of `member_id`, if it has shown since `start` that it runs and that its disk works.
    pub fn find_presence(&self, start: SurveyStart, member_id: MemberId) -> Option<Health> {
        let (time, presence) = self.environment.presence_survey.replies.get(&member_id)?;
        let is_valid = *time >= start.time
            && self.now - *time < REPLY_LIFETIME + self.environment.timeout_margin
            && presence.durable_index >= start.ledger_index
            && self.ledger.members.get(&member_id)?.incarnation == presence.incarnation
            && !self.ledger.admission.is_removed(member_id)
            && !presence.health.has_storage_failed;
        is_valid.then_some(presence.health)
    }

    /// Whether `member_id` has shown that its copies can replace others, or its reply may be in transit.
    pub fn may_be_source(&self, start: SurveyStart, member_id: MemberId) -> bool {
        let is_early = self.now - start.time < RENEWAL_INTERVAL + self.environment.timeout_margin;
        self.find_presence(start, member_id).map_or(is_early, |health| health.is_source())
    }

    /// Like [`Self::find_presence`], for the coordinator, which also receives the votes of every working validator.
    pub fn find_voting_presence(&self, start: SurveyStart, member_id: MemberId) -> Option<Health> {
        self.find_presence(start, member_id).filter(|_| {
            let public_key = &self.ledger.members[&member_id].public_key;
            member_id == self.member_id
                || self.environment.vote_monitor.has_voted_since(public_key, start.time)
                || !self.ledger.is_validator(member_id)
        })
    }

    /// Whether a departure has recently waited for a survey of this node.
    pub fn has_open_survey(&self) -> bool {
        let lifetime = REPLY_LIFETIME + self.environment.timeout_margin;
        self.environment.presence_survey.request_times.values().any(|time| self.now - *time < lifetime)
    }

    /// Forgets the members that no departure has asked for a while.
    pub fn remove_expired_presence(&mut self) {
        self.remove_expired_checks();
        let (now, lifetime) = (self.now, REPLY_LIFETIME + self.environment.timeout_margin);
        let PresenceSurvey { request_times, replies } = &mut self.environment.presence_survey;
        request_times.retain(|_, time| now - *time < lifetime);
        replies.retain(|member_id, _| request_times.contains_key(member_id));
    }
}
