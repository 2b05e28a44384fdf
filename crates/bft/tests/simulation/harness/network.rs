//! Link conditions and message filters.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use rand::Rng;
use shapeshift_bft::Message;

#[derive(Clone)]
pub struct Network {
    pub one_way_delay: Duration,
    pub jitter: Duration,
    pub uplink_bits_per_second: f64,
    pub loss_probability: f64,
    /// Directed pairs of node indices.
    pub cut_links: BTreeSet<(usize, usize)>,
    /// The share of non-nil votes that a receiver gets through no path, so that only some validators lock or commit.
    /// Segments are dropped while it is positive.
    pub hidden_vote_percent: u64,
}

impl Default for Network {
    fn default() -> Self {
        Self {
            one_way_delay: Duration::from_millis(40),
            jitter: Duration::ZERO,
            uplink_bits_per_second: 100e6,
            loss_probability: 0.0,
            cut_links: BTreeSet::new(),
            hidden_vote_percent: 0,
        }
    }
}

impl Network {
    pub fn cut_links_where(&mut self, node_count: usize, mut is_cut: impl FnMut(usize, usize) -> bool) {
        let links = (0..node_count).flat_map(|sender| (0..node_count).map(move |receiver| (sender, receiver)));
        self.cut_links = links.filter(|(sender, receiver)| is_cut(*sender, *receiver)).collect();
    }

    /// Returns the delay and the delivered part of `message`.
    pub fn filter_message(
        &self,
        link: (usize, usize),
        message: &Message,
        rng: &mut impl Rng,
    ) -> Option<(Duration, Message)> {
        if self.cut_links.contains(&link) || rng.random_bool(self.loss_probability) {
            return None;
        }
        let mut message = message.clone();
        match &mut message {
            _ if self.hidden_vote_percent == 0 => {}
            Message::Segment(_) => return None,
            Message::Votes(set) if set.subject.block_digest.is_some() => set.votes.retain(|vote| {
                let key = (set.subject, vote.validator_index, link.1);
                BuildHasherDefault::<DefaultHasher>::default().hash_one(key) % 100 >= self.hidden_vote_percent
            }),
            _ => {}
        }
        Some((self.one_way_delay + self.jitter.mul_f64(rng.random()), message))
    }
}
