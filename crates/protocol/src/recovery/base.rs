//! Obtains the ledger that a restart continues: the newest descendant of the one that the founders have named.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::reports::{LedgerReports, is_vetted_member};
use crate::context::{Context, Environment};
use crate::identity::PublicKey;
use crate::ledger::Ledger;
use crate::ledger::recovery::{LedgerId, LedgerSummary};
use crate::message::{LedgerReport, LockedEntry, RecoveryMessage};

/// The number of members that are asked for their ledger in one round.
const REQUEST_COUNT: usize = 4;

pub(super) struct RestartBase {
    named_ledger: LedgerId,
    /// `None` until this node has a ledger that contains `named_ledger`.
    newest: Option<Ledger>,
    /// `newest` after the entry that silent validators may have committed, and that entry.
    extended: Option<(Ledger, LockedEntry)>,
    discards_locked_entry: bool,
    /// A descendant of `named_ledger` that conflicts with `newest`. Only the founders can choose between the two.
    conflicting_ledger: Option<LedgerId>,
    /// When each member was first and last asked for a ledger that it has not supplied since.
    request_times: BTreeMap<PublicKey, (Instant, Instant)>,
}

impl RestartBase {
    pub fn new(named_ledger: LedgerId) -> Self {
        Self {
            named_ledger,
            newest: None,
            extended: None,
            discards_locked_entry: false,
            conflicting_ledger: None,
            request_times: BTreeMap::new(),
        }
    }

    pub fn get_named_ledger(&self) -> &LedgerId {
        &self.named_ledger
    }

    /// Returns the ledger from which the restart continues.
    pub fn get_ledger(&self) -> Option<&Ledger> {
        self.get_extension().map(|(ledger, _)| ledger).or(self.get_committed_ledger())
    }

    /// Returns [`Self::get_ledger`] and its last entry, if that is only locked.
    pub fn get_extension(&self) -> Option<&(Ledger, LockedEntry)> {
        self.extended.as_ref().filter(|_| !self.discards_locked_entry)
    }

    /// Returns [`Self::get_ledger`] without a locked entry.
    pub fn get_committed_ledger(&self) -> Option<&Ledger> {
        self.newest.as_ref()
    }

    /// Continues the base with `locked` if that is authentic, follows it, and is later than the other locked entries.
    pub fn offer_locked_entry(&mut self, environment: &Environment, locked: &LockedEntry) {
        if self.extended.as_ref().is_none_or(|(_, known)| known.get_rank() < locked.get_rank())
            && let Some(ledger) = self.get_committed_ledger().and_then(|base| locked.apply_entry(environment, base))
        {
            self.extended = Some((ledger, locked.clone()));
        }
    }

    /// Continues from the committed ledger, which loses the locked entry if silent validators have committed it.
    pub fn discard_locked_entry(&mut self) {
        self.discards_locked_entry = true;
    }

    /// Whether the base lacks the last entry of the ledger with `id`.
    fn lacks_ledger(&self, id: &LedgerId) -> bool {
        self.newest.as_ref().is_none_or(|newest| !newest.contains_ledger(id))
    }

    /// Takes the authentic `ledger` as the base if it is a newer descendant of the named one. Returns whether it has.
    pub fn offer_ledger(&mut self, ledger: &Ledger) -> bool {
        let id = ledger.compute_id();
        if !ledger.contains_ledger(&self.named_ledger) || !self.lacks_ledger(&id) {
            return false;
        }
        if self.newest.as_ref().is_some_and(|newest| !ledger.contains_ledger(&newest.compute_id())) {
            self.conflicting_ledger = Some(id);
            return false;
        }
        (self.newest, self.extended) = (Some(ledger.clone()), None);
        true
    }

    /// Returns the descendant of the named ledger that `report` claims and the base lacks, and whether that is the
    /// archived one.
    pub fn find_missing_ledger<'a>(&self, report: &'a LedgerReport) -> Option<(&'a LedgerSummary, bool)> {
        let may_descend =
            |it: &LedgerSummary| it.contains_ledger(&self.named_ledger) || it.lacks_verdict(&self.named_ledger);
        let is_archived = !may_descend(&report.ledger);
        let summary = if is_archived { report.archived_ledger.as_ref()? } else { &report.ledger };
        (may_descend(summary) && self.lacks_ledger(&summary.id)).then_some((summary, is_archived))
    }

    /// Asks the members that have waited longest, and among those the vetted ones with the newest claims.
    pub fn request_ledgers(&mut self, context: &mut Context, reports: &LedgerReports) {
        let claims = reports.list_reports().filter_map(|(peer, it)| Some((*peer, self.find_missing_ledger(it)?)));
        let mut claims = Vec::from_iter(claims);
        self.request_times.retain(|peer, _| claims.iter().any(|(claimant, _)| claimant == peer));
        claims.sort_by_key(|(peer, (summary, _))| {
            let request_time = self.request_times.get(peer).map(|(_, last_time)| *last_time);
            (request_time, !is_vetted_member(context.ledger, peer), Reverse(summary.id.index))
        });
        for (peer, (_, is_archived)) in claims.into_iter().take(REQUEST_COUNT) {
            self.request_times.entry(peer).or_insert((context.now, context.now)).1 = context.now;
            context.environment.send_public_message(peer, RecoveryMessage::LedgerRequest { is_archived });
        }
    }

    pub fn is_source(&self, peer: &PublicKey) -> bool {
        self.request_times.contains_key(peer)
    }

    /// Returns for how long `peer` has been asked for its ledger.
    pub fn get_wait_duration(&self, peer: &PublicKey, now: Instant) -> Duration {
        self.request_times.get(peer).map_or(Duration::ZERO, |(first_time, _)| now - *first_time)
    }

    pub fn describe_missing_ledger(&self) -> String {
        format!("no reachable node has supplied {}", self.named_ledger.describe_ledger())
    }

    /// Says why the named ledger does not determine one history, if it does not.
    pub fn describe_conflict(&self) -> Option<String> {
        let (other, newest) = self.conflicting_ledger.as_ref().zip(self.newest.as_ref())?;
        Some(format!(
            "{} and {} conflict, and both continue {}; list the histories with `propose recover --dry-run`, and name one \
             with --ledger",
            newest.compute_id().describe_ledger(),
            other.describe_ledger(),
            self.named_ledger.describe_ledger()
        ))
    }
}

/// Gives the transport the addresses that `other` has and `own` lacks.
pub(crate) fn announce_newer_addresses(environment: &mut Environment, own: &Ledger, other: &Ledger) {
    for (member_id, member) in &other.members {
        let own_record = own.members.get(member_id).filter(|record| record.public_key == member.public_key);
        if own_record.is_none_or(|record| record.registration_count < member.registration_count) {
            environment.outbox.set_addresses(member.public_key, member.addresses.clone());
        }
    }
}
