//! Runs the protocol state machines on sockets, disks and threads.
