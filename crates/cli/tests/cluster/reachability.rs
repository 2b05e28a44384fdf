//! P5 with links that are cut between some pairs only, and what `status` says about them.

use shapeshift_network::LinkConditions;

use crate::harness::{NodeEntry, Workspace, wait_for};
use crate::outages::{ENDLESS_RUN, set_link_conditions};

fn cut_links(workspace: &Workspace, node: &NodeEntry, peers: &[NodeEntry]) {
    let get_port = |peer: &NodeEntry| {
        let status = workspace.wait_for_status(&peer.data_dir, |_| true);
        status["addresses"][0].as_str().unwrap().rsplit(':').next().unwrap().parse().unwrap()
    };
    let conditions = LinkConditions { blocked_ports: peers.iter().map(get_port).collect(), ..Default::default() };
    set_link_conditions(node, conditions);
}

#[test]
fn saves_and_rotates_while_the_coordinator_is_cut_off_from_a_stage() {
    let workspace = Workspace::new();
    // A measured plan may give the coordinator no microbatch, and then it needs no quarantine.
    workspace.append_config("routing = \"random\"\n[membership]\neviction_timeout = \"1h\"");
    let mut local = workspace.spawn_local(ENDLESS_RUN);
    local.wait_for_step(3);
    let status = workspace.wait_for_status("cluster", |status| status["is_coordinator"] == true);
    let coordinator = workspace.read_nodes().into_iter().find(|node| status["coordinator"] == node.identity).unwrap();
    let peers = workspace.read_stage_nodes(1);
    cut_links(&workspace, &coordinator, &peers);
    workspace.wait_for_status(&coordinator.data_dir, |status| status["activity"].to_string().contains("quarantined"));
    workspace.wait_for_progress(&peers[0].data_dir);
    workspace.check_history();
}

#[test]
fn tells_a_volunteer_with_a_closed_port_why_it_gets_no_work() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local("--steps 1000000 --rotation-interval 500ms");
    local.wait_for_step(1);
    // This socket answers nothing. Each volunteer can dial every node but the other one.
    let closed_socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let closed_address = closed_socket.local_addr().unwrap().to_string();
    let names = ["first", "second"];
    let _volunteers = names.map(|name| {
        let token = workspace.run_successfully("invite --data-dir cluster --count 1");
        let options = format!("--listen 127.0.0.1:0 --advertise {closed_address} --threads 1");
        let process = workspace.spawn_process(&format!("node --data-dir {name} --invite {token} {options}"));
        // The second volunteer then asks the first for the stage. Otherwise neither may ever dial the other.
        workspace.wait_for_available_replica(names[0]);
        process
    });
    let get_activity = |name| Some(workspace.query_json("status", name)?["activity"].to_string());
    let activity =
        wait_for("a quarantine", || names.into_iter().filter_map(get_activity).find(|it| it.contains("--advertise")));
    assert!(activity.contains("quarantined") && activity.contains(&closed_address), "{activity}");
    workspace.wait_for_progress("cluster");
}

#[test]
fn json_status_of_a_node_marks_a_ledger_that_may_be_outdated() {
    let workspace = Workspace::new();
    let mut local = workspace.spawn_local("--steps 1000000 --rotation-interval 1h --link 100mbit,10ms --stages 2");
    local.wait_for_step(3);
    let node = workspace.read_stage_nodes(1).remove(0);
    workspace.wait_for_available_replica(&node.data_dir);
    let status = workspace.wait_for_status(&node.data_dir, |status| status["saved_step"].as_u64() >= Some(3));
    assert!(status["saved_step"] == status["confirmed_step"] && !status["warnings"].to_string().contains("outdated"));

    workspace.read_nodes().iter().for_each(|node| node.kill_process());
    let _restarted = workspace.restart_node(&node);
    let status = workspace.wait_for_status(&node.data_dir, |status| status["is_running"] == true);
    assert!(
        status["confirmed_step"].is_null() && status["warnings"].to_string().contains("may be outdated"),
        "{status}"
    );
}
