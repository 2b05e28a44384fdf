//! An open bug of the monthly traffic cap, and a control without its trigger.

use futures_util::FutureExt;
use shapeshift_network::NetworkConfig;

use super::*;

const CAP_BYTES: u64 = 1 << 30;

/// Polls the controls once during a handover that has not succeeded, with `spent_bytes` of the month's traffic.
async fn assert_pause_waits_for_handover(spent_bytes: u64) {
    let temporary_directory = tempfile::tempdir().unwrap();
    let limits = Limits { monthly_traffic_bytes: Some(CAP_BYTES), ..Limits::default() };
    let settings = NodeSettings { limits: limits.clone(), ..NodeSettings::default() };
    let controls = Controls::open(NodeDirectory(temporary_directory.path().into()), PublicKey([1; 32]), settings);
    let (network, _incoming) = Network::bind(NetworkConfig::new([1; 32], [0; 32], 0)).await.unwrap();
    let monitor = ControlMonitor { controls: controls.unwrap(), network, initial_limits: limits };
    monitor.controls.state.lock().traffic.add_bytes(Local::now(), spent_bytes);
    assert!(monitor.controls.get_state().pause_reason.is_some());
    monitor.controls.changed.notify_one();
    let restart_reason = monitor.wait_for_forced_restart(Duration::ZERO).now_or_never();
    assert_eq!(restart_reason, None, "known issue: a spent cap ends the wait for a handover");
}

#[tokio::test]
async fn pause_waits_for_the_handover_within_the_reserve_of_the_cap() {
    assert_pause_waits_for_handover(CAP_BYTES - CAP_BYTES / CAP_RESERVE_DIVISOR / 2).await;
}

#[tokio::test]
#[should_panic(expected = "known issue: a spent cap ends the wait for a handover")]
async fn known_issue_pause_waits_for_the_handover_after_the_cap_is_spent() {
    assert_pause_waits_for_handover(CAP_BYTES).await;
}
