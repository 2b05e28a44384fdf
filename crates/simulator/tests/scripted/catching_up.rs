//! A joiner reaches a stage that moves faster than its round trip, and one that has moved far during its download.

use std::collections::VecDeque;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use shapeshift_protocol::blob::CHUNK_SIZE;
use shapeshift_protocol::io::{LinkState, TICK_INTERVAL, TransferSpool};
use shapeshift_protocol::ledger::Command;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::message::{Priority, TransferMessage};
use shapeshift_protocol::version::Digest;
use shapeshift_protocol::{Input, Message, restore_stored_version};
use shapeshift_simulator::scripted::{TestCluster, create_config};
use shapeshift_storage::DirectorySpool;

type HeldMessage = (usize, usize, Message);

/// Returns a training cluster, and the messages from and to later nodes that `is_held` withholds.
fn form_cluster(is_held: fn(&Message) -> bool) -> (TestCluster, mpsc::Receiver<HeldMessage>) {
    let mut config = create_config(2, 3);
    (config.training.steps, config.membership.eviction_timeout) = (1_000_000, Duration::from_secs(3600));
    config.rotation.interval = Duration::from_secs(30);
    let (mut cluster, (held_sender, held_messages)) = (TestCluster::form(config), mpsc::channel());
    let node_count = cluster.nodes.len();
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        let is_selected = sender.max(recipient) >= node_count && is_held(message);
        !is_selected || held_sender.send((sender, recipient, message.clone())).is_err()
    });
    (cluster, held_messages)
}

const ONE_WAY_TICK_COUNT: usize = 7;

/// Delivers `held_messages` after `ONE_WAY_TICK_COUNT` ticks. Returns whether `is_finished` held within 1,200 ticks.
fn run_with_delay(
    cluster: &mut TestCluster,
    held_messages: &mpsc::Receiver<HeldMessage>,
    mut is_finished: impl FnMut(&mut TestCluster) -> bool,
) -> bool {
    let mut in_transit = vec![Vec::new(); ONE_WAY_TICK_COUNT];
    (0..1200).any(|tick_index| {
        cluster.run_for(TICK_INTERVAL);
        let slot = &mut in_transit[tick_index % ONE_WAY_TICK_COUNT];
        for (sender, recipient, message) in std::mem::replace(slot, held_messages.try_iter().collect()) {
            cluster.handle_input(recipient, Input::Message { peer: cluster.nodes[sender].identity, message });
        }
        is_finished(cluster)
    })
}

#[test]
fn catch_up_with_steps_that_are_shorter_than_a_round_trip() {
    let (mut cluster, held_messages) = form_cluster(|_| true);
    let first_step = cluster.ledger.get_saved_step();
    cluster.run_for(20 * ONE_WAY_TICK_COUNT as u32 * TICK_INTERVAL);
    assert!(cluster.ledger.get_saved_step() > first_step + 10);
    let joiner = cluster.invite_node(true);
    let has_joined = run_with_delay(&mut cluster, &held_messages, |cluster| cluster.is_serving(joiner));
    assert!(has_joined, "{:?}", cluster.get_status(joiner));
}

#[test]
fn catch_up_while_bulk_messages_overtake_control_messages() {
    let (mut cluster, held_messages) = form_cluster(|_| true);
    let (joiner, mut in_transit) = (cluster.invite_node(true), Vec::new());
    let has_joined = (0..1200).any(|tick_index| {
        cluster.run_for(TICK_INTERVAL);
        let get_delay = |message: &Message| if message.get_priority() == Priority::Bulk { 5 } else { 7 };
        in_transit.extend(held_messages.try_iter().map(|held| (tick_index + get_delay(&held.2), held)));
        for (_, (sender, recipient, message)) in in_transit.extract_if(.., |(due_index, _)| *due_index == tick_index) {
            cluster.handle_input(recipient, Input::Message { peer: cluster.nodes[sender].identity, message });
        }
        cluster.is_serving(joiner)
    });
    assert!(has_joined, "{:?}", cluster.get_status(joiner).activity);
}

