//! Who owns each microbatch of one step, in this stage and in the stages that it exchanges tensors with.

use std::collections::BTreeMap;

use crate::context::Context;
use crate::ledger::{MemberId, Plan};
use crate::message::TensorKind;

#[derive(Clone, Default)]
pub(in crate::replica) struct Routes {
    /// For each relevant stage, the plan revision and the owner of each microbatch.
    stages: BTreeMap<usize, (u64, Vec<MemberId>)>,
    /// The microbatches that this node owns, in the order in which it starts them.
    pub owned_indices: Vec<u32>,
    /// By microbatch.
    ownership: Vec<bool>,
}

impl Routes {
    /// Follows `plan` and returns whether anything changed.
    pub fn update(&mut self, context: &mut Context, plan: &Plan) -> bool {
        let (own_stage, stage_count) = (context.stage_index, plan.stages.len());
        let neighbors = TensorKind::ALL.into_iter().flat_map(|kind| {
            [kind.get_source_stage(own_stage, stage_count), kind.get_destination_stage(own_stage, stage_count)]
        });
        let mut has_changed = false;
        for stage_index in neighbors.flatten().chain([own_stage]) {
            let stage = &plan.stages[stage_index];
            if self.stages.get(&stage_index).is_none_or(|(revision, _)| *revision != stage.revision) {
                self.stages.insert(stage_index, (stage.revision, stage.get_microbatch_owners()));
                has_changed = true;
            }
        }
        if has_changed {
            self.ownership = self.get_owners(own_stage).iter().map(|owner| *owner == context.member_id).collect();
            self.owned_indices = (0..self.ownership.len() as u32).filter(|index| self.is_owned(*index)).collect();
            self.owned_indices.sort_by_key(|index| context.ledger.get_config().get_microbatch_order(*index));
            self.connect_downstream(context);
        }
        has_changed
    }

    /// Takes the handshakes and the certificate checks off the critical path.
    fn connect_downstream(&self, context: &mut Context) {
        for (kind, index) in
            TensorKind::ALL.into_iter().flat_map(|kind| self.owned_indices.iter().map(move |index| (kind, *index)))
        {
            self.get_destination(context, kind, index).into_iter().for_each(|peer| context.request_certificate(peer));
        }
        let kinds = [TensorKind::Activation, TensorKind::Targets];
        let pairs = kinds.into_iter().flat_map(|kind| self.owned_indices.iter().map(move |index| (kind, *index)));
        let mut peers: Vec<_> = pairs.filter_map(|(kind, index)| self.get_destination(context, kind, index)).collect();
        peers.sort_unstable();
        peers.dedup();
        peers.retain(|peer| context.get_link(*peer).is_none());
        let members = peers.iter().filter_map(|peer| context.ledger.members.get(peer));
        context.environment.outbox.connect_peers(members.map(|member| member.public_key));
    }

    pub fn get_owners(&self, stage_index: usize) -> &[MemberId] {
        self.stages.get(&stage_index).map_or(&[], |(_, owners)| owners)
    }

    /// Whether this node's memory is too small for its share. The coordinator then takes the share away.
    pub fn exceeds_memory(&self, context: &Context) -> bool {
        self.owned_indices.len() > context.environment.memory_limits.max_microbatch_count as usize
    }

    pub fn is_owned(&self, microbatch_index: u32) -> bool {
        self.ownership.get(microbatch_index as usize) == Some(&true)
    }

    pub fn get_source(&self, context: &Context, kind: TensorKind, microbatch_index: u32) -> Option<MemberId> {
        let stage_index = kind.get_source_stage(context.stage_index, context.ledger.get_stage_count())?;
        self.get_owners(stage_index).get(microbatch_index as usize).copied()
    }

    pub fn get_destination(&self, context: &Context, kind: TensorKind, microbatch_index: u32) -> Option<MemberId> {
        let stage_index = kind.get_destination_stage(context.stage_index, context.ledger.get_stage_count())?;
        self.get_owners(stage_index).get(microbatch_index as usize).copied()
    }
}
