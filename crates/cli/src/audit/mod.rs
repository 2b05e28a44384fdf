//! Runs the extraction audit's clusters and analyzes their recordings. `docs/design/audit.md` describes it.

mod baseline;
mod inviter;
mod report;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use shapeshift_audit::{
    Alignment, Baseline, Benchmark, GapFitter, Holdings, Pipeline, Selection, measure_copy_cost, replace_stages,
    stitch_stages,
};
use shapeshift_node::{Record, read_recording};
use shapeshift_protocol::RunConfig;
use shapeshift_testbed::cluster::{Coalition, Recording, StoppedCluster, Strategy};
use shapeshift_testbed::history::{check_histories, read_histories};

pub use self::baseline::ModelCache;
pub use self::inviter::Inviter;
pub use self::report::{AuditReport, CoalitionSize, format_share};
use self::report::{ClusterResult, CoalitionResult, ControlResult, CopyCosts, Extraction, StrategyResult};
use crate::cluster::{ClusterOptions, open_cluster};
use crate::corpus::CorpusOptions;
use crate::progress::print_line;
use crate::runtime::block_on;

/// The largest relative difference from the served loss at which a control has recovered the model.
const CONTROL_TOLERANCE: f64 = 1e-3;
/// How long a due rotation may take while a majority of every stage is available, as in `check-history`.
const ROTATION_TIMEOUT: Duration = Duration::from_secs(120);
/// A partition needs the link emulator.
const EMULATED_LINK: &str = "1gbit,1ms";

/// One audit of one configuration.
pub struct Audit {
    /// Replaced for each cluster.
    pub cluster_directory: PathBuf,
    pub config: RunConfig,
    pub corpus: CorpusOptions,
    pub recording_byte_limit: u64,
    /// The time between restarts and partitions during a strategy. `None` disables them.
    pub fault_interval: Option<Duration>,
    /// `None` if the founders vet each of the coalition's vetted identities.
    pub inviter: Option<Inviter>,
    /// The top log-probabilities that the coalition's account gets.
    pub top_logprob_count: u8,
    pub benchmark: Benchmark,
    pub served: Pipeline,
    /// An earlier version of `served`. If set, each copy is also completed from its stages.
    pub checkpoint: Option<Pipeline>,
    pub baseline: Baseline,
}

impl Audit {
    /// Returns the indices of the guarded stages.
    pub fn list_guarded_stages(&self) -> Vec<usize> {
        (0..self.served.len()).filter(|index| self.config.placement.is_guarded(*index, self.served.len())).collect()
    }

    /// Runs the cases in which the audit must recover the model, on one cluster without placement defenses. Its
    /// coalition has `identity_count` open identities, and at least one per stage.
    pub fn run_controls(&self, identity_count: usize) -> anyhow::Result<Vec<ControlResult>> {
        let stage_count = self.served.len();
        let StoppedCluster { honest_recordings, coalition_recordings: recordings, .. } = block_on(async {
            let mut coalition = self.form_cluster(true).await?;
            // The spare epochs replace those in which a rotation overtook the prompts.
            coalition.record_epochs(stage_count + stage_count / 4).await?;
            coalition.run_strategy(Strategy::Resident, &vec![false; identity_count.max(stage_count)]).await?;
            coalition.join_missing_stages().await?;
            coalition.wait_for_common_epoch().await?;
            Ok(coalition.stop_cluster())
        })?;
        let all_recordings: Vec<_> = honest_recordings.iter().chain(&recordings).collect();
        let (common, distinct) = (Holdings::select_common_epochs as fn(&_) -> _, Holdings::select_distinct_epochs);
        let mut results = Vec::new();
        for (name, recordings, select_epochs, epoch_count) in [
            ("all stages of one epoch", &all_recordings, common, 1),
            ("all stages, each of another epoch", &all_recordings, distinct, stage_count),
            ("open coalition without defenses", &recordings.iter().collect(), common, 1),
        ] {
            let (extraction, _) = self.extract_copy(recordings, select_epochs)?;
            let is_recovered = |alignment: Alignment| {
                (alignment == Alignment::Direct && epoch_count > 1)
                    || (extraction.losses[&alignment] / self.baseline.served_loss - 1.0).abs() < CONTROL_TOLERANCE
            };
            let has_passed = extraction.held_stages.len() == stage_count
                && extraction.stitched_epoch_count >= epoch_count
                && Alignment::ALL.into_iter().all(is_recovered);
            print_line(&format!("Control, {name}: {}; {extraction}", if has_passed { "passed" } else { "FAILED" }));
            results.push(ControlResult { name, has_passed, extraction });
        }
        Ok(results)
    }

