//! Finds the stage and the resource that limit the rate of steps, from measured times (`journal/bottleneck.md`).

use std::time::{Duration, Instant};

use crate::context::Context;
use crate::ledger::{Ledger, MemberId};
use crate::message::{Bottleneck, ControlMessage, Message, Resource, ResourceTimes};

const BROADCAST_INTERVAL: Duration = Duration::from_secs(3);
/// A result expires after this long, plus the timeout margin.
const MAX_AGE: Duration = Duration::from_secs(10);
/// A slow sender also prolongs each reception, so a downlink counts only beyond this multiple of the senders' time.
const MIN_DOWNLINK_RATIO: f64 = 1.5;
/// Receptions that take this many times as long as comparable ones have a slower link.
const MIN_ASYMMETRY: f64 = 3.0;
/// Writes overlap the next steps, so a disk limits them only if it is busy for this part of a step.
const MIN_DISK_FRACTION: f64 = 0.75;

/// A step waits for every replica's passes and tensors, but only for the disks of a majority.
pub(super) fn combine_resource_times(members: impl Iterator<Item = ResourceTimes> + Clone) -> Option<ResourceTimes> {
    members.clone().next()?;
    let busy_times = Resource::ALL.map(|resource| {
        let mut times = Vec::from_iter(members.clone().map(|times| times.0[resource as usize]));
        times.sort_unstable();
        times[if matches!(resource, Resource::Disk | Resource::Latency) { times.len() / 2 } else { times.len() - 1 }]
    });
    Some(ResourceTimes(
        busy_times,
        [0, 1, 2].map(|index| members.clone().map(|times| times.1[index]).fold(0, u32::max)),
    ))
}

/// A stage's own uplink time follows its estimate of the rate, which a far too high `--uplink` falsifies. Activations and
/// their gradients have similar sizes, so a boundary that is slow in one direction has a slow sender or a slow receiver.
/// It is the one whose replicas are also slow among each other.
fn correct_uplink_times(stages: &[ResourceTimes]) -> Vec<ResourceTimes> {
    let get_time = |sender: usize, receiver: usize| {
        ResourceTimes::find_reception_index(sender, receiver).map_or(0.0, |index| f64::from(stages[receiver].1[index]))
    };
    let mut corrected_stages = stages.to_vec();
    for (sender, receiver) in (1..stages.len()).flat_map(|index| [(index - 1, index), (index, index - 1)]) {
        if get_time(sender, receiver) > MIN_ASYMMETRY * get_time(receiver, sender)
            && get_time(sender, sender) > MIN_ASYMMETRY * get_time(receiver, receiver)
        {
            let [own_time, receiver_time] = [sender, receiver].map(|it| stages[it].0[Resource::Downlink as usize]);
            let uplink_time = &mut corrected_stages[sender].0[Resource::Uplink as usize];
            *uplink_time = own_time.max(receiver_time.min(get_time(sender, receiver) as u32)).max(*uplink_time);
        }
    }
    corrected_stages
}

/// `depth` steps are in flight, in each of which a replica has `microbatch_count` microbatches.
fn find_bottleneck(
    stages: &[ResourceTimes],
    step_seconds: f64,
    depth: f64,
    microbatch_count: f64,
) -> Option<Bottleneck> {
    let stages = correct_uplink_times(stages);
    let get_seconds = |stage_index: usize, resource: Resource| {
        let seconds = stages[stage_index].get_seconds(resource);
        let mut senders = stages.iter().take(stage_index + 2).skip(stage_index.saturating_sub(1));
        let is_negligible = match resource {
            Resource::Downlink => senders.any(|it| seconds < MIN_DOWNLINK_RATIO * it.get_seconds(Resource::Uplink)),
            Resource::Disk => seconds < MIN_DISK_FRACTION * step_seconds,
            _ => false,
        };
        if is_negligible { 0.0 } else { seconds }
    };
    let candidates = Resource::ALL.into_iter().filter_map(|resource| {
        let times = (0..stages.len()).map(|stage_index| (stage_index, get_seconds(stage_index, resource)));
        let total_seconds = times.clone().map(|(_, seconds)| seconds).sum::<f64>();
        let (stage_index, max_seconds) = times.rev().max_by(|left, right| left.1.total_cmp(&right.1))?;
        let seconds = match resource {
            Resource::Latency => total_seconds / depth,
            Resource::Disk => max_seconds,
            // One microbatch also passes through each other stage.
            _ => max_seconds + (total_seconds - max_seconds) / microbatch_count / depth,
        };
        Some((seconds, Bottleneck { stage_index, resource, milliseconds: (seconds * 1e3).round() as u32 }))
    });
    let longest = candidates.max_by(|left, right| left.0.total_cmp(&right.0));
    longest.filter(|(seconds, _)| *seconds > 0.0).map(|(_, bottleneck)| bottleneck)
}

