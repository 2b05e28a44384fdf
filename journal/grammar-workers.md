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
