//! The first message of a connection, in each direction.

use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::{Incompatibility, NetworkConfig, endpoint::Connection, parity::MAX_STRIPE_COUNT};

const MAX_HELLO_BYTES: usize = 256;

/// Later protocol versions may only append fields, so that every version can report a mismatch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    /// Releases up to 0.4.0 support a range of versions. Later ones send one version as both bounds.
    min_version: u32,
    run_id: [u8; 32],
    /// The Unix time of the process's start in microseconds. It orders processes that use the same key.
    pub start_time: u64,
    max_version: u32,
    /// The most parity stripes that the sender of this message can read.
    pub max_stripe_count: usize,
}

impl Hello {
    pub fn new(config: &NetworkConfig) -> Self {
        let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let (min_version, max_version) = (config.protocol_version, config.protocol_version);
        Self { min_version, run_id: config.run_id, start_time, max_version, max_stripe_count: MAX_STRIPE_COUNT }
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("integers and arrays always serialize")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        // Version 1 sends no `max_version`, and 0.2.0 no `max_stripe_count`. Unused appended bytes are ignored.
        postcard::from_bytes(&[bytes, &[1, 1]].concat()).ok()
    }

    pub async fn read_from(connection: &Connection) -> Option<Self> {
        let mut stream = connection.accept_uni().await.ok()?;
        Self::decode(&stream.read_to_end(MAX_HELLO_BYTES).await.ok()?)
    }

    /// Returns whether `other`, which has the same key, started later and in the same run.
    pub fn is_superseded_by(&self, other: &Self) -> bool {
        other.run_id == self.run_id && other.start_time > self.start_time
    }

    pub fn find_incompatibility(&self, remote: &Self) -> Option<Incompatibility> {
        if remote.run_id != self.run_id {
            Some(Incompatibility::Run { remote: remote.run_id, local: self.run_id })
        } else if remote.min_version > self.max_version {
            Some(Incompatibility::OutdatedNode { required: remote.min_version, local: self.max_version })
        } else if remote.max_version < self.min_version {
            Some(Incompatibility::OutdatedPeer { required: self.min_version, remote: remote.max_version })
        } else {
            None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hello_extends_the_bytes_of_version_1() {
        let hello = Hello { min_version: 2, run_id: [7; 32], start_time: 9, max_version: 4, max_stripe_count: 2 };
        assert_eq!(hello.encode(), [&[2][..], &[7; 32], &[9, 4, 2]].concat());
        assert_eq!(Hello::decode(&hello.encode()[..35]).unwrap().max_stripe_count, 1);
        let old_hello = Hello::decode(&[&[1][..], &[7; 32], &[9]].concat()).unwrap();
        assert_eq!(
            hello.find_incompatibility(&old_hello),
            Some(Incompatibility::OutdatedPeer { required: 2, remote: 1 })
        );
    }
}
