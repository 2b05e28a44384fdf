//! Confirms, on demand, that no restart can lose the present ledger, so that it may be reported to a user.
//!
//! A committed entry may be on a bare majority of voters only, of which one gets an old disk while the others are
//! absent. Such a restart consults a majority of every stage, so the entry is safe once either of these has synced it:
//!
//! - a *strict quorum* of one stage, which shares two replicas with every majority;
//! - a majority of every stage but the first, which the quorum of witnesses intersects.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use crate::context::{Confirmation, Context};
use crate::feed::LedgerFeed;
use crate::ledger::admission::get_majority_size;
use crate::ledger::{Ledger, MemberId};
use crate::message::{FeedMessage, LedgerStateId, Message};
use crate::version::Position;

/// After this long the requests are repeated, and twice as many stages are asked.
const REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// After this many attempts, the next round starts from the newest ledger, which even a restarted peer recognizes.
const MAX_ATTEMPT_COUNT: u32 = 10;

struct Round {
    state: LedgerStateId,
    saved_position: Option<Position>,
    /// The members that have synced `state`.
    holders: BTreeSet<MemberId>,
    attempt_count: u32,
    next_attempt_time: Instant,
}

/// The replica sets of one stage that a restarted voter may consult.
#[derive(Default)]
struct ReplicaSets {
    present: Vec<MemberId>,
    /// Empty once the entry that has replaced it is confirmed.
    previous: Vec<MemberId>,
    change_index: u64,
}

impl ReplicaSets {
    fn has_quorum(&self, is_counted: impl Fn(MemberId) -> bool, get_size: fn(usize) -> usize) -> bool {
        let has_quorum = |set: &[MemberId]| {
            set.iter().filter(|member_id| is_counted(**member_id)).count() >= get_size(set.len()).min(set.len())
        };
        !self.present.is_empty() && has_quorum(&self.present) && has_quorum(&self.previous)
    }

    /// A sole voter, which only a recovery leaves, consults nobody when it restarts.
    fn has_strict_quorum(&self, stage_index: usize, is_counted: impl Fn(MemberId) -> bool) -> bool {
        (stage_index == 0 || self.present.len() > 1) && self.has_quorum(is_counted, |count| count.div_ceil(2) + 1)
    }
}

#[derive(Default)]
pub(crate) struct LedgerConfirmer {
    round: Option<Round>,
    generation_number: u64,
    stages: Vec<ReplicaSets>,
    /// Each member's unanswered request.
    requests: BTreeMap<MemberId, LedgerStateId>,
}

impl LedgerConfirmer {
    pub fn handle_ledger_change(&mut self, context: &mut Context) {
        let (ledger, generation_number) = (context.ledger, context.ledger.get_generation_number());
        if self.generation_number != generation_number {
            *self = Self { generation_number, ..Self::default() };
            context.environment.confirmation = Confirmation::default();
        }
        self.stages.resize_with(ledger.get_stage_count(), ReplicaSets::default);
        for (stage_index, sets) in self.stages.iter_mut().enumerate() {
            let replicas = ledger.get_quorum_replicas(stage_index);
            if !replicas.clone().eq(sets.present.iter().copied()) {
                let previous = std::mem::take(&mut sets.present);
                *sets = ReplicaSets { present: replicas.collect(), previous, change_index: ledger.index };
            }
        }
        // Only a confirmation retires a previous set, and it needs that set's majority. Stage 0 reports to users, so it
        // confirms a change at once, before that majority can leave.
        let has_previous_set = self.stages.iter().any(|sets| !sets.previous.is_empty());
        context.environment.confirmation.is_requested |=
            has_previous_set && context.stage_index == 0 && ledger.saved.is_some();
    }

    pub fn record_request(&mut self, sender: MemberId, state: LedgerStateId) {
        self.requests.insert(sender, state);
    }

