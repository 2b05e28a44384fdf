//! Lets a stage finish a step that only open replicas have finished.
//!
//! A replica that has a step's update takes no further part in its reduction, and offers the update instead. Nobody
//! adopts an open replica's, so one for which a vetted replica keeps waiting gives up its share of that step.

use std::time::{Duration, Instant};

use crate::context::Context;
use crate::ledger::MemberId;
use crate::replica::chain::Chain;
use crate::version::Version;

/// Leaves a waiting replica the time to adopt the update from a vetted peer.
const ADOPTION_TIMEOUT: Duration = Duration::from_millis(900);

struct Wait {
    /// The result of the update.
    version: Version,
    start_time: Instant,
    has_timed_out: bool,
}

#[derive(Default)]
pub(in crate::replica) struct UnadoptedUpdate(Option<Wait>);

impl UnadoptedUpdate {
    /// Records that `waiter` lacks parts of the update that follows `parent` in `chain`.
    pub fn record_request(&mut self, context: &Context, chain: &Chain, waiter: MemberId, parent: Version) {
        let ledger = context.ledger;
        let Some(held) = chain.iter().find(|held| held.version.position > parent.position) else { return };
        if !ledger.is_quorum_member(context.member_id) && ledger.is_quorum_replica(waiter) {
            let wait =
                self.0.get_or_insert(Wait { version: held.version, start_time: context.now, has_timed_out: false });
            wait.has_timed_out |= wait.version == held.version
                && context.now - wait.start_time >= ADOPTION_TIMEOUT
                && context.is_delivery_overdue(waiter, wait.start_time);
        }
    }

    /// Whether this replica must lose its share before the step can finish.
    pub fn blocks_step(&mut self, context: &Context, chain: &Chain) -> bool {
        let ledger = context.ledger;
        self.0.take_if(|wait| {
            let step = wait.version.position.step;
            let mut shares =
                ledger.get_plan(step).into_iter().flat_map(|it| it.stages[context.stage_index].get_active_shares());
            step <= ledger.get_saved_step()
                || chain.find(wait.version).is_none()
                || !shares.any(|share| share.member_id == context.member_id)
        });
        self.0.as_ref().is_some_and(|wait| wait.has_timed_out)
    }
}
