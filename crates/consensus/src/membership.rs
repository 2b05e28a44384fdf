//! Chooses and commits the leader's next step from the current membership toward the desired voters.

use std::collections::{BTreeMap, BTreeSet};

use openraft::errors::{ClientWriteError, RaftError};
use openraft::{ChangeMembers, EmptyNode, EntryPayload, Precondition};

use crate::PeerId;
use crate::types::{Membership, Raft, RaftId, StoredMembership, Types};

/// Returns the next membership change, if one is needed and cannot cost the group its quorum.
///
/// `desired_ids` maps each desired voter to the Raft ID it last used, if known. `current_ids` are the members that
/// respond and have caught up.
pub(crate) fn plan_change(
    membership: &Membership,
    desired_ids: &BTreeMap<PeerId, Option<RaftId>>,
    current_ids: &BTreeSet<RaftId>,
) -> Option<ChangeMembers<RaftId, EmptyNode>> {
    let (voters, earlier_voter_sets) = membership.get_joint_config().split_last()?;
    if !earlier_voter_sets.is_empty() {
        // An earlier leader stopped halfway through a change.
        return Some(ChangeMembers::ReplaceAllVoters(voters.clone()));
    }

    // A peer's old Raft ID stays a voter until its replacement has caught up.
    let select_voter = |(peer, id): (&PeerId, &Option<RaftId>)| {
        id.filter(|id| current_ids.contains(id)).or_else(|| voters.iter().copied().find(|id| id.peer == *peer))
    };
    let mut next_voters: BTreeSet<_> = desired_ids.iter().filter_map(select_voter).collect();
    // So does a responsive voter that another peer replaces. A smaller group would tolerate fewer failures.
    let replaced_voters = voters.intersection(current_ids).filter(|id| !desired_ids.contains_key(&id.peer));
    next_voters.extend(replaced_voters.take(desired_ids.len() - next_voters.len()));
    if next_voters != *voters && next_voters.intersection(current_ids).count() * 2 > desired_ids.len() {
        return Some(ChangeMembers::ReplaceAllVoters(next_voters));
    }

    let unknown_ids = desired_ids.values().flatten().filter(|id| membership.get_node(id).is_none());
    let new_learners: BTreeMap<_, _> = unknown_ids.map(|id| (*id, EmptyNode::default())).collect();
    let is_obsolete =
        |id: &RaftId| desired_ids.get(&id.peer).is_none_or(|latest| latest.is_some_and(|latest| latest != *id));
    let obsolete_learners: BTreeSet<_> = membership.non_write_voter_ids().filter(is_obsolete).collect();
    if !obsolete_learners.is_empty() {
        Some(ChangeMembers::RemoveNodes(obsolete_learners))
    } else {
        (!new_learners.is_empty()).then_some(ChangeMembers::AddNodes(new_learners))
    }
}

/// Commits `change` to `stored`, and changes voters only through a joint membership.
///
/// openraft would skip that step whenever the majorities intersect, so two of four voters could remove the other two.
/// The restart rule needs a majority of the previous voters to hold every change.
pub(crate) async fn commit_change(
    raft: &Raft,
    stored: &StoredMembership,
    change: ChangeMembers<RaftId, EmptyNode>,
) -> Result<(), RaftError<Types, ClientWriteError<Types>>> {
    if let (ChangeMembers::ReplaceAllVoters(next_voters), [voters]) = (&change, stored.get_joint_config().as_slice()) {
        let member_ids = stored.membership().nodes().map(|(id, _)| *id);
        let joint = Membership::new_with_defaults(vec![voters.clone(), next_voters.clone()], member_ids);
        let precondition = Precondition::LastMembershipLogId { last_membership_log_id: *stored.log_id() };
        raft.append_membership(joint, EntryPayload::Blank, [precondition]).await?;
    }
    raft.change_membership(change, false).await.map(drop)
}
