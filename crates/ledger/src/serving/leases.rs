//! Serving's part of the ledger: which versions are pinned, and what each gateway has reserved.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::cache_pins::reserve_cached_version;
use super::final_charges::ReplacedProcess;
use super::pin_selection::is_selectable;
use super::{UnpaidWork, UnpaidWorkReport};
use crate::amendments::MAX_DATASET_COUNT;
use crate::metering::{AttemptPayments, AvailableVersions, Metering, MeteringError, Reservation, ReservationRequest};
use crate::version::{Digest, Position, Version};
use crate::view::RunView;
use crate::{Ledger, MemberId, Refusal};

/// The routes of a verified answer.
const MAX_ROUTE_COUNT: usize = 2;

/// Scoring has its own pins, so that long answers cannot keep a probe from the newest version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Purpose {
    Generation,
    Scoring,
    /// Answers of the published checkpoint at this position. A pin has the checkpoint's step and the epoch of its bases.
    Published(Position),
    /// Prefix caches of this published checkpoint or of the default model, and the answers that continue them.
    PrefixCache(Option<Position>),
}

impl Purpose {
    /// Returns the purpose of the answers of the published `checkpoint`, or of the default model.
    pub fn for_answers(checkpoint: Option<Position>) -> Self {
        checkpoint.map_or(Self::Generation, Self::Published)
    }

    pub fn get_checkpoint(self) -> Option<Position> {
        match self {
            Self::Generation | Self::Scoring => None,
            Self::Published(checkpoint) => Some(checkpoint),
            Self::PrefixCache(checkpoint) => checkpoint,
        }
    }
}

/// The weights that compute a stream. A position alone is ambiguous, because training can reach the step of a
/// published checkpoint again after a rollback.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ModelVersion {
    pub position: Position,
    /// The published checkpoint whose interior lies between the bases of `position.epoch`.
    pub checkpoint: Option<Position>,
}

impl From<&(Purpose, Position)> for ModelVersion {
    fn from(&(purpose, position): &(Purpose, Position)) -> Self {
        Self { position, checkpoint: purpose.get_checkpoint() }
    }
}

/// A validation loss measured through the live cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Validation {
    pub position: Position,
    /// In nats per token, with the weights of the mixture.
    pub loss: f64,
    pub token_count: u64,
    /// The loss on each dataset that has a target, in the order of the mixture. It is empty for a single dataset.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub dataset_losses: Vec<Option<f64>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ServingLedger {
    /// The measurement of the newest version.
    pub validation: Option<Validation>,
    /// Each pinned version's digests, by stage.
    versions: BTreeMap<Position, Vec<Digest>>,
    pub leases: BTreeMap<MemberId, Lease>,
    /// The pinned versions that a stage has failed to compute. Their answers may still finish if a holder returns.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub lost_versions: BTreeSet<ModelVersion>,
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub unpaid_work: UnpaidWork,
}

/// What one gateway holds. Every update renews it; without updates it is expired by another node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lease {
    pub incarnation: u64,
    /// The only number with which a command is accepted, so that none is applied twice.
    pub next_number: u64,
    /// The number of the last applied update, which an expiry does not change.
    pub applied_number: Option<u64>,
    pub pins: BTreeSet<(Purpose, Position)>,
    /// The pins that the last update acquired.
    pub granted_pins: BTreeMap<Purpose, Position>,
    /// By request number.
    pub reservations: BTreeMap<u64, Reservation>,
    /// The reservations whose funds an expiry has released. A gateway that returns can still settle them.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub expired_reservations: BTreeMap<u64, Reservation>,
    /// The last process that had reservations when it was replaced or had departed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) replaced_process: Option<ReplacedProcess>,
    /// The previous values of `replaced_process`, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) older_processes: Vec<ReplacedProcess>,
    /// Whether the gateway was evicted with released reservations, and has not updated its lease since.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub(super) is_absent: bool,
    /// The ledger index at which its oldest answer that lacks cache memory has started.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub starved_index: Option<u64>,
}

