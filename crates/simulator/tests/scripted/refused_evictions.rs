//! The coordinator proposes no eviction to which the validators would object.

use std::time::Duration;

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
