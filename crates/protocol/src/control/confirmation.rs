//! Confirms, on demand, that no restart can lose the present ledger, so that it may be reported to a user.
//!
//! A committed entry may be on a bare majority of voters only, of which one gets an old disk while the others are
//! absent. Such a restart, like a recovery, consults a majority of every stage, so the entry is safe once a
//! [`ConfirmationQuorum`] has synced it.
//!
//! A recovery ends a generation with promises, and an old or empty disk has lost its promise. A process is therefore
//! *verified* only once it knows that no earlier process of its member has promised to end the present generation or a
//! later one. A confirmation needs enough verified holders to rule out a recovery, and verifies the confirming process.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use crate::context::{Confirmation, Context};
use crate::feed::{LedgerFeed, MAX_UNSYNCED_ENTRY_COUNT};
use crate::ledger::{Command, ConfirmationQuorum, Ledger, MemberId, SetSelection};
use crate::message::{FeedMessage, LedgerStateId, Message};
use crate::version::Position;

/// The status explains an unretired set, or a quorum that cannot rule out a recovery, after this long.
const WAIT_REASON_DELAY: Duration = Duration::from_secs(5);
/// After this long the requests are repeated, and twice as many stages are asked.
const REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// Replaces `REQUEST_INTERVAL` in a round for which no user waits, because every replica runs such rounds.
const BACKGROUND_REQUEST_INTERVAL: Duration = Duration::from_secs(2);
/// After this many attempts, the next round starts from the newest ledger, which even a restarted peer recognizes.
const MAX_ATTEMPT_COUNT: u32 = 10;

struct Round {
    state: LedgerStateId,
    saved_position: Option<Position>,
    /// The members that have synced `state`.
    holders: BTreeSet<MemberId>,
    verified_holders: BTreeSet<MemberId>,
    is_background: bool,
    attempt_count: u32,
    next_attempt_time: Instant,
}

#[derive(Default)]
pub(crate) struct LedgerConfirmer {
    round: Option<Round>,
    generation_number: u64,
    is_verified: bool,
    /// This process has promised to end `generation_number`, so it is verified in later generations.
    has_promised: bool,
    /// Since when quorums have answered that cannot rule out a recovery.
    unverified_quorum_time: Option<Instant>,
    /// The lowest index whose confirmation retires a set, and when this process first saw it.
    retirement: Option<(u64, Instant)>,
    /// A ledger index, and the last step and epoch that a replica can acknowledge without a later entry.
    acknowledgement_limit: Option<(u64, Position)>,
    /// Each member's unanswered request.
    requests: BTreeMap<MemberId, LedgerStateId>,
}

impl LedgerConfirmer {
    pub fn new(ledger: &Ledger) -> Self {
        Self { generation_number: ledger.get_generation_number(), ..Self::default() }
    }

    pub fn handle_ledger_change(&mut self, context: &mut Context) {
        let (ledger, generation_number) = (context.ledger, context.ledger.get_generation_number());
        if self.generation_number != generation_number {
            *self = Self { generation_number, is_verified: self.is_verified || self.has_promised, ..Self::default() };
            context.environment.confirmation = Confirmation::default();
        }
        // A member's first process has no predecessor.
        self.is_verified |= context.is_registered() && ledger.members[&context.member_id].registration_count == 1;
        let retirement_index = ledger.get_witness_sets().find_retirement_index();
        if retirement_index != self.retirement.map(|(index, _)| index) {
            self.retirement = retirement_index.map(|index| (index, context.now));
            context.environment.confirmation.replaced_set_position =
                ledger.get_saved_position().filter(|_| retirement_index.is_some());
        }
        self.update_witnessed_index(context);
    }

    /// A save beyond the limit shows that a majority of every stage has received its entry, and synced all but the last.
    fn update_witnessed_index(&mut self, context: &mut Context) {
        let (ledger, Some(saved)) = (context.ledger, context.ledger.get_saved_position()) else { return };
        let is_exceeded = |(_, limit): &mut (u64, Position)| saved.step > limit.step || saved.epoch > limit.epoch;
        if let Some((index, _)) = self.acknowledgement_limit.take_if(is_exceeded) {
            context.environment.confirmation.witnessed_index = index.saturating_sub(MAX_UNSYNCED_ENTRY_COUNT as u64);
        }
        let limit = Position { step: *ledger.get_open_steps().end(), epoch: ledger.next_epoch.saturating_sub(1) };
        self.acknowledgement_limit.get_or_insert((ledger.index, limit));
    }

