//! Spreads a lead's entries through about `√n` of its followers.
//!
//! An endorsement of a large committee has about 9 KB, so 63 copies of four entries a second would fill 20 Mbit/s. Every
//! recipient verifies the entries, and those of a faulty relay pull them from the lead.

use crate::context::Context;
use crate::ledger::MemberId;
use crate::message::{EntryBatch, FeedMessage, Message};

/// With up to this many followers, the lead's upload takes less time than a further hop.
const MAX_DIRECT_RECIPIENT_COUNT: usize = 32;

pub(crate) fn send_batch(context: &mut Context, batch: &EntryBatch, recipients: Vec<MemberId>) {
    let create_message = || Message::Feed(FeedMessage::Entries(Box::new(batch.clone())));
    recipients.into_iter().for_each(|recipient| context.send(recipient, create_message()));
}

/// Sends `batch` to `followers`, which are sorted. A follower keeps its relay, so that entries arrive in order.
pub(crate) fn distribute_batch(context: &mut Context, batch: &EntryBatch, mut followers: Vec<MemberId>) {
    let ledger = context.ledger;
    let may_relay = |member_id: &MemberId| ledger.is_available(*member_id) && ledger.is_quorum_member(*member_id);
    let relay_count = if followers.len() > MAX_DIRECT_RECIPIENT_COUNT { followers.len().isqrt() } else { 0 };
    let relays = Vec::from_iter(followers.iter().copied().filter(may_relay).take(relay_count));
    if relay_count == 0 || relays.len() < relay_count {
        return send_batch(context, batch, followers);
    }
    followers.retain(|member_id| !relays.contains(member_id));
    for (index, relay) in relays.into_iter().enumerate() {
        let [start, end] = [index, index + 1].map(|index| index * followers.len() / relay_count);
        let message = FeedMessage::Relay { batch: Box::new(batch.clone()), recipients: followers[start..end].to_vec() };
        context.send(relay, Message::Feed(message));
    }
}

/// Passes a batch of this node's lead on to `recipients`.
pub(crate) fn forward_batch(context: &mut Context, batch: &EntryBatch, mut recipients: Vec<MemberId>) {
    recipients.sort();
    recipients.dedup();
    recipients
        .retain(|id| *id != context.member_id && context.ledger.get_member_stage(*id) == Some(context.stage_index));
    send_batch(context, batch, recipients);
}
