//! Open members are bounded in number and count toward no quorum.

use std::collections::BTreeSet;
use std::time::Duration;

use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::ledger_driver::LedgerDriver;
use super::signed_restarts::create_restart;

#[test]
fn run_forms_only_with_vetted_replicas_in_its_unguarded_stage() {
    let mut cluster = TestCluster::start(create_config(3, 2));
    let members = [false, false, false, true, true, true].map(|is_vetted| cluster.invite_node(is_vetted));
    cluster.wait_until(|cluster| members.iter().all(|index| cluster.is_serving(*index)));
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(cluster.ledger.next_epoch, 0);

    cluster.invite_node(true);
    cluster.wait_for_steps(1);
    assert_eq!((cluster.ledger.replicas[1].len(), cluster.ledger.get_quorum_replicas(1).count()), (5, 2));
}

#[test]
fn draw_bounds_open_members_and_sends_vetted_ones_to_their_stage() {
    let mut driver = LedgerDriver::form(create_config(3, 3), 1);
    let vetted_member = *driver.ledger.replicas[1].first().unwrap();
    assert_eq!(driver.admit_identities(&[false; 50]).len(), 32);
    driver.update_replicas(&BTreeSet::from([vetted_member]));
    let expected_warning = "unguarded stage 1 needs vetted volunteers: it has 2 of 3 vetted members";
    assert_eq!(driver.ledger.get_admission_warnings(), [expected_warning]);
    let joiners = driver.admit_identities(&[false, true]);
    assert_eq!((joiners.len(), driver.get_stages(joiners)), (1, [1].into()));
}

#[test]
fn open_reporters_cannot_evict_a_vetted_replica() {
    let mut driver = LedgerDriver::form(create_config(3, 5), 1);
    let target = *driver.ledger.replicas[1].first().unwrap();
    let reporters = driver.admit_identities(&[false; 10]);
    driver.update_replicas(&BTreeSet::new());
    let ledger = &mut driver.ledger;
    for reporter in reporters {
        ledger.set_availability(target, true);
        ledger.index += 1;
        ledger.record_invalid_tensor(reporter, target, ledger.index, None);
    }
    assert!(ledger.admission.is_active(target));
}

#[test]
fn open_members_do_not_count_toward_a_ratification() {
    let mut config = create_config(3, 3);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    let absent = [2, cluster.list_replicas(1)[0], cluster.list_replicas(2)[0]];
    let open_members: Vec<_> = (0..5).map(|_| cluster.invite_node(false)).collect();
    cluster.wait_until(|cluster| open_members.iter().all(|index| cluster.is_serving(*index)));
    absent.iter().for_each(|index| cluster.stop_node(*index));
    let joiner = cluster.invite_node(false);
    let has_reason = |cluster: &TestCluster| {
        let reasons = cluster.get_status(0).warnings.concat();
        reasons.contains("needs 7 of the last 9 ratified validators")
    };
    cluster.wait_until(has_reason);

    absent[1..].iter().for_each(|index| cluster.restart_node(*index));
    cluster.wait_until(|cluster| cluster.is_serving(joiner));
    assert!(!has_reason(&cluster));
}

#[test]
fn recovery_continues_a_stage_that_only_open_replicas_hold() {
    for accepts_loss in [false, true] {
        let mut cluster = TestCluster::form(create_config(3, 3));
        let mut lost = cluster.list_replicas(1);
        lost.extend(cluster.list_replicas(2).first().filter(|_| accepts_loss));
        let holders = [(); 2].map(|()| cluster.invite_node(false));
        cluster.wait_until(|cluster| holders.iter().all(|index| cluster.is_serving(*index)));
        cluster.execute_action(0, FounderAction::Pause);
        cluster.run_for(Duration::from_secs(2));
        let saved = cluster.ledger.get_saved_version(1);
        lost.iter().for_each(|index| cluster.stop_node(*index));
        cluster.execute_action(0, create_restart(&cluster, (1, &[0, 1, 2]), None, accepts_loss));
        assert_eq!(cluster.ledger.get_saved_version(1), saved);

        (0..4).for_each(|_| _ = cluster.invite_node(true));
        cluster.execute_action(0, FounderAction::Resume);
        cluster.wait_for_steps(2);
    }
}
