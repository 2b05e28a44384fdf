//! The queue of a node's outputs. It has no public method that sends a message, so a role cannot bypass the gate.

use std::collections::VecDeque;
use std::sync::Arc;

use super::send_credit::SendWindows;
use crate::genesis::Genesis;
use crate::identity::PublicKey;
use crate::inference::ServingResponse;
use crate::io::{ConsensusRequest, ExitReason, Output, SendCredit};
use crate::ledger::Entry;
use crate::ledger::evidence::Submission;
use crate::message::Message;

pub(crate) struct Outbox {
    pub(super) public_key: PublicKey,
    pub(super) outputs: VecDeque<Output>,
    pub(super) send_windows: SendWindows,
    /// Messages that this node has sent to itself.
    loopback: VecDeque<Message>,
    pub consensus_requests: Vec<ConsensusRequest>,
}

impl Outbox {
    pub(super) fn new(public_key: PublicKey) -> Self {
        Self {
            public_key,
            outputs: VecDeque::new(),
            send_windows: SendWindows::default(),
            loopback: VecDeque::new(),
            consensus_requests: Vec::new(),
        }
    }

    /// The caller has checked that `peer` may receive `message`.
    pub(super) fn enqueue_message(&mut self, peer: PublicKey, message: Message) {
        if peer == self.public_key {
            self.loopback.push_back(message);
        } else if let Some(byte_count) = message.get_tensor_byte_count() {
            self.send_windows.send_message(peer, byte_count, message, &mut self.outputs);
        } else {
            self.outputs.push_back(Output::Send { peer, message });
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn poll_loopback(&mut self) -> Option<Message> {
        self.loopback.pop_front()
    }

    pub fn set_window_bytes(&mut self, byte_count: usize) {
        self.send_windows.window_bytes = byte_count;
    }

    pub(super) fn return_credit(&mut self, credit: SendCredit) {
        self.send_windows.return_credit(credit, &mut self.outputs);
    }

    /// Withdraws obsolete messages that still wait for credit.
    pub fn discard_waiting_messages(&mut self, is_obsolete: impl Fn(&Message) -> bool) {
        self.send_windows.discard_waiting_messages(is_obsolete);
    }

    pub fn connect_peers(&mut self, peers: impl IntoIterator<Item = PublicKey>) {
        self.outputs.extend(peers.into_iter().map(Output::Connect));
    }

    pub fn set_addresses(&mut self, peer: PublicKey, addresses: Vec<String>) {
        self.outputs.push_back(Output::SetAddresses { peer, addresses });
    }

    pub fn request_consensus(&mut self, request: ConsensusRequest) {
        self.consensus_requests.push(request);
    }

    pub fn divert_proposal(&mut self, ledger_index: u64, submissions: Vec<Submission>) {
        self.outputs.push_back(Output::Proposal { ledger_index, submissions });
    }

    pub fn report_commit(&mut self, entry: Entry) {
        self.outputs.push_back(Output::Committed(entry));
    }

    pub fn report_genesis(&mut self, genesis: Arc<Genesis>) {
        self.outputs.push_back(Output::GenesisReceived(genesis));
    }

    pub fn report_admission(&mut self, genesis: Arc<Genesis>, stage_index: usize) {
        self.outputs.push_back(Output::Admitted { genesis, stage_index });
    }

    pub fn answer_request(&mut self, request_id: u64, response: ServingResponse) {
        self.outputs.push_back(Output::Serving { request_id, response });
    }

    pub fn request_exit(&mut self, reason: ExitReason) {
        self.outputs.push_back(Output::Exit(reason));
    }
}
