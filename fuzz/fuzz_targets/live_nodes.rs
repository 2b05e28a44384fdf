//! Any message that decodes, from every member of a training cluster to every other one.

#![no_main]

mod sample_mutator;

use libfuzzer_sys::Corpus;
use shapeshift_protocol::Message;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| -> Corpus {
    let Ok(message) = Message::decode(bytes) else { return Corpus::Reject };
    shapeshift_simulator::broadcast_message(&message);
    Corpus::Keep
});
