//! Divides one corpus into the training and the validation split.

use std::path::PathBuf;

use crate::encoder::Encoder;
use crate::error::DataError;
use crate::shard::ShardWriter;
use crate::source::Format;

const VALIDATION_BLOCK_TOKENS: usize = 4096;
/// The last of every so many blocks is held out.
const VALIDATION_BLOCK_PERIOD: usize = 64;
/// A corpus shorter than one period holds out its last tenth.
const SMALL_CORPUS_VALIDATION_DIVISOR: usize = 10;

/// Holds out blocks of tokens. Returns each file with its format.
pub(crate) fn encode_with_block_holdout(
    encoder: &Encoder,
    files: &[PathBuf],
    training: &mut ShardWriter,
    validation: &mut ShardWriter,
) -> Result<Vec<(PathBuf, Format)>, DataError> {
    let block_bytes = VALIDATION_BLOCK_TOKENS * encoder.token_width;
    let period_bytes = block_bytes * VALIDATION_BLOCK_PERIOD;
    let (mut pending, mut has_validation_block) = (Vec::new(), false);
    let formats = encoder.encode_files(files, &mut |packed| {
        pending.extend_from_slice(packed);
        for period in pending.chunks_exact(period_bytes) {
            training.append_tokens(&period[..period_bytes - block_bytes])?;
            validation.append_tokens(&period[period_bytes - block_bytes..])?;
            has_validation_block = true;
        }
        pending.drain(..pending.len() / period_bytes * period_bytes);
        Ok(())
    })?;
    let token_count = pending.len() / encoder.token_width;
    let held_out_count = if has_validation_block { 0 } else { token_count / SMALL_CORPUS_VALIDATION_DIVISOR };
    let (training_part, validation_part) = pending.split_at((token_count - held_out_count) * encoder.token_width);
    training.append_tokens(training_part)?;
    validation.append_tokens(validation_part)?;
    Ok(formats)
}

/// Returns, for the training and the validation split, the distance between the positions at which
/// [`encode_with_block_holdout`] has joined unrelated tokens. `None` means that it cannot have given these counts.
pub(crate) fn find_splice_periods(training_count: u64, validation_count: u64) -> Option<[u64; 2]> {
    let (block_length, total_count) = (VALIDATION_BLOCK_TOKENS as u64, training_count.checked_add(validation_count)?);
    let period_length = block_length * VALIDATION_BLOCK_PERIOD as u64;
    let (expected_count, periods) = match total_count / period_length {
        0 => (total_count / SMALL_CORPUS_VALIDATION_DIVISOR as u64, [training_count, validation_count]),
        block_count => (block_count * block_length, [period_length - block_length, block_length]),
    };
    (validation_count == expected_count).then_some(periods)
}

/// Holds out whole records at the rate of [`encode_with_block_holdout`], so that every reply follows its own prompt.
pub(crate) fn encode_with_record_holdout(
    encoder: &Encoder,
    files: &[PathBuf],
    training: &mut ShardWriter,
    validation: &mut ShardWriter,
) -> Result<Vec<(PathBuf, Format)>, DataError> {
    let block_bytes = VALIDATION_BLOCK_TOKENS * encoder.token_width;
    let training_period_bytes = block_bytes * (VALIDATION_BLOCK_PERIOD - 1);
    // The training records before the first held-out one, which a small corpus divides at its end.
    let mut pending: Vec<Vec<u8>> = Vec::new();
    let (mut training_bytes, mut validation_bytes) = (0, 0);
    let formats = encoder.encode_files(files, &mut |packed| {
        if packed.is_empty() {
            return Ok(());
        }
        if validation_bytes < training_bytes / training_period_bytes * block_bytes {
            pending.drain(..).try_for_each(|record| training.append_tokens(&record))?;
            validation_bytes += packed.len();
            return validation.append_tokens(packed);
        }
        training_bytes += packed.len();
        if validation_bytes > 0 {
            return training.append_tokens(packed);
        }
        pending.push(packed.to_vec());
        Ok(())
    })?;
    let (mut remaining_bytes, record_count) = (training_bytes, pending.len());
    for (index, record) in pending.iter().enumerate() {
        let is_in_last_part =
            remaining_bytes <= training_bytes / SMALL_CORPUS_VALIDATION_DIVISOR || index + 1 == record_count;
        if index > 0 && is_in_last_part {
            validation.append_tokens(record)?
        } else {
            training.append_tokens(record)?
        }
        remaining_bytes -= record.len();
    }
    Ok(formats)
}
