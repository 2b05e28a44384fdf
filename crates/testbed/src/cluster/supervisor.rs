//! Runs a local cluster's processes and observes their progress.

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use serde_json::json;
use shapeshift_node::control::{Connection, ControlClient, ControlRequest, Listener};
use shapeshift_node::{NodeError, NodeStatus, get_unix_seconds};
use shapeshift_platform::Signal;
use shapeshift_protocol::Status;
use tokio::task::JoinSet;
use tokio::time::{Interval, MissedTickBehavior};

use super::Cluster;
use super::faults::FaultSchedule;
use super::host::ProgressObserver;
use super::node::{ClusterNode, Totals};
use super::save_log::SaveLog;
use crate::report::{ClusterReport, Report, StepRecord};

const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// The poll interval of the observed node, of a node without a status, and of stage 0 while no coordinator is known.
const FAST_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Every other node is polled at most once a second, and less often so that the total stays below this rate.
const MAX_POLLS_PER_SECOND: f64 = 50.0;
/// A status of the run that is older than this is replaced by any other node's.
const STALE_STATUS_AGE: Duration = Duration::from_secs(2);
/// `nodes.json` first appears once every stage is known, or after this time.
const NODE_LIST_DELAY: Duration = Duration::from_secs(20);
/// A reason for waiting is shown once no step was saved for this many seconds.
const STALL_SECONDS: f64 = 2.0;
const GATEWAY_STOP_TIMEOUT: Duration = Duration::from_secs(4);

/// The reply of the node at an index.
type PollResult = (usize, Result<NodeStatus, NodeError>);

/// Owns the processes. Dropping it kills them, which is safe at any moment.
pub struct Supervisor {
    pub cluster: Cluster,
    pub display: Box<dyn ProgressObserver>,
    pub(super) nodes: Vec<ClusterNode>,
    pub(super) save_log: SaveLog,
    pub(super) schedule: FaultSchedule,
    /// The node whose status describes the run, and when it last answered.
    observer: Option<(usize, Instant)>,
    run_status: Option<Status>,
    listener: Listener,
    ticks: Interval,
    polls: JoinSet<PollResult>,
    start_time: Instant,
    resumed_from_step: u64,
    /// The number of steps of `save_log` that were displayed, which happens once they are confirmed.
    shown_step_count: usize,
    node_list: String,
}

impl Supervisor {
    /// Starts every node that has not departed. Call this and all other methods on the main thread.
    pub fn start(cluster: Cluster) -> anyhow::Result<Self> {
        let directory = cluster.directory.clone();
        let _ = std::fs::remove_file(directory.get_node_list_path());
        let listener = Listener::bind(&directory.0).context("cannot create the supervisor's control socket")?;
        let create_node = |(index, identity)| ClusterNode::new(identity, directory.get_node_directory(index));
        let nodes: Vec<_> =
            cluster.prepare_nodes()?.into_iter().enumerate().map(create_node).collect::<Result<_, _>>()?;
        let mut save_log = SaveLog::open(&directory.get_save_log_path())?;
        (0..cluster.genesis.voters.len()).for_each(|index| save_log.follow_node(index, &nodes[index].directory));
        save_log.read_new_steps();
        let saved_step = save_log.get_saved_step();
        let mut ticks = tokio::time::interval(TICK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut supervisor = Self {
            display: cluster.host.create_display(saved_step, &cluster.genesis.config),
            schedule: FaultSchedule::new(&cluster.scenario),
            observer: None,
            run_status: None,
            polls: JoinSet::new(),
            start_time: Instant::now(),
            resumed_from_step: saved_step,
            shown_step_count: save_log.steps.len(),
            node_list: String::new(),
            cluster,
            nodes,
            save_log,
            listener,
            ticks,
        };
        let (node_count, path) = (supervisor.list_present_nodes().len(), directory.0.display());
        let stage_count = supervisor.cluster.genesis.config.model.stage_count;
        let resumption = if saved_step > 0 { format!(", resuming after step {saved_step}") } else { String::new() };
        supervisor
            .display
            .show_message(&format!("Starting {node_count} nodes for {stage_count} stages in {path}{resumption}"));
        supervisor.cluster.host.configure_scheduling(node_count);
        for node_index in supervisor.list_present_nodes() {
            supervisor.nodes[node_index].start_process(&supervisor.cluster)?;
        }
        Ok(supervisor)
    }

    /// Returns the indices of the nodes that churn has not removed.
    pub(super) fn list_present_nodes(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|index| !self.cluster.manifest.nodes[*index].has_departed).collect()
    }