    /// Says why the live replicas cannot confirm.
    pub fn describe_wait(&self, ledger: &Ledger, now: Instant) -> Option<String> {
        self.describe_retirement_wait(ledger, now).or_else(|| self.describe_verification_wait(ledger, now))
    }

    /// Names the witnesses that could hold a later generation. A returning voter is unverified, so it does not help.
    fn describe_verification_wait(&self, ledger: &Ledger, now: Instant) -> Option<String> {
        self.unverified_quorum_time.filter(|time| now - *time >= WAIT_REASON_DELAY)?;
        let describe_stage = |stage_index| {
            let absent = Self::list_absent_keys(ledger, stage_index..stage_index + 1);
            (!absent.is_empty()).then(|| format!(" (stage {stage_index}: {})", absent.join(", ")))
        };
        let absent_keys = String::from_iter((1..ledger.get_stage_count()).filter_map(describe_stage));
        let remedy = if absent_keys.is_empty() {
            "too few replicas remain to rule that out; if this persists, use `shapeshift propose recover` with all \
             running voters"
                .to_owned()
        } else {
            format!(
                "only absent replicas could rule that out{absent_keys}; start those of one stage, or use `shapeshift \
                 propose remove` on them if they will never run again and no recovery from generation {} has started, \
                 or else use `shapeshift propose recover`",
                self.generation_number
            )
        };
        Some(format!(
            "answers and proposals are not confirmed, because a restarted replica may have an old disk that has \
             forgotten a recovery, and {remedy}"
        ))
    }

    /// Returns the public keys of the members of the unretired sets of `stage_indices` that are not live.
    fn list_absent_keys(ledger: &Ledger, stage_indices: Range<usize>) -> Vec<String> {
        let members = stage_indices.flat_map(|stage_index| ledger.get_witness_sets().list_members(stage_index));
        let absent = members.filter(|id| !ledger.is_live(*id)).filter_map(|id| ledger.members.get(&id));
        absent.map(|member| member.public_key.to_string()).collect()
    }

    /// Names the former replicas without which the live ones cannot confirm.
    fn describe_retirement_wait(&self, ledger: &Ledger, now: Instant) -> Option<String> {
        self.retirement.filter(|(_, time)| now - *time >= WAIT_REASON_DELAY)?;
        let sets = ledger.get_witness_sets();
        let has_live_quorum = |selection| sets.get_quorum(selection).is_reached(|id| ledger.is_live(id));
        (has_live_quorum(SetSelection::Present) && !has_live_quorum(SetSelection::All)).then(|| {
            format!(
                "answers and proposals are not confirmed, because the absent replicas {} could restart the run without \
                 them; start some, or use `shapeshift propose remove` on those that will never run again",
                Self::list_absent_keys(ledger, 0..ledger.get_stage_count()).join(", ")
            )
        })
    }

    pub fn record_request(&mut self, sender: MemberId, state: LedgerStateId) {
        self.requests.insert(sender, state);
    }

    pub fn record_promise(&mut self) {
        self.has_promised = true;
    }

    pub fn record_holder(&mut self, context: &mut Context, sender: MemberId, state: LedgerStateId, is_verified: bool) {
        let Some(mut round) = self.round.take_if(|round| round.state == state) else { return };
        round.holders.insert(sender);
        round.verified_holders.extend(is_verified.then_some(sender));
        let (sets, is_holder) = (context.ledger.get_witness_sets(), |id| round.holders.contains(&id));
        if !sets.get_quorum(SetSelection::All).is_reached(is_holder) {
            self.round = Some(round);
        } else if sets.rules_out_recovery(context.ledger, is_holder, |id| round.verified_holders.contains(&id)) {
            (self.is_verified, self.unverified_quorum_time) = (true, None);
            let confirmation = &mut context.environment.confirmation;
            (confirmation.ledger_index, confirmation.saved_position) = (state.index, round.saved_position);
        } else {
            self.unverified_quorum_time.get_or_insert(context.now);
            self.round = Some(round);
        }
    }

