//! Pushes committed entries to the stage leads (`journal/control-traffic.md`).
//!
//! Paying clients cause several entries a second, and every node receives and verifies an endorsement with each batch.
//! A lease only retains versions that the workers hold already, so its entry waits to share a later endorsement.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::context::{CommitPace, Context};
use crate::feed::{send_batch, send_through_relays};
use crate::ledger::MemberId;
use crate::message::EntryBatch;

/// A lead without an accepted report for this long gets no more entries pushed.
const SUBSCRIPTION_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_DEFERRAL_DURATION: Duration = Duration::from_secs(1);
/// Larger entries would delay the save that follows them, and their endorsement adds little.
const MAX_DEFERRED_BYTE_COUNT: usize = 32 << 10;
/// With fewer leads, relays save little of the upload.
const MIN_RELAYED_LEAD_COUNT: usize = 9;

fn count_entry_bytes(batch: &EntryBatch) -> usize {
    batch.entries.iter().map(|entry| entry.bytes.len()).sum()
}

/// The leads to which a coordinator or a relay pushes ledger entries.
#[derive(Default)]
pub(crate) struct Subscribers {
    deadlines: BTreeMap<MemberId, Instant>,
    /// The entries that the leads have not received, and when they are due.
    deferred_batch: Option<(Instant, EntryBatch)>,
}

impl Subscribers {
    /// Returns whether the subscription is new.
    pub fn renew_subscription(&mut self, context: &Context, lead_id: MemberId) -> bool {
        self.deadlines.retain(|_, deadline| context.now < *deadline);
        let deadline = context.now + SUBSCRIPTION_TIMEOUT + context.environment.timeout_margin;
        context.ledger.is_quorum_member(lead_id) && self.deadlines.insert(lead_id, deadline).is_none()
    }

    /// Returns the leads that do not decide the next entry themselves.
    pub fn list_recipients(&self, context: &Context) -> Vec<MemberId> {
        let subscribed = self.deadlines.iter().filter(|(_, deadline)| context.now < **deadline);
        subscribed.map(|(member_id, _)| *member_id).filter(|id| !context.ledger.is_validator(*id)).collect()
    }

    /// Returns the ledger index below which `lead_id` should request entries.
    pub fn get_pushed_index(&self, context: &Context, lead_id: MemberId) -> u64 {
        let deferred = self.deferred_batch.as_ref().filter(|_| !context.ledger.is_validator(lead_id));
        deferred.map_or(context.ledger.index, |(_, batch)| batch.entries[0].previous_index)
    }

    /// Sends the deferred entries and those of `batch` to `recipients`, unless `has_only_leases` lets all of them wait.
    pub fn push_batch(
        &mut self,
        context: &mut Context,
        mut batch: EntryBatch,
        recipients: Vec<MemberId>,
        has_only_leases: bool,
    ) {
        let mut deadline = context.now + MAX_DEFERRAL_DURATION;
        // This node may have installed a snapshot meanwhile.
        let precedes_batch = |(_, it): &(_, EntryBatch)| batch.entries[0].follows_index(it.endorsement.state.index);
        let deferred = self.deferred_batch.take().filter(precedes_batch);
        let has_deferred_entries = deferred.is_some();
        if let Some((first_deadline, deferred)) = deferred {
            (deadline, batch.entries) = (first_deadline, [deferred.entries, batch.entries].concat());
        }
        let may_wait = has_only_leases && batch.endorsement.previous_committee.is_none();
        if may_wait && !recipients.is_empty() && count_entry_bytes(&batch) <= MAX_DEFERRED_BYTE_COUNT {
            self.deferred_batch = Some((deadline, batch));
        } else {
            send_to_leads(context, &batch, recipients, has_deferred_entries);
        }
    }

    pub fn send_due_batch(&mut self, context: &mut Context) {
        if let Some((_, batch)) = self.deferred_batch.take_if(|(deadline, _)| *deadline <= context.now) {
            let recipients = self.list_recipients(context);
            send_to_leads(context, &batch, recipients, true);
        }
    }
}

/// Relays cost a hop, so they serve only a ledger that `has_client_load`, and batches that would fill the uplink.
fn send_to_leads(context: &mut Context, batch: &EntryBatch, leads: Vec<MemberId>, has_client_load: bool) {
    let byte_count = leads.len() * (count_entry_bytes(batch) + size_of_val(&batch.endorsement.certificate.votes[..]));
    let is_large =
        byte_count > CommitPace::compute_max_broadcast_byte_count(context.environment.uplink_bytes_per_second);
    if leads.len() >= MIN_RELAYED_LEAD_COUNT && (has_client_load || is_large) {
        send_through_relays(context, batch, leads);
    } else {
        send_batch(context, batch, leads);
    }
}
