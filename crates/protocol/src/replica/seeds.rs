//! Distributes the secret seeds of a rotation and starts the fold.
//!
//! The lead of the stage after a boundary draws its seed. If that fails, others propose; the ledger records the first
//! commitment that a quorum on both sides holds, and only that seed is folded.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use shapeshift_model::Seed;
use shapeshift_model::compute::DeriveJob;

use super::chain::{Chain, Derivation};
use crate::context::Context;
use crate::event::Event;
use crate::io::InitialWeights;
use crate::ledger::{Ledger, MemberId};
use crate::message::{Message, SeedMessage, SeedName};
use crate::version::{Digest, Position};

const RESEND_INTERVAL: Duration = Duration::from_millis(500);
/// While a boundary has no commitment, the next replica also proposes after each such period.
const PROPOSER_TIMEOUT: Duration = Duration::from_secs(2);
const REQUESTED_PEER_COUNT: usize = 4;
/// An agreed seed that no peer supplies for this long is reported as lost.
const LOSS_TIMEOUT: Duration = Duration::from_secs(3);

/// This stage's part of a rotation. It outlives the ledger's record of it if this replica folds late.
struct PendingFold {
    position: Position,
    attempt: u64,
    is_initial: bool,
    commitments: Option<Vec<Digest>>,
    start_time: Instant,
    resend_time: Option<Instant>,
    missing_since: Option<Instant>,
}

#[derive(Default)]
pub(super) struct SeedExchange {
    pub initial_weights: Option<InitialWeights>,
    /// By epoch.
    folds: BTreeMap<u64, PendingFold>,
    /// At most one seed for each epoch, boundary and sender. Dropping a seed zeroizes it.
    seeds: BTreeMap<(u64, usize, MemberId), (Digest, Seed)>,
}

impl SeedExchange {
    pub fn observe_ledger(&mut self, context: &Context) {
        let ledger = context.ledger;
        for rotation in ledger.list_rotations() {
            let position = Position { step: rotation.after_step, epoch: rotation.epoch };
            let fold =
                self.folds.remove(&position.epoch).filter(|fold| fold.position == position).unwrap_or(PendingFold {
                    position,
                    attempt: ledger.attempt,
                    is_initial: ledger.saved.is_none(),
                    commitments: None,
                    start_time: context.now,
                    resend_time: None,
                    missing_since: None,
                });
            let commitments = ledger.get_seed_commitments(position.epoch, context.stage_index);
            self.folds.insert(position.epoch, PendingFold { commitments, ..fold });
        }
    }

    /// Returns whether a new seed has arrived.
    pub fn handle_message(&mut self, context: &mut Context, sender: MemberId, message: SeedMessage) -> bool {
        let ledger = context.ledger;
        let (SeedMessage::Seed { epoch, boundary_index, .. } | SeedMessage::Request { epoch, boundary_index }) =
            message;
        let is_pending = ledger.find_rotation(epoch).is_some();
        // A seed may overtake the entry that begins its rotation.
        if !is_pending && epoch != ledger.next_epoch {
            return false;
        }
        let stages = ledger.get_seed_stages(boundary_index);
        if !stages.contains(&context.stage_index) || !stages.contains(&ledger.members[&sender].stage_index) {
            if is_pending {
                context.reject_message(sender, format_args!("the sender does not share boundary {boundary_index}"));
            }
            return false;
        }
        match message {
            SeedMessage::Seed { seed, .. } => {
                let commitment = Digest(seed.get_commitment());
                let is_new = self.find_seed(epoch, boundary_index, commitment).is_none();
                if is_new {
                    self.seeds.insert((epoch, boundary_index, sender), (commitment, seed));
                    context.emit_event(Event::SeedReceived { epoch, boundary_index });
                }
                is_new
            }
            SeedMessage::Request { .. } => {
                let commitment = get_agreed_commitment(ledger, epoch, boundary_index).filter(|_| is_pending);
                if let Some(seed) = commitment.and_then(|agreed| self.find_seed(epoch, boundary_index, agreed)) {
                    context.send(sender, Message::Seed(SeedMessage::Seed { epoch, boundary_index, seed }));
                }
                false
            }
        }
    }

    fn find_seed(&self, epoch: u64, boundary_index: usize, commitment: Digest) -> Option<Seed> {
        let keys = (epoch, boundary_index, MemberId(0))..=(epoch, boundary_index, MemberId(u32::MAX));
        self.seeds.range(keys).find(|(_, held)| held.0 == commitment).map(|(_, held)| held.1.clone())
    }