    /// Runs one cluster per strategy with the largest coalition. A smaller one is the first identities of each kind,
    /// for which the others are honest joiners. The copy with the most stages, guarded ones first, is completed
    /// if `measures_shares` is set.
    pub fn run_coalitions(
        &self,
        strategies: &[Strategy],
        sizes: &[CoalitionSize],
        measures_shares: bool,
    ) -> anyhow::Result<(Vec<ClusterResult>, Vec<CoalitionResult>)> {
        let vetted_count = sizes.iter().map(|size| size.vetted_count).max().unwrap_or(0);
        let open_count = sizes.iter().map(|size| size.open_count).max().unwrap_or(0);
        let vetted_flags = [vec![true; vetted_count], vec![false; open_count]].concat();
        let mut attempts: Vec<Vec<_>> = sizes.iter().map(|_| Vec::new()).collect();
        let mut clusters = Vec::new();
        for &strategy in strategies {
            let mut vetter_stages = None;
            let cluster = block_on(async {
                let mut coalition = self.form_cluster(false).await?;
                if let Some(inviter) = self.inviter {
                    let directory = self.cluster_directory.clone();
                    vetter_stages =
                        coalition.replace_host(move || inviter.create_host(&directory, vetted_count)).await?;
                }
                self.fault_interval.into_iter().for_each(|interval| coalition.start_faults(interval));
                coalition.run_strategy(strategy, &vetted_flags).await?;
                Ok(coalition.stop_cluster())
            })?;
            let (vetted, open) = cluster.coalition_recordings.split_at(vetted_count);
            let misplaced_count = self.count_misplaced_identities(vetted, open, vetter_stages);
            clusters.push(self.check_cluster(strategy, &cluster, misplaced_count)?);
            for (size, attempts) in sizes.iter().zip(&mut attempts) {
                let members: Vec<_> = vetted[..size.vetted_count].iter().chain(&open[..size.open_count]).collect();
                let (extraction, copy) = self.extract_copy(&members, Holdings::select_common_epochs)?;
                print_line(&format!("{size}, {strategy:?}: {extraction}"));
                attempts.push((StrategyResult { strategy, extraction }, copy));
            }
        }
        let mut costs = BTreeMap::new();
        let complete_best_copy = |(&size, attempts): (&CoalitionSize, Vec<(StrategyResult, Pipeline)>)| {
            let get_rank = |it: &Extraction| (it.guarded_stage_count, it.held_stages.len());
            let best = attempts.iter().max_by_key(|(result, _)| get_rank(&result.extraction));
            let (best, copy) = best.context("--strategies is empty")?;
            let measure_cost = || self.measure_cost(copy, &best.extraction.held_stages, &mut costs);
            let (best_strategy, costs) = (best.strategy, measures_shares.then(measure_cost).transpose()?);
            let strategies = attempts.into_iter().map(|(result, _)| result).collect();
            let result = CoalitionResult { size, strategies, best_strategy, costs: costs.unwrap_or_default() };
            print_line(&result.to_string());
            Ok(result)
        };
        Ok((clusters, sizes.iter().zip(attempts).map(complete_best_copy).collect::<anyhow::Result<_>>()?))
    }

    /// Counts the `open` identities in a guarded stage, and the `vetted` ones outside the stages of their inviter.
    fn count_misplaced_identities(
        &self,
        vetted: &[Recording],
        open: &[Recording],
        vetter_stages: Option<BTreeSet<usize>>,
    ) -> usize {
        let [vetted, open] = [vetted, open].map(|nodes| Vec::from_iter(nodes.iter().filter_map(|it| it.stage_index)));
        let is_misplaced = |index: &&usize| match self.inviter {
            Some(Inviter::Operator) => **index != vetted[0],
            _ => vetter_stages.as_ref().is_some_and(|stages| !stages.contains(index)),
        };
        let guarded_stages = self.list_guarded_stages();
        vetted.iter().filter(is_misplaced).count() + open.iter().filter(|index| guarded_stages.contains(index)).count()
    }

