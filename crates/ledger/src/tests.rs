//! The ledger's rules for saves, rotations, replica sets and plans.

use shapeshift_model::ModelConfig;
use shapeshift_model::compute::ResultKind;

use super::*;
use crate::encoding::encode_versioned;
use crate::genesis::Contact;
use crate::identity::SecretKey;

const INITIAL_DIGEST: Digest = Digest([1; 32]);

pub(crate) fn create_key(member_id: MemberId) -> SecretKey {
    SecretKey::from_bytes([member_id.0 as u8; 32])
}

pub(crate) fn list_members(ids: impl IntoIterator<Item = u32>) -> BTreeSet<MemberId> {
    ids.into_iter().map(MemberId).collect()
}

pub(crate) fn apply_command(ledger: &mut Ledger, command: Command) -> Result<(), Refusal> {
    ledger.apply_entry(ledger.index + 1, &encode_versioned(&vec![command])).unwrap().remove(0).1
}

/// A save of the next position that every replica holds.
fn create_save(ledger: &Ledger) -> Save {
    let stages = ledger.replicas.iter().enumerate().map(|(stage_index, holders)| StageSave {
        parent_digest: ledger.get_saved_version(stage_index).map(|parent| parent.digest),
        digest: INITIAL_DIGEST,
        holders: holders.clone(),
    });
    let position = ledger.get_transition(ledger.get_saved_position()).unwrap().get_position();
    Save {
        position,
        attempt: ledger.attempt,
        ledger_index: ledger.index,
        stages: stages.collect(),
        training_loss: None,
        ignored_target_count: None,
        computed_tokens: Default::default(),
    }
}

pub(crate) fn begin_rotation(ledger: &mut Ledger, after_step: u64, commitment_count: usize) {
    let epoch = ledger.next_epoch;
    apply_command(ledger, Command::BeginRotation { epoch, after_step }).unwrap();
    for boundary_index in 0..commitment_count {
        apply_command(ledger, Command::CommitSeed { epoch, boundary_index, commitment: INITIAL_DIGEST }).unwrap();
    }
}

fn save_next_position(ledger: &mut Ledger) -> Result<(), Refusal> {
    let save = create_save(ledger);
    apply_command(ledger, Command::Save(save))
}

/// Two stages with saved initial weights: members 0 to 2, and members 3 to 7.
pub(crate) fn create_ledger() -> Ledger {
    create_ledger_with(RunConfig::default())
}

fn create_ledger_with(config: RunConfig) -> Ledger {
    let model = ModelConfig { stage_count: 2, ..ModelConfig::default() };
    let voters =
        (0..3).map(|id| Contact { public_key: create_key(MemberId(id)).get_public_key(), addresses: Vec::new() });
    let config = RunConfig { model, ..config };
    let genesis = Genesis::new(crate::GenesisContents {
        config,
        founders: Vec::new(),
        voters: voters.collect(),
        dataset_digest: [0; 32],
        nonce: [0; 32],
    });
    let mut ledger = Ledger::new(Arc::new(genesis));
    for member_id in list_members(3..8) {
        ledger.add_member(create_key(member_id).get_public_key(), 1, Vec::new());
        ledger.replicas[1].insert(member_id);
    }
    begin_rotation(&mut ledger, 0, 2);
    save_next_position(&mut ledger).unwrap();
    ledger
}

#[test]
fn keep_the_sources_of_open_steps_when_the_depth_changes() {
    let mut config = RunConfig::default();
    let training = &mut config.training;
    (training.overlap_steps, training.min_steps_in_flight, training.max_steps_in_flight) = (true, 1, 6);
    training.max_unsaved_steps = 8;
    let mut ledger = create_ledger_with(config);
    let list_sources = |ledger: &Ledger| {
        let get_source = |step| ledger.get_stale_source(0, step).map_or(step - 1, |source| source.step);
        Vec::from_iter(ledger.get_open_steps().map(get_source))
    };
    assert!(apply_command(&mut ledger, Command::SetDepth(7)).is_err());
    for depth in [1, 6, 3] {
        let sources = list_sources(&ledger);
        apply_command(&mut ledger, Command::SetDepth(depth)).unwrap();
        assert_eq!(list_sources(&ledger), sources);
        assert!(apply_command(&mut ledger, Command::SetDepth(2)).is_err(), "a change is pending");
        for _ in 0..16 {
            save_next_position(&mut ledger).unwrap();
            assert!(list_sources(&ledger).is_sorted());
        }
        assert_eq!(list_sources(&ledger)[0], ledger.get_saved_step() + 1 - depth);
    }
    ledger.abort_attempt();
    assert_eq!(list_sources(&ledger)[..4], [48, 48, 48, 49]);
}

