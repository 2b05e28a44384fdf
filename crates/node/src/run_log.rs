//! Writes outages, evictions and returns to the log, where a volunteer looks after the fact.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use shapeshift_protocol::Node;
use shapeshift_protocol::event::Event;
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::ledger::Ledger;
use shapeshift_protocol::version::Position;

const MEMBER_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A wait that two consecutive checks observe is an outage.
const OUTAGE_CHECK_INTERVAL: Duration = Duration::from_secs(4);
const OUTAGE_REPORT_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq)]
enum ReplicaState {
    Available,
    Unavailable,
}

struct Outage {
    start_time: Instant,
    report_time: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct RunLog {
    member_check_time: Option<Instant>,
    outage_check_time: Option<Instant>,
    /// By stage index and identity, as of the last check.
    replicas: Option<BTreeMap<(usize, PublicKey), ReplicaState>>,
    outage: Option<Outage>,
    /// As of the last outage check, if this node was available.
    saved_position: Option<Position>,
}

/// Returns whether `interval` has passed since `last_time`, and if so, restarts it.
fn restart_interval(last_time: &mut Option<Instant>, interval: Duration) -> bool {
    let is_due = last_time.is_none_or(|time| time.elapsed() >= interval);
    if is_due {
        *last_time = Some(Instant::now());
    }
    is_due
}

impl RunLog {
    pub fn handle_tick(&mut self, node: &Node, identity: PublicKey) {
        let pause = self.member_check_time.map_or(Duration::ZERO, |time| time.elapsed());
        if pause >= OUTAGE_CHECK_INTERVAL {
            tracing::warn!(seconds = pause.as_secs(), "this process was paused");
        }
        if restart_interval(&mut self.member_check_time, MEMBER_CHECK_INTERVAL)
            && let Some(ledger) = node.get_ledger()
        {
            self.log_replica_changes(ledger, identity);
        }
        if restart_interval(&mut self.outage_check_time, OUTAGE_CHECK_INTERVAL) {
            // A status visits every member, so a replica that has recently seen a save needs none.
            let is_available =
                |ledger: &&Ledger| ledger.find_member_id(&identity).is_some_and(|id| ledger.is_available(id));
            let position = node.get_ledger().filter(is_available).and_then(Ledger::get_saved_position);
            let is_saving = std::mem::replace(&mut self.saved_position, position) != position && position.is_some();
            self.log_outage(&if is_saving { Vec::new() } else { node.get_status().wait_reasons });
        }
    }

    /// A member of stage 0 logs the replicas of all stages, and any other member those of its own.
    fn log_replica_changes(&mut self, ledger: &Ledger, identity: PublicKey) {
        let own_stage = ledger.find_member_id(&identity).and_then(|member_id| ledger.get_member_stage(member_id));
        let mut replicas = BTreeMap::new();
        let stages =
            ledger.replicas.iter().enumerate().filter(|(index, _)| [Some(0), Some(*index)].contains(&own_stage));
        for member in stages.flat_map(|(_, member_ids)| member_ids).map(|member_id| &ledger.members[member_id]) {
            let state = if member.is_available { ReplicaState::Available } else { ReplicaState::Unavailable };
            replicas.insert((member.stage_index, member.public_key), state);
        }
        let previous_replicas = self.replicas.as_ref().unwrap_or(&replicas);
        let log_change = |&(stage_index, replica): &(usize, PublicKey), change: &str| {
            tracing::info!(stage_index, %replica, is_this_node = replica == identity, "replica {change}");
        };
        for (key, state) in &replicas {
            match (previous_replicas.get(key), state) {
                (None, _) => log_change(key, "added"),
                (Some(ReplicaState::Available), ReplicaState::Unavailable) => log_change(key, "unavailable"),
                (Some(ReplicaState::Unavailable), ReplicaState::Available) => log_change(key, "available"),
                _ => {}
            }
        }
        previous_replicas.keys().filter(|key| !replicas.contains_key(key)).for_each(|key| log_change(key, "evicted"));
        self.replicas = Some(replicas);
    }

    fn log_outage(&mut self, wait_reasons: &[String]) {
        let Some(outage) = &mut self.outage else {
            self.outage = (!wait_reasons.is_empty()).then(|| Outage { start_time: Instant::now(), report_time: None });
            return;
        };
        let seconds = outage.start_time.elapsed().as_secs();
        if wait_reasons.is_empty() {
            if outage.report_time.is_some() {
                tracing::info!(seconds, "wait ended");
            }
            self.outage = None;
        } else if restart_interval(&mut outage.report_time, OUTAGE_REPORT_INTERVAL) {
            tracing::warn!(seconds, reasons = wait_reasons.join(" | "), "waiting");
        }
    }
}

/// Logs the events that mark a node's return or a change of role.
pub(crate) fn log_event(event: &Event) {
    match event {
        Event::Registered { saved, .. } => tracing::info!(saved_step = saved.map(|saved| saved.step), "registered"),
        Event::DownloadStarted { version, byte_count } => {
            tracing::info!(step = version.position.step, byte_count, "downloading the stage");
        }
        Event::CaughtUp { version, byte_count } => {
            tracing::info!(step = version.position.step, byte_count, "caught up")
        }
        Event::WrongResult { member } => tracing::warn!(replica = %member, "replica computed a wrong inference result"),
        Event::HistorySetAside { saved, other_saved } => {
            tracing::warn!(
                ?saved,
                ?other_saved,
                "set ledger entries that the run has given up aside in superseded-ledger.log"
            )
        }
        Event::ProposalsLost { warning } => tracing::warn!("tell the founders that {warning}"),
        Event::BecameCoordinator { term } => tracing::info!(term, "became coordinator"),
        Event::StageShrunk { stage_index, replica_count } => {
            tracing::warn!(stage_index, replica_count, "a stage has lost its majority, and continues with the others")
        }
        Event::CorruptionDetected { reason } => tracing::warn!(reason, "a local file is corrupt"),
        Event::Quarantined { member, cause } => tracing::warn!(replica = %member, ?cause, "replica quarantined"),
        _ => {}
    }
}
