//! For every purpose, a new request gets a version that is not lost, and the pins stay bounded.

use proptest::prelude::*;

use super::*;
use crate::serving::ModelVersion;

#[derive(Clone, Copy, Debug)]
enum Operation {
    SaveStep,
    RotateEpoch,
    StartRequest {
        gateway: u32,
        purpose_index: usize,
    },
    /// The gateway keeps its versions for prefix caches too.
    AddCaches {
        gateway: u32,
    },
    ReportLosses {
        gateway: u32,
    },
    EndRequests {
        gateway: u32,
    },
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    prop_oneof![
        3 => Just(Operation::SaveStep),
        3 => Just(Operation::RotateEpoch),
        8 => (0..3u32, 0..3usize).prop_map(|(gateway, purpose_index)| Operation::StartRequest { gateway, purpose_index }),
        1 => (0..3u32).prop_map(|gateway| Operation::AddCaches { gateway }),
        2 => (0..3u32).prop_map(|gateway| Operation::ReportLosses { gateway }),
        1 => (0..3u32).prop_map(|gateway| Operation::EndRequests { gateway }),
    ]
}

impl TestRun {
    fn list_lease_pins(&self, gateway: u32) -> Vec<(Purpose, Position)> {
        self.ledger.serving.leases.get(&MemberId(gateway)).into_iter().flat_map(|lease| lease.pins.clone()).collect()
    }

    fn check_new_request(&mut self, gateway: u32, purpose: Purpose, lost_versions: &BTreeSet<ModelVersion>) {
        let served_position = self.ledger.select_position(purpose).unwrap();
        let pins = BTreeSet::from_iter(self.ledger.serving.list_pins().filter(|pin| pin.0 == purpose).copied());
        let held = Vec::from_iter(pins.iter().filter(|pin| !lost_versions.contains(&(*pin).into())).map(|pin| pin.1));
        self.update_lease(MemberId(gateway), LeaseUpdate { acquired_purposes: [purpose].into(), ..Default::default() });
        let position = self.ledger.serving.leases[&MemberId(gateway)].granted_pins.get(&purpose).copied();
        if held.len() < 2 && pins.len() < 6 {
            assert_eq!(position, Some(served_position), "purpose={purpose:?}");
        } else if let Some(position) = position {
            assert!(position == served_position || held.contains(&position), "purpose={purpose:?}");
        } else {
            assert!(purpose == Purpose::Scoring || held.is_empty(), "purpose={purpose:?}");
        }
    }
}

proptest! {
    #[test]
    fn no_lost_pin_delays_a_new_request(operations in prop::collection::vec(generate_operation(), 1..60)) {
        let mut run = TestRun::new(3);
        run.train_until(3);
        run.rotate_epoch();
        run.train_until(5);
        let name = "chat".to_owned();
        run.execute_action(FounderAction::PublishModel { name, step: 4, epoch: None, context_length: None }).unwrap();
        let checkpoint = run.ledger.checkpoints.list_published().next().unwrap().saved.position;
        let purposes = [Purpose::Generation, Purpose::Scoring, Purpose::Published(checkpoint)];
        let mut lost_versions = BTreeSet::new();
        for operation in operations {
            match operation {
                Operation::SaveStep => run.save_step(2.0),
                Operation::RotateEpoch => run.rotate_epoch(),
                Operation::StartRequest { gateway, purpose_index } => {
                    run.check_new_request(gateway, purposes[purpose_index], &lost_versions)
                }
                Operation::AddCaches { gateway } => {
                    let cache_pins = run.list_lease_pins(gateway);
                    run.update_lease(MemberId(gateway), LeaseUpdate { cache_pins, ..Default::default() });
                }
                Operation::ReportLosses { gateway } => {
                    let is_superseded = |version: &ModelVersion| {
                        let mut own_purposes = purposes.into_iter().filter(|it| it.get_checkpoint() == version.checkpoint);
                        own_purposes.all(|purpose| run.ledger.select_position(purpose) != Some(version.position))
                    };
                    let pins = run.list_lease_pins(gateway);
                    let reported = BTreeSet::from_iter(pins.iter().map(ModelVersion::from).filter(is_superseded));
                    lost_versions.extend(reported.clone());
                    run.update_lease(MemberId(gateway), LeaseUpdate { lost_versions: reported, ..Default::default() });
                }
                Operation::EndRequests { gateway } => {
                    let released_pins = run.list_lease_pins(gateway);
                    run.update_lease(MemberId(gateway), LeaseUpdate { released_pins, ..Default::default() });
                }
            }
            let (ledger, pins) = (&run.ledger, BTreeSet::from_iter(run.ledger.serving.list_pins().copied()));
            let versions = BTreeSet::from_iter(pins.iter().map(ModelVersion::from));
            prop_assert!(ledger.serving.lost_versions.is_subset(&versions));
            prop_assert!(lost_versions.iter().all(|version| !ledger.accepts_prefix_cache(*version) || !versions.contains(version)));
            prop_assert!(purposes.iter().all(|purpose| pins.iter().filter(|pin| pin.0 == *purpose).count() <= 6));
            // The required memory of a replica covers every answer. Prefix caches of one step share their weights.
            let answered = pins.iter().filter(|pin| pin.0 == Purpose::Generation).map(|pin| pin.1);
            let cached = pins.iter().filter(|pin| pin.0 == Purpose::PrefixCache(None)).map(|pin| pin.1);
            let cached_steps = BTreeSet::from_iter(cached.filter(|it| !pins.contains(&(Purpose::Generation, *it))).map(|it| it.step));
            let serving = ledger.list_serving_versions(0).map(|version| version.position);
            let mut positions = BTreeSet::from_iter(answered.chain(serving));
            positions.remove(&ledger.get_saved_position().unwrap());
            prop_assert!(positions.len() + cached_steps.len() <= ledger.get_config().count_required_serving_versions());
        }
    }
}

#[test]
fn required_memory_covers_cache_hits_and_lost_answers_together() {
    let (mut run, gateway) = (TestRun::new(3), MemberId(0));
    for round in 0..12 {
        run.save_step(2.0);
        let granted_position = run.update_lease(
            gateway,
            LeaseUpdate { acquired_purposes: [Purpose::Generation].into(), ..Default::default() },
        );
        // The two cached steps are followed by five lost versions.
        assert!(round > 7 || granted_position.is_some(), "round={round}");
        let pins = Vec::from_iter(granted_position.map(|position| (Purpose::Generation, position)));
        let update = match round {
            0..2 => LeaseUpdate { cache_pins: pins.clone(), released_pins: pins, ..Default::default() },
            _ => LeaseUpdate { lost_versions: pins.iter().map(ModelVersion::from).collect(), ..Default::default() },
        };
        run.update_lease(gateway, update);
        let version_count = run.ledger.serving.get_pinned_versions(0).count();
        assert!(version_count < run.ledger.get_config().count_required_serving_versions(), "round={round}");
    }
}
