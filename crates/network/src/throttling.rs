//! Moves a peer's traffic to the relay while its direct path is throttled (`journal/bugs/throttled-udp.md`).
//!
//! Loss cannot tell a throttled path from a full or a lossy link, so the move is a trial, which ends unless it helps.

use std::{
    collections::HashMap,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use crate::{
    PeerId,
    diagnosis::{LOSS_WINDOW, find_heavy_loss},
    network::Shared,
};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// How long a move lasts, and how long none follows a failed one. It doubles with each move.
const MIN_HOLD_DURATION: Duration = Duration::from_secs(600);
const MAX_HOLD_DURATION: Duration = Duration::from_secs(4 * 3600);
/// A path that keeps up with its traffic is kept despite its loss.
const MIN_BACKLOG_FRACTION: f64 = 0.5;
/// The relay must deliver this many times as much, or have a backlog this many times less often.
const MIN_RELAY_GAIN: f64 = 1.5;

/// The state of a connection that has a path through a relay.
#[derive(Clone, Copy)]
pub(crate) struct PathSample {
    /// Identifies the connection.
    pub creation_time: Instant,
    /// `None` while the relay carries the traffic.
    pub direct_address: Option<SocketAddr>,
    /// The connection's sent packets, lost packets, sent bytes and lost bytes.
    pub totals: [u64; 4],
    /// Whether messages wait to be sent.
    pub has_backlog: bool,
}

#[derive(Default)]
struct Window {
    duration: Duration,
    totals: [u64; 4],
    sample_count: u32,
    backlog_count: u32,
}

#[derive(Clone, Copy)]
struct PathQuality {
    delivered_bytes_per_second: f64,
    backlog_fraction: f64,
}

#[derive(Debug, PartialEq)]
enum PathChange {
    AvoidAddress(SocketAddr),
    RestoreDirectPath,
}

#[derive(Default)]
struct PeerState {
    last_sample: Option<(Instant, PathSample)>,
    window: Window,
    /// That of the avoided path, during a move.
    direct_quality: Option<PathQuality>,
    /// The end and the duration of the present move, or of the wait after a failed one.
    hold: Option<(Instant, Duration)>,
}

impl PeerState {
    /// Returns a window once it is complete. It spans reconnections, which heavy loss causes, and omits the time on the
    /// other kind of path.
    fn add_sample(&mut self, now: Instant, sample: PathSample) -> Option<Window> {
        let (previous_time, previous) = self.last_sample.replace((now, sample))?;
        if sample.direct_address.is_some() == self.direct_quality.is_some() {
            return None;
        }
        let previous_totals = if previous.creation_time == sample.creation_time { previous.totals } else { [0; 4] };
        let window = &mut self.window;
        for (index, total) in window.totals.iter_mut().enumerate() {
            *total += sample.totals[index].saturating_sub(previous_totals[index]);
        }
        window.duration += now - previous_time;
        window.sample_count += 1;
        window.backlog_count += u32::from(sample.has_backlog);
        (window.duration >= LOSS_WINDOW).then(|| std::mem::take(window))
    }

    fn update_state(&mut self, now: Instant, sample: Option<PathSample>) -> Option<PathChange> {
        let window = sample.and_then(|sample| self.add_sample(now, sample));
        let is_held = self.hold.is_some_and(|(end_time, _)| now < end_time);
        if self.direct_quality.take_if(|_| !is_held).is_some() {
            self.window = Window::default();
            return Some(PathChange::RestoreDirectPath);
        }
        let window = window?;
        let [sent_count, lost_count, sent_bytes, lost_bytes] = window.totals;
        let quality = PathQuality {
            delivered_bytes_per_second: sent_bytes.saturating_sub(lost_bytes) as f64 / window.duration.as_secs_f64(),
            backlog_fraction: f64::from(window.backlog_count) / f64::from(window.sample_count),
        };
        if let Some(direct) = self.direct_quality {
            let is_better = quality.delivered_bytes_per_second >= MIN_RELAY_GAIN * direct.delivered_bytes_per_second
                || MIN_RELAY_GAIN * quality.backlog_fraction <= direct.backlog_fraction;
            return self.direct_quality.take_if(|_| !is_better).map(|_| PathChange::RestoreDirectPath);
        }
        find_heavy_loss(sent_count, lost_count)?;
        let address =
            sample?.direct_address.filter(|_| !is_held && quality.backlog_fraction >= MIN_BACKLOG_FRACTION)?;
        let duration = self.hold.map_or(MIN_HOLD_DURATION, |(_, duration)| MAX_HOLD_DURATION.min(2 * duration));
        (self.direct_quality, self.hold) = (Some(quality), Some((now + duration, duration)));
        Some(PathChange::AvoidAddress(address))
    }
}

#[derive(Default)]
pub(crate) struct ThrottlingMonitor {
    sample_time: Option<Instant>,
    peers: HashMap<PeerId, PeerState>,
}

impl ThrottlingMonitor {
    pub fn check_paths(&mut self, shared: &Arc<Shared>) {
        let now = Instant::now();
        if self.sample_time.is_some_and(|time| now - time < SAMPLE_INTERVAL) {
            return;
        }
        self.sample_time = Some(now);
        for (peer, change) in self.update_peers(now, &shared.peers.sample_relayable_paths()) {
            tracing::info!(peer = hex::encode(peer), ?change, "changing the path to a peer because of heavy loss");
            let address = if let PathChange::AvoidAddress(address) = change { Some(address) } else { None };
            shared.endpoint.path_selector.set_throttled_address(peer, address);
            // iroh selects a path only when a connection or a path opens or closes.
            shared.peers.reconnect_peer(shared, peer);
        }
    }

    fn update_peers(&mut self, now: Instant, samples: &HashMap<PeerId, PathSample>) -> Vec<(PeerId, PathChange)> {
        samples.keys().for_each(|peer| _ = self.peers.entry(*peer).or_default());
        let mut changes = Vec::new();
        self.peers.retain(|peer, state| {
            changes.extend(state.update_state(now, samples.get(peer).copied()).map(|change| (*peer, change)));
            let is_recent = state.last_sample.is_some_and(|(time, _)| now - time < LOSS_WINDOW);
            is_recent || state.hold.is_some_and(|(end_time, duration)| now < end_time + duration)
        });
        changes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sent packets a second, the percentage of lost ones, and whether there is a backlog.
    type Conditions = (u64, u64, bool);

    const THROTTLED: Conditions = (30, 30, true);

    /// Returns the seconds at which the traffic moves to the relay or back, within an hour.
    fn list_changes(direct: Conditions, relayed: Conditions) -> Vec<u64> {
        let (start_time, mut state) = (Instant::now(), PeerState::default());
        let (mut changes, mut totals, mut creation_time) = (Vec::new(), [0; 4], start_time);
        for second in 0..3600 {
            let (now, is_direct) = (start_time + Duration::from_secs(second), changes.len() % 2 == 0);
            let (sent_count, loss_percentage, has_backlog) = if is_direct { direct } else { relayed };
            let lost_count = sent_count * loss_percentage / 100;
            let counts = [sent_count, lost_count, 1200 * sent_count, 1200 * lost_count];
            totals = std::array::from_fn(|index| totals[index] + counts[index]);
            let direct_address = is_direct.then(|| "192.0.2.1:1".parse().unwrap());
            let sample = PathSample { creation_time, direct_address, totals, has_backlog };
            if let Some(change) = state.update_state(now, Some(sample)) {
                assert_eq!(change == PathChange::RestoreDirectPath, !is_direct);
                changes.push(second);
                (totals, creation_time) = ([0; 4], now);
            }
        }
        changes
    }

    #[test]
    fn keep_a_relay_that_helps_and_retry_the_direct_path_ever_less_often() {
        for relayed in [(1000, 0, true), (10, 0, false)] {
            assert_eq!(list_changes(THROTTLED, relayed), [10, 610, 620, 1820, 1830]);
        }
    }

    #[test]
    fn end_the_trial_if_the_link_itself_is_full() {
        assert_eq!(list_changes((1000, 15, true), (900, 0, true)), [10, 20, 610, 620, 1810, 1820]);
    }

    #[test]
    fn keep_a_path_that_loses_little_or_keeps_up() {
        for direct in [(1000, 5, true), (1000, 30, false), (4, 50, true)] {
            assert_eq!(list_changes(direct, (5000, 0, false)), [0; 0]);
        }
    }

    /// Returns whether a node tries the relay within a minute. It has a backlog, and sends 24 packets a second over the
    /// direct paths to `peer_count` peers, of which half are lost.
    fn tries_relay(peer_count: u8) -> bool {
        let (creation_time, mut monitor) = (Instant::now(), ThrottlingMonitor::default());
        (0..60).any(|second| {
            let sent_count = second * 24 / u64::from(peer_count);
            let totals = [sent_count, sent_count / 2, 1200 * sent_count, 600 * sent_count];
            let samples = (0..peer_count).map(|index| {
                let direct_address = Some(SocketAddr::from(([192, 0, 2, index], 1)));
                ([index; 32], PathSample { creation_time, direct_address, totals, has_backlog: true })
            });
            !monitor.update_peers(creation_time + Duration::from_secs(second), &samples.collect()).is_empty()
        })
    }

    #[test]
    #[should_panic(expected = "known issue: the loss of each path is judged alone")]
    fn known_issue_node_whose_loss_is_spread_over_six_peers_tries_the_relay() {
        assert!(tries_relay(1));
        assert!(tries_relay(6), "known issue: the loss of each path is judged alone");
    }
}
