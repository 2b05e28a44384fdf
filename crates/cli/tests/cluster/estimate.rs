//! `estimate`, and rehearsals with emulated GPUs.

use serde_json::Value;

use crate::harness::Workspace;

fn run_estimate(workspace: &Workspace, options: &str) -> Value {
    let command = format!("estimate --config config.toml --scenario scenario.toml --json {options}");
    serde_json::from_str(&workspace.run_successfully(&command)).unwrap()
}

#[test]
fn estimate_follows_the_limit_that_binds() {
    let workspace = Workspace::new();
    workspace.write_file("config.toml", include_str!("../../../../benchmarks/configs/peer.toml"));
    for (scenario, limit) in [
        // 31 round trips a step.
        ("regions.round_trip_within = '800ms'", 32_768.0 / (31.0 * 0.8)),
        // Two delays in each of them.
        ("compute = [{ gpu = { teraflops = 30, memory = '24GB', host_delay = '400ms' } }]", 32_768.0 / (31.0 * 0.8)),
        // A token takes 264 bytes, and four replicas share the tokens.
        ("links = [{ uplink = '1mbit' }]", 4.0 * 125_000.0 / 264.0),
        // A token takes 1.4 MFLOP.
        ("compute = [{ threads = 1, gigaflops = 1 }]", 4.0 * 1e9 / 1.4e6),
    ] {
        workspace.write_file("scenario.toml", scenario);
        let rate = run_estimate(&workspace, "--replicas 4")["saved_tokens_per_second"].as_f64().unwrap();
        assert!((0.5 * limit..limit).contains(&rate), "{scenario} gives {rate}, with a limit of {limit}");
    }
    workspace.write_file("scenario.toml", "compute = [{ gpu = { teraflops = 0, memory = '1GB' } }]");
    workspace.assert_failure("estimate --scenario scenario.toml", "compute.gpu.teraflops = 0");
}

#[test]
fn rehearsal_saves_and_rotates_with_the_estimated_upload() {
    let workspace = Workspace::new();
    workspace.write_file("config.toml", "model.stage_count = 3\ntraining.batch_tokens = 16384");
    let scenario = "compute = [{ threads = 1, gpu = { teraflops = 0.05, memory = '1GB' } }]";
    workspace.write_file("scenario.toml", scenario);
    workspace.assert_failure("local --scenario scenario.toml", "set emulate_gpus = true");
    workspace.write_file("scenario.toml", &format!("emulate_gpus = true\n{scenario}"));
    workspace.spawn_local("--scenario scenario.toml --steps 20 --rotation-interval 1s").wait_for_success();
    workspace.check_history();
    let (report, estimate) = (workspace.read_json("report.json"), run_estimate(&workspace, "--steps 20"));
    let get_number = |value: &Value| value.as_f64().unwrap();
    let stages = estimate["stages"].as_array().unwrap().iter();
    let bit_rate: f64 = stages.map(|stage| 3.0 * get_number(&stage["upload_bits_per_second"])).sum();
    let expected_bytes = bit_rate / 8.0 / get_number(&estimate["saved_tokens_per_second"]);
    let ratio = get_number(&report["uplink_bytes_per_saved_token"]) / expected_bytes;
    assert!((0.8..1.25).contains(&ratio) && report["rotation_count"].as_u64() > Some(0), "{ratio}: {report}");
    workspace.assert_failure("local --data-dir cluster --scenario scenario.toml", "would destroy the stored model");
}

#[test]
fn shipped_configurations_have_their_sizes_and_equivalent_rates() {
    let workspace = Workspace::new();
    workspace.write_file("scenario.toml", include_str!("../../../../scenarios/dorado-8b.toml"));
    for (config, expected_billions) in [
        (include_str!("../../../../configs/dorado-1b.toml"), 1.0),
        (include_str!("../../../../configs/dorado-3b.toml"), 3.0),
        (include_str!("../../../../configs/dorado-8b.toml"), 7.0),
    ] {
        workspace.write_file("config.toml", config);
        let estimate = run_estimate(&workspace, "");
        let list_numbers = |list: &str, name| {
            Vec::from_iter(estimate[list].as_array().unwrap().iter().filter_map(|it| it[name].as_f64()))
        };
        assert_eq!((list_numbers("stages", "parameter_count").iter().sum::<f64>() / 1e9).round(), expected_billions);
        let [rate, equivalent_rate] =
            ["saved_tokens_per_second", "equivalent_tokens_per_second"].map(|name| estimate[name].as_f64().unwrap());
        let shares = list_numbers("share_factors", "share");
        let uncounted_factors = estimate["share_factors"].as_array().unwrap().iter().filter(|it| it["share"].is_null());
        let uncounted_names = Vec::from_iter(uncounted_factors.map(|factor| factor["name"].as_str().unwrap()));
        assert_eq!(uncounted_names, ["shifts", "document masks", "rounded state", "narrow embedding"]);
        assert!((shares[0] - 0.46).abs() + (equivalent_rate - rate * shares.iter().product::<f64>()).abs() < 1e-6);
    }
    let text = workspace.run_successfully("estimate --stages 4");
    assert!(text.contains("GB a month") && text.trim_end().ends_with("uncompressed run."), "{text}");
}

#[test]
fn estimate_refuses_a_gpu_that_cannot_hold_its_stage() {
    let workspace = Workspace::new();
    let scenario = include_str!("../../../../scenarios/dorado-8b.toml");
    workspace.write_file("config.toml", include_str!("../../../../configs/dorado-8b.toml"));
    workspace.write_file("scenario.toml", scenario);
    assert!(run_estimate(&workspace, "")["stages"][0]["gpu_memory_bytes"].as_u64() > Some(4_000_000_000));
    workspace.write_file("scenario.toml", &scenario.replace("24GB", "4GB"));
    workspace.assert_failure(
        "estimate --config config.toml --scenario scenario.toml",
        "MB of GPU memory, but compute.gpu.memory in --scenario is 4000 MB",
    );
}
