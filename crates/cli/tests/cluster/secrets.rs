//! After a rotation, nothing that an honest node has written reveals its seeds or its transforms.

use std::collections::{BTreeMap, BTreeSet};

use shapeshift_model::{Seed, read_basis_digest};
use shapeshift_protocol::Event;

use crate::harness::{Workspace, snapshot_directory, wait_until};

/// Trains with rotations, and returns the commitments of the seeds that were folded in each epoch.
fn run_rotations(workspace: &Workspace) -> BTreeMap<u64, BTreeSet<[u8; 32]>> {
    let mut local = workspace.spawn_local("--steps 1000000 --seed 1 --rotation-interval 300ms --stages 2");
    local.wait_for_step(1);
    workspace.wait_for_status("cluster", |status| status["rotation_count"].as_u64() >= Some(3));
    for action in ["rotation-interval 1h", "pause"] {
        workspace.run_successfully(&format!("propose {action} --data-dir cluster"));
    }
    // Two epochs of one stage would determine the transforms between them.
    wait_until("every node to keep only the saved epoch", || {
        let files = snapshot_directory(&workspace.get_path("cluster"));
        let files =
            Vec::from_iter(files.iter().map(|(path, bytes)| (path.file_name().unwrap().to_string_lossy(), bytes)));
        let basis_names = Vec::from_iter(files.iter().map(|(name, _)| name).filter(|name| name.starts_with("bases-")));
        let snapshots = Vec::from_iter(files.iter().filter(|(name, _)| name.ends_with(".safetensors")));
        let has_only_interior = |bytes: &[u8]| {
            read_basis_digest(bytes).is_some() && !String::from_utf8_lossy(bytes).contains("boundary_bases")
        };
        // A quorum of each of the two stages has the saved epoch's bases, so two distinct names are those.
        (basis_names.len(), BTreeSet::from_iter(&basis_names).len()) == (6, 2)
            && snapshots.len() >= 6
            && snapshots.iter().all(|(_, bytes)| has_only_interior(bytes))
    });
    let mut commitments = BTreeMap::<_, BTreeSet<_>>::new();
    for record in workspace.read_histories().into_iter().flatten() {
        if let Event::VersionComputed { record } = record.event {
            let digests = record.seed_commitments.iter().map(|commitment| commitment.0);
            commitments.entry(record.version.position.epoch).or_default().extend(digests);
        }
    }
    commitments
}

/// Whether `bytes` contain a preimage of one of `commitments`: raw, hexadecimal, or as a list of decimal numbers.
fn contains_seed(bytes: &[u8], commitments: &BTreeSet<[u8; 32]>) -> bool {
    let text = String::from_utf8_lossy(bytes);
    let hexadecimal =
        text.split(|character: char| !character.is_ascii_hexdigit()).filter_map(|it| hex::decode(it).ok());
    let decimal: Vec<u8> =
        text.split(|character: char| !character.is_ascii_digit()).filter_map(|it| it.parse().ok()).collect();
    let is_seed = |window: &[u8]| commitments.contains(&Seed::from_bytes(window.try_into().unwrap()).get_commitment());
    hexadecimal.chain([decimal, bytes.to_vec()]).any(|candidate| candidate.windows(32).any(is_seed))
}

#[test]
fn no_file_or_option_reveals_a_seed_and_no_segment_holds_an_earlier_epoch() {
    let planted = Seed::from_bytes(std::array::from_fn(|index| 7 * index as u8));
    let encodings = [hex::encode(planted.as_bytes()), format!("{:?}", planted.as_bytes())].map(String::into_bytes);
    for encoding in encodings.into_iter().chain([planted.as_bytes().to_vec()]) {
        assert!(contains_seed(&[b"seed = ", &encoding[..], b"\n"].concat(), &[planted.get_commitment()].into()));
    }

    let workspaces = [Workspace::new(), Workspace::new()];
    let [first, second] = workspaces.each_ref().map(|workspace| {
        // `--seed` determines the initial weights of epoch 0.
        run_rotations(workspace).split_off(&1).into_values().flatten().collect::<BTreeSet<_>>()
    });
    assert!(first.len() >= 3 * 2, "only {} seeds were folded", first.len());
    assert!(first.is_disjoint(&second), "two runs with the same options have folded the same seed");
    for (path, bytes) in snapshot_directory(&workspaces[0].get_path("")) {
        assert!(!contains_seed(&bytes, &first), "{} contains a seed", path.display());
    }
}
