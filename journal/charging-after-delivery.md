# Charging after delivery

## Problem

The first release committed a charge and then sent the last token. `tests/python/test_charges.py` shows the results on
that binary, with three gateways and round trips of 200 ms:

- A gateway that was cut off or killed just after the commit ended a fully charged answer in an error.
- The `openai` client with `timeout=3` paid for 43 tokens in three attempts and received none, because the gateway
  counted the tokens that it had taken from the cluster.
- A spent account got an answer from step 24 for the receipt of one from step 20.
- A retry reserved its cost a second time, so it got `insufficient_quota` while its first attempt held the funds. Six
  concurrent bodies under one key all got 200, because only receipts were compared.

## The order of the write and the commit

A socket write and a ledger commit cannot be atomic, so someone bears a crash between them.

| Option | Loss in a crash | Verdict |
| --- | --- | --- |
| Commit, write, refund on failure | The member's: a crashed gateway cannot refund | Rejected. Revenue could also decrease |
| Write the text, commit, then write `[DONE]` or the last HTTP chunk | The member's: clients raise an error for a truncated body | Rejected |
| Write everything, then commit | The collective's, bounded by that gateway's reservations | Chosen |

Only the last was built. It also takes one commit out of every answer's latency. In return the ledger lags a response
by one commit. `usage` and the end of `local` wait for the gateway's pending charges, so scripts see no difference. A
member's next request can meet the previous reservation, so a request waits for funds that are only reserved, and
is refused only if the balance itself is too low.

"Written" is observed at the socket's flush, not when hyper takes a frame. A write to a connection that the client has
already closed succeeds once, so the gateway first peeks for the end of the input. A close that is still in flight
cannot be seen; waiting for TCP's acknowledgement would need `unsafe` code, and would prove nothing behind a proxy.

## Retries during training

The version that produced an answer is gone a step later.

| Option | Why not, or why |
| --- | --- |
| Store encrypted answers in the ledger | 16,384 answers of 4,096 tokens are 512 MiB on every node |
| 409 once the step has changed | During training, a client that lost an answer could never get one with that key |
| Compare a digest of the new answer with the receipt | The answer must be withheld until it is complete, and a spent account gets unlimited computation |
| Replay from the gateway's memory; otherwise bind the receipt to its step | Chosen. The usual retry is free and identical, and any new answer was paid, until [protocol version 35](bugs/retry-at-later-step-pays-again.md) |

A receipt names the step and not the epoch, or a rotation every 30 s would make retries pay for the same text. Epochs
differ by rounding, so a free retry can differ where two tokens are tied within about 1e-5.

Letting a retry take over the first attempt's reservation looked simplest, but a client could read all but the last
token, retry, and never pay. Concurrent attempts share one hold and one version instead. At most eight inherit the
version, because an endless chain of free retries would keep an old version pinned.

## Stale ledgers

A gateway refused a new key, and also a new deposit, until the entry reached it. A fixed delay would fail under a
partition. A refusal now waits for an empty lease update, which is a read barrier. These are at most four a second for
each gateway, however many requests are refused.

## Request bodies

1,000 concurrent prompts of 510 kB raised a gateway from 120 to 652 MiB, because bodies were read before they waited
for one of two parsers. With a byte budget before the read and connection buffers of 16 instead of 64 KiB, it went from
126 to 154 MiB (one run each; the two changes were not measured separately). One global budget would let one member's
stalled uploads block everyone, so keys are hashed to 16 budgets and small bodies need none.
