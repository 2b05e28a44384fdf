//! Loads the datasets that the ledger names. A later one is in a subdirectory of each location of the first.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use hex::FromHex;
use parking_lot::Mutex;
use shapeshift_data::Dataset;
use shapeshift_protocol::ledger::MemberId;
use shapeshift_protocol::message::CopyId;
use shapeshift_protocol::version::Digest;
use shapeshift_protocol::{Event, Genesis, Input, Ledger, PublicKey};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use super::replication::Requirements;
use super::store_record::StoreRecord;
use super::{
    DatasetExchange, DatasetLoader, DatasetLocations, DatasetStatus, PeerClient, contains_shard, run_blocking,
};
use crate::driver::Driver;
use crate::file_transfer::{FileMessage, RETRY_DELAY};
use crate::handle::NodeHandle;
use crate::serving::Inference;

const SHARD_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Returns where the dataset with `digest` is, if `directory` is for the first one, which has `first_digest`.
pub fn locate_dataset(directory: &Path, first_digest: [u8; 32], digest: Digest) -> PathBuf {
    if digest.0 == first_digest { directory.to_owned() } else { directory.join(hex::encode(digest.0)) }
}

/// Returns the digests that name the subdirectories of `directory`.
fn list_later_datasets(directory: &Path) -> Vec<Digest> {
    let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| FromHex::from_hex(entry.file_name().to_str()?).ok().map(Digest)).collect()
}

impl DatasetLocations {
    /// Returns the locations of the dataset with `digest`. `self` has those of the first.
    fn select_dataset(&self, digest: Digest) -> Self {
        if digest.0 == self.digest {
            return self.clone();
        }
        let get_subdirectory = |directory: &PathBuf| locate_dataset(directory, self.digest, digest);
        Self {
            digest: digest.0,
            name_prefix: format!("{}/", hex::encode(digest.0)),
            own_directory: get_subdirectory(&self.own_directory),
            given_directory: self.given_directory.as_ref().map(get_subdirectory),
            ..self.clone()
        }
    }
}

/// Whether the store of `member_id` may have to replace that member's own shards, or the last verified source.
fn must_verify_store(ledger: &Ledger, digest: Digest, member_id: Option<MemberId>, has_shard: bool) -> bool {
    let is_unverified = |id| ledger.is_unverified_dataset_source(id, digest);
    let is_verified = |id| ledger.is_dataset_source(id, digest) && !is_unverified(id);
    // A leaver is not live.
    match ledger.list_verified_sources(digest).count() {
        0 => has_shard || ledger.members.keys().copied().any(is_verified),
        // One successor suffices. A member whose store fails is no source, so the next one takes over.
        1 => has_shard || ledger.list_live_sources(digest).find(|id| is_unverified(*id)) == member_id,
        _ => false,
    }
}

/// One dataset that is loading or loaded. Dropping it ends its task.
struct TrackedDataset {
    status: watch::Receiver<DatasetStatus>,
    /// Present once requests can be served with it.
    opened_dataset: Option<Arc<Dataset>>,
    /// Present once it is ready for training too.
    dataset: Option<Arc<Dataset>>,
    /// Whether this node can supply it without its peers.
    is_source: bool,
    /// Whether the local directories have any shard. `None` until they have been listed.
    has_shard: Option<bool>,
    /// Whether the first listing has found a shard of unknown origin, or `--dataset` may contain one.
    has_preexisting_shard: bool,
    /// See `Replication::has_shard_in_store`.
    has_shard_in_store: bool,
    /// See `Replication::has_unverified_store`.
    has_unverified_store: bool,
    /// Shared with the `Replication`.
    requirements: Arc<Requirements>,
    _task: JoinSet<()>,
}

impl TrackedDataset {
    /// Whether it has opened, or has failed to at least once.
    fn has_finished_attempt(&self) -> bool {
        self.opened_dataset.is_some() || self.status.borrow().wait_reason.is_some()
    }

    /// Updates `requirements` for this node, which is `member_id`.
    fn update_requirements(&self, ledger: &Ledger, digest: Digest, member_id: Option<MemberId>) {
        let is_needed = must_verify_store(ledger, digest, member_id, self.has_shard == Some(true));
        self.requirements.defers_store_verification.store(!is_needed, Ordering::Relaxed);
        if ledger.list_shard_holders(digest).any(|id| Some(id) != member_id) {
            self.requirements.has_only_store_sources.store(false, Ordering::Relaxed);
        }
    }
}

