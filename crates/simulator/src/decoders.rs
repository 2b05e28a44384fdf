//! The decoders of messages and files behind one entry point, for property tests and fuzzing.

use std::sync::LazyLock;

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use shapeshift_model::{CodecConfig, GradientCodec, RowCodec, RowCoding, StageState, decode_rows};
use shapeshift_protocol::ledger::admission::{FounderAction, InvitationToken, Proposal};
use shapeshift_protocol::message::FeedMessage;
use shapeshift_protocol::{Genesis, Ledger, Message, Status, read_stored_ledger};
use shapeshift_storage::{FileSystem, MemoryFileSystem, Store, read_contents};

use crate::Options;
use crate::invalid_input::WARM_UP_DURATION;
use crate::mutation::mutate_bytes;
use crate::samples::{SampleKind, collect_samples};
use crate::world::World;

const MESSAGE_SAMPLE_COUNT: usize = 100;

/// The ledger of a training cluster, and valid inputs for every decoder.
static FIXTURE: LazyLock<(Ledger, Vec<Vec<u8>>)> = LazyLock::new(|| {
    let mut world = World::new(0, Options::default());
    world.run_until(WARM_UP_DURATION);
    let (ledger, machine) = (world.consensus.ledger.clone(), &world.machines[world.machines.len() - 1]);
    let mut samples = vec![
        ledger.to_bytes(),
        Message::Feed(FeedMessage::Snapshot(world.endorse_snapshot(&ledger).expect("the run has a voter")))
            .encode()
            .to_vec(),
        serde_json::to_vec(&ledger.genesis).expect("a genesis is serializable"),
        world.scenario.sign_proposal(FounderAction::Pause, [0; 16], Default::default()).to_string().into_bytes(),
    ];
    samples.extend(machine.invitation.iter().map(|token| token.to_string().into_bytes()));
    let names = machine.disk.list_files().expect("the disk works");
    samples.extend(names.iter().filter_map(|name| machine.disk.read_file(name).ok()));
    let contents = read_contents(&machine.disk).expect("the disk works");
    samples.extend(contents.logs.values().flatten().map(|record| record.to_vec()));
    // The messages span a whole run, because at any one moment a fault may have stopped the traffic.
    let messages: Vec<_> = collect_samples(0).into_iter().filter(|sample| sample.kind == SampleKind::Message).collect();
    for message in messages.iter().step_by(messages.len().div_ceil(MESSAGE_SAMPLE_COUNT)) {
        // Most changes to a compressed message end in zstd, so its uncompressed form is a sample too.
        samples.extend([message.bytes.clone(), [&message.bytes[..1], &message.get_record()].concat()]);
    }
    (ledger, samples)
});

/// Returns a valid input with a few changes, which `seed` determines.
pub fn draw_mutated_sample(seed: u64) -> Vec<u8> {
    let (samples, mut rng) = (&FIXTURE.1, ChaCha8Rng::seed_from_u64(seed));
    let mut bytes = samples[seed as usize % samples.len()].clone();
    (0..=seed % 3).for_each(|_| mutate_bytes(&mut rng, &mut bytes));
    bytes
}

/// Passes `bytes` to every decoder, and uses each result. Returns how many decoders accepted them.
pub fn run_decoders(bytes: &[u8]) -> usize {
    let mut ledger = FIXTURE.0.clone();
    let (model, text) = (ledger.get_config().model.clone(), String::from_utf8_lossy(bytes));
    let codec = GradientCodec::new(&model, 1, &CodecConfig::default());
    let whitened_config = CodecConfig { row_coding: RowCoding::Whitened, ..CodecConfig::default() };
    let has_commands = ledger.apply_entry(ledger.index + 1, bytes).is_ok_and(|results| !results.is_empty());
    let results = [
        has_commands && Status::from_ledger(&ledger).is_initialized,
        Message::decode(bytes).map(|message| message.encode()).is_ok(),
        Ledger::from_bytes(bytes).map(|ledger| Status::from_ledger(&ledger)).is_ok(),
        serde_json::from_slice::<Genesis>(bytes).is_ok_and(|genesis| genesis.validate().is_ok()),
        text.parse::<InvitationToken>().is_ok(),
        text.parse::<Proposal>().is_ok(),
        (0..model.stage_count).any(|stage_index| StageState::from_safetensors(&model, stage_index, bytes).is_ok()),
        [4, 8, 32].into_iter().any(|bits| decode_rows(bytes, 4, model.width, bits).is_ok()),
        RowCodec::for_activations(&model, &whitened_config).decode(bytes, 4).is_ok(),
        codec.decode(bytes).is_ok(),
        decode_ledger_log(bytes),
    ];
    results.into_iter().filter(|is_accepted| *is_accepted).count()
}

/// Reads `bytes` as the file of the ledger's log, and then as a record that is appended to it.
fn decode_ledger_log(bytes: &[u8]) -> bool {
    let disk = MemoryFileSystem::new();
    disk.append_file("ledger.log", bytes).expect("the disk works");
    let Ok((_, mut contents)) = Store::open(disk) else { return false };
    contents.logs.entry("ledger.log".to_owned()).or_default().push(Bytes::copy_from_slice(bytes));
    read_stored_ledger(&contents.into()).is_ok_and(|ledger| ledger.is_some())
}
