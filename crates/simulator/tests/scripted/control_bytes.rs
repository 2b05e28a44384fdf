//! The cost of tags, against postcard, which has none. `--nocapture` prints the table of `journal/evolving-formats.md`.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use postcard::experimental::serialized_size;
use shapeshift_protocol::Message;
use shapeshift_protocol::compression::compress_record;
use shapeshift_protocol::ledger::Command;
use shapeshift_protocol::message::{ControlMessage, FeedMessage};
use shapeshift_simulator::scripted::{TestCluster, create_config};

#[test]
fn tags_add_few_bytes_to_control_traffic() {
    let (stage_count, replica_count) = (32, 20);
    let mut config = create_config(stage_count, replica_count);
    config.training.batch_tokens = replica_count * config.model.sequence_length;
    let mut cluster = TestCluster::form(config);
    let messages = Rc::new(RefCell::new(Vec::new()));
    let recording = messages.clone();
    cluster.interceptor = Box::new(move |_, _, message| {
        recording
            .borrow_mut()
            .extend(matches!(message, Message::Control(_) | Message::Feed(_)).then(|| message.clone()));
        true
    });
    cluster.wait_for_steps(2);

    let ledger = &cluster.ledger;
    let mut sizes = BTreeMap::<_, Vec<_>>::new();
    let mut record_sizes = |kind, untagged: postcard::Result<usize>, sent: &[u8]| {
        sizes.entry(kind).or_default().push([untagged.unwrap(), sent.len()]);
    };
    for message in messages.take() {
        let kind = match &message {
            Message::Control(ControlMessage::Heartbeat(_)) => "heartbeat",
            Message::Control(ControlMessage::Report(_)) => "stage report",
            Message::Control(ControlMessage::ReportReply { .. }) => "report reply",
            Message::Feed(FeedMessage::Entries(batch)) => {
                let bytes = &batch.entries[0].bytes;
                let commands = ledger.decode_entry(bytes).unwrap();
                let [Command::Save(_)] = commands[..] else { continue };
                record_sizes("save entry", serialized_size(&commands), bytes);
                "endorsed save entry"
            }
            _ => continue,
        };
        record_sizes(kind, serialized_size(&message), &message.encode());
    }
    let plan = [Command::SetPlan(ledger.plans[0].clone())];
    record_sizes("plan entry", serialized_size(&plan), &ledger.encode_entry(&plan));
    record_sizes("snapshot", serialized_size(ledger), &compress_record(ledger.to_bytes()));
    assert_eq!(sizes.len(), 7);
    for (kind, samples) in sizes {
        let [untagged, sent] =
            [0, 1].map(|index| samples.iter().map(|pair| pair[index]).sum::<usize>() / samples.len());
        println!("| {kind} | {untagged} | {sent} |");
        assert!(sent <= untagged * 5 / 4 + 64, "a {kind} has {sent} bytes, and {untagged} without tags");
    }
}
