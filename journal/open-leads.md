# Leads that nobody has followed

Independent testers of release 0.6.0 left these without a reproduction of their own. None is known to lose confirmed data.

## Seen

- With `limit` on all three replicas of a stage, an answer lost its pinned version and got a 503 after 30 s, in every run of one script. The handover
  apparently does not wait for pinned answers.
- A recovery with `--accept-loss` committed with only a checkpoint's holder in stage 0. It printed the saved step, and `status` then said that the run
  is stopped until a holder returns. Neither named the rollback that continues it.
- During the 30 s that a bare quorum waits after a stop of everything, `status` shows no wait reason.
- A recovery's command waited 118 s instead of 58 s, when its first voter was cut off after reporting a replay.
- `propose upgrade` through a wiped node says that the run needs no upgrade. It works through another node.
- After an upgrade, `invite --genesis --generation 1` succeeds, but the join refuses its token. The generation needs its suffix.
- With a hung object store and a peer that held the data, the two readers of the store were quarantined. A leaving holder still exited with 1 after the repair.
- If both sides of a fork add a key and only the lost side revokes it, the revocation can be listed without being repeated.
- With full caches and a replica that restarts every 8 s, about one answer in nine timed out in mid-stream, at a `progress_timeout` of 10 s.
- The 503 for too many connections has no CORS header.
- Two lossy replicas of four cut the rate to a sixth, and paid load on links of 2 Mbit/s slows training more than its share.

## Only read

- A first voter serves its new ledger before that is durable.
- Two concurrent recoveries with `--accept-loss`, one `--id` and one expiry may both seal.
- A stale record of an executed recovery may make `propose rollback` skip the recovery that it needs.
- `superseded-ledger.log` and `halt.log` have no reserve, so a node with a full disk cannot follow an accepted loss.
- A rollback may lose its undo if one lagging member prepares it while the stage's holders are briefly down.
- `limit` ignores further published models, and does not check the memory for `--threads`.
- A blocking quarantine ignores whether the other replicas can hold the batch.
- `resume` during a deferred pause restarts a node that the run needs.
- A store's record of its verification omits the S3 endpoint, so a changed `s3.toml` stays verified.
- Tokens beyond a stop string count as unpaid work, which may give a 429 to a customer who never cancels.
- Evaluating rotated stages of a very wide model in one process may [deadlock](bugs/cuda-test-deadlocks.md).
- A halted node whose status shows a departure or another wait may still report a lost proposal as executed.
- A restarted gateway may leave its old streams in the replicas' caches for 90 s.

## Tests

Each of these has failed without a proved cause, and has not recurred.

- [Seeds 1667 and 104009](bugs/failing-seeds-after-switch.md), for which a checker was changed on an unconfirmed diagnosis, and seed 730046 of `--rare-faults`.
- [A peer without an echo for 90 s after a sleep](bugs/udp-handshake-prevents-relay.md).
- `fences_the_older_process_of_a_cloned_identity`, [the audit's control](bugs/audit-control-without-common-epoch.md), and
  [a full-width run at 2 Mbit/s](bugs/full-width-run-at-2-mbit.md).
