//! Flow control for tensors and gradient parts (journal/send-credits.md).
//!
//! Each peer has a window of bytes that may be in the transport's queue. Further messages wait here, where they share
//! their buffers with the step that retains them, and where those that the ledger makes obsolete can be withdrawn.

use std::collections::{BTreeMap, VecDeque};

use crate::identity::PublicKey;
use crate::io::{Output, SendCredit};
use crate::message::Message;

/// Keeps a 10 Gbit/s link busy while the event loop is late by 10 ms.
const DEFAULT_WINDOW_BYTES: usize = 16 << 20;
/// Credit returns in this many parts a window, so that a small tensor causes no input of its own.
const REQUESTS_PER_WINDOW: usize = 4;

#[derive(Default)]
struct PeerWindow {
    /// Bytes that were passed to the transport, and whose credit has not returned.
    spent_bytes: usize,
    /// The part of `spent_bytes` that no `Output::RequestCredit` covers yet.
    unrequested_bytes: usize,
    waiting_messages: VecDeque<(usize, Message)>,
    waiting_bytes: usize,
}

pub(crate) struct SendWindows {
    pub window_bytes: usize,
    /// Only members of the ledger receive tensors, which bounds the entries.
    peers: BTreeMap<PublicKey, PeerWindow>,
}

impl Default for SendWindows {
    fn default() -> Self {
        Self { window_bytes: DEFAULT_WINDOW_BYTES, peers: BTreeMap::new() }
    }
}

impl PeerWindow {
    /// Any remaining credit admits a message, so one that is larger than the window is sent too.
    fn release_messages(&mut self, peer: PublicKey, window_bytes: usize, outputs: &mut VecDeque<Output>) {
        while self.spent_bytes < window_bytes
            && let Some((byte_count, message)) = self.waiting_messages.pop_front()
        {
            self.waiting_bytes -= byte_count;
            self.spent_bytes += byte_count;
            self.unrequested_bytes += byte_count;
            outputs.push_back(Output::Send { peer, message });
            if self.unrequested_bytes >= window_bytes / REQUESTS_PER_WINDOW {
                let byte_count = std::mem::take(&mut self.unrequested_bytes);
                outputs.push_back(Output::RequestCredit(SendCredit { peer, byte_count }));
            }
        }
    }
}

impl SendWindows {
    /// Sends `message`, whose payload has `byte_count` bytes, once `peer` has credit.
    pub fn send_message(
        &mut self,
        peer: PublicKey,
        byte_count: usize,
        message: Message,
        outputs: &mut VecDeque<Output>,
    ) {
        let window = self.peers.entry(peer).or_default();
        window.waiting_bytes += byte_count;
        let index = window.waiting_messages.partition_point(|(_, other)| other.get_rank() <= message.get_rank());
        window.waiting_messages.insert(index, (byte_count, message));
        window.release_messages(peer, self.window_bytes, outputs);
    }

    pub fn return_credit(&mut self, credit: SendCredit, outputs: &mut VecDeque<Output>) {
        if let Some(window) = self.peers.get_mut(&credit.peer) {
            window.spent_bytes -= credit.byte_count;
            window.release_messages(credit.peer, self.window_bytes, outputs);
        }
    }

    /// The bytes for `peer` that wait here or may be in the transport's queue.
    pub fn get_backlog_bytes(&self, peer: &PublicKey) -> usize {
        self.peers.get(peer).map_or(0, |window| window.spent_bytes + window.waiting_bytes)
    }

    pub fn has_waiting_messages(&self, peer: &PublicKey) -> bool {
        self.peers.get(peer).is_some_and(|window| !window.waiting_messages.is_empty())
    }

