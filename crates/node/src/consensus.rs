//! Runs the ledger on the consensus crate.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use shapeshift_consensus::{Consensus, ConsensusConfig, Event, Generation, PeerId, Role, StateMachine, StoredState};
use shapeshift_migration::{MigratingLedger, MigrationError};
use shapeshift_protocol::encoding::DecodeError;
use shapeshift_protocol::genesis::Genesis;
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::io::{ConsensusEvent, ConsensusRequest, Input, SettledVoters};
use shapeshift_protocol::ledger::evidence::{ProposedEntry, VerifiedEntry};
use shapeshift_protocol::ledger::size_limits::get_snapshot_interval_factor;
use shapeshift_protocol::ledger::{Entry, Ledger};
use shapeshift_storage::OsFileSystem;

use crate::driver::Driver;
use crate::error::NodeError;

/// Consensus keeps its own copy of the ledger, from which it takes snapshots.
struct LedgerMachine {
    ledger: MigratingLedger,
    /// The events that replace the one which consensus reports next, for the last snapshot or entry.
    events: Arc<Mutex<Vec<ConsensusEvent>>>,
}

impl LedgerMachine {
    /// Publishes `events`, or the converted ledger if the last snapshot or entry was of an earlier release.
    fn publish_events(
        &self,
        is_converted: Result<bool, MigrationError>,
        events: Vec<ConsensusEvent>,
    ) -> Result<(), String> {
        // After a failed replay, the protocol must not apply the entry either.
        let is_replaced = matches!(is_converted, Ok(true) | Err(MigrationError::UnreplayableEntry { .. }));
        let events = if is_replaced { vec![ConsensusEvent::Restored(self.snapshot().into())] } else { events };
        *self.events.lock().expect("no holder panics") = events;
        is_converted.map(drop).map_err(|error| error.to_string())
    }

    fn verify_entry(&self, index: u64, bytes: &[u8]) -> Result<VerifiedEntry, DecodeError> {
        let (ledger, proposed) = (self.ledger.get_ledger(), ProposedEntry::decode(bytes)?);
        // Earlier releases wrote no evidence, and the ledger skips the entries that it already has.
        if ledger.awaits_adoption() || index <= ledger.index {
            return Ok(VerifiedEntry { bytes: proposed.entry, error: None });
        }
        ledger.verify_entry(proposed)
    }
}

impl StateMachine for LedgerMachine {
    fn apply(&mut self, index: u64, command: &[u8]) -> Result<(), String> {
        // Without events, the protocol gets `command` itself, fails to decode it too, and exits with the reason.
        self.events.lock().expect("no holder panics").clear();
        let VerifiedEntry { bytes, error } = self.verify_entry(index, command).map_err(|error| error.to_string())?;
        let previous_index = self.ledger.get_applied_index();
        let is_converted = self.ledger.apply_entry(index, &bytes);
        let committed = ConsensusEvent::Committed(Entry { previous_index, index, bytes });
        let rejection = error.map(|error| ConsensusEvent::EvidenceRejected { ledger_index: index, error });
        self.publish_events(is_converted, [committed].into_iter().chain(rejection).collect())
    }

    fn take_compaction_request(&mut self) -> bool {
        self.ledger.take_compaction_request()
    }

    fn snapshot(&self) -> Vec<u8> {
        self.ledger.get_ledger().to_bytes()
    }

    fn restore(&mut self, snapshot: &[u8]) -> Result<(), String> {
        let is_converted = self.ledger.restore_snapshot(snapshot);
        self.publish_events(is_converted, Vec::new())
    }
}

