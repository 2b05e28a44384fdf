//! Tells a leader or candidate that a reply which it has counted came from a disk that has since gone backward.
//!
//! A quorum forms over time. An old disk may forget its reply and finish its inquiry while the rest of that quorum has
//! not replied yet. One of the rest has then answered the inquiry, so its later reply carries a notice of the restart.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::{PeerId, RaftId};

const MAX_NOTICE_COUNT: usize = 256;
const MAX_PEER_COUNT: usize = 1024;

/// The start of one session of a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RestartNotice {
    pub id: RaftId,
    pub session_id: u64,
    pub start_sequence: u64,
}

/// The part of a message that exchanges notices.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct NoticeExchange {
    /// The version of the recipient's notices that the sender has checked.
    checked_version: Option<u64>,
    /// The sender's notices and their version, until the recipient has checked them.
    notices: Option<(u64, Vec<RestartNotice>)>,
}

#[derive(Default)]
struct PeerVersions {
    /// The version of the peer's notices to acknowledge in the next message.
    received: Option<u64>,
    /// The version of this member's notices that the peer has acknowledged.
    acknowledged: u64,
}

/// The latest inquiry of each peer that this member has received.
#[derive(Default)]
pub(crate) struct RestartNotices {
    notices: VecDeque<RestartNotice>,
    /// Drawn at random whenever `notices` changes, so that no other process has the same version.
    version: u64,
    peers: BTreeMap<PeerId, PeerVersions>,
}

impl RestartNotices {
    pub fn add_notice(&mut self, notice: RestartNotice) {
        if !self.notices.contains(&notice) {
            self.notices.retain(|other| other.id != notice.id);
            self.notices.push_front(notice);
            self.notices.truncate(MAX_NOTICE_COUNT);
            self.version = rand::random();
        }
    }

    /// Only a response needs the notices, because nothing else counts toward a quorum.
    pub fn create_exchange(&mut self, peer: PeerId, is_response: bool) -> NoticeExchange {
        let versions = self.get_versions(peer);
        let (checked_version, acknowledged_version) = (versions.received.take(), versions.acknowledged);
        let is_due = is_response && acknowledged_version != self.version;
        NoticeExchange { checked_version, notices: is_due.then(|| (self.version, self.notices.clone().into())) }
    }

    /// Returns the notices that the caller must check before it uses the message.
    pub fn receive_exchange(&mut self, peer: PeerId, exchange: NoticeExchange) -> Vec<RestartNotice> {
        let versions = self.get_versions(peer);
        versions.acknowledged = exchange.checked_version.unwrap_or(versions.acknowledged);
        let Some((version, notices)) = exchange.notices else { return Vec::new() };
        versions.received = Some(version);
        notices
    }

    /// Forgetting a peer only repeats the notices.
    fn get_versions(&mut self, peer: PeerId) -> &mut PeerVersions {
        if self.peers.len() > MAX_PEER_COUNT {
            self.peers.clear();
        }
        self.peers.entry(peer).or_default()
    }
}