    /// Returns the latest status of the run.
    pub fn get_run_status(&self) -> Option<&Status> {
        self.run_status.as_ref()
    }

    /// Returns the training time of all sessions up to the last save.
    fn get_training_seconds(&self) -> f64 {
        self.save_log.steps.iter().map(|record| record.interval_seconds).sum()
    }

    /// Also reads the voters' histories, which show a save before the next status does.
    pub fn has_saved_last_step(&mut self) -> bool {
        self.show_new_steps();
        let logged_step = self.save_log.get_saved_step();
        self.get_run_status().is_some_and(|status| status.saved_step.max(logged_step) >= status.total_steps)
    }

    /// Supervises until the last step is saved or training diverges, and returns true, or until the training time
    /// reaches `time_limit`.
    pub async fn supervise_training(&mut self, time_limit: Option<Duration>) -> anyhow::Result<bool> {
        loop {
            self.publish_time_limit(time_limit);
            let saved_step = self.get_run_status().map_or(0, |status| status.saved_step);
            let is_finished =
                |status: &Status| status.confirmed_step >= Some(status.total_steps) || status.divergence.is_some();
            self.supervise_until(|status| is_finished(status) || status.saved_step != saved_step).await?;
            let is_finished = self.get_run_status().is_some_and(is_finished);
            let is_overdue = time_limit.is_some_and(|limit| self.get_training_seconds() >= limit.as_secs_f64());
            if is_finished || (is_overdue && !self.has_saved_last_step()) {
                return Ok(is_finished);
            }
        }
    }

    /// Tells the dashboard how much of `time_limit` remains. Repeating that also informs a restarted node.
    fn publish_time_limit(&self, time_limit: Option<Duration>) {
        if self.cluster.outputs.http.is_some() {
            let get_remainder =
                |limit: Duration| limit.saturating_sub(Duration::from_secs_f64(self.get_training_seconds().max(0.0)));
            let request = ControlRequest::SetTimeLimit(time_limit.map(get_remainder));
            let directory = self.nodes[self.cluster.get_gateway_index()].directory.0.clone();
            tokio::spawn(async move { ControlClient::query_node::<()>(&directory, &request).await });
        }
    }

    /// Lets each gateway end its streams with an error and commit its charges, which SIGKILL would prevent.
    pub async fn stop_gateways(&self) {
        let mut requests = JoinSet::new();
        for node in self.nodes.iter().filter(|node| node.stage_index == Some(0)) {
            let directory = node.directory.0.clone();
            requests.spawn(async move { ControlClient::query_node::<()>(&directory, &ControlRequest::StopHttp).await });
        }
        let _ = tokio::time::timeout(GATEWAY_STOP_TIMEOUT, requests.join_all()).await;
    }

    /// Supervises until a node that the ledger has confirmed reports a status that satisfies `condition`.
    pub async fn supervise_until(&mut self, condition: impl Fn(&Status) -> bool) -> anyhow::Result<()> {
        while !self.run_status.as_ref().is_some_and(|status| status.is_registered && condition(status)) {
            self.handle_next_event().await?;
        }
        self.show_new_steps();
        self.write_node_list();
        Ok(())
    }