impl Lease {
    /// Returns the reservation of `request_id`, expired or not, unless it is settled.
    pub fn find_reservation(&self, request_id: u64) -> Option<&Reservation> {
        self.reservations.get(&request_id).or(self.expired_reservations.get(&request_id))
    }

    pub fn is_empty(&self) -> bool {
        self.pins.is_empty() && self.reservations.is_empty()
    }

    fn release_holdings(&mut self, metering: &mut Metering) {
        self.pins.clear();
        for reservation in std::mem::take(&mut self.reservations).into_values() {
            metering.settle_reservation(reservation, None);
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LeaseCommand {
    pub gateway: MemberId,
    pub number: u64,
    /// `None` expires the lease.
    pub update: Option<LeaseUpdate>,
}

/// Everything that a gateway has accumulated since its previous update.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LeaseUpdate {
    pub incarnation: u64,
    pub released_pins: Vec<(Purpose, Position)>,
    pub acquired_purposes: BTreeSet<Purpose>,
    pub settlements: Vec<Settlement>,
    pub reservations: Vec<(u64, ReservationRequest)>,
    pub validation: Option<Validation>,
    /// The lease stays with the gateway's previous process, whose charges `settlements` are.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub settles_previous_process: bool,
    /// Pins for prefix caches, of versions that the lease had pinned before this update.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cache_pins: Vec<(Purpose, Position)>,
    /// Request numbers, each with a higher limit on its completion, which is granted as far as free funds cover it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub extensions: Vec<(u64, u64)>,
    /// Request numbers, each with the completion tokens that its answer uses without an extension.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reductions: Vec<(u64, u64)>,
    /// Versions that the lease had pinned before this update, and that a stage has repeatedly failed to compute.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub lost_versions: BTreeSet<ModelVersion>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unpaid_work: Option<UnpaidWorkReport>,
    /// Replaces `Lease::starved_index`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub starved_index: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Settlement {
    pub request_id: u64,
    /// `None` releases the reservation free of charge.
    pub completion_tokens: Option<u64>,
    /// The member of each stage that earns credit for the charged tokens. A verified answer has two such routes.
    pub route: Vec<MemberId>,
    /// Whether an answer with an idempotency key is complete below its limit.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub has_stopped: bool,
    /// The prompt tokens that a prefix cache has supplied.
    #[serde(default, skip_serializing_if = "crate::encoding::is_default")]
    pub cached_tokens: u64,
}

impl LeaseCommand {
    /// A gateway updates only its own lease, and any gateway may expire another's.
    pub fn accepts_proposer(&self, ledger: &Ledger, proposer: MemberId) -> bool {
        ledger.get_member_stage(proposer) == Some(0) && (self.update.is_none() || self.gateway == proposer)
    }
}

impl ServingLedger {
    /// Returns the pinned versions of one stage, oldest first.
    pub fn get_pinned_versions(&self, stage_index: usize) -> impl Iterator<Item = Version> + '_ {
        let get_version = move |(position, digests): (&Position, &Vec<Digest>)| {
            Some(Version { position: *position, digest: *digests.get(stage_index)? })
        };
        self.versions.iter().filter_map(get_version)
    }

    /// Returns the reservations that hold funds.
    pub(super) fn list_reservations(&self) -> impl Iterator<Item = &Reservation> {
        self.leases.values().flat_map(|lease| lease.reservations.values())
    }

    pub(crate) fn get_reservations_mut(&mut self) -> impl Iterator<Item = &mut Reservation> {
        self.leases.values_mut().flat_map(|lease| lease.reservations.values_mut())
    }

    /// Whether `command` charges a request for which its lease has no reservation, so that the charge has no effect.
    pub fn lacks_charged_reservation(&self, command: &LeaseCommand) -> bool {
        let (lease, settlements) =
            (self.leases.get(&command.gateway), command.update.iter().flat_map(|update| &update.settlements));
        let mut charges = settlements.filter(|settlement| settlement.completion_tokens.is_some());
        charges.any(|charge| lease.is_none_or(|lease| lease.find_reservation(charge.request_id).is_none()))
    }

    pub fn is_pinned_by(&self, gateway: MemberId, version: ModelVersion) -> bool {
        self.leases.get(&gateway).is_some_and(|lease| lease.pins.iter().any(|pin| version == pin.into()))
    }

    /// Returns the pins of all leases, with repetitions.
    pub fn list_pins(&self) -> impl Iterator<Item = &(Purpose, Position)> {
        self.leases.values().flat_map(|lease| &lease.pins)
    }

    /// Returns the versions that `leases` and `other_pins` pin for `purpose`.
    pub(super) fn get_positions(
        &self,
        purpose: Purpose,
        other_pins: &BTreeSet<(Purpose, Position)>,
    ) -> BTreeSet<Position> {
        let pins = self.list_pins().chain(other_pins);
        pins.filter(|pin| pin.0 == purpose).map(|pin| pin.1).collect()
    }
}

impl ServingLedger {
    pub(crate) fn get_available_versions(
        &self,
        run: RunView,
        purpose: Purpose,
        other_pins: &BTreeSet<(Purpose, Position)>,
    ) -> Option<AvailableVersions> {
        let saved_position = run.select_position(purpose)?;
        let mut pinned = self.get_positions(purpose, other_pins);
        let newest = self.select_position(run, purpose, other_pins).unwrap_or(saved_position);
        if !run.awaits_upgrade {
            pinned.extend(self.get_positions(Purpose::PrefixCache(purpose.get_checkpoint()), other_pins));
        }
        pinned.retain(|position| is_selectable(run, purpose, *position));
        Some(AvailableVersions { newest, pinned, allows_step_change: !run.awaits_upgrade })
    }

