//! Validators that have lost the votes of an undecided height.

use std::time::Duration;

use shapeshift_bft::{Input, VoteKind};

use crate::harness::cluster::Cluster;

#[test]
fn restored_validators_inherit_the_lock_of_an_undecided_height() {
    // The three restored disks exceed `f`, which is 1.
    for holder in 1..6 {
        let mut cluster = Cluster::start_validators(2, 3);
        cluster.advance_time(Duration::from_millis(500));
        let others = Vec::from_iter((1..6).filter(|index| *index != holder));
        let (restored, absent) = others.split_at(2);
        cluster.crash_nodes(absent.iter().copied().skip(1));
        let (voters, old_disks) =
            ([0, restored[0], restored[1]], Vec::from_iter(cluster.nodes.iter().map(|it| it.disk.clone())));
        cluster.crash_nodes([absent[0]]);
        // The holder precommits the block, but receives no precommit.
        let (id, height) = (cluster.submit_command(0, None), cluster.get_engine(0).get_tip().height + 1);
        let has_precommitted = |cluster: &Cluster| {
            cluster.nodes[holder].disk.records.iter().any(|record| {
                record.height == height
                    && matches!(&record.input, Input::Votes(it) if it.subject.kind == VoteKind::Precommit)
            })
        };
        cluster.wait_until("the holder's precommit", has_precommitted).unwrap();
        cluster.crash_nodes([holder]);
        cluster.wait_until("the commit", |cluster| cluster.is_applied(0, id)).unwrap();

        cluster.crash_nodes(voters);
        cluster.advance_time(Duration::from_secs(1));
        for index in voters {
            cluster.nodes[index].disk = old_disks[index].clone();
            cluster.checker.faulty_nodes.insert(cluster.nodes[index].id);
        }
        cluster.start_nodes(voters.into_iter().chain([holder, absent[0]]));
        cluster.commit_command(0);
        assert!(cluster.is_applied(0, id), "holder={holder}");
    }
}
