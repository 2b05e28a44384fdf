//! Answers under a grammar. The model's six tokens stand for the bytes 0 to 5.

use shapeshift_data::{Grammar, Tokenizer};

use super::*;

const GROUP_COUNT: usize = 10;
/// By index in a group, the tokens that `create_request`'s grammar allows.
const GROUP_TOKENS: [&[usize]; 4] = [&[0, 1, 2], &[5], &[3], &[1, 4]];

fn create_request(max_draft_tokens: Option<u8>) -> GenerationRequest {
    let source = format!(r"start: /([\x00-\x02]\x05\x03[\x01\x04]){{{GROUP_COUNT}}}/");
    let grammar = Some(Grammar::compile(&Tokenizer::for_bytes(), &source).unwrap());
    GenerationRequest { grammar, max_draft_tokens, ..create_generation(60) }
}

impl Cluster {
    /// Checks the answer against plain decoding under the masks, in one process.
    fn verify_masked_answer(&mut self, request_id: u64) {
        let (position, answer) = self.wait_for_answer(request_id);
        assert_eq!(answer.len(), GROUP_COUNT * GROUP_TOKENS.len());
        let mut tokens = Vec::from_iter(PROMPT.into_iter().chain(answer.iter().map(|sample| sample.token)));
        tokens.resize(self.ledger.get_config().model.sequence_length, 0);
        let logits = self.compute_logits(position, &tokens);
        for (index, (row, sample)) in logits.chunks(VOCABULARY_SIZE).skip(PROMPT.len() - 1).zip(answer).enumerate() {
            let mut masked = [f32::NEG_INFINITY; VOCABULARY_SIZE];
            GROUP_TOKENS[index % GROUP_TOKENS.len()].iter().for_each(|token| masked[*token] = row[*token]);
            assert_eq!(sample.token, SAMPLING.sample_token(&masked, PROMPT.len() + index).token, "index={index}");
        }
    }
}

#[test]
fn sample_under_masks_with_and_without_drafts() {
    let mut cluster = Cluster::new(ServingConfig::default());
    let request_ids =
        [Some(0), None].map(|limit| cluster.submit_request(0, ServingRequest::Generate(create_request(limit))));
    request_ids.into_iter().for_each(|request_id| cluster.verify_masked_answer(request_id));
    let [plain_count, drafted_count] = request_ids.map(|request_id| cluster.responses[&request_id].len());
    assert!(plain_count == 40 && drafted_count <= 16, "plain_count={plain_count}, drafted_count={drafted_count}");
    let mut masks = cluster.delivered_messages.iter().filter(|(_, it)| matches!(it, ServingMessage::Masks { .. }));
    assert!(masks.all(|(stage_index, _)| *stage_index == STAGE_COUNT - 1));
}

#[test]
fn keep_the_grammar_through_a_failover_in_any_stage() {
    for stage_index in 1..STAGE_COUNT {
        let mut cluster = Cluster::new(ServingConfig::default());
        let request_id = cluster.submit_request(0, ServingRequest::Generate(create_request(Some(2))));
        cluster.run_until(|cluster| cluster.responses[&request_id].len() > 1);
        cluster.stopped_nodes.insert(cluster.find_busy_nodes(stage_index)[0]);
        cluster.verify_masked_answer(request_id);
        assert!(cluster.get_status(0).serving.failover_count > 0);
    }
}

#[test]
fn count_aborted_choices_under_a_grammar_as_unpaid_work() {
    let mut cluster = Cluster::new(ServingConfig::default());
    cluster.add_account("alice", None);
    let grammar = Grammar::compile(&Tokenizer::for_bytes(), r"start: /\x01+/").ok();
    let choice = GenerationRequest { prompt: vec![1; 240], grammar, ..create_paid_choice("alice", 10, None) };
    let request_ids = cluster.submit_choices(0, vec![choice; 40]);
    request_ids.iter().for_each(|request_id| drop(cluster.wait_for_answer(*request_id)));
    request_ids.iter().for_each(|request_id| cluster.send_request(0, *request_id, ServingRequest::Abort));
    let error = cluster.find_refusal(create_paid_generation("alice", 1, None));
    assert!(matches!(error, Some(ServingError::UnpaidWork { .. })), "{error:?}");
}

#[test]
fn reject_a_token_outside_the_mask_even_without_verification() {
    let mut cluster = Cluster::new(create_unverified_config());
    let mut altered_count = 0;
    cluster.alter_message = Box::new(move |message| {
        if let (ServingMessage::Masks { masks, .. }, 0) = (message, altered_count) {
            (masks[0], altered_count) = (vec![1 << 5].into(), 1);
        }
    });
    let request_id = cluster.submit_request(0, ServingRequest::Generate(create_request(None)));
    cluster.verify_masked_answer(request_id);
    assert_eq!(cluster.get_status(0).serving.failover_count, 1);
}