    /// Supervises while `future` runs.
    pub async fn supervise_during<T>(&mut self, future: impl Future<Output = T>) -> anyhow::Result<T> {
        let mut future = std::pin::pin!(future);
        loop {
            let event = tokio::select! {
                result = &mut future => return Ok(result),
                event = self.wait_for_event() => event,
            };
            self.handle_event(event).await?;
        }
    }

    async fn handle_next_event(&mut self) -> anyhow::Result<()> {
        let event = self.wait_for_event().await;
        self.handle_event(event).await
    }

    async fn wait_for_event(&mut self) -> SupervisorEvent {
        tokio::select! {
            _ = self.ticks.tick() => SupervisorEvent::Tick,
            Some(Ok(result)) = self.polls.join_next() => SupervisorEvent::Polled(Box::new(result)),
            connection = self.listener.accept() => SupervisorEvent::Breakpoint(connection),
        }
    }

    async fn handle_event(&mut self, event: SupervisorEvent) -> anyhow::Result<()> {
        match event {
            SupervisorEvent::Tick => self.handle_tick().await?,
            SupervisorEvent::Polled(result) => self.handle_poll_result(*result),
            SupervisorEvent::Breakpoint(connection) => self.handle_breakpoint(connection).await,
        }
        Ok(())
    }

    async fn handle_tick(&mut self) -> anyhow::Result<()> {
        let is_initialized = self.resumed_from_step > 0 || self.run_status.as_ref().is_some_and(|it| it.is_initialized);
        let is_starting = self.run_status.as_ref().is_none_or(|status| !status.is_registered);
        for node_index in 0..self.nodes.len() {
            let is_starting_gateway = is_starting && node_index == self.cluster.get_gateway_index();
            let Some(failure) = self.nodes[node_index].reap_child() else { continue };
            // The run can form and remove a node before a status poll has shown it as initialized.
            if self.nodes[node_index].is_removed && is_starting_gateway {
                self.replace_gateway()?;
            } else if !self.nodes[node_index].is_removed && (!is_initialized || is_starting_gateway) {
                // The gateway alone binds --http, and formation needs every node.
                bail!(failure);
            } else {
                self.display.show_message(&format!("warning: {failure}"));
            }
        }
        self.show_new_steps();
        self.advance_schedule().await?;
        let now = Instant::now();
        for node_index in self.list_present_nodes() {
            if self.nodes[node_index].next_poll_time.is_some_and(|time| time <= now) {
                self.start_poll(node_index);
            }
        }
        self.show_wait_reason();
        self.write_node_list();
        Ok(())
    }

    /// Records that the gateway has departed, and restarts the next node with its outputs.
    fn replace_gateway(&mut self) -> anyhow::Result<()> {
        let removed_index = self.cluster.get_gateway_index();
        self.cluster.manifest.nodes[removed_index].has_departed = true;
        self.cluster.directory.write_manifest(&self.cluster.manifest)?;
        let node_index = self.cluster.get_gateway_index();
        self.nodes[node_index].kill_process();
        self.cluster.prepare_node(node_index, &self.cluster.genesis.voters, 0)?;
        self.nodes[node_index].start_process(&self.cluster)
    }

    fn start_poll(&mut self, node_index: usize) {
        let is_observer = self.observer.is_some_and(|(index, _)| index == node_index);
        let request = if is_observer { ControlRequest::GetStatus } else { ControlRequest::GetBriefStatus };
        let directory = self.nodes[node_index].directory.0.clone();
        self.nodes[node_index].next_poll_time = None;
        self.polls.spawn(async move { (node_index, ControlClient::query_node(&directory, &request).await) });
    }

