//! Detects random packet loss, against which parity helps.

use crate::endpoint::MAX_STANDARD_DATAGRAM_BYTES;

/// A loss within this many packet numbers of the previous one on its path is part of a burst.
const BURST_PACKET_COUNT: u64 = 8;
/// The counts are halved after every this many packets.
const HALVING_PACKET_COUNT: u64 = 10_000;
const MIN_LOSS_COUNT: f64 = 3.0;
const MIN_LOSS_FRACTION: f64 = 3e-4;

/// Counts the packets of all connections, because the cause is usually the node's own access link.
#[derive(Debug, Default)]
pub(super) struct RandomLossDetector {
    sent_count: u64,
    recent_sent_count: f64,
    /// Of isolated losses.
    recent_loss_count: f64,
    /// The path and the packet number.
    last_loss: Option<(u64, u64)>,
}

impl RandomLossDetector {
    pub fn record_sent(&mut self) {
        self.sent_count += 1;
        self.recent_sent_count += 1.0;
        if self.sent_count.is_multiple_of(HALVING_PACKET_COUNT) {
            self.recent_sent_count /= 2.0;
            self.recent_loss_count /= 2.0;
        }
    }

    /// A full buffer or an outage drops bursts, which parity cannot repair. Each further loss of a burst therefore
    /// cancels one isolated loss. A jumbo frame does not fit a parity stripe.
    pub fn record_loss(&mut self, path_id: u64, packet_number: u64, byte_count: u16) {
        let previous = self.last_loss.replace((path_id, packet_number));
        if previous.is_some_and(|(id, number)| id == path_id && packet_number.abs_diff(number) <= BURST_PACKET_COUNT) {
            self.recent_loss_count = (self.recent_loss_count - 1.0).max(0.0);
        } else if byte_count <= MAX_STANDARD_DATAGRAM_BYTES {
            self.recent_loss_count += 1.0;
        }
    }

    /// Returns the fraction of packets that are lost at random, unless it is negligible.
    pub fn get_loss_fraction(&self) -> Option<f64> {
        let fraction = self.recent_loss_count / self.recent_sent_count;
        (self.recent_loss_count >= MIN_LOSS_COUNT && fraction >= MIN_LOSS_FRACTION).then_some(fraction)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn send_packets(detector: &mut RandomLossDetector, packet_count: u64, is_lost: impl Fn(u64) -> bool) {
        for _ in 0..packet_count {
            detector.record_sent();
            if is_lost(detector.sent_count) {
                detector.record_loss(0, detector.sent_count, 1400);
            }
        }
    }

    #[test]
    fn two_random_losses_in_a_row_do_not_end_the_estimate() {
        let mut detector = RandomLossDetector::default();
        send_packets(&mut detector, 5002, |number| number % 200 == 0 || number == 5002);
        assert!(detector.get_loss_fraction().is_some_and(|fraction| (0.0045..0.0055).contains(&fraction)));
    }

    #[test]
    fn follows_isolated_losses_and_ignores_bursts() {
        let mut detector = RandomLossDetector::default();
        send_packets(&mut detector, 5000, |number| number % 500 > 490);
        assert!(detector.get_loss_fraction().is_none());
        send_packets(&mut detector, 2000, |number| number % 500 == 250);
        assert!(detector.get_loss_fraction().is_some());
        send_packets(&mut detector, HALVING_PACKET_COUNT, |_| false);
        assert!(detector.get_loss_fraction().is_none());
    }
}
