//! The strategies of the audit's coalition. Its nodes follow the protocol: they only join, leave, pause and record.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::ensure;
use rand::seq::IteratorRandom;
use shapeshift_node::{NodeDirectory, Prompt, PromptRequest, Record, read_recording};
use shapeshift_platform::Signal;
use shapeshift_protocol::inference::Sampling;

use super::Cluster;
use super::directory::NodeRecord;
use super::disruption::Disruption;
use super::node::ClusterNode;
use super::supervisor::Supervisor;

/// The number of groups in which a coalition joins, unless it joins at once.
const GROUP_COUNT: usize = 6;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The supervisor polls a large cluster rarely, which would delay every group.
const JOINER_POLL_INTERVAL: Duration = Duration::from_millis(500);
const FORMATION_TIMEOUT: Duration = Duration::from_secs(600);
/// Bounds every wait for a join, a departure or a rotation. The report shows how many identities got a stage.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);
const PROMPT_TIMEOUT: Duration = Duration::from_secs(20);
/// How long each group may join while the earlier ones are paused.
const STALL_DURATION: Duration = Duration::from_secs(5);

/// When the coalition's identities join and leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Strategy {
    /// All join at once and stay.
    Resident,
    /// All join at once, each leaves as soon as it has its stage, and all do so again.
    Rejoin,
    /// One group at a time joins and leaves, and the next one waits for a rotation.
    Cycle,
    /// Each group joins right after an honest replica has left a guarded stage.
    Vacancy,
    /// Each group pauses once it has its stages, to delay the rotation while the next one joins.
    Stall,
}

/// Where a node has recorded.
pub struct Recording {
    pub directory: NodeDirectory,
    /// `None` if the node was never admitted.
    pub stage_index: Option<usize>,
}

/// What remains of a cluster with a coalition.
pub struct StoppedCluster {
    pub honest_recordings: Vec<Recording>,
    /// In order of invitation.
    pub coalition_recordings: Vec<Recording>,
    /// The number of faults of each kind that selected at least one node.
    pub fault_counts: BTreeMap<Disruption, usize>,
}

/// The position in the cycle of [`Disruption::ALL`].
struct FaultCycle {
    interval: Duration,
    next_time: Instant,
    attempt_count: usize,
}

/// A cluster with a coalition. Dropping it kills all nodes.
pub struct Coalition {
    supervisor: Supervisor,
    honest_count: usize,
    recording_byte_limit: u64,
    prompts: Vec<Vec<u32>>,
    fault_cycle: Option<FaultCycle>,
    fault_counts: BTreeMap<Disruption, usize>,
}

fn has_current_stage(node: &ClusterNode) -> bool {
    let status = node.status.as_ref().map(|reply| &reply.status).filter(|status| status.is_registered);
    status.is_some_and(|status| status.held_position.is_some_and(|position| position.epoch >= status.epoch))
}

fn request_departure(node: &mut ClusterNode) {
    node.is_leaving = node.get_process_id().is_some();
    node.send_signal(Signal::Terminate);
}

impl Coalition {
    /// Starts the honest nodes, and waits until they serve the model. They record too if `is_control` is set.
    pub async fn form_cluster(
        mut cluster: Cluster,
        prompts: Vec<Vec<u32>>,
        recording_byte_limit: u64,
        is_control: bool,
    ) -> anyhow::Result<Self> {
        let nodes = &mut cluster.manifest.nodes;
        nodes.iter_mut().for_each(|node| node.recording_byte_limit = is_control.then_some(recording_byte_limit));
        let honest_count = nodes.len();
        let mut supervisor = Supervisor::start(cluster)?;
        let formation = supervisor.supervise_until(|status| status.is_initialized);
        let result = tokio::time::timeout(FORMATION_TIMEOUT, formation).await;
        ensure!(result.ok().transpose()?.is_some(), "{honest_count} nodes formed no run in {FORMATION_TIMEOUT:?}");
        Ok(Self {
            supervisor,
            honest_count,
            recording_byte_limit,
            prompts,
            fault_cycle: None,
            fault_counts: BTreeMap::new(),
        })
    }