#[test]
fn refuse_a_save_without_a_majority_of_the_current_replicas() {
    let mut ledger = create_ledger();
    let mut save = create_save(&ledger);
    save.stages[1].holders = list_members([0, 3, 4]);
    let expected = Refusal::TooFewHolders { stage_index: 1, holder_count: 2, required_count: 3 };
    assert_eq!(apply_command(&mut ledger, Command::Save(save.clone())), Err(expected));
    save.stages[1].holders = list_members(3..6);
    assert_eq!(apply_command(&mut ledger, Command::Save(save)), Ok(()));
    assert_eq!(ledger.get_saved_step(), 1);
}

#[test]
fn refuse_a_save_whose_holder_has_restarted() {
    let mut ledger = create_ledger();
    let mut save = create_save(&ledger);
    save.stages[1].holders = list_members(3..6);
    let registration = Registration::new(&ledger, MemberId(3), 99, &[], &create_key(MemberId(3)));
    let command = registration.into_submission(&ledger).command;
    apply_command(&mut ledger, command.clone()).unwrap();
    assert!(matches!(apply_command(&mut ledger, Command::Save(save)), Err(Refusal::TooFewHolders { .. })));
    assert!(apply_command(&mut ledger, command).is_err(), "a registration was replayed");
}

#[test]
fn refuse_a_save_of_an_aborted_attempt_or_another_parent() {
    let mut ledger = create_ledger();
    let aborted = create_save(&ledger);
    apply_command(&mut ledger, Command::Abort { attempt: 0 }).unwrap();
    let expected = Refusal::WrongAttempt { expected_attempt: 1, received_attempt: 0 };
    assert_eq!(apply_command(&mut ledger, Command::Save(aborted)), Err(expected));
    let mut diverged = create_save(&ledger);
    diverged.stages[1].parent_digest = Some(Digest([2; 32]));
    let (expected, received) =
        (ledger.get_saved_version(1).map(|saved| saved.digest), diverged.stages[1].parent_digest);
    assert_eq!(
        apply_command(&mut ledger, Command::Save(diverged)),
        Err(Refusal::WrongParent { stage_index: 1, expected, received })
    );
}

#[test]
fn save_no_later_step_in_the_old_epoch() {
    let mut ledger = create_ledger();
    begin_rotation(&mut ledger, 1, 1);
    assert_eq!([1, 2].map(|step| ledger.get_step_epoch(step)), [Some(0), Some(1)]);
    save_next_position(&mut ledger).unwrap();
    let stale = Save { position: Position { step: 2, epoch: 0 }, ..create_save(&ledger) };
    assert!(matches!(apply_command(&mut ledger, Command::Save(stale)), Err(Refusal::WrongPosition { .. })));
    assert_eq!(save_next_position(&mut ledger), Err(Refusal::MissingCommitment { epoch: 1 }));
}

#[test]
fn never_reuse_an_aborted_epoch() {
    let mut ledger = create_ledger();
    begin_rotation(&mut ledger, 0, 2);
    apply_command(&mut ledger, Command::Abort { attempt: 0 }).unwrap();
    assert!(apply_command(&mut ledger, Command::BeginRotation { epoch: 1, after_step: 0 }).is_err());
    begin_rotation(&mut ledger, 0, 2);
    save_next_position(&mut ledger).unwrap();
    assert_eq!((ledger.get_saved_position(), ledger.rotation_count), (Some(Position { step: 0, epoch: 2 }), 1));
}