#[derive(Default)]
struct TrackedState {
    /// Those of the unsaved steps.
    present_digests: Vec<Digest>,
    /// Those of the unsaved and all later steps.
    scheduled_digests: Vec<Digest>,
    /// The keys of `datasets`, in the order of `Ledger::list_usable_datasets`.
    ordered_digests: Vec<Digest>,
    datasets: BTreeMap<Digest, TrackedDataset>,
    /// An earlier dataset, whose tokenizer serves a restarted node until the present one is open.
    stored_dataset: Option<(Digest, Arc<Dataset>)>,
    stored_dataset_task: Option<JoinSet<()>>,
    /// By earlier dataset. They run while the present one is missing, or a published model has its chat template.
    tokenizer_tasks: BTreeMap<Digest, JoinSet<()>>,
    /// The datasets that those tasks have opened.
    earlier_datasets: BTreeMap<Digest, Arc<Dataset>>,
    /// The settings and the validation dataset with which requests are served, and the task of the validation.
    serving: Option<(Arc<Genesis>, Digest, JoinSet<()>)>,
}

/// Loads and serves the datasets of the unsaved steps, of the scheduled mixtures and of the retained checkpoints.
pub(crate) struct DatasetTracker {
    identity: PublicKey,
    locations: DatasetLocations,
    exchange: Arc<DatasetExchange>,
    handle: NodeHandle,
    inference: Arc<Inference>,
    state: Arc<Mutex<TrackedState>>,
}

impl TrackedState {
    fn have_finished_attempts(&self, digests: &[Digest]) -> bool {
        digests.iter().all(|digest| self.datasets[digest].has_finished_attempt())
    }

    /// Datasets reserve their share of the `CopyBudget` when they open, so those that the run needs earlier open first.
    fn may_open_dataset(&self, digest: Digest) -> bool {
        let index = self.ordered_digests.iter().position(|other| *other == digest).unwrap_or(0);
        self.present_digests.contains(&digest) || self.have_finished_attempts(&self.ordered_digests[..index])
    }

    fn lacks_opened_dataset(&self) -> bool {
        self.serving.is_none() && self.datasets.values().all(|tracked| tracked.opened_dataset.is_none())
    }

    fn record_shard_search(&mut self, handle: &NodeHandle, digest: Digest, is_found: bool, is_preexisting: bool) {
        let Some(tracked) = self.datasets.get_mut(&digest).filter(|it| it.has_shard != Some(is_found)) else { return };
        tracked.has_preexisting_shard = is_found && is_preexisting;
        tracked.has_shard = Some(is_found);
        self.send_held_datasets(handle);
    }

    fn send_held_datasets(&self, handle: &NodeHandle) {
        if self.datasets.values().all(|tracked| tracked.has_shard.is_some()) {
            let list_digests = |is_listed: fn(&TrackedDataset) -> bool| {
                self.datasets.iter().filter(|(_, tracked)| is_listed(tracked)).map(|(digest, _)| *digest).collect()
            };
            let digests = list_digests(|tracked| tracked.has_shard == Some(true) || tracked.has_shard_in_store);
            let unverified = list_digests(|tracked| tracked.has_unverified_store && tracked.has_shard == Some(false));
            let preexisting = list_digests(|tracked| tracked.has_preexisting_shard);
            handle.post_call(|driver| driver.node.set_held_datasets(digests, unverified, preexisting));
        }
    }

    fn send_partial_datasets(&self, handle: &NodeHandle) {
        let partial = self.datasets.iter().filter(|(_, tracked)| !tracked.is_source);
        handle.send_input(Input::PartialDatasets(partial.map(|(digest, _)| *digest).collect()));
    }

    fn send_datasets(&self, handle: &NodeHandle) {
        self.send_partial_datasets(handle);
        handle.send_input(Input::Datasets(self.datasets.values().filter_map(|it| it.dataset.clone()).collect()));
    }
}

