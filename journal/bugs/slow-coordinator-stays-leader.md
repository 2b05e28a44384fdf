# A coordinator with a very slow disk stayed the leader

**Found by** independent testing of 8dfceca, in the core. f175d61 stalls too.

**Symptom.** With 3 s for each write of the coordinator, two runs of 90 s saved 1 and 0 steps, and a healthy gateway gave no answer. `status` blamed
missing voters and advised a recovery. Nothing was lost.

**Cause.** The event loop wrote the history and the log itself. Only a [hung](blocked-coordinator-stays-leader.md) loop lost its candidacy, and one
that blocks for seconds in each write still has a tick within 30 s.

**Fix.** The history and the log have a thread and a bounded queue each, and one write takes a whole batch. A killed process loses the end of its
history, so a breakpoint, an exit and a panic first wait up to 2 s for the queues. Every node also measures the gaps between its own ticks and reports
stalls. A coordinator that stalls repeatedly transfers the leadership to a voter without recent stalls. A voter whose consensus member has a leader
names that leader in `status`.

| Option | Result |
| --- | --- |
| Shorten the timeout, or renew the candidacy only after a punctual tick | Not built: if all voters are slow, none leads |
| Transfer after 2 s of repeated stalls | Failed the test in which all three voters stall |
| Also report a single pause for 2 s | Still two transfers in that test: the stage's report lacked the others' stalls, because it was late too |
| Also wait 15 s before a transfer | Chosen |

**Limits.** The audit's recorder blocks on a full queue by design.
A node outside stage 0 cannot tell a late coordinator from missing voters.

**Tests.** The scripted `stalled_voters`, and `background_writer::tests`.