/// Starts this node's member. It sends its messages directly, without passing through the event loop.
pub(crate) fn start_consensus(driver: &Driver, genesis: Arc<Genesis>) -> Result<Consensus, NodeError> {
    let generation = match driver.node.get_ledger() {
        Some(ledger) if ledger.get_generation_number() > 0 => get_recovered_generation(ledger),
        _ => Generation::from_genesis(genesis.voters.iter().map(|voter| voter.public_key.0)),
    };
    let directory = driver.directory.get_consensus_path(generation.number);
    // A first voter that has lost its ledger must not help to form the run a second time.
    let min_index = u64::from(driver.contact_files.has_run_begun());
    let witnessed_index = driver.node.get_ledger().map_or(0, |ledger| ledger.index).max(min_index);
    let mut config = ConsensusConfig { witnessed_index, ..ConsensusConfig::new(driver.identity.0, generation) };
    let ledger_byte_count = driver.node.get_ledger().map_or(0, Ledger::count_bytes);
    config.snapshot_interval *= get_snapshot_interval_factor(ledger_byte_count) as u64;
    let file_system = driver.disk_emulator.wrap_file_system(OsFileSystem::open(directory)?);
    let (transport, handle) = (driver.transport.clone(), driver.handle.clone());
    let ledger = MigratingLedger::new(Ledger::new(genesis), driver.node.get_ledger().cloned());
    let machine = LedgerMachine { ledger, events: Arc::default() };
    let published_events = machine.events.clone();
    let handle_event = move |event| {
        let event = match event {
            Event::Committed { .. } | Event::Restored { .. }
                if let events = std::mem::take(&mut *published_events.lock().expect("no holder panics"))
                    && !events.is_empty() =>
            {
                return events.into_iter().for_each(|event| handle.send_input(Input::Consensus(event)));
            }
            Event::Send { peer, bytes } => return transport.send_consensus_message(PublicKey(peer), &bytes),
            Event::Committed { previous_index, index, bytes } => {
                ConsensusEvent::Committed(Entry { previous_index, index, bytes })
            }
            Event::Restored { snapshot, .. } => ConsensusEvent::Restored(snapshot),
            Event::Leader { peer, term } => ConsensusEvent::Leader { peer: peer.map(PublicKey), term },
            Event::WitnessesRequired => ConsensusEvent::WitnessesRequired,
            Event::Voters(settled) => ConsensusEvent::Voters(settled.map(|settled| SettledVoters {
                voters: settled.voters.into_iter().map(PublicKey).collect(),
                responders: settled.responders.into_iter().map(PublicKey).collect(),
            })),
        };
        handle.send_input(Input::Consensus(event));
    };
    Ok(Consensus::start(config, file_system, machine, handle_event)?)
}

/// Consensus uses the snapshot only if no later index is witnessed, and then `ledger` is the generation's first ledger.
fn get_recovered_generation(ledger: &Ledger) -> Generation {
    let generation = ledger.get_generation();
    let (index, term) = (generation.first_index, generation.first_index);
    Generation {
        number: generation.number,
        voters: generation.voters.iter().map(|voter| voter.0).collect(),
        initial_state: Some(StoredState { index, term, snapshot: ledger.to_bytes().into() }),
    }
}

pub(crate) fn submit_request(consensus: &Consensus, request: ConsensusRequest) {
    match request {
        ConsensusRequest::Propose(command) => consensus.propose(command),
        ConsensusRequest::SetVoters { voters, term } => {
            consensus.set_voters(voters.iter().map(|voter| voter.0).collect(), term)
        }
        ConsensusRequest::SurveyVoters(peers) => consensus.survey_voters(peers.iter().map(|peer| peer.0).collect()),
        ConsensusRequest::TransferLeadership(successor) => consensus.transfer_leadership(successor.0),
        ConsensusRequest::SetWitnessedIndex(index) => consensus.set_witnessed_index(index),
        ConsensusRequest::SetWitnessedTerm(term) => consensus.set_witnessed_term(term),
        ConsensusRequest::SetCandidacy(is_candidate) => consensus.set_candidacy(is_candidate),
        ConsensusRequest::ConfirmWitnessQuorum => consensus.confirm_witness_quorum(),
        ConsensusRequest::DiscardLog => unreachable!("the driver replaces the member"),
    }
}

