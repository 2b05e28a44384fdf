# Grammar workers

**The problem.** Schemas within the limit of 64 KiB overflowed a gateway's stack, compiled for minutes and took gigabytes.
A gateway is a validator. llguidance's limits count lexer states and parser items, but neither its recursion, its copies of
referenced schemas, nor the parsing of patterns. The same counters failed valid answers with long strings or wide objects.

| Option | Result |
| --- | --- |
| Limits on depth, keys and pattern length | Not built. Testers found six different blowups in an hour, so a list would stay incomplete. |
| A trial compilation in a child, then another in the node | Not built. Masks would stay unbounded, and ambiguous schemas had cost 50 to 80 s for 100 tokens. |
| One process for each request | Not built. Each needs its own index of the vocabulary, which takes about 0.3 s and tens of MB. |
| Four shared processes with stateless queries | Chosen. |

**A query carries all of its answer's tokens,** and a worker's state is only a cache. When one schema ends a worker, the others
in it are compiled again. A schema is blamed only if it has used up its own CPU time, or has exhausted a new worker alone.

**The worker enforces its own limits.** A second thread reads the process's CPU time and resident memory every 5 ms during an
operation, which works alike on Linux and Windows. Wall time would refuse good schemas on a busy machine. `RLIMIT_AS` and
`RLIMIT_DATA` count the gigabyte that mimalloc reserves at its start.

**Time is a budget of the request:** 5 s, and 50 ms more for each token. A limit for each mask alone would allow 5 s for
every token. Drafts use only a surplus, and wait at most 20 ms for a worker.

**Accounts share the workers.** An account gets a further one only while more are free than it uses. For a minute after
exceeding a limit, its compilations share that allowance with those of all such accounts. Funds are not checked first,
because a balance of 1 would pass.

**The event loop calls no grammar.** It used to advance the grammar to learn whether a token ends the answer. Now it withholds
the tokens until the next mask has arrived, which the next chunk needs anyway.

**The validator is `boon`.** The `jsonschema` crate turns on `float_roundtrip` of `serde_json` for the whole workspace, which
would change parsed tokenizer scores and request digests.

## Cost

Chats with a strict schema of four properties went through the HTTP API of nine nodes on three cores, with a random model of
width 32. The machine was overloaded and each figure is one run of the dev profile, so times vary by a factor of two. The
answers had the same lengths in all versions.

| Vocabulary | Request | Before | Workers, a new thread for each job | Workers, reused threads |
| --- | --- | --- | --- | --- |
| GPT-2's | One answer of 78 tokens | 1.95 s | 2.02 s | |
| GPT-2's | 8 at a time | 52 tokens/s | 61 tokens/s | |
| About 300 tokens | One answer of 234 tokens | 0.51 s, 0.41 s | 0.78 s | 0.75 s |
| About 300 tokens | Its CPU time at the gateway, with the workers | 266 ms, 240 ms | 473 ms | 373 ms |
| About 300 tokens | 8 at a time | 785, 995 tokens/s | 553 tokens/s | 781 tokens/s |
| About 300 tokens | `n=32` | 1,720, 1,419 tokens/s | 573 tokens/s | 807 tokens/s |

The workers therefore add about 0.5 ms of CPU time to a token. That halves the speed of a toy model with many choices, and
was not visible beside the passes of a real vocabulary. A token takes up to 12 round trips to a worker, one for each draft;
batching them was not tried. Each worker had about 35 MB resident with the small vocabulary.

**A wrong guess:** the watchdog alone seemed to bound memory. It can miss every operation that is shorter than its interval,
so the worker also checks after each 5 ms of CPU time.
