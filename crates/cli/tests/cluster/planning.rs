//! The coordinator's division of work on uneven links.

use crate::harness::Workspace;

#[test]
fn link_bound_cluster_divides_work_by_uplink() {
    let workspace = Workspace::new();
    workspace.append_config("overlap_steps = true\nmax_steps_in_flight = 8");
    let links = "{ uplink = '4mbit', declares_uplink = true }, { uplink = '1mbit', declares_uplink = true }";
    workspace.write_file("scenario.toml", &format!("pinned_draw = true\nlinks = [{links}]"));
    let mut local = workspace.spawn_local("--scenario scenario.toml --steps 1000000 --batch-tokens 8192");
    local.wait_for_step(1);

    let status = workspace.wait_for_status("cluster", |status| status["saved_step"].as_u64() >= Some(1));
    let members = status["stages"][1]["members"].as_array().unwrap();
    let describe_node = |node: crate::harness::NodeEntry| {
        let settings = workspace.read_json(&format!("{}/node.json", node.data_dir))["settings"].take();
        let member = members.iter().find(|member| member["identity"] == node.identity).unwrap();
        [&settings["uplink_bits_per_second"], &member["microbatch_count"]].map(|value| value.as_u64().unwrap())
    };
    let mut loads: Vec<_> = workspace.read_stage_nodes(1).into_iter().map(describe_node).collect();
    loads.sort_unstable();
    let [[slow_uplink, slow_count], .., [fast_uplink, fast_count]] = loads[..] else { panic!("{loads:?}") };
    assert!(slow_uplink < fast_uplink && 2 * slow_count < fast_count, "{loads:?}");

    local.wait_for_step(20);
    workspace.check_history();
}
