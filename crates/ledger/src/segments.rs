//! Encodes and hashes a ledger in a time that depends on its changes, not on the length of the run's history.
//!
//! A large [`Segmented`] collection caches the encoding of each range of its elements. The segments of a ledger
//! concatenate to its ordinary encoding.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::io;
use std::ops::{Deref, DerefMut};
use std::sync::OnceLock;

use bytes::Bytes;
use serde::ser::{SerializeMap, SerializeSeq};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_bytes::ByteArray;

use crate::encoding::{TAGGED_FORMAT, append_tagged};
use crate::identity::{PublicKey, compute_digest};
use crate::version::Digest;
use crate::{Ledger, MemberId};

// These three determine the state digest, so only a new protocol version may change them.
const MIN_SEGMENTED_LENGTH: usize = 1024;
const INDICES_PER_SEGMENT: usize = 256;
const KEY_PREFIX_BIT_COUNT: u32 = 10;

#[derive(Clone, Debug)]
struct Segment {
    bytes: Bytes,
    digest: Digest,
}

impl Segment {
    fn new(bytes: Vec<u8>) -> Self {
        Self { digest: Digest::from_content(&bytes), bytes: bytes.into_boxed_slice().into() }
    }
}

/// The output of [`Ledger::encode_segments`] so far.
struct Encoding {
    segments: Vec<Segment>,
    /// The bytes after the last of `segments`.
    pending_bytes: Vec<u8>,
}

impl Encoding {
    fn append_segments(&mut self, segments: impl IntoIterator<Item = Segment>) {
        self.segments.push(Segment::new(std::mem::take(&mut self.pending_bytes)));
        self.segments.extend(segments);
    }
}

thread_local! {
    /// Present during [`Ledger::encode_segments`]. Serde has no way to pass encoded bytes through a serializer.
    static ENCODING: RefCell<Option<Encoding>> = const { RefCell::new(None) };
}

struct EncodingWriter;

impl io::Write for EncodingWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        ENCODING
            .with_borrow_mut(|encoding| encoding.as_mut().expect("an encoding is active").pending_bytes.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Ledger {
    fn encode_segments(&self) -> Vec<Segment> {
        ENCODING.set(Some(Encoding { segments: Vec::new(), pending_bytes: vec![TAGGED_FORMAT] }));
        append_tagged(EncodingWriter, self);
        let mut encoding = ENCODING.take().expect("an encoding is active");
        encoding.append_segments([]);
        encoding.segments
    }

    /// Returns the parts of [`Self::to_bytes`], which share their memory with the ledger.
    pub fn to_segments(&self) -> Vec<Bytes> {
        self.encode_segments().into_iter().map(|segment| segment.bytes).collect()
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        self.to_segments().concat()
    }

    /// Returns the length of [`Self::to_bytes`].
    pub fn count_bytes(&self) -> usize {
        self.to_segments().iter().map(Bytes::len).sum()
    }

    /// Returns the digest that an endorsement covers: that of [`Self::to_bytes`], or of its segments' digests.
    pub fn compute_state_digest(&self) -> Digest {
        match Vec::from_iter(self.encode_segments().iter().map(|segment| segment.digest))[..] {
            [digest] => digest,
            ref digests => Digest(compute_digest("shapeshift ledger segments v1", digests)),
        }
    }
}

/// A key whose segment index rises with its order.
pub trait SegmentKey: Ord + Serialize {
    fn get_segment_index(&self) -> usize;
    fn get_first_key(segment_index: usize) -> Self;
}

impl SegmentKey for MemberId {
    fn get_segment_index(&self) -> usize {
        // The limit bounds the cache of a forged ledger.
        (self.0 as usize / INDICES_PER_SEGMENT).min(u16::MAX.into())
    }

    fn get_first_key(segment_index: usize) -> Self {
        Self((segment_index * INDICES_PER_SEGMENT) as u32)
    }
}

impl<const LENGTH: usize> SegmentKey for ByteArray<LENGTH> {
    fn get_segment_index(&self) -> usize {
        (u16::from_be_bytes([self[0], self[1]]) >> (u16::BITS - KEY_PREFIX_BIT_COUNT)).into()
    }

    fn get_first_key(segment_index: usize) -> Self {
        let prefix = ((segment_index as u16) << (u16::BITS - KEY_PREFIX_BIT_COUNT)).to_be_bytes();
        Self::new(std::array::from_fn(|index| prefix.get(index).copied().unwrap_or(0)))
    }
}

impl SegmentKey for [u8; 16] {
    fn get_segment_index(&self) -> usize {
        ByteArray::new(*self).get_segment_index()
    }

    fn get_first_key(segment_index: usize) -> Self {
        ByteArray::get_first_key(segment_index).into_array()
    }
}

impl SegmentKey for PublicKey {
    fn get_segment_index(&self) -> usize {
        ByteArray::new(self.0).get_segment_index()
    }

    fn get_first_key(segment_index: usize) -> Self {
        Self(ByteArray::get_first_key(segment_index).into_array())
    }
}

/// A collection whose encoding is a header, followed by its elements in order.
pub trait Collection: Serialize {
    const IS_MAP: bool = false;
    fn count_elements(&self) -> usize;
    /// Decides whether the encoding is cached. It exceeds `count_elements` if an element is a table.
    fn count_rows(&self) -> usize {
        self.count_elements()
    }
    fn count_segments(&self) -> usize;
    fn encode_segment(&self, index: usize) -> Vec<u8>;
}

impl<K: SegmentKey, V: Serialize> Collection for BTreeMap<K, V> {
    const IS_MAP: bool = true;

    fn count_elements(&self) -> usize {
        self.len()
    }

    fn count_segments(&self) -> usize {
        self.last_key_value().map_or(0, |(key, _)| key.get_segment_index() + 1)
    }

    fn encode_segment(&self, index: usize) -> Vec<u8> {
        let entries = self.range(K::get_first_key(index)..).take_while(|(key, _)| key.get_segment_index() == index);
        entries.fold(Vec::new(), |bytes, (key, value)| append_tagged(append_tagged(bytes, key), value))
    }
}

impl<K: SegmentKey> Collection for BTreeSet<K> {
    fn count_elements(&self) -> usize {
        self.len()
    }

    fn count_segments(&self) -> usize {
        self.last().map_or(0, |key| key.get_segment_index() + 1)
    }

    fn encode_segment(&self, index: usize) -> Vec<u8> {
        let keys = self.range(K::get_first_key(index)..).take_while(|key| key.get_segment_index() == index);
        keys.fold(Vec::new(), append_tagged)
    }
}

impl<V: Serialize> Collection for Vec<V> {
    fn count_elements(&self) -> usize {
        self.len()
    }

    fn count_segments(&self) -> usize {
        self.len().div_ceil(INDICES_PER_SEGMENT)
    }

    fn encode_segment(&self, index: usize) -> Vec<u8> {
        self[index * INDICES_PER_SEGMENT..].iter().take(INDICES_PER_SEGMENT).fold(Vec::new(), append_tagged)
    }
}

/// A collection that grows with the run's history. Its own methods invalidate one cached segment, and any other mutable
/// access invalidates all. Its elements must not contain another one.
#[derive(Clone, Debug, Default)]
pub struct Segmented<C> {
    collection: C,
    segments: OnceLock<Vec<OnceLock<Segment>>>,
}

impl<C> Segmented<C> {
    fn invalidate_segment(&mut self, index: usize) -> &mut C {
        if let Some(segments) = self.segments.get_mut() {
            segments.resize_with(segments.len().max(index + 1), OnceLock::new);
            segments[index].take();
        }
        &mut self.collection
    }
}

impl<K: SegmentKey, V> Segmented<BTreeMap<K, V>> {
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        self.invalidate_segment(key.get_segment_index()).insert(key, value)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.invalidate_segment(key.get_segment_index()).get_mut(key)
    }

    pub fn entry(&mut self, key: K) -> btree_map::Entry<'_, K, V> {
        self.invalidate_segment(key.get_segment_index()).entry(key)
    }
}