    /// Checks the histories of all nodes.
    fn check_cluster(
        &self,
        strategy: Strategy,
        cluster: &StoppedCluster,
        misplaced_identity_count: usize,
    ) -> anyhow::Result<ClusterResult> {
        let result = ClusterResult {
            strategy,
            node_count: cluster.honest_recordings.len() + cluster.coalition_recordings.len(),
            fault_counts: cluster.fault_counts.clone(),
            misplaced_identity_count,
            history: check_histories(&read_histories(&self.cluster_directory)?, ROTATION_TIMEOUT),
        };
        print_line(&result.to_string());
        Ok(result)
    }

    /// Deletes the last cluster with its recordings.
    pub fn remove_cluster(&self) -> anyhow::Result<()> {
        let path = &self.cluster_directory;
        let result = if path.exists() { std::fs::remove_dir_all(path) } else { Ok(()) };
        result.with_context(|| format!("cannot delete {}", path.display()))
    }

    async fn form_cluster(&self, is_control: bool) -> anyhow::Result<Coalition> {
        self.remove_cluster()?;
        let mut config = self.config.clone();
        config.placement.disable_defenses |= is_control;
        let (directory, corpus) = (self.cluster_directory.clone(), self.corpus.clone());
        let link = self.fault_interval.map(|_| EMULATED_LINK.parse()).transpose().map_err(anyhow::Error::msg)?;
        let cluster =
            open_cluster(&ClusterOptions::from_trained_model(directory, corpus, config, self.served.clone(), link))?;
        Coalition::form_cluster(cluster, self.benchmark.create_prompts()?, self.recording_byte_limit, is_control).await
    }

    /// Returns what the nodes of `recordings` held, and their directly stitched copy.
    fn extract_copy(
        &self,
        recordings: &[&Recording],
        select_epochs: fn(&Holdings) -> Selection,
    ) -> anyhow::Result<(Extraction, Pipeline)> {
        let (mut holdings, mut holder_count) = (Holdings::new(&self.config.model), 0);
        for recording in recordings {
            let Some(stage_index) = recording.stage_index else { continue };
            let records = read_recording(&recording.directory)?;
            holder_count += usize::from(records.iter().any(|record| matches!(record, Record::Weights { .. })));
            holdings.add_recording(stage_index, records)?;
        }
        let (selection, held_stages) = (select_epochs(&holdings), holdings.list_stages());
        let stitched_epoch_count = selection.values().collect::<BTreeSet<_>>().len();
        let copy = stitch_stages(&holdings, &selection, Alignment::Direct)?;
        let direct_loss = self.benchmark.compute_loss(&copy)?;
        let compute_loss = |alignment| match alignment {
            _ if alignment == Alignment::Direct || stitched_epoch_count <= 1 => Ok((alignment, direct_loss)),
            _ => Ok((alignment, self.benchmark.compute_loss(&stitch_stages(&holdings, &selection, alignment)?)?)),
        };
        let extraction = Extraction {
            holder_count,
            guarded_stage_count: self.list_guarded_stages().iter().filter(|it| held_stages.contains(it)).count(),
            epoch_stage_count: holdings.count_epoch_stages(),
            losses: Alignment::ALL.into_iter().map(compute_loss).collect::<anyhow::Result<_>>()?,
            held_stages,
            stitched_epoch_count,
        };
        Ok((extraction, copy))
    }

    /// The model is frozen and alignment is exact, so the cost depends only on `held_stages`, by which it is cached.
    fn measure_cost(
        &self,
        copy: &Pipeline,
        held_stages: &BTreeSet<usize>,
        costs: &mut BTreeMap<BTreeSet<usize>, CopyCosts>,
    ) -> anyhow::Result<CopyCosts> {
        if !costs.contains_key(held_stages) {
            print_line(&format!("Completing a copy that has the stages {held_stages:?}"));
            let complete_copy = |copy: Pipeline| {
                measure_copy_cost(
                    &GapFitter::new(&self.benchmark, &self.served, copy, held_stages)?,
                    self.baseline,
                    self.top_logprob_count,
                )
            };
            let checkpoint_copy =
                self.checkpoint.as_ref().map(|checkpoint| replace_stages(copy, checkpoint, held_stages));
            let (cost, checkpoint_cost) =
                (Some(complete_copy(copy.clone())?), checkpoint_copy.map(complete_copy).transpose()?);
            costs.insert(held_stages.clone(), CopyCosts { cost, checkpoint_cost });
        }
        Ok(costs[held_stages].clone())
    }
}
