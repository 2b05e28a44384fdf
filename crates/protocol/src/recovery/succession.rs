//! Whether a node may give its history up for that of a restart. Without proof that it may, it halts and keeps everything.

use super::RecoveryRole;
use crate::context::Context;
use crate::feed::LedgerFeed;
use crate::identity::PublicKey;
use crate::ledger::Ledger;
use crate::ledger::recovery::{AcceptedLoss, RestartDocument};

impl RecoveryRole {
    /// Returns the last result of [`Self::check_accepted_loss`].
    pub fn exceeds_accepted_loss(&self) -> bool {
        self.exceeds_accepted_loss
    }

    /// Determines whether this node refuses the known document.
    pub fn check_accepted_loss(&mut self, identity: &PublicKey, feed: &LedgerFeed) {
        let ledger = feed.get_ledger();
        let document = self.suspension.get_documents().first();
        let document = document.filter(|it| it.get_generation_number() > ledger.get_generation_number());
        // A node that the new ledger does not name is no ancestor, and never receives that ledger.
        let is_excluded = |it: &RestartDocument| it.get_generation_number() == self.excluding_generation;
        self.exceeds_accepted_loss = document.is_some_and(|it| {
            self.suspension.has_refused(it, ledger)
                || it.has_removed_voter(ledger)
                || (is_excluded(it) && !self.is_within_accepted_loss(identity, feed, it))
        });
    }

    /// Returns the accepted loss of the known restart, if its history does not name this node.
    pub fn find_excluding_loss(&self, ledger: &Ledger) -> Option<&AcceptedLoss> {
        let document = self.suspension.get_documents().first();
        let document = document.filter(|it| it.get_generation_number() == self.excluding_generation)?;
        document
            .seal
            .as_ref()?
            .accepted_loss
            .as_ref()
            .filter(|_| self.excluding_generation > ledger.get_generation_number())
    }

    /// Whether the founders have signed the loss of whatever the history in `feed` has beyond that of `document`.
    fn is_within_accepted_loss(&self, identity: &PublicKey, feed: &LedgerFeed, document: &RestartDocument) -> bool {
        let ledger = feed.get_ledger();
        let results_time = self.results_time.find_time_ms(&ledger.summarize_results());
        let commit_time_ms = match (results_time, feed.get_endorsement()) {
            (Some(time_ms), _) => time_ms,
            (None, Some(endorsement)) => endorsement.compute_commit_time(ledger),
            (None, None) => ledger.get_released_commit_time().unwrap_or(self.suspension.get_ledger_time_ms()),
        };
        let loss = document.seal.as_ref().and_then(|seal| seal.accepted_loss.as_ref());
        loss.is_some_and(|loss| loss.covers_ledger(identity, ledger, commit_time_ms))
    }

    /// Ends this node's generation, and returns whether the authentic `successor` may replace the history in `feed`.
    /// Otherwise this node halts.
    pub fn accept_successor(&mut self, context: &mut Context, feed: &LedgerFeed, successor: &Ledger) -> bool {
        let (ledger, identity) = (feed.get_ledger(), context.environment.public_key);
        let Some(document) = RestartDocument::from_ledger(successor) else { return false };
        self.insert_document(context, &document);
        let is_contested = self.suspension.has_conflicting_documents()
            && self.suspension.get_documents()[0].get_generation_number() >= document.get_generation_number();
        let is_continued = successor.continues_history(ledger);
        let is_covered = !is_continued && self.is_within_accepted_loss(&identity, feed, &document);
        if !is_continued && !is_covered {
            self.suspension.refuse_document(context, &document);
        }
        // A later restart, which this node has seen or promised, may have returned to its history.
        let is_outdated = context.environment.promised_generation >= Some(document.get_generation_number());
        self.check_accepted_loss(&identity, feed);
        (is_continued || (is_covered && !is_outdated)) && !is_contested
    }
}