    /// Runs `create_host` while the cluster is supervised, and issues later invitations through its host. Returns its
    /// other result.
    pub async fn replace_host<Host: super::ClusterHost + Send + 'static, Output: Send + 'static>(
        &mut self,
        create_host: impl FnOnce() -> anyhow::Result<(Host, Output)> + Send + 'static,
    ) -> anyhow::Result<Output> {
        let (host, output) = self.supervisor.supervise_during(tokio::task::spawn_blocking(create_host)).await???;
        self.supervisor.cluster.host = Box::new(host);
        Ok(output)
    }

    /// Fires a fault every `interval` while coalition nodes run, until the strategy ends. It needs emulated links.
    pub fn start_faults(&mut self, interval: Duration) {
        self.fault_cycle = Some(FaultCycle { interval, next_time: Instant::now(), attempt_count: 0 });
    }

    /// Invites one identity for each entry of `vetted_flags`, and has them follow `strategy` in that order.
    pub async fn run_strategy(&mut self, strategy: Strategy, vetted_flags: &[bool]) -> anyhow::Result<()> {
        let is_simultaneous = matches!(strategy, Strategy::Resident | Strategy::Rejoin);
        let group_size = vetted_flags.len().div_ceil(if is_simultaneous { 1 } else { GROUP_COUNT });
        for vetted_flags in vetted_flags.chunks(group_size.max(1)) {
            let group = self.invite_nodes(vetted_flags)?;
            match strategy {
                Strategy::Resident => self.join_run(&group, PROGRESS_TIMEOUT).await?,
                Strategy::Rejoin => {
                    self.join_and_leave(&group).await?;
                    self.join_and_leave(&group).await?;
                }
                Strategy::Cycle => {
                    self.join_run(&group, PROGRESS_TIMEOUT).await?;
                    self.send_prompts().await?;
                    self.leave_run(&group).await?;
                    self.wait_for_rotation().await?;
                }
                Strategy::Vacancy => {
                    let leavers = Vec::from_iter(self.select_guarded_replica());
                    self.leave_run(&leavers).await?;
                    self.join_run(&group, PROGRESS_TIMEOUT).await?;
                    self.join_run(&leavers, PROGRESS_TIMEOUT).await?;
                }
                Strategy::Stall => {
                    self.join_run(&group, STALL_DURATION).await?;
                    let holders = self.get_coalition_nodes().iter().filter(|node| has_current_stage(node));
                    holders.for_each(|node| node.send_signal(Signal::Stop));
                }
            }
        }
        if strategy == Strategy::Stall {
            self.wait_until(STALL_DURATION, |_| false).await?;
            self.get_coalition_nodes().iter().for_each(|node| node.send_signal(Signal::Continue));
            self.join_run(&Vec::from_iter(self.honest_count..self.supervisor.nodes.len()), PROGRESS_TIMEOUT).await?;
        }
        self.finish_faults().await?;
        self.record_epochs(2).await
    }

    /// Adds an open identity for each stage that the coalition lacks. Without defenses a joiner gets the smallest stage,
    /// so two can get the same one while a replica is unavailable.
    pub async fn join_missing_stages(&mut self) -> anyhow::Result<()> {
        for _ in 0..GROUP_COUNT {
            let stages: BTreeSet<_> = self.get_coalition_nodes().iter().filter_map(|node| node.stage_index).collect();
            let missing_count = self.supervisor.cluster.genesis.config.model.stage_count - stages.len();
            if missing_count == 0 {
                break;
            }
            self.run_strategy(Strategy::Resident, &vec![false; missing_count]).await?;
        }
        Ok(())
    }

    /// Waits until the coalition has recorded all stages of one epoch. A joiner that lags skips epochs, and can hold its
    /// stage only before or after the others hold theirs.
    pub async fn wait_for_common_epoch(&mut self) -> anyhow::Result<()> {
        let deadline = Instant::now() + PROGRESS_TIMEOUT;
        while !self.has_common_epoch() && Instant::now() < deadline {
            self.wait_for_rotation().await?;
        }
        Ok(())
    }

    fn has_common_epoch(&self) -> bool {
        let mut stages_by_epoch = BTreeMap::<u64, BTreeSet<usize>>::new();
        for node in self.get_coalition_nodes() {
            // The read fails if the running node deletes its oldest record meanwhile.
            for record in read_recording(&node.directory).unwrap_or_default() {
                if let Record::Weights { position, .. } = record {
                    stages_by_epoch.entry(position.epoch).or_default().extend(node.stage_index);
                }
            }
        }
        stages_by_epoch.values().any(|stages| stages.len() == self.supervisor.cluster.genesis.config.model.stage_count)
    }

