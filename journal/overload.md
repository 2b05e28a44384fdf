# Overload

**Problem.** Paid load stopped saves through [the disk queue](bugs/peer-charges-fill-disk-queue.md) and through
[the links](bugs/inference-starves-training.md), [collapsed serving itself](bugs/burst-collapses-links.md), and
[exceeded the memory budget](bugs/gateway-exceeds-max-memory.md). The options below were compared by reasoning, and only the chosen ones were built.

## Sharing a link

| Option | Result |
| --- | --- |
| Keep strict priority, and excuse a stalled sender that reports serving load | Training still stops, and a withholder can report the same |
| Send validation at a lower priority | A stream's chunks and its `Close` must stay in order, and paid load still starves training |
| A quarter for tensors | Each validation makes the steps of a slow stage four times as long |
| Half, once inference is 250 ms of link time ahead (chosen) | A lighter load never waits. At saturation, both lose at most half |

## The gateway's window

The window of prompts now covers decoding steps and drafts too. Each kind may have one window in flight, so that an answer's next token
does not wait for another account's prompts. An account whose decoding steps wait starts no prompts, so its answers finish in order instead
of all slowly. Drafts get the window's remainder, because another answer's row always yields a token.

Three details keep the window from leaving its range:

- A chunk's traversal grows at most in proportion to its size, so a larger chunk that meets a queue does not inflate the reference delay.
- The reference rises if even the minimal window is late, as when training resumes, but only to 125 ms a hop. Without that bound, two
  gateways would raise each other's for ever.
- Shrunken drafts let the window grow only while it is half full. The first version grew for answers without any drafts.

Cancelling queued batches was not built, because the window leaves about a second of them.

## A persistent backlog

A burst of 1,500 requests must be answered, although that takes over a minute. Yet the same backlog after a long overload would delay every
request for that minute. As CoDel does, the gateway tells them apart by duration: after three `progress_timeout`, an account may have only as
many waiting requests as have started within the last third of one, or 64. A batch client that keeps more open for that long gets 429s. An account that
is refused more often than it is answered also loses its oldest unstarted requests.

## Memory

A fixed term for `--http` would raise every gateway's requirement by 720 MB. The API's limits therefore scale with its part of the budget.

## Results

`benchmarks/overload.py` has 2 stages of 3 replicas at width 256, links of 10 Mbit/s and 80 ms, and syncs of 200 ms. One account sends for 300 s. All
processes shared four cores of a machine with a load average near 100, in the development profile. Each column is one run.

| | Before | Without dropping the first backlog | After | After, `--load-factor 16` |
| --- | --- | --- | --- | --- |
| Requests a second | 54 | 45 | 58 | 103 |
| Answers a second | 6.6 | 7.9 | 8.4 | 7.7 |
| Steps a minute, at a light load and in the overload | 10.2, 0.4 | 26.3, 26.2 | 26.1, 24.6 | 28.0, 24.8 |
| Longest time without a save, and without a rotation | 195 s, 194 s | 5 s, 12 s | 6 s, 14 s | 6 s, 13 s |
| Replicas without work | 1 | 0 | 0 | 0 |
| First token in the overload: median, longest | 158 s, timeout | 81 s, timeout | 14 s, 75 s | 14 s, 85 s |
| First tokens as fast as before, after | Not within 60 s | 5 s | 0 s | 8 s |
| The gateway's peak memory | 357 MB | 320 MB | 323 MB | 323 MB |
| Wrongly charged tokens | 0 | 0 | 0 | 0 |

In the first two columns, the clients gave up after 180 s, which hid the backlog and led to its dropping. The benchmark's closed loop underestimates
the capacity, because drafts and a validation share its links, so only the last column exceeds ten times the answers. No node had `--max-memory`, and the
largest peak was a quarter of its default budget.

| Case | Before | After |
| --- | --- | --- |
| 40 requests a second with syncs of 200 ms: longest time without a save | 39 to 300 s, as reported | 3 s in four runs |
| 200 clients at 2 Mbit/s: a healthy replica without work | 98 to 498 s, as reported | None in four runs |
| 1,500 requests at once at 10 Mbit/s | Up to 97% failed, as reported | None failed in four runs, of 154 to 165 s |
| One stage at 2 Mbit/s, with steps of 4 s: longest step during a validation | 41 s | 10 s (one run each) |
| 1,500 clients with a budget of 155 MB | 258 MB | 140 and 133 MB |

**Cost.** That burst took 81 s when it did not collapse. It now takes twice as long, while training keeps about its rate. The window was not measured with 32 stages.

**A wrong guess.** While nothing commits, a gateway repeats all its charges each second, which looked like megabytes. They are compressed: 1,500 charges of
four stages took 28 kB a second in the simulator. Pacing them was built and dropped.