    pub fn discard_waiting_messages(&mut self, is_obsolete: impl Fn(&Message) -> bool) {
        for window in self.peers.values_mut() {
            window.waiting_messages.retain(|(_, message)| !is_obsolete(message));
            window.waiting_bytes = window.waiting_messages.iter().map(|(byte_count, _)| byte_count).sum();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::{FeedMessage, StepBody, StepMessage, StepTag, TensorKind};
    use crate::version::Position;

    const PEERS: [PublicKey; 2] = [PublicKey([1; 32]), PublicKey([2; 32])];

    fn get_index(message: &Message) -> u64 {
        let Message::Feed(FeedMessage::Request { index }) = message else { panic!("unexpected {message:?}") };
        *index
    }

    fn send_messages(windows: &mut SendWindows, peer: PublicKey, count: u64, byte_count: usize) -> VecDeque<Output> {
        let mut outputs = VecDeque::new();
        for index in 0..count {
            windows.send_message(peer, byte_count, Message::Feed(FeedMessage::Request { index }), &mut outputs);
        }
        outputs
    }

    /// Acts as a transport that sends one message at a time. Returns the indices, and the longest queue.
    fn drain_outputs(windows: &mut SendWindows, mut outputs: VecDeque<Output>) -> (Vec<u64>, usize) {
        let (mut indices, mut max_count) = (Vec::new(), 0);
        loop {
            max_count = max_count.max(outputs.iter().filter(|output| matches!(output, Output::Send { .. })).count());
            match outputs.pop_front() {
                Some(Output::Send { message, .. }) => indices.push(get_index(&message)),
                Some(Output::RequestCredit(credit)) => windows.return_credit(credit, &mut outputs),
                _ => return (indices, max_count),
            }
        }
    }

    #[test]
    fn sends_every_message_in_order_within_the_window() {
        for byte_count in [100_000, 5 << 20, 1 << 30] {
            let mut windows = SendWindows::default();
            let outputs = send_messages(&mut windows, PEERS[0], 500, byte_count);
            let expected = ((0..500).collect(), DEFAULT_WINDOW_BYTES.div_ceil(byte_count));
            assert_eq!(drain_outputs(&mut windows, outputs), expected);
        }
    }

    #[test]
    fn blocked_peer_delays_no_other_and_loses_only_obsolete_messages() {
        let mut windows = SendWindows::default();
        let [blocked_outputs, outputs] = PEERS.map(|peer| send_messages(&mut windows, peer, 4, DEFAULT_WINDOW_BYTES));
        assert_eq!(drain_outputs(&mut windows, outputs).0, [0, 1, 2, 3]);
        windows.discard_waiting_messages(|message| get_index(message) == 2);
        assert_eq!(drain_outputs(&mut windows, blocked_outputs).0, [0, 1, 3]);
        assert_eq!(windows.get_backlog_bytes(&PEERS[0]), 0);
    }

    #[test]
    #[should_panic(expected = "known issue: the steps share one window")]
    fn known_issue_fresh_activation_passes_a_full_window_of_the_next_step() {
        let create_activation = |step, microbatch_index| {
            let (tag, kind) = (StepTag { position: Position { step, epoch: 0 }, attempt: 0 }, TensorKind::Activation);
            let body =
                StepBody::Tensor { kind, microbatch_index, checksums: Default::default(), bytes: Default::default() };
            Message::Step(StepMessage { tag, ledger_index: 0, body })
        };
        let (mut windows, mut outputs) = (SendWindows::default(), VecDeque::new());
        for (step, index) in (0..8).map(|index| (2, index)).chain([(1, 0)]) {
            windows.send_message(PEERS[0], DEFAULT_WINDOW_BYTES / 8, create_activation(step, index), &mut outputs);
        }
        let count_sent = |step| {
            let is_match = |output: &&Output| matches!(output, Output::Send { message: Message::Step(message), .. } if message.tag.position.step == step);
            outputs.iter().filter(is_match).count()
        };
        assert!(count_sent(2) > 0);
        assert_eq!(count_sent(1), 1, "known issue: the steps share one window");
    }
}