#[test]
fn change_a_replica_set_only_if_its_majority_holds_the_saved_version() {
    let mut ledger = create_ledger();
    let (position, ledger_index) = (ledger.get_saved_position(), ledger.index);
    let create_command = |holders| Command::SetReplicas {
        stage_index: 1,
        replicas: list_members(3..7),
        position,
        holders,
        ledger_index,
    };
    assert!(apply_command(&mut ledger, create_command(list_members([3, 4, 7]))).is_err());
    assert_eq!(apply_command(&mut ledger, create_command(list_members(3..6))), Ok(()));
    assert_eq!(ledger.replicas[1], list_members(3..7));
}

#[test]
fn keep_the_size_constant_over_steps_and_rotations() {
    let mut ledger = create_ledger();
    let mut sizes = Vec::new();
    for step in 1..=100 {
        begin_rotation(&mut ledger, step, 2);
        (0..2).for_each(|_| save_next_position(&mut ledger).unwrap());
        let mut decoded = Ledger::from_bytes(&ledger.to_bytes()).unwrap();
        // No replica reports a checkpoint here, so only the two newest are retained.
        assert!(std::mem::take(&mut decoded.checkpoints.retained).len() <= 2);
        sizes.push(decoded.to_bytes().len());
    }
    // Only the variable-length counters grow.
    assert!(sizes[99] <= sizes[0] + 16, "{sizes:?}");
}

#[test]
fn move_only_the_microbatches_of_failed_replicas() {
    let shares =
        (0..5).map(|id| Share { member_id: MemberId(id), microbatch_count: 40, shard_weight: 1, is_active: true });
    let mut plan = StagePlan { shares: shares.collect(), ..StagePlan::default() };
    for failed in [MemberId(1), MemberId(4), MemberId(0)] {
        let previous_owners = plan.get_microbatch_owners();
        plan.deactivate_member(failed, 7);
        let owners = plan.get_microbatch_owners();
        assert_eq!(owners.len(), 200);
        assert!(previous_owners.iter().zip(&owners).all(|(old, new)| *new != failed && (old == new || *old == failed)));
        let shards = plan.get_shards(1000, 64);
        assert!(shards.iter().flat_map(|(_, blocks)| blocks.clone()).eq(0..1000));
        assert!(shards.iter().all(|(owner, blocks)| *owner != failed && blocks.len() <= 64));
    }
}

fn list_credits(ledger: &Ledger, member_ids: impl IntoIterator<Item = u32>) -> Vec<(u64, f64)> {
    let volunteers = ledger.metering.create_report().volunteers;
    let find_credit = |id| {
        let identity = create_key(MemberId(id)).get_public_key().to_string();
        let volunteer = volunteers.iter().find(|volunteer| volunteer.identity == identity);
        volunteer.map_or((0, 0.0), |volunteer| (volunteer.training_tokens, volunteer.share))
    };
    member_ids.into_iter().map(find_credit).collect()
}

#[test]
fn credit_a_saved_step_to_a_stage_that_has_become_unavailable() {
    let mut ledger = create_ledger();
    ledger.plans = vec![create_plan(&ledger, [0, 3])];
    ledger.set_availability(MemberId(3), false);
    save_next_position(&mut ledger).unwrap();
    let token_counts = Vec::from_iter(list_credits(&ledger, [0, 3]).into_iter().map(|(token_count, _)| token_count));
    assert_eq!(token_counts, [ledger.count_saved_tokens(); 2]);
}

fn create_plan(ledger: &Ledger, owner_ids: [u32; 2]) -> Plan {
    let microbatch_count = ledger.get_config().get_microbatch_count();
    let create_stage = |id| {
        let share = Share { member_id: MemberId(id), microbatch_count, shard_weight: 1, is_active: true };
        StagePlan { shares: vec![share], ..StagePlan::default() }
    };
    Plan { first_step: 1, stages: owner_ids.map(create_stage).into() }
}

