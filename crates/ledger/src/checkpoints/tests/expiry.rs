//! Which checkpoint is dropped when a later one is complete.

use super::*;

#[test]
fn checkpoints_without_holders_expire_before_an_earlier_one_with_holders() {
    let protocol_version = Feature::LongRunRules.get_protocol_version();
    for (protocol_version, expected_steps) in [(protocol_version - 1, [8, 12, 16]), (protocol_version, [4, 12, 16])] {
        let mut run = TestRun::new(protocol_version, 3);
        run.train_until(15);
        run.apply_command(Command::Save(run.create_save(Some(2.0)))).unwrap();
        // Stage 1 has lost every copy of the steps 8 and 12.
        for member_id in (0..6).map(MemberId).rev() {
            let positions = run.ledger.checkpoints.retained.iter().map(|checkpoint| checkpoint.saved.position);
            let positions = positions.filter(|position| member_id.0 < 3 || ![8, 12].contains(&position.step)).collect();
            let command =
                CheckpointCommand::ReportFiles { member_id, incarnation: 0, positions, prepared_attempt: None };
            run.apply_command(Command::Checkpoint(command)).unwrap();
        }
        assert_eq!(run.list_steps(|_| true), expected_steps, "protocol_version={protocol_version}");
    }
}