/// Returns the time after which a joiner becomes a replica, unless that exceeds 120 s. Its downlink carries
/// `link_capacity` chunks a step, and an update is one chunk.
fn join_over_long_link(round_trip_time: Duration, link_capacity: f64) -> Option<Duration> {
    let (mut cluster, held_messages) = form_cluster(|_| true);
    cluster.wait_for_steps(2);
    let start_time = cluster.elapsed;
    cluster.wait_for_steps(20);
    let step_duration = (cluster.elapsed - start_time) / 20;
    let (joiner, start_time) = (cluster.invite_node(true), cluster.elapsed);
    let (mut in_transit, mut downlink_time) = (Vec::new(), start_time);
    while cluster.elapsed - start_time < Duration::from_secs(120) {
        let link = LinkState { round_trip_time, ..LinkState::default() };
        let peers = cluster.nodes[..joiner].iter().map(|node| (node.identity, link)).collect();
        cluster.handle_input(joiner, Input::Links { peers, uplink_bytes_per_second: None });
        cluster.run_for(TICK_INTERVAL);
        let now = cluster.elapsed;
        for (sender, recipient, message) in held_messages.try_iter() {
            if let Message::Transfer(TransferMessage::Chunk { bytes: Some(_), .. }) = message {
                downlink_time = downlink_time.max(now) + step_duration.div_f64(link_capacity);
            }
            let is_queued = recipient == joiner && message.get_priority() == Priority::Bulk;
            let send_time = if is_queued { downlink_time.max(now) } else { now };
            in_transit.push((send_time + round_trip_time / 2, sender, recipient, message));
        }
        for (_, sender, recipient, message) in in_transit.extract_if(.., |(arrival_time, ..)| *arrival_time <= now) {
            cluster.handle_input(recipient, Input::Message { peer: cluster.nodes[sender].identity, message });
        }
        if cluster.list_replicas(cluster.nodes[joiner].stage_index.unwrap_or(0)).contains(&joiner) {
            return Some(now - start_time);
        }
    }
    None
}

#[test]
fn join_at_round_trips_above_one_second() {
    for milliseconds in [1200, 2000] {
        let join_duration = join_over_long_link(Duration::from_millis(milliseconds), 100.0);
        assert!(join_duration.is_some(), "no join at a round trip of {milliseconds} ms");
    }
}

#[test]
fn join_over_a_long_downlink_that_short_steps_fill_to_40_percent() {
    assert!(join_over_long_link(Duration::from_millis(600), 2.5).is_some());
}

#[test]
#[should_panic(expected = "known issue: a subscriber also requests the updates that are pushed to it")]
fn known_issue_join_over_a_long_downlink_that_short_steps_fill_to_70_percent() {
    let join_duration = join_over_long_link(Duration::from_millis(600), 1.0 / 0.7);
    assert!(join_duration.is_some(), "known issue: a subscriber also requests the updates that are pushed to it");
}

#[test]
fn distant_replacement_says_why_it_waits_and_joins_at_the_eviction() {
    let mut config = create_config(2, 3);
    (config.training.steps, config.membership.eviction_timeout) = (1_000_000, Duration::from_secs(20));
    config.rotation.interval = Duration::from_secs(3600);
    let (mut cluster, (held_sender, held_messages)) = (TestCluster::form(config), mpsc::channel());
    cluster.wait_for_steps(2);
    let replacement = cluster.invite_node(true);
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        let is_distant = [sender, recipient].contains(&replacement);
        !is_distant || held_sender.send((sender, recipient, message.clone())).is_err()
    });
    let (mut has_reason, mut stopped) = (false, None);
    let has_joined = run_with_delay(&mut cluster, &held_messages, |cluster| {
        if let Some(stage_index) = cluster.nodes[replacement].stage_index.filter(|_| stopped.is_none()) {
            stopped = cluster.list_replicas(stage_index).into_iter().rfind(|index| cluster.leader != Some(*index));
            cluster.stop_node(stopped.unwrap());
        }
        let wait_reasons = cluster.get_status(replacement).wait_reasons;
        has_reason |= wait_reasons.iter().any(|it| it.contains("has caught up"));
        // The replacement's own ledger trails by the delay.
        cluster.is_serving(replacement) && wait_reasons.is_empty()
    });
    assert!(has_joined && has_reason, "{:?}", cluster.get_status(replacement));
}

