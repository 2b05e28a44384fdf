//! `shapeshift prepare`: turns a corpus into hashed token shards.

use std::path::PathBuf;

use crate::corpus::CorpusOptions;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    corpus: CorpusOptions,
    /// The directory for the shards and the manifest.
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Print the summary as JSON.
    #[arg(long)]
    json: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { corpus, output, json } = arguments;
    let manifest = corpus.prepare_dataset(&output)?;
    let (training_tokens, validation_tokens) =
        (manifest.get_training_token_count(), manifest.get_validation_token_count());
    let (vocabulary_size, digest) = (manifest.vocabulary_size, hex::encode(manifest.get_digest()));
    if json {
        let summary = serde_json::json!({
            "training_tokens": training_tokens,
            "validation_tokens": validation_tokens,
            "vocabulary_size": vocabulary_size,
            "digest": digest,
        });
        println!("{summary}");
    } else {
        println!("Wrote {training_tokens} training and {validation_tokens} validation tokens to {}", output.display());
        println!("Vocabulary size: {vocabulary_size}\nDigest: {digest}");
    }
    Ok(())
}
