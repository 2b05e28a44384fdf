//! The control plane under slow commits, growing round trips and overload.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::mpsc;
use std::time::Duration;

use shapeshift_protocol::io::TICK_INTERVAL;
use shapeshift_protocol::ledger::Command;
use shapeshift_protocol::{Input, Message};
use shapeshift_simulator::scripted::{TestCluster, create_config};

fn form_cluster() -> TestCluster {
    let mut config = create_config(3, 4);
    (config.training.max_unsaved_steps, config.membership.eviction_timeout) = (6, Duration::from_secs(3600));
    TestCluster::form(config)
}

/// Runs `phases`, each a one-way delay, a timeout margin and a duration in milliseconds, and asserts that every replica
/// stays available. Returns each phase's number of control messages.
fn run_phases(phases: &[[u64; 3]]) -> Vec<usize> {
    observe_phases(phases, |cluster, phase| {
        assert!(cluster.ledger.members.values().all(|member| member.is_available), "a false failure in {phase:?}");
    })
}

/// Like `run_phases`, but calls `observe_tick` instead of asserting.
fn observe_phases(phases: &[[u64; 3]], mut observe_tick: impl FnMut(&TestCluster, &[u64; 3])) -> Vec<usize> {
    let (mut cluster, (message_sender, messages), mut in_transit) = (form_cluster(), mpsc::channel(), VecDeque::new());
    cluster.interceptor =
        Box::new(move |sender, recipient, message| message_sender.send((sender, recipient, message.clone())).is_err());
    let run_phase = |phase: &[u64; 3]| {
        let [delay, margin, duration] = phase.map(Duration::from_millis);
        let (end_time, mut control_count) = (cluster.elapsed + duration, 0);
        while cluster.elapsed < end_time {
            (0..cluster.nodes.len()).for_each(|index| cluster.set_timeout_margin(index, margin));
            cluster.run_round(TICK_INTERVAL);
            in_transit.extend(messages.try_iter().map(|message| (cluster.elapsed + delay, message)));
            while let Some((_, (sender, recipient, message))) = in_transit.pop_front_if(|it| it.0 <= cluster.elapsed) {
                control_count += usize::from(matches!(message, Message::Control(_)));
                cluster.handle_input(recipient, Input::Message { peer: cluster.nodes[sender].identity, message });
            }
            observe_tick(&cluster, phase);
        }
        control_count
    };
    phases.iter().map(run_phase).collect()
}

#[test]
fn doubling_round_trips_causes_no_false_failure() {
    run_phases(&[[50, 0, 10_000], [100, 0, 10_000], [200, 0, 10_000], [400, 0, 10_000]]);
}

#[test]
fn leads_stop_changing_when_every_round_trip_is_long() {
    let (last_phase, mut leads) = ([650, 0, 30_000], Vec::new());
    observe_phases(&[[650, 0, 60_000], last_phase], |cluster, phase| {
        if *phase == last_phase {
            leads.push(Vec::from_iter((0..cluster.nodes.len()).filter(|index| cluster.get_status(*index).is_lead)));
        }
    });
    leads.dedup();
    assert_eq!(leads.len(), 1, "{leads:?}");
}

#[test]
fn overload_lowers_the_control_traffic_without_a_false_failure() {
    let counts = run_phases(&[[50, 0, 20_000], [50, 8000, 1000], [3000, 8000, 20_000]]);
    assert!(4 * counts[2] < counts[0], "control messages by phase: {counts:?}");
}

/// Nothing commits during the overload, so a false failure can reach the ledger only in the last phase.
#[test]
fn delay_above_the_largest_margin_causes_no_false_failure() {
    let (last_phase, mut saved_steps, mut has_false_failure) = ([50, 10_000, 90_000], Vec::new(), false);
    let phases = [[50, 0, 20_000], [3000, 10_000, 20_000], [20_000, 10_000, 90_000], last_phase];
    observe_phases(&phases, |cluster, phase| {
        has_false_failure |= cluster.ledger.members.values().any(|member| !member.is_available);
        assert!(!has_false_failure || *phase == last_phase, "a false failure in {phase:?}");
        saved_steps.extend((*phase == last_phase).then(|| cluster.ledger.get_saved_step()));
    });
    assert!(saved_steps.last() > Some(&(saved_steps[0] + 6)), "training has not resumed after the overload");
    assert!(!has_false_failure, "a delay above the largest timeout margin makes live replicas unavailable");
}

#[test]
fn one_entry_saves_every_step_that_is_ready() {
    let (mut cluster, max_save_count) = (form_cluster(), Rc::new(Cell::new(0)));
    let recorded_count = max_save_count.clone();
    // Saves commit only in sixes, as they would behind a slow consensus round.
    cluster.entry_filter = Box::new(move |ledger, bytes| {
        let mut commands = ledger.decode_entry(&bytes).unwrap();
        let save_count = commands.iter().filter(|command| matches!(command, Command::Save(_))).count();
        commands.retain(|command| save_count == 6 || !matches!(command, Command::Save(_)));
        recorded_count.update(|count| count.max(save_count));
        ledger.encode_entry(&commands).into()
    });
    cluster.wait_for_steps(18);
    assert_eq!(max_save_count.get(), 6);
}

#[test]
fn coordinator_with_a_timeout_margin_survives_the_longest_eviction_timeout() {
    let mut config = create_config(2, 3);
    config.membership.eviction_timeout = Duration::from_secs(u64::MAX);
    let mut cluster = TestCluster::form(config);
    (0..cluster.nodes.len()).for_each(|index| cluster.set_timeout_margin(index, Duration::from_secs(2)));
    cluster.wait_for_steps(10);
}
