//! P3: an identity holds and receives one stage only, in all epochs, and learns only the seeds of its boundaries.

use std::collections::{BTreeMap, BTreeSet};

use shapeshift_protocol::{Event, PublicKey};

use super::{Findings, History, Promise};

pub fn check_confinement(histories: &[History], findings: &mut Findings) {
    let mut stages = BTreeMap::<PublicKey, BTreeSet<usize>>::new();
    let mut record_stage = |identity, stage_index| {
        stages.entry(identity).or_default().insert(stage_index);
    };
    for history in histories {
        let stage_index = history.owner.stage_index;
        for record in &history.records {
            record.owner.into_iter().for_each(|owner| record_stage(owner.identity, owner.stage_index));
            match record.event {
                Event::Saved { ref holders, .. } => holders.iter().for_each(|key| record_stage(*key, stage_index)),
                Event::StateSent { peer, .. } => {
                    findings.coverage.state_transfer_count += 1;
                    record_stage(peer, stage_index);
                }
                Event::SeedProposed { epoch, boundary_index } | Event::SeedReceived { epoch, boundary_index }
                    if boundary_index.checked_sub(stage_index).is_none_or(|offset| offset > 1) =>
                {
                    let text = format!(
                        "{} of stage {stage_index} knows the seed of boundary {boundary_index} in epoch {epoch}",
                        history.name
                    );
                    findings.report_violation(Promise::P3, text);
                }
                _ => {}
            }
        }
    }
    for (identity, stage_indices) in stages.iter().filter(|(_, stage_indices)| stage_indices.len() > 1) {
        findings.report_violation(Promise::P3, format!("identity {identity} received stages {stage_indices:?}"));
    }
}
