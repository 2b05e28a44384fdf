//! What `status` says while no coordinator is reachable.

use std::time::Duration;

use crate::status::Status;

/// An election takes less time than this.
const OUTAGE_THRESHOLD: Duration = Duration::from_secs(5);

/// Adds the reasons for an outage that has lasted for `duration`.
pub(crate) fn describe_outage(status: &mut Status, duration: Duration) {
    let reason = "no coordinator is reachable; it needs a majority of the replicas of stage 0";
    status.wait_reasons.insert(0, reason.to_owned());
    status.is_availability_unknown = true;
    if duration < OUTAGE_THRESHOLD || status.ledger_index == 0 {
        return;
    }
    // Without a coordinator, the ledger cannot record that a voter has failed.
    (status.stages[0].available_replica_count, status.stages[0].available_quorum_replica_count) = (0, 0);
    status.stages[0].members.iter_mut().for_each(|member| member.is_available = false);
    if !status.is_registered {
        let step = status.saved_step;
        status
            .wait_reasons
            .push(format!("the run has not confirmed this node's ledger, so it may have saved steps after {step}"));
    }
    let advice = "the run resumes when the missing voters return; if they or their disks are lost for good, the \
                  founders can continue it with `shapeshift propose recover`";
    status.wait_reasons.push(advice.to_owned());
}
