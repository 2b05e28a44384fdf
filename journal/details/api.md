# Details of the HTTP API

The exact rules and measurements behind the [API reference](../../docs/reference/api.md), as of 0.5.0. Measurements are of earlier builds.

`/v1/balance` includes the gateway's finished answers, and gives a 503 after 10 s without a commit of the gateway. `/health` needs no key.

## Parameters

- The `n` choices of a prompt have consecutive seeds. With `seed`, every prompt starts at it; without, all choices differ. `seed` is a 64-bit integer.
- The penalties are subtracted from the logits: `frequency_penalty` for each occurrence, and `presence_penalty` once.
- With `echo`, a string is repeated verbatim, and token IDs are decoded with their special tokens. The last stage then sees the prompt.
- An answer excludes its `stop` string, which may contain special tokens although an answer's text omits them.
- A stream has one event for each token.

Top log-probabilities make distillation cheaper, so an account needs `propose top-logprobs NAME --limit N`. The account of
`local` has it. Without it they get a 403, except that a completion's `logprobs: 1` without `echo` reports only the chosen
tokens. A lowered limit holds at every gateway at once. One that has not yet received it gives that request a 403 too.

A chat uses the tokenizer's chat template. Without one, as with byte tokens, the prompt is `User: ...`, a newline and
`Assistant:`, and the answer ends at the next `User:` line. Under a template, the first special token that it writes after a reply ends
every answer, like the tokenizer's stop tokens. `content` may be null, and an answer's `parsed` is ignored. These get a 400:

- any other non-empty field;
- a message's text, `name` or `tool_calls`, or `tools`, if the template renders the chat alike without it. Text beside tool calls is exempt;
- a result whose `tool_call_id` is not among the calls just before it, or that skips one of those calls. Results are sorted by
  their calls, because few templates print the IDs.

## Tools and JSON

A grammar restricts sampling, so an answer with `finish_reason` `stop` or `tool_calls` matches its schema. One with
`length` is a prefix of a match; a `stop` string that matches within JSON or a call gives `length` too. With
`strict: true`, an independent validator also checks each complete answer and each call, and a violation fails the request
with a free 400. Log-probabilities remain the model's, before the grammar.

| Parameter | Values |
| --- | --- |
| `response_format` | `text`, `json_object` or `json_schema`. Properties come in the schema's order. |
| `tools` | Up to 128 functions. Arguments match `parameters`. A stream delivers each call whole. |
| `tool_choice` | `auto` (default), `none`, `required`, or one function. With `auto` and a `response_format`, the answer is calls or JSON. |
| `parallel_tool_calls` | `false` allows one call. |

