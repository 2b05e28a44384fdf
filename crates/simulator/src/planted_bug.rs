//! Deliberate defects, which show that each checker can fail. Each acts at the boundary of the state machine as the
//! corresponding bug inside it would.

use std::collections::BTreeMap;

use bytes::Bytes;
use shapeshift_protocol::Message;
use shapeshift_protocol::feed::VOTE_LOG_NAME;
use shapeshift_protocol::inference::ServingResponse;
use shapeshift_protocol::io::StorageRequest;
use shapeshift_protocol::message::{RecoveryMessage, SeedMessage, StepBody, StepMessage, TensorKind};
use shapeshift_storage::FileSystem;

use crate::machine::MachineIndex;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumString)]
pub enum PlantedBug {
    /// Updates are acknowledged without a sync.
    SkipSync,
    /// A microbatch is sent in place of another, so one is summed twice and one never.
    DuplicateMicrobatch,
    /// An activation from the previous epoch passes the receiver's check.
    AcceptOldEpoch,
    /// A stage's gradient goes to a member of another stage.
    SendStateToOtherStage,
    /// An answer names the step before the one that computed it.
    MislabelAnswer,
    /// Seeds are not delivered to the stage before their boundary.
    LoseSeeds,
    /// The quorum is too small for the old disks: they and the validators that have missed an entry reach it.
    SmallQuorum,
    /// A restarted validator has forgotten its votes, and with them its lock.
    ForgetLock,
    /// A replica deletes the saved boundary bases as soon as it has written those of an unsaved epoch.
    DeleteBeforeSave,
    /// The members resume their generation after a recovery, because they claim a promise without making it.
    SkipPromise,
    /// The validators accept the commands of a lying coordinator, because any evidence passes their check.
    SkipEvidence,
}

pub(crate) struct BugInjector {
    bug: Option<PlantedBug>,
    /// Each sender's last activation, with its epoch and microbatch.
    activations: BTreeMap<MachineIndex, (u64, u32, Bytes)>,
}

impl BugInjector {
    pub fn new(bug: Option<PlantedBug>) -> Self {
        Self { bug, activations: BTreeMap::new() }
    }

    pub fn alter_response(&self, mut response: ServingResponse) -> ServingResponse {
        if let (Some(PlantedBug::MislabelAnswer), ServingResponse::Tokens { position, .. }) = (self.bug, &mut response)
        {
            position.step = position.step.saturating_sub(1);
        }
        response
    }

    pub fn alter_storage_request(&self, mut request: StorageRequest) -> StorageRequest {
        if let (Some(PlantedBug::SkipSync), StorageRequest::AppendLog { sync, .. }) = (self.bug, &mut request) {
            *sync = false;
        }
        request
    }
}

impl World {
    /// Called before machine `index` starts a process.
    pub(crate) fn delete_vote_log(&mut self, index: MachineIndex) {
        if self.bug_injector.bug == Some(PlantedBug::ForgetLock) {
            self.machines[index].disk.remove_file(VOTE_LOG_NAME).ok();
        }
    }

    /// Called after machine `index` has executed `request`.
    pub(crate) fn delete_bases_early(&mut self, index: MachineIndex, request: &StorageRequest) {
        let (Some(PlantedBug::DeleteBeforeSave), StorageRequest::WriteFile { name: new_name, .. }) =
            (self.bug_injector.bug, request)
        else {
            return;
        };
        let disk = self.machines[index].disk.clone();
        for name in disk.list_files().unwrap_or_default() {
            if name != *new_name && [&name, new_name].iter().all(|name| name.starts_with("bases-")) {
                disk.remove_file(&name).and_then(|()| disk.sync_directory()).ok();
                self.check_deletion(index, &StorageRequest::Delete { name });
            }
        }
    }

    /// Returns the message and its recipient after the planted bug, or `None` if the bug loses it.
    pub(crate) fn alter_message(
        &mut self,
        sender: MachineIndex,
        mut recipient: MachineIndex,
        mut message: Message,
    ) -> Option<(MachineIndex, Message)> {
        let sender_stage = self.machines[sender].stage_index;
        match (self.bug_injector.bug, &mut message) {
            (
                Some(bug @ (PlantedBug::AcceptOldEpoch | PlantedBug::DuplicateMicrobatch)),
                Message::Step(StepMessage {
                    tag,
                    body: StepBody::Tensor { kind: TensorKind::Activation, microbatch_index, bytes, .. },
                    ..
                }),
            ) => {
                let previous = self
                    .bug_injector
                    .activations
                    .insert(sender, (tag.position.epoch, *microbatch_index, bytes.clone()));
                let substitute = previous.filter(|(epoch, index, previous_bytes)| {
                    let is_match = match bug {
                        PlantedBug::AcceptOldEpoch => *epoch != tag.position.epoch,
                        _ => *epoch == tag.position.epoch && index < microbatch_index,
                    };
                    is_match && previous_bytes.len() == bytes.len()
                });
                if let Some((_, _, substitute)) = substitute {
                    *bytes = substitute;
                }
            }
            (Some(PlantedBug::SendStateToOtherStage), Message::Step(StepMessage { body: StepBody::Shard(_), .. })) => {
                recipient = self
                    .machines
                    .iter()
                    .position(|other| other.stage_index.is_some() && other.stage_index != sender_stage)?;
            }
            (Some(PlantedBug::LoseSeeds), Message::Seed(SeedMessage::Seed { boundary_index, .. }))
                if self.machines[recipient].stage_index != Some(*boundary_index) =>
            {
                return None;
            }
            (Some(PlantedBug::SkipPromise), Message::Recovery(RecoveryMessage::Prepare { requires_promise, .. })) => {
                *requires_promise = false
            }
            (Some(PlantedBug::SkipPromise), Message::Recovery(RecoveryMessage::Report(report))) => {
                report.promised_id = self.get_recovery_proposal().map(|proposal| proposal.compute_restart_digest())
            }
            _ => {}
        }
        Some((recipient, message))
    }
}