/// Returns once `condition` holds or the tracker has been dropped.
async fn wait_for_state(state: &Weak<Mutex<TrackedState>>, condition: impl Fn(&TrackedState) -> bool) {
    while state.upgrade().is_some_and(|state| !condition(&state.lock())) {
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Polls the directories of `locations` for a shard, which may also be deleted again.
async fn poll_local_shards(locations: DatasetLocations, handle: NodeHandle, state: Weak<Mutex<TrackedState>>) {
    let directory = locations.own_directory.clone();
    let mut has_unknown_origin =
        run_blocking(move || StoreRecord::read(&directory, None).copied_shard_count.is_none()).await;
    loop {
        let directories = Vec::from_iter(locations.list_directories().cloned());
        let is_found = run_blocking(move || directories.iter().any(|directory| contains_shard(directory, 1))).await;
        has_unknown_origin &= is_found;
        if let Some(state) = state.upgrade() {
            let is_preexisting = has_unknown_origin || locations.given_directory.is_some();
            state.lock().record_shard_search(&handle, Digest(locations.digest), is_found, is_preexisting);
        }
        tokio::time::sleep(SHARD_POLL_INTERVAL).await;
    }
}

fn spawn_owned_task(task: impl Future<Output = ()> + Send + 'static) -> JoinSet<()> {
    JoinSet::from_iter([task])
}

impl DatasetTracker {
    /// `locations` are those of the genesis's dataset.
    pub fn start(
        driver: &Driver,
        locations: DatasetLocations,
        peers: watch::Receiver<BTreeMap<PublicKey, bool>>,
        incoming: mpsc::Receiver<(PublicKey, FileMessage)>,
    ) -> Self {
        let transport = driver.transport.clone();
        let send_message = Box::new(move |peer, message| transport.send_dataset_message(peer, &message));
        let exchange = DatasetExchange::start(PeerClient::new(peers, send_message), incoming);
        let (handle, inference) = (driver.handle.clone(), driver.inference.clone());
        Self { identity: driver.identity, locations, exchange, handle, inference, state: Arc::default() }
    }

    pub fn follow_ledger(&self, ledger: &Ledger) {
        let mut state = self.state.lock();
        state.present_digests = ledger.get_mixture().list_digests().collect();
        let digests = ledger.list_usable_datasets();
        state.scheduled_digests = ledger.list_datasets_from(ledger.get_saved_step().saturating_add(1));
        state.ordered_digests.clone_from(&digests);
        let removed_count = state.datasets.extract_if(.., |digest, _| !digests.contains(digest)).count();
        for digest in &digests {
            let tracked = state.datasets.entry(*digest).or_insert_with(|| self.start_loading(*digest));
            tracked.update_requirements(ledger, *digest, ledger.find_member_id(&self.identity));
        }
        if removed_count > 0 {
            state.send_datasets(&self.handle);
            state.send_held_datasets(&self.handle);
        }
        if state.serving.is_none() {
            state.stored_dataset_task.get_or_insert_with(|| self.start_opening_stored_dataset(digests[0]));
        }
        let find_opened = |digest: &Digest| Some((*digest, state.datasets[digest].opened_dataset.clone()?));
        let (opened, other) = (find_opened(&digests[0]), digests.iter().find_map(find_opened));
        let is_missing = opened.is_none() && state.datasets[&digests[0]].has_finished_attempt();
        let publications = &ledger.checkpoints.publications;
        let mut earlier_digests = BTreeSet::from_iter(publications.list_template_datasets());
        if is_missing {
            earlier_digests.extend(ledger.list_trained_datasets().into_iter().chain([Digest(self.locations.digest)]));
        }
        earlier_digests.retain(|digest| !digests.contains(digest));
        state.tokenizer_tasks.retain(|digest, _| earlier_digests.contains(digest));
        state.earlier_datasets.retain(|digest, _| earlier_digests.contains(digest));
        let open_datasets =
            state.datasets.iter().filter_map(|(digest, it)| Some((digest, it.opened_dataset.as_ref()?)));
        self.inference
            .tokenizers
            .lock()
            .follow_publications(publications, open_datasets.chain(&state.earlier_datasets));
        for digest in earlier_digests {
            state.tokenizer_tasks.entry(digest).or_insert_with(|| self.start_tokenizer_exchange(digest));
        }
        let other = other.filter(|_| state.datasets[&digests[0]].has_finished_attempt());
        let earlier = state.earlier_datasets.first_key_value().filter(|_| is_missing);
        let earlier = earlier.map(|(digest, dataset)| (*digest, dataset.clone()));
        let stored = state.stored_dataset.take().or(earlier).or(other).filter(|_| state.serving.is_none());
        if let Some((digest, dataset)) = opened.or(stored)
            && !state.serving.as_ref().is_some_and(|it| Arc::ptr_eq(&it.0, &ledger.genesis) && it.1 == digest)
        {
            let task = spawn_owned_task(self.inference.clone().serve_run(ledger.get_config().clone(), dataset));
            state.serving = Some((ledger.genesis.clone(), digest, task));
        }
    }

    /// Opens the genesis's dataset, unless it is `present_digest`. Without it, it opens any other that this node has
    /// stored, once `present_digest` has failed to open.
    fn start_opening_stored_dataset(&self, present_digest: Digest) -> JoinSet<()> {
        let (locations, exchange) = (self.locations.clone(), self.exchange.clone());
        let (handle, state) = (self.handle.clone(), Arc::downgrade(&self.state));
        spawn_owned_task(async move {
            let open_any = async |digests: Vec<Digest>| {
                for digest in digests.into_iter().filter(|digest| *digest != present_digest) {
                    let loader = DatasetLoader::new(locations.select_dataset(digest), exchange.clone());
                    if let Some(dataset) = loader.open_stored_dataset().await {
                        return Some((digest, dataset));
                    }
                }
                None
            };
            let mut stored = open_any(vec![Digest(locations.digest)]).await;
            if stored.is_none() {
                wait_for_state(&state, |state| state.have_finished_attempts(&state.present_digests[..1])).await;
                handle.post_call(|driver| driver.follow_datasets());
                if state.upgrade().is_some_and(|state| state.lock().lacks_opened_dataset()) {
                    let directory = locations.own_directory.clone();
                    stored = open_any(run_blocking(move || list_later_datasets(&directory)).await).await;
                }
            }
            if let Some((stored, state)) = stored.zip(state.upgrade()) {
                state.lock().stored_dataset = Some(stored);
                handle.post_call(|driver| driver.follow_datasets());
            }
        })
    }

    /// Fetches the manifest and the tokenizer of an earlier dataset, and serves them to joiners. It copies no shard.
    fn start_tokenizer_exchange(&self, digest: Digest) -> JoinSet<()> {
        let mut locations = self.locations.select_dataset(digest);
        locations.copy_budget = locations.copy_budget.with_min_free_bytes(u64::MAX);
        let loader = DatasetLoader::new(locations, self.exchange.clone());
        let (handle, state) = (self.handle.clone(), Arc::downgrade(&self.state));
        spawn_owned_task(async move {
            let Ok((dataset, _replication)) = loader.open_dataset(drop).await else { return };
            if let Some(state) = state.upgrade() {
                state.lock().earlier_datasets.insert(digest, dataset);
            }
            handle.post_call(|driver| driver.follow_datasets());
            std::future::pending().await
        })
    }

    fn start_loading(&self, digest: Digest) -> TrackedDataset {
        let loader = DatasetLoader::new(self.locations.select_dataset(digest), self.exchange.clone());
        let (status, handle, state) = (loader.status.subscribe(), self.handle.clone(), Arc::downgrade(&self.state));
        let search = poll_local_shards(self.locations.select_dataset(digest), handle.clone(), state.clone());
        let requirements = Arc::new(Requirements {
            defers_store_verification: true.into(),
            has_only_store_sources: true.into(),
            ..Requirements::default()
        });
        let shared_requirements = requirements.clone();
        let mut task = spawn_owned_task(async move {
            wait_for_state(&state, |state| state.may_open_dataset(digest)).await;
            let start_serving = |dataset| {
                if let Some(state) = state.upgrade() {
                    state.lock().datasets.entry(digest).and_modify(|tracked| tracked.opened_dataset = Some(dataset));
                }
                handle.post_call(|driver| driver.follow_datasets());
            };
            let (dataset, mut replication) = match loader.open_dataset(start_serving).await {
                Ok(opened) => opened,
                Err(error) => return handle.post_call(|driver| driver.state.failure = Some(error)),
            };
            if let Some(state) = state.upgrade() {
                let mut state = state.lock();
                state.datasets.entry(digest).and_modify(|tracked| tracked.dataset = Some(dataset));
                state.send_datasets(&handle);
            }
            let report_corruption =
                |reason| handle.post_call(|driver| driver.record_event(Event::CorruptionDetected { reason }));
            replication.requirements = shared_requirements;
            let [mut is_source, mut has_shard_in_store, mut has_unverified_store] =
                [&replication.is_source, &replication.has_shard_in_store, &replication.has_unverified_store]
                    .map(watch::Sender::subscribe);
            let report_changes = async {
                loop {
                    let result = tokio::select! {
                        result = is_source.changed() => result,
                        result = has_shard_in_store.changed() => result,
                        result = has_unverified_store.changed() => result,
                    };
                    let Some(state) = result.ok().and(state.upgrade()) else { return };
                    let mut state = state.lock();
                    state.datasets.entry(digest).and_modify(|tracked| {
                        tracked.is_source = *is_source.borrow();
                        tracked.has_shard_in_store = *has_shard_in_store.borrow();
                        tracked.has_unverified_store = *has_unverified_store.borrow();
                    });
                    state.send_partial_datasets(&handle);
                    state.send_held_datasets(&handle);
                }
            };
            tokio::join!(replication.maintain_copy(report_corruption), report_changes);
        });
        task.spawn(search);
        TrackedDataset {
            status,
            opened_dataset: None,
            dataset: None,
            is_source: false,
            has_shard: None,
            has_preexisting_shard: false,
            has_shard_in_store: false,
            has_unverified_store: false,
            requirements,
            _task: task,
        }
    }

    /// Hashes the dataset that `copy` names, and tells the node once it is intact.
    pub fn check_copy(&self, copy: CopyId) {
        let CopyId::Dataset { digest, is_last } = copy else { return };
        let handle = self.handle.clone();
        let finish_check = move || handle.post_call(move |driver| driver.node.finish_copy_check(copy));
        if let Some(tracked) = self.state.lock().datasets.get(&digest) {
            tracked.requirements.check_requests.lock().push((is_last, Box::new(finish_check)));
        }
    }

    pub fn find_opened_dataset(&self, digest: Digest) -> Option<Arc<Dataset>> {
        self.state.lock().datasets.get(&digest)?.opened_dataset.clone()
    }

    /// Counts the shards in the manifests of the open datasets.
    pub fn count_shards(&self) -> usize {
        let state = self.state.lock();
        let manifests = state.datasets.values().filter_map(|tracked| tracked.opened_dataset.as_ref()?.get_manifest());
        manifests.map(|manifest| manifest.training.len() + manifest.validation.len()).sum()
    }

    /// Returns the state of the datasets of the unsaved steps.
    pub fn get_status(&self) -> DatasetStatus {
        let state = self.state.lock();
        let mut statuses = state.present_digests.iter().map(|digest| state.datasets[digest].status.borrow().clone());
        let progress = statuses.clone().find_map(|status| status.progress);
        DatasetStatus { progress, wait_reason: statuses.find_map(|status| status.wait_reason) }
    }

    /// Describes the datasets of later steps and of checkpoints that no source has, while there is time to supply them.
    pub fn list_warnings(&self) -> Vec<String> {
        let state = self.state.lock();
        let scheduled = state.datasets.iter().filter(|(digest, _)| !state.present_digests.contains(digest));
        let describe_wait = |(digest, tracked): (&Digest, &TrackedDataset)| {
            let is_scheduled = state.scheduled_digests.contains(digest);
            let purpose = if is_scheduled { "a scheduled dataset" } else { "a rollback to an earlier dataset" };
            Some(format!("for {purpose}, {}", tracked.status.borrow().wait_reason.as_ref()?))
        };
        scheduled.filter_map(describe_wait).collect()
    }
}

#[cfg(test)]
mod tests {
    use shapeshift_protocol::GenesisContents;
    use shapeshift_protocol::genesis::Contact;
    use shapeshift_protocol::ledger::Command;

    use super::*;

    #[test]
    fn one_member_verifies_a_store_for_the_last_copy() {
        let (config, founders, dataset_digest, nonce) = Default::default();
        let voters = (1..=3).map(|byte| Contact { public_key: PublicKey([byte; 32]), addresses: Vec::new() }).collect();
        let genesis = Genesis::new(GenesisContents { config, founders, voters, dataset_digest, nonce });
        let (mut ledger, digest) = (Ledger::new(genesis.into()), Digest(dataset_digest));
        let member_ids = Vec::from_iter(ledger.members.keys().copied());
        member_ids.iter().for_each(|member_id| ledger.set_availability(*member_id, true));
        // Each case is a member's report, and the indices of the members without shards that verify afterwards.
        for (index, is_source, is_verified, expected_indices) in [
            (0, true, true, vec![]),
            (2, true, false, vec![2]),
            (1, true, false, vec![1]),
            (1, false, false, vec![2]),
            (2, true, true, vec![]),
        ] {
            let [digests, partial_digests] = [is_source, is_source && !is_verified]
                .map(|is_listed| is_listed.then_some(digest).into_iter().collect());
            let command = Command::ReportDatasets { member_id: member_ids[index], digests, partial_digests };
            ledger.apply_commands(ledger.index + 1, &[], vec![command]).remove(0).1.unwrap();
            let indices = (1..3).filter(|index| must_verify_store(&ledger, digest, Some(member_ids[*index]), false));
            assert_eq!(Vec::from_iter(indices), expected_indices);
        }
    }
}
