//! Structure-aware mutation of any serializable value: the result still decodes, but its fields are arbitrary.

use ciborium::Value;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde::Serialize;
use serde::de::DeserializeOwned;

const MAX_TRY_COUNT: usize = 20;
const EDGE_INTEGERS: [u64; 9] = [0, 1, 255, 65_535, 1 << 20, u32::MAX as u64, 1 << 40, u64::MAX - 1, u64::MAX];
const EDGE_FLOATS: [f64; 7] = [0.0, -1.0, 1e-38, 3e38, f64::INFINITY, f64::NEG_INFINITY, f64::NAN];

/// Returns `value` with one field changed, or `None` if no change was found that its type accepts.
pub(crate) fn mutate_value<T: Serialize + DeserializeOwned>(rng: &mut impl Rng, value: &T) -> Option<T> {
    let tree = Value::serialized(value).ok()?;
    (0..MAX_TRY_COUNT).find_map(|_| {
        let mut tree = tree.clone();
        mutate_tree(rng, &mut tree);
        tree.deserialized().ok()
    })
}

fn mutate_tree(rng: &mut impl Rng, tree: &mut Value) {
    match tree {
        // An absent option, if the type has one here.
        _ if rng.random_bool(0.02) => *tree = Value::Null,
        Value::Map(entries) if !entries.is_empty() && rng.random_bool(0.9) => {
            let index = rng.random_range(0..entries.len());
            let (key, value) = &mut entries[index];
            let is_key_chosen = !key.is_text() && rng.random_bool(0.2);
            mutate_tree(rng, if is_key_chosen { key } else { value });
        }
        Value::Array(items) if !items.is_empty() && rng.random_bool(0.7) => {
            let index = rng.random_range(0..items.len());
            mutate_tree(rng, &mut items[index]);
        }
        Value::Map(entries) => change_length(rng, entries),
        Value::Array(items) if items.is_empty() => items.push(draw_integer(rng, 0).into()),
        Value::Array(items) => change_length(rng, items),
        Value::Bytes(bytes) => mutate_bytes(rng, bytes),
        Value::Integer(integer) => *tree = draw_integer(rng, u64::try_from(*integer).unwrap_or(0)).into(),
        Value::Bool(flag) => *flag = !*flag,
        Value::Text(text) => *text = text.repeat(rng.random_range(0..40)),
        Value::Float(_) => *tree = draw_float(rng).into(),
        _ if rng.random() => *tree = draw_float(rng).into(),
        _ => *tree = draw_integer(rng, 0).into(),
    }
}

fn draw_integer(rng: &mut impl Rng, original: u64) -> u64 {
    let nearby = original.wrapping_add_signed(rng.random_range(-2..=3));
    let (small, edge) = (rng.random_range(0..24), *EDGE_INTEGERS.choose(rng).expect("not empty"));
    *[nearby, small, edge].choose(rng).expect("not empty")
}

fn draw_float(rng: &mut impl Rng) -> f64 {
    f64::from(*EDGE_FLOATS.choose(rng).expect("not empty") as f32)
}

fn change_length<T: Clone>(rng: &mut impl Rng, items: &mut Vec<T>) {
    let (start, end) = (rng.random_range(0..=items.len()), items.len());
    match rng.random_range(0..4) {
        0 => items.clear(),
        1 => items.truncate(start),
        2 => drop(items.drain(start..end.min(start + 1))),
        _ => items.extend_from_within(start..),
    }
}

/// Changes the length or some bytes. A run of 0xff is a NaN or a huge variable-length integer.
pub(crate) fn mutate_bytes(rng: &mut impl Rng, bytes: &mut Vec<u8>) {
    let start = rng.random_range(0..=bytes.len());
    let end = bytes.len().min(start + rng.random_range(1..10));
    match rng.random_range(0..4) {
        0 => change_length(rng, bytes),
        1 => bytes[start..end].fill(0xff),
        2 => drop(bytes.splice(start..start, vec![0xff; end - start])),
        _ => bytes[start..end.min(start + 1)].fill(rng.random()),
    }
}

/// Draws any value of one enum variant. Small bytes are valid tags, lengths and flags, so they often decode.
pub(crate) fn draw_value<T: DeserializeOwned>(rng: &mut impl Rng, variant_index: u8) -> Option<T> {
    (0..MAX_TRY_COUNT).find_map(|_| {
        let draw_byte = |index| {
            let limit = if index < 2 || rng.random_bool(0.03) { 20 } else { 2 };
            rng.random_range(0..limit)
        };
        postcard::from_bytes(&[variant_index].into_iter().chain((0..512).map(draw_byte)).collect::<Vec<_>>()).ok()
    })
}