    pub fn record_holder(&mut self, context: &mut Context, sender: MemberId, state: LedgerStateId) {
        let Some(round) = self.round.as_mut().filter(|round| round.state == state) else { return };
        round.holders.insert(sender);
        let is_holder = |member_id| round.holders.contains(&member_id);
        if self.stages.iter().enumerate().any(|(stage_index, sets)| sets.has_strict_quorum(stage_index, is_holder))
            || self.stages[1..].iter().all(|sets| sets.has_quorum(is_holder, get_majority_size))
        {
            let confirmation = &mut context.environment.confirmation;
            (confirmation.ledger_index, confirmation.saved_position) = (state.index, round.saved_position);
            let confirmed_stages = self.stages.iter_mut().filter(|sets| sets.change_index <= state.index);
            confirmed_stages.for_each(|sets| sets.previous.clear());
            self.round = None;
        }
    }

    /// Answers the requests for states that are durable. Returns whether another request waits only for a sync.
    pub fn answer_requests(&mut self, context: &mut Context, feed: &LedgerFeed) -> bool {
        let durable_index = context.environment.ledger_log.durable_index;
        for (requester, state) in self.requests.extract_if(.., |_, state| state.index <= durable_index) {
            if feed.has_recent_state(state) {
                let log = &mut context.environment.ledger_log;
                log.attested_index = log.attested_index.max(state.index);
                context.send(requester, Message::Feed(FeedMessage::Durable(state)));
            }
        }
        self.requests.values().any(|state| state.index <= context.ledger.index)
    }

    /// Starts a round if one is requested, and sends the requests that are due. An unregistered process confirms
    /// nothing, because its ledger may be arbitrarily old.
    pub fn send_requests(&mut self, context: &mut Context) {
        let Context { ledger, now, .. } = *context;
        self.round.take_if(|round| round.attempt_count == MAX_ATTEMPT_COUNT && now >= round.next_attempt_time);
        if self.round.is_none()
            && std::mem::take(&mut context.environment.confirmation.is_requested)
            && context.environment.confirmation.ledger_index < ledger.index
            && context.is_registered()
        {
            let (state, saved_position) = (LedgerStateId::from_ledger(ledger), ledger.get_saved_position());
            let holders = BTreeSet::new();
            self.round = Some(Round { state, saved_position, holders, attempt_count: 0, next_attempt_time: now });
        }
        let Some(round) = self.round.as_mut().filter(|round| now >= round.next_attempt_time) else { return };
        for stage_index in select_stages(&self.stages, ledger, context.stage_index, 1 << round.attempt_count) {
            for replica in self.stages[stage_index].present.iter().filter(|id| !round.holders.contains(id)) {
                context.send(*replica, Message::Feed(FeedMessage::DurabilityRequest(round.state)));
            }
        }
        (round.attempt_count, round.next_attempt_time) =
            (round.attempt_count + 1, now + REQUEST_INTERVAL + context.environment.timeout_margin);
    }
}

/// Returns `stage_count` stages whose available replicas are a strict quorum, starting at `own_index`, to whose replicas
/// this node is already connected. If there are fewer, returns all stages, unless some lack even an available majority.
fn select_stages(stages: &[ReplicaSets], ledger: &Ledger, own_index: usize, stage_count: usize) -> Vec<usize> {
    let indices = (own_index..stages.len()).chain(0..own_index);
    let is_sufficient = |index: &usize| stages[*index].has_strict_quorum(*index, |id| ledger.is_available(id));
    let selected: Vec<_> = indices.clone().filter(is_sufficient).take(stage_count).collect();
    if selected.len() == stage_count {
        selected
    } else if indices.clone().all(|index| ledger.has_available_quorum(index)) {
        indices.collect()
    } else {
        // Replicas that are starting answer although they are unavailable.
        let others = indices.filter(|index| !selected.contains(index));
        selected.iter().copied().chain(others).take(stage_count).collect()
    }
}
