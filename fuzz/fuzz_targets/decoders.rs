//! Any bytes, as a message, a ledger, a token or a file.

#![no_main]

mod sample_mutator;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    shapeshift_simulator::run_decoders(bytes);
});