    /// As lead, proposes the incoming boundary's seed. As any member, requests agreed seeds that it lacks.
    pub fn exchange_seeds(&mut self, context: &mut Context, is_lead: bool) {
        context
            .ledger
            .list_rotations()
            .for_each(|rotation| self.exchange_epoch_seeds(context, rotation.epoch, is_lead));
    }

    fn exchange_epoch_seeds(&mut self, context: &mut Context, epoch: u64, is_lead: bool) {
        let (ledger, now) = (context.ledger, context.now);
        let is_missing = |boundary_index: &usize| {
            let commitment = get_agreed_commitment(ledger, epoch, *boundary_index);
            commitment.is_some_and(|agreed| self.find_seed(epoch, *boundary_index, agreed).is_none())
        };
        let missing_boundaries: Vec<_> = ledger.get_seed_boundaries(context.stage_index).filter(is_missing).collect();
        let Some(fold) = self.folds.get_mut(&epoch).filter(|_| context.is_registered()) else { return };
        let proposers = ledger.get_quorum_replicas(context.stage_index);
        let margin = context.environment.timeout_margin;
        let turn = ((now - fold.start_time).as_millis() / (PROPOSER_TIMEOUT + margin).as_millis()) as usize;
        let is_backup = turn > 0 && proposers.clone().nth(turn % proposers.count().max(1)) == Some(context.member_id);
        let must_propose =
            (is_lead || is_backup) && get_agreed_commitment(ledger, epoch, context.stage_index).is_none();
        let outgoing_index = context.stage_index + 1;
        let must_forward =
            turn > 0 && (is_lead || is_backup) && get_agreed_commitment(ledger, epoch, outgoing_index).is_none();
        fold.missing_since = (!missing_boundaries.is_empty()).then(|| fold.missing_since.unwrap_or(now));
        let is_due = fold.resend_time.is_none_or(|time| now - time >= RESEND_INTERVAL + margin / 4);
        if !is_due || (!must_propose && !must_forward && missing_boundaries.is_empty()) {
            return;
        }
        let is_first_request = fold.resend_time.replace(now).is_none();
        // No peer answers a member that waits for access.
        let has_access = ledger.has_stage_access(context.member_id);
        for boundary_index in missing_boundaries.into_iter().filter(|_| has_access) {
            let holders = get_seed_recipients(ledger, boundary_index).filter(|holder| *holder != context.member_id);
            let mut holders: Vec<_> = holders.collect();
            // Every learner asks in every rotation, and a random holder would cost it a handshake.
            let is_connected =
                |id: &MemberId| context.get_link(*id).is_some_and(|it| it.unreachable_duration.is_zero());
            if is_first_request && holders.iter().any(is_connected) {
                holders.retain(is_connected);
            }
            for holder in holders.into_iter().choose_multiple(&mut context.environment.rng, REQUESTED_PEER_COUNT) {
                context.send(holder, Message::Seed(SeedMessage::Request { epoch, boundary_index }));
            }
        }
        if must_propose {
            self.propose_seed(context, epoch);
        }
        if must_forward {
            self.forward_seed(context, epoch, outgoing_index);
        }
    }

    /// Passes a seed of the next stage on to this one, some of whose replicas its proposer may not reach.
    fn forward_seed(&self, context: &mut Context, epoch: u64, boundary_index: usize) {
        let ledger = context.ledger;
        let proposal = self.seeds.iter().find(|((held_epoch, held_index, sender), _)| {
            (*held_epoch, *held_index) == (epoch, boundary_index)
                && ledger.get_member_stage(*sender) == Some(boundary_index)
                && ledger.is_quorum_replica(*sender)
        });
        let Some((_, (_, seed))) = proposal else { return };
        for &recipient in &ledger.replicas[context.stage_index] {
            context.send(recipient, Message::Seed(SeedMessage::Seed { epoch, boundary_index, seed: seed.clone() }));
        }
    }

    fn propose_seed(&mut self, context: &mut Context, epoch: u64) {
        let boundary_index = context.stage_index;
        let (_, seed) = self.seeds.entry((epoch, boundary_index, context.member_id)).or_insert_with(|| {
            let rng = &mut context.environment.rng;
            let seed = Seed::from_bytes(rng.random());
            // Rekeying makes the seed unrecoverable from the generator's later state.
            *rng = ChaCha20Rng::from_seed(rng.random());
            context.emit_event(Event::SeedProposed { epoch, boundary_index });
            (Digest(seed.get_commitment()), seed)
        });
        for recipient in get_seed_recipients(context.ledger, boundary_index) {
            context.send(recipient, Message::Seed(SeedMessage::Seed { epoch, boundary_index, seed: seed.clone() }));
        }
    }

