//! Gives the replicas' cache memory to the oldest answer of all gateways that lacks it.
//!
//! A gateway reports the start of its oldest starved answer in its lease. Until that has its next token, no younger
//! answer gets memory, so the wait ends with the caches that exist (`journal/bugs/answer-times-out-behind-other-gateways.md`).

use std::collections::BTreeMap;

use crate::context::Context;
use crate::ledger::MemberId;
use crate::serving::request::{Phase, Request};

/// Shorter shortages delay no other answer. The backoff spreads these failures over 1.4 s.
const MIN_FAILURE_COUNT: u32 = 5;

/// Orders the answers of all gateways by their start: a ledger index, the gateway and the request's number.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::serving) struct AnswerRank(pub u64, MemberId, u64);

impl AnswerRank {
    pub fn new(context: &Context, request_id: u64, request: &Request) -> Self {
        Self(request.start_index, context.member_id, request_id)
    }

    /// Returns the rank of the oldest answer of this gateway that the replicas keep refusing for a full cache.
    pub fn find_own_starved(context: &Context, requests: &BTreeMap<u64, Request>) -> Option<Self> {
        let is_starved = |request: &Request| {
            matches!(request.phase, Phase::Running(_))
                && request.awaits_cache_memory()
                && request.task.streams[0].failure_count >= MIN_FAILURE_COUNT
                && !request.task.awaits_funds()
        };
        requests.iter().filter(|(_, it)| is_starved(it)).map(|(id, request)| Self::new(context, *id, request)).min()
    }

    /// Returns the rank above which no answer gets cache memory. A lost gateway's report ends before its lease does.
    pub fn find_starved(context: &Context, requests: &BTreeMap<u64, Request>) -> Option<Self> {
        let ledger = context.ledger;
        let other_ranks = ledger.serving.leases.iter().filter_map(|(&gateway, lease)| {
            let rank = Self(lease.starved_index?, gateway, u64::MAX);
            let is_running = ledger.is_live(gateway) && ledger.members[&gateway].incarnation == lease.incarnation;
            (gateway != context.member_id && is_running).then_some(rank)
        });
        other_ranks.chain(Self::find_own_starved(context, requests)).min()
    }
}
