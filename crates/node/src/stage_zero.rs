//! What a member of stage 0 runs beside the event loop: the dataset exchange.

use std::collections::BTreeMap;
use std::sync::Arc;

use shapeshift_protocol::genesis::Genesis;
use shapeshift_protocol::identity::PublicKey;
use shapeshift_protocol::ledger::Ledger;
use tokio::sync::{mpsc, watch};

use crate::capacity::{estimate_disk_bytes, estimate_min_free_bytes, estimate_working_bytes};
use crate::dataset::{CopyBudget, DatasetLocations, DatasetTracker, HttpSource};
use crate::driver::Driver;
use crate::error::NodeError;
use crate::transport::StageZeroRoutes;

const DATASET_QUEUE_CAPACITY: usize = 1024;

pub(crate) struct StageZero {
    dataset_peers: watch::Sender<BTreeMap<PublicKey, bool>>,
    pub datasets: DatasetTracker,
}

impl StageZero {
    pub fn start(driver: &Driver, genesis: Arc<Genesis>) -> Result<Self, NodeError> {
        // Hashing and tokenizing use the global pool, which would otherwise start a thread for every core.
        let thread_count = driver.settings.limits.thread_count.map_or(0, usize::from);
        let _ = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build_global();
        let (dataset_messages, incoming) = mpsc::channel(DATASET_QUEUE_CAPACITY);
        let dataset_peers = watch::Sender::default();
        let routes = StageZeroRoutes { dataset_messages };
        let _ = driver.transport.stage_zero_routes.set(routes);

        let settings = &driver.settings;
        let open_store = |url| HttpSource::new(url, settings.s3_config_path.as_deref()).map(Arc::new);
        let locations = DatasetLocations {
            document_separator: genesis.config.model.document_separator,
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
        let stage_zero = Self { dataset_peers, datasets };
        driver.node.get_ledger().inspect(|ledger| stage_zero.update_peers(ledger, driver.identity));
        driver.node.get_ledger().inspect(|ledger| stage_zero.datasets.follow_ledger(ledger));
        Ok(stage_zero)
    }

    /// Records the other members of stage 0, which alone may receive the dataset.
    pub fn update_peers(&self, ledger: &Ledger, identity: PublicKey) {
        let members =
            ledger.members.iter().filter(|(_, member)| member.stage_index == 0 && member.public_key != identity);
        // Most members that a long run has had are gone, and asking one for a file costs a timeout.
        let peers = members.filter(|(member_id, _)| ledger.admission.is_active(**member_id));
        self.dataset_peers.send_replace(peers.map(|(_, member)| (member.public_key, member.is_available)).collect());
    }
}
