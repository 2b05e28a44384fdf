//! What `status` says while no coordinator is reachable, a link is broken, or this node gets no work.

use std::time::Duration;

use super::quarantine::is_link_planned;
use crate::identity::PublicKey;
use crate::ledger::{Ledger, MemberId, QuarantineCause};
use crate::status::Status;

/// An election takes less time than this.
const OUTAGE_THRESHOLD: Duration = Duration::from_secs(5);

/// Adds the reasons for an outage that has lasted for `duration`.
pub(crate) fn describe_outage(status: &mut Status, ledger: &Ledger, duration: Duration) {
    let reason = "no coordinator is reachable; it needs a replica of stage 0 and a quorum of the validators";
    status.wait_reasons.insert(0, reason.to_owned());
    status.is_availability_unknown = true;
    if duration < OUTAGE_THRESHOLD || status.ledger_index == 0 {
        return;
    }
    // Without a coordinator, the ledger cannot record that a replica has failed.
    (status.stages[0].available_replica_count, status.stages[0].available_quorum_replica_count) = (0, 0);
    status.stages[0].members.iter_mut().for_each(|member| member.is_available = false);
    if !status.is_registered {
        let step = status.saved_step;
        status
            .wait_reasons
            .push(format!("the run has not confirmed this node's ledger, so it may have saved steps after {step}"));
    }
    let committee = ledger.get_committee();
    status.wait_reasons.push(format!(
        "the run resumes when {} of its {} validators run, which are the vetted replicas of its first stages; if they or \
         their disks are lost for good, the founders can continue it with `shapeshift propose recover`",
        committee.get_quorum(),
        committee.get_validators().len()
    ));
}

/// Names `silent_validators` and the stages that they leave without a majority, which the ledger cannot record without a quorum.
pub(crate) fn describe_silent_stages(status: &mut Status, ledger: &Ledger, silent_validators: &[MemberId]) {
    if !silent_validators.is_empty() {
        let keys = Vec::from_iter(silent_validators.iter().map(|id| ledger.members[id].public_key.to_string()));
        status.wait_reasons.push(format!("these validators do not answer this one: {}", keys.join(", ")));
    }
    for stage_index in 0..ledger.get_stage_count() {
        let (replicas, quorum_size) = (ledger.get_quorum_replicas(stage_index), ledger.get_quorum_size(stage_index));
        let replica_count = replicas.clone().count();
        let count = replicas.filter(|member_id| !silent_validators.contains(member_id)).count();
        if count < quorum_size.min(replica_count) {
            status.wait_reasons.push(format!(
                "stage {stage_index} has {count} of {replica_count} replicas that answer this validator; saves and \
                 rotation need a majority of {quorum_size}"
            ));
        }
    }
}

/// Adds the reason for an outage in which consensus has a `leader`, so that no validator is missing for a quorum.
pub(crate) fn describe_late_coordinator(status: &mut Status, leader: PublicKey) {
    let reason = format!(
        "no coordinator answers in time, although the validators have chosen {leader}; if this lasts, check the load and \
         the links of that node"
    );
    status.wait_reasons.insert(0, reason);
    status.is_availability_unknown = true;
}

/// Names the `peers` that the member `own_id` cannot reach. A link that a step needs is a reason for waiting.
pub(crate) fn describe_broken_links(status: &mut Status, ledger: &Ledger, own_id: MemberId, peers: &[MemberId]) {
    for (peer_id, peer) in peers.iter().filter_map(|peer_id| ledger.members.get_key_value(peer_id)) {
        let text = format!("this node cannot connect to replica {} of stage {}", peer.public_key, peer.stage_index);
        if is_link_planned(ledger, own_id, *peer_id) { &mut status.wait_reasons } else { &mut status.warnings }
            .push(text);
    }
}

/// Tells the current learner `own_id` if it cannot be promoted while it trails the saved version by an update.
pub(crate) fn describe_promotion_wait(ledger: &Ledger, own_id: MemberId, stage_index: usize) -> Option<String> {
    let mut replicas = ledger.replicas[stage_index].clone();
    let live_replicas = replicas.iter().copied().filter(|id| ledger.is_live(*id)).collect();
    let is_learner = ledger.admission.is_active(own_id) && replicas.insert(own_id);
    let (vote_count, majority_size) = ledger.count_votes(&live_replicas, &replicas);
    (is_learner && ledger.is_training() && vote_count < majority_size).then(|| {
        "this node has caught up, but the running replicas would be no majority of a stage that includes it; it becomes \
         a replica once an absent one returns or is evicted, or once it holds a saved version in time"
            .to_owned()
    })
}

/// Tells a node that has published `addresses` why it gets no training work.
pub(crate) fn describe_quarantine(cause: QuarantineCause, addresses: &[String]) -> String {
    let reason = match cause {
        QuarantineCause::Straggler => "it computes or answers much more slowly than its peers".to_owned(),
        QuarantineCause::Withholding => {
            "results or their proofs did not arrive intact between it and its peers".to_owned()
        }
        QuarantineCause::MissingInput => "it lacks the training data or the memory for a microbatch".to_owned(),
        QuarantineCause::Suspension => "peers have repeatedly refused its tensors".to_owned(),
        QuarantineCause::Verdict => "its stage has contradicted its results; check its hardware".to_owned(),
        QuarantineCause::UnreachablePeers | QuarantineCause::UnreachableMember => {
            let is_outgoing = cause == QuarantineCause::UnreachablePeers;
            let failure = if is_outgoing { "it cannot connect to peers" } else { "peers cannot connect to it" };
            format!("{failure}; check the firewall, and that its addresses {addresses:?} accept UDP (--advertise)")
        }
    };
    format!("this node is quarantined and gets no training work, because {reason}")
}