#[test]
fn credit_a_step_by_the_plan_before_the_entry_that_saves_it() {
    let mut ledger = create_ledger();
    ledger.plans = vec![create_plan(&ledger, [0, 3])];
    let commands = vec![Command::SetPlan(create_plan(&ledger, [1, 4])), Command::Save(create_save(&ledger))];
    ledger.apply_entry(ledger.index + 1, &encode_versioned(&commands)).unwrap();
    let token_counts = Vec::from_iter(list_credits(&ledger, [0, 3, 1, 4]).into_iter().map(|(count, _)| count));
    let batch_tokens = ledger.get_config().training.batch_tokens as u64;
    assert_eq!(token_counts, [batch_tokens, batch_tokens, 0, 0]);
}

#[test]
fn ignore_computed_tokens_whose_sum_is_not_the_batch() {
    let mut ledger = create_ledger();
    ledger.plans = vec![create_plan(&ledger, [0, 3])];
    let batch_tokens = ledger.get_config().training.batch_tokens as u64;
    let computed_tokens = [(MemberId(1), batch_tokens), (MemberId(4), u64::MAX), (MemberId(5), 1)].into();
    let save = Save { computed_tokens, ..create_save(&ledger) };
    apply_command(&mut ledger, Command::Save(save)).unwrap();
    let token_counts = Vec::from_iter(list_credits(&ledger, [1, 3, 0, 4]).into_iter().map(|(count, _)| count));
    assert_eq!(token_counts, [batch_tokens, batch_tokens, 0, 0]);
}

#[test]
fn cancel_the_work_of_a_hundred_steps_after_a_verdict() {
    let mut ledger = create_ledger();
    let batch_tokens = ledger.get_config().training.batch_tokens as u64;
    for (id, step_count) in [(3, 400), (4, 100), (5, 60)] {
        let identity = create_key(MemberId(id)).get_public_key();
        ledger.metering.add_training_tokens(identity, 1, step_count * batch_tokens);
    }
    [3, 5].into_iter().for_each(|id| ledger.cancel_work(MemberId(id)));
    for ((_, share), expected) in list_credits(&ledger, 3..6).into_iter().zip([0.75, 0.25, 0.0]) {
        assert!((share - expected).abs() < 1e-6, "share = {share}, expected {expected}");
    }
}

#[test]
fn cancel_the_work_of_a_step_that_is_saved_after_a_verdict() {
    let mut ledger = create_ledger();
    ledger.plans = vec![create_plan(&ledger, [0, 3])];
    let offense = Offense { step: 1, result: ResultKind::Activation, is_false_accusation: true };
    ledger.verdicts.insert(MemberId(3), offense);
    save_next_position(&mut ledger).unwrap();
    let token_count = ledger.count_saved_tokens();
    assert_eq!(list_credits(&ledger, [0, 3]), [(token_count, 1.0), (token_count, 0.0)]);
}

/// Returns `ledger` after one entry for each of `index_increments`. An increment above 1 follows an election.
fn extend_ledger(ledger: &Ledger, index_increments: &[u64]) -> Ledger {
    let mut ledger = ledger.clone();
    for increment in index_increments {
        ledger.apply_entry(ledger.index + increment, &encode_versioned(&Vec::<Command>::new())).unwrap();
    }
    ledger
}

#[test]
fn detect_a_fork_of_one_entry() {
    let ancestor = create_ledger();
    let (holder, fork) = (extend_ledger(&ancestor, &[1]), extend_ledger(&ancestor, &[2, 1, 1, 3, 1]));
    assert!(holder.conflicts_with(&fork) && fork.conflicts_with(&holder));
    assert!(extend_ledger(&holder, &[1]).conflicts_with(&extend_ledger(&ancestor, &[2])));
    for descendant in [holder, fork, extend_ledger(&ancestor, &[2; 300]), ancestor.clone()] {
        assert!(!ancestor.conflicts_with(&descendant), "index {}", descendant.index);
    }
}

#[test]
fn detect_a_lost_save_that_predates_the_lineage() {
    let mut holder = create_ledger();
    let fork = extend_ledger(&holder, &[2; 300]);
    save_next_position(&mut holder).unwrap();
    assert!(holder.conflicts_with(&fork));
}
