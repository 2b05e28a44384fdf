//! Prometheus metrics: the gateway's own counters, and the run's overview at the time of the scrape.

use prometheus::core::Collector;
use prometheus::{
    Counter, Gauge, GaugeVec, Histogram, IntCounter, IntCounterVec, Registry, TextEncoder, histogram_opts, opts,
};

use crate::history::History;
use crate::overview::{Bottleneck, MemberState, Overview};

/// Counters that requests update.
pub(crate) struct Metrics {
    pub(crate) responses: IntCounterVec,
    pub(crate) interrupted_answers: IntCounter,
    pub(crate) first_token_seconds: Histogram,
    pub(crate) next_token_seconds: Histogram,
}

impl Metrics {
    pub(crate) fn new() -> Self {
        let create_histogram = |name: &str, help: &str| {
            Histogram::with_opts(histogram_opts!(name, help, prometheus::exponential_buckets(1.0 / 256.0, 2.0, 16)?))
        };
        let create_metrics = || {
            Ok::<_, prometheus::Error>(Self {
                responses: IntCounterVec::new(
                    opts!("api_responses_total", "API responses by HTTP status."),
                    &["status"],
                )?,
                interrupted_answers: IntCounter::new(
                    "interrupted_answers_total",
                    "Answers that failed after their first token.",
                )?,
                first_token_seconds: create_histogram("first_token_seconds", "Time to an answer's first token.")?,
                next_token_seconds: create_histogram("next_token_seconds", "Time between an answer's tokens.")?,
            })
        };
        create_metrics().expect("the metric names are valid")
    }

    /// Renders every metric in the text exposition format.
    pub(crate) fn render_text(&self, overview: &Overview, history: &History) -> prometheus::Result<String> {
        let mut collectors: Vec<Box<dyn Collector>> = vec![
            Box::new(self.responses.clone()),
            Box::new(self.interrupted_answers.clone()),
            Box::new(self.first_token_seconds.clone()),
            Box::new(self.next_token_seconds.clone()),
        ];
        for (name, help, value) in list_values(overview, history) {
            if name.ends_with("_total") {
                let counter = Counter::new(name, help)?;
                counter.inc_by(value);
                collectors.push(Box::new(counter));
            } else {
                let gauge = Gauge::new(name, help)?;
                gauge.set(value);
                collectors.push(Box::new(gauge));
            }
        }
        collectors.extend(create_labeled_gauges(overview)?.map(|gauge| Box::new(gauge) as Box<dyn Collector>));
        let registry = Registry::new_custom(Some("shapeshift".to_owned()), None)?;
        collectors.into_iter().try_for_each(|collector| registry.register(collector))?;
        TextEncoder::new().encode_to_string(&registry.gather())
    }
}

fn create_labeled_gauges(overview: &Overview) -> prometheus::Result<[GaugeVec; 8]> {
    let create_gauge = |name: &str, help: &str, labels: &[&str]| GaugeVec::new(opts!(name, help), labels);
    let members = create_gauge("stage_members", "Members of each stage by state.", &["stage", "state"])?;
    let quorum_sizes = create_gauge("stage_quorum_size", "Available vetted replicas that a save needs.", &["stage"])?;
    let vetted_counts = create_gauge("stage_available_quorum_replicas", "Available vetted replicas.", &["stage"])?;
    let gradient_norms = create_gauge("stage_gradient_norm", "L2 norm of the gradient before clipping.", &["stage"])?;
    let progress =
        create_gauge("stage_step_progress", "Finished fraction of the next step's passes.", &["stage", "pass"])?;
    for (stage_index, stage) in overview.stages.iter().enumerate() {
        let stage_label = &*stage_index.to_string();
        quorum_sizes.with_label_values(&[stage_label]).set(stage.quorum_size as f64);
        vetted_counts.with_label_values(&[stage_label]).set(stage.available_quorum_replica_count as f64);
        progress.with_label_values(&[stage_label, "forward"]).set(stage.step_progress.forward);
        progress.with_label_values(&[stage_label, "backward"]).set(stage.step_progress.backward);
        if let Some(norm) = stage.gradient_norm {
            gradient_norms.with_label_values(&[stage_label]).set(norm.into());
        }
        for (state, state_label) in [
            (MemberState::Available, "available"),
            (MemberState::Unavailable, "unavailable"),
            (MemberState::Learner, "learner"),
        ] {
            let member_count = stage.members.iter().filter(|member| member.state == state).count();
            members.with_label_values(&[stage_label, state_label]).set(member_count as f64);
        }
    }
    let learning_rates = create_gauge("learning_rate", "The next step's rate by group of parameters.", &["group"])?;
    for (group, rate) in &overview.learning_rates {
        learning_rates.with_label_values(&[group]).set((*rate).into());
    }
    let validation_loss = create_gauge("validation_loss", "Nats per validation token.", &["tokens"])?;
    if let Some(validation) = overview.validation {
        validation_loss.with_label_values(&[validation.token_count.to_string()]).set(validation.loss);
    }
    let bottleneck = create_gauge("bottleneck", "1 for what limits the rate of steps.", &["stage", "resource"])?;
    if let Some(Bottleneck { stage_index, resource: Some(resource), .. }) = overview.bottleneck {
        bottleneck.with_label_values(&[&*stage_index.to_string(), resource]).set(1.0);
    }
    Ok([bottleneck, members, quorum_sizes, vetted_counts, gradient_norms, progress, learning_rates, validation_loss])
}

/// Lists the name, help text and value of each unlabeled metric that has a value.
fn list_values(overview: &Overview, history: &History) -> Vec<(&'static str, &'static str, f64)> {
    let node = overview.node;
    let mut values = vec![
        ("total_steps", "The step at which training ends.", overview.total_steps as f64),
        ("saved_tokens_per_second", "Recent training throughput.", history.tokens_per_second),
        ("paused", "1 if training is paused.", overview.is_paused.into()),
        ("wait_reasons", "Reasons for which the run is not making progress.", overview.wait_reasons.len() as f64),
        ("epoch", "The epoch of the last saved version.", overview.epoch as f64),
        ("epoch_age_seconds", "Time since the epoch began.", history.epoch_age_seconds),
        ("rotations_total", "Committed rotations.", overview.rotation_count as f64),
        ("rotation_in_progress", "1 during a rotation.", overview.pending_epoch.is_some().into()),
        ("join_queue_length", "Identities that wait for their stage.", overview.join_queue.len() as f64),
        ("requests_in_progress", "Inference requests at this node.", node.request_count as f64),
        ("uplink_bytes_total", "Bytes that this node sent to peers.", node.uplink_bytes as f64),
        ("downlink_bytes_total", "Bytes that this node received from peers.", node.downlink_bytes as f64),
        ("peer_connections", "This node's open peer connections.", node.connection_count as f64),
        ("rejected_messages_total", "Messages that this node rejected.", node.rejected_message_count as f64),
        ("peak_memory_bytes", "This node's largest resident set size.", node.peak_memory_bytes as f64),
    ];
    if !overview.is_saved_step_unconfirmed {
        values.push(("saved_step", "The last saved step that is confirmed.", overview.saved_step as f64));
        values.push(("saved_tokens_total", "Tokens of saved steps.", overview.saved_tokens as f64));
    }
    values.extend(
        overview.training_loss.map(|loss| ("training_loss", "Nats per token in the last saved step.", loss.into())),
    );
    values
}
