//! Files that users edit are accepted, and files that commands did not write are not replaced.

use crate::harness::Workspace;

#[test]
fn outputs_replace_no_key_file() {
    let workspace = Workspace::new();
    workspace.spawn_local("--stages 2 --steps 1").wait_for_success();
    workspace.run_successfully("keygen --output founder.key");
    std::os::unix::fs::symlink("founder.key", workspace.get_path("link")).unwrap();
    let key = std::fs::read(workspace.get_path("founder.key")).unwrap();
    for (command, output) in [
        ("export-stage --data-dir cluster/node-000 --output", "stage.safetensors"),
        ("reference --config config.toml --steps 1 --report", "reference.json"),
    ] {
        for path in ["founder.key", "link", "cluster/genesis.json"] {
            workspace.assert_failure(&format!("{command} {path}"), &format!("{path} exists and is not"));
        }
        for _ in 0..2 {
            workspace.run_successfully(&format!("{command} {output}"));
        }
    }
    assert_eq!(std::fs::read(workspace.get_path("founder.key")).unwrap(), key);
}

#[test]
fn inputs_may_start_with_a_byte_order_mark() {
    let workspace = Workspace::new();
    workspace.spawn_local("--stages 2 --steps 1").wait_for_success();
    workspace.write_file("vetted.txt", &workspace.run_successfully("keygen --output volunteer.key"));
    for name in ["vetted.txt", "cluster/genesis.json", "config.toml"] {
        let text = std::fs::read_to_string(workspace.get_path(name)).unwrap();
        workspace.write_file(name, &format!("\u{feff}{}", text.replace('\n', "\r\n")));
    }
    assert_eq!(workspace.run_successfully("invite --data-dir cluster --vetted-file vetted.txt").lines().count(), 1);
    workspace.spawn_local("--stages 2 --steps 2").wait_for_success();
}
