//! What a member of stage 0 runs beside the event loop: consensus and the dataset exchange.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use shapeshift_consensus::Consensus;
use shapeshift_protocol::genesis::Genesis;
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::ledger::Ledger;
use shapeshift_storage::{OsFileSystem, Store};
use tokio::sync::{mpsc, watch};

use crate::capacity::{estimate_disk_bytes, estimate_min_free_bytes, estimate_working_bytes};
use crate::consensus::start_consensus;
use crate::dataset::{CopyBudget, DatasetLocations, DatasetTracker, HttpSource};
use crate::driver::Driver;
use crate::error::NodeError;
use crate::transport::StageZeroRoutes;

const DATASET_QUEUE_CAPACITY: usize = 1024;
/// A first voter without any files receives no consensus messages for this long, so the run cannot form. If the run
/// already exists, its coordinator reaches the node meanwhile: its dials are at most 3.5 s apart.
const FORMATION_DELAY: Duration = Duration::from_secs(6);

pub(crate) struct StageZero {
    pub consensus: Arc<Consensus>,
    consensus_route: watch::Sender<Weak<Consensus>>,
    generation_number: u64,
    peers: watch::Sender<BTreeSet<PublicKey>>,
    dataset_peers: watch::Sender<BTreeMap<PublicKey, bool>>,
    pub datasets: DatasetTracker,
}

/// Returns the route of incoming consensus messages, which opens after `FORMATION_DELAY` if the node may be returning
/// to a run of which it has no record.
fn create_consensus_route(driver: &Driver, consensus: &Arc<Consensus>) -> watch::Sender<Weak<Consensus>> {
    let (route, member) = (watch::Sender::new(Weak::new()), Arc::downgrade(consensus));
    let has_record = driver.contact_files.has_run_begun() || driver.node.get_ledger().is_some_and(|it| it.index > 0);
    // A supervisor creates the genesis itself, and keeps each key with the node's files.
    if has_record || driver.settings.supervision.is_some() {
        route.send_replace(member);
        return route;
    }
    let delayed_route = route.clone();
    tokio::spawn(async move {
        tokio::time::sleep(FORMATION_DELAY).await;
        // A later generation's member may have replaced `member`.
        delayed_route.send_modify(|route| {
            if route.strong_count() == 0 {
                *route = member;
            }
        });
    });
    route
}

impl StageZero {
    pub fn start(driver: &Driver, genesis: Arc<Genesis>) -> Result<Self, NodeError> {
        // Hashing and tokenizing use the global pool, which would otherwise start a thread for every core.
        let thread_count = driver.settings.limits.thread_count.map_or(0, usize::from);
        let _ = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build_global();
        let consensus = Arc::new(start_consensus(driver, genesis.clone())?);
        let (dataset_messages, incoming) = mpsc::channel(DATASET_QUEUE_CAPACITY);
        let (peers, peer_receiver) = watch::channel(BTreeSet::new());
        let dataset_peers = watch::Sender::default();
        let consensus_route = create_consensus_route(driver, &consensus);
        let routes = StageZeroRoutes { peers: peer_receiver, consensus: consensus_route.subscribe(), dataset_messages };
        let _ = driver.transport.stage_zero_routes.set(routes);

        let settings = &driver.settings;
        let open_store = |url| HttpSource::new(url, settings.s3_config_path.as_deref()).map(Arc::new);
        let locations = DatasetLocations {
            digest: genesis.dataset_digest,
            name_prefix: String::new(),
            own_directory: driver.directory.get_dataset_path(),
            given_directory: settings.dataset_directory.clone(),
            object_store: settings.dataset_url.as_deref().map(open_store).transpose()?,
            copy_budget: CopyBudget::new(
                &driver.directory.get_dataset_path(),
                settings.limits.disk_bytes.map(|it| it.saturating_sub(estimate_disk_bytes(&genesis.config, 0))),
            )
            .with_min_free_bytes(estimate_min_free_bytes(&genesis.config, 0))
            .with_working_space(&driver.directory.0, estimate_working_bytes(&genesis.config, 0)),
        };
        let datasets = DatasetTracker::start(driver, locations, dataset_peers.subscribe(), incoming);
        let generation_number = driver.node.get_ledger().map_or(0, Ledger::get_generation_number);
        // The stored ledger supersedes the earlier logs, which no upgrade would convert.
        for path in (0..generation_number).map(|number| driver.directory.get_consensus_path(number)) {
            if let Err(error) = std::fs::remove_dir_all(&path)
                && error.kind() != std::io::ErrorKind::NotFound
            {
                tracing::warn!(path = %path.display(), %error, "cannot delete the consensus log of an earlier generation");
            }
        }
        let stage_zero = Self { consensus, consensus_route, generation_number, peers, dataset_peers, datasets };
        driver.node.get_ledger().inspect(|ledger| stage_zero.update_peers(ledger, driver.identity));
        driver.node.get_ledger().inspect(|ledger| stage_zero.datasets.follow_ledger(ledger));
        Ok(stage_zero)
    }

    /// Replaces the consensus member once a founders' recovery has reached this node's disk. A consensus log that
    /// outlived its first ledger would conflict with another recovery of the same number.
    pub fn follow_generation(&mut self, driver: &Driver, ledger: &Ledger) -> Result<(), NodeError> {
        if ledger.get_generation_number() > self.generation_number
            && ledger.compare_generation(driver.node.get_durable_index()).is_eq()
        {
            self.generation_number = ledger.get_generation_number();
            tracing::info!(self.generation_number, "starting the consensus generation of a recovery");
            self.consensus = Arc::new(start_consensus(driver, ledger.genesis.clone())?);
            self.consensus_route.send_replace(Arc::downgrade(&self.consensus));
        }
        Ok(())
    }

    /// Replaces the consensus member with one whose log is empty.
    pub fn discard_log(self, driver: &Driver) -> Result<Self, NodeError> {
        let Some(ledger) = driver.node.get_ledger() else { return Ok(self) };
        // The transport holds the member only while it passes on one message. The last reference joins its thread.
        self.consensus_route.send_replace(Weak::new());
        while Arc::strong_count(&self.consensus) > 1 {
            std::thread::yield_now();
        }
        drop(self.consensus);
        let generation_number = ledger.get_generation_number();
        let (mut store, contents) =
            Store::open(OsFileSystem::open(driver.directory.get_consensus_path(generation_number))?)?;
        contents.logs.keys().try_for_each(|name| store.delete(name))?;
        drop(store);
        let consensus = Arc::new(start_consensus(driver, ledger.genesis.clone())?);
        self.consensus_route.send_replace(Arc::downgrade(&consensus));
        Ok(Self { consensus, generation_number, ..self })
    }

    /// Records the other members of stage 0, which alone may send consensus messages or receive the dataset.
    pub fn update_peers(&self, ledger: &Ledger, identity: PublicKey) {
        let members =
            ledger.members.iter().filter(|(_, member)| member.stage_index == 0 && member.public_key != identity);
        let peers = members.clone().filter(|(member_id, _)| !ledger.admission.is_removed(**member_id));
        self.peers.send_replace(peers.map(|(_, member)| member.public_key).collect());
        // Most members that a long run has had are gone, and asking one for a file costs a timeout.
        let peers = members.filter(|(member_id, _)| ledger.admission.is_active(**member_id));
        self.dataset_peers.send_replace(peers.map(|(_, member)| (member.public_key, member.is_available)).collect());
    }
}
