//! What the gate lets through, by recipient and kind of message, and what reaches the disk.

use std::sync::Arc;

use bytes::Bytes;
use rand::Rng;
use shapeshift_model::Seed;

use super::*;
use crate::genesis::Contact;
use crate::message::{SeedMessage, StepBody, StepMessage, StepTag, TensorKind};
use crate::version::Position;
use crate::{Genesis, GenesisContents, RunConfig, SecretKey};

fn create_key(index: u8) -> SecretKey {
    SecretKey::from_bytes([index; 32])
}

fn create_ledger() -> Ledger {
    let get_key = |index| create_key(index).get_public_key();
    let get_contact = |index| Contact { public_key: get_key(index), addresses: vec!["127.0.0.1:1".to_owned()] };
    Ledger::new(Arc::new(Genesis::new(GenesisContents {
        nonce: [0; 32],
        dataset_digest: [0; 32],
        founders: (10..13).map(get_key).collect(),
        voters: (0..3).map(get_contact).collect(),
        config: RunConfig::default(),
    })))
}

fn create_environment(now: Instant) -> Environment {
    let options = NodeOptions {
        secret_key: create_key(0),
        genesis: None,
        invitation: None,
        addresses: Vec::new(),
        entropy: [0; 32],
        unix_time: Duration::ZERO,
    };
    Environment::new(&options, now)
}

/// Whether `message` reaches the transport when genesis voter 0 sends it to member 1.
fn is_sent(ledger: &Ledger, message: Message) -> bool {
    let (now, expected) = (Instant::now(), message.encode());
    let environment = &mut create_environment(now);
    Context { environment, ledger, now, member_id: MemberId(0), stage_index: 0, incarnation: 1 }
        .send(MemberId(1), message);
    let mut outputs = std::iter::from_fn(|| environment.outbox.poll_output());
    outputs.any(|output| matches!(output, Output::Send { message, .. } if message.encode() == expected))
}

fn create_initial_seed() -> Message {
    Message::Seed(SeedMessage::Seed { epoch: 0, boundary_index: 0, seed: Seed::from_bytes([7; 32]) })
}

#[test]
fn send_a_secret_only_to_its_audience() {
    let ledger = create_ledger();
    assert!(is_sent(&ledger, create_initial_seed()));
    for kind in [TensorKind::Activation, TensorKind::Gradient, TensorKind::Targets] {
        let tag = StepTag { position: Position { step: 1, epoch: 0 }, attempt: 0 };
        let body = StepBody::Tensor {
            kind,
            microbatch_index: 0,
            checksums: Default::default(),
            bytes: Bytes::from_static(&[1]),
        };
        assert!(!is_sent(&ledger, Message::Step(StepMessage { tag, ledger_index: 0, body })), "{kind:?}");
    }
}

#[test]
fn withhold_a_secret_from_a_member_without_a_certificate() {
    let mut ledger = create_ledger();
    ledger.members.get_mut(&MemberId(1)).unwrap().public_key = create_key(99).get_public_key();
    assert!(!is_sent(&ledger, create_initial_seed()));
    assert!(is_sent(&ledger, Message::Seed(SeedMessage::Request { epoch: 0, boundary_index: 0 })));
}

#[test]
fn record_writes_are_bounded_and_only_the_newest_record_is_acknowledged() {
    const NAME: &str = "test.log";
    for seed in 0..200 {
        let (mut rng, mut environment) = (ChaCha20Rng::seed_from_u64(seed), create_environment(Instant::now()));
        // Nothing repeats a failed append or deletion, so a seed has either those or failures.
        let has_failures = seed % 2 == 0;
        let (mut queue, mut disk, mut expected) = (std::collections::VecDeque::new(), Vec::new(), Vec::new());
        for value in 0..200_u32 {
            let record = Bytes::from(crate::encoding::encode_versioned(&value));
            match rng.random_range(0..10) {
                0 if !has_failures => {
                    expected.push(record.clone());
                    environment.store(StorageRequest::AppendLog { name: NAME.into(), record, sync: true });
                }
                1 if !has_failures => {
                    expected.clear();
                    environment.store(StorageRequest::Delete { name: NAME.into() });
                }
                0..4 => {
                    expected = vec![record];
                    environment.store_record(NAME, &value);
                }
                _ => {
                    if let Some(Output::Store { request_id, request }) = queue.pop_front() {
                        let has_succeeded = !has_failures || rng.random_bool(0.7);
                        match request {
                            _ if !has_succeeded => {}
                            StorageRequest::ReplaceLog { records, .. } => disk = records,
                            StorageRequest::AppendLog { record, .. } => disk.push(record),
                            _ => disk.clear(),
                        }
                        environment.handle_storage_result(request_id, has_succeeded);
                    }
                    environment.advance_time(environment.now + Duration::from_millis(200));
                    environment.retry_record_writes();
                }
            }
            queue.extend(std::iter::from_fn(|| environment.outbox.poll_output()));
            assert!(!has_failures || queue.len() <= 1, "seed={seed} queue_length={}", queue.len());
            if !environment.is_record_pending(NAME) && (has_failures || queue.is_empty()) {
                assert_eq!(disk, expected, "seed={seed}");
            }
        }
    }
}
