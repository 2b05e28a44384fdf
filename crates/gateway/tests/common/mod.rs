//! A scripted backend and a minimal HTTP client.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::Value;
use shapeshift_data::Tokenizer;
use shapeshift_gateway::overview::{MemberOverview, MemberState, Overview, StageOverview};
use shapeshift_gateway::{
    AccountLookup, AccountStatus, Authentication, Backend, GatewayConfig, GeneratedToken, GenerationEvent,
    GenerationRequest, Outcome, ReadConsistency, Refusal, ServedModel, TokenSource,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Notify, mpsc, watch};

pub type TokenResult = Result<GeneratedToken, Refusal>;

/// Answers every request with the same tokens. Every API key that starts with `key` is valid, and the check of
/// `stalled` never ends.
#[derive(Default)]
pub struct ScriptedBackend {
    pub script: Vec<TokenResult>,
    pub context_length: Option<usize>,
    /// If set, token channels stay open after the script.
    pub open_channels: Option<Mutex<Vec<mpsc::UnboundedSender<TokenResult>>>>,
    pub requests: Mutex<Vec<GenerationRequest>>,
    /// The delay before each `Progress` event that precedes the script.
    pub progress_delays: Vec<Duration>,
    pub progress_timeout: Option<Duration>,
    pub memory_fraction: Option<f64>,
    /// Byte tokens by default.
    pub tokenizer: Option<Arc<Tokenizer>>,
    pub stopped_generations: watch::Sender<Vec<u64>>,
    pub outcomes: watch::Sender<Vec<Outcome>>,
}

impl ScriptedBackend {
    /// Scripts one token of step 7 and epoch 3 for each byte of `text`.
    pub fn from_text(text: &str) -> Self {
        let create_token = |byte: u8| {
            Ok(GeneratedToken { token: byte.into(), log_probability: -0.5, step: 7, epoch: 3, ..Default::default() })
        };
        Self { script: text.bytes().map(create_token).collect(), ..Self::default() }
    }
}

impl Backend for ScriptedBackend {
    fn list_models(&self) -> Result<Vec<ServedModel>, Refusal> {
        let context_length = self.context_length.unwrap_or(64);
        let tokenizer = self.tokenizer.clone().unwrap_or_else(|| Arc::new(Tokenizer::for_bytes()));
        Ok(vec![ServedModel {
            name: "org/model".into(),
            is_published: false,
            template_digests: Vec::new(),
            context_length,
            tokenizer,
        }])
    }

    fn find_model<'a>(&'a self, _: Option<&'a str>) -> shapeshift_gateway::ModelLookup<'a> {
        Box::pin(async { Ok(self.list_models()?.remove(0)) })
    }

    fn get_progress_timeout(&self) -> Duration {
        self.progress_timeout.unwrap_or(Duration::from_secs(120))
    }

    fn get_memory_fraction(&self) -> f64 {
        self.memory_fraction.unwrap_or(1.0)
    }

    fn authenticate(&self, api_key: &str) -> Authentication<'_> {
        if api_key == "stalled" {
            return Box::pin(std::future::pending());
        }
        Box::pin(std::future::ready(api_key.starts_with("key").then_some(()).ok_or(Refusal::InvalidApiKey)))
    }

    fn find_account_id(&self, api_key: &str) -> Option<String> {
        Some(api_key.into())
    }

    fn get_account(&self, _: &str, _: ReadConsistency) -> AccountLookup<'_> {
        Box::pin(std::future::ready(Ok(AccountStatus::default())))
    }

    fn has_answer(&self, _: &[u8; 32], _: &[u8; 32]) -> bool {
        false
    }

    fn find_answered_model(&self, _: &[u8; 32]) -> Option<Arc<ServedModel>> {
        None
    }

    fn start_generations(&self, requests: Vec<GenerationRequest>, _: Arc<ServedModel>) -> Vec<TokenSource> {
        let start_generation = |request: GenerationRequest| {
            let ((sender, mut receiver), max_token_count) = (mpsc::unbounded_channel(), request.max_token_count);
            self.script.iter().take(max_token_count).for_each(|token| sender.send(token.clone()).unwrap());
            if let Some(channels) = &self.open_channels {
                channels.lock().unwrap().push(sender);
            }
            self.requests.lock().unwrap().push(request);
            let tokens = stream::poll_fn(move |context| receiver.poll_recv(context));
            let delays = stream::iter(self.progress_delays.clone()).then(tokio::time::sleep);
            let progress = delays.map(|()| Ok(GenerationEvent::Progress));
            let events = progress.chain(tokens.map_ok(|token| GenerationEvent::Token(token.into()))).boxed();
            TokenSource { max_token_count, events }
        };
        requests.into_iter().map(start_generation).collect()
    }

    fn stop_generation(&self, generation_id: u64) {
        self.stopped_generations.send_modify(|generation_ids| generation_ids.push(generation_id));
    }

    fn finish_generation(&self, _: u64, outcome: Outcome) {
        self.outcomes.send_modify(|outcomes| outcomes.push(outcome));
    }
}

