//! Spreads entries through about `√n` of their recipients, which are a lead's followers or the coordinator's leads.
//!
//! An endorsement of a large committee has about 9 KB, so 63 copies of four entries a second would fill 20 Mbit/s. Every
//! recipient verifies the entries, and those of a faulty relay pull them from the sender.

use crate::context::Context;
use crate::ledger::MemberId;
use crate::message::{EntryBatch, FeedMessage, Message};

/// With up to this many followers, the lead's upload takes less time than a further hop.
const MAX_DIRECT_RECIPIENT_COUNT: usize = 32;

pub(crate) fn send_batch(context: &mut Context, batch: &EntryBatch, recipients: Vec<MemberId>) {
    let create_message = || Message::Feed(FeedMessage::Entries(Box::new(batch.clone())));
    recipients.into_iter().for_each(|recipient| context.send(recipient, create_message()));
}

/// Sends `batch` to `followers`, which are sorted. The members of stage 0 have no relaying lead, and forward nothing.
pub(crate) fn distribute_batch(context: &mut Context, batch: &EntryBatch, followers: Vec<MemberId>) {
    match followers.len() > MAX_DIRECT_RECIPIENT_COUNT && context.stage_index != 0 {
        true => send_through_relays(context, batch, followers),
        false => send_batch(context, batch, followers),
    }
}

/// Each of the sorted `members` keeps its relay, so that entries arrive in order.
pub(crate) fn send_through_relays(context: &mut Context, batch: &EntryBatch, mut members: Vec<MemberId>) {
    let ledger = context.ledger;
    let may_relay = |member_id: &MemberId| ledger.is_available(*member_id) && ledger.is_quorum_member(*member_id);
    let relay_count = members.len().isqrt();
    let relays = Vec::from_iter(members.iter().copied().filter(may_relay).take(relay_count));
    if relays.len() < relay_count {
        return send_batch(context, batch, members);
    }
    members.retain(|member_id| !relays.contains(member_id));
    for (index, relay) in relays.into_iter().enumerate() {
        let [start, end] = [index, index + 1].map(|index| index * members.len() / relay_count);
        let message = FeedMessage::Relay { batch: Box::new(batch.clone()), recipients: members[start..end].to_vec() };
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

/// Passes a verified batch of a voter on to the leads of other stages.
pub(crate) fn forward_batch_to_leads(context: &mut Context, batch: &EntryBatch, mut leads: Vec<MemberId>) {
    leads.truncate(context.ledger.get_stage_count());
    leads.retain(|id| *id != context.member_id && context.ledger.is_quorum_member(*id));
    send_batch(context, batch, leads);
}
