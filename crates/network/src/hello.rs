//! The first message of a connection, in each direction.

use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::{Incompatibility, NetworkConfig};

pub(crate) const MAX_HELLO_BYTES: usize = 256;

/// Later protocol versions may only append fields, so that every version can report a mismatch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    protocol_version: u32,
    run_id: [u8; 32],
    /// The Unix time of the process's start in microseconds. It orders processes that use the same key.
    pub start_time: u64,
}

impl Hello {
    pub fn new(config: &NetworkConfig) -> Self {
        let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        Self { protocol_version: config.protocol_version, run_id: config.run_id, start_time }
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("integers and arrays always serialize")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }

    pub fn find_incompatibility(&self, remote: &Self) -> Option<Incompatibility> {
        if remote.protocol_version != self.protocol_version {
            Some(Incompatibility::ProtocolVersion { required: remote.protocol_version, local: self.protocol_version })
        } else if remote.run_id != self.run_id {
            Some(Incompatibility::Run { remote: remote.run_id, local: self.run_id })
        } else {
            None
        }
    }
}
