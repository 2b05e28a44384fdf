//! The placement draw on real processes: machine claims and pinned draws.

use crate::harness::Workspace;

#[test]
fn pinned_draw_gives_each_node_its_stage() {
    let workspace = Workspace::new();
    workspace.write_file("scenario.toml", "pinned_draw = [0, 0, 0, 1]");
    workspace.assert_failure("local --data-dir cluster --config config.toml --scenario scenario.toml", "pinned_draw");
    let expected = [0, 0, 0, 3, 1, 2, 2, 3, 1, 1, 3, 2];
    workspace.write_file("scenario.toml", &format!("pinned_draw = {expected:?}"));
    workspace.spawn_local("--scenario scenario.toml --stages 4 --steps 2").wait_for_success();
    assert_eq!(workspace.read_json("report.json")["draw"], serde_json::json!(expected));
}

#[test]
fn formation_spreads_fast_uplinks_over_the_stages() {
    let workspace = Workspace::new();
    // Rates this low are below the speed of any processor.
    let links =
        "{ uplink = '8mbit', declares_uplink = true }, { uplink = '2mbit', declares_uplink = true, weight = 2 }";
    workspace.write_file("scenario.toml", &format!("links = [{links}]"));
    let _local = workspace.spawn_local("--scenario scenario.toml --stages 8 --steps 1000000");
    let is_fast = |directory: &str| {
        workspace.read_json(&format!("{directory}/node.json"))["settings"]["uplink_bits_per_second"] == 8_000_000
    };
    workspace.wait_for_status("cluster", |status| status["is_initialized"] == true);
    let count_fast_nodes =
        |index| workspace.read_stage_nodes(index).iter().filter(|node| is_fast(&node.data_dir)).count();
    let counts: Vec<_> = (1..8).map(count_fast_nodes).collect();
    let (min_count, max_count) = (counts.iter().min().unwrap(), counts.iter().max().unwrap());
    assert!(*max_count > 0 && max_count - min_count <= 1, "{counts:?}");
}

#[test]
fn volunteer_needs_only_the_memory_of_the_smaller_stages() {
    let workspace = Workspace::new();
    let config = std::fs::read_to_string(workspace.get_path("config.toml")).unwrap();
    workspace.write_file("config.toml", &config.replace("[model]", "[model]\nvocabulary_size = 500000"));
    workspace.append_config("[placement]\nunguarded_stages = [1, 2]");
    let _local = workspace.spawn_local("--steps 0 --keep-running");
    workspace.wait_for_status("cluster", |status| status["is_initialized"] == true);
    // The head's 8M parameters do not fit into this limit.
    let tokens = workspace.run_successfully("invite --data-dir cluster --count 4");
    for (index, token) in tokens.lines().enumerate() {
        let _node =
            workspace.spawn_process(&format!("node --data-dir small-{index} --invite {token} --max-memory 200MB"));
        let status = workspace.wait_for_status(&format!("small-{index}"), |status| !status["stage_index"].is_null());
        assert_eq!(status["stage_index"], 1);
    }
}
