//! What a node keeps of a history whose last entries the run has given up.

use crate::context::Environment;
use crate::encoding::decode_versioned;
use crate::event::Event;
use crate::feed::{EndorsedLedger, read_last_copy, store_copy};
use crate::io::StoredContents;
use crate::ledger::Ledger;
use crate::stored_records::{CHECKED_AT_START, RecordError};

/// Each ledger that this node has replaced with one that lacks some of its entries, in the format of `ledger.log`.
const SUPERSEDED_LEDGER_LOG_NAME: &str = "superseded-ledger.log";
const LOST_PROPOSAL_LOG_NAME: &str = "lost-proposals.log";
/// Bounds the size of a status.
const MAX_LISTED_PROPOSAL_COUNT: usize = 100;

/// Each proposal's ID, with its reference if it is a top-up.
type ProposalIds = Vec<([u8; 16], Option<[u8; 16]>)>;

pub(super) fn read_lost_proposals(contents: &StoredContents) -> Result<Option<ProposalIds>, RecordError> {
    Ok(contents.decode_records(LOST_PROPOSAL_LOG_NAME, decode_versioned::<ProposalIds>)?.pop())
}

pub(crate) struct SupersededHistory {
    /// The founders can restart from it until the present generation has saved a version, which frees its weights.
    archived: Option<EndorsedLedger>,
    /// Describes the last ledger that this process has set aside.
    notice: Option<String>,
    /// The proposals that a restart has given up, some of which the founders may have repeated since.
    lost_proposal_ids: ProposalIds,
}

impl SupersededHistory {
    pub(super) fn new(ledger: &Ledger, contents: &StoredContents) -> Self {
        let is_reversible = ledger.get_generation_number() > 0 && !ledger.has_saved_in_generation();
        let archived = is_reversible.then(|| read_last_copy(contents, SUPERSEDED_LEDGER_LOG_NAME)).flatten();
        Self {
            archived: archived.filter(|archived| ledger.compare_generation(archived.ledger.index).is_gt()),
            notice: None,
            lost_proposal_ids: read_lost_proposals(contents).expect(CHECKED_AT_START).unwrap_or_default(),
        }
    }

    pub fn get_archived_ledger(&self) -> Option<&EndorsedLedger> {
        self.archived.as_ref()
    }

    /// Stores `own` before `successor`, which does not or may not descend from it, replaces it.
    pub fn archive_ledger(&mut self, environment: &mut Environment, own: EndorsedLedger, successor: &Ledger) {
        store_copy(environment, SUPERSEDED_LEDGER_LOG_NAME, &own);
        let ledger = &own.ledger;
        if successor.get_lineage().contains_history(ledger.get_lineage()) == Some(false) {
            let (saved, other_saved) = (ledger.get_saved_position(), successor.get_saved_position());
            environment.emit_event(Event::HistorySetAside { saved, other_saved });
            self.notice = Some(format!(
                "a recovery has given up the last entries of this node's ledger, which had index {} and saved step {}; \
                 state/{SUPERSEDED_LEDGER_LOG_NAME} has a copy",
                ledger.index,
                ledger.get_saved_step()
            ));
        }
        // A superseded restart is not to be repeated.
        let restart_ids = Vec::from_iter(ledger.admission.list_recoveries().map(|proposal| proposal.terms.id));
        let lost_ids = ledger.list_proposals_missing_from(successor);
        self.lost_proposal_ids.extend(lost_ids.into_iter().filter(|(id, _)| !restart_ids.contains(id)));
        self.lost_proposal_ids.sort_unstable();
        self.lost_proposal_ids.dedup();
        if !self.lost_proposal_ids.is_empty() {
            environment.store_record(LOST_PROPOSAL_LOG_NAME, &self.lost_proposal_ids);
        }
        self.archived = Some(own);
    }

    pub(super) fn handle_ledger_change(&mut self, ledger: &Ledger) {
        self.archived.take_if(|_| ledger.has_saved_in_generation());
    }

    pub(super) fn list_warnings(&self, ledger: &Ledger) -> impl Iterator<Item = String> {
        let ids = Vec::from_iter(self.lost_proposal_ids.iter().filter(|(id, _)| !ledger.has_executed_id(*id)));
        let commands = ids.iter().take(MAX_LISTED_PROPOSAL_COUNT).map(|(id, reference)| match reference {
            Some(reference) => format!("top-up --id {}", hex::encode(reference)),
            None => format!("propose --id {}", hex::encode(id)),
        });
        let lost_proposals = (!ids.is_empty()).then(|| {
            format!(
                "a recovery has lost {} deposits or other proposals, so revoked keys may be valid again; repeat each \
                 command with its --id. `treasury` and `revoke-machine` take none and stay listed after a repetition. \
                 To dismiss the list, delete state/{LOST_PROPOSAL_LOG_NAME} and restart this node (at most \
                 {MAX_LISTED_PROPOSAL_COUNT} are listed): {}",
                ids.len(),
                Vec::from_iter(commands).join(", ")
            )
        });
        self.notice.clone().into_iter().chain(lost_proposals)
    }
}
