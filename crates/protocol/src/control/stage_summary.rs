//! Condenses the reports of a stage's members into one.

use std::collections::BTreeMap;

use rand::seq::SliceRandom;

use super::stage_metrics::combine_member_metrics;
use crate::context::Context;
use crate::ledger::MemberId;
use crate::message::{MemberReport, MemberSummary, SeedName, StageReport, VersionCertificate};
use crate::version::Version;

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

/// Returns the holders of each acknowledged version among the members of `summary`.
fn list_unsaved_holders(view: &StageView, summary: &StageReport) -> Vec<(Version, Vec<MemberId>)> {
    let mut holders = BTreeMap::<_, Vec<_>>::new();
    for MemberSummary { member_id, .. } in &summary.members {
        for vote in &view.reports[member_id].acknowledgements {
            holders.entry(vote.record.version).or_default().push(*member_id);
        }
    }
    holders.into_iter().collect()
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
        for vote in votes {
            let signature = (*member_id, vote.signature);
            match certificates.iter_mut().find(|certificate| certificate.record == vote.record) {
                Some(certificate) => certificate.signatures.push(signature),
                None => {
                    certificates.push(VersionCertificate { record: vote.record.clone(), signatures: vec![signature] })
                }
            }
        }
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
    let is_moving = |member: &MemberSummary| member.health.is_leaving || !ledger.is_replica(member.member_id);
    if summary.members.len() != ledger.replicas[context.stage_index].len() || summary.members.iter().any(is_moving) {
        summary.unsaved_holders = list_unsaved_holders(view, &summary);
        summary.unsaved_holders.retain(|(version, _)| certificates.iter().any(|it| it.record.version == *version));
    }
    summary.certificates = certificates;
    summary
}
