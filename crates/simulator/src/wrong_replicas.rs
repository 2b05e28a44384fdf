//! In a third of the seeds, one member of every stage computes finite but wrong inference results.

use shapeshift_protocol::PublicKey;

use crate::checkers::Promise;
use crate::world::World;

/// Zeros from several stages give equal final tokens, which a comparison of the lanes' tokens alone would accept.
const OUTPUT_SCALES: [f32; 3] = [0.0, -1.0, 1.5];

impl World {
    /// Returns the factor by which the inference outputs of `identity` are wrong.
    pub(crate) fn get_inference_scale(&self, identity: PublicKey) -> Option<f32> {
        let ledger = &self.consensus.ledger;
        let [selector, rank, scale_index, ..] = ledger.get_run_id().map(usize::from);
        if selector % 3 != 0 {
            return None;
        }
        let stage_index = ledger.get_member_stage(ledger.find_member_id(&identity)?)?;
        let wrong_member = ledger.members.values().filter(|member| member.stage_index == stage_index).nth(rank % 3)?;
        (wrong_member.public_key == identity).then_some(OUTPUT_SCALES[scale_index % OUTPUT_SCALES.len()])
    }

    /// A gateway may name only a replica that is wrong.
    pub(crate) fn check_wrong_result(&mut self, identity: PublicKey) {
        self.statistics.wrong_result_count += 1;
        if self.get_inference_scale(identity).is_none() {
            self.report_violation(Promise::Inference, format!("the correct replica {identity:?} is reported as wrong"));
        }
    }
}
