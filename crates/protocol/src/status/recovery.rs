//! What the founders read before they sign a restart.

use serde::{Deserialize, Serialize};

use crate::identity::PublicKey;
use crate::ledger::admission::ProposalTerms;
use crate::ledger::committee::Committee;
use crate::ledger::recovery::LedgerId;

/// The ledgers of the vetted members that one node can reach.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LedgerQueryResult {
    /// The present histories, highest index first, and then the archived ones.
    pub histories: Vec<HistoryStatus>,
    /// The vetted replicas that have not answered, each with its stage.
    pub silent_replicas: Vec<(PublicKey, usize)>,
    /// The lowest generation that no restart has used.
    pub next_generation: u64,
    /// The only restart of the highest generation that the members have promised or seen. A repetition needs its action.
    #[serde(default)]
    pub latest_restart: Option<ProposalTerms>,
    /// The generation that an invitation to the querying node's history names.
    pub generation_id: u64,
    /// Why a restart from the querying node's history would need `accepts_loss`.
    pub possible_loss: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HistoryStatus {
    pub newest_ledger: LedgerId,
    /// The members that hold `newest_ledger` or an ancestor, each with its stage.
    pub holders: Vec<(PublicKey, usize)>,
    /// One of the `holders` in stage 0 for each operator.
    pub voters: Vec<PublicKey>,
    /// The querying node's committee, if more than `f` of it are `holders`, so that it can verify a restart.
    pub verifying_committee: Option<Committee>,
    /// A restart has replaced this history on every node that has reported its newest ledger.
    pub is_archived: bool,
}

impl LedgerQueryResult {
    /// Returns the only present history, or the only one that `first_voter` holds.
    pub fn find_history(&self, first_voter: &PublicKey) -> Option<&HistoryStatus> {
        let mut histories = Vec::from_iter(self.histories.iter().filter(|history| !history.is_archived));
        if histories.len() > 1 {
            histories.retain(|history| history.holders.iter().any(|(holder, _)| holder == first_voter));
        }
        if let [history] = histories[..] { Some(history) } else { None }
    }
}

/// The wait reason of a node whose ledger an earlier release has stored.
pub const UPGRADE_WAIT_REASON: &str = "this run was stopped under an earlier release; once its nodes are running again, \
     the founders continue it with `shapeshift propose upgrade`";

/// The wait reason of the node through which a recovery was submitted. That recovery has no timeout meanwhile.
pub const REPLAY_WAIT_REASON: &str =
    "the recovery waits for a replica that is still replaying the saved step from its disk";

/// The activity of a node that waits for the founders to choose a history.
pub const HALTED_ACTIVITY: &str = "stopped: the ledger has forked";
