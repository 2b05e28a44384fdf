//! Connects the protocol's inference requests to their callers: the HTTP API, the control socket and the periodic
//! validation.

mod answer_memory;
mod backend;
mod delivery_log;
mod final_charges;
mod generations;
mod http_server;
mod read_barrier;
mod replay;
mod terminal;
mod tokenizers;
mod validation;

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use shapeshift_data::Dataset;
use shapeshift_gateway::ServedModel;
use shapeshift_import::ImportedModel;
use shapeshift_model::{Seed, StageWeights};
use shapeshift_protocol::config::RunConfig;
use shapeshift_protocol::inference::{NgramModel, Scores, ServingError, ServingRequest, ServingResponse};
use shapeshift_protocol::io::Input;
use shapeshift_protocol::ledger::checkpoints::{DEFAULT_MODEL_NAME, Publication, Publications};
use shapeshift_protocol::ledger::serving::ServingConfig;
use shapeshift_protocol::metering::KeyHash;
use tokio::sync::{RwLock, mpsc, watch};

use self::delivery_log::DeliveryWriter;
pub(crate) use self::final_charges::ChargeSubmission;
use self::http_server::HttpServer;
use self::read_barrier::ReadBarrier;
pub use self::terminal::{AnswerPart, Prompt, PromptRequest};
use self::tokenizers::Tokenizers;
use crate::error::NodeError;
use crate::handle::NodeHandle;

/// The least length of the corpus excerpts from which the n-gram model is built.
const EXCERPT_LENGTH: usize = 128;
/// A larger corpus gives longer excerpts instead of more, because each may cost a remote read.
const MAX_EXCERPT_COUNT: u64 = 512;
/// How long a charge delays `wait_for_charges`. The state machine keeps proposing it afterwards.
const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(2);

/// A node's inference requests in progress.
pub(crate) struct Inference {
    handle: NodeHandle,
    next_request_id: AtomicU64,
    /// A channel holds at most one response per requested token, and two a second that report progress.
    subscribers: Mutex<HashMap<u64, mpsc::UnboundedSender<ServingResponse>>>,
    run: OnceLock<Run>,
    draft_model: OnceLock<Arc<StageWeights>>,
    /// Each uncommitted charge holds a read guard.
    settlement_lock: RwLock<()>,
    read_barrier: ReadBarrier,
    /// Empty in a node that has never served HTTP, or that cannot open the log.
    delivery_writer: OnceLock<DeliveryWriter>,
    /// Empty in a node without `--http`.
    http_server: Mutex<Option<HttpServer>>,
    /// Whether the HTTP server is to stop.
    http_shutdown: watch::Sender<bool>,
    /// The ledger's API keys. The event loop updates them, so that a new key is valid as soon as it is committed.
    pub keys: Mutex<Arc<BTreeMap<KeyHash, String>>>,
    /// The ledger's published models, which the event loop updates likewise.
    pub publications: Mutex<Publications>,
    pub tokenizers: Mutex<Tokenizers>,
    /// The tokens whose caches fit in `serving.cache_bytes`, which limits the context of every model.
    pub max_cache_length: Mutex<usize>,
    /// The ledger's `serving.progress_timeout`, which the event loop also updates.
    pub progress_timeout: Mutex<Duration>,
    /// The part of the API's full limits that the memory budget allows.
    pub memory_fraction: Mutex<f64>,
    pub answer_memory: answer_memory::AnswerMemory,
}

/// What a node of stage 0 knows once it has the dataset.
struct Run {
    sequence_length: Mutex<usize>,
    /// A proposal can replace it with one that has the same tokenizer.
    dataset: Mutex<Arc<Dataset>>,
    /// Set by the first request. The inner cell is set once the model is built.
    ngrams: OnceLock<Arc<OnceLock<Arc<NgramModel>>>>,
}

/// A submitted request. Dropping it cancels the request free of charge.
struct PendingRequest {
    inference: Arc<Inference>,
    request_id: u64,
    responses: mpsc::UnboundedReceiver<ServingResponse>,
    error: Option<ServingError>,
    finisher: Finisher,
}

/// Sends the last request of a [`PendingRequest`]. Among all clones, only the first call has an effect.
#[derive(Clone)]
struct Finisher {
    request_id: u64,
    is_finished: Arc<AtomicBool>,
}

impl Finisher {
    fn send_last_request(&self, inference: &Inference, request: ServingRequest) {
        if !self.is_finished.swap(true, Ordering::Relaxed) {
            inference.handle.send_input(Input::Serving { request_id: self.request_id, request });
        }
    }
}

impl Inference {
    pub fn new(handle: NodeHandle) -> Arc<Self> {
        Arc::new(Self {
            handle,
            next_request_id: AtomicU64::new(0),
            subscribers: Mutex::default(),
            run: OnceLock::new(),
            draft_model: OnceLock::new(),
            settlement_lock: RwLock::default(),
            read_barrier: ReadBarrier::default(),
            delivery_writer: OnceLock::new(),
            http_server: Mutex::default(),
            http_shutdown: watch::Sender::new(false),
            keys: Mutex::default(),
            publications: Mutex::default(),
            tokenizers: Mutex::default(),
            max_cache_length: Mutex::new(usize::MAX),
            progress_timeout: ServingConfig::default().progress_timeout.into(),
            memory_fraction: Mutex::new(1.0),
            answer_memory: Default::default(),
        })
    }

