//! A bounded set of peers, such as those that have recently sent a message. A new peer replaces the oldest.

use std::collections::VecDeque;

use crate::identity::PublicKey;

const MAX_PEER_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct RecentPeers(VecDeque<PublicKey>);

impl RecentPeers {
    pub fn record_peer(&mut self, peer: PublicKey) {
        if !self.0.contains(&peer) {
            self.0.truncate(MAX_PEER_COUNT - 1);
            self.0.push_front(peer);
        }
    }

    /// Makes `peer` the newest, if the set contains it.
    pub fn renew_peer(&mut self, peer: PublicKey) {
        if let Some(index) = self.0.iter().position(|recorded| *recorded == peer) {
            self.0.remove(index);
            self.0.push_front(peer);
        }
    }

    pub fn list_peers(&self) -> impl Iterator<Item = PublicKey> + Clone + '_ {
        self.0.iter().copied()
    }
}
