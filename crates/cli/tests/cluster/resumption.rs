//! Repeating the command of `local` keeps the founders' decisions.

use rustix::process::Signal;

use crate::harness::{Process, Workspace, send_signal};

const SERVING_MESSAGE: &str = "Rotating and serving";

fn stop_cluster(mut process: Process) {
    send_signal(process.get_id(), Signal::TERM);
    process.wait_for_success();
}

#[test]
fn restart_does_not_prolong_the_epoch() {
    let workspace = Workspace::new();
    let train_until = |steps: u64| {
        workspace.spawn_local(&format!("--stages 2 --steps {steps} --rotation-interval 15s")).wait_for_success();
        workspace.query_json("status", "cluster").unwrap()["epoch"].as_u64().unwrap()
    };
    let first_epoch = train_until(5);
    std::thread::sleep(std::time::Duration::from_secs(15));
    assert!(train_until(15) > first_epoch);
}

#[test]
fn repeated_command_keeps_the_end_of_training_and_the_rotation_interval() {
    let workspace = Workspace::new();
    let options = "--stages 2 --steps 100000 --rotation-interval 1h --keep-running";
    let mut process = workspace.spawn_local(options);
    process.wait_for_step(2);
    workspace.run_successfully("propose rotation-interval 1s --data-dir cluster");
    workspace.run_successfully("propose end-training --data-dir cluster");
    process.wait_for_output(SERVING_MESSAGE);
    stop_cluster(process);
    let final_step = workspace.read_json("report.json")["saved_step"].as_u64().unwrap();

    let mut process = workspace.spawn_local(options);
    let status = workspace.wait_for_status("cluster", |status| status["is_registered"] == true);
    let expected_count = status["rotation_count"].as_u64().map(|count| count + 3);
    workspace.wait_for_status("cluster", |status| {
        assert!(status["saved_step"].as_u64().unwrap() <= final_step, "training continued after step {final_step}");
        status["rotation_count"].as_u64() >= expected_count
    });
    process.wait_for_output(SERVING_MESSAGE);
    stop_cluster(process);

    workspace.spawn_local(&format!("--stages 2 --steps {}", final_step + 2)).wait_for_success();
    assert_eq!(workspace.read_json("report.json")["saved_step"], final_step + 2);
}

#[test]
fn repeated_command_keeps_an_extension_beyond_the_time_limit() {
    let workspace = Workspace::new();
    let options = "--stages 2 --steps 100000 --time-limit 1ms";
    let mut process = workspace.spawn_local(&format!("{options} --keep-running"));
    process.wait_for_output(SERVING_MESSAGE);
    let total_steps = workspace.read_json("report.json")["saved_step"].as_u64().unwrap() + 200;
    workspace.run_successfully(&format!("propose extend --steps {total_steps} --data-dir cluster"));
    stop_cluster(process);

    workspace.spawn_local(options).wait_for_success();
    assert_eq!(workspace.read_json("report.json")["saved_step"], total_steps);
    // Without the limit, --steps applies again.
    workspace.spawn_local("--stages 2 --steps 100000").wait_for_step(total_steps + 1);
}

#[test]
fn run_resumes_after_removal_of_its_first_node() {
    let workspace = Workspace::new();
    let options = "--stages 2 --steps 1000000";
    let mut process = workspace.spawn_local(options);
    process.wait_for_step(2);
    workspace.run_successfully(&format!("propose remove {} --data-dir cluster", workspace.read_nodes()[0].identity));
    process.wait_for_output("removed from the run");
    let step = process.get_reported_step();
    drop(process);

    let mut process = workspace.spawn_local(&format!("{options} --tensorboard board"));
    process.wait_for_step(step + 100);
    assert!(workspace.read_json("cluster/node-001/node.json").to_string().contains("board"));
}
