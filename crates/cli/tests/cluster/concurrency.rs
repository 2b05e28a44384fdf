//! Limits the tests that run at once to one for two cores. Each starts about ten processes, so the test runner's one
//! test for each core overloads the machine, and commands then reach their own timeouts.

use std::sync::{Condvar, Mutex};

static PERMIT_COUNT: Mutex<usize> = Mutex::new(0);
static PERMIT_RELEASED: Condvar = Condvar::new();

struct Permit;

impl Permit {
    fn new() -> Self {
        let max_count = std::thread::available_parallelism().unwrap().get().div_ceil(2).max(2);
        *PERMIT_RELEASED.wait_while(PERMIT_COUNT.lock().unwrap(), |count| *count >= max_count).unwrap() += 1;
        Self
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        *PERMIT_COUNT.lock().unwrap() -= 1;
        PERMIT_RELEASED.notify_one();
    }
}

/// Waits for a permit, unless this test has one. It is released when the test's thread ends.
pub fn acquire_permit() {
    thread_local!(static PERMIT: Permit = Permit::new());
    PERMIT.with(|_| ());
}
