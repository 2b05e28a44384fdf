//! Gives a Unigram model the scores that it has in `transformers`, whose last bits decide between equally probable
//! divisions. JSON parsers in Rust may change the last bit of a float each time they read it.

use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Error, Value};

/// An unknown character scores this much below the lowest piece.
const UNKNOWN_PENALTY: f64 = 10.0;
/// [`scale_scores`] gives the lowest score at least this magnitude, and less than twice as much.
const SCALED_MAGNITUDE: f64 = (1u64 << 62) as f64;

#[derive(Deserialize)]
struct Definition<Vocabulary> {
    model: Model<Vocabulary>,
}

#[derive(Deserialize)]
struct Model<Vocabulary> {
    vocab: Vocabulary,
}

/// Serializes `definition`, which was parsed from `source`, with the score literals of `source`.
pub(crate) fn serialize_with_source_scores(mut definition: Value, source: &[u8]) -> Result<String, Error> {
    definition.sort_all_objects();
    if !definition["model"]["vocab"].is_array() {
        return Ok(definition.to_string());
    }
    let placeholder = Value::from(blake3::hash(source).to_string());
    definition["model"]["vocab"] = placeholder.clone();
    let source: Definition<&RawValue> = serde_json::from_slice(source)?;
    Ok(definition.to_string().replace(&placeholder.to_string(), source.model.vocab.get()))
}

/// Sets the scores of `definition` to the correctly rounded ones of `source`, which Python passes to a tokenizer class.
///
/// Some floats have no literal that the tokenizer library reads exactly. Scaling by a power of two makes them integers,
/// and changes no rounding. The library's own penalty then vanishes, so the unknown piece gets the penalized score.
pub(crate) fn scale_scores(definition: &mut Value, source: &str) -> Result<(), Error> {
    let source: Definition<Vec<(&RawValue, &RawValue)>> = serde_json::from_str(source)?;
    let scores = source.model.vocab.iter().map(|(_, score)| score.get().parse().map_err(serde::de::Error::custom));
    let mut scores = scores.collect::<Result<Vec<f64>, Error>>()?;
    let unknown_score = scores.iter().copied().fold(f64::INFINITY, f64::min) - UNKNOWN_PENALTY;
    if let Some(score) = get_unknown_index(definition).and_then(|index| scores.get_mut(index)) {
        *score = unknown_score;
    }
    let magnitude = scores.iter().fold(1.0, |magnitude, score| score.abs().max(magnitude));
    let mut factor = 1.0;
    while magnitude * factor < SCALED_MAGNITUDE {
        factor *= 2.0;
    }
    for (piece, score) in definition["model"]["vocab"].as_array_mut().into_iter().flatten().zip(scores) {
        let score = score * factor;
        piece[1] = if score as i64 as f64 == score { (score as i64).into() } else { score.into() };
    }
    Ok(())
}

/// Returns the text of the unknown piece if [`scale_scores`] has replaced its score.
pub(crate) fn find_rescored_piece(definition: &Value) -> Option<&str> {
    let piece = &definition["model"]["vocab"][get_unknown_index(definition)?];
    piece[0].as_str().filter(|_| piece[1].as_i64().is_some_and(|score| score as f64 <= -SCALED_MAGNITUDE))
}

fn get_unknown_index(definition: &Value) -> Option<usize> {
    definition["model"]["unk_id"].as_u64()?.try_into().ok()
}
