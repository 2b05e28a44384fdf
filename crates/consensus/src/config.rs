//! Configuration of a member and of its generation.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use openraft::SnapshotPolicy;

use crate::{ConsensusError, PeerId};

/// A response counts for this multiple of the request timeout, because it may wait for the peer's disk or a slow link.
pub(crate) const WRITE_TIMEOUT_FACTOR: u32 = 3;

/// The default of [`ConsensusConfig::inquiry_timeout`].
pub const DEFAULT_INQUIRY_TIMEOUT: Duration = Duration::from_secs(5);

/// A state machine's snapshot and its position in the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredState {
    /// Index of the last command that `snapshot` includes.
    pub index: u64,
    /// Term of the last entry. A generation that starts from this state uses only higher terms, so a recovery raises
    /// it to the highest term that any node has seen.
    pub term: u64,
    /// The result of [`StateMachine::snapshot`](crate::StateMachine::snapshot).
    pub snapshot: Bytes,
}

/// The starting point of a consensus group. Members of different generations ignore each other.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Generation {
    /// 0 for the genesis. A member discards the stored state of a lower generation.
    pub number: u64,
    /// The first voters. All of them must be reachable once before the first election.
    pub voters: BTreeSet<PeerId>,
    /// The state to start from, identical on all of `voters`. `None` is the state machine's initial state at index 0.
    pub initial_state: Option<StoredState>,
}

impl Generation {
    /// Returns generation 0 with the given first voters.
    pub fn from_genesis(voters: impl IntoIterator<Item = PeerId>) -> Self {
        Self { number: 0, voters: voters.into_iter().collect(), initial_state: None }
    }
}

/// Configuration of one member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConsensusConfig {
    /// This member's identity.
    pub peer_id: PeerId,
    /// The group that this member belongs to.
    pub generation: Generation,
    /// An index that is committed in this generation. The member knows it before it decides to bootstrap.
    pub witnessed_index: u64,
    /// Time without a message from the leader before the first voter campaigns. The other timers scale with it.
    pub election_timeout: Duration,
    /// How long a restarted member that reaches only a bare majority waits for more voters before it asks for witnesses.
    pub inquiry_timeout: Duration,
    /// Number of entries between snapshots. Half as many stay in memory for lagging followers.
    pub snapshot_interval: u64,
}

impl ConsensusConfig {
    /// Returns the defaults, which suit round trips of up to about 2.5 s.
    pub fn new(peer_id: PeerId, generation: Generation) -> Self {
        Self {
            peer_id,
            generation,
            witnessed_index: 0,
            election_timeout: Duration::from_millis(1500),
            inquiry_timeout: DEFAULT_INQUIRY_TIMEOUT,
            snapshot_interval: 512,
        }
    }

    pub(crate) fn validate(&self) -> Result<(), ConsensusError> {
        let reason = if self.generation.voters.is_empty() {
            "generation.voters is empty".to_owned()
        } else if !(Duration::from_millis(30)..=Duration::from_secs(3600)).contains(&self.election_timeout) {
            format!("election_timeout is {:?}, expected 30 ms to 1 h", self.election_timeout)
        } else if self.snapshot_interval == 0 {
            "snapshot_interval is 0, expected at least 1".to_owned()
        } else {
            return Ok(());
        };
        Err(ConsensusError::InvalidConfig(reason))
    }

    /// Returns the deadline of a leadership transfer, and the time after which an unanswered heartbeat is repeated.
    pub(crate) fn get_request_timeout(&self) -> Duration {
        self.election_timeout * 2 / 3
    }

    /// Returns how long a leader accepts commands after a quorum's acknowledgement was requested. It exceeds the longest
    /// round trip. No read relies on it, and on a follower `ElectionTimer` ends it earlier.
    pub(crate) fn get_lease_duration(&self) -> Duration {
        self.election_timeout * 5 / 2
    }

    pub(crate) fn build_raft_config(&self) -> openraft::Config {
        let timeout_milliseconds = self.election_timeout.as_millis() as u64;
        // openraft uses `election_timeout_max` as the lease during which a follower refuses to vote.
        let lease_milliseconds = self.get_lease_duration().as_millis() as u64;
        openraft::Config {
            heartbeat_interval: timeout_milliseconds / 6,
            heartbeat_min_interval: Some(timeout_milliseconds / 6),
            election_timeout_min: lease_milliseconds - 1,
            election_timeout_max: lease_milliseconds,
            // `ElectionTimer` starts every campaign, after the vote floor has been checked.
            enable_elect: false,
            enable_leader_restore: Some(false),
            enable_pre_vote: Some(true),
            // `Transport` drops the messages of a disk that went backward before openraft sees them. This setting only
            // keeps a leader from panicking should a faulty peer get past that check.
            allow_log_reversion: Some(true),
            broadcast_submitted_on_append: Some(true),
            install_snapshot_timeout: 600_000,
            snapshot_policy: SnapshotPolicy::LogsSinceLast(self.snapshot_interval),
            max_in_snapshot_log_to_keep: self.snapshot_interval / 2,
            backoff: Some("50ms 100ms 200ms ...500ms".to_owned()),
            ..openraft::Config::default()
        }
    }
}
