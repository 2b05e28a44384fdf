//! Parses the JSON whose numbers must survive a round trip.
//!
//! serde_json can miss the nearest f64 of 17 digits. Its feature `float_roundtrip` would also change stored digests and
//! the scores of tokenizers.

use std::collections::BTreeMap;

use serde_json::Value;
use serde_json::value::RawValue;

/// Unlike `serde_json::from_str`, rounds each number to the nearest finite f64, and recurses to any depth.
pub fn parse_exact_json(text: &str) -> serde_json::Result<Value> {
    parse_value(serde_json::from_str(text)?)
}

fn parse_value(json: &RawValue) -> serde_json::Result<Value> {
    let text = json.get();
    if text.starts_with('[') {
        serde_json::from_str::<Vec<&RawValue>>(text)?.into_iter().map(parse_value).collect()
    } else if text.starts_with('{') {
        let mut fields = Vec::from_iter(serde_json::from_str::<BTreeMap<String, &RawValue>>(text)?);
        // The values are slices of `text`, so this restores their order.
        fields.sort_by_key(|(_, value)| value.get().as_ptr());
        fields.into_iter().map(|(key, value)| Ok((key, parse_value(value)?))).collect()
    } else {
        match (serde_json::from_str::<Value>(text), text.parse::<f64>()) {
            (Ok(value), _) if !value.is_f64() => Ok(value),
            (_, Ok(number)) => Ok(number.clamp(f64::MIN, f64::MAX).into()),
            (result, Err(_)) => result,
        }
    }
}
