//! Bad options get an error that names the value, and harm nothing on disk.

use crate::harness::{Workspace, snapshot_directory};

#[test]
fn bad_options_name_the_value_and_create_nothing() {
    let workspace = Workspace::new();
    workspace.write_file("unknown.toml", "[model]\nwidht = 3");
    workspace.write_file("odd.toml", "[model]\nwidth = 131");
    workspace.write_file("empty.txt", "");
    workspace.write_file("short.txt", "far too short for one sequence");
    workspace.write_file("counts.toml", "replicas = [3, 4]");
    for (options, expected_text) in [
        ("--stages 1", "stage_count is 1"),
        ("--replicas 1", "'1'"),
        ("--stages 4000 --replicas 1000", "4000000 nodes"),
        ("--batch-tokens 1000", "1000"),
        ("--rotation-interval soon", "soon"),
        ("--rotation-interval 0s", "rotation.interval"),
        ("--link 100mbit", "100mbit"),
        ("--link fast,80ms", "fast"),
        ("--config missing.toml", "missing.toml"),
        ("--config unknown.toml", "widht"),
        ("--config odd.toml", "131"),
        ("--scenario counts.toml", "[3, 4]"),
        ("--corpus missing.txt", "missing.txt"),
        ("--corpus empty.txt", "empty.txt"),
        ("--corpus short.txt", "short.txt"),
        ("--report missing/report.json", "missing/report.json"),
        ("--http nowhere", "nowhere"),
    ] {
        workspace.assert_failure(&format!("local --data-dir cluster {options}"), expected_text);
        assert!(!workspace.get_path("cluster").exists(), "`{options}` left a directory");
    }
    workspace.assert_failure("reference --batch-tokens 1000", "1000");
    workspace.assert_failure("node --data-dir node", "--invite");
    workspace.assert_failure("node --data-dir node --invite garbage", "--invite");
    workspace.assert_failure("node --data-dir node --relay relay.example:3340", "http://HOST:PORT");
    assert!(!workspace.get_path("node").exists());
}

#[test]
fn foreign_directory_is_refused_and_left_unchanged() {
    let workspace = Workspace::new();
    workspace.write_file("documents/thesis.txt", "irreplaceable");
    let expected_files = snapshot_directory(&workspace.get_path("documents"));
    for command in ["local", "node", "status", "probe", "export-stage --output stage"] {
        workspace.assert_failure(&format!("{command} --data-dir documents"), "documents");
        workspace.assert_failure(&format!("{command} --data-dir documents/thesis.txt"), "thesis.txt");
    }
    assert_eq!(snapshot_directory(&workspace.get_path("documents")), expected_files);
}

#[test]
fn resuming_with_other_settings_is_refused() {
    let workspace = Workspace::new();
    workspace.spawn_local("--steps 2 --seed 1").wait_for_success();
    workspace.write_file(
        "wide.toml",
        &std::fs::read_to_string(workspace.get_path("config.toml")).unwrap().replace("width = 16", "width = 24"),
    );
    workspace.write_file("other.txt", &"Another corpus. ".repeat(1000));
    let expected_files = snapshot_directory(&workspace.get_path("cluster"));
    for (options, expected_text) in [
        ("--stages 4", "model.stage_count is 3, not 4"),
        ("--config wide.toml", "model.width is 16, not 24"),
        ("--replicas 5", "formation_size is 3, not 5"),
        ("--seed 2", "--seed is 1, not 2"),
        ("--corpus other.txt", "--corpus"),
    ] {
        workspace.assert_failure(&format!("local --data-dir cluster {options}"), expected_text);
    }
    workspace.assert_failure("node --data-dir cluster", "not a node's directory");
    assert!(snapshot_directory(&workspace.get_path("cluster")) == expected_files);
    assert!(workspace.run_successfully("exposure --data-dir cluster").contains("vetted"));
    assert!(workspace.run_successfully("local --data-dir cluster").contains("Finished 2 steps"));
}

#[test]
fn prints_shell_completions() {
    for shell in ["bash", "fish", "zsh"] {
        assert!(Workspace::new().run_successfully(&format!("completions {shell}")).contains("export-stage"));
    }
}
