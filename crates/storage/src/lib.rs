//! Checksummed logs and atomically written files.
