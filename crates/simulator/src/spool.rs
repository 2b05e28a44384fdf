//! The temporary files of all machines, in memory.

use std::io;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use shapeshift_storage::{Spool, SpooledFile};

/// One write in this many fails as on a full disk.
const FAILURE_PERIOD: usize = 20;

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
        if (self.write_count.fetch_add(1, Ordering::Relaxed) + 1).is_multiple_of(FAILURE_PERIOD) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let bytes = Bytes::from(parts.concat());
        self.new_files.lock().unwrap().push(bytes.clone());
        Ok(Box::new(bytes))
    }
}
