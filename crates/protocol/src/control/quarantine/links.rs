//! Chooses which end of a broken link loses its work, since both ends look healthy to their leads.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::{MIN_DURATION_AFTER_STALL, Quarantines};
use crate::ledger::{Ledger, MemberId, Plan, QuarantineCause};

/// Limits the ledger entries if replacements for two broken links undo each other.
const MIN_REPLACEMENT_INTERVAL: Duration = Duration::from_secs(5);

pub(in crate::control) type Link = (MemberId, MemberId);

/// Whether a plan in `ledger` makes the members `first` and `second` exchange tensors.
pub(in crate::control) fn is_link_planned(ledger: &Ledger, first: MemberId, second: MemberId) -> bool {
    let Some(stages) = ledger.get_member_stage(first).zip(ledger.get_member_stage(second)) else { return false };
    let shares_microbatch = |plan: &Plan| {
        let [first_owners, second_owners] =
            [stages.0, stages.1].map(|index| plan.stages[index].get_microbatch_owners());
        first_owners.into_iter().zip(second_owners).any(|owners| owners == (first, second))
    };
    let distance = stages.0.abs_diff(stages.1);
    let is_neighbor = [1, ledger.get_stage_count() - 1].contains(&distance);
    ledger.is_available(first)
        && ledger.is_available(second)
        && (distance == 0 || (is_neighbor && ledger.plans.iter().any(shares_microbatch)))
}

impl Quarantines {
    /// Records `links`, pairs of a reporter and a peer that it cannot reach. A suspect stays one while its link is broken.
    pub fn record_broken_links(
        &mut self,
        ledger: &Ledger,
        now: Instant,
        links: &[Link],
        cause: Option<QuarantineCause>,
    ) {
        // For each member, the broken links that it reports, and those that are reported to it.
        let mut counts = BTreeMap::<MemberId, (usize, usize)>::new();
        for (reporter, peer) in links {
            counts.entry(*reporter).or_default().0 += 1;
            counts.entry(*peer).or_default().1 += 1;
        }
        for &(reporter, peer) in links {
            let is_blocked = |id: &MemberId| self.find_suspicion(*id, now).is_some_and(|it| it.is_blocking);
            let has_substitute = |member_id: &MemberId| {
                let mut replicas = ledger.replicas[ledger.members[member_id].stage_index].iter();
                replicas.any(|other| other != member_id && ledger.is_live(*other) && !is_blocked(other))
            };
            // The last worker of a stage keeps its work even as a suspect.
            let is_excluded = |id: &MemberId| is_blocked(id) && (!ledger.is_available(*id) || has_substitute(id));
            // Open members go first, so that no number of them can take a vetted replica out of the plan.
            let get_rank = |id: &MemberId| (!ledger.is_quorum_member(*id), counts[id].0 + counts[id].1);
            let suspect = match (is_excluded(&reporter), is_excluded(&peer)) {
                (true, false) => Some(reporter),
                (false, true) if ledger.is_quorum_member(reporter) || !ledger.is_quorum_member(peer) => Some(peer),
                (false, false) if is_link_planned(ledger, reporter, peer) => {
                    let suspect = [reporter, peer].into_iter().filter(has_substitute).max_by_key(get_rank);
                    if suspect.is_none() {
                        self.replace_last_workers(ledger, now, (reporter, peer), links);
                    }
                    suspect
                }
                _ => None,
            };
            let Some(member_id) = suspect else { continue };
            let is_reporter = counts[&member_id].0 > counts[&member_id].1;
            let default_cause =
                if is_reporter { QuarantineCause::UnreachablePeers } else { QuarantineCause::UnreachableMember };
            self.record_suspicion(now, member_id, cause.unwrap_or(default_cause), MIN_DURATION_AFTER_STALL);
        }
    }

    /// Replaces `first` and `second`, the last workers of their stages, with a pair of replicas that is not in `links`.
    fn replace_last_workers(&mut self, ledger: &Ledger, now: Instant, (first, second): Link, links: &[Link]) {
        if self.replacement_time.is_some_and(|time| now - time < MIN_REPLACEMENT_INTERVAL) {
            return;
        }
        self.replacement_time = Some(now);
        let [first_candidates, second_candidates] = [first, second].map(|member_id| {
            let replicas = ledger.replicas[ledger.members[&member_id].stage_index].iter().copied();
            let mut candidates: Vec<_> = replicas.filter(|id| ledger.is_live(*id)).collect();
            candidates.sort_by_cached_key(|&id| {
                (!ledger.is_quorum_member(id), links.iter().filter(|link| link.0 == id || link.1 == id).count())
            });
            candidates
        });
        let mut pairs = first_candidates.iter().flat_map(|&id| second_candidates.iter().map(move |&peer| (id, peer)));
        let Some(pair) = pairs.find(|&(id, peer)| !links.contains(&(id, peer)) && !links.contains(&(peer, id))) else {
            return;
        };
        for (worker, replacement) in [(first, pair.0), (second, pair.1)] {
            self.record_suspicion(now, worker, QuarantineCause::UnreachablePeers, MIN_DURATION_AFTER_STALL);
            self.suspicions.remove(&replacement);
        }
    }
}
