//! Keeps the ledger's record of the datasets that this node can supply without its peers.

use std::time::{Duration, Instant};

use crate::context::Context;
use crate::ledger::Command;
use crate::message::CopyId;
use crate::version::Digest;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct DatasetReporter {
    pub open_digests: Vec<Digest>,
    /// Those of `open_digests` of which this node reads some files from its peers.
    pub partial_digests: Vec<Digest>,
    /// Those of `open_digests` that have no files, and thus pass every check.
    pub in_memory_digests: Vec<Digest>,
    report_time: Option<Instant>,
}

impl DatasetReporter {
    pub fn send_due_report(&mut self, context: &mut Context) {
        let Context { ledger, member_id, now, .. } = *context;
        context.environment.held_datasets.record_peer_copies(ledger, member_id);
        let checks = &mut context.environment.copy_checks;
        let is_in_memory =
            |copy: &_| matches!(copy, CopyId::Dataset { digest, .. } if self.in_memory_digests.contains(digest));
        for copy in Vec::from_iter(checks.list_due_copies(now).filter(is_in_memory)) {
            checks.start_check(copy, now);
            checks.finish_check(copy, now);
        }
        let is_recent = self.report_time.is_some_and(|time| now - time < REPORT_INTERVAL);
        if is_recent || !context.is_registered() || !ledger.can_report_datasets(member_id) {
            return;
        }
        let is_unverified = |digest: &Digest| context.environment.held_datasets.unverified_digests.contains(digest);
        let is_supplied = |digest: &Digest| {
            is_unverified(digest) || (self.open_digests.contains(digest) && !self.partial_digests.contains(digest))
        };
        let mut digests = ledger.list_required_datasets();
        let is_recorded = |digest: &Digest| ledger.may_hold_dataset(member_id, *digest);
        // The ledger's record stands until the driver has listed the shards.
        let held_datasets = &context.environment.held_datasets;
        let is_held = |digest: &Digest| match &held_datasets.digests {
            Some(digests) => digests.contains(digest) && !held_datasets.is_redundant(ledger, member_id, *digest),
            None => is_recorded(digest),
        };
        let mut unsupplied = digests.iter().filter(|digest| !is_supplied(digest));
        let partial_digests =
            unsupplied.clone().copied().filter(is_held).chain(digests.iter().copied().filter(is_unverified)).collect();
        if unsupplied.any(|digest| is_held(digest) != is_recorded(digest))
            || digests.iter().any(|digest| is_supplied(digest) != ledger.is_dataset_source(member_id, *digest))
            || digests.iter().any(|it| is_unverified(it) != ledger.is_unverified_dataset_source(member_id, *it))
        {
            digests.retain(is_supplied);
            self.report_time = Some(now);
            context.propose(Command::ReportDatasets { member_id, digests, partial_digests });
        }
    }
}
