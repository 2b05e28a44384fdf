//! `shapeshift probe`.

use shapeshift_node::control::ControlRequest;

use crate::inference::request_scores;
use crate::target::TargetOptions;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: TargetOptions,
    /// Score at most N validation sequences instead of the fixed inputs, and record the loss in the ledger.
    #[arg(long, value_name = "N")]
    validation_sequences: Option<usize>,
    /// Print step, epoch and log_probabilities as JSON.
    #[arg(long)]
    json: bool,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let create_validation = |max_sequence_count| ControlRequest::Validate { max_sequence_count };
    let request = arguments.validation_sequences.map_or(ControlRequest::Probe, create_validation);
    let scores = request_scores(&arguments.target.data_dir, &request).await?;
    if arguments.json {
        println!("{}", serde_json::to_string(&scores)?);
    } else {
        let (loss, token_count) = (scores.compute_loss(), scores.log_probabilities.len());
        println!("step {}, epoch {}: {loss:.6} nats per token over {token_count} tokens", scores.step, scores.epoch);
    }
    Ok(())
}
