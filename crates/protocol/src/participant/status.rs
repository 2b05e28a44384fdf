//! Collects the status of an admitted node from its ledger and its roles.

use super::Participant;
use crate::context::Environment;
use crate::control::{
    describe_broken_links, describe_late_coordinator, describe_outage, describe_promotion_wait, describe_quarantine,
    describe_silent_stages,
};
use crate::ledger::metering::format_unix_time;
use crate::status::Status;

impl Participant {
    pub fn count_unwritten_checkpoints(&self) -> usize {
        self.replica.count_unwritten_checkpoints()
    }

    pub fn get_status(&self, environment: &Environment) -> Status {
        let ledger = self.get_ledger();
        let coordinator = self
            .group
            .announcements
            .get_announcement()
            .and_then(|announcement| ledger.members.get(&announcement.member_id));
        let mut status = Status {
            stage_index: Some(self.process.stage_index),
            is_registered: self.is_registered,
            is_lead: self.group.is_lead(),
            history_id: self.history_id,
            confirmed_ledger_index: if self.is_registered { ledger.index } else { 0 },
            confirmed_step: ledger.get_saved_position().filter(|_| self.is_registered).map(|position| position.step),
            is_coordinator: self.coordinator.is_some(),
            coordinator: coordinator.map(|member| member.public_key),
            bottleneck: self.bottleneck_relay.get_bottleneck(ledger, environment.now, environment.timeout_margin),
            serving: self.serving.get_status(ledger, environment),
            ..Status::from_ledger(ledger)
        };
        if !self.group.has_coordinator_contact(environment.now) {
            status.wait_reasons.extend(self.describe_lost_ledger());
            let silent_validators = self.validator.list_silent_validators(environment, ledger);
            let (vote_count, quorum) = ledger.count_validator_votes(|id| !silent_validators.contains(&id));
            describe_silent_stages(&mut status, ledger, &silent_validators);
            match self.group.announcements.get_consensus_leader().and_then(|leader_id| ledger.members.get(&leader_id)) {
                Some(leader)
                    if vote_count >= quorum && !self.recovery.is_generation_suspended(ledger, environment.now) =>
                {
                    describe_late_coordinator(&mut status, leader.public_key)
                }
                _ => describe_outage(&mut status, ledger, environment.now - self.contact_time),
            }
        }
        if let Some(duration) = environment.storage_monitor.find_stall_duration(environment.timeout_margin) {
            let seconds = duration.as_secs();
            status.wait_reasons.push(format!("a write to this node's disk has not finished for {seconds} s"));
        }
        if environment.stall_monitor.is_stalling() {
            status
                .warnings
                .push("this node's event loop stalls repeatedly; check the machine's load and memory".into());
        }
        status.warnings.extend(self.refused_proposal.as_ref().map(|(ledger_index, reason)| {
            format!("this validator has refused the coordinator's entry after ledger index {ledger_index}: {reason}")
        }));
        if ledger.is_active_quorum_member(self.process.member_id) {
            let excluded = ledger.checkpoints.list_published().skip(environment.memory_limits.published_model_count);
            let names = excluded.filter_map(|it| ledger.checkpoints.publications.find_name(it.saved.position));
            status.warnings.extend(names.map(|name| {
                format!(
                    "this node's memory budget excludes the published model {name:?}; raise --max-memory to serve it"
                )
            }));
        }
        status.serving.unreachable_stage_index = self.broken_links.find_unreachable_stage(ledger);
        let quarantine = ledger.get_quarantine_cause(self.process.member_id).filter(|_| self.is_registered);
        status.wait_reasons.extend(quarantine.map(|cause| describe_quarantine(cause, &environment.addresses)));
        if self.is_registered && self.replica.is_current() {
            status.wait_reasons.extend(describe_promotion_wait(
                ledger,
                self.process.member_id,
                self.process.stage_index,
            ));
        }
        describe_broken_links(&mut status, ledger, self.process.member_id, &self.group.own_report.unreachable_members);
        let rotation_age = environment.now - self.last_rotation.1;
        if ledger.saved.is_some() && self.delay_monitor.is_rotation_overdue(ledger, rotation_age) {
            let (epoch, seconds) = (status.epoch, rotation_age.as_secs());
            status.wait_reasons.push(format!("rotation is overdue: epoch {epoch} has lasted at least {seconds} s"));
        }
        self.metrics_poller.describe_stages(ledger, &mut status);
        self.replica.describe_activity(ledger, environment.now, &mut status);
        if let Some(awaited) = self
            .group
            .own_report
            .performance
            .awaited_result
            .filter(|it| it.is_stalled && status.wait_reasons.is_empty())
        {
            status.wait_reasons.extend(self.metrics_poller.describe_awaited_result(ledger, environment.now, awaited));
        }
        // A leaver becomes inactive, but does not rejoin.
        if self.leave_deadline.is_none() || ledger.admission.is_active(self.process.member_id) {
            self.admission.describe_activity(ledger, self.process.member_id, environment.now, &mut status);
        }
        status.wait_reasons.extend(self.validator.describe_wait(ledger));
        if ledger.index == 0
            && self.validator.formation.find_start_time(environment, ledger).is_none()
            && let Some(deadline) = ledger.genesis.find_passed_start_deadline(environment.get_unix_time().as_secs())
        {
            let reason = format!(
                "the genesis could start its run until {}, so this node waits for a running member; if the run has never \
                 started and this machine's clock is right, the founders must repeat `shapeshift init`",
                format_unix_time(deadline)
            );
            status.wait_reasons.insert(0, reason);
        }
        self.fork.iter().for_each(|fork| fork.describe_activity(&mut status));
        status.wait_reasons.extend(self.serving.list_wait_reasons(ledger, environment.now));
        self.recovery.describe_activity(ledger, environment.now, &mut status);
        status.wait_reasons.extend(self.list_removal_waits(environment.now));
        if self.leave_deadline.is_some() {
            "leaving: handing work to the other replicas".clone_into(&mut status.activity);
            status.handover_wait_reason.clone_from(&self.departure.wait_reason);
            status.wait_reasons.splice(..0, status.handover_wait_reason.clone());
        } else if let Some(pause) = &self.pause {
            status.handover_wait_reason = Some(pause.wait_reason.clone());
            status.warnings.push(format!("this node keeps working until it can pause: {}", pause.wait_reason));
        }
        status
    }
}