    pub(crate) fn apply_command(
        &mut self,
        run: RunView,
        metering: &mut Metering,
        command: &LeaseCommand,
    ) -> Result<(), Refusal> {
        let LeaseCommand { gateway, number, update } = command;
        let is_authorized = |update: &LeaseUpdate| {
            let member = run.members.get(gateway);
            member.is_some_and(|member| member.stage_index == 0 && member.incarnation == update.incarnation)
        };
        if !update.as_ref().map_or(self.leases.contains_key(gateway), is_authorized) {
            return Err(Refusal::UnknownMember(*gateway));
        }
        let expected_number = self.leases.get(gateway).map_or(0, |lease| lease.next_number);
        if *number != expected_number {
            return Err(Refusal::WrongLeaseNumber { expected_number, received_number: *number });
        }
        let mut lease = self.leases.remove(gateway).unwrap_or_default();
        lease.next_number += 1;
        lease.granted_pins.clear();
        lease.starved_index = update.as_ref().and_then(|update| update.starved_index);
        match update {
            None => {
                lease.expired_reservations.extend(lease.reservations.clone());
                lease.release_holdings(metering);
            }
            Some(update) if update.settles_previous_process => {}
            Some(update) if update.incarnation != lease.incarnation => {
                let incarnation = std::mem::replace(&mut lease.incarnation, update.incarnation);
                let mut reservations = std::mem::take(&mut lease.expired_reservations);
                reservations.extend(lease.reservations.clone());
                if !reservations.is_empty() {
                    lease.add_replaced_process(run, incarnation, reservations);
                }
                lease.release_holdings(metering);
            }
            Some(_) => {}
        }
        if let Some(update) = update {
            lease.applied_number = Some(*number);
            lease.record_return(run.ledger_index);
            self.update_pins(run, &mut lease, update);
            self.update_reservations(run, metering, &mut lease, update);
            metering.allocate_revenue();
            if let Some(report) = &update.unpaid_work {
                self.unpaid_work.apply_report(&run.genesis.config, metering, report);
            }
            let recorded_position = self.validation.as_ref().map(|validation| validation.position);
            let is_current =
                |position| Some(position) >= recorded_position && is_selectable(run, Purpose::Scoring, position);
            let is_valid = |it: &Validation| is_current(it.position) && it.dataset_losses.len() <= MAX_DATASET_COUNT;
            if update.validation.as_ref().is_some_and(is_valid) {
                self.validation.clone_from(&update.validation);
            }
        }
        self.leases.insert(*gateway, lease);
        metering.trim_shared_holds(self.list_reservations());
        let departed_leases = self.leases.iter_mut().filter(|(gateway, _)| !run.admission.is_active(**gateway));
        for (_, lease) in departed_leases {
            let (incarnation, mut reservations) = (lease.incarnation, std::mem::take(&mut lease.expired_reservations));
            if !reservations.is_empty() {
                let previous = lease.replaced_process.take_if(|process| process.incarnation == incarnation);
                reservations.extend(previous.into_iter().flat_map(|process| process.reservations));
                lease.add_replaced_process(run, incarnation, reservations);
            }
        }
        self.remove_expired_processes(run);
        let ServingLedger { versions, leases, lost_versions, .. } = self;
        let pins = leases.values().flat_map(|lease| &lease.pins).map(ModelVersion::from);
        versions.retain(|&position, _| pins.clone().any(|pin| pin == ModelVersion { position, checkpoint: None }));
        lost_versions.retain(|version| pins.clone().any(|pin| pin == *version));
        Ok(())
    }