    /// Starts the fold once its parent and seeds are here, and drops seeds that can no longer be needed.
    pub fn advance_fold(&mut self, context: &mut Context, chain: &mut Chain) {
        let ledger = context.ledger;
        let tip = chain.get_tip_version().map(|tip| tip.position);
        self.folds.retain(|epoch, fold| {
            let is_committed = ledger.get_saved_position().is_some_and(|saved| saved.epoch == *epoch);
            let can_fold_late = is_committed && (tip.is_some() || fold.is_initial) && tip < Some(fold.position);
            ledger.find_rotation(*epoch).is_some() || can_fold_late
        });
        self.seeds.retain(|(epoch, ..), _| self.folds.contains_key(epoch) || *epoch >= ledger.next_epoch);
        if ledger.saved.is_some() && self.folds.values().all(|fold| !fold.is_initial) {
            self.initial_weights.take().into_iter().for_each(|weights| context.free_buffers(weights));
        }

        let ready_folds = Vec::from_iter(self.folds.values().map_while(|fold| {
            let boundaries = (context.stage_index..).zip(fold.commitments.as_ref()?);
            let seeds = boundaries.map(|(index, agreed)| self.find_seed(fold.position.epoch, index, *agreed));
            Some((fold, seeds.collect::<Option<Vec<_>>>()?))
        }));
        if chain.is_anchored(context) {
            chain.ancestors.pending_folds =
                ready_folds.iter().map(|(fold, seeds)| (fold.position, seeds.clone())).collect();
        }
        let has_parent = |&PendingFold { position, is_initial, .. }: &PendingFold| {
            tip.map_or(is_initial, |tip| tip.step == position.step && tip.epoch < position.epoch)
        };
        let next_fold = ready_folds.into_iter().find(|(fold, _)| has_parent(fold));
        let Some((fold, mut seeds)) = next_fold.filter(|_| !chain.is_deriving()) else { return };
        let PendingFold { position, attempt, is_initial, .. } = *fold;
        let seed_commitments = fold.commitments.clone().unwrap_or_default();
        if is_initial && !ledger.get_config().imported_digests.is_empty() && self.initial_weights.is_none() {
            return;
        }
        // A late fold gets one try: if its parent was wrong, the result is dropped and must not be computed again.
        if ledger.find_rotation(position.epoch).is_none() {
            self.folds.remove(&position.epoch);
        } else if !chain.is_anchored(context) {
            return;
        }
        let derivation = Derivation {
            position,
            attempt,
            seed_commitments,
            training_loss: None,
            checksum: None,
            ignored_target_count: None,
            plan_revision: None,
            expected_digest: None,
        };
        if !is_initial {
            return chain.apply_fold(context, derivation, &seeds);
        }
        // The tip can only be the initial weights of an aborted attempt, which must not become an ancestor.
        chain.clear(context);
        let weights = self.initial_weights.clone().unwrap_or(InitialWeights::Seed(seeds[0].clone()));
        let job = match weights {
            InitialWeights::Seed(weight_seed) if ledger.get_config().has_compact_state(context.stage_index) => {
                DeriveJob::InitializeRounded { weight_seed, basis_seed: seeds.remove(0) }
            }
            InitialWeights::Seed(seed) => DeriveJob::Initialize(seed),
            InitialWeights::Imported(bytes) => DeriveJob::Import(bytes),
        };
        chain.derive_version(context, derivation, job);
    }

    pub fn get_seed_names(&self) -> Vec<SeedName> {
        let names = self.seeds.iter();
        names
            .map(|(&(epoch, boundary_index, _), &(commitment, _))| SeedName { epoch, boundary_index, commitment })
            .collect()
    }

    pub fn get_missing_seed_epoch(&self, context: &Context) -> Option<u64> {
        let is_overdue = |time| context.now - time > LOSS_TIMEOUT + context.environment.timeout_margin;
        self.folds.iter().rfind(|(_, fold)| fold.missing_since.is_some_and(is_overdue)).map(|(epoch, _)| *epoch)
    }
}

fn get_agreed_commitment(ledger: &Ledger, epoch: u64, boundary_index: usize) -> Option<Digest> {
    *ledger.find_rotation(epoch)?.seed_commitments.get(boundary_index)?
}

fn get_seed_recipients(ledger: &Ledger, boundary_index: usize) -> impl Iterator<Item = MemberId> + '_ {
    ledger.replicas[ledger.get_seed_stages(boundary_index)].iter().flatten().copied()
}
