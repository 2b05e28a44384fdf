//! A run that saves steps can also confirm them to users.

use std::time::Duration;

use shapeshift_protocol::Input;
use shapeshift_simulator::scripted::{TestCluster, create_config};

#[test]
fn bare_majorities_confirm_long_after_a_change_of_the_replica_sets() {
    let mut config = create_config(2, 4);
    config.membership.eviction_timeout = Duration::from_secs(3600);
    let mut cluster = TestCluster::form(config);
    for stage_index in 0..2 {
        let departing = cluster.list_replicas(stage_index)[3];
        cluster.handle_input(departing, Input::Leave);
        cluster.wait_for_exit(departing);
        cluster.wait_until(|cluster| cluster.list_replicas(stage_index).len() == 3);
    }
    cluster.run_for(Duration::from_secs(10));
    (0..2).for_each(|stage_index| cluster.stop_node(cluster.list_replicas(stage_index)[2]));
    cluster.wait_for_steps(3);

    let ledger_index = cluster.get_status(0).ledger_index;
    cluster.handle_input(0, Input::ConfirmLedger);
    cluster.wait_until(|cluster| cluster.get_status(0).confirmed_ledger_index >= ledger_index);
}