/// Says why this member takes no part in consensus, if it does not.
pub(crate) fn get_wait_reason(consensus: &Consensus) -> Option<String> {
    let status = consensus.get_status();
    let list_keys = |peers: &BTreeSet<PeerId>| peers.iter().copied().map(PublicKey).collect::<Vec<_>>();
    match status.role {
        Role::Suspended(reason) => Some(format!("consensus is suspended on this node: {reason}")),
        Role::Inquiring | Role::AwaitingWitnesses if !status.awaited_peers.is_empty() => {
            Some(format!("consensus is waiting for the voters {:?}", list_keys(&status.awaited_peers)))
        }
        _ if status.leader.is_none() && !status.lost_voters.is_empty() => Some(format!(
            "{} of {} voters have lost their consensus log and cannot vote: {:?}",
            status.lost_voters.len(),
            status.voters.len(),
            list_keys(&status.lost_voters)
        )),
        _ => None,
    }
}

/// Names the voters that `ledger` lists as reachable and that cannot vote yet, because consensus follows the ledger.
pub(crate) fn describe_uncounted_voters(consensus: &Consensus, ledger: &Ledger, identity: PublicKey) -> Option<String> {
    let status = consensus.get_status();
    // Without a leader, this member's log may be outdated.
    let is_known = |key: &PublicKey| status.leader.is_some() || (*key == identity && status.role == Role::Learner);
    let is_counted = |PublicKey(peer): &PublicKey| {
        status.voters.contains(peer) && !status.incoming_voters.contains(peer) && !status.lost_voters.contains(peer)
    };
    let keys = ledger.get_voter_ids().filter(|id| ledger.is_live(*id)).map(|id| ledger.members[&id].public_key);
    let keys = Vec::from_iter(keys.filter(|key| is_known(key) && !is_counted(key)).map(|key| key.to_string()));
    (!keys.is_empty()).then(|| {
        format!(
            "consensus does not count the vote of {} yet, so stage 0 tolerates fewer failures than its replicas \
             suggest; stop no other voter until then",
            keys.join(", ")
        )
    })
}

#[cfg(test)]
mod tests {
    use shapeshift_protocol::genesis::{Contact, GenesisContents};
    use shapeshift_protocol::identity::SecretKey;
    use shapeshift_protocol::ledger::evidence::EvidenceError;
    use shapeshift_protocol::ledger::{MemberId, Registration};

    use super::*;

    #[test]
    fn voter_reports_and_applies_only_the_commands_with_valid_evidence() {
        let keys = [1, 2].map(|byte| SecretKey::from_bytes([byte; 32]));
        let voters =
            keys.iter().map(|key| Contact { public_key: key.get_public_key(), addresses: Vec::new() }).collect();
        let (config, founders, dataset_digest, nonce) = Default::default();
        let mut ledger =
            Ledger::new(Genesis::new(GenesisContents { config, founders, voters, dataset_digest, nonce }).into());
        let mut machine = LedgerMachine { ledger: MigratingLedger::new(ledger.clone(), None), events: Arc::default() };
        let submissions =
            [0, 1].map(|id| Registration::new(&ledger, MemberId(id), 7, &[], &keys[0]).into_submission(&ledger));
        machine.apply(2, &ProposedEntry::new(&ledger, submissions.into()).encode()).unwrap();

        let events = machine.events.lock().unwrap().clone();
        let [ConsensusEvent::Committed(entry), ConsensusEvent::EvidenceRejected { ledger_index: 2, error }] =
            &events[..]
        else {
            panic!("unexpected events {events:?}")
        };
        assert_eq!((entry.previous_index, error), (0, &EvidenceError::InvalidSignature(MemberId(1))));
        ledger.apply_entry(entry.index, &entry.bytes).unwrap();
        assert_eq!(ledger.to_bytes(), machine.snapshot());
        assert!(ledger.members.values().map(|member| member.incarnation).eq([7, 0]));
    }
}
