//! The routes that need no API key: the dashboard, its data and `/metrics`.

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use serde::Serialize;
use tokio::sync::watch;

use crate::backend::Backend;
use crate::curves::Curves;
use crate::error::ApiError;
use crate::history::History;
use crate::metrics::Metrics;
use crate::overview::Overview;
use crate::pseudonyms::Pseudonyms;
use crate::routes::get_bearer_token;

const CURVES_WRITE_INTERVAL: Duration = Duration::from_secs(2);
/// A request with an API key can name a pseudonym in this header, and gets its identity as `selected_identity`.
const PSEUDONYM_HEADER: &str = "x-selected-pseudonym";
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";
/// The path, content type and contents of each file of the dashboard.
const ASSETS: [(&str, &str, &str); 10] = [
    ("/", "text/html; charset=utf-8", include_str!("../assets/index.html")),
    ("/dashboard.css", "text/css; charset=utf-8", include_str!("../assets/dashboard.css")),
    ("/dashboard.js", JAVASCRIPT, include_str!("../assets/dashboard.js")),
    ("/chart.js", JAVASCRIPT, include_str!("../assets/chart.js")),
    ("/dom.js", JAVASCRIPT, include_str!("../assets/dom.js")),
    ("/focus.js", JAVASCRIPT, include_str!("../assets/focus.js")),
    ("/format.js", JAVASCRIPT, include_str!("../assets/format.js")),
    ("/identity.js", JAVASCRIPT, include_str!("../assets/identity.js")),
    ("/stages.js", JAVASCRIPT, include_str!("../assets/stages.js")),
    ("/prompt.js", JAVASCRIPT, include_str!("../assets/prompt.js")),
];
/// The page handles an API key, so it may load and contact only this server.
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'";

pub(crate) struct Dashboard {
    overview: watch::Receiver<Overview>,
    history: Mutex<History>,
    metrics: Arc<Metrics>,
    backend: Arc<dyn Backend>,
    pseudonym_secret: [u8; 32],
}

#[derive(Serialize)]
struct DashboardData<'a> {
    #[serde(flatten)]
    overview: &'a Overview,
    history: &'a History,
    #[serde(skip_serializing_if = "Option::is_none")]
    selected_identity: Option<&'a str>,
}

impl Dashboard {
    pub(crate) fn new(
        overview: watch::Receiver<Overview>,
        metrics: Arc<Metrics>,
        backend: Arc<dyn Backend>,
    ) -> Arc<Self> {
        Arc::new(Self { overview, history: Mutex::default(), metrics, backend, pseudonym_secret: rand::random() })
    }

    /// Adds each overview to the history, until the sender is dropped.
    pub(crate) async fn record_history(&self) {
        let (mut overview, start_time) = (self.overview.clone(), Instant::now());
        overview.mark_changed();
        while overview.changed().await.is_ok() {
            self.lock_history().record_overview(start_time.elapsed().as_secs_f64(), &overview.borrow());
        }
    }

    /// Restores the curves from `path`, and writes new points periodically and when `shutdown` closes.
    pub(crate) async fn persist_curves(&self, path: &Path, mut shutdown: watch::Receiver<()>) {
        let mut stored_curves = Curves::read_file(path);
        self.lock_history().curves = stored_curves.clone();
        let mut is_shutting_down = false;
        while !is_shutting_down {
            is_shutting_down = tokio::time::timeout(CURVES_WRITE_INTERVAL, shutdown.changed()).await.is_ok();
            let (curves, output_path) = (self.lock_history().curves.clone(), path.to_owned());
            // In a long run, most steps only replace the last point, which the ledger also holds.
            if curves.count_points() != stored_curves.count_points() || (is_shutting_down && curves.count_points() > 0)
            {
                let task = tokio::task::spawn_blocking(move || curves.write_file(&output_path).map(|()| curves));
                match task.await.unwrap_or_else(|error| Err(error.into())) {
                    Ok(curves) => stored_curves = curves,
                    Err(error) => {
                        tracing::warn!(%error, path = %path.display(), "failed to write the dashboard's curves");
                    }
                }
            }
        }
    }

    pub(crate) fn create_router(self: &Arc<Self>) -> Router {
        let mut router = Router::new()
            .route("/overview.json", get(get_overview))
            .route("/metrics", get(get_metrics))
            .route("/health", get(get_health));
        for (path, content_type, contents) in ASSETS {
            let headers = [
                (header::CONTENT_TYPE, content_type),
                (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
                (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            ];
            router = router.route(path, get((headers, contents)));
        }
        router.with_state(Arc::clone(self))
    }

    fn lock_history(&self) -> MutexGuard<'_, History> {
        self.history.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

async fn get_overview(State(dashboard): State<Arc<Dashboard>>, headers: HeaderMap) -> Result<Response, ApiError> {
    let api_key = get_bearer_token(&headers);
    if let Some(api_key) = api_key {
        dashboard.backend.authenticate(api_key).await?;
    }
    let overview = dashboard.overview.borrow().clone();
    let create_pseudonyms = || Pseudonyms::new(&overview, &dashboard.pseudonym_secret);
    let pseudonym = api_key.and(headers.get(PSEUDONYM_HEADER)).and_then(|value| value.to_str().ok());
    let selected_identity = pseudonym.and_then(|pseudonym| create_pseudonyms().find_identity(pseudonym));
    // Unlike `to_value`, text keeps the shortest decimal form of an f32.
    let text = serde_json::to_string(&DashboardData {
        overview: &overview,
        history: &dashboard.lock_history(),
        selected_identity,
    });
    let mut data = text.and_then(|text| serde_json::from_str(&text)).map_err(ApiError::from_internal)?;
    if api_key.is_none() {
        create_pseudonyms().replace_identities(&mut data);
    }
    Ok(([(header::CACHE_CONTROL, "no-store")], Json(data)).into_response())
}

/// Tells a load balancer, which has no API key, whether this gateway can answer.
async fn get_health(State(dashboard): State<Arc<Dashboard>>) -> Result<Response, ApiError> {
    let overview = dashboard.overview.borrow();
    match (overview.context_length, &overview.serving_error) {
        (None, _) => Err(ApiError::from_unavailable("this node is no gateway, or has yet to open its dataset")),
        (_, Some(error)) => Err(ApiError::from_unavailable(error)),
        _ => Ok(([(header::CACHE_CONTROL, "no-store")], Json(serde_json::json!({"status": "ok"}))).into_response()),
    }
}

async fn get_metrics(State(dashboard): State<Arc<Dashboard>>) -> Result<Response, ApiError> {
    let history = dashboard.lock_history();
    let text =
        dashboard.metrics.render_text(&dashboard.overview.borrow(), &history).map_err(ApiError::from_internal)?;
    Ok(([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text).into_response())
}