    /// Loads the model in `directory` on another thread. Until then, and after a failure, the drafter uses n-grams.
    pub fn load_draft_model(self: Arc<Self>, directory: PathBuf) {
        std::thread::spawn(move || {
            let model = ImportedModel::open_directory(directory.clone(), 1);
            match model.and_then(|model| model.load_stage(0, &Seed::from_bytes([0; 32]))) {
                Ok(state) => {
                    let weights = self.draft_model.get_or_init(|| Arc::new(state.get_weights().clone()));
                    let parameter_count =
                        weights.get_layout().get_matrices().iter().map(|it| it.get_range().len()).sum();
                    self.handle.post_call(move |driver| driver.memory_budget.set_draft_model_size(parameter_count));
                    tracing::info!(?directory, "loaded the draft model");
                }
                Err(error) => tracing::warn!(?directory, %error, "cannot load --draft-model"),
            }
        });
    }

    /// Enables requests, and measures the validation loss at the configured interval until the node stops.
    pub async fn serve_run(self: Arc<Self>, config: RunConfig, dataset: Arc<Dataset>) {
        self.tokenizers.lock().set_present(&dataset, config.serving.chat_template.clone());
        let run = self.run.get_or_init(|| Run {
            sequence_length: config.model.sequence_length.into(),
            dataset: dataset.clone().into(),
            ngrams: OnceLock::new(),
        });
        *run.dataset.lock() = dataset;
        *run.sequence_length.lock() = config.model.sequence_length;
        self.validate_periodically(&config).await;
    }

    /// Passes one of the state machine's responses to its caller.
    pub fn deliver_response(&self, request_id: u64, response: ServingResponse) {
        if let Some(subscriber) = self.subscribers.lock().get(&request_id) {
            let _ = subscriber.send(response);
        }
    }

    /// Waits for the charges of the answers that were delivered before the call.
    pub async fn wait_for_charges(&self) {
        drop(self.settlement_lock.write().await);
    }

    /// Scores the fixed probe inputs.
    pub async fn probe_model(self: &Arc<Self>) -> Result<Scores, NodeError> {
        let is_admitted = self.handle.call_driver(|driver| driver.node.get_ledger().is_some()).await?;
        if !is_admitted {
            return Err(NodeError::Refused("the node has not been admitted to its run yet".into()));
        }
        self.score_sequences(ServingRequest::Probe).await
    }

    async fn score_sequences(self: &Arc<Self>, request: ServingRequest) -> Result<Scores, NodeError> {
        let mut request = self.submit_request(request);
        loop {
            if let ServingResponse::Scores(scores) = request.receive_response().await? {
                return Ok(scores);
            }
        }
    }

    fn submit_request(self: &Arc<Self>, request: ServingRequest) -> PendingRequest {
        self.submit_requests(1, request).remove(0)
    }

    /// Submits `request`, which is answered under `request_count` consecutive numbers.
    fn submit_requests(self: &Arc<Self>, request_count: usize, request: ServingRequest) -> Vec<PendingRequest> {
        let request_id = self.next_request_id.fetch_add(request_count as u64, Ordering::Relaxed);
        let subscribe_request = |request_id| {
            let (sender, responses) = mpsc::unbounded_channel();
            self.subscribers.lock().insert(request_id, sender);
            let finisher = Finisher { request_id, is_finished: Arc::default() };
            PendingRequest { inference: self.clone(), request_id, responses, error: None, finisher }
        };
        let pending_requests = (request_id..).take(request_count).map(subscribe_request).collect();
        self.handle.send_input(Input::Serving { request_id, request });
        pending_requests
    }

    /// Describes the model that `name` selects among `publications`.
    fn describe_model(&self, publications: &Publications, name: Option<&str>) -> Result<ServedModel, ServingError> {
        let (run, publication) = (self.get_run()?, publications.resolve_name(name)?);
        let (template, mut tokenizers) = (publication.and_then(|it| it.chat_template.as_ref()), self.tokenizers.lock());
        let tokenizer = tokenizers.get_tokenizer(template)?;
        let context_length = publication.map_or_else(|| *run.sequence_length.lock(), |it| it.context_length);
        Ok(ServedModel {
            name: publication.and(name).unwrap_or(DEFAULT_MODEL_NAME).to_owned(),
            is_published: publication.is_some(),
            template_digests: tokenizers.list_template_digests(&tokenizer, template),
            context_length: context_length.min(*self.max_cache_length.lock()),
            tokenizer,
        })
    }

    /// Names the published models that this gateway cannot serve for the lack of their chat templates.
    pub fn list_warnings(&self) -> Vec<String> {
        let (publications, tokenizers) = (self.publications.lock(), self.tokenizers.lock());
        let describe_problem = |(name, publication): (&str, &Publication)| {
            let error = tokenizers.find_missing_template(publication.chat_template.as_ref()?)?;
            Some(format!("this gateway cannot serve the published model {name:?}: {error}"))
        };
        publications.iter().filter_map(describe_problem).collect()
    }

