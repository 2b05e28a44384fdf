//! Paces the copies of the ledger that a member sends to applicants and returning members.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::context::Context;
use crate::feed::create_offer;
use crate::ledger::MemberId;
use crate::message::SnapshotKind;

/// A requester gets no second copy within this time.
const RESEND_INTERVAL: Duration = Duration::from_secs(2);
/// Within that time, further requests wait once the copies exceed this size. It is 16 Mbit/s.
const MAX_RECENT_BYTES: usize = 4 << 20;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct LedgerRequests {
    request_times: BTreeMap<MemberId, Instant>,
    /// The time and size of each recent copy.
    copies: BTreeMap<MemberId, (Instant, usize)>,
}

impl LedgerRequests {
    pub fn record_request(&mut self, now: Instant, sender: MemberId) {
        if self.copies.get(&sender).is_none_or(|(time, _)| now - *time >= RESEND_INTERVAL) {
            self.request_times.insert(sender, now);
        }
    }

    /// Returns the next member to receive a copy. The earliest member goes first, because later ones copy from it.
    /// A large ledger is only offered, because its recipient paces the chunks.
    pub fn take_recipient(&mut self, context: &mut Context) -> Option<MemberId> {
        self.copies.retain(|_, (time, _)| context.now - *time < RESEND_INTERVAL);
        self.request_times.retain(|_, time| context.now - *time < REQUEST_TIMEOUT);
        if self.copies.values().map(|(_, byte_count)| byte_count).sum::<usize>() >= MAX_RECENT_BYTES {
            return None;
        }
        let (recipient, _) = self.request_times.pop_first()?;
        if let Some(offer) = create_offer(context.ledger, SnapshotKind::Admission) {
            self.copies.insert(recipient, (context.now, 0));
            context.send(recipient, offer.into());
            return None;
        }
        let byte_count = context.ledger.count_bytes();
        self.copies.insert(recipient, (context.now, byte_count));
        Some(recipient)
    }
}
