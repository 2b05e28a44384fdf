//! An answer ends with its funds only if the balance does not cover the rest.

use shapeshift_protocol::metering::AccountUpdate;

use super::*;

const MAX_TOKEN_COUNT: usize = 500;
const COMPLETION_PRICE: u64 = 4;

/// Returns a cluster with the account `alice`, which has the balance `deposit`.
fn create_funded_cluster(deposit: u64) -> Cluster {
    let mut cluster = Cluster::with_model(ServingConfig::default(), |model| model.sequence_length = 1024);
    add_deposit(&mut cluster, deposit, Some(KeyHash::from_api_key("alice")));
    cluster
}

fn add_deposit(cluster: &mut Cluster, deposit: u64, new_key: Option<KeyHash>) {
    let update = AccountUpdate { member: "alice".into(), new_key, deposit, ..AccountUpdate::default() };
    cluster.forge_ledger(|ledger| ledger.metering.update_account(&update).unwrap());
}

fn submit_prompt(cluster: &mut Cluster, prompt: &[u32], max_token_count: usize) -> u64 {
    let request = GenerationRequest {
        prompt: prompt.to_vec(),
        uses_prefix_cache: true,
        max_draft_tokens: Some(0),
        ..create_paid_choice("alice", max_token_count, None)
    };
    cluster.submit_request(0, ServingRequest::Generate(request))
}

/// Returns the length of the answer, and the balance after its charge.
fn settle_answer(cluster: &mut Cluster, request_id: u64) -> (usize, u64) {
    let token_count = cluster.wait_for_answer(request_id).1.len();
    assert_eq!(cluster.finish_request(0, request_id, token_count), ServingResponse::Settled);
    (token_count, cluster.ledger.metering.find_account(&KeyHash::from_api_key("alice")).unwrap().balance)
}

#[test]
fn deposit_after_a_partial_extension_lengthens_the_answer() {
    for (deposited_count, expected) in [(0, (380, 0)), (50, (430, 0)), (130, (500, 10 * COMPLETION_PRICE))] {
        let mut cluster = create_funded_cluster(PROMPT.len() as u64 + 380 * COMPLETION_PRICE);
        let request_id = submit_prompt(&mut cluster, &PROMPT, MAX_TOKEN_COUNT);
        cluster.run_until(|cluster| cluster.responses[&request_id].len() >= 200);
        // An answer that still has funded tokens does not repeat its refused extension.
        let count_updates =
            |cluster: &Cluster| cluster.ledger.serving.leases.values().map(|it| it.next_number).sum::<u64>();
        let (earlier_count, start_time) = (count_updates(&cluster), cluster.elapsed);
        cluster.run_until(|cluster| cluster.responses[&request_id].len() >= 300);
        let update_count = count_updates(&cluster) - earlier_count;
        assert!(update_count <= (cluster.elapsed - start_time).as_secs() / 2, "update_count={update_count}");
        add_deposit(&mut cluster, deposited_count * COMPLETION_PRICE, None);
        assert_eq!(settle_answer(&mut cluster, request_id), expected, "deposited_count={deposited_count}");
    }
}

#[test]
#[should_panic(expected = "known issue: a cached prompt is reserved at the full price")]
fn known_issue_answer_to_a_cached_prompt_uses_the_whole_balance() {
    let prompt = [1; 500];
    let mut cluster = create_funded_cluster(prompt.len() as u64 + COMPLETION_PRICE);
    let request_id = submit_prompt(&mut cluster, &prompt, 1);
    assert_eq!(settle_answer(&mut cluster, request_id), (1, 0));
    // The cached prompt costs about 50.
    add_deposit(&mut cluster, 100 + MAX_TOKEN_COUNT as u64 * COMPLETION_PRICE, None);
    let request_id = submit_prompt(&mut cluster, &prompt, MAX_TOKEN_COUNT);
    let (token_count, balance) = settle_answer(&mut cluster, request_id);
    let missing_count = (MAX_TOKEN_COUNT - token_count) as u64;
    assert!(balance >= missing_count * COMPLETION_PRICE, "token_count={token_count}, balance={balance}");
    assert_eq!(missing_count, 0, "known issue: a cached prompt is reserved at the full price");
}