    fn get_run(&self) -> Result<&Run, ServingError> {
        self.run.get().ok_or(ServingError::NotGateway)
    }
}

impl Run {
    fn get_dataset(&self) -> Arc<Dataset> {
        self.dataset.lock().clone()
    }

    /// The first call starts to build the n-gram model. Until then, and without a readable corpus, the drafter uses only
    /// each request's tokens. `memory_fraction` shrinks the sample of the corpus.
    fn get_ngrams(&self, memory_fraction: f64) -> Arc<NgramModel> {
        let dataset = self.get_dataset();
        let build_model = move || {
            let corpus_length = dataset.get_manifest().map_or(0, |manifest| manifest.get_training_token_count());
            let token_count = corpus_length.min((NgramModel::MAX_TOKEN_COUNT as f64 * memory_fraction) as u64);
            let length = EXCERPT_LENGTH.max((token_count / MAX_EXCERPT_COUNT) as usize);
            let excerpts = dataset.read_training_sequences(&[0; 32], 0..token_count / length as u64, length);
            Arc::new(excerpts.map(|excerpts| NgramModel::build(&excerpts.inputs)).unwrap_or_default())
        };
        let start_build = || {
            let cell = Arc::new(OnceLock::new());
            let built_cell = cell.clone();
            tokio::task::spawn_blocking(move || drop(built_cell.set(build_model())));
            cell
        };
        self.ngrams.get_or_init(start_build).get().cloned().unwrap_or_default()
    }
}

impl PendingRequest {
    /// Waits for the next response. After a failure it keeps returning that failure.
    async fn receive_response(&mut self) -> Result<ServingResponse, ServingError> {
        if let Some(error) = &self.error {
            return Err(error.clone());
        }
        match self.responses.recv().await.unwrap_or(ServingResponse::Failed(ServingError::NotGateway)) {
            ServingResponse::Failed(error) => Err(self.error.insert(error).clone()),
            response => Ok(response),
        }
    }

    fn stop_generation(&self) {
        self.inference.handle.send_input(Input::Serving { request_id: self.request_id, request: ServingRequest::Stop });
    }

    /// Ends the request with `last_request`, and waits until the ledger has charged for it.
    async fn settle_charge(&mut self, last_request: ServingRequest) {
        self.send_last_request(last_request);
        let inference = self.inference.clone();
        let _guard = inference.settlement_lock.read().await;
        let _ = tokio::time::timeout(SETTLEMENT_TIMEOUT, self.wait_for_settlement()).await;
    }

    async fn wait_for_settlement(&mut self) -> Result<(), ServingError> {
        while self.receive_response().await? != ServingResponse::Settled {}
        Ok(())
    }

    fn send_last_request(&mut self, request: ServingRequest) {
        self.finisher.send_last_request(&self.inference, request);
    }
}

impl Drop for PendingRequest {
    fn drop(&mut self) {
        self.inference.subscribers.lock().remove(&self.request_id);
        self.send_last_request(ServingRequest::Finish { delivered_tokens: 0 });
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use shapeshift_protocol::ledger::checkpoints::ChatTemplate;
    use shapeshift_protocol::version::Digest;

    use super::*;

    fn create_inference(chat_template: Option<String>) -> Arc<Inference> {
        let inference = Inference::new(NodeHandle(mpsc::unbounded_channel().0));
        let dataset = Arc::new(Dataset::from_tokens(vec![0; 8], vec![0; 8]));
        inference.tokenizers.lock().set_present(&dataset, chat_template);
        inference.run.get_or_init(|| Run {
            sequence_length: 2048.into(),
            dataset: dataset.into(),
            ngrams: OnceLock::new(),
        });
        inference
    }

    #[test]
    fn context_of_the_default_model_fits_the_cache() {
        let inference = create_inference(None);
        for (max_cache_length, expected) in [(1536, 1536), (4096, 2048)] {
            *inference.max_cache_length.lock() = max_cache_length;
            assert_eq!(inference.describe_model(&Publications::default(), None).unwrap().context_length, expected);
        }
    }

    #[test]
    fn warn_of_each_published_model_that_lacks_its_template() {
        let template = ChatTemplate::Dataset(Digest([1; 32]));
        let publication =
            json!({"checkpoint": {"step": 1, "epoch": 1}, "context_length": 64, "chat_template": template});
        let publications = json!({"by_name": {"chat": publication}, "pending": {}, "checks_names": true});
        for setting in [None, Some("other".to_owned())] {
            let inference = create_inference(setting.clone());
            *inference.publications.lock() = serde_json::from_value(publications.clone()).unwrap();
            let is_refused = inference.describe_model(&inference.publications.lock(), Some("chat")).is_err();
            let has_warning = inference.list_warnings().iter().any(|warning| warning.contains("\"chat\""));
            assert_eq!([is_refused, has_warning], [setting.is_some(); 2]);
        }
    }
}