    /// Pins the saved version if there is room. Otherwise generation takes the newer pinned version, and scoring waits.
    fn update_pins(&mut self, run: RunView, lease: &mut Lease, update: &LeaseUpdate) {
        let previous_pins = lease.pins.clone();
        let previous_versions = previous_pins.iter().map(ModelVersion::from);
        self.lost_versions.extend(previous_versions.filter(|version| update.lost_versions.contains(version)));
        lease.pins.retain(|pin| !update.released_pins.contains(pin));
        self.add_cache_pins(lease, &previous_pins, &update.cache_pins);
        for &purpose in update.acquired_purposes.iter().filter(|it| !matches!(it, Purpose::PrefixCache(_))) {
            let Some(position) = self.select_position(run, purpose, &lease.pins) else {
                continue;
            };
            if let Some(saved) = run.select_version(purpose).filter(|saved| saved.position == position) {
                self.versions.insert(position, saved.stages.iter().map(|stage| stage.digest).collect());
            } else if purpose == Purpose::Scoring {
                continue;
            }
            lease.pins.insert((purpose, position));
            lease.granted_pins.insert(purpose, position);
        }
    }

    fn update_reservations(&mut self, run: RunView, metering: &mut Metering, lease: &mut Lease, update: &LeaseUpdate) {
        let mut payments = AttemptPayments::default();
        for settlement in &update.settlements {
            let (held, released) = (&mut lease.reservations, &mut lease.expired_reservations);
            apply_settlement(run, metering, held, released, settlement, &mut payments);
        }
        payments
            .update_reservations(self.leases.values_mut().chain([&mut *lease]).flat_map(Lease::iterate_reservations));
        for (request_id, completion_tokens) in &update.reductions {
            if let Some(reservation) = lease.reservations.get_mut(request_id) {
                metering.reduce_reservation(reservation, *completion_tokens);
            }
        }
        metering.collect_debts();
        for (request_id, completion_limit) in &update.extensions {
            if let Some(reservation) = lease.reservations.get_mut(request_id) {
                metering.extend_reservation(reservation, *completion_limit);
            }
        }
        let mut versions_by_purpose = BTreeMap::new();
        for (request_id, request) in &update.reservations {
            let purpose = Purpose::for_answers(request.checkpoint);
            let (has_version, versions) = versions_by_purpose.entry(purpose).or_insert_with(|| {
                let position = self.select_position(run, purpose, &lease.pins);
                (position.is_some(), self.get_available_versions(run, purpose, &lease.pins))
            });
            if lease.reservations.len() + lease.expired_reservations.len()
                >= 2 * run.genesis.config.serving.max_request_count
                || lease.find_reservation(*request_id).is_some()
            {
                continue;
            }
            if !run.awaits_upgrade {
                lease.remove_replaced_reservation(*request_id);
            }
            if let Some(reservation) = reserve_cached_version(run, metering, lease, request) {
                lease.reservations.insert(*request_id, reservation);
            } else if (run.saved.is_none() || *has_version)
                && let Ok(reservation) = reserve_tokens(run, metering, request, versions.as_ref())
            {
                // A retry shares the version of an attempt in progress, which another gateway may have pinned.
                let is_held =
                    |position: &Position| request.checkpoint.is_some() || self.versions.contains_key(position);
                if let Some(position) = reservation.position.filter(is_held) {
                    let is_cached = versions.as_ref().is_some_and(|versions| versions.newest != position)
                        && !self.get_positions(purpose, &lease.pins).contains(&position);
                    let pin_purpose = if is_cached { Purpose::PrefixCache(request.checkpoint) } else { purpose };
                    lease.pins.insert((pin_purpose, position));
                }
                lease.reservations.insert(*request_id, reservation);
            }
        }
    }
}

pub(super) fn reserve_tokens(
    run: RunView,
    metering: &mut Metering,
    request: &ReservationRequest,
    versions: Option<&AvailableVersions>,
) -> Result<Reservation, MeteringError> {
    // The receipts of a stored entry do not distinguish the published checkpoints of one step.
    let checkpoint = request.checkpoint.filter(|_| !run.awaits_upgrade);
    metering.reserve_tokens(&ReservationRequest { checkpoint, ..*request }, versions)
}

/// Removes and charges the reservation of `settlement`. Those in `released` no longer hold funds.
pub(super) fn apply_settlement(
    run: RunView,
    metering: &mut Metering,
    held: &mut BTreeMap<u64, Reservation>,
    released: &mut BTreeMap<u64, Reservation>,
    settlement: &Settlement,
    payments: &mut AttemptPayments,
) {
    let Settlement { request_id, completion_tokens, route, has_stopped, cached_tokens } = settlement;
    held.get_mut(request_id)
        .or(released.get_mut(request_id))
        .into_iter()
        .for_each(|it| it.cached_tokens = *cached_tokens);
    payments.update_reservations(held.get_mut(request_id).or(released.get_mut(request_id)));
    let answer = held.get(request_id).or(released.get(request_id)).cloned().zip(*completion_tokens);
    let previous_amount =
        answer.as_ref().map_or(0, |(reservation, _)| metering.get_charged_amount(&reservation.member));
    let count_cached_tokens =
        |metering: &Metering| answer.as_ref().map_or(0, |(it, _)| metering.get_cached_tokens(&it.member));
    let previous_cached_count = count_cached_tokens(metering);
    let token_count = if let Some(reservation) = held.remove(request_id) {
        metering.settle_reservation(reservation, *completion_tokens)
    } else if let Some((reservation, count)) = released.remove(request_id).zip(*completion_tokens) {
        metering.charge_released_reservation(reservation, count, !run.awaits_upgrade)
    } else {
        return;
    };
    // The route has not computed the cached tokens.
    let token_count = token_count - (count_cached_tokens(metering) - previous_cached_count);
    let stage_indices = std::iter::repeat_n(0..run.genesis.config.model.stage_count, MAX_ROUTE_COUNT).flatten();
    let route = Vec::from_iter(stage_indices.zip(route).filter_map(|(stage_index, member_id)| {
        let operator =
            run.get_operator(*member_id).filter(|_| run.awaits_upgrade || !run.verdicts.contains_key(member_id))?;
        (run.members[member_id].stage_index == stage_index).then_some((operator, stage_index))
    }));
    route.iter().for_each(|&(operator, stage_index)| metering.add_served_tokens(operator, stage_index, token_count));
    if let Some((reservation, count)) = answer {
        metering.pay_hosts(metering.get_charged_amount(&reservation.member) - previous_amount, &route);
        if *has_stopped {
            metering.record_stop(&reservation, count);
        }
        payments.record_receipt(metering, reservation);
    }
}
