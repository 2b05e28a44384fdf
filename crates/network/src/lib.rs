//! Authenticated QUIC transport and a datagram-level link emulator.
