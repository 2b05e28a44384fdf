//! The temporary files of all machines, in memory.

use std::io;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use shapeshift_storage::{Spool, SpooledFile};

/// One write in this many fails as on a full disk.
const FAILURE_PERIOD: usize = 20;
/// One file in this many gets a flipped bit after it is written.
const CORRUPTION_PERIOD: usize = 13;

#[derive(Default)]
pub(crate) struct SimulatedSpool {
    write_count: AtomicUsize,
    new_files: Mutex<Vec<Bytes>>,
}

impl SimulatedSpool {
    /// Returns what was written since the last call.
    pub fn take_new_files(&self) -> Vec<Bytes> {
        std::mem::take(&mut self.new_files.lock().unwrap())
    }
}

impl Spool for SimulatedSpool {
    fn store_bytes(&self, parts: &[Bytes]) -> io::Result<Box<dyn SpooledFile>> {
        let write_count = self.write_count.fetch_add(1, Ordering::Relaxed) + 1;
        if write_count.is_multiple_of(FAILURE_PERIOD) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let bytes = Bytes::from(parts.concat());
        self.new_files.lock().unwrap().push(bytes.clone());
        let mut stored = bytes.to_vec();
        if let Some(byte) = stored.get_mut(bytes.len() / 2).filter(|_| write_count.is_multiple_of(CORRUPTION_PERIOD)) {
            *byte ^= 1;
        }
        Ok(Box::new(Bytes::from(stored)))
    }
}
