//! A member's answers to applicants and reviewers. They run outside the event loop.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use shapeshift_network::{Incoming, Network, Priority};
use shapeshift_protocol::Ledger;
use shapeshift_protocol::identity::PublicKey;
use tokio::sync::mpsc;

use super::queue::{FORMAT_VERSION, Queue, check_invitation};
use super::{MAX_DECISION_COUNT, REVIEW_DOMAIN, Reply, Request, decode_message, encode_message};
use crate::dataset::run_blocking;
use crate::directory::{read_json, write_json};
use crate::error::NodeError;
use crate::handle::NodeHandle;
use crate::history::get_unix_seconds;

/// Bounds how often the event loop copies its ledger, and how often the queue is written.
const BATCH_INTERVAL: Duration = Duration::from_millis(200);
const MAX_BATCH_SIZE: usize = 256;

/// The sender's identity and address.
type Sender = (PublicKey, Option<IpAddr>);

/// Runs until the node stops. The queue is in the file at `path`, and is read for each batch.
pub(crate) async fn serve_applications(
    mut messages: mpsc::Receiver<Incoming>,
    network: Network,
    handle: NodeHandle,
    path: PathBuf,
) {
    let mut batch = Vec::new();
    while messages.recv_many(&mut batch, MAX_BATCH_SIZE).await > 0 {
        let requests = Vec::from_iter(batch.drain(..).filter_map(|Incoming { peer, bytes, .. }| {
            Some(((PublicKey(peer), network.get_remote_ip(peer)), decode_message::<Request>(&bytes)?))
        }));
        let Ok(ledger) = handle.call_driver(|driver| driver.node.get_ledger().cloned()).await else { return };
        if let Some(ledger) = ledger {
            let path = path.clone();
            for (peer, id, reply) in run_blocking(move || handle_batch(&path, &ledger, requests)).await {
                network.send(peer.0, Priority::Bulk, encode_message(id, &reply));
            }
        }
        tokio::time::sleep(BATCH_INTERVAL).await;
    }
}

fn read_queue(path: &Path) -> Result<Queue, NodeError> {
    let queue: Queue = if path.exists() { read_json(path)? } else { Queue::default() };
    let reason = format!("format_version is {}, expected {FORMAT_VERSION}", queue.format_version);
    (queue.format_version == FORMAT_VERSION)
        .then_some(queue)
        .ok_or(NodeError::InvalidFile { path: path.into(), reason })
}

/// Returns the replies once the changes are durable.
fn handle_batch(path: &Path, ledger: &Ledger, requests: Vec<(Sender, (u64, Request))>) -> Vec<(PublicKey, u64, Reply)> {
    let (senders, now) = (Vec::from_iter(requests.iter().map(|(it, (id, _))| (it.0, *id))), get_unix_seconds() as u64);
    let update_queue = || {
        let stored_queue = read_queue(path)?;
        let mut queue = stored_queue.clone();
        queue.remove_silent_entries(now);
        let handle_one = |(sender, (_, request))| handle_request(&mut queue, ledger, sender, request, now);
        let replies = Vec::from_iter(requests.into_iter().map(handle_one));
        (queue != stored_queue).then(|| write_json(path, &queue)).transpose()?;
        Ok::<_, NodeError>(replies)
    };
    let replies = update_queue().unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot update the queue of applications");
        senders.iter().map(|_| Reply::Deferred("the contact cannot read or write its queue".into())).collect()
    });
    senders.into_iter().zip(replies).map(|((peer, id), reply)| (peer, id, reply)).collect()
}

fn handle_request(queue: &mut Queue, ledger: &Ledger, sender: Sender, request: Request, now: u64) -> Reply {
    let (reviewer, signature, decisions) = match request {
        Request::Apply { token, name, invitation } => {
            // The queue may have lost the entry of an approved applicant or of a member.
            return match invitation.map(|text| check_invitation(ledger, sender.0, &text, now)) {
                Some(Ok(state)) if !state.is_undecided() => Reply::Application(state),
                _ => queue.handle_application(ledger, sender, &token, name, now),
            };
        }
        Request::CheckToken(query) => return super::token_check::answer_query(ledger, query, now),
        Request::Review { reviewer, signature, decisions } => (reviewer, signature, decisions),
    };
    let is_founder = ledger.genesis.founders.contains(&reviewer);
    let is_vetter = ledger.admission.get_appointment(reviewer).is_some_and(|appointment| appointment.quota > 0);
    if !(is_founder || is_vetter)
        || !reviewer.verify(REVIEW_DOMAIN, &(ledger.genesis.get_run_id(), sender.0), &signature)
    {
        return Reply::Refused(format!("{reviewer} is neither a founder nor a vetter of this run"));
    }
    match decisions.len() {
        0 => Reply::Queue(queue.list_applications(ledger, now)),
        count if count > MAX_DECISION_COUNT => Reply::Refused(format!("{count} decisions exceed {MAX_DECISION_COUNT}")),
        _ => Reply::Decided(Vec::from_iter(decisions.into_iter().filter_map(|decision| {
            Some((decision.0, queue.apply_decision(ledger, decision, is_founder, now).err()?))
        }))),
    }
}
