//! A member's signature that it holds the saved version, without which no new replica set counts it as a holder.

use crate::context::Context;
use crate::message::MemberReport;
use crate::version::{Acknowledgement, VersionRecord};

/// Sets [`MemberReport::holder_acknowledgement`]. It signs only if `previous` is outdated.
pub(super) fn acknowledge_saved_version(
    context: &Context,
    report: &mut MemberReport,
    previous: Option<Acknowledgement>,
) {
    let Context { ledger, member_id, stage_index, incarnation, .. } = *context;
    let record = report.durable_version.map(|version| VersionRecord::from_saved_version(version, ledger.attempt));
    let is_required = |record: &VersionRecord| {
        ledger.is_saved_record(stage_index, record) && !ledger.is_recorded_holder(stage_index, member_id)
    };
    report.holder_acknowledgement = record.filter(is_required).map(|record| {
        let current = previous.filter(|previous| previous.record == record);
        current.unwrap_or_else(|| record.acknowledge(&context.environment.signer, incarnation))
    });
}
