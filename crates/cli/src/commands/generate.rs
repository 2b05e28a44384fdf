//! `shapeshift generate`.

use std::io::Write;
use std::time::Instant;

use shapeshift_node::{Prompt, PromptRequest};
use shapeshift_protocol::inference::Sampling;

use crate::inference::{escape_control_characters, request_answer};
use crate::target::TargetOptions;

#[derive(clap::Args)]
pub struct Arguments {
    /// The text to continue.
    prompt: String,
    #[command(flatten)]
    target: TargetOptions,
    /// Send the prompt as a user's message in the model's chat template.
    #[arg(long)]
    chat: bool,
    /// The name of a published model [default: the version that follows training].
    #[arg(long, value_name = "NAME")]
    model: Option<String>,
    /// The most tokens to generate. The answer also ends when the context is full.
    #[arg(long, value_name = "N", default_value_t = 100)]
    max_tokens: usize,
    /// The softmax temperature. 0 always takes the most likely token.
    #[arg(long, default_value_t = 0.7)]
    temperature: f32,
    /// Sample only from the most likely tokens that together have this probability.
    #[arg(long, default_value_t = 1.0)]
    top_p: f32,
    /// The sampling seed [default: random].
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// The most draft tokens to verify in one traversal. 0 is plain decoding. The answer does not depend on it.
    #[arg(long, value_name = "N")]
    draft_tokens: Option<u8>,
    /// Print one JSON object per traversal: step, epoch, text, tokens and is_final.
    #[arg(long)]
    json: bool,
}

pub async fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { prompt, temperature, top_p, .. } = arguments;
    let sampling = Sampling { temperature, top_p, seed: arguments.seed.unwrap_or_else(rand::random) };
    anyhow::ensure!(
        sampling.is_valid(),
        "--temperature {temperature} must be at least 0, and --top-p {top_p} from 0 to 1"
    );
    anyhow::ensure!(arguments.chat || !prompt.is_empty(), "PROMPT is empty, but must have at least one token");
    let prompt = if arguments.chat { Prompt::Chat(prompt) } else { Prompt::Text(prompt) };
    let request = PromptRequest {
        model: arguments.model,
        prompt,
        max_token_count: arguments.max_tokens,
        sampling,
        max_draft_tokens: arguments.draft_tokens,
    };
    let (start_time, mut token_count, mut traversal_count) = (Instant::now(), 0, 0);
    let mut output = std::io::stdout();
    request_answer(&arguments.target.data_dir, request, |part| {
        (token_count, traversal_count) = (token_count + part.tokens.len(), traversal_count + 1);
        if arguments.json {
            return Ok(writeln!(output, "{}", serde_json::to_string(&part)?)?);
        }
        write!(output, "{}{}", escape_control_characters(&part.text), if part.is_final { "\n" } else { "" })?;
        output.flush()?;
        if part.is_final {
            let (step, epoch, elapsed) = (part.step, part.epoch, start_time.elapsed());
            eprintln!(
                "step {step}, epoch {epoch}: {token_count} tokens in {traversal_count} traversals, {elapsed:.1?}"
            );
        }
        Ok(())
    })
    .await
}