`tools` and `response_format` may each have 64 KiB of compact JSON. A larger, unsatisfiable or too complex schema gets a
free 400, and so does a reference to another document. With `strict: true`, so does a keyword that
[llguidance](https://github.com/guidance-ai/llguidance/blob/main/docs/json_schema.md) cannot enforce, such as
`uniqueItems`; without it, that keyword is ignored.

| Keyword | Treatment |
| --- | --- |
| `const`, `enum`, bounds | A schema that requires a number of magnitude 2⁵³ or more gets a 400. An outer bound of that size is rounded inward, to at most 9 × 10¹⁸. |
| `pattern`, `patternProperties` | `.`, `\d`, `\s` and `\w` mean what they do in ECMA-262. Lookarounds, `\b` and backreferences cannot be enforced. Only the grammar enforces the repetition counts of a `pattern` that compiles to over 256 KiB, such as `\p{L}{1,100}`. |
| `minProperties` | It cannot be enforced above one more than the keys of `required`, because a grammar cannot require distinct keys. |
| `format` | `date` and `date-time` exclude the year 0 and know leap years. Times have no leap second. |
| `maxLength` | Above 32,768, only the validator checks it. |

A tokenizer whose decoder changes the text of its tokens, such as WordPiece's, supports no grammar, and such requests get a 400.

Grammars run in up to four [child processes](../grammar-workers.md) of the gateway, of which one account uses at most two at
a time. A schema is too complex if its compilation takes 5 s of CPU time, if its answers together take 5 s more than 50 ms for
each token, or if it needs 256 MiB. The last two can also fail an answer in progress, without a charge. A worker that sends nothing for
8 s during an operation is replaced, and the schema is not blamed.

The model writes a call as `<tool_call>{"name": ..., "arguments": ...}</tool_call>`. A chat template that uses this format,
as Qwen's do, receives `tools`. For any other, the gateway describes the tools in the system message, or in the first message
if the template has no such role. In such a chat it also turns calls and results into text. Only training teaches a model when
to call a tool.

With `tool_choice` `auto` and no `response_format`, text and special tokens may precede and follow each call. Otherwise one line
break separates calls, and two spaces or line breaks may precede the first or end the answer. Whitespace before a call, or at the end of an answer with calls, is
not returned. The two tags are ordinary text in every answer, even if the tokenizer declares them special.

If the grammar allows no free text, the prompt ends with what the template writes before a reply's content, as far as that forms whole tokens.
Those tokens count as prompt tokens.

## Answers

Answers and chunks have OpenAI's fields, and these:

| Field | Meaning |
| --- | --- |
| `step`, `epoch` | The saved version that produced every token of the answer. `system_fingerprint` repeats them. A published model also has `checkpoint_epoch`, and `-checkpoint-EPOCH` in its fingerprint: the epoch in which the checkpoint was saved, because a rollback can repeat a step. |
| `usage.prompt_tokens_details.cached_tokens` | The prompt tokens that came from a [prefix cache](serving.md#prefix-caches). |
| `logprobs.token_ids`; in a chat, `logprobs.content[].token_id` | The chosen tokens. |

Each of several choices is an answer of its own: it pays for its prompt, and has its own `step` and `epoch`, which can
differ during training. They get their slots and funds together or not at all. If one fails, the request fails, and only
choices that a stream has completed are charged.

`usage.completion_tokens` and `logprobs` include the tokens of a stop string and the end-of-sequence token. A streamed
chunk never splits a UTF-8 character: its text is empty while a character, or a possible stop string, is incomplete.
Bytes that never form a character become U+FFFD.

An answer is complete only if it has a `finish_reason`. A stream that fails ends with an `error` event, with neither a
`finish_reason` nor `[DONE]`, and the `openai` client raises `APIError`. A request without `stream` gets an error status
and no partial text.

Only tokens that were written to the client's connection are charged, and an answer that ends in an error is free, except for the choices that a stream has completed.
Disconnecting cancels the generation. Each choice then pays for its prompt and the tokens up to then, or nothing if none
was written, as before the response to a request without `stream`. Such [unpaid work](serving.md#unpaid-work) is limited. The
charge commits just after the response. `shapeshift usage` waits for it in the gateway's directory or a local
cluster's; elsewhere it briefly appears under `reserved_tokens`.

## Evaluation

`benchmarks/check_evaluation.py` compares lm-evaluation-harness through the API with `transformers` on three tasks of 40 documents. For an imported
SmolLM2-135M-Instruct the accuracies were equal, and perplexity and bits per byte agreed within 4e-6, relatively.

## Retries

An `Idempotency-Key` header makes the attempts with the same API key and body one request. They sample with the same
seed, and together pay once: for the prompt and their longest completion.

| The retry | Answer | Charge |
| --- | --- | --- |
| Reaches the gateway that completed the answer | The stored answer | None |
| Overlaps an earlier attempt at the same gateway | That attempt's answer | One charge, for the attempt that got furthest |
| Overlaps one at another gateway, or follows the crash of that gateway | From that attempt's step | Only tokens that no attempt has paid |
| Any other, while the same step is served | From that step | The same |
| Any other, after training has advanced or was rolled back | A new answer, at most seven times; then 409 | The same, but refused without the funds for a new request |
| Has another body | 409 | None |

A retry at the same step needs funds only for unpaid tokens, and none if an earlier attempt has paid for the complete answer.

A retry at another gateway cannot get an earlier attempt's step if training has advanced and that attempt is fully
generated. It then gets the served step, and shares that attempt's funds. It waits for the earlier attempts only if those hold less than a new
request needs, or if there are eight of them.

A stored answer is replayed with its own chat template and model, even a withdrawn one. Another gateway uses the present template, charges no longer
prompt, and gives a free 404 for a withdrawn model. `model` is part of the body, unless it is `shapeshift`.

A gateway stores 16,384 complete answers, up to 524,288 tokens, in memory, and forgets first the oldest of the account
that has the most. Each choice is an answer, and each scored prompt token and each top log-probability counts as a token.
A retry that computes nothing has a [limit](serving.md#limits) of its own, and never queues. Every retry waits for one commit, which shows whether its key is still valid.
A gateway that is cut off from the ledger therefore gives a 503 instead of a stored answer. So does `/v1/models`.
A gateway that is cut off together with a quorum of the validators still commits. If the founders recover without them and accept the loss, it
answers for keys and funds as they were, until the partition heals.

## Errors

The body is `{"error": {"message", "type", "param", "code"}}`. The `message` is for the customer; a 503 adds a
`detail` with the cause, for the run's operators. A refusal before the first token is an HTTP status even
for a stream, and is free. An error that a retry cannot fix has the header `x-should-retry: false`. A gateway refuses
a key or a balance only after it has caught up with the ledger, so a new key or deposit works everywhere at once.

A 401 for an unknown or revoked key becomes a 503 if the ledger cannot be synchronized within 10 s. `insufficient_quota` means that the
funds do not cover the prompts and `max_tokens`, or 256 tokens if that is less, of all choices. `rate_limit_exceeded` also follows if
the account's other requests hold the funds for 30 s, or after too much [unpaid work](serving.md#unpaid-work). A 503 for lack of progress
comes within `serving.progress_timeout` plus 1 s.

A gateway holds at most 4,096 connections, and 2,048 from one IP address. If the hard `RLIMIT_NOFILE` is below 5,376, it
lowers both and logs a warning, so that the rest of the node keeps 1,024 descriptors, or half of a limit below 2,048. Further connections get a 503. Up to 256 of them
may wait for their request, and as many more as a small memory budget takes from the 4,096. The gateway closes a connection that is idle, or
that leaves its response unread, for 30 s. Its `X-Accel-Buffering` header turns off a proxy's buffering for streams. Headers are limited to 16 KiB. Bodies above 8 KiB are read only
while they total at most 4 MiB for one API key and 64 MiB in all; the others wait for up to 30 s.