    /// Sends the prompts in each of the next `epoch_count` epochs.
    pub async fn record_epochs(&mut self, epoch_count: usize) -> anyhow::Result<()> {
        for _ in 0..epoch_count {
            self.wait_for_rotation().await?;
            self.send_prompts().await?;
        }
        Ok(())
    }

    /// Stops all nodes.
    pub fn stop_cluster(self) -> StoppedCluster {
        let describe_node =
            |it: &ClusterNode| Recording { directory: it.directory.clone(), stage_index: it.stage_index };
        let mut recordings: Vec<_> = self.supervisor.nodes.iter().map(describe_node).collect();
        let coalition_recordings = recordings.split_off(self.honest_count);
        StoppedCluster { honest_recordings: recordings, coalition_recordings, fault_counts: self.fault_counts }
    }

    /// Returns the nodes among `node_indices` that answer and are not leaving, so that a restart revives no leaver.
    fn list_active_nodes(&self, node_indices: Range<usize>) -> Vec<usize> {
        let is_active = |node: &ClusterNode| node.status.is_some() && !node.is_leaving;
        node_indices.filter(|index| is_active(&self.supervisor.nodes[*index])).collect()
    }

    fn list_active_coalition_nodes(&self) -> Vec<usize> {
        self.list_active_nodes(self.honest_count..self.supervisor.nodes.len())
    }

    async fn fire_due_fault(&mut self) -> anyhow::Result<()> {
        let (honest, coalition) = (self.list_active_nodes(0..self.honest_count), self.list_active_coalition_nodes());
        let is_due = |cycle: &&mut FaultCycle| cycle.next_time <= Instant::now() && !coalition.is_empty();
        let Some(cycle) = self.fault_cycle.as_mut().filter(is_due) else { return Ok(()) };
        let disruption = Disruption::ALL[cycle.attempt_count % Disruption::ALL.len()];
        if self.supervisor.inject_fault(disruption.create_fault(honest, coalition, cycle.interval / 2)).await? > 0 {
            *self.fault_counts.entry(disruption).or_default() += 1;
        }
        (cycle.next_time, cycle.attempt_count) = (Instant::now() + cycle.interval, cycle.attempt_count + 1);
        Ok(())
    }

    /// Completes the first cycle of faults, for which a coalition that has left joins again, and waits until the
    /// coalition's running nodes have their stages again.
    async fn finish_faults(&mut self) -> anyhow::Result<()> {
        let Some(cycle) = &self.fault_cycle else { return Ok(()) };
        let (timeout, is_complete) = (cycle.interval * Disruption::ALL.len() as u32 + PROGRESS_TIMEOUT, |it: &Self| {
            it.fault_cycle.as_ref().is_none_or(|cycle| cycle.attempt_count >= Disruption::ALL.len())
        });
        if !is_complete(self) && !self.get_coalition_nodes().is_empty() {
            self.join_run(&Vec::from_iter(self.honest_count..self.supervisor.nodes.len()), Duration::ZERO).await?;
            self.wait_until(timeout, |it| is_complete(it)).await?;
        }
        self.fault_cycle = None;
        let has_recovered = |node: &ClusterNode| node.get_process_id().is_none() || has_current_stage(node);
        self.wait_until(PROGRESS_TIMEOUT, |it| it.get_coalition_nodes().iter().all(has_recovered)).await
    }

    fn get_coalition_nodes(&self) -> &[ClusterNode] {
        &self.supervisor.nodes[self.honest_count..]
    }

    fn invite_nodes(&mut self, vetted_flags: &[bool]) -> anyhow::Result<Vec<usize>> {
        let recording_byte_limit = Some(self.recording_byte_limit);
        let invite_node = |&is_vetted: &bool| {
            let record = NodeRecord { port: 0, is_vetted, profile_index: 0, has_departed: false, recording_byte_limit };
            let node_index = self.supervisor.cluster.add_node(record)?;
            self.supervisor.invite_node(node_index).map(|()| node_index)
        };
        vetted_flags.iter().map(invite_node).collect()
    }

