//! Applies a scenario's faults and churn to the cluster's processes.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Context;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use shapeshift_network::LinkConditions;
use shapeshift_node::control::{Connection, ControlClient, ControlRequest};
use shapeshift_node::{BreakpointHit, get_unix_seconds};
use shapeshift_platform::Signal;
use shapeshift_protocol::genesis::Contact;
use tokio::task::JoinSet;

use super::node::ClusterNode;
use super::supervisor::Supervisor;
use crate::report::{FaultRecord, StepRecord};
use crate::scenario::{Action, Candidate, Churn, Fault, Scenario};

/// A node sends its breakpoint right after it connects; one that was stopped in between must not block `local`.
const BREAKPOINT_TIMEOUT: Duration = Duration::from_secs(1);
const LEAVE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Something to do at a given time.
enum Task {
    FireFault(usize),
    Start(usize),
    Resume(usize),
    /// Stops or continues the targets of an intermittent pause, after `elapsed` of it.
    TogglePause {
        fault_index: usize,
        elapsed: Duration,
        is_stopped: bool,
    },
    Heal(Vec<usize>),
    Depart(usize),
    Replace(usize),
}

pub struct FaultSchedule {
    pub departure_count: u64,
    rng: ChaCha8Rng,
    /// Ordered by time, then by insertion.
    tasks: BTreeMap<(Instant, u64), Task>,
    task_count: u64,
    fired_faults: BTreeMap<usize, FaultRecord>,
    has_started: bool,
}

impl FaultSchedule {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            departure_count: 0,
            rng: ChaCha8Rng::seed_from_u64(!scenario.seed),
            tasks: BTreeMap::new(),
            task_count: 0,
            fired_faults: BTreeMap::new(),
            has_started: false,
        }
    }

    /// A delay that no `Instant` can represent never ends.
    fn add_task(&mut self, delay: Duration, task: Task) {
        self.add_task_after(Instant::now(), delay, task);
    }

    fn add_task_after(&mut self, start_time: Instant, delay: Duration, task: Task) {
        self.task_count += 1;
        self.tasks.extend(start_time.checked_add(delay).map(|time| ((time, self.task_count), task)));
    }

    /// Schedules the timed faults that count from `after_fault`, or from the start of training.
    fn add_timed_faults(&mut self, scenario: &Scenario, after_fault: Option<usize>) {
        for (index, fault) in scenario.faults.iter().enumerate().filter(|(_, fault)| fault.after_fault == after_fault) {
            fault.at.into_iter().for_each(|delay| self.add_task(delay, Task::FireFault(index)));
        }
    }

    pub fn list_records(&self, steps: &[StepRecord]) -> Vec<FaultRecord> {
        let complete_record = |record: &FaultRecord| {
            let next_save = steps.iter().find(|step| step.time > record.time);
            FaultRecord { seconds_to_next_save: next_save.map(|step| step.time - record.time), ..record.clone() }
        };
        self.fired_faults.values().map(complete_record).collect()
    }
}

impl Supervisor {
    /// Returns the indices of the scenario's faults that have not fired.
    pub fn list_unfired_faults(&self) -> Vec<usize> {
        (0..self.cluster.scenario.faults.len())
            .filter(|index| !self.schedule.fired_faults.contains_key(index))
            .collect()
    }

    /// Runs the tasks that are due. Time counts from the session's first step, or from its start if training is over.
    pub(super) async fn advance_schedule(&mut self) -> anyhow::Result<()> {
        let is_finished = |status: &shapeshift_protocol::Status| {
            status.is_registered && status.is_initialized && status.saved_step >= status.total_steps
        };
        let is_running = self.save_log.training_start_time.is_some() || self.get_run_status().is_some_and(is_finished);
        if is_running && !std::mem::replace(&mut self.schedule.has_started, true) {
            self.schedule.add_timed_faults(&self.cluster.scenario, None);
            if let Some(churn) = &self.cluster.scenario.churn {
                for node_index in self.list_present_nodes() {
                    let session_length = churn.draw_remaining_session_length(&mut self.schedule.rng);
                    self.schedule.add_task(session_length, Task::Depart(node_index));
                }
            }
        }
        while let Some(entry) = self.schedule.tasks.first_entry().filter(|entry| entry.key().0 <= Instant::now()) {
            let ((due_time, _), task) = entry.remove_entry();
            self.run_task(task, due_time).await?;
        }
        Ok(())
    }

    /// Adds `fault` to the scenario and fires it now. Returns the number of nodes that it selected.
    pub(super) async fn inject_fault(&mut self, fault: Fault) -> anyhow::Result<usize> {
        let fault_index = self.cluster.scenario.faults.len();
        self.cluster.scenario.faults.push(fault);
        self.fire_faults(&[fault_index], None).await;
        self.advance_schedule().await?;
        Ok(self.schedule.fired_faults.get(&fault_index).map_or(0, |record| record.node_indices.len()))
    }

