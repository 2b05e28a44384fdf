//! Decides whether one ledger descends from another. Only a proof of that lets it replace the other without a signed loss.

use serde::{Deserialize, Serialize};

use super::{LedgerId, extract_generation_number};
use crate::version::Digest;
use crate::{Ledger, Lineage};

/// Releases up to 0.4.0 stored an entry before they confirmed it, so an absent node may have this many that their
/// upgrade lacks.
const MAX_UNCONFIRMED_ENTRY_COUNT: u64 = 32;

/// What another ledger is to a history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ancestry {
    /// The history has every entry of that ledger.
    Ancestor,
    /// That ledger has an entry which the history lacks.
    Conflict,
    /// That ledger precedes the recorded part of the history.
    Unknown,
}

/// What a ledger permanently records of a restart. Releases up to 0.5.0 have recorded none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RestartRecord {
    /// The ledger that the restart has continued.
    pub base: LedgerId,
    /// See [`Ledger::get_generation_id`].
    pub generation_id: u64,
}

/// Compares `other` with a history. `tips` are the last states of some of its generations, newest first, and
/// `has_last_range` is the verdict of its lineage.
fn compare_histories(tips: &[(u64, Digest)], has_last_range: Option<bool>, other: &LedgerId) -> Ancestry {
    let generation_number = Ledger::find_generation_number(other.index);
    let tip = tips.iter().find(|(index, _)| Ledger::find_generation_number(*index) <= generation_number);
    let is_ancestor = match tip {
        _ if other.index == 0 => Some(true),
        Some(tip) if tip.0 <= other.index => Some(*tip == (other.index, other.history_digest)),
        _ => has_last_range,
    };
    is_ancestor.map_or(Ancestry::Unknown, |it| if it { Ancestry::Ancestor } else { Ancestry::Conflict })
}

impl Ancestry {
    /// Earlier releases have kept at most 128 ranges, so the founders could never upgrade a run with an older member
    /// otherwise. That member still compares its contents before it follows.
    fn counts_as_ancestor(self, newer_index: u64, awaits_upgrade: bool, other: &LedgerId) -> bool {
        let is_same_generation =
            Ledger::find_generation_number(newer_index) == Ledger::find_generation_number(other.index);
        self == Self::Ancestor || (self == Self::Unknown && awaits_upgrade && is_same_generation)
    }
}

/// Enough of a ledger to compare its history with another's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LedgerSummary {
    pub id: LedgerId,
    pub lineage: Lineage,
    awaits_upgrade: bool,
    /// The whole ledger's verdict on the state with this digest, which may precede `lineage`.
    comparison: Option<(Digest, Ancestry)>,
}

impl LedgerSummary {
    pub fn from_ledger(ledger: &Ledger) -> Self {
        let (id, lineage) = (ledger.compute_id(), ledger.get_lineage().clone());
        Self { id, lineage, awaits_upgrade: ledger.awaits_upgrade(), comparison: None }
    }

    /// Returns a summary that is as exact as `ledger` itself about `other`.
    pub fn from_comparison(ledger: &Ledger, other: &LedgerId) -> Self {
        Self { comparison: Some((other.history_digest, ledger.compare_history(other))), ..Self::from_ledger(ledger) }
    }

    /// Whether only the whole ledger can show how it relates to `other`.
    pub fn lacks_verdict(&self, other: &LedgerId) -> bool {
        self.comparison.is_none_or(|(digest, _)| digest != other.history_digest)
            && self.compare_history(other) == Ancestry::Unknown
    }

    fn compare_history(&self, other: &LedgerId) -> Ancestry {
        match self.comparison {
            Some((digest, ancestry)) if digest == other.history_digest => ancestry,
            _ => {
                let has_last_range = self.lineage.contains_history(other.get_last_range());
                compare_histories(&[(self.id.index, self.id.history_digest)], has_last_range, other)
            }
        }
    }

    /// Whether the ledger is `other` or descends from it.
    pub fn contains_ledger(&self, other: &LedgerId) -> bool {
        self.compare_history(other).counts_as_ancestor(self.id.index, self.awaits_upgrade, other)
    }
}

impl Ledger {
    pub fn compare_history(&self, other: &LedgerId) -> Ancestry {
        let bases = self.history.restarts.iter().rev().map(|record| (record.base.index, record.base.history_digest));
        let tips = Vec::from_iter([(self.index, self.history_digest)].into_iter().chain(bases));
        compare_histories(&tips, self.contains_range(other.get_last_range()), other)
    }

    /// Whether this ledger is `other` or descends from it.
    pub fn contains_ledger(&self, other: &LedgerId) -> bool {
        self.compare_history(other).counts_as_ancestor(self.index, self.awaits_upgrade(), other)
    }

    /// Whether this ledger, which is of a later generation, has everything that was final in `own`.
    pub fn continues_history(&self, own: &Self) -> bool {
        // A first ledger without a successor has made nothing final beyond its base.
        let (mut id, mut restarts) = (own.compute_id(), own.history.restarts.iter());
        while id.is_first_of_generation()
            && !self.contains_ledger(&id)
            && let Some(record) = restarts.next_back()
        {
            id = record.base.clone();
        }
        match self.compare_history(&id) {
            Ancestry::Ancestor => true,
            _ if !own.awaits_upgrade() || !own.list_proposals_missing_from(self).is_empty() => false,
            // An earlier release has dropped the proof, so the saved version and the proposals must suffice.
            Ancestry::Unknown => !self.contradicts_save(own),
            Ancestry::Conflict => self.lacks_only_unconfirmed_entries(own),
        }
    }

    /// Whether `own` exceeds the base of the upgrade only by a few entries of the base's coordinator process. A run that
    /// is restored from backups has another process. Only an upgrade that accepts no loss shows that they are unconfirmed.
    fn lacks_only_unconfirmed_entries(&self, own: &Self) -> bool {
        self.history.restarts.first().is_some_and(|RestartRecord { base, generation_id }| {
            let generation = Some(extract_generation_number(*generation_id));
            let upgrade = self.admission.list_recoveries().find(|it| it.get_recovery_generation() == generation);
            own.is_migrated
                && upgrade.is_some_and(|upgrade| !upgrade.accepts_loss())
                && (base.index + 1..=base.index + MAX_UNCONFIRMED_ENTRY_COUNT).contains(&own.index)
                && own.get_lineage().get_last_range().get_prefix(base.index) == *base.get_last_range()
        })
    }
}
