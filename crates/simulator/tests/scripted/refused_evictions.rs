//! The coordinator proposes no eviction to which the validators would object.

use std::time::Duration;

use shapeshift_simulator::scripted::{TestCluster, create_config};

use super::departure_rule::form_cluster;

const EVICTION_TIMEOUT: Duration = Duration::from_secs(15);

#[test]
fn training_continues_while_a_validator_is_cut_from_stage_0_and_its_own_stage() {
    for (stage_count, stage_index) in [(3, 0), (4, 1)] {
        let mut cluster = form_cluster(&vec![3; stage_count], EVICTION_TIMEOUT);
        let victim = cluster.list_replicas(stage_index).into_iter().find(|it| cluster.leader != Some(*it)).unwrap();
        let peers = [cluster.list_replicas(0), cluster.list_replicas(stage_index)].concat();
        let is_cut = move |first, second| first == victim && second != victim && peers.contains(&second);
        cluster.interceptor = Box::new(move |from, to, _| !is_cut(from, to) && !is_cut(to, from));
        cluster.run_for(EVICTION_TIMEOUT / 2);
        let term_count = cluster.term_count;
        cluster.run_for(2 * EVICTION_TIMEOUT);
        assert_eq!(cluster.term_count, term_count, "stage_index={stage_index}");
        cluster.wait_for_steps(3);

        cluster.stop_node(victim);
        cluster.wait_until(|cluster| !cluster.list_replicas(stage_index).contains(&victim));
    }
}

#[test]
fn coordinator_stays_although_an_eviction_is_due_within_a_grace_period() {
    let mut config = create_config(3, 3);
    (config.training.batch_tokens, config.training.microbatch_sequences) = (150 * config.model.sequence_length, 1);
    config.membership.eviction_timeout = EVICTION_TIMEOUT;
    let mut cluster = TestCluster::start(config);
    (0..cluster.run.count_formation_volunteers()).for_each(|_| _ = cluster.invite_node(true));
    (0..cluster.nodes.len()).for_each(|index| cluster.set_job_duration(index, Duration::from_secs(3)));
    cluster.run_for(Duration::from_secs(450));
    let victim = cluster.list_replicas(1).into_iter().rfind(|index| !cluster.get_status(*index).is_lead).unwrap();
    let peers = [cluster.list_replicas(0), cluster.list_replicas(1)].concat();
    let is_cut = move |first, second| first == victim && second != victim && peers.contains(&second);
    cluster.interceptor = Box::new(move |from, to, _| !is_cut(from, to) && !is_cut(to, from));
    let term_count = cluster.term_count;
    cluster.run_for(EVICTION_TIMEOUT * 2 / 3);
    assert!(cluster.is_serving(victim), "the steps are too short for a grace period");
    cluster.run_for(4 * EVICTION_TIMEOUT);
    assert_eq!((cluster.term_count, cluster.is_serving(victim)), (term_count, false));
}
