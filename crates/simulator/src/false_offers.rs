//! Replicas push operations to their stage that the ledger has not prescribed, with the digests that they produce.

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use shapeshift_model::{GradientSum, ReductionCodec, Residual, Seed, StageState};
use shapeshift_protocol::blob::Blob;
use shapeshift_protocol::ledger::Transition;
use shapeshift_protocol::message::{OperationOffer, TransferMessage};
use shapeshift_protocol::version::{Digest, Version, VersionRecord};
use shapeshift_protocol::{Ledger, Message};

use crate::world::World;

/// About one a second.
const FORGERY_PROBABILITY_PER_TICK: f64 = 0.02;

/// What is false about an offer.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Forgery {
    /// A fold with other seeds, whose record names the ledger's commitments.
    Seeds,
    /// An update with a zero gradient.
    Gradient,
    /// The same with half of the scheduled learning rate.
    LearningRate,
}

/// A pushed operation and its result.
pub struct FalseOffer {
    pub messages: Vec<Message>,
    pub version: Version,
    pub state: StageState,
}

/// Forges the operation after `parent`, or returns `None` if the ledger schedules none to which `forgery` applies.
pub fn forge_offer(ledger: &Ledger, parent: Version, state: &StageState, forgery: Forgery) -> Option<FalseOffer> {
    let (config, stage_index) = (ledger.get_config(), state.get_weights().get_stage_index());
    let transition = ledger.get_transition(Some(parent.position))?;
    let position = transition.get_position();
    let create_record = |state: &StageState, seed_commitments, training_loss| VersionRecord {
        version: Version { position, digest: Digest(state.get_digest()) },
        parent: Some(parent),
        attempt: ledger.attempt,
        seed_commitments,
        training_loss,
        checksum: None,
        ignored_target_count: None,
        plan_revision: None,
    };
    let (record, state, offer, chunk) = match (transition, forgery) {
        (Transition::Fold(_), Forgery::Seeds) => {
            let commitments = ledger.get_seed_commitments(position.epoch, stage_index)?;
            let seeds = Vec::from_iter(commitments.iter().map(|commitment| Seed::from_bytes(commitment.0)));
            let state = state.fold(&seeds[0], seeds.get(1), shapeshift_model::FoldKind::Boundary);
            (create_record(&state, commitments, None), state, OperationOffer::Fold { seeds }, None)
        }
        (Transition::Update(_), Forgery::Gradient | Forgery::LearningRate) => {
            let factor = if forgery == Forgery::LearningRate { 0.5 } else { 1.0 };
            let learning_rate_scale = factor * ledger.get_learning_rate_scale(position.step);
            let codec = ReductionCodec::new(&config.model, stage_index, &config.codec);
            let zero_sum = GradientSum::new(state.get_weights());
            let (gradient, _) = codec.encode(state, &zero_sum, &Residual::default(), 0..codec.get_block_count());
            let optimizer = config.get_stage_config(stage_index).get_stage_optimizer();
            let state = state.apply_update(&optimizer, &config.codec, learning_rate_scale, &gradient).ok()?;
            let record =
                create_record(&state, Vec::new(), (stage_index + 1 == ledger.get_stage_count()).then_some(1.0));
            let blob = Blob::new(record.version, gradient.into());
            let offer = OperationOffer::Update {
                learning_rate_scale,
                root: blob.id.root,
                byte_count: blob.byte_count,
                setting_changes: ledger.get_update_changes(),
            };
            let bytes = blob.read_chunk(0).map(Box::new);
            (record, state, offer, Some(TransferMessage::Chunk { blob_id: blob.id, chunk_index: 0, bytes }))
        }
        _ => return None,
    };
    let version = record.version;
    let successors = TransferMessage::Successors { operations: vec![(record, offer)], is_pushed: true };
    Some(FalseOffer {
        messages: [successors].into_iter().chain(chunk).map(Message::Transfer).collect(),
        version,
        state,
    })
}

impl World {
    /// Sometimes has a random replica push a false successor of the saved version to its whole stage.
    pub(crate) fn send_false_offer(&mut self) -> Option<()> {
        let ledger = self.rng.random_bool(FORGERY_PROBABILITY_PER_TICK).then_some(&self.consensus.ledger)?;
        let stage_index = self.rng.random_range(0..ledger.get_stage_count());
        let replicas =
            ledger.replicas[stage_index].iter().map(|id| self.machine_indices[&ledger.members[id].public_key]);
        let (sender, recipients) = (replicas.clone().choose(&mut self.rng)?, Vec::from_iter(replicas));
        let parent = ledger.get_saved_version(stage_index)?;
        // A vetted replica is trusted with the gradient, as it is with its contribution.
        let forgery = match ledger.get_transition(Some(parent.position))? {
            Transition::Fold(_) => Forgery::Seeds,
            Transition::Update(_) if self.is_vetted(sender) => Forgery::LearningRate,
            Transition::Update(_) => *[Forgery::Gradient, Forgery::LearningRate].choose(&mut self.rng)?,
        };
        let offer =
            forge_offer(ledger, parent, self.checkers.find_saved_state(parent.position, stage_index)?, forgery)?;
        self.trace(sender, format_args!("FAULT false offer: {forgery:?}"));
        self.statistics.false_offer_count += 1;
        for recipient in recipients.into_iter().filter(|recipient| *recipient != sender) {
            offer
                .messages
                .iter()
                .for_each(|message| self.schedule_message(sender, recipient, self.scenario.one_way_delay, message));
        }
        Some(())
    }
}
