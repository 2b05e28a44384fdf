# Prefix caches, growing reservations and the queue

**Problem.** Every turn of a chat computed and paid for its whole prefix. A chat without `max_tokens` reserved the memory and the
funds of the whole context, so four stages of SmolLM2 at 8,192 tokens admitted three chats of one account. A full gateway refused at once.

## Caches

The options were compared by reasoning.

| Option | Assessment |
| --- | --- |
| Blocks that replicas index by a hash of their tokens | Middle stages must not see anything from which tokens can be guessed. Routes would have to find the holders, and attestations would have to cover a shared block |
| Copy a cache for each hit | Serves concurrent requests with one system prompt, but needs copies on every device, and a new stream on exactly the old route |
| Keep the stream, and let one request take it (built) | The route, the caches and the cumulative transcript stay, so verification needs no change. One field of a chunk rewinds the cache |

A replica evicts only streams that the gateway has declared idle. That message can overtake the stream's last chunk, so it names
the index of the chunk that would resume the stream.

Key and token shifts keep only the previous row, so a cache could not be rewound. Keeping every row would add half to a cache.
Every 16th is kept, which adds about 3% for `key_shift`, and is counted in the memory budget, but not in `serving.cache_bytes`.

Cache pins have their own limits. Under the two pins of answers, two idle caches would have kept every new answer on an old
version for ten minutes. Hits do not renew the pin of a superseded version.

A replica that has restarted lacks the superseded epochs, so a hit at one [needs spare holders](bugs/hit-without-spare-holder.md).

## Growth

Funds and memory are reserved 256 tokens at a time. The extension is requested 128 tokens ahead, in the gateway's next lease update.

When the funds end, so does the answer, with `length`. An error would have made the delivered tokens free. The client must learn
that with the last token, so the last funded token is generated only after the extension's outcome. Such an answer has not
*stopped*: a retry after a deposit continues beyond it, and pays for the rest.

Memory goes to the oldest answer first. Only when every answer waits does the youngest lose its caches. Preempting at the first
shortage would recompute prompts that could have waited for an answer to end.

**Gateways divide the replicas' memory.** Each first grew up to all of `cache_bytes`. With two gateways the replicas then refused
growth, and every long answer failed while it waited for the others. A replica cannot choose which answer waits, because it
knows neither their ages nor their accounts. Equal shares waste memory when one gateway has few answers.
A gateway's only answer still grows beyond its share, and [waits for the others](bugs/answer-times-out-behind-other-gateways.md) if the replicas refuse that.

**A free request filled the cache.** A cache was kept when the computation ended, before the delivery was known. An account that cancelled
each request and repeated it paid 3,150 instead of 30,120 for 30 new prompts. A cache now records how many of its tokens are paid, and only those
are a hit. Keeping the stream out of the cache until the charge would have been simpler, but a cancelled turn would then lose the paid earlier ones.
