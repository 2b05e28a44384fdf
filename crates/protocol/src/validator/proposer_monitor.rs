//! Tells a crashed proposer from a slow one, which the transport still reaches, while the timeouts are extended.

use std::time::{Duration, Instant};

use shapeshift_bft::NodeId;

use crate::context::Environment;
use crate::identity::PublicKey;
use crate::message::FeedMessage;

/// The time without a commit before the first probe, and between two probes.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// A shorter extension delays a failover less than its detection would.
const MIN_EXTENSION: Duration = Duration::from_secs(2);
/// Covers the interval between a proposer's broadcasts of a vote.
const RECENT_MESSAGE_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct ProposerMonitor {
    /// The tip's height, and when the next probe is due.
    probe_deadline: Option<(u64, Instant)>,
}

impl ProposerMonitor {
    /// Returns `proposer` if it has become unreachable since its last message at `message_time`. A validator whose link to
    /// it has long been cut needs the whole timeout, because it receives the blocks from its peers.
    pub fn detect_failure(
        &mut self,
        environment: &mut Environment,
        (height, proposer): (u64, NodeId),
        message_time: Option<Instant>,
    ) -> Option<NodeId> {
        let (now, key, extension) = (environment.now, PublicKey(proposer.0), environment.commit_pace.timeout_extension);
        self.probe_deadline.take_if(|(probed_height, _)| *probed_height != height);
        let (_, deadline) = self.probe_deadline.get_or_insert((height, now + PROBE_INTERVAL));
        if extension < MIN_EXTENSION || now - message_time? > RECENT_MESSAGE_DURATION + extension {
            return None;
        }
        if now >= *deadline {
            *deadline = now + PROBE_INTERVAL;
            // The transport notices only unacknowledged messages. This one requests nothing.
            environment.send_public_message(key, FeedMessage::Request { index: u64::MAX });
        }
        environment.links.get(&key).is_some_and(|link| !link.unreachable_duration.is_zero()).then_some(proposer)
    }
}