/// Returns a joiner's availability at each tick of 100 steps. The tensors and chunks that it receives wait in the queue
/// that `select_link` names for their sender, and each queue carries `link_capacity` times the rate of the updates.
fn join_over_narrow_links(
    (ffn_width, job_milliseconds): (usize, u64),
    link_capacity: f64,
    select_link: fn(usize, &Message) -> Option<usize>,
) -> Vec<bool> {
    let mut config = create_config(2, 3);
    (config.model.width, config.model.ffn_width) = (16, ffn_width);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config.clone());
    (0..cluster.nodes.len()).for_each(|index| cluster.set_job_duration(index, Duration::from_millis(job_milliseconds)));
    // The links have no room for activations, so the joiner gets no work.
    cluster.entry_filter = Box::new(|ledger, bytes| {
        let mut commands = ledger.decode_entry(&bytes).unwrap();
        commands.retain(|command| !matches!(command, Command::SetPlan(_)));
        ledger.encode_entry(&commands).into()
    });
    cluster.wait_for_steps(2);
    let start_time = cluster.elapsed;
    (0..20).for_each(|_| cluster.wait_for_steps(1));
    let ticks_per_step = (cluster.elapsed - start_time).div_duration_f64(20 * TICK_INTERVAL);

    let (joiner, (held_sender, held_messages)) = (cluster.invite_node(true), mpsc::channel());
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        let is_large = matches!(message.get_priority(), Priority::Tensor | Priority::Bulk);
        let link_index = select_link(sender, message).filter(|_| recipient == joiner && is_large);
        link_index.is_none_or(|link_index| held_sender.send((link_index, sender, message.clone())).is_err())
    });
    cluster.wait_until(|cluster| cluster.nodes[joiner].stage_index.is_some());
    let codec = config.get_stage_config(cluster.nodes[joiner].stage_index.unwrap()).create_gradient_codec();
    let bytes_per_tick = link_capacity * codec.get_max_byte_count(0..codec.get_block_count()) as f64 / ticks_per_step;
    let mut links = vec![(VecDeque::new(), 0.0); cluster.nodes.len()];
    let run_tick = |_| {
        cluster.run_for(TICK_INTERVAL);
        for (link_index, sender, message) in held_messages.try_iter() {
            links[link_index].0.push_back((message.encode().len() as f64, sender, message));
        }
        for (queue, byte_credit) in &mut links {
            *byte_credit = if queue.is_empty() { 0.0 } else { *byte_credit + bytes_per_tick };
            while let Some((byte_count, sender, message)) = queue.pop_front_if(|queued| queued.0 <= *byte_credit) {
                *byte_credit -= byte_count;
                cluster.handle_input(joiner, Input::Message { peer: cluster.nodes[sender].identity, message });
            }
        }
        cluster.ledger.is_available(cluster.get_member_id(joiner).unwrap())
    };
    (0..(100.0 * ticks_per_step) as usize).map(run_tick).collect()
}

fn assert_lasting_availability(availability: &[bool]) {
    let periods = Vec::from_iter(availability.chunk_by(bool::eq).map(|period| (period[0], period.len())));
    let is_lasting = !availability[availability.len() / 2..].contains(&false);
    assert!(is_lasting, "availability and its duration in ticks: {periods:?}");
}

#[test]
fn catch_up_from_sources_that_each_have_little_spare_uplink() {
    let select_uplink = |sender, message: &Message| (message.get_priority() == Priority::Bulk).then_some(sender);
    assert_lasting_availability(&join_over_narrow_links((4096, 50), 0.5, select_uplink));
}

#[test]
fn catch_up_on_a_downlink_that_the_updates_almost_fill() {
    assert_lasting_availability(&join_over_narrow_links((512, 50), 1.0 / 0.94, |_, _| Some(0)));
}

#[test]
fn stay_available_on_a_downlink_that_needs_seconds_for_an_update() {
    assert_lasting_availability(&join_over_narrow_links((512, 300), 1.0 / 0.7, |_, _| Some(0)));
}

#[test]
fn tell_a_replica_that_its_lag_grows() {
    let (mut cluster, _) = form_cluster(|_| false);
    let index = cluster.invite_node(true);
    cluster.wait_until(|cluster| cluster.get_status(index).held_position.is_some());
    let (held_sender, held_messages) = mpsc::channel();
    cluster.interceptor = Box::new(move |sender, recipient, message| {
        recipient != index
            || message.get_priority() != Priority::Bulk
            || held_sender.send((sender, message.clone())).is_err()
    });
    let has_reason =
        |cluster: &TestCluster| cluster.get_status(index).wait_reasons.iter().any(|it| it.contains("cannot catch up"));
    cluster.wait_until(has_reason);
    drop(held_messages);
    cluster.wait_until(|cluster| cluster.is_serving(index));
    assert!(!has_reason(&cluster));
}

#[test]
fn replay_a_long_history_from_the_disks_of_the_sources() {
    const STEP_COUNT: u64 = 1100;
    let (mut cluster, held_messages) =
        form_cluster(|message| matches!(message, Message::Transfer(TransferMessage::Chunk { .. })));
    let directory = tempfile::tempdir().unwrap();
    let spool = Arc::new(DirectorySpool::open(directory.path().join("spool")).unwrap());
    for index in 0..cluster.nodes.len() {
        cluster.handle_input(index, Input::Spool(TransferSpool { files: spool.clone(), memory_byte_limit: 0 }));
    }
    let (joiner, rotation_count) = (cluster.invite_node(true), cluster.ledger.rotation_count);
    cluster.wait_until(|cluster| cluster.get_status(joiner).download.is_some());
    (0..STEP_COUNT).for_each(|_| cluster.wait_for_steps(1));
    assert!(cluster.ledger.rotation_count > rotation_count + 1);
    assert!(directory.path().join("spool").read_dir().unwrap().count() as u64 > STEP_COUNT);

    drop(held_messages);
    // A source that never had the joiner's snapshot offers a later one, which the joiner must not download.
    let mut later_snapshots = Vec::new();
    cluster.interceptor = Box::new(move |_, _, message| {
        match message {
            Message::Transfer(TransferMessage::Snapshot { blob_id, .. }) if blob_id.version.position.step >= 100 => {
                later_snapshots.push(*blob_id);
            }
            Message::Transfer(TransferMessage::ChunkRequest { blob_id, .. }) => {
                assert!(!later_snapshots.contains(blob_id), "the joiner needed another snapshot: {blob_id:?}");
            }
            _ => {}
        }
        true
    });
    cluster.wait_until(|cluster| cluster.is_serving(joiner));
    cluster.wait_until(|_| spool.count_bytes() == 0);
}

