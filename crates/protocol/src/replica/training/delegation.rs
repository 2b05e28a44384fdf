//! Lets the last contributors of a reduction delegate the broadcast of their sums (`journal/step-skew.md`).
//!
//! A replica uploads its contributions and about as many bytes of sums. The stage waits for both from its last
//! contributor, while the others have sent their contributions already. That contributor therefore signs its sums and
//! sends each to one peer, which broadcasts it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::Serialize;

use crate::context::Context;
use crate::ledger::MemberId;
use crate::message::{Delegation, GradientPart, StepTag};
use crate::version::Digest;

const SIGNATURE_DOMAIN: &str = "shapeshift delegated sum v1";
/// A smaller lag behind the other owners, as a fraction of the contributions, is not worth the extra hop.
const MIN_DELEGATED_FRACTION: f64 = 0.15;

/// Covers every field that a recipient uses.
fn describe_sum(context: &Context, tag: StepTag, part: &GradientPart, delegate: MemberId) -> impl Serialize + use<> {
    let GradientPart {
        revision,
        parent_digest,
        shard_index,
        loss,
        checksum,
        ref bytes,
        stripe_index: _,
        delegation: _,
    } = *part;
    let fields = (revision, parent_digest, shard_index, loss.nats.to_bits(), loss.ignored_count, checksum);
    (context.ledger.get_run_id(), tag, fields, Digest::from_content(bytes), delegate)
}

pub(super) fn sign_delegation(context: &Context, tag: StepTag, part: &GradientPart, delegate: MemberId) -> Delegation {
    let signature = context.environment.signer.sign(SIGNATURE_DOMAIN, &describe_sum(context, tag, part, delegate));
    Delegation { owner: context.member_id, delegate, signature }
}

pub(super) fn is_delegation_valid(
    context: &Context,
    tag: StepTag,
    part: &GradientPart,
    delegation: &Delegation,
) -> bool {
    let content = describe_sum(context, tag, part, delegation.delegate);
    let owner = context.ledger.members.get(&delegation.owner);
    owner.is_some_and(|owner| owner.public_key.verify(SIGNATURE_DOMAIN, &content, &delegation.signature))
}

/// Decides which sums of one owner in one reduction are delegated, and to whom.
#[derive(Default)]
pub(super) struct DelegateSelector {
    /// The contributions that have arrived from each other contributor that owns shards.
    peer_counts: BTreeMap<MemberId, usize>,
    owned_shard_count: usize,
    /// The arrival times of this node's first contribution, and of the first one of the latest contributor.
    own_start_time: Option<Instant>,
    latest_start_time: Option<Instant>,
    /// The delegated fraction of the sums and the delegates. The first sum fixes them.
    decision: Option<(f64, Vec<MemberId>)>,
    sum_count: usize,
}

impl DelegateSelector {
    pub fn new(peers: impl Iterator<Item = MemberId>, owned_shard_count: usize) -> Self {
        Self { peer_counts: peers.map(|peer| (peer, 0)).collect(), owned_shard_count, ..Self::default() }
    }

    pub fn record_contribution(&mut self, now: Instant, sender: MemberId, is_own: bool, is_first_shard: bool) {
        if is_first_shard {
            self.latest_start_time = Some(now);
            self.own_start_time = self.own_start_time.or(is_own.then_some(now));
        }
        self.peer_counts.entry(sender).and_modify(|count| *count += 1);
    }

    /// Delegates as much as gives this node the mean remaining upload of the owners.
    fn decide_delegation(&self, upload_duration: Duration) -> (f64, Vec<MemberId>) {
        let Some((own_time, latest_time)) = self.own_start_time.zip(self.latest_start_time) else {
            return Default::default();
        };
        let own_progress = (latest_time - own_time).div_duration_f64(upload_duration.max(Duration::from_micros(1)));
        let get_progress = |count: &usize| (*count as f64 / self.owned_shard_count as f64).min(1.0);
        let total_progress = own_progress.min(1.0) + self.peer_counts.values().map(get_progress).sum::<f64>();
        let mean_progress = total_progress / (self.peer_counts.len() + 1) as f64;
        let delegates = self.peer_counts.iter().filter(|(_, count)| get_progress(count) > mean_progress);
        let fraction = mean_progress - own_progress;
        // With one peer, the owner would still send each sum once.
        let is_useful = fraction >= MIN_DELEGATED_FRACTION && self.peer_counts.len() > 1;
        (if is_useful { fraction } else { 0.0 }, delegates.map(|(peer, _)| *peer).collect())
    }

    /// Returns the delegate for the next sum. `upload_duration` is that of this node's contributions, or zero if it is
    /// unknown. `offset` differs between owners, so that they start with different delegates.
    pub fn select_delegate(&mut self, upload_duration: Duration, offset: usize) -> Option<MemberId> {
        if self.decision.is_none() {
            self.decision = Some(self.decide_delegation(upload_duration));
        }
        let ((fraction, delegates), index) = (self.decision.as_ref()?, self.sum_count);
        self.sum_count += 1;
        // The first sums are delegated, because every other owner waits for the contributions behind them.
        let is_delegated = (index as f64) < (fraction * self.owned_shard_count as f64).round();
        is_delegated.then(|| delegates.get((offset + index).checked_rem(delegates.len())?).copied())?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARD_COUNT: usize = 10;
    const UPLOAD_DURATION: Duration = Duration::from_secs(4);

    /// Returns the delegates of an owner that starts `lead_seconds` before the last contributor.
    fn list_delegates(peer_counts: &[usize], lead_seconds: u64) -> Vec<u32> {
        let (peers, now) = ((1..).map(MemberId).zip(peer_counts), Instant::now());
        let mut selector = DelegateSelector::new(peers.clone().map(|(peer, _)| peer), SHARD_COUNT);
        selector.record_contribution(now, MemberId(0), true, true);
        for (peer, index) in peers.flat_map(|(peer, count)| (0..*count).map(move |index| (peer, index))) {
            selector.record_contribution(now + Duration::from_secs(lead_seconds), peer, false, index == 0);
        }
        (0..SHARD_COUNT).filter_map(|_| Some(selector.select_delegate(UPLOAD_DURATION, 0)?.0)).collect()
    }

    #[test]
    fn last_contributor_delegates_to_the_peers_that_are_ahead() {
        assert_eq!(list_delegates(&[10, 1, 10, 9], 0), [1, 3, 4, 1, 3, 4]);
        assert_eq!(list_delegates(&[10, 1, 10, 9], 2), [1, 3]);
    }

    #[test]
    fn owner_that_is_not_behind_broadcasts_its_own_sums() {
        assert!(list_delegates(&[10, 1, 10, 9], 4).is_empty());
        assert!(list_delegates(&[1, 2, 1, 1], 0).is_empty());
        assert!(list_delegates(&[10], 0).is_empty());
    }
}