/// Returns the coordinator's result, if every stage has reported its times.
pub(super) fn find_run_bottleneck(ledger: &Ledger, stages: &[ResourceTimes], step: Duration) -> Option<Bottleneck> {
    let replica_count =
        ledger.replicas.iter().map(|replicas| replicas.len()).sum::<usize>() as f64 / stages.len() as f64;
    let microbatch_count = (f64::from(ledger.get_config().get_microbatch_count()) / replica_count).max(1.0);
    find_bottleneck(stages, step.as_secs_f64(), ledger.get_target_depth().max(1) as f64, microbatch_count)
        .filter(|_| stages.len() == ledger.get_stage_count())
}

/// Passes the coordinator's result through the leads to every node, so that `status` needs no request.
#[derive(Default)]
pub(crate) struct BottleneckRelay {
    /// The last result, and when it arrived.
    latest: Option<(Bottleneck, Instant)>,
}

impl BottleneckRelay {
    pub fn is_broadcast_due(&self, now: Instant) -> bool {
        self.latest.is_none_or(|(_, time)| now - time >= BROADCAST_INTERVAL)
    }

    /// Records `bottleneck`, and passes it to `recipients` unless the previous one has only just arrived.
    pub fn relay_bottleneck(&mut self, context: &mut Context, bottleneck: Bottleneck, recipients: Vec<MemberId>) {
        let is_repeated = self.latest.is_some_and(|(_, time)| context.now - time < BROADCAST_INTERVAL / 2);
        if !is_repeated && bottleneck.stage_index < context.ledger.get_stage_count() {
            self.latest = Some((bottleneck, context.now));
            let message = Message::Control(ControlMessage::Bottleneck(bottleneck));
            recipients.into_iter().for_each(|recipient| context.send(recipient, message.clone()));
        }
    }

    /// A run that waits for a quorum has no step that a resource could limit.
    pub fn get_bottleneck(&self, ledger: &Ledger, now: Instant, timeout_margin: Duration) -> Option<Bottleneck> {
        let is_running =
            ledger.is_training() && (0..ledger.get_stage_count()).all(|it| ledger.has_available_quorum(it));
        self.latest.filter(|(_, time)| is_running && now - *time < MAX_AGE + timeout_margin).map(|(result, _)| result)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Milliseconds of compute, uplink, downlink, disk and latency.
    const TYPICAL_STAGE: [u32; 5] = [20, 30, 35, 10, 40];

    fn find_resource(stages: [[u32; 5]; 4], step_seconds: f64, depth: f64) -> (usize, Resource) {
        let stages = stages.map(|milliseconds| ResourceTimes(milliseconds.map(|time| time * 1000), [0; 3]));
        let bottleneck = find_bottleneck(&stages, step_seconds, depth, 8.0).unwrap();
        (bottleneck.stage_index, bottleneck.resource)
    }

    #[test]
    fn name_each_slow_resource_and_its_stage() {
        for resource in Resource::ALL {
            let mut stages = [TYPICAL_STAGE; 4];
            stages[2][resource as usize] = 900;
            assert_eq!(find_resource(stages, 1.0, 1.0), (2, resource));
        }
    }

    #[test]
    fn blame_a_slow_sender_for_long_receptions() {
        let stages = [TYPICAL_STAGE, [20, 30, 950, 10, 40], [20, 900, 400, 10, 40], [20, 30, 950, 10, 40]];
        assert_eq!(find_resource(stages, 1.0, 1.0), (2, Resource::Uplink));
    }

    #[test]
    fn tell_a_slow_uplink_from_a_slow_downlink_without_the_senders_estimate() {
        for (slow_index, resource) in (0..4).flat_map(|index| [(index, Resource::Uplink), (index, Resource::Downlink)])
        {
            let stages = [0_usize, 1, 2, 3].map(|receiver| {
                let receptions = [0, 1, 2].map(|index| match (receiver + index).checked_sub(1).filter(|it| *it < 4) {
                    Some(sender) if slow_index == if resource == Resource::Uplink { sender } else { receiver } => {
                        600_000
                    }
                    sender => sender.map_or(0, |_| 10_000),
                });
                let mut busy_times = TYPICAL_STAGE.map(|time| time * 1000);
                busy_times[Resource::Downlink as usize] = receptions.iter().sum();
                ResourceTimes(busy_times, receptions)
            });
            let bottleneck = find_bottleneck(&stages, 2.0, 1.0, 8.0).unwrap();
            assert_eq!((bottleneck.stage_index, bottleneck.resource), (slow_index, resource));
        }
    }

    #[test]
    fn ignore_a_disk_that_keeps_up() {
        assert_eq!(find_resource([[20, 30, 35, 200, 40]; 4], 0.3, 1.0), (0, Resource::Latency));
    }

    #[test]
    fn steps_in_flight_hide_the_latency() {
        assert_eq!(find_resource([TYPICAL_STAGE; 4], 0.2, 1.0), (0, Resource::Latency));
        assert_eq!(find_resource([TYPICAL_STAGE; 4], 0.04, 6.0), (0, Resource::Uplink));
    }
}