impl<K: SegmentKey> Segmented<BTreeSet<K>> {
    pub fn insert(&mut self, key: K) -> bool {
        self.invalidate_segment(key.get_segment_index()).insert(key)
    }
}

impl<V> Segmented<Vec<V>> {
    pub fn push(&mut self, value: V) {
        self.invalidate_segment(self.len() / INDICES_PER_SEGMENT).push(value)
    }
}

impl<C> From<C> for Segmented<C> {
    fn from(collection: C) -> Self {
        Self { collection, segments: OnceLock::new() }
    }
}

impl<C> Deref for Segmented<C> {
    type Target = C;

    fn deref(&self) -> &C {
        &self.collection
    }
}

impl<C> DerefMut for Segmented<C> {
    fn deref_mut(&mut self) -> &mut C {
        self.segments.take();
        &mut self.collection
    }
}

impl<'a, K, V> IntoIterator for &'a Segmented<BTreeMap<K, V>> {
    type Item = (&'a K, &'a V);
    type IntoIter = btree_map::Iter<'a, K, V>;

    fn into_iter(self) -> Self::IntoIter {
        self.collection.iter()
    }
}

impl<C: PartialEq> PartialEq for Segmented<C> {
    fn eq(&self, other: &Self) -> bool {
        self.collection == other.collection
    }
}

impl<C: Collection> Serialize for Segmented<C> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (length, segment_count) = (self.count_elements(), self.count_segments());
        if self.count_rows() < MIN_SEGMENTED_LENGTH || ENCODING.with_borrow(Option::is_none) {
            return self.collection.serialize(serializer);
        }
        // The serializer writes only the header.
        let result = match C::IS_MAP {
            true => serializer.serialize_map(Some(length))?.end(),
            false => serializer.serialize_seq(Some(length))?.end(),
        };
        let cells = &self.segments.get_or_init(|| vec![OnceLock::new(); segment_count])[..segment_count];
        let get_segment = |index: usize| cells[index].get_or_init(|| Segment::new(self.encode_segment(index))).clone();
        let segments = Vec::from_iter((0..segment_count).map(get_segment));
        ENCODING.with_borrow_mut(|encoding| encoding.as_mut().map(|encoding| encoding.append_segments(segments)));
        result
    }
}

impl<'de, C: Deserialize<'de>> Deserialize<'de> for Segmented<C> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        C::deserialize(deserializer).map(Self::from)
    }
}
