//! `shapeshift prepare`: turns a corpus into hashed token shards.

use std::path::PathBuf;

use indicatif::{ProgressBar, ProgressStyle};
use shapeshift_data::{Format, PrepareOptions, prepare_dataset_with_progress};

#[derive(clap::Args)]
pub struct Arguments {
    /// Training file or directory: text, JSON Lines or Parquet; plain, gzip or zstd. Repeatable.
    /// [default: a built-in sample]
    #[arg(long, value_name = "PATH", num_args = 1..)]
    corpus: Vec<PathBuf>,
    /// Validation file or directory. Repeatable. [default: blocks held out from the corpus]
    #[arg(long, value_name = "PATH", num_args = 1..)]
    validation_corpus: Vec<PathBuf>,
    /// A Hugging Face tokenizer.json, or its directory. [default: byte tokens]
    #[arg(long, value_name = "PATH")]
    tokenizer: Option<PathBuf>,
    /// The JSON field or Parquet column that holds each document.
    #[arg(long, value_name = "NAME", default_value = "text")]
    text_field: String,
    /// The format of every file: text, jsonl or parquet. [default: from each file's extension]
    #[arg(long)]
    format: Option<Format>,
    /// Keep the blank lines of text files, such as paragraph breaks.
    #[arg(long)]
    keep_blank_lines: bool,
    /// The directory for the shards and the manifest.
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Print the summary as JSON.
    #[arg(long)]
    json: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { corpus, validation_corpus, tokenizer, text_field, format, keep_blank_lines, output, json } =
        arguments;
    let options = PrepareOptions { corpus, validation_corpus, tokenizer, text_field, format, keep_blank_lines };
    let style = ProgressStyle::with_template("Preparing {wide_bar} {bytes}/{total_bytes}, {eta} left")?;
    let progress_bar = ProgressBar::no_length().with_style(style);
    let result = prepare_dataset_with_progress(&options, &output, &|read_byte_count, total_byte_count| {
        progress_bar.set_length(total_byte_count);
        progress_bar.set_position(read_byte_count);
    });
    progress_bar.finish_and_clear();
    let manifest = result?;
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
