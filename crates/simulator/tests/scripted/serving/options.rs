//! Prompt scores, top log-probabilities, `top_k` and penalties.

use super::*;

#[test]
fn apply_options_across_prompt_chunks_drafts_and_failover() {
    let mut cluster = Cluster::new(ServingConfig::default());
    let model = cluster.ledger.get_config().model.clone();
    let prompt = Vec::from_iter((0..get_message_row_count(&model) as u32 + 5).map(|index| index % 5));
    let options = AnswerOptions {
        top_k: 3,
        frequency_penalty: 0.25,
        presence_penalty: 1.0,
        top_count: 2,
        scores_prompt: true,
        has_masks: false,
    };
    let request = GenerationRequest { prompt: prompt.clone(), options, ..create_generation(60) };
    let request_id = cluster.submit_request(0, ServingRequest::Generate(request));
    cluster.run_until(|cluster| cluster.responses[&request_id].len() == 5);
    cluster.stopped_nodes.insert(cluster.find_busy_nodes(STAGE_COUNT - 1)[0]);
    let (position, answer) = cluster.wait_for_answer(request_id);
    assert!(cluster.responses[&request_id].len() < 60 && cluster.get_status(0).serving.failover_count > 0);

    let mut rows = Vec::new();
    for response in &cluster.responses[&request_id] {
        let ServingResponse::Tokens { tokens, details, .. } = response else { unreachable!() };
        rows.extend(details.prompt_scores.clone());
        rows.extend(tokens.iter().zip(&details.alternatives).map(|(token, others)| [&[*token], &others[..]].concat()));
    }
    assert_eq!(rows.len(), prompt.len() - 1 + 60);
    let mut tokens = Vec::from_iter(prompt.iter().copied().chain(answer.iter().map(|sample| sample.token)));
    tokens.resize(model.sequence_length, 0);
    let sort_tokens = |logits: &[f32]| {
        let mut tokens = Vec::from_iter(0..VOCABULARY_SIZE);
        tokens.sort_by(|left, right| logits[*right].total_cmp(&logits[*left]));
        tokens
    };
    for ((row, logits), index) in
        rows.iter().zip(cluster.compute_logits(position, &tokens).chunks_mut(VOCABULARY_SIZE)).zip(1..)
    {
        let expected_tokens = [&[tokens[index] as usize], &sort_tokens(logits)[..2]].concat();
        assert_eq!(Vec::from_iter(row.iter().map(|entry| entry.token as usize)), expected_tokens);
        for entry in row {
            assert!((entry.log_probability - compute_log_probability(logits, entry.token as usize)).abs() < 1e-5);
        }
        let Some(earlier_samples) = tokens.get(prompt.len()..index) else { continue };
        for (logit, token) in logits.iter_mut().zip(0..) {
            let count = earlier_samples.iter().filter(|sample| **sample == token).count() as f32;
            *logit -= 0.25 * count + count.min(1.0);
        }
        sort_tokens(logits)[3..].iter().for_each(|token| logits[*token] = f32::NEG_INFINITY);
        assert_eq!(tokens[index], SAMPLING.sample_token(logits, index).token, "index={index}");
    }
}

/// Moves a stream that has returned tokens to another replica of the last stage, after `failover_count` failovers.
/// Checks that the answer equals an undisturbed one and needs no further failover.
fn assert_answer_after_reroute(config: ServingConfig, options: AnswerOptions, failover_count: u64) {
    let mut cluster = Cluster::new(config);
    let request = GenerationRequest { options, max_draft_tokens: Some(0), ..create_generation(200) };
    let reference_id = cluster.submit_request(0, ServingRequest::Generate(request.clone()));
    let (_, expected_answer) = cluster.wait_for_answer(reference_id);
    cluster.finish_request(0, reference_id, 200);
    cluster.assert_idle();

    let request_id = cluster.submit_request(0, ServingRequest::Generate(request));
    for count in 1..=failover_count {
        let response_count = cluster.responses[&request_id].len() + 3;
        cluster.run_until(|cluster| cluster.responses[&request_id].len() == response_count);
        let node_index = cluster.find_busy_nodes(1)[0];
        cluster.stopped_nodes.insert(node_index);
        cluster.run_until(|cluster| cluster.get_status(0).serving.failover_count == count);
        cluster.stopped_nodes.clear();
    }
    // The results of the last stage reach the gateway, but its receipts are lost until the reroute.
    let first_index = (STAGE_COUNT - 1) * REPLICA_COUNT;
    for sender in first_index..first_index + REPLICA_COUNT {
        cluster.broken_links.extend((first_index - REPLICA_COUNT..first_index).map(|recipient| (sender, recipient)));
    }
    let response_count = cluster.responses[&request_id].len();
    cluster.run_until(|cluster| cluster.responses[&request_id].len() > response_count);
    cluster.delivered_messages.clear();
    let is_reroute = |(_, message): &(usize, ServingMessage)| matches!(message, ServingMessage::Rerouted { .. });
    cluster.run_until(|cluster| cluster.delivered_messages.iter().any(is_reroute));
    cluster.broken_links.clear();

    let (_, answer) = cluster.wait_for_answer(request_id);
    let list_tokens = |answer: &[SampledToken]| Vec::from_iter(answer.iter().map(|sample| sample.token));
    assert_eq!(list_tokens(&answer), list_tokens(&expected_answer));
    let status = cluster.get_status(0).serving;
    assert_eq!((status.failover_count, status.wrong_replicas), (failover_count, Vec::new()));
}

#[test]
fn penalize_each_sample_once_after_a_reroute_in_the_last_stage() {
    let options = AnswerOptions { frequency_penalty: 0.5, ..AnswerOptions::default() };
    assert_answer_after_reroute(create_unverified_config(), options, 1);
}

#[test]
fn penalize_each_sample_once_after_a_reroute_of_verified_lanes() {
    let options = AnswerOptions { frequency_penalty: 0.5, ..AnswerOptions::default() };
    assert_answer_after_reroute(ServingConfig::default(), options, 1);
}

#[test]
fn score_the_prompt_again_after_a_reroute_in_the_last_stage() {
    let options = AnswerOptions { scores_prompt: true, ..AnswerOptions::default() };
    assert_answer_after_reroute(create_unverified_config(), options, 0);
}
