//! Condenses the reports of a stage's members into one.

use std::collections::BTreeMap;

use rand::seq::SliceRandom;

use super::stage_metrics::combine_member_metrics;
use crate::context::Context;
use crate::ledger::MemberId;
use crate::ledger::evidence::VersionCertificate;
use crate::message::{MemberReport, MemberSummary, SeedName, StageReport};
use crate::version::{Acknowledgement, VersionRecord};

/// The reports that the lead has received from its stage, its own included.
pub(super) struct StageView<'a> {
    pub reports: BTreeMap<MemberId, &'a MemberReport>,
    pub silent_members: Vec<MemberId>,
    pub slow_members: Vec<MemberId>,
}

impl StageView<'_> {
    /// Whether `reports` come from a quorum of the stage's replicas.
    pub fn has_quorum(&self, context: &Context) -> bool {
        let replicas = self.reports.keys().filter(|member_id| context.ledger.is_quorum_replica(**member_id));
        replicas.count() >= context.ledger.get_quorum_size(context.stage_index)
    }
}

fn add_signature(certificates: &mut Vec<VersionCertificate>, member_id: MemberId, vote: &Acknowledgement) {
    let signature = (member_id, vote.signature);
    match certificates.iter_mut().find(|certificate| certificate.record == vote.record) {
        Some(certificate) => certificate.signatures.push(signature),
        None => certificates.push(VersionCertificate { record: vote.record.clone(), signatures: vec![signature] }),
    }
}

/// Returns [`StageReport::holder_certificates`] for the members and the certificates of `summary`.
fn list_holder_certificates(context: &Context, view: &StageView, summary: &StageReport) -> Vec<VersionCertificate> {
    let Context { ledger, stage_index, .. } = *context;
    let is_moving = |member: &MemberSummary| member.health.is_leaving || !ledger.is_replica(member.member_id);
    let may_change =
        summary.members.len() != ledger.replicas[stage_index].len() || summary.members.iter().any(is_moving);
    let may_be_saved = |record: &VersionRecord| {
        let is_certified = summary.certificates.iter().any(|it| it.record.version == record.version);
        may_change && is_certified && record.attempt == ledger.attempt
    };
    let mut certificates = Vec::new();
    for &MemberSummary { member_id, .. } in &summary.members {
        let (report, is_recorded) = (view.reports[&member_id], ledger.is_recorded_holder(stage_index, member_id));
        for vote in report.holder_acknowledgement.iter().chain(&report.acknowledgements) {
            if (!is_recorded && ledger.is_saved_record(stage_index, &vote.record)) || may_be_saved(&vote.record) {
                add_signature(&mut certificates, member_id, vote);
            }
        }
    }
    certificates
}

pub(super) fn summarize_stage(context: &mut Context, view: &StageView) -> StageReport {
    let ledger = context.ledger;
    let saved = ledger.get_saved_version(context.stage_index);
    let quorum_size = ledger.get_quorum_size(context.stage_index);
    let mut summary = StageReport {
        ledger_index: ledger.index,
        saved_position: ledger.get_saved_position(),
        margin_milliseconds: context.environment.timeout_margin.as_millis() as u16,
        silent_members: view.silent_members.clone(),
        slow_members: view.slow_members.clone(),
        metrics: combine_member_metrics(ledger, view),
        ..StageReport::default()
    };
    let mut replica_reports = Vec::new();
    for (&member_id, &report) in &view.reports {
        summary.registrations.extend(report.registration.clone().filter(|next| next.is_next(ledger)));
        if ledger.members.get(&member_id).is_none_or(|member| member.incarnation != report.incarnation) {
            continue;
        }
        let holds_saved_version = report.durable_version == saved
            || report.acknowledgements.iter().any(|vote| Some(vote.record.version) == saved);
        let (health, performance) = (report.health, report.performance.clone());
        summary.members.push(MemberSummary { member_id, health, holds_saved_version, performance });
        summary.broken_links.extend(report.unreachable_members.iter().map(|peer| (member_id, *peer)));
        if ledger.is_quorum_replica(member_id) {
            replica_reports.push((member_id, report));
        }
    }

    let mut seed_counts = BTreeMap::<SeedName, usize>::new();
    let mut certificates = Vec::<VersionCertificate>::new();
    for (member_id, report) in &replica_reports {
        report.seeds.iter().for_each(|seed| *seed_counts.entry(*seed).or_default() += 1);
        let votes = report.acknowledgements.iter().filter(|vote| {
            vote.record.attempt == ledger.attempt && Some(vote.record.version.position) > summary.saved_position
        });
        votes.for_each(|vote| add_signature(&mut certificates, *member_id, vote));
    }
    summary.seeds = seed_counts.into_iter().filter(|(_, count)| *count >= quorum_size).map(|(seed, _)| seed).collect();

    let next_votes = certificates.iter().filter(|certificate| certificate.record.parent == saved);
    let vote_counts: Vec<_> = next_votes.map(|certificate| certificate.signatures.len()).collect();
    let dissent_count = vote_counts.iter().sum::<usize>() - vote_counts.iter().max().unwrap_or(&0);
    let lacks_seed =
        |report: &MemberReport| report.missing_seed_epoch.is_some_and(|epoch| ledger.find_rotation(epoch).is_some());
    let blocked_count = dissent_count.max(replica_reports.iter().filter(|(_, report)| lacks_seed(report)).count());
    let is_stalled = replica_reports.len() >= quorum_size && replica_reports.len() < quorum_size + blocked_count;
    summary.stalled_attempt = is_stalled.then_some(ledger.attempt);

    certificates.retain(|certificate| certificate.signatures.len() >= quorum_size);
    for certificate in &mut certificates {
        // A random subset with one extra signature tolerates invalid ones, so the lead need not verify any.
        certificate.signatures.shuffle(&mut context.environment.rng);
        certificate.signatures.truncate(quorum_size + 1);
    }
    summary.certificates = certificates;
    summary.holder_certificates = list_holder_certificates(context, view, &summary);
    summary
}
