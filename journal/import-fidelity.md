# Imports that answer like `transformers`, and corpora without silent losses

Independent tests of the first release found imports that succeeded and then answered differently, default rates that
destroyed the imported model, and corpora that lost files and paragraphs without a message.

## Which tokenizer is right

`transformers` 5 does not use all of `tokenizer.json`. `LlamaTokenizer` and `GPT2Tokenizer` take its vocabulary, merges
and post-processor, and build their own normalizer, pre-tokenizer and decoder. That is the cause of the extra `▁` after
special tokens, and of the difference on SmolLM2 that [data-preparation.md](data-preparation.md) decided to keep.

| SmolLM2's tokenizer | Tokens in 2 MB of GCIDE | Total loss of 4,000 characters of it |
| --- | --- | --- |
| `tokenizer.json` | 628,032 | 2,640 nats |
| `AutoTokenizer` | 632,129 | 2,672 nats |

The file is 1.2% better on this one sample, which has many indented numbers. We follow `transformers` anyway, because
users check an import against it. A `tokenizer_class` of `PreTrainedTokenizerFast` selects the file in both.

The class is applied when a dataset is prepared, and the result is stored as its `tokenizer.json`. Applying it on load
would have changed the prompts of existing runs while their shards kept the old tokens.

One difference is deliberate: the tokenizer's end-of-sequence token also ends an answer when `eos_token_id` omits it.

## RoPE scaling and `head_dim`

Both backends take the rotary table from the host and the shapes from the layout, so neither setting needed a kernel. The
fused CPU block assumes that the queries are as wide as the residual stream, and other models use the general passes.
`transformers` prefers `rope_scaling` to `rope_parameters`, and a top-level `original_max_position_embeddings` to the
nested one; so does the import.

A random model with scaling, served by a cluster, matched `transformers` within 1e-4 in 59 log-probabilities: with a
`head_dim` of 16 on the CPU, and of 6 on lavapipe. Ignoring the scaling would be wrong by more than 0.1. The second case
took 26 s, so the tests keep the first and compare the GPU backend with the CPU's. No published Llama 3 was imported.

## Cuts in long documents

Each part was encoded as a new text, so a `Prepend` normalizer added a `▁` to it. A later part is now encoded after one
character of context, whose tokens are removed; this needs no knowledge of the pipeline. The cut position was wrong
too: "before whitespace" splits `.\n`, which is one token under Llama 3's pattern. Cuts now prefer a space between two
words, then the end of a line. Encoding whole documents would be exact, but takes over 100 bytes of memory a byte.

## Fine-tuning rates

SmolLM2-135M-Instruct in `reference --import`, 4 stages, steps of 4 x 256 tokens of GCIDE, one run each, with the tokens
of `tokenizer.json`. All four rates were scaled together, relative to the defaults for random weights.

| Scale | Held-out GCIDE after 8 steps | Training loss of step 24 | This project's docs after 24 steps |
| --- | --- | --- | --- |
| no training | 2.60 | | 4.16 |
| 1/300 | 2.43 | | |
| 1/100 | 2.29 | 1.86 | 4.20 |
| 1/30 | 2.21 | 1.86 | 4.49 |
| 1/10 | 2.42 | | |
| 1 | 9.54 | | |

The first column alone suggested 1/30. By step 24 its lead was gone, and it had forgotten about seven times as much, so
the default is 1/100. The rates were not tuned separately, nor on longer runs or larger models.

## Resuming after defaults change

`local` prepares `--corpus` again to check that it is the run's. New defaults (blank lines, `_posts/`, formats, cuts)
would have refused every such old command. Skipping the check for old directories would accept a wrong corpus, so the
old rules remain in `version_1.rs`, only to compute hashes for this comparison. Likewise `--config` is now merged over
the stored configuration instead of the current defaults. The merge uses JSON, because TOML cannot say "unset".

`local` compared `--steps` with the ledger, so after `end-training` an unchanged command looked like a request to
extend. It now compares with the options that it last applied. A directory of the first release has no such record, and
its genesis stands in for it.

## Existing datasets

`prepare` cannot know whether a run uses a directory, because `node --dataset` may name any. So it replaces no different
dataset at all. It hashes the new one without writing, which leaves no stray shards after a refusal.