    async fn run_task(&mut self, task: Task, due_time: Instant) -> anyhow::Result<()> {
        let churn = self.cluster.scenario.churn.clone().unwrap_or_default();
        match task {
            Task::FireFault(fault_index) => self.fire_faults(&[fault_index], None).await,
            Task::Start(node_index) if self.nodes[node_index].is_leaving => {
                self.schedule.add_task(LEAVE_POLL_INTERVAL, task);
            }
            Task::Start(node_index) => self.nodes[node_index].start_process(&self.cluster)?,
            Task::Resume(node_index) => self.nodes[node_index].send_signal(Signal::Continue),
            Task::TogglePause { fault_index, elapsed, is_stopped } => {
                let Fault { period, duration, .. } = self.cluster.scenario.faults[fault_index];
                let period = period.filter(|_| duration.is_none_or(|duration| elapsed < duration));
                let signal = if is_stopped && period.is_some() { Signal::Stop } else { Signal::Continue };
                let node_indices = &self.schedule.fired_faults[&fault_index].node_indices;
                node_indices.iter().for_each(|index| self.nodes[*index].send_signal(signal));
                if let Some(period) = period {
                    let task =
                        Task::TogglePause { fault_index, elapsed: elapsed + period / 2, is_stopped: !is_stopped };
                    self.schedule.add_task_after(due_time, period / 2, task);
                }
            }
            Task::Heal(node_indices) => self.change_links(&node_indices, |link| link).await,
            Task::Depart(node_index) => self.remove_node(node_index, &churn),
            Task::Replace(node_index) => self.replace_node(node_index, &churn)?,
        }
        Ok(())
    }

    /// Fires the faults of a suspended node's event, then lets that node continue.
    pub(super) async fn handle_breakpoint(&mut self, mut connection: Connection) {
        let Ok(Ok(hit)) = tokio::time::timeout(BREAKPOINT_TIMEOUT, connection.read_frame::<BreakpointHit>()).await
        else {
            return;
        };
        let (faults, fired_faults) = (&self.cluster.scenario.faults, &self.schedule.fired_faults);
        let is_armed = |index: &usize| {
            let is_enabled = |after_fault: Option<usize>| after_fault.is_none_or(|it| fired_faults.contains_key(&it));
            !fired_faults.contains_key(index) && faults.get(*index).is_some_and(|fault| is_enabled(fault.after_fault))
        };
        let armed_indices: Vec<_> = hit.fault_indices.iter().copied().filter(is_armed).collect();
        let emitter_index = self.nodes.iter().position(|node| node.identity == hit.identity);
        self.fire_faults(&armed_indices, emitter_index).await;
        let _ = connection.write_frame(&self.schedule.fired_faults.keys().collect::<Vec<_>>()).await;
    }

    async fn fire_faults(&mut self, fault_indices: &[usize], emitter_index: Option<usize>) {
        for &fault_index in fault_indices {
            let fault = self.cluster.scenario.faults[fault_index].clone();
            let node_indices = fault.target.select_nodes(&self.list_candidates(emitter_index), &mut self.schedule.rng);
            // The target's role may be vacant just now, so the fault waits for its next event.
            if node_indices.is_empty() && fault.on.is_some() {
                continue;
            }
            let (action, time) = (fault.action, get_unix_seconds());
            self.apply_action(action, &node_indices, fault_index).await;
            self.display
                .show_message(&format!("fault {fault_index}: {action:?} on nodes {node_indices:?}").to_lowercase());
            if let Some(elapsed) = fault.period.map(|period| period / 2) {
                self.schedule.add_task(elapsed, Task::TogglePause { fault_index, elapsed, is_stopped: false });
            } else if let Some(delay) = fault.get_undo_delay() {
                let tasks = match action {
                    Action::Partition | Action::Delay => vec![Task::Heal(node_indices.clone())],
                    Action::Pause => node_indices.iter().copied().map(Task::Resume).collect(),
                    _ => node_indices.iter().copied().map(Task::Start).collect(),
                };
                tasks.into_iter().for_each(|task| self.schedule.add_task(delay, task));
            }
            let record = FaultRecord { fault_index, node_indices, time, seconds_to_next_save: None };
            self.schedule.fired_faults.insert(fault_index, record);
            self.schedule.add_timed_faults(&self.cluster.scenario, Some(fault_index));
        }
    }

    fn list_candidates(&self, emitter_index: Option<usize>) -> Vec<Candidate> {
        let running_nodes = self.nodes.iter().enumerate().filter(|(_, node)| node.get_process_id().is_some());
        let create_candidate = |(node_index, node): (usize, &ClusterNode)| Candidate {
            node_index,
            stage_index: node.stage_index,
            region: self.cluster.get_profile(node_index).region.clone(),
            is_coordinator: node.status.as_ref().is_some_and(|reply| reply.status.is_coordinator),
            is_stage_lead: node.status.as_ref().is_some_and(|reply| reply.status.is_lead),
            is_emitter: emitter_index == Some(node_index),
        };
        running_nodes.map(create_candidate).collect()
    }

