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
many waiting requests as have started within the last third of one. A batch client that keeps more open for that long gets 429s.

## Memory

A fixed term for `--http` would raise every gateway's requirement by 720 MB. The API's limits therefore scale with its part of the budget.