#[test]
fn resume_a_download_that_the_first_release_began() {
    let mut config = create_config(2, 3);
    (config.model.width, config.model.ffn_width) = (64, 512);
    let mut cluster = TestCluster::form(config.clone());
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(1));
    let (index, version) = (cluster.list_replicas(1)[2], cluster.ledger.get_saved_version(1).unwrap());
    let state = restore_stored_version(&cluster.read_disk(index), &cluster.ledger.genesis, 1, version).unwrap();
    let snapshot = state.to_safetensors(version.position.step, version.position.epoch);
    let digests: Vec<_> = snapshot.chunks(CHUNK_SIZE).map(|chunk| Digest::from_content(chunk).0).collect();
    // Format 1, then postcard: the header, and chunk 1 with a length of 2^18.
    let (position, chunk_count) = ([version.position.step as u8, version.position.epoch as u8], [digests.len() as u8]);
    let header = [&[1, 0][..], &position, &version.digest.0, &chunk_count, digests.as_flattened()].concat();
    let chunk = [&[1, 1, 1, 0x80, 0x80, 0x10], &snapshot[CHUNK_SIZE..2 * CHUNK_SIZE]].concat();
    cluster.stop_node(index);
    cluster.edit_disk(index, |disk| {
        disk.files.clear();
        disk.logs.retain(|name, _| !name.starts_with("stage-"));
        disk.logs.insert("download.log".into(), vec![header.into(), chunk.into()]);
        *disk = shapeshift_migration::migrate_contents(std::mem::take(disk)).unwrap();
    });
    let (request_sender, requested_indices) = mpsc::channel();
    cluster.interceptor = Box::new(move |_, _, message| {
        if let Message::Transfer(TransferMessage::ChunkRequest { chunk_index, .. }) = message {
            request_sender.send(*chunk_index).unwrap();
        }
        true
    });
    cluster.restart_node(index);
    cluster.wait_until(|cluster| cluster.is_serving(index));
    let expected_indices = Vec::from_iter((0..digests.len()).filter(|chunk_index| *chunk_index != 1));
    assert_eq!(Vec::from_iter(requested_indices.try_iter()), expected_indices);
    assert!(!cluster.read_disk(index).logs.contains_key("download.log"));
}

/// A stale stage would take the aborted weights for the version of step 0, and run the passes of early steps on them.
#[test]
fn discard_initial_weights_that_are_finished_after_their_abort() {
    let mut cluster = TestCluster::start(create_config(2, 3));
    for _ in 0..cluster.run.count_formation_volunteers() {
        cluster.invite_node(true);
    }
    let slow = 2;
    cluster.interceptor =
        Box::new(move |_, recipient, message| recipient != slow || !matches!(message, Message::Transfer(_)));
    for index in 0..cluster.nodes.len() {
        cluster.set_job_duration(index, Duration::from_secs(if index == slow { 30 } else { 2 }));
    }
    cluster
        .wait_until(|cluster| cluster.ledger.rotation.as_ref().is_some_and(|it| !it.seed_commitments.contains(&None)));
    cluster.run_for(Duration::from_millis(500));
    cluster.set_job_duration(slow, Duration::ZERO);
    cluster.execute_action(0, FounderAction::Pause);
    cluster.wait_until(|cluster| cluster.ledger.saved.is_some());
    let saved_position = cluster.ledger.get_saved_position();
    assert!(saved_position.is_some_and(|position| position.epoch > 0));
    cluster.written_bytes = Some(Vec::new());
    cluster.wait_until(|cluster| cluster.get_status(slow).held_position == saved_position);
    let events = cluster.written_bytes.iter().flatten().map(|bytes| String::from_utf8_lossy(bytes));
    let versions = Vec::from_iter(events.filter(|event| event.starts_with("VersionComputed")));
    assert!(versions.iter().any(|event| event.contains("attempt: 0")), "{versions:?}");
    assert!(versions.len() >= 2 && versions.iter().all(|event| event.contains("parent: None")), "{versions:?}");
}