    /// Whether this process has yet to rule out that an earlier one has promised to end the present generation.
    pub fn needs_verification(&self) -> bool {
        !self.is_verified
    }

    /// Answers the requests for durable states up to `max_index`. Returns whether another one waits only for a sync.
    pub fn answer_requests(&mut self, context: &mut Context, feed: &LedgerFeed, max_index: u64) -> bool {
        let durable_index = context.environment.ledger_log.durable_index.min(max_index);
        let create_reply =
            if self.needs_verification() { FeedMessage::DurableAfterRestart } else { FeedMessage::Durable };
        for (requester, state) in self.requests.extract_if(.., |_, state| state.index <= durable_index) {
            if feed.has_recent_state(state) {
                let log = &mut context.environment.ledger_log;
                log.attested_index = log.attested_index.max(state.index);
                context.send(requester, Message::Feed(create_reply(state)));
            }
        }
        self.requests.values().any(|state| state.index <= context.ledger.index.min(max_index))
    }

    /// Starts a round if one is requested, and sends the requests that are due. An unregistered process confirms
    /// nothing, because its ledger may be arbitrarily old.
    pub fn send_requests(&mut self, context: &mut Context) {
        let Context { ledger, now, .. } = *context;
        // Only a successful round clears the wait reason, so a verified process repeats its round too.
        let needs_verification = self.unverified_quorum_time.is_some()
            || (self.needs_verification() && ledger.is_quorum_replica(context.member_id));
        let (is_registered, confirmation) = (context.is_registered(), &mut context.environment.confirmation);
        self.round.take_if(|round| {
            (round.attempt_count == MAX_ATTEMPT_COUNT && now >= round.next_attempt_time)
                || (round.is_background && confirmation.is_requested)
        });
        if self.round.is_none() {
            let is_background = !std::mem::take(&mut confirmation.is_requested);
            let deletion_index = std::mem::take(&mut confirmation.deletion_index);
            let required_index = if is_background && !needs_verification { deletion_index } else { ledger.index };
            self.round = (confirmation.ledger_index < required_index && is_registered).then(|| Round {
                state: LedgerStateId::from_ledger(ledger),
                saved_position: ledger.get_saved_position(),
                holders: BTreeSet::new(),
                verified_holders: BTreeSet::new(),
                is_background,
                attempt_count: 0,
                next_attempt_time: now,
            });
        }
        let Some(mut round) = self.round.take_if(|round| now >= round.next_attempt_time) else { return };
        let sets = ledger.get_witness_sets();
        let quorum = sets.get_quorum(SetSelection::All);
        for stage_index in select_stages(&quorum, ledger, context.stage_index, 1 << round.attempt_count) {
            for member_id in sets.list_members(stage_index).difference(&round.verified_holders) {
                context.send(*member_id, Message::Feed(FeedMessage::DurabilityRequest(round.state)));
            }
        }
        let interval = if round.is_background { BACKGROUND_REQUEST_INTERVAL } else { REQUEST_INTERVAL };
        (round.attempt_count, round.next_attempt_time) =
            (round.attempt_count + 1, now + interval + context.environment.timeout_margin);
        self.round = Some(round);
    }
}

/// Makes the coordinator confirm each change of a witness set, and returns the command that retires the replaced sets.
pub(super) fn decide_retirement(context: &mut Context) -> Option<Command> {
    let retirement_index = context.ledger.get_witness_sets().find_retirement_index()?;
    let confirmation = &mut context.environment.confirmation;
    let confirmed_index = confirmation.ledger_index;
    confirmation.is_requested |= confirmed_index < retirement_index;
    (confirmed_index >= retirement_index).then_some(Command::RetireWitnessSets { confirmed_index })
}

/// Returns `stage_count` stages whose available replicas confirm alone, starting at `own_index`, to whose replicas this
/// node is already connected. If there are fewer, returns all stages, unless some lack even an available majority.
fn select_stages(quorum: &ConfirmationQuorum, ledger: &Ledger, own_index: usize, stage_count: usize) -> Vec<usize> {
    let indices = (own_index..ledger.get_stage_count()).chain(0..own_index);
    let is_sufficient = |index: &usize| quorum.is_reached_by_stage(*index, |id| ledger.is_available(id));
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