    fn handle_poll_result(&mut self, (node_index, reply): PollResult) {
        let now = Instant::now();
        match reply {
            Ok(mut reply) => {
                self.observe_run(node_index, &reply);
                reply.status.stages.clear();
                self.nodes[node_index].record_status(reply);
            }
            Err(NodeError::NotRunning { .. }) => self.nodes[node_index].record_absence(),
            Err(_) => {}
        }
        let is_observer = self.observer.is_some_and(|(index, _)| index == node_index);
        let slow_interval = Duration::from_secs_f64((self.nodes.len() as f64 / MAX_POLLS_PER_SECOND).max(1.0));
        let has_coordinator = self.run_status.as_ref().is_some_and(|status| status.is_coordinator);
        let node = &mut self.nodes[node_index];
        let is_fast = is_observer || node.status.is_none() || (node.stage_index == Some(0) && !has_coordinator);
        node.next_poll_time = Some(now + if is_fast { FAST_POLL_INTERVAL } else { slow_interval });
    }

    /// Takes the status of the run from the best-informed node.
    fn observe_run(&mut self, node_index: usize, reply: &NodeStatus) {
        let is_observer = match self.observer {
            Some((index, time)) if index != node_index && time.elapsed() < STALE_STATUS_AGE => self.nodes[index]
                .status
                .as_ref()
                .is_none_or(|current| rank_status(&reply.status, ()) > rank_status(&current.status, ())),
            _ => true,
        };
        if !is_observer {
            return;
        }
        self.observer = Some((node_index, Instant::now()));
        let stages = reply.status.stages.iter();
        let stage_indices: std::collections::HashMap<_, _> =
            stages.flat_map(|stage| stage.members.iter().map(|member| (member.identity, stage.stage_index))).collect();
        for (index, node) in self.nodes.iter_mut().enumerate() {
            node.stage_index = node.stage_index.or(stage_indices.get(&node.identity).copied());
            if node.stage_index == Some(0) {
                self.save_log.follow_node(index, &node.directory);
            }
        }
        if reply.status.is_registered {
            self.display.set_total_steps(reply.status.total_steps);
            self.display.set_batch_tokens(reply.status.batch_tokens);
        }
        self.run_status = Some(reply.status.clone());
    }

    fn show_new_steps(&mut self) {
        self.shown_step_count = self.shown_step_count.min(self.save_log.read_new_steps());
        let confirmed_step = self.run_status.as_ref().and_then(|status| status.confirmed_step);
        let is_confirmed = |record: &&StepRecord| Some(record.step) <= confirmed_step;
        while let Some(record) = self.save_log.steps.get(self.shown_step_count).filter(is_confirmed) {
            self.display.show_step(record);
            self.shown_step_count += 1;
        }
    }

    fn show_wait_reason(&mut self) {
        if self.save_log.steps.last().is_some_and(|record| get_unix_seconds() - record.time < STALL_SECONDS) {
            return;
        }
        let present_nodes = self.list_present_nodes();
        let statuses = present_nodes.iter().filter_map(|index| self.nodes[*index].status.as_ref());
        let reason = match &self.run_status {
            _ if present_nodes.iter().all(|index| self.nodes[*index].get_process_id().is_none()) => {
                Some("no node is running; nodes.json listed the commands that restart them".to_owned())
            }
            Some(status) if status.is_initialized => status.summarize_wait_reasons(),
            _ => {
                let joined_count = statuses.filter(|reply| reply.status.is_registered).count();
                Some(format!("{joined_count} of {} nodes have joined", present_nodes.len()))
            }
        };
        reason.into_iter().for_each(|reason| self.display.show_wait(&reason));
    }

