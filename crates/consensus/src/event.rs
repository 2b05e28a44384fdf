//! What a member reports to its caller.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;

use crate::{PeerId, SettledVoters};

pub(crate) type EventHandler = Arc<dyn Fn(Event) + Send + Sync>;

/// An output of a member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// Deliver `bytes` to `peer`'s [`handle_message`](crate::Consensus::handle_message). Messages may be lost.
    Send {
        /// The recipient.
        peer: PeerId,
        /// The encoded message.
        bytes: Bytes,
    },
    /// A command is committed. Indices increase and have gaps, where Raft's own entries are.
    Committed {
        /// Index of the previous command, or 0 for the first.
        previous_index: u64,
        /// Index of this command.
        index: u64,
        /// The proposed bytes.
        bytes: Bytes,
    },
    /// The state advanced to a snapshot, whose commands are not reported individually.
    Restored {
        /// Index of the last command that `snapshot` includes.
        index: u64,
        /// The serialized state machine.
        snapshot: Bytes,
    },
    /// The leader changed. A member names a leader only after it has applied a committed entry of that term, and
    /// so has reported every command of earlier terms.
    Leader {
        /// The leader, or `None` if this member has no contact with one or leads without a quorum.
        peer: Option<PeerId>,
        /// The current term. A term has at most one leader.
        term: u64,
    },
    /// The reachable voters cannot rule out an old disk. The caller asks the witnesses, and then calls
    /// [`confirm_witness_quorum`](crate::Consensus::confirm_witness_quorum). A member reports this at most once.
    WitnessesRequired,
    /// The result so far of [`survey_voters`](crate::Consensus::survey_voters). It is `None` during a change of the
    /// voters, and while no majority of them has answered.
    Voters(Option<SettledVoters>),
}

/// What a member is doing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Role {
    /// Asking the other voters whether this disk is current, or waiting for all of a generation's first voters.
    #[default]
    Inquiring,
    /// Inquiring with a bare majority, which needs another voter or a quorum of witnesses.
    AwaitingWitnesses,
    /// Not a voter: waiting to be added, catching up, or removed.
    Learner,
    /// A voter that does not lead.
    Follower,
    /// The leader.
    Leader,
    /// Not participating because of the given error, such as a full disk. The member retries by itself.
    Suspended(String),
}

/// A member's view of the group.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// What the member is doing.
    pub role: Role,
    /// The current term.
    pub term: u64,
    /// The leader named by the last [`Event::Leader`].
    pub leader: Option<PeerId>,
    /// The voters of the last committed membership.
    pub voters: BTreeSet<PeerId>,
    /// The `voters` that a joint membership is adding. They cannot complete a majority of the previous voters.
    pub incoming_voters: BTreeSet<PeerId>,
    /// Index of the last applied entry.
    pub applied_index: u64,
    /// While inquiring, the voters that have not answered.
    pub awaited_peers: BTreeSet<PeerId>,
    /// The voters that have lost their log. They cannot vote until a leader has added them again.
    pub lost_voters: BTreeSet<PeerId>,
}
