//! The simulated network: ordered streams with jitter, lost connections and partitions.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::time::Duration;

use rand::Rng;
use shapeshift_protocol::PublicKey;
use shapeshift_protocol::io::LinkState;
use shapeshift_protocol::message::Priority;

use crate::machine::MachineIndex;

/// The transport forgets a peer to which nothing was sent for this long.
const LINK_RETENTION: Duration = Duration::from_secs(3);

/// The transport holds the queue of an unreachable peer, and with it the sender's credit, for this long.
pub(crate) const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);

/// A third of the machines have send credit for one tensor, a third for a few, and the rest the production window.
pub(crate) fn choose_send_window(identity: &PublicKey) -> Option<NonZeroUsize> {
    NonZeroUsize::new([1, 600, 0][usize::from(identity.0[0]) % 3])
}

#[derive(Default)]
struct Link {
    send_time: Duration,
    failing_since: Option<Duration>,
    /// The newest arrival time of each stream.
    arrival_times: BTreeMap<Priority, Duration>,
}

pub(crate) struct Network {
    pub one_way_delay: Duration,
    pub loss_probability: f64,
    /// Machines in this set reach only each other.
    pub partition: BTreeSet<MachineIndex>,
    /// Pairs that cannot reach each other, the lower index first.
    pub broken_links: BTreeSet<(MachineIndex, MachineIndex)>,
    links: BTreeMap<(MachineIndex, MachineIndex), Link>,
}

impl Network {
    pub fn new(one_way_delay: Duration, loss_probability: f64) -> Self {
        let (partition, broken_links, links) = Default::default();
        Self { one_way_delay, loss_probability, partition, broken_links, links }
    }

    pub fn is_connected(&self, first: MachineIndex, second: MachineIndex) -> bool {
        self.partition.contains(&first) == self.partition.contains(&second)
            && !self.broken_links.contains(&(first.min(second), first.max(second)))
    }

    pub fn restore_links(&mut self) {
        self.partition.clear();
        self.broken_links.clear();
    }

    /// Updates the sender's view of the link, as a dial or a message does. Returns whether the link is intact.
    pub fn probe_link(
        &mut self,
        now: Duration,
        (sender, recipient): (MachineIndex, MachineIndex),
        is_recipient_running: bool,
    ) -> bool {
        let is_connected = self.is_connected(sender, recipient);
        let link = self.links.entry((sender, recipient)).or_default();
        let is_continuous = now - std::mem::replace(&mut link.send_time, now) < LINK_RETENTION;
        let failing_since = link.failing_since.filter(|_| is_continuous).unwrap_or(now);
        link.failing_since = (!is_connected || !is_recipient_running).then_some(failing_since);
        is_connected
    }

    /// Returns when a message that is sent `now` arrives, or `None` if it is lost.
    pub fn route_message(
        &mut self,
        rng: &mut impl Rng,
        now: Duration,
        (sender, recipient): (MachineIndex, MachineIndex),
        priority: Priority,
        is_recipient_running: bool,
    ) -> Option<Duration> {
        let is_connected = self.probe_link(now, (sender, recipient), is_recipient_running);
        if !is_connected || rng.random_bool(self.loss_probability) {
            return None;
        }
        // A rare long delay reorders streams relative to each other and to the ledger.
        let factor = if rng.random_bool(0.005) { rng.random_range(2.0..12.0) } else { rng.random_range(0.8..1.3) };
        let link = self.links.entry((sender, recipient)).or_default();
        let arrival_time = link.arrival_times.entry(priority).or_default();
        *arrival_time = (now + self.one_way_delay.mul_f64(factor)).max(*arrival_time);
        Some(*arrival_time)
    }

    pub fn get_link_states(
        &self,
        now: Duration,
        sender: MachineIndex,
    ) -> impl Iterator<Item = (MachineIndex, LinkState)> {
        let links = self.links.range((sender, 0)..(sender + 1, 0));
        links.filter(move |(_, link)| now - link.send_time < LINK_RETENTION).map(move |((_, recipient), link)| {
            let unreachable_duration = link.failing_since.map_or(Duration::ZERO, |time| now - time);
            let round_trip_time = 2 * self.one_way_delay;
            (*recipient, LinkState { round_trip_time, unreachable_duration, ..LinkState::default() })
        })
    }
}