    /// Rewrites `nodes.json` if it has changed. It is not synced, because process IDs do not outlive a power loss.
    fn write_node_list(&mut self) {
        let running_nodes = self.nodes.iter().filter_map(|node| Some((node, node.get_process_id()?)));
        let is_complete = running_nodes.clone().all(|(node, _)| node.stage_index.is_some());
        if self.node_list.is_empty() && !is_complete && self.start_time.elapsed() < NODE_LIST_DELAY {
            return;
        }
        let fingerprint =
            format!("{:?}", running_nodes.clone().map(|(node, pid)| (pid, node.stage_index)).collect::<Vec<_>>());
        if fingerprint == self.node_list {
            return;
        }
        let entries = running_nodes.map(|(node, pid)| {
            let ClusterNode { identity, stage_index, directory, command, .. } = node;
            json!({ "identity": identity, "stage_index": stage_index, "pid": pid, "data_dir": directory.0, "command": command })
        });
        let path = self.cluster.directory.get_node_list_path();
        let temporary_path = path.with_added_extension("partial");
        let text = format!("{:#}\n", entries.collect::<serde_json::Value>());
        if std::fs::write(&temporary_path, text).and_then(|()| std::fs::rename(&temporary_path, &path)).is_ok() {
            self.node_list = fingerprint;
        }
    }

    /// Collects every node's counters and builds the report, without the validation loss.
    pub async fn build_report(&mut self) -> Report {
        self.polls = JoinSet::new();
        self.list_present_nodes().into_iter().for_each(|node_index| self.start_poll(node_index));
        let deadline = tokio::time::Instant::now() + STALE_STATUS_AGE;
        while let Ok(Some(Ok(result))) = tokio::time::timeout_at(deadline, self.polls.join_next()).await {
            self.handle_poll_result(result);
        }
        self.show_new_steps();
        let status = self.run_status.clone().unwrap_or_default();
        let mean_batch_tokens = status.saved_tokens / status.saved_step.max(1);
        let session_tokens = status.saved_step.saturating_sub(self.resumed_from_step) * mean_batch_tokens;
        let list_totals = |get_value: fn(&Totals) -> u64| self.nodes.iter().map(move |node| get_value(&node.totals));
        let uplink_bytes: u64 = list_totals(|totals| totals.uplink_bytes).sum();
        let control_bytes = list_totals(|totals| totals.control_uplink_bytes).max().unwrap_or(0);
        let log = &self.save_log;
        let cluster_report = ClusterReport {
            node_count: self.list_present_nodes().len(),
            resumed_from_step: self.resumed_from_step,
            startup_seconds: log.training_start_time.map_or(0.0, |time| time - log.session_start_time),
            max_connection_count: list_totals(|totals| totals.peak_connection_count as u64).max().unwrap_or(0) as usize,
            max_control_uplink_bytes_per_second: control_bytes as f64 / self.start_time.elapsed().as_secs_f64(),
            departure_count: self.schedule.departure_count,
            faults: self.schedule.list_records(&log.steps),
            draw: self.nodes.iter().take(self.cluster.profiles.len()).map(|node| node.stage_index).collect(),
        };
        Report {
            rotation_count: status.rotation_count,
            uplink_bytes_per_saved_token: if session_tokens > 0 {
                uplink_bytes as f64 / session_tokens as f64
            } else {
                0.0
            },
            rejected_message_count: list_totals(|totals| totals.rejected_message_count).sum(),
            peak_node_memory_bytes: list_totals(|totals| totals.peak_memory_bytes).max().unwrap_or(0),
            cluster: Some(cluster_report),
            ..Report::from_steps(&log.steps, status.saved_step, status.saved_tokens)
        }
    }
}

/// Orders nodes by how well they can describe the run. `recency` counts before the coordinator's role, which a deposed
/// coordinator may still claim. It is `()` for statuses that were taken at different times.
pub fn rank_status<R: Ord>(status: &Status, recency: R) -> impl Ord + use<R> {
    (status.stage_index == Some(0), status.is_registered, recency, status.is_coordinator)
}

enum SupervisorEvent {
    Tick,
    Polled(Box<PollResult>),
    Breakpoint(Connection),
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.nodes.iter().for_each(|node| node.send_signal(Signal::Kill));
        self.nodes.iter_mut().for_each(ClusterNode::kill_process);
    }
}
