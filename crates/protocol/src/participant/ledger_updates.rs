//! How a node follows the ledger, from consensus or from the feed, and tells its roles of each change.

use super::{Participant, Process};
use crate::context::{Context, Environment};
use crate::control::Coordinator;
use crate::event::{Event, omit_zero_loss};
use crate::feed::{EndorsedLedger, distribute_batch, forward_batch, forward_batch_to_leads};
use crate::identity::PublicKey;
use crate::io::{ConsensusEvent, ExitReason};
use crate::ledger::recovery::Ancestry;
use crate::ledger::{Command, Ledger};
use crate::message::{EntryBatch, FeedMessage, Snapshot};

impl Participant {
    pub(super) fn handle_feed_message(&mut self, environment: &mut Environment, peer: PublicKey, message: FeedMessage) {
        let context = &mut self.process.get_context(environment);
        let is_from_lead =
            self.group.get_relaying_lead(context).map(|id| context.ledger.members[&id].public_key == peer);
        if let (FeedMessage::Relay { batch, recipients }, Some(true)) = (&message, is_from_lead) {
            forward_batch(context, batch, recipients.clone());
        }
        let sender = context.ledger.find_member_id(&peer);
        let is_from_voter = sender.is_some_and(|member_id| context.ledger.is_voter(member_id));
        let leads = match &message {
            FeedMessage::Relay { recipients, .. } if is_from_voter && context.stage_index != 0 => recipients.clone(),
            _ => Vec::new(),
        };
        let feed = &mut self.process.feed;
        match message {
            FeedMessage::Request { index } => feed.answer_request(environment, peer, Some(index)),
            FeedMessage::SnapshotRequest => feed.answer_request(environment, peer, None),
            FeedMessage::ForkNotice { generation_number } => {
                self.handle_fork_notice(environment, peer, generation_number)
            }
            FeedMessage::Entries(batch) | FeedMessage::Relay { batch, .. } => {
                if let Some(batch) = feed.verify_batch(environment, peer, *batch) {
                    feed.is_relayed = !is_from_lead.unwrap_or(is_from_voter);
                    forward_batch_to_leads(&mut self.process.get_context(environment), &batch, leads);
                    self.append_entries(environment, batch);
                }
            }
            FeedMessage::Snapshot(snapshot) => self.install_snapshot(environment, peer, *snapshot),
            FeedMessage::Tip(tip) if feed.contradicts_state(tip.state) => {
                environment.send_public_message(peer, FeedMessage::SnapshotRequest)
            }
            FeedMessage::Tip(tip) => {
                feed.observe_peer_index(environment, peer, tip.state.index);
                self.validator.handle_tip(environment, feed, peer, *tip);
            }
        }
    }

    pub(super) fn handle_consensus_event(&mut self, environment: &mut Environment, event: ConsensusEvent) {
        match event {
            _ if self.fork.is_some() || self.has_exited => {}
            ConsensusEvent::Committed(batch) => {
                if batch.entries.first().is_some_and(|entry| entry.follows_index(self.get_ledger().index)) {
                    self.append_entries(environment, *batch);
                }
            }
            ConsensusEvent::ProposalRefused { ledger_index, reason } => {
                self.refused_proposal = Some((ledger_index, reason))
            }
            ConsensusEvent::Restored(snapshot) => match Ledger::from_bytes(&snapshot.bytes) {
                Ok(ledger) => {
                    self.install_ledger(environment, EndorsedLedger { ledger, endorsement: snapshot.endorsement })
                }
                Err(error) => environment.reject_message(environment.public_key, error),
            },
            // A late event from the generation that a founders' recovery has ended.
            ConsensusEvent::Leader { term, .. } if term < self.get_ledger().get_generation().first_index => {}
            ConsensusEvent::Leader { peer, term } => {
                let ledger = self.process.feed.get_ledger();
                let member_id = peer.and_then(|peer| ledger.find_member_id(&peer));
                let leader = member_id.map(|member_id| (term, member_id));
                self.validator
                    .get_tip()
                    .into_iter()
                    .for_each(|tip| self.group.announcements.record_certified_block(tip));
                self.group.announcements.set_consensus_leader(&self.process.get_context(environment), leader);
                self.coordinator = (member_id == Some(self.process.member_id)).then(|| {
                    environment.emit_event(Event::BecameCoordinator { term });
                    Coordinator::new(ledger, environment.now, self.last_rotation.1)
                });
                if self.coordinator.is_some() {
                    for (lead_id, report) in self.standby_reports.take_reports(environment.now) {
                        self.handle_report(environment, lead_id, report);
                    }
                }
                self.advance_control(environment);
            }
        }
    }

    pub(super) fn install_snapshot(&mut self, environment: &mut Environment, peer: PublicKey, snapshot: Snapshot) {
        let result = self.process.feed.verify_snapshot(environment, snapshot.clone());
        match result
            .or_else(|error| self.verify_after_locked_entry(environment, snapshot.clone()).map(Some).ok_or(error))
        {
            Ok(Some(other)) if self.process.feed.conflicts_with(&other.ledger) => {
                self.record_fork(environment, other);
            }
            // A halted node keeps its ledger for the founders.
            Ok(Some(other))
                if self.fork.is_some() && self.get_ledger().compare_generation(other.ledger.index).is_eq() => {}
            Ok(Some(other))
                if self.get_ledger().compare_generation(other.ledger.index).is_eq()
                    && other.ledger.compare_history(&self.get_ledger().compute_id()) != Ancestry::Ancestor =>
            {
                let reason = "the run no longer records this node's ledger as its ancestor; move state/ledger.log away to rejoin";
                environment.reject_message(peer, reason)
            }
            Ok(Some(endorsed)) => self.install_ledger(environment, endorsed),
            Ok(None) => {}
            Err(error) => match self.verify_fork(environment, peer, snapshot) {
                Some(other) => self.record_fork(environment, other),
                None => environment.reject_message(peer, error),
            },
        }
    }

