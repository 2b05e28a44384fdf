//! One member outside stage 0 sends false claims about the ledger and the coordinator, and every promise must still
//! hold.

use std::ops::Range;

use rand::Rng;
use shapeshift_protocol::Message;
use shapeshift_protocol::encoding::encode_versioned;
use shapeshift_protocol::ledger::{Command, Entry};
use shapeshift_protocol::message::{
    AdmissionMessage, AnnouncementVersion, ControlMessage, CoordinatorAnnouncement, EntryBatch, FeedMessage, Snapshot,
};

use crate::endorsements::create_endorsement;
use crate::machine::MachineIndex;
use crate::world::World;
use crate::{Options, Statistics, Violation, simulate_each_seed};

/// Exceeds every index and term that a simulated run reaches.
const FALSE_COUNTER: u64 = 1 << 30;

/// The first member of stage 1. It has the lowest rank, so it usually leads.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ByzantineMember {
    /// Whether it also withholds the genuine entries, snapshots and announcements from its stage.
    is_withholding: bool,
}

/// Like [`simulate_seeds`](crate::simulate_seeds), with a Byzantine member in each run.
pub fn simulate_byzantine_member(seeds: Range<u64>, options: Options) -> (Statistics, Vec<(u64, Violation)>) {
    simulate_each_seed(seeds, |seed| {
        let mut world = World::new(seed, options);
        world.byzantine_member = Some(ByzantineMember { is_withholding: seed % 2 == 0 });
        world.run()
    })
}

impl World {
    /// If `sender` is the Byzantine member, this falsifies its claims in `message` and sometimes sends a forgery.
    /// Returns `None` if the message is withheld.
    pub(crate) fn falsify_message(
        &mut self,
        sender: MachineIndex,
        recipient: MachineIndex,
        mut message: Message,
    ) -> Option<Message> {
        let Some(ByzantineMember { is_withholding }) = self.byzantine_member else { return Some(message) };
        let first_member = self.consensus.ledger.members.values().find(|member| member.stage_index == 1);
        if first_member.is_none_or(|member| member.public_key != self.machines[sender].public_key) {
            return Some(message);
        }
        if self.rng.random_bool(0.1)
            && let Some(forgery) = self.forge_message(sender, recipient)
        {
            self.deliver_message(sender, recipient, forgery);
        }
        let is_own_stage = self.machines[recipient].stage_index != Some(0);
        match &mut message {
            Message::Feed(FeedMessage::Entries(_) | FeedMessage::Snapshot(_))
            | Message::Control(ControlMessage::Announcement(_))
            | Message::Admission(AdmissionMessage::Ledger(_))
                if is_withholding && is_own_stage =>
            {
                return None;
            }
            Message::Control(ControlMessage::Heartbeat(heartbeat)) => heartbeat.ledger_index = FALSE_COUNTER,
            Message::Control(ControlMessage::Report(report)) if self.rng.random_bool(0.1) => {
                (report.ledger_index, report.announcement_version.term) = (FALSE_COUNTER, FALSE_COUNTER);
            }
            _ => {}
        }
        Some(message)
    }

    /// Returns an entry, a snapshot or an announcement that `sender` has signed in its own name or in the validators'.
    fn forge_message(&mut self, sender: MachineIndex, recipient: MachineIndex) -> Option<Message> {
        let get_ledger = |index: MachineIndex| self.machines[index].process.as_ref()?.node.get_ledger();
        let mut ledger = get_ledger(recipient).unwrap_or(&self.consensus.ledger).clone();
        let machine = &self.machines[sender];
        let own_id = self.consensus.ledger.find_member_id(&machine.public_key)?;
        let signer = if self.rng.random() { own_id } else { *ledger.replicas[0].first()? };
        let bytes = encode_versioned(&[Command::Abort { attempt: ledger.attempt }][..]).into();
        let entry = Entry { previous_index: ledger.index, index: FALSE_COUNTER, bytes };
        let committee = ledger.get_committee();
        ledger.apply_entry(entry.index, &entry.bytes).expect("this build encoded the entry");
        let endorsement = create_endorsement(&ledger, &committee, (FALSE_COUNTER, machine.public_key), |key| {
            (signer != own_id || key == machine.public_key).then_some(&*machine.secret_key)
        });
        let snapshot = Box::new(Snapshot { bytes: ledger.to_bytes().into(), endorsement: Some(endorsement.clone()) });
        Some(match self.rng.random_range(0..4) {
            0 => Message::Feed(FeedMessage::Entries(Box::new(EntryBatch { entries: vec![entry], endorsement }))),
            1 => Message::Feed(FeedMessage::Snapshot(snapshot)),
            2 => AdmissionMessage::Ledger(snapshot).into(),
            _ => {
                let version = AnnouncementVersion { term: FALSE_COUNTER, sequence: 0 };
                let announcement = CoordinatorAnnouncement::new(&ledger, version, own_id, signer, &machine.secret_key);
                Message::Control(ControlMessage::Announcement(Box::new(announcement)))
            }
        })
    }
}
