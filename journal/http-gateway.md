# The HTTP gateway

The gateway turns a channel of tokens into OpenAI's responses. The decisions below concern what a client sees when
something fails. Timings are from a dev build on a 32-core machine that other jobs kept at a load average above 100.

## When the status is sent

Sending `200` at once and streaming afterwards is usual, but then a refusal arrives as an event, which clients do not
retry. The gateway waits for the first token before it sends any header, so overload, quota and a missing stage are
real 429 and 503 responses. With a stage known to be missing, the 503 took 2 ms. The cost is that nothing is sent
during the first traversal.

## Who counts tokens

Stop strings are text, and the cluster sees only tokens, so with speculation it may generate past a stop string. The
gateway therefore reports how many tokens it consumed, exactly once, and that count is charged. My first interface
reported it and moved on. A client could then hold a complete answer whose charge a coordinator crash lost. The last
chunk then waited for the ledger's confirmation, which billed answers that never arrived;
[charging-after-delivery.md](charging-after-delivery.md) replaces this rule and the next.

A retry with an `Idempotency-Key` is generated again, with a seed derived from the key. Storing answers would give the
same text across steps too, but would put answers into the ledger or lose them with the gateway.

## Stalled clients

The response stream pulls from the token channel, and the channel is bounded by `max_tokens`, so the cluster never
waits for a client. `axum::serve` has no write timeout and no connection limit, so the gateway runs hyper's connection
loop itself.

## Small and large inputs

Median of 9 requests to a cluster of 3 stages with width 32 on loopback:

| Request | Time | Status |
| --- | --- | --- |
| `/v1/models`, `/overview.json`, `/metrics` | 0.5 to 0.9 ms | 200 |
| 1 prompt token, 1 generated | 22 ms (857 ms for the slowest) | 200 |
| 127 prompt tokens, 1 generated | 18 ms | 200 |
| 1 prompt token, 127 generated | 188 ms | 200 |
| 500 KB prompt | 7 ms | 400 |
| 14,000 chat messages | 50 ms | 400 |
| 600 KB body | 5 ms | 413 |
| 20 MB body | 97 ms | broken pipe |

The last row was a bug: closing a socket with unread input resets it, and the client lost the 413. The gateway now
discards input for up to 5 s after its response, and a test sends 32 MB. Parsing and tokenization run on at most two
blocking threads, so that the 50 ms case cannot delay other clients' tokens.

## Hugging Face tokenizers

With SmolLM2's tokenizer on a cluster, a chat's prompt had the 37 tokens of `apply_chat_template`, and the same seed
continued both alike. For 20 sampled answers of 60 tokens from a nearly untrained model, the incrementally decoded
text and the reported `bytes` equalled `transformers`' decoding of the token IDs.
