//! `--max-memory` bounds the resident memory of a node.

use crate::harness::{Workspace, wait_for};

/// The tapes of one step would take more memory than everything else.
const CONFIG: &str = "
[model]
stage_count = 2
width = 128
ffn_width = 2048
vocabulary_size = 16384

[training]
batch_tokens = 16384
overlap_steps = true

[placement]
formation_size = 2
";

fn parse_required_megabytes(error: &str) -> u64 {
    let number = error.split_once("needs ").and_then(|(_, rest)| rest.split(' ').find_map(|word| word.parse().ok()));
    number.unwrap_or_else(|| panic!("the error names no required size: {error}"))
}

#[test]
fn nodes_stay_within_the_lowest_budget_that_admission_accepts() {
    let workspace = Workspace::new();
    workspace.write_file("config.toml", CONFIG);
    let mut local = workspace.spawn_local("--steps 1000000 --rotation-interval 1s");
    let nodes = [0, 1].map(|stage_index| workspace.read_stage_nodes(stage_index).remove(0));
    local.wait_for_step(1);
    let key = workspace.run_successfully("keygen --output volunteer.key");
    let token = workspace.run_successfully(&format!("invite --data-dir cluster --vetted {key}"));
    let options = format!("--data-dir volunteer --key volunteer.key --invite {token} --threads 1 --max-memory 1MB");
    let error = workspace.run_command(&format!("node {options}")).stderr;
    let megabytes = parse_required_megabytes(&String::from_utf8(error).unwrap());

    let is_refused = |node: &crate::harness::NodeEntry| {
        let command = format!("limit --data-dir {} --threads 1 --max-memory {}MB", node.data_dir, megabytes * 3 / 4);
        node.kill_process();
        String::from_utf8(workspace.run_command(&command).stderr).unwrap().contains("but --max-memory is")
    };
    assert!(nodes.iter().any(is_refused), "`limit` accepts less than the {megabytes} MB that admission requires");

    let _processes = nodes.clone().map(|mut node| {
        node.kill_process();
        node.command.extend(["--threads=1".into(), format!("--max-memory={megabytes}MB")]);
        workspace.restart_node(&node)
    });
    nodes.iter().for_each(|node| drop(workspace.wait_for_available_replica(&node.data_dir)));
    wait_for("a probe", || workspace.query_json("probe", "cluster"));
    workspace.wait_for_progress("cluster");
    for node in &nodes {
        let status = workspace.wait_for_available_replica(&node.data_dir);
        let peak_megabytes = status["peak_memory_bytes"].as_u64().unwrap().div_ceil(1_000_000);
        assert!(
            (megabytes / 4..=megabytes).contains(&peak_megabytes),
            "the peak is {peak_megabytes} of {megabytes} MB"
        );
    }
}
