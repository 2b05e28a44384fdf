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

#[test]
fn sign_decodes_standard_input_and_invite_refuses_an_empty_list() {
    let workspace = Workspace::new();
    workspace.spawn_local("--stages 3 --steps 1").wait_for_success();
    let text = format!("\u{feff}{}", workspace.run_successfully("invite --data-dir cluster --count 2"));
    let utf16_bytes = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    for bytes in [text.replace('\n', "\r").into_bytes(), text.into_bytes(), utf16_bytes] {
        let path = workspace.get_path("invitations.txt");
        std::fs::write(&path, bytes).unwrap();
        let input = std::fs::File::open(path).unwrap();
        let output = workspace.build_command("sign --data-dir cluster").stdin(input).output().unwrap();
        assert_eq!(String::from_utf8_lossy(&output.stdout).matches("invite1_").count(), 2, "{output:?}");
    }
    workspace.write_file("vetted.txt", "\n");
    workspace.assert_failure("invite --data-dir cluster --vetted-file vetted.txt", "vetted.txt is empty");
}

#[test]
fn key_file_may_have_a_byte_order_mark_or_be_utf16() {
    let workspace = Workspace::new();
    let public_key = workspace.run_successfully("keygen --output my.key");
    let path = workspace.get_path("my.key");
    let text = format!("\u{feff}{}\r\n", std::fs::read_to_string(&path).unwrap().trim());
    let utf16_bytes = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    for bytes in [text.into_bytes(), utf16_bytes] {
        std::fs::write(&path, bytes).unwrap();
        assert_eq!(workspace.run_successfully("keygen --show my.key"), public_key);
    }
    std::fs::write(&path, [0x80; 32]).unwrap();
    workspace.assert_failure("keygen --show my.key", "is not a key file");
}

#[test]
fn init_refuses_a_public_key_that_keygen_cannot_have_printed() {
    let workspace = Workspace::new();
    workspace.run_successfully("prepare --output dataset");
    let (options, _) = crate::founders::generate_genesis_keys(&workspace);
    // The first is no curve point, and the second is outside the prime-order subgroup.
    for key in ["02", "03"].map(|prefix| format!("{prefix:0<64}")) {
        for option in [format!("--founder {key}"), format!("--voter {key}@127.0.0.1:9")] {
            workspace
                .assert_failure(&format!("init --dataset dataset {options} {option}"), &format!("{key} is mistyped"));
        }
    }
}

#[test]
fn init_refuses_every_wrong_digit_of_a_checksummed_key() {
    let workspace = Workspace::new();
    workspace.run_successfully("prepare --output dataset");
    let (options, _) = crate::founders::generate_genesis_keys(&workspace);
    let output = workspace.run_command("keygen --output extra.key");
    let [plain_key, notice] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    let key = notice.split_whitespace().last().expect("keygen prints a checksummed key");
    for index in 0..64 {
        let digit = if key.as_bytes()[index] == b'0' { '1' } else { '0' };
        let variant = format!("{}{digit}{}", &key[..index], &key[index + 1..]);
        let option =
            if index % 2 == 0 { format!("--founder {variant}") } else { format!("--voter {variant}@127.0.0.1:9") };
        workspace.assert_failure(&format!("init --dataset dataset {options} {option}"), "checksum does not match");
    }
    workspace.run_successfully(&format!("init --dataset dataset {options} --founder {key}"));
    assert!(workspace.read_json("genesis.json").to_string().contains(&format!("{:?}", plain_key.trim())));
}
