//! Scores the requests that a peer leaves unanswered while training continues.

use std::collections::{BTreeMap, BTreeSet};

use shapeshift_model::compute::ResultKind;

use crate::context::Context;
use crate::ledger::MemberId;

/// An answer cancels only this part of an omission, so that a producer cannot prove just its correct results.
const MIN_ANSWER_WEIGHT: f32 = 0.25;
/// In a small stage the weight is this over the number of checkers, so that a silent one cannot raise a score.
const SILENT_CHECKER_WEIGHT: f32 = 1.75;

/// A peer, and the kind of result that the requests concern.
type RequestKey = (MemberId, ResultKind);

#[derive(Default)]
pub(super) struct Omissions {
    /// Each positive score, and whether this node has had any answer since that became positive.
    scores: BTreeMap<RequestKey, (f32, bool)>,
}

impl Omissions {
    pub fn record_omission(&mut self, key: RequestKey) {
        self.scores.entry(key).or_default().0 += 1.0;
    }

    pub fn record_answer(&mut self, context: &Context, key: RequestKey) {
        self.scores.retain(|other_key, (score, has_answer)| {
            if *other_key == key {
                *score -=
                    MIN_ANSWER_WEIGHT.max(SILENT_CHECKER_WEIGHT / context.ledger.list_checkers(key.0).len() as f32);
            }
            *has_answer = true;
            *score > 0.0
        });
    }

    pub fn get_score(&self, key: RequestKey) -> f32 {
        self.scores.get(&key).map_or(0.0, |(score, _)| *score)
    }

    /// A score starts again once either end has lost its work.
    pub fn forget_unavailable_members(&mut self, Context { ledger, member_id: own_id, .. }: &Context) {
        self.scores.retain(|(member_id, _), _| ledger.is_available(*member_id) && ledger.is_available(*own_id));
    }

    /// Returns the peers that have reached `min_score`. A node that gets no answers at all blames nobody.
    pub fn list_members(&self, min_score: f32) -> BTreeSet<MemberId> {
        let entries = self.scores.iter().filter(|(_, (score, has_answer))| *score >= min_score && *has_answer);
        entries.map(|((member_id, _), _)| *member_id).collect()
    }
}