    async fn apply_action(&mut self, action: Action, node_indices: &[usize], fault_index: usize) {
        let Fault { send_delay, receive_delay, .. } = self.cluster.scenario.faults[fault_index];
        // Side 0 of a partition is everyone else.
        let partition = fault_index as u32 + 1;
        let signal = match action {
            Action::Partition => {
                return self.change_links(node_indices, |link| LinkConditions { partition, ..link }).await;
            }
            Action::Delay => {
                return self
                    .change_links(node_indices, |link| LinkConditions { send_delay, receive_delay, ..link })
                    .await;
            }
            Action::Pause => Signal::Stop,
            Action::Leave => Signal::Terminate,
            Action::Kill | Action::Restart | Action::Wipe => Signal::Kill,
        };
        // All signals go out before the first wait, so that the targets fail at the same moment.
        node_indices.iter().for_each(|index| self.nodes[*index].send_signal(signal));
        for &node_index in node_indices {
            let node = &mut self.nodes[node_index];
            node.is_leaving = action == Action::Leave;
            if signal == Signal::Kill {
                node.kill_process();
            }
            if action == Action::Wipe {
                let directory = &node.directory;
                for path in [directory.get_state_path(), directory.get_dataset_path()] {
                    let _ = std::fs::remove_dir_all(path);
                }
            }
        }
    }

    /// Gives nodes the result of `change` on their profile's link. It is stored, so that a restart keeps it.
    async fn change_links(&mut self, node_indices: &[usize], change: impl Fn(LinkConditions) -> LinkConditions) {
        let mut requests = JoinSet::new();
        for &node_index in node_indices {
            let link = change(self.cluster.get_profile(node_index).link.clone().unwrap_or_default());
            let directory = self.nodes[node_index].directory.clone();
            if let Ok(mut settings) = shapeshift_node::NodeSettings::read(&directory) {
                settings.supervision.iter_mut().for_each(|supervision| supervision.link = Some(link.clone()));
                let _ = settings.write(&directory);
            }
            let request = ControlRequest::SetLinkConditions(link);
            requests.spawn(async move { ControlClient::query_node::<()>(&directory.0, &request).await });
        }
        // A paused node reads its request when it continues.
        let _ = tokio::time::timeout(BREAKPOINT_TIMEOUT, async { while requests.join_next().await.is_some() {} }).await;
        requests.detach_all();
    }

    fn remove_node(&mut self, node_index: usize, churn: &Churn) {
        let node = &mut self.nodes[node_index];
        if node.get_process_id().is_none() {
            // Someone else killed the node, so `local` does not bring it back.
            return;
        }
        node.is_leaving = self.schedule.rng.random_bool(churn.graceful_fraction);
        if node.is_leaving {
            node.send_signal(Signal::Terminate);
        } else {
            node.kill_process();
        }
        self.schedule.departure_count += 1;
        self.schedule.add_task(churn.downtime, Task::Replace(node_index));
    }

    fn replace_node(&mut self, departed_index: usize, churn: &Churn) -> anyhow::Result<()> {
        let mut node_index = departed_index;
        if !self.schedule.rng.random_bool(churn.return_fraction) {
            node_index = self.cluster.add_replacement(departed_index).context("cannot replace a node")?;
            self.invite_node(node_index)?;
        }
        self.schedule.add_task(Duration::ZERO, Task::Start(node_index));
        let session_length = churn.draw_session_length(&mut self.schedule.rng);
        self.schedule.add_task(session_length, Task::Depart(node_index));
        Ok(())
    }

    /// Prepares the directory of the manifest's newest node, and supervises that node from now on.
    pub(super) fn invite_node(&mut self, node_index: usize) -> anyhow::Result<()> {
        let ledger_indices = self.nodes.iter().filter_map(|node| Some(node.status.as_ref()?.status.ledger_index));
        let generation = shapeshift_protocol::Ledger::find_generation_number(ledger_indices.max().unwrap_or(0));
        let identity = self.cluster.prepare_node(node_index, &self.list_contacts(), generation)?;
        self.nodes.push(ClusterNode::new(identity, self.cluster.directory.get_node_directory(node_index))?);
        Ok(())
    }

    /// Returns running members of stage 0, because the first voters may all have left.
    fn list_contacts(&self) -> Vec<Contact> {
        let members = self.nodes.iter().filter(|node| node.stage_index == Some(0));
        let replies = members.filter_map(|node| node.status.as_ref()).take(self.cluster.genesis.voters.len());
        let contacts: Vec<_> =
            replies.map(|reply| Contact { public_key: reply.identity, addresses: reply.addresses.clone() }).collect();
        if contacts.is_empty() { self.cluster.genesis.voters.clone() } else { contacts }
    }
}
