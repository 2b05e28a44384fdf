//! Delivers the last charges of a gateway that a newer process has replaced, or that was removed.
//!
//! Peers close this process's connections, so it sends the signed charges from a temporary identity.

use std::time::Duration;

use shapeshift_network::{Network, NetworkConfig, NetworkError, Priority};
use shapeshift_protocol::genesis::Contact;
use shapeshift_protocol::io::Input;
use shapeshift_protocol::ledger::serving::FinalCharges;
use shapeshift_protocol::message::{AdmissionMessage, Message};

use crate::driver::Driver;
use crate::handle::Command;
use crate::transport::list_addresses;

/// Outlasts an election, because the replaced process may have been the coordinator.
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct ChargeSubmission {
    parts: Vec<FinalCharges>,
    voters: Vec<Contact>,
    trusted_addresses: Vec<String>,
}

impl Driver {
    /// Stops the HTTP server after the event loop has ended, and returns the uncommitted charges, if there are any.
    pub(crate) async fn collect_final_charges(&mut self) -> Option<ChargeSubmission> {
        self.inference.stop_http().await;
        while let Ok(command) = self.commands.try_recv() {
            if let Command::Input(input @ Input::Serving { .. }) = command {
                self.handle_input(input);
            }
        }
        let (parts, ledger) = (self.node.sign_final_charges(), self.node.get_ledger()?);
        let trusted_addresses = [list_addresses(&ledger.genesis.voters), self.settings.allowed_relays.clone()].concat();
        (!parts.is_empty()).then(|| ChargeSubmission { parts, voters: ledger.get_voter_contacts(), trusted_addresses })
    }
}

impl ChargeSubmission {
    /// `config` is that of the node's own network.
    pub async fn submit_charges(self, mut config: NetworkConfig) {
        let answer_count: usize = self.parts.iter().map(|part| part.settlements.len()).sum();
        config.listen.set_port(0);
        // A reply names only a request ID, which is unique within one incarnation. Each therefore gets its own identity.
        let send_all_parts = async {
            for parts in self.parts.chunk_by(|first, second| first.incarnation == second.incarnation) {
                config.secret_key = rand::random();
                self.send_parts(config.clone(), parts).await?;
            }
            Ok::<_, NetworkError>(())
        };
        match tokio::time::timeout(SUBMISSION_TIMEOUT, send_all_parts).await {
            Ok(Ok(())) => tracing::info!(answer_count, "settled the last charges of this process"),
            Ok(Err(error)) => tracing::error!(answer_count, %error, "cannot send the last charges of this process"),
            Err(_) => {
                tracing::error!(answer_count, "no voter has settled the last charges within {SUBMISSION_TIMEOUT:?}")
            }
        }
    }

    async fn send_parts(&self, config: NetworkConfig, parts: &[FinalCharges]) -> Result<(), NetworkError> {
        let (network, mut incoming) = Network::bind(config).await?;
        network.trust_addresses(self.trusted_addresses.clone());
        self.voters.iter().for_each(|voter| network.set_peer_addresses(voter.public_key.0, voter.addresses.clone()));
        for part in parts {
            let expected_id = part.settlements[0].request_id;
            let bytes = Message::Admission(AdmissionMessage::FinalCharges(Box::new(part.clone()))).encode();
            loop {
                self.voters.iter().for_each(|voter| network.send(voter.public_key.0, Priority::Control, bytes.clone()));
                let receive_reply = async {
                    while let Some(reply) = incoming.recv().await {
                        if let Ok(Message::Admission(AdmissionMessage::FinalChargesSettled { first_request_id })) =
                            Message::decode(&reply.bytes)
                            && first_request_id == expected_id
                        {
                            break;
                        }
                    }
                };
                if tokio::time::timeout(RETRY_INTERVAL, receive_reply).await.is_ok() {
                    break;
                }
            }
        }
        network.close().await;
        Ok(())
    }
}