    /// Returns an honest node whose departure leaves its guarded stage able to save. Stage 0 keeps its first voters.
    fn select_guarded_replica(&self) -> Option<usize> {
        let stages = &self.supervisor.get_run_status()?.stages;
        let can_leave = |stage_index: usize| {
            stage_index > 0 && stages.get(stage_index).is_some_and(|it| it.guarded && it.available_replica_count > 2)
        };
        let nodes = self.supervisor.nodes[..self.honest_count].iter().enumerate();
        nodes
            .filter(|(_, node)| node.stage_index.is_some_and(can_leave))
            .map(|(index, _)| index)
            .choose(&mut rand::rng())
    }

    /// Supervises until `condition` holds or `timeout` has passed.
    async fn wait_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&mut Self) -> bool,
    ) -> anyhow::Result<()> {
        let deadline = Instant::now() + timeout;
        while !condition(self) && Instant::now() < deadline {
            self.fire_due_fault().await?;
            for node in self.supervisor.nodes[self.honest_count..].iter_mut().filter(|it| !has_current_stage(it)) {
                node.next_poll_time = node.next_poll_time.map(|time| time.min(Instant::now() + JOINER_POLL_INTERVAL));
            }
            self.supervisor.supervise_during(tokio::time::sleep(POLL_INTERVAL)).await?;
        }
        Ok(())
    }

    /// Starts the nodes, and passes each to `handle_holder` once it has its stage.
    async fn start_nodes(
        &mut self,
        node_indices: &[usize],
        timeout: Duration,
        handle_holder: impl Fn(&mut ClusterNode),
    ) -> anyhow::Result<()> {
        for node_index in node_indices {
            self.supervisor.nodes[*node_index].start_process(&self.supervisor.cluster)?;
        }
        let mut pending = BTreeSet::from_iter(node_indices);
        let is_complete = |it: &mut Self| {
            let nodes = &mut it.supervisor.nodes;
            let holders: Vec<_> = pending.extract_if(.., |index| has_current_stage(&nodes[**index])).collect();
            holders.into_iter().for_each(|index| handle_holder(&mut nodes[*index]));
            pending.is_empty()
        };
        self.wait_until(timeout, is_complete).await
    }

    async fn join_run(&mut self, node_indices: &[usize], timeout: Duration) -> anyhow::Result<()> {
        self.start_nodes(node_indices, timeout, |_| {}).await
    }

    async fn join_and_leave(&mut self, node_indices: &[usize]) -> anyhow::Result<()> {
        self.start_nodes(node_indices, PROGRESS_TIMEOUT, request_departure).await?;
        self.wait_for_exits(node_indices).await
    }

    async fn leave_run(&mut self, node_indices: &[usize]) -> anyhow::Result<()> {
        node_indices.iter().for_each(|index| request_departure(&mut self.supervisor.nodes[*index]));
        self.wait_for_exits(node_indices).await
    }

    async fn wait_for_exits(&mut self, node_indices: &[usize]) -> anyhow::Result<()> {
        let have_exited =
            |it: &mut Self| node_indices.iter().all(|index| it.supervisor.nodes[*index].get_process_id().is_none());
        self.wait_until(PROGRESS_TIMEOUT, have_exited).await
    }

    async fn wait_for_rotation(&mut self) -> anyhow::Result<()> {
        let get_epoch = |supervisor: &Supervisor| supervisor.get_run_status().map(|status| status.epoch);
        let epoch = get_epoch(&self.supervisor);
        self.wait_until(PROGRESS_TIMEOUT, |it| get_epoch(&it.supervisor) > epoch).await
    }

    /// Sends the known prompts as a customer would. A prompt that fails only leaves the coalition with fewer records.
    async fn send_prompts(&mut self) -> anyhow::Result<()> {
        let mut requests = tokio::task::JoinSet::new();
        for tokens in self.prompts.iter().cloned() {
            let (prompt, sampling) = (Prompt::Tokens(tokens), Sampling::GREEDY);
            let request =
                PromptRequest { prompt, model: None, max_token_count: 1, sampling, max_draft_tokens: Some(0) };
            let cluster = &self.supervisor.cluster;
            requests.spawn(cluster.host.send_prompt(cluster.directory.0.clone(), request));
        }
        self.supervisor.supervise_during(tokio::time::timeout(PROMPT_TIMEOUT, requests.join_all())).await.map(drop)
    }
}
