//! Has the few members that would keep a checkpoint or a dataset hash it, before a departure relies on them.
//!
//! A request names the ledger index at which the departure was known, and only a check that starts later answers it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::presence::{RENEWAL_INTERVAL, REPLY_LIFETIME, RETRY_INTERVAL};
use super::{Context, SurveyStart};
use crate::ledger::MemberId;
use crate::message::{ControlMessage, CopyId, Message};

/// A check that takes longer also answers later requests, for `VALIDITY_FACTOR` times its duration. It may have outlasted
/// the departure that caused it, and the next attempt must not wait again.
const MAX_REPEATED_DURATION: Duration = Duration::from_secs(5);
const VALIDITY_FACTOR: u32 = 100;
const MAX_VALIDITY: Duration = Duration::from_secs(86_400);

/// The checks of one copy of this node.
#[derive(Default)]
struct OwnCheck {
    requested_index: u64,
    /// The `requested_index` at the start of the running check, and that time.
    start: Option<(u64, Instant)>,
    /// That index of the last successful check.
    passed_index: Option<u64>,
    valid_until: Option<Instant>,
}

impl OwnCheck {
    fn has_passed(&self, ledger_index: u64, now: Instant) -> bool {
        self.passed_index >= Some(ledger_index) || self.valid_until > Some(now)
    }
}

/// A request of this node to a holder.
struct PeerCheck {
    request_time: Instant,
    /// The time and the ledger index of the last reply.
    reply: Option<(Instant, u64)>,
}

#[derive(Default)]
pub(crate) struct CopyChecks {
    own_checks: BTreeMap<CopyId, OwnCheck>,
    peer_checks: BTreeMap<(MemberId, CopyId), PeerCheck>,
}

impl CopyChecks {
    /// Returns whether a check for `ledger_index` has passed, and otherwise makes one due.
    pub fn request_check(&mut self, copy: CopyId, ledger_index: u64, now: Instant) -> bool {
        let check = self.own_checks.entry(copy).or_default();
        let has_passed = check.has_passed(ledger_index, now);
        check.requested_index = check.requested_index.max(if has_passed { 0 } else { ledger_index });
        has_passed
    }

    /// The result includes the copies with a running check.
    pub fn list_due_copies(&self, now: Instant) -> impl Iterator<Item = CopyId> {
        let checks = self.own_checks.iter().filter(move |(_, check)| !check.has_passed(check.requested_index, now));
        checks.map(|(copy, _)| *copy)
    }

    pub fn is_running(&self, copy: CopyId) -> bool {
        self.own_checks.get(&copy).is_some_and(|check| check.start.is_some())
    }

    pub fn start_check(&mut self, copy: CopyId, now: Instant) {
        self.own_checks.entry(copy).and_modify(|check| check.start = Some((check.requested_index, now)));
    }

    pub fn finish_check(&mut self, copy: CopyId, now: Instant) {
        let Some(check) = self.own_checks.get_mut(&copy) else { return };
        if let Some((ledger_index, duration)) = check.start.take().map(|(index, time)| (index, now - time)) {
            let validity = MAX_VALIDITY.min(VALIDITY_FACTOR * duration);
            check.valid_until = (duration > MAX_REPEATED_DURATION).then_some(now + validity);
            check.passed_index = Some(if check.valid_until.is_some() { check.requested_index } else { ledger_index });
        }
    }
}

impl Context<'_> {
    /// Sends the requests that are due. The caller repeats this while its departure waits.
    pub fn request_copy_checks(&mut self, start: SurveyStart, copies: Vec<(CopyId, Vec<MemberId>)>) {
        let (now, margin) = (self.now, self.environment.timeout_margin);
        for (member_id, copy) in copies.into_iter().flat_map(|(copy, ids)| ids.into_iter().map(move |id| (id, copy))) {
            let interval = if self.has_intact_copy(start, member_id, copy) { RENEWAL_INTERVAL } else { RETRY_INTERVAL };
            let checks = &mut self.environment.copy_checks.peer_checks;
            let previous = checks.get(&(member_id, copy));
            if previous.is_none_or(|check| now - check.request_time >= interval + margin / 4) {
                let reply = previous.and_then(|check| check.reply);
                checks.insert((member_id, copy), PeerCheck { request_time: now, reply });
                let request = ControlMessage::CopyCheckRequest { copy, ledger_index: start.ledger_index };
                self.send(member_id, Message::Control(request));
            }
        }
    }

    /// Whether the ledger lists this node as a holder of `copy`.
    fn holds_copy(&self, copy: CopyId) -> bool {
        let Context { ledger, member_id, stage_index, .. } = *self;
        match copy {
            CopyId::Checkpoint(position) => (ledger.checkpoints.find_checkpoint(position))
                .is_some_and(|checkpoint| checkpoint.saved.stages[stage_index].holders.contains(&member_id)),
            CopyId::Dataset { digest, .. } => ledger.is_dataset_source(member_id, digest),
        }
    }

    pub fn answer_check_request(&mut self, sender: MemberId, copy: CopyId, ledger_index: u64) {
        let is_valid = ledger_index <= self.ledger.index && self.holds_copy(copy);
        if is_valid && self.environment.copy_checks.request_check(copy, ledger_index, self.now) {
            self.send(sender, Message::Control(ControlMessage::IntactCopy { copy, ledger_index }));
        }
    }

    pub fn record_intact_copy(&mut self, sender: MemberId, copy: CopyId, ledger_index: u64) {
        let check = self.environment.copy_checks.peer_checks.entry((sender, copy));
        check.and_modify(|check| check.reply = Some((self.now, ledger_index)));
    }

    /// Whether `member_id` has found `copy` intact for the departure at `start`.
    pub fn has_intact_copy(&self, start: SurveyStart, member_id: MemberId, copy: CopyId) -> bool {
        let reply = self.environment.copy_checks.peer_checks.get(&(member_id, copy)).and_then(|check| check.reply);
        reply.is_some_and(|(time, ledger_index)| {
            ledger_index >= start.ledger_index && self.now - time < REPLY_LIFETIME + self.environment.timeout_margin
        })
    }

    /// Forgets the requests that no departure repeats, and the copies that this node no longer holds.
    pub(super) fn remove_expired_checks(&mut self) {
        let (now, lifetime) = (self.now, REPLY_LIFETIME + self.environment.timeout_margin);
        let mut checks = std::mem::take(&mut self.environment.copy_checks);
        checks.peer_checks.retain(|_, check| now - check.request_time < lifetime);
        checks.own_checks.retain(|copy, _| self.holds_copy(*copy));
        self.environment.copy_checks = checks;
    }
}
