//! Limits, which all nodes share, and local settings, on which safety does not depend.

use std::time::Duration;

use crate::NodeId;

pub const MAX_VALIDATOR_COUNT: usize = 1024;
/// The limit for the sum of a block's commands, and so for one command.
pub const MAX_BLOCK_BYTE_COUNT: usize = 1 << 20;
/// The limit for the sum of a proposal's evidence.
pub const MAX_EVIDENCE_BYTE_COUNT: usize = 3 << 20;
pub const MAX_BLOCK_COMMAND_COUNT: usize = 1024;
/// Proposals and votes more than this many rounds ahead are ignored, which bounds a faulty validator's use of memory.
pub(crate) const ROUND_WINDOW: u32 = 8;

#[derive(Clone, Debug)]
pub struct Config {
    /// The time that a proposer has in round 0, once a command is pending or `idle_interval` has elapsed.
    pub propose_timeout: Duration,
    /// The time that a validator waits in round 0 for more votes, after a quorum of votes that disagree, and for the
    /// proposer to relay a quorum.
    pub vote_timeout: Duration,
    /// The interval between empty blocks. It bounds the lag of the block time.
    pub idle_interval: Duration,
    /// A validator votes against a proposer that has omitted a valid command for this long.
    pub inclusion_timeout: Duration,
    /// The interval between retransmissions and between requests for missing votes and blocks.
    pub retry_interval: Duration,
    /// Larger committees aggregate votes at the proposer. That delays a commit by up to one round trip, and saves each
    /// validator up to four messages a block for each other one (`journal/vote-aggregation.md`).
    pub max_broadcast_validator_count: usize,
    /// After this long without a broadcast, a validator broadcasts its next vote in a committee of any size. The
    /// proposer therefore cannot conceal that it votes.
    pub vote_broadcast_interval: Duration,
    /// A committee of any size relays a proposal whose copies for all validators exceed this size.
    pub max_broadcast_byte_count: usize,
    /// How long a started validator waits for more than two thirds of the committee, if a quorum has answered but
    /// does not vote yet. Each further validator that starts in this time outweighs one more old disk.
    pub restart_delay: Duration,
    /// A proposer that has probably crashed. The waits for its messages have only a part of their extension.
    pub failed_proposer: Option<NodeId>,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            propose_timeout: Duration::from_secs(1),
            vote_timeout: Duration::from_millis(500),
            idle_interval: Duration::from_secs(2),
            inclusion_timeout: Duration::from_secs(4),
            retry_interval: Duration::from_millis(500),
            max_broadcast_validator_count: 24,
            vote_broadcast_interval: Duration::from_secs(4),
            max_broadcast_byte_count: 256 << 10,
            restart_delay: Duration::from_secs(30),
            failed_proposer: None,
        }
    }
}

/// Adds half of `timeout` per round, so that some round is long enough for any bounded delay.
pub(crate) fn scale_timeout(timeout: Duration, round: u32) -> Duration {
    timeout + timeout / 2 * round
}
