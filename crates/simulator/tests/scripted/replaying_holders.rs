//! A recovery waits for a holder of the saved version that is still replaying its log.

use std::time::Duration;

use shapeshift_protocol::Input;
use shapeshift_protocol::ledger::admission::FounderAction;
use shapeshift_protocol::status::REPLAY_WAIT_REASON;

use super::departure_rule::form_cluster;

#[test]
fn recovery_neither_refuses_nor_accepts_a_checkpoint_while_the_last_holder_replays() {
    let mut cluster = form_cluster(&[3, 3], Duration::from_secs(60));
    cluster.execute_action(0, FounderAction::Pause);
    cluster.run_for(Duration::from_secs(3));
    let holder = cluster.list_replicas(1)[0];
    (1..cluster.nodes.len()).for_each(|index| cluster.stop_node(index));
    cluster.set_job_duration(holder, Duration::from_secs(200));
    cluster.restart_node(holder);

    let action = FounderAction::create_recovery(1, vec![cluster.nodes[0].identity], true);
    let proposal = cluster.run.create_proposal(action, 2);
    for _ in 0..90 {
        cluster.handle_input(holder, Input::SubmitProposal(Box::new(proposal.clone())));
        cluster.run_for(Duration::from_secs(1));
        assert_eq!(cluster.get_status(holder).recovery_refusal.map(|refusal| refusal.reason), None);
    }
    assert_eq!(cluster.ledger.get_generation_number(), 0);
    assert!(cluster.get_status(holder).wait_reasons.iter().any(|reason| reason == REPLAY_WAIT_REASON));

    cluster.set_job_duration(holder, Duration::ZERO);
    cluster.run_for(Duration::from_secs(150));
    cluster.wait_until(|cluster| cluster.ledger.has_executed_proposal(&proposal) && cluster.is_serving(holder));
}
