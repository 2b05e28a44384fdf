# Replicated charges, permanent statements and a gateway's authority

**Problem.** In 0.4.0, 22 of 1,784 complete answers were free after 15 kills of their gateway, because charges were stored
every 250 ms. A gateway that never returned lost all uncommitted charges. The 26th closing deleted statements. A gateway
asked for a confirmation only for a new version, so in a paused run it never asked again.

The options were compared by reasoning. Their costs are not measured.

| Option for charges | Result |
| --- | --- |
| Store or commit before the last write | Rejected: a crash between the two overcharges |
| Sync at once, through the event loop | Adopted, but insufficient: answers keep completing while the loop or the disk is busy |
| Append without a sync on the HTTP thread | Adopted: that thread writes all answers, so a killed process loses at most one response's charge |
| Rely on the lease update to the coordinator | Insufficient: one is in flight at a time, and the gateway may be the coordinator |
| Send signed charges to other operators | Adopted. The route's last stage gets them too, because in an outage the other voters may be down |

Peers store and propose a charge only after 1 s, so a healthy run pays one signature and about three messages for an answer.

**Wrong test.** The expected failure restarted the gateway before it had reported any delivery. Charging there would
overcharge, so that test now expects no charge. `delivered_answer_is_charged_after_loss_of_gateway` (0 of 60 tokens before
the change) and `delivered_answer_is_charged_after_a_crash_that_precedes_its_finish` cover the delivered cases.

**Statements.** A file at the submitter would be the only copy, so closings stay in the ledger. Each holds only its changed
rows, and all form one shared, cached segment. At half of the ledger's size limit a closing is refused.

**Authority.** A paid request needs a confirmation that began at most 5 s before it. A busy gateway renews every 2 s; an idle
one adds a confirmation to its first answer's latency. Withholding results instead would overlap that, but their timeouts
would make honest replicas suspects. A superseded side that has a confirmation quorum still confirms, so only the
refusal of such a recovery protects against it.

**Result.** With 16 clients and 15 kills of their gateway, all 1,665 complete answers were charged exactly (one run).

**Found by independent testing.** With writes of 3 s, 11 of 15 answers were free after the loss of their gateway. The charge reached
the state machine through a task on the HTTP thread, behind the blocking appends of all ready answers. It is now sent before the append.

**Slow disks.** The append ran on the HTTP thread, so writes of 3 s blocked the whole API. Eight clients got 9 answers in 20 s, and
`/metrics` took up to 24 s. The runs shared three overloaded cores.

| Option | Writes of 3 s | Free answers after kills, with a healthy disk |
| --- | --- | --- |
| Append on the HTTP thread | As above | 0 in 45 kills |
| A writer thread, for which the HTTP thread waits at most 100 ms, and only while appends are fast | 164 to 369 answers, none free after the gateway's loss; `/metrics` within 0.1 s | 9 in 150 kills |
| Append on the HTTP thread until one append is slow (chosen) | `/metrics` within 3.0 s, the first slow write; no answer free (one run) | 1 in 15 kills with an unoptimized build. An optimized one, which has the first option's path, was not measured |

The wrong guess was that the writer's wake-up is negligible. On busy cores it is not, and a kill during it loses the charge. A shared
memory map would need `unsafe`, and its page faults can block too. While the disk is slow, the peers' copies protect a charge.

The third option still blocked the API for one whole write every 10 minutes, so the second was tried again. Release builds, three
alternating runs each, on four overloaded cores:

| Option | Slowest `/metrics` with appends of 5 s | Free answers after 15 kills |
| --- | --- | --- |
| Append on the HTTP thread until one append is slow | 4.97, 4.98, 4.99 s | 0, 0, 0 |
| The writer thread | 0.11, 0.07, 0.11 s | 0, 2, 1 |

That is a real cost: a crash now more often falls between an answer's last write and its append. No other answer is written in that
interval, so a crash still costs at most one. After each kill, the answers that clients had received exceeded the log's records by 0 or 1,
and every logged answer was charged. An append in `block_in_place` would avoid the wake-up, but two threads could then handle
requests at once, and the handling of retries assumes one. It was not built.
A lost charge outweighs a delayed API, so the writer thread (eae074ec) was reverted.

The HTTP thread now [leaves its runtime for each append](bugs/slow-append-blocks-api.md), which needs neither a wake-up nor two threads at once.

**One deadline.** A superseded gateway gave no reply within 50 s, with a `progress_timeout` of 30 s. The timeout restarted when the
version was pinned, which an election delays, and barriers and confirmations each added 10 s. Shortening each wait would leave
their sum unbounded, so a middleware cancels any API request without progress. The state machine reports progress every 500 ms
instead of every 30 s. The deadline is 1 s later than its timeout, so that its error, which names the cause, usually arrives first.
With a pin that commits after 21 s and a silent stage, the 503 took 52.4 s before and 30.0 s after the change (one run each).
A request that waits long for funds now has less time for its first traversal.
