//! Feeds running nodes arbitrary messages from valid members, and arbitrary records from their own disks.
//!
//! Altered entries and snapshots carry a voter's valid endorsement, so that they reach the code that applies them.
//! The promises do not cover Byzantine voters, so the checkers' verdicts are ignored. What counts is that no node
//! panics or allocates without bound.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use rand::seq::IteratorRandom;
use rayon::prelude::*;
use shapeshift_protocol::encoding::encode_versioned;
use shapeshift_protocol::ledger::Command;
use shapeshift_protocol::message::{AdmissionMessage, FeedMessage, Snapshot};
use shapeshift_protocol::{Ledger, Message, StoredContents};

use crate::machine::MachineIndex;
use crate::mutation::{draw_value, mutate_bytes, mutate_value};
use crate::world::World;
use crate::{Options, Statistics};

/// Long enough for formation and a few steps.
pub(crate) const WARM_UP_DURATION: Duration = Duration::from_secs(5);
const MUTATION_DURATION: Duration = Duration::from_secs(15);
const VARIANT_COUNT: u64 = 7;
const REACTION_DURATION: Duration = Duration::from_secs(2);

/// Which inputs a run makes invalid.
#[derive(Clone, Copy, Debug)]
pub(crate) struct InvalidInput {
    message_probability: f64,
    /// The variant index of the altered messages. One false claim about the ledger or the coordinator can stop a run,
    /// which would then never reach the other variants.
    variant_index: u8,
}

/// Runs `seeds` with their faults, while members send mutated and random messages besides the genuine ones. Returns
/// the number of invalid messages, and the seeds that panicked.
pub fn simulate_invalid_input(seeds: Range<u64>, options: Options) -> (u64, Vec<u64>) {
    let simulate = |seed| std::panic::catch_unwind(|| simulate_invalid_seed(seed, options)).map_err(|_| seed);
    let results: Vec<_> = seeds.into_par_iter().map(simulate).collect();
    let message_count = results.iter().flatten().map(|statistics| statistics.invalid_message_count).sum();
    (message_count, results.into_iter().filter_map(Result::err).collect())
}

fn simulate_invalid_seed(seed: u64, options: Options) -> Statistics {
    let mut world = World::new(seed, options);
    let message_probability = if world.rng.random() { 0.03 } else { 0.5 };
    let start_time = WARM_UP_DURATION.mul_f64(world.rng.random());
    world.run_until(start_time);
    world.invalid_input = Some(InvalidInput { message_probability, variant_index: (seed % VARIANT_COUNT) as u8 });
    world.run_until(start_time + MUTATION_DURATION);
    world.statistics
}

/// Delivers `message` from every node of a training cluster to every other one, and lets them react.
pub fn broadcast_message(message: &Message) {
    let mut world = World::new(0, Options::default());
    world.run_until(WARM_UP_DURATION);
    let machine_count = world.machines.len();
    for (sender, recipient) in
        (0..machine_count * machine_count).map(|pair| (pair / machine_count, pair % machine_count))
    {
        if sender != recipient {
            world.deliver_message(sender, recipient, message.clone());
        }
    }
    world.run_until(WARM_UP_DURATION + REACTION_DURATION);
}

impl World {
    pub(crate) fn deliver_message(&mut self, sender: MachineIndex, recipient: MachineIndex, message: Message) {
        self.statistics.invalid_message_count += 1;
        self.trace(recipient, format_args!("INVALID from machine {sender}: {message:?}"));
        self.schedule_message(sender, recipient, Duration::ZERO, &message);
    }

    /// Sometimes sends an invalid message, which overtakes the genuine `message`.
    pub(crate) fn send_invalid_message(
        &mut self,
        mut sender: MachineIndex,
        mut recipient: MachineIndex,
        message: &Message,
    ) {
        let Some(input) = self.invalid_input else { return };
        let is_selected = |message: &Message| message.encode()[0] == input.variant_index;
        if !self.rng.random_bool(input.message_probability) {
            return;
        }
        let invalid_message = match self.rng.random_range(0..10) {
            0 => draw_value(&mut self.rng, input.variant_index),
            _ if !is_selected(message) => None,
            1 => {
                [sender, recipient] = [(); 2].map(|()| self.rng.random_range(0..self.machines.len()));
                Some(message.clone())
            }
            2 | 3 if matches!(message, Message::Feed(_)) => self.mutate_ledger(sender),
            _ => self.mutate_message(recipient, message),
        };
        if let Some(message) = invalid_message.filter(|_| sender != recipient) {
            self.deliver_message(sender, recipient, message);
        }
    }

    fn mutate_message(&mut self, recipient: MachineIndex, message: &Message) -> Option<Message> {
        let rng = &mut self.rng;
        match message.clone() {
            Message::Feed(FeedMessage::Entries(mut batch)) if rng.random_bool(0.8) => {
                batch.entries.truncate(1);
                let entry = batch.entries.first_mut()?;
                let mut ledger = self.machines[recipient].process.as_ref()?.node.get_ledger()?.clone();
                let mut commands: Vec<Command> = ledger.decode_entry(&entry.bytes).ok()?;
                let variant_index = rng.random_range(0..32);
                commands.extend(draw_value(rng, variant_index));
                entry.bytes = encode_versioned(&mutate_value(rng, &commands)?).into();
                ledger.apply_entry(entry.index, &entry.bytes).ok()?;
                batch.endorsement = self.endorse_ledger(&ledger);
                Some(Message::Feed(FeedMessage::Entries(batch)))
            }
            Message::Admission(AdmissionMessage::Ledger(snapshot)) => {
                let ledger = mutate_value(rng, &Ledger::from_bytes(&snapshot.bytes).ok()?)?;
                Some(AdmissionMessage::Ledger(self.endorse_snapshot(&ledger)?).into())
            }
            message => mutate_value(rng, &message),
        }
    }

    fn mutate_ledger(&mut self, sender: MachineIndex) -> Option<Message> {
        let mut ledger = mutate_value(&mut self.rng, self.machines[sender].process.as_ref()?.node.get_ledger()?)?;
        ledger.index = ledger.index.saturating_add(1);
        Some(Message::Feed(FeedMessage::Snapshot(self.endorse_snapshot(&ledger)?)))
    }

    pub(crate) fn endorse_snapshot(&self, ledger: &Ledger) -> Option<Box<Snapshot>> {
        let bytes = Bytes::from(ledger.to_bytes());
        // An inconsistent ledger has no committee.
        let endorsement = Ledger::from_bytes(&bytes).ok().map(|ledger| self.endorse_ledger(&ledger));
        Some(Box::new(Snapshot { bytes, endorsement }))
    }

    /// Alters a file or a log record behind its checksum.
    pub(crate) fn mutate_contents(&mut self, mut contents: StoredContents) -> StoredContents {
        let records = contents.files.values_mut().chain(contents.logs.values_mut().flatten());
        if self.invalid_input.is_some()
            && let Some(record) = records.choose(&mut self.rng)
        {
            let mut bytes = record.to_vec();
            mutate_bytes(&mut self.rng, &mut bytes);
            *record = Bytes::from(bytes);
        }
        contents
    }
}
