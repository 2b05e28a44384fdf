# Draft models

[N-grams](speculative-decoding.md) yield 1.3 tokens a traversal on chat. A draft model was ruled out as a distilled copy, but
a public model, or one trained only on the corpus, reveals nothing about the run's weights.

**The gateway's operator chooses it.** Drafts change no token, so the model needs no entry in the ledger, no transfer and no check.

**Not built: a draft head in the last stage.** It would follow training and cost the gateway nothing, but needs its own loss,
optimizer state and rotation. Until then, a run with its own tokenizer has to train a draft model outside Shapeshift.

**The tree grows by passes.** Each pass runs the best tree so far through the draft model, and the ordinary builder then
selects again, with the sampler's noise and under any grammar. The search stops when the new leaves have a total probability below 0.2.

**Measured** with `benchmarks/draft_speed.py`: eight prompts, 64 tokens each, 16 drafts, SmolLM2-360M-Instruct in two stages. With
SmolLM2-135M-Instruct as the draft model, a traversal yields 4.61 tokens at temperature 0.7 and 5.17 at 0; with n-grams, 1.22 at 0.7.
No constant was tuned on these prompts. The two models share their training data and are close in size, so a larger run will gain less.
Tokens a second over 32 stages were not measured. 4.61 tokens in 1.28 s bound them at 3.6, before any computation.

**Only a lightly loaded gateway uses it.** The passes of different answers run one after another. With more than four answers
they would take longer than a traversal. Caches are not shared between answers, and start with at most 512 tokens, so a long prompt
costs a bounded time. The first token never waits for the draft model.
