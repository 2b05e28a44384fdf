//! Detects random packet loss, against which parity helps.

use crate::endpoint::MAX_STANDARD_DATAGRAM_BYTES;

/// A loss within this many packet numbers of the previous one on its path is part of a burst.
const BURST_PACKET_COUNT: u64 = 8;
/// Loss counts as random while the last `LOSS_COUNT` isolated losses lie within this many sent packets: 0.03%.
const WINDOW_PACKET_COUNT: u64 = 10_000;
const LOSS_COUNT: usize = 3;

/// Counts the packets of all connections, because the cause is usually the node's own access link.
#[derive(Debug, Default)]
pub(super) struct RandomLossDetector {
    sent_count: u64,
    /// `sent_count` at the last isolated losses, oldest first.
    loss_positions: [Option<u64>; LOSS_COUNT],
    /// The path and the packet number.
    last_loss: Option<(u64, u64)>,
}

impl RandomLossDetector {
    pub fn record_sent(&mut self) {
        self.sent_count += 1;
    }

    /// A full buffer or an outage drops bursts, which parity cannot repair. Each further loss of a burst therefore
    /// cancels one isolated loss. A jumbo frame does not fit a parity stripe.
    pub fn record_loss(&mut self, path_id: u64, packet_number: u64, byte_count: u16) {
        let previous = self.last_loss.replace((path_id, packet_number));
        if previous.is_some_and(|(id, number)| id == path_id && packet_number.abs_diff(number) <= BURST_PACKET_COUNT) {
            self.loss_positions.rotate_right(1);
            self.loss_positions[0] = None;
        } else if byte_count <= MAX_STANDARD_DATAGRAM_BYTES {
            self.loss_positions.rotate_left(1);
            self.loss_positions[LOSS_COUNT - 1] = Some(self.sent_count);
        }
    }

    pub fn has_random_loss(&self) -> bool {
        self.loss_positions[0].is_some_and(|position| self.sent_count - position < WINDOW_PACKET_COUNT)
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
    fn follows_isolated_losses_and_ignores_bursts() {
        let mut detector = RandomLossDetector::default();
        send_packets(&mut detector, 5000, |number| number % 500 > 490);
        assert!(!detector.has_random_loss());
        send_packets(&mut detector, 2000, |number| number % 500 == 250);
        assert!(detector.has_random_loss());
        send_packets(&mut detector, WINDOW_PACKET_COUNT, |_| false);
        assert!(!detector.has_random_loss());
    }
}
