//! The reasons for which a validator votes against a new block that is valid. It still commits what a quorum decides.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use shapeshift_bft::{ChainTip, Header, NodeId};

use crate::context::{Environment, get_refutation_period};
use crate::ledger::admission::AdmissionCommand;
use crate::ledger::{Command, Ledger, MemberId, StageShrink};
use crate::version::Position;

/// Added to the time for which a coordinator may go without a save. It exceeds the coordinator's own wait for a long job.
const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(720);
/// A coordinator's time is that of an earlier block, so only a lie is ahead of the block's by more than this.
const MAX_TIME_LEAD_SECONDS: u64 = 60;

/// Why a validator has voted against a block.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Objection {
    #[error("it evicts member {}, whose votes this validator receives", .0.0)]
    Eviction(MemberId),
    #[error("it evicts member {}, which has answered a probe or has had no time to", .0.0)]
    UnconfirmedAbsence(MemberId),
    #[error("it keeps a coordinator that has omitted a proposal, an admission or a verdict")]
    OmittingCoordinator,
    #[error("its time contradicts the validators' median of {unix_seconds} s")]
    WrongTime { unix_seconds: u64 },
    #[error("it keeps a coordinator that has saved nothing for {} s", .0.as_secs())]
    StalledCoordinator(Duration),
    #[error("it keeps a coordinator that most replicas of stage 0 do not reach")]
    UnreachableCoordinator,
}

/// What this node knows besides the ledger when a proposal arrives.
#[derive(Default)]
pub(super) struct Observations {
    pub protected_members: BTreeSet<MemberId>,
    /// The members that have not refuted the announcement of their eviction in time.
    pub absent_members: BTreeSet<MemberId>,
    /// The anchor of the proposers' order, and why the coordinator must change.
    pub refused_anchor: Option<(NodeId, Objection)>,
}

/// Whether `command` may be in a block with `unix_time_ms`, which is 0 in the first block of a generation.
pub(super) fn is_timely(command: &Command, unix_time_ms: u64) -> bool {
    match command {
        Command::Admission(AdmissionCommand::Execute { proposal, .. }) => {
            unix_time_ms / 1000 <= proposal.terms.expires_at
        }
        Command::SetEpochStart { unix_seconds } => *unix_seconds <= unix_time_ms / 1000 + MAX_TIME_LEAD_SECONDS,
        _ => true,
    }
}

impl Observations {
    /// `commands` are those of the block with `header`, which follows `ledger`.
    pub fn find_objection(&self, ledger: &Ledger, header: &Header, commands: &[Command]) -> Option<Objection> {
        // Only a failed round moves the anchor, so faulty validators cannot pass the role among themselves.
        if let Some((_, objection)) =
            self.refused_anchor.as_ref().filter(|(anchor, _)| *anchor == header.proposers.anchor)
        {
            return Some(objection.clone());
        }
        commands.iter().find_map(|command| match command {
            Command::SetReplicas { stage_index, replicas, .. }
            | Command::ShrinkStage(StageShrink { stage_index, replicas, .. }) => {
                let mut evicted = ledger.replicas.get(*stage_index)?.difference(replicas);
                evicted.find_map(|&id| match self.protected_members.contains(&id) {
                    true => Some(Objection::Eviction(id)),
                    false => (ledger.requires_eviction_announcement(id) && !self.absent_members.contains(&id))
                        .then_some(Objection::UnconfirmedAbsence(id)),
                })
            }
            _ => (!is_timely(command, header.unix_time_ms))
                .then_some(Objection::WrongTime { unix_seconds: header.unix_time_ms / 1000 }),
        })
    }
}

/// Measures for how long the run has saved nothing, so that a coordinator which only proposes on time is replaced too.
pub(super) struct StallTimer {
    saved_position: Option<Position>,
    save_time: Instant,
    save_interval: Duration,
    anchor: Option<NodeId>,
    anchor_time: Instant,
}

impl StallTimer {
    pub fn new(now: Instant) -> Self {
        Self { saved_position: None, save_time: now, save_interval: Duration::ZERO, anchor: None, anchor_time: now }
    }

    pub fn observe_tip(&mut self, ledger: &Ledger, tip: &ChainTip, now: Instant) {
        if std::mem::replace(&mut self.saved_position, ledger.get_saved_position()) != self.saved_position {
            self.save_interval = now - self.save_time.max(self.anchor_time);
            self.save_time = now;
        }
        if self.anchor.replace(tip.proposers.anchor) != self.anchor {
            self.anchor_time = now;
        }
    }

    /// A new coordinator restarts the eviction timeouts, so the stall timeout must exceed them.
    fn get_timeout(&self, environment: &Environment, ledger: &Ledger) -> Duration {
        let has_work = ledger.get_transition(ledger.get_saved_position()).is_some();
        let pause = if has_work { 4 * self.save_interval } else { ledger.rotation_interval };
        let eviction_timeout = ledger.get_config().membership.eviction_timeout;
        (MIN_STALL_TIMEOUT + 2 * environment.timeout_margin).saturating_add(eviction_timeout.max(pause))
    }

    /// Whether nothing was saved for the timeout, under any coordinators.
    pub fn is_run_stalled(&self, environment: &Environment, ledger: &Ledger) -> bool {
        environment.now - self.save_time > self.get_timeout(environment, ledger)
    }

    pub fn list_observations(&self, environment: &Environment, ledger: &Ledger, tip: &ChainTip) -> Observations {
        let (now, timeout) = (environment.now, self.get_timeout(environment, ledger));
        let is_protected = |id: &MemberId| environment.vote_monitor.protects_member(ledger, *id, now);
        // The timeout doubles with each coordinator that saves nothing, so that one has time for any step.
        let timeout = timeout.max(self.anchor_time - self.save_time);
        let is_stalled = now - self.save_time.max(self.anchor_time) > timeout;
        let is_unreachable = environment.vote_monitor.has_majority_complaint(ledger, tip.proposers.since_height + 1);
        let is_omitting = environment.omitting_anchor == self.anchor;
        let objection = is_unreachable.then_some(Objection::UnreachableCoordinator);
        let objection = objection.or(is_omitting.then_some(Objection::OmittingCoordinator));
        let evictions = &environment.announced_evictions;
        let is_absent = |id: &MemberId| evictions.is_uncontested(*id, now, get_refutation_period(ledger));
        Observations {
            protected_members: ledger.list_validators().filter(is_protected).collect(),
            absent_members: evictions.members.keys().copied().filter(is_absent).collect(),
            refused_anchor: self.anchor.zip(objection.or(is_stalled.then_some(Objection::StalledCoordinator(timeout)))),
        }
    }
}
