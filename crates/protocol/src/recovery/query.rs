//! Reads the ledgers of the reachable members for the founders. It changes nothing on any node.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::reports::{LedgerReports, is_vetted_member, list_recipients};
use crate::context::Context;
use crate::identity::PublicKey;
use crate::ledger::Ledger;
use crate::ledger::committee::list_keys;
use crate::ledger::recovery::{LedgerId, LedgerSummary};
use crate::message::RecoveryMessage;
use crate::status::{HistoryStatus, LedgerQueryResult};

/// The query ends after this long, or once every recipient has answered.
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
const REQUEST_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct LedgerQuery {
    pub reports: LedgerReports,
    /// This node's ledger at the start, with which each report compares.
    own_ledger: LedgerId,
    deadline: Instant,
    next_request_time: Instant,
}

impl LedgerQuery {
    pub fn new(context: &Context) -> Self {
        let deadline = context.now + QUERY_TIMEOUT + context.environment.timeout_margin;
        Self {
            reports: LedgerReports::default(),
            own_ledger: context.ledger.compute_id(),
            deadline,
            next_request_time: context.now,
        }
    }

    /// `halted_peers` hold another history, and the ledger may have evicted them.
    pub fn poll_result<'a>(
        &mut self,
        context: &mut Context,
        halted_peers: impl Iterator<Item = &'a PublicKey>,
    ) -> Option<LedgerQueryResult> {
        let mut recipients = BTreeSet::from_iter(list_recipients(context.environment, context.ledger).into_keys());
        recipients.extend(halted_peers.copied().chain([context.environment.public_key]));
        recipients.retain(|peer| self.reports.get_report(peer).is_none());
        if recipients.is_empty() || context.now >= self.deadline {
            return Some(self.create_result(context.ledger));
        }
        if context.now >= self.next_request_time {
            self.next_request_time = context.now + REQUEST_INTERVAL;
            for peer in recipients {
                context
                    .environment
                    .send_public_message(peer, RecoveryMessage::Query(Box::new(self.own_ledger.clone())));
            }
        }
        None
    }

    fn create_result(&self, ledger: &Ledger) -> LedgerQueryResult {
        let replicas = (0..ledger.get_stage_count()).flat_map(|stage_index| ledger.get_quorum_replicas(stage_index));
        let replicas = replicas.map(|id| (ledger.members[&id].public_key, ledger.members[&id].stage_index));
        LedgerQueryResult {
            histories: self.list_histories(ledger),
            silent_replicas: replicas.filter(|(peer, _)| self.reports.get_report(peer).is_none()).collect(),
            next_generation: self.reports.find_used_generation(None).max(ledger.get_generation_number()) + 1,
            latest_restart: self.reports.find_latest_restart().map(|proposal| proposal.terms.clone()),
            generation_id: ledger.get_generation_id(),
            possible_loss: self.reports.describe_possible_loss(ledger, None, |_| true),
        }
    }

    /// Returns each reported ledger that no other one contains.
    fn list_histories(&self, ledger: &Ledger) -> Vec<HistoryStatus> {
        let mut claims: Vec<(&PublicKey, &LedgerSummary, bool)> = Vec::new();
        for (peer, report) in self.reports.list_reports().filter(|(peer, _)| is_vetted_member(ledger, peer)) {
            claims.push((peer, &report.ledger, false));
            claims.extend(report.archived_ledger.iter().map(|archived| (peer, archived, true)));
        }
        claims.sort_by_key(|(_, summary, is_archived)| (*is_archived, Reverse(summary.id.index)));
        // A summary has only recent ranges, whereas this node's ledger recognizes an ancestor of any age.
        let contains_ledger = |newer: &LedgerSummary, older: &LedgerId| {
            newer.contains_ledger(older)
                || (newer.contains_ledger(&self.own_ledger)
                    && older.index <= self.own_ledger.index
                    && ledger.contains_ledger(older))
        };
        let mut newest: Vec<(&LedgerSummary, bool)> = Vec::new();
        for (_, summary, is_archived) in &claims {
            if !newest.iter().any(|(other, _)| contains_ledger(other, &summary.id)) {
                newest.push((summary, *is_archived));
            }
        }
        let create_status = |(newest, is_archived): (&LedgerSummary, bool)| {
            let holders = claims.iter().filter(|(_, summary, is_archived_claim)| {
                contains_ledger(newest, &summary.id) && (is_archived || !is_archived_claim)
            });
            let get_stage = |peer| ledger.get_member_stage(ledger.find_member_id(peer)?);
            let mut holders = Vec::from_iter(holders.filter_map(|(peer, ..)| Some((**peer, get_stage(peer)?))));
            holders.sort_by_key(|(peer, stage_index)| (*stage_index, *peer));
            let machines =
                holders.iter().filter(|(_, index)| *index == 0).filter_map(|(peer, _)| ledger.find_member_id(peer));
            let voter_ids = ledger.select_voting_machines(&machines.collect());
            let mut voters = Vec::from_iter(voter_ids.iter().map(|id| ledger.members[id].public_key));
            voters.sort();
            // Converted copies of one ledger differ in what they record of the entries after their last snapshots.
            let verifying_committee = Some(ledger.get_committee()).filter(|committee| {
                let holder_count = list_keys(committee).filter(|key| holders.iter().any(|it| it.0 == *key)).count();
                !ledger.awaits_upgrade() && holder_count > committee.get_fault_tolerance()
            });
            HistoryStatus { newest_ledger: newest.id.clone(), holders, voters, verifying_committee, is_archived }
        };
        newest.into_iter().map(create_status).collect()
    }
}
