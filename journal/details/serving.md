# Details of serving

The exact rules and measurements behind the [served models](../../docs/reference/serving.md), as of 0.5.0. Measurements are of earlier builds.

## Commands

| Command | Purpose |
| --- | --- |
| `generate PROMPT` | Streams a continuation. Takes `--model`, `--chat`, `--max-tokens`, `--temperature`, `--top-p`, `--seed`, `--draft-tokens` and `--json`. It runs through the control socket of a stage-0 node, needs no API key and is not metered. |
| `probe` | Scores 64 fixed tokens with the newest saved version, or with the best checkpoint after a [divergence](../../docs/reference/operations.md#divergence). It works in any node's directory. |
| `probe --validation-sequences N` | Scores validation data and records the loss in the ledger. Stage 0 only. |
| `usage`, `statement`, `propose account` | See [billing.md](billing.md). |
| `import MODEL` | See [Imported models](#imported-models). |

During training the coordinator scores `serving.validation_tokens` every `serving.validation_interval`. The result is
`serving.validation` in `status --json`. A mixture's datasets share the tokens by weight, with at least a sequence each, and `dataset_losses` lists their losses. [configuration.md](configuration.md) lists the `[serving]` settings.

Scoring uses the masks of `model.document_separator`. If the key-value cache of a training sequence exceeds `serving.cache_bytes`, each node
sets aside that of two sequences instead. Answers remain limited by `serving.cache_bytes`.

## Published models

- `--step` is a checkpoint's or the saved one. Publishing pins that checkpoint, so up to four can be published, under up to 16 names.
  Publishing a name again moves it once the new checkpoint is complete and has passed its check, and answers in progress finish. A failed check cancels the publication. The context defaults to the checkpoint's sequence length.
- The checkpoint's interior computes between the bases of the saved epoch, so it rotates with the run. A checkpoint from before the run's
  first rotation lacks the private basis for that. It is refused, and so is a rollback to it while a model is published.
- It answers once it has passed its [check](checkpoints.md#checked-versions), and stays through rollbacks.
- It keeps the chat template of its step. If that is a replaced dataset's own, the gateways keep and exchange that dataset's manifest. A gateway without it
  omits the model from its list, answers 503, and warns in its `status`.
- Only vetted members hold it, in memory. A budget below the required memory omits published models first. Requests get a 503 while a stage has too few holders.

## What an answer depends on

An answer depends only on its prompt, its parameters and the version that it reports (`step`, `epoch` and, for a published model, `checkpoint_epoch`). Activations
cross links as f32. Within one version the bits are the same for every route, batch and draft tree. Across epochs of
one step, log-probabilities differ by rounding only, which can change a token only where two are tied that closely.

- **Versions.** The ledger pins the newest [checked version](checkpoints.md#checked-versions) for an answer, and every stage
  computes with that version or refuses. At most two versions are pinned for answers; when both are in use, a new answer takes the newer. Probes and
  validation have two pins of their own, and get the newest [saved version](../../docs/glossary.md). A pin ends with its last request or [prefix cache](#prefix-caches).
  Superseded versions are held in memory, so a restarted replica has only the saved one. A pin that is lost, abandoned or diverged is *retired*: it
  finishes its answers, but leaves its slot to new ones, up to six versions in all, and the required memory covers those and the two steps of prefix caches. Every replica decodes a version as soon as it is pinned.
- **Routes.** Each node chooses the next hop of a new sequence by round-trip time and reported load, and avoids replicas
  that are silent, have refused, could not pass the sequence on before, or have much less free cache memory than another. It computes all waiting rows of one version in one batch,
  on threads that have priority over training passes. `status` names a request or a batch that has stalled for a third of `serving.progress_timeout`.
  A gateway that lacks the version or the cache memory has another replica compute stage 0.
- **Failover.** If a hop breaks, the gateway sends the prompt and the tokens so far over a new route, which rebuilds the
  key-value caches in one traversal. If no replica of a stage holds the version any more, an answer that has returned
  nothing restarts with a newer version. Any other ends in an error after `serving.progress_timeout`. Either reports a
  superseded version as lost after three attempts. After a timeout, a sequence avoids the hop at which it has stalled, and the replicas of the last stage that
  returned nothing. After repeated failures, it avoids the replicas that have reported or caused them. If the gateway itself fails, the client retries at any gateway.
- **Progress.** All waits of a request, except for its client, share one `serving.progress_timeout`. Each token, and each result for a part of a prompt, restarts it. So does the
  rebuilding of caches, up to three times between two tokens. The timeout is suspended while a prompt waits for others
  that advance.
- **Faulty replicas.** A non-finite result counts against the replica in which it arose. For two
  minutes, the gateway's routes prefer the replicas with the fewest such failures. A gateway that is among them has
  another replica compute stage 0.
- **Tokens.** Only stage 0 sees prompts, unless the run sets `boundary_kind = "token_features"`.
  The last stage samples, so it sees answers, and the prompts that it scores for `echo`. The stages between see activations
  and the sampling parameters. Activations are not encrypted against the replica that computes on them, and an early
  stage can probably infer the tokens from them.

## Prefix caches

After an API answer of more than 128 tokens with its prompt, the replicas keep its key-value caches. The account's next prompt at that gateway
computes only what follows the common prefix, and pays [a tenth](billing.md#accounts) for the rest. No other account or model can use the cache.

- A hit is answered wholly in the cache's step and epoch. It is at most `serving.prefix_cache_duration` (10 min) older than the served
  version. A run that does not train uses only caches of its served step, and a rollback or a divergence drops those of the default model.
- The prefix must have 128 tokens, and half of the cache's last prompt. With `key_shift` or `token_shift_count` it is rounded down to a multiple of 16.
  One request uses a cache at a time, and `echo` with `logprobs` uses none.
- A cache of a superseded version is no hit if restarts have left a stage with fewer than three holders of it.
- Caches pin at most 24 epochs of a model, and two steps of the default one, so under fast training only a published model's caches last.
- Answers in progress evict caches, first those of the account that has the most. After a lost cache the prompt is computed with the served version, at the full price.

## Verified answers

No token or score reaches a client on one replica's word. The gateway sends each chunk through two parallel routes, its
*lanes*, which take different operators in every stage. All open members count as one operator. Each replica attests the
digests of its input and output with a MAC that only it and the gateway can compute, and the gateway accepts a result
only if two operators attest the same bits in every stage.

| Situation | Result |
| --- | --- |
| The lanes differ in a stage | The gateway repeats the sequence with a third lane. The replica that the two others contradict earns no work credit for the answer. The ledger excludes it from the answers of all gateways until it restarts, and the third time for as long as its stage can do without it, and every node's `status` names it (`serving.wrong_replicas`). It still trains and votes. If fewer than two or than half of the stage's operators would remain, only this gateway avoids it. The founders can [remove](../../docs/reference/operations.md#proposals) it. |
| No two operators of a stage agree | The request fails after `serving.progress_timeout`, free of charge. |
| A replica is removed or evicted while its result is in flight | The gateway discards the result and repeats the sequence on other replicas, also with `verify_answers = false`. |
| A stage has one available operator | Its quarantined replicas serve too. Without any, 503, although that replica holds the version. |

Verification doubles the work of serving, and both lanes earn work credit. It adds one hop to a traversal, because a second
replica of stage 0 needs the tokens. With few stages that hop weighs more. `serving.verify_answers = false` turns it off, and
[security.md](security.md#limits) lists what it does not catch.

`python benchmarks/verified_answers.py --output-directory DIR --rounds 3` measures the default model in 32 stages of 3
replicas at 100 Mbit/s and 80 ms. These are medians from three alternating runs of each setting on an idle 32-core AMD
EPYC, divided by the gateway's role, because a request first waits for the coordinator
([journal](../verified-answers.md#latency)).

| Seconds | Unverified | Verified | Cost |
| --- | --- | --- | --- |
| Later tokens, 10 clients | 1.30 | 1.34 | 3% |
| First token, 1 client, the gateway is the coordinator | 1.48 | 1.53 | 3% |
| The same at another gateway | 1.56 | 1.60 | 3% |
| First token, 10 clients, the gateway is the coordinator | 1.60 | 1.71 | 7% |
| The same at another gateway | 1.78 | 1.87 | 5% |

With `--wrong-replicas`, it corrupts the weights of one replica in every stage. All 40 answers had the same tokens and
log-probabilities as before, and exactly those 32 replicas were reported. On two cores, the ten concurrent answers that
identified them took up to 70 s, and later ones 5 to 8 s.

## Speculative decoding

Each traversal verifies a tree of up to 63 draft tokens. By default the drafter holds no weights: it mixes 6-token contexts
of a 2-million-token corpus sample with repetitions inside the request. It never uses another request's tokens. The last
stage samples after every node of the tree, and the gateway keeps the path on which drafts and samples agree. Sampling
noise is a function of the seed, the position and the token, so the result equals plain decoding at any temperature.

A tree has at most 64 KiB of activations, or three drafts if that is more. All the trees of a gateway share 6 MiB, and
shrink when traversals take 1.5 times as long as the fastest one.

Under a [grammar](api.md#tools-and-json), a tree has at most 11 drafts, which include the grammar's fixed text. The gateway
sends the last stage the allowed tokens of each node, so that stage can infer parts of the schema.

### Draft models

```sh
shapeshift local --data-dir smol --import HuggingFaceTB/SmolLM2-360M-Instruct \
    --draft-model HuggingFaceTB/SmolLM2-135M-Instruct --keep-running &
python benchmarks/draft_speed.py --data-dir smol
```

With `--draft-model MODEL`, a gateway drafts from a small [importable](#imported-models) model while it has at most four answers.
The model needs the run's tokenizer; with another, no draft is accepted. **The gateway holds it whole,** so use a public model
or one trained only on the corpus, never one distilled from the run's.

On eight chats, that example yields 4.6 tokens a traversal at temperature 0.7 and 5.2 at 0. N-grams of an unrelated corpus yield 1.2.

The draft model runs on the CPU, up to ten passes before each traversal, so it pays off only if those take less time than a traversal.
Its memory, 8 bytes a parameter, is outside the node's limits.

## Limits

| Limit | Value | When it is exceeded |
| --- | --- | --- |
| Prompt plus answer | `model.sequence_length`, or a published model's context, as far as `serving.cache_bytes` holds it | 400 |
| Computed choices at one gateway | `serving.max_request_count`, and `serving.cache_bytes` of key-value caches | the request queues; 503 after up to three times `serving.progress_timeout` |
| One account's part of that | three times what remains free: 75% when the account is alone | the request queues, then 429; 400 if the choices of one request exceed 75%. A single choice may take everything |
| Choices of retries that compute nothing | `serving.max_request_count`, shared by the same rule | 503, or 429 for one account's part, at once |
| Queued choices at one gateway; the account that holds the least goes first | `serving.max_queued_requests`, shared by the same rule | 503, or 429 for one account's part, at once |
| One account's [unpaid work](#unpaid-work) | 8,192 tokens plus its charged ones | 429 |
| Prompt activations in flight | 8 MiB a gateway; the account with the least in flight goes first, and among equals the oldest request | the prompt waits |
| Caches on any node | `serving.cache_bytes` | another replica is tried; 503 if a verified answer finds memory at only one operator of a stage; one that does not fit alone gets it after `serving.progress_timeout` |
| Queued activations on any node | 64 MiB | another replica is tried |

Smaller requests pass a queued one only as far as it still fits once the older requests have ended. A request without funds does not
queue. The check of a version, and one validation or probe, start even at a full gateway.

An answer reserves cache memory for 256 tokens at a time, within its account's part. If all answers wait for more, or all of an account
that has used up its part, the youngest of them gives up its caches and rebuilds them later.
The gateways that have answers divide the replicas' memory equally, and each runs at least one answer. While the replicas refuse a started answer
for full caches, no younger answer of any gateway gets memory. An answer of a lost version holds memory only during its attempts.
A stalled client holds its request's slot until the HTTP timeout, but no cache and no version.

## Metering

An API key belongs to an account with a balance and a quota. [billing.md](billing.md) covers accounts, prices, volunteers'
revenue, statements and payouts.

A gateway reserves the prompt and up to 256 generated tokens of all choices before the work, and 256 more at a time, so concurrent requests at any
gateways cannot exceed a quota or a balance. An answer whose account has no free funds for more waits while its other reservations may release some, and then ends with the `finish_reason` `length`. A request whose funds are held by the account's other requests waits for them, up to
`serving.progress_timeout`. The charge is proposed after the last write to the client's socket.

| Outcome | Charge |
| --- | --- |
| Complete answer | The prompt and the delivered tokens, at the prices of the reservation |
| The client disconnects or times out | The prompt and the tokens that were written; nothing if none was |
| Refusal or error | Only the choices that a stream has completed |
| A gateway that stops cuts the response after 1 s | Only the choices that a stream has completed |
| The gateway is [lost](#lost-gateways) before the charge commits | As above; nothing for an unfinished answer |
| [Retries](api.md#retries) with one `Idempotency-Key` | The prompt once, and the longest completion |

The ledger remembers the last 16,384 idempotency keys, however many choices their requests have, and forgets first those
of the account that has the most. A late charge deducts what its retries have paid, even if their key is forgotten.

A gateway is a vetted member and is trusted to count the tokens that it delivered, up to the reservation.

### Lost gateways

A gateway's reservations are released when it restarts, or 15 s after their last renewal (40 s while it is listed as
available). An outage of the ledger counts as 5 s. A charge is recorded only after its delivery, and each reservation is settled
once, so no fault overcharges. Until it commits, a charge has these copies:

| Copy | Written | Survives |
| --- | --- | --- |
| `deliveries/` | After the answer's last socket write, before any other unless the disk is slow | A crash of the process |
| `state/charges.log`, and `state/charges-copy.log` after 250 ms | At once, with a sync | A power failure, and one corrupt file |
| At other operators of the first and last stage | Signed and sent at once. After 1 s they store it in `state/peer-charges.log` and propose it | A gateway that never returns |

An append to `deliveries/` blocks the API. Once one has taken over 100 ms, the disk counts as slow, and none blocks until it has been fast for 10 minutes.

A leaving gateway stays a replica until its charges have committed, and exits with 1 if they have not within 30 s. Before that exit, it
waits up to 30 s for their write. A process that is removed, or that a copy of its directory has replaced, sends its charges to the voters
for up to 30 s, and exits with 10 or 11. A second signal ends neither wait; the gateway reports it after 2 s, and a further
signal ends it. A delivered answer stays free if:

- the gateway crashes during the answer's last write, or before the charge is synced or sent if its machine is lost or its disk is slow;
- the charge reaches no peer that survives, and its disk returns only after 8 processes of the gateway have run without it, or 65,536 ledger entries after
  the first of them or after a removal. That age also applies to an evicted gateway once those that left later have over 8,192 reservations;
- a recovery with `--accept-loss` gives up the entry of its reservation or of its charge.

If a charge commits after its reservation's release, the account pays what its free funds cover, and the rest as soon as it has any.

A paid answer or a replay needs a commit, so a gateway that a recovery has superseded returns 503. After `--accept-loss`, its side
of a partition may still have a quorum of the validators, and then answers until the partition heals.

### Unpaid work

Cancelled answers, and retries that another gateway computes again, cost the cluster more than they pay. The ledger
counts an account's computed but uncharged tokens at all gateways, and forgets 64 of them a second. While the count exceeds the account's
`used_tokens` plus 8,192, or plus two contexts if that is more, new answers get a 429 that names the remaining time, which is at most a day.
Answers that the cluster fails to complete are not counted, nor are the choices that end with the same error. A schema can
cause failures, so a failed answer under a grammar is counted, unless its own stream was failing.

## Imported models

`MODEL` is a Llama, Mistral, Qwen2, Qwen2.5 or Qwen3 model with safetensors weights: its name on Hugging Face, or its directory. Its
[tokenizer and chat template](data.md#tokenizers) are used. `--context-length`, or `model.sequence_length`, bounds prompt
plus answer. It defaults to 512, and cannot exceed the model's `max_position_embeddings`, nor can a proposal raise it
above that. A genesis of 0.3.0 or earlier lacks the limit, so `propose configure` reads it from the import of `--data-dir`,
or from `--import DIR`, and without either refuses to exceed the original length. Grouped-query attention, tied embeddings, a separate
`head_dim` and `llama3` RoPE scaling are supported. A `sliding_window` bounds the context like `max_position_embeddings`.
Qwen's attention biases and query and key gains stay frozen in training. Other RoPE types, other biases, experts,
bidirectional attention, quantized weights and a PEFT adapter beside the weights are refused.

A download takes all files from one commit, and verifies each against the hub's hash, also when it is cached. A failure is
retried three times, and so is a request that receives nothing for `HF_HUB_DOWNLOAD_TIMEOUT` seconds (30). While the hub is
unavailable, the cached commit is used with a warning. A corrupt file is deleted only while the hub answers, and never one
that repositories share. `HF_HOME`, `HF_TOKEN` and `HF_ENDPOINT` apply.

Of the `[model]` settings, `stage_count`, `sequence_length`, `block_layout`, `training_precision` and `max_haar_width`
apply. Any other is refused unless it has the model's value. So is a dataset whose tokenizer has another vocabulary than
the model's. Its special tokens and chat template may differ, and then replace the model's.

The run only serves unless `--steps` or `training.steps` is given. Then it fine-tunes on `--corpus`, with
[learning rates for a trained model](model.md#fine-tuning) wherever `--config` sets none. Pass a `--corpus` that
resembles the expected answers in either case, because the drafter learns from it.

The genesis names each stage's digest, and `node --import` refuses one that does not. The importing voter sends each member only the stage in that member's
stage certificate, and stops once the initial version is saved. The directory can be deleted after that.

## Speed

```sh
head -c 36000000 gcide.txt > train.txt; tail -c +36000001 gcide.txt > unseen.txt
shapeshift local --data-dir run --corpus train.txt --steps 300 --seed 1 --link 100mbit,80ms \
    --http 127.0.0.1:8000 --keep-running &
python benchmarks/serving_load.py --data-dir run --url http://127.0.0.1:8000 --prompts unseen.txt
```

A traversal of these 32 stages takes at least 1.28 s. These runs had `verify_answers = false`. The cluster got only 3 to 9 cores of a shared machine, which
dominates the figures for 1,000 clients. Ranges span the runs ([journal](../first-release-measurements.md#serving)).

| Model and load | Runs | First token, p50 | Later tokens, p50 | p99 |
| --- | --- | --- | --- | --- |
| Default model, 4 clients, no speculation | 2 | 1.58–1.69 s | 1.31–1.33 s | 1.31–1.33 s |
| Default model, 10 clients | 3 | 1.63–1.88 s | 0.23–0.27 s | 0.30–0.46 s |
| Default model, 1,000 clients | 3 | 5.9–9.9 s | 0.77–1.23 s | 0.93–1.52 s |
| SmolLM2-135M-Instruct, 8 clients, drafts from an unrelated corpus | 1 | 2.44 s | 0.93 s | 1.37 s |

Serving precedes training on links and processors. With 50 concurrent answers, a training step took 4.6 to 5.2 s instead
of 3.3 to 3.7 s.

`benchmarks/skewed_load.py` runs 1,000 clients of ten unequal accounts against the same cluster while it trains, with verified
answers of 16 tokens. These are medians and ranges of three alternating runs on 32 idle cores. No request failed.

| Build | Answers/s | First token, p50 | p99 | Steps/s without load | With load |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 43.1 (43.1–44.8) | 2.13 s | 9.5 s (9.5–9.9) | 0.66 | 0.54 |
| fff2629e | 44.2 (44.1–44.6) | 2.30 s | 9.6 s (9.5–9.6) | 0.66 | 0.51 (0.51–0.54) |