fn create_overview() -> Overview {
    let member = MemberOverview {
        operator: None,
        is_open: false,
        is_quarantined: false,
        identity: "ab".into(),
        state: MemberState::Learner,
        is_coordinator: false,
        microbatch_count: 0,
    };
    let stages = vec![StageOverview {
        gradient_norm: Some(0.5),
        step_progress: Default::default(),
        is_guarded: true,
        quorum_size: 2,
        available_quorum_replica_count: 1,
        members: vec![member],
    }];
    Overview { is_initialized: true, saved_step: 7, training_loss: Some(1.5), stages, ..Default::default() }
}

/// A gateway on a loopback port.
pub struct Server {
    pub backend: Arc<ScriptedBackend>,
    #[allow(dead_code)]
    pub shutdown: Arc<Notify>,
    pub address: SocketAddr,
}

pub struct Response {
    pub status: u16,
    pub headers: String,
    pub body: String,
}

impl Server {
    pub async fn start_gateway(backend: ScriptedBackend, config: GatewayConfig) -> Self {
        Self::start_on_listener(TcpListener::bind("127.0.0.1:0").await.unwrap(), backend, config)
    }

    pub fn start_on_listener(listener: TcpListener, backend: ScriptedBackend, config: GatewayConfig) -> Self {
        let shutdown = Arc::new(Notify::new());
        let server =
            Self { backend: Arc::new(backend), shutdown: shutdown.clone(), address: listener.local_addr().unwrap() };
        let (backend, overview) = (server.backend.clone(), watch::channel(create_overview()).1);
        tokio::spawn(async move {
            let directory = tempfile::tempdir().unwrap();
            let curves_path = directory.path().join("curves.json");
            shapeshift_gateway::serve(listener, backend, overview, &curves_path, config, shutdown.notified()).await;
        });
        server
    }

    pub async fn send_raw(&self, text: &str) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        // The buffer would otherwise grow to megabytes, and hold a response that the client does not read.
        socket.set_recv_buffer_size(64 << 10).unwrap();
        let mut stream = socket.connect(self.address).await.unwrap();
        stream.write_all(text.as_bytes()).await.unwrap();
        stream
    }

    /// Uses HTTP/1.0, so that a response is not chunked and ends with its connection.
    pub async fn send_request(&self, method_and_path: &str, headers: &str, body: &str) -> TcpStream {
        self.send_raw(&format!("{method_and_path} HTTP/1.0\r\n{headers}Content-Length: {}\r\n\r\n{body}", body.len()))
            .await
    }

    pub async fn post_json(&self, path: &str, body: Value) -> Response {
        read_response(self.send_request(&format!("POST {path}"), AUTHORIZATION, &body.to_string()).await).await
    }

    /// Waits until a generation has finished, and returns every outcome.
    pub async fn wait_for_outcomes(&self) -> Vec<Outcome> {
        self.backend.outcomes.subscribe().wait_for(|outcomes| !outcomes.is_empty()).await.unwrap().clone()
    }
}

pub const AUTHORIZATION: &str = "Authorization: Bearer key\r\n";

pub async fn read_response(mut stream: TcpStream) -> Response {
    let mut text = String::new();
    stream.read_to_string(&mut text).await.unwrap();
    let (headers, body) = text.split_once("\r\n\r\n").unwrap();
    Response { status: headers[9..12].parse().unwrap(), headers: headers.into(), body: body.into() }
}

impl Response {
    pub fn parse_json(&self) -> Value {
        serde_json::from_str(&self.body).unwrap()
    }

    /// Returns the JSON events of a stream, and whether `[DONE]` ends it.
    pub fn parse_events(&self) -> (Vec<Value>, bool) {
        let payloads =
            self.body.lines().filter_map(|line| line.strip_prefix("data: ")).filter(|data| *data != "[DONE]");
        (payloads.map(|data| serde_json::from_str(data).unwrap()).collect(), self.body.ends_with("data: [DONE]\n\n"))
    }
}