    /// Returns the ledger in `snapshot` if it continues this validator's locked entry, whose committee authenticates it.
    ///
    /// That committee can commit without the previous one, whose ratification it needs to be known otherwise.
    fn verify_after_locked_entry(&self, environment: &Environment, snapshot: Snapshot) -> Option<EndorsedLedger> {
        let own = self.get_ledger();
        let next = self.validator.find_locked_entry(own)?.apply_entry(environment, own)?;
        let ledger = Ledger::from_bytes(&snapshot.bytes).ok()?;
        let is_descendant = next.compare_generation(ledger.index).is_eq()
            && ledger.index >= next.index
            && !ledger.conflicts_with(&next);
        (is_descendant && snapshot.verify(environment, &ledger, own.get_run_id(), Some(&next)).is_ok())
            .then_some(EndorsedLedger { ledger, endorsement: snapshot.endorsement })
    }

    pub(super) fn install_ledger(&mut self, environment: &mut Environment, endorsed: EndorsedLedger) {
        if endorsed.ledger.get_generation_number() > self.get_ledger().get_generation_number() {
            self.replace_history(environment, endorsed);
        } else if self.process.feed.install_ledger(environment, endorsed) {
            self.coordinator.iter_mut().for_each(Coordinator::handle_commit);
            self.handle_ledger_change(environment);
        }
    }

    /// Applies and relays an authentic `batch` that follows the ledger.
    fn append_entries(&mut self, environment: &mut Environment, batch: EntryBatch) {
        let Process { member_id, stage_index, incarnation, .. } = self.process;
        let (mut events, mut has_only_leases) = (Vec::new(), None);
        let observe_command = |ledger: &Ledger, command: &Command| {
            *has_only_leases.get_or_insert(true) &= matches!(command, Command::Lease(_));
            // The saves after a successor's registration count the successor's votes, not this process's.
            let is_replaced = ledger.members.get(&member_id).is_none_or(|member| member.incarnation != incarnation);
            if !(self.is_registered && is_replaced) {
                events.extend(Event::from_command(ledger, stage_index, command));
            }
        };
        let context = &self.process.get_context(environment);
        let (mut followers, leads) = (self.group.get_followers(context), self.subscribers.list_recipients(context));
        // A validator decides the entry itself. If it misses that, it pulls the entry after its lead's next heartbeat.
        followers.retain(|member_id| !context.ledger.is_validator(*member_id));
        if let Err(reason) = self.process.feed.append_entries(environment, &batch, observe_command) {
            return self.request_exit(environment, reason);
        }
        self.coordinator.iter_mut().for_each(Coordinator::handle_commit);
        let context = &mut self.process.get_context(environment);
        distribute_batch(context, &batch, followers);
        self.subscribers.push_batch(context, batch, leads, has_only_leases == Some(true));
        events.into_iter().for_each(|event| environment.emit_event(event));
        self.handle_ledger_change(environment);
    }

    pub(super) fn handle_ledger_change(&mut self, environment: &mut Environment) {
        if self.has_exited {
            return;
        }
        let context = &mut self.process.get_context(environment);
        let ledger = context.ledger;
        if !ledger.members.contains_key(&context.member_id) || ledger.admission.is_removed(context.member_id) {
            return self.request_exit(environment, ExitReason::Removed);
        }
        if let Some(offense) = ledger.find_executed_verdict(context.member_id) {
            return self.request_exit(environment, ExitReason::RemovedByVerdict(offense));
        }
        match (self.is_registered, context.is_registered()) {
            (true, false) => return self.request_exit(environment, ExitReason::Fenced),
            (false, true) => {
                self.is_registered = true;
                let Context { stage_index, incarnation, .. } = *context;
                let (ledger_index, saved) = (ledger.index, ledger.get_saved_position());
                let training_loss = ledger.saved.as_ref().and_then(|saved| omit_zero_loss(saved.training_loss));
                context.emit_event(Event::Registered { stage_index, incarnation, ledger_index, saved, training_loss });
                if let Some(loss) = ledger.restart_seal.as_ref().and_then(|seal| seal.accepted_loss.as_ref()) {
                    context.emit_event(Event::LossAccepted { ledger_indices: loss.get_abandoned_indices() });
                }
            }
            _ => {}
        }
        self.process
            .feed
            .get_endorsement()
            .into_iter()
            .for_each(|it| self.group.announcements.record_certified_block(it));
        self.address_book.handle_ledger_change(context);
        let rotation_count = ledger.saved.as_ref().map(|_| ledger.rotation_count);
        if self.last_rotation.0 != rotation_count {
            self.last_rotation = (rotation_count, context.now);
        }
        self.admission.handle_ledger_change(context);
        self.recovery.handle_ledger_change(context);
        self.recovery.results_time.observe_ledger(context.environment, &self.process.feed);
        self.serving.handle_ledger_change(context, |version| self.replica.find_weights(version));
        self.replica.handle_ledger_change(context, self.group.is_established_lead(context.now));
        if let Some(coordinator) = &mut self.coordinator {
            coordinator.handle_ledger_change(context);
        }
        self.advance_control(environment);
    }
}
