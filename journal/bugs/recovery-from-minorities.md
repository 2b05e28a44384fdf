# A recovery from minorities gives up what only silent nodes confirmed (open)

- **Found by:** a documented limit of 61933e7, reproduced by independent testing.
- **Symptom:** The founders recover on the minority side of a partition. Saves, deposits and charges that the majority
  has confirmed are lost.
- **Cause:** The survivors' states are identical whether the silent nodes are destroyed or only cut off. A recovery that
  never lost a confirmed entry would have to wait for a member of every confirmation quorum, and so could not continue
  after the loss for which it exists.
- **Fix:** Only the loss's silence is fixed. When the members without an answer could form a confirmation quorum, every
  member's `status` and the submitting command warn. The recovery asks for promises only if it is still submitted 7 s
  later, so an interrupted command leaves the run as it was. A node that returns with such entries keeps its ledger and
  reports that. A review confirmed the cause, but found losses that were still silent:
  [old disks](recovery-from-old-disks-without-warning.md), [a lost promise](ended-generation-confirms-after-disk-loss.md)
  and [an interruption](interrupted-recovery-continues.md).
- **Test:** `recovery_that_may_lose_confirmed_entries_warns_and_can_be_interrupted`, and the expected failure
  `known_issue_recovery_from_minorities_keeps_confirmed_entries`, in `simulator/tests/scripted/recovery.rs`.
- **Independent check:** Another model ran the expected failure and found the argument sound: the entry is on no node
  that answers, so only refusing the recovery keeps it, and that abandons a run whose silent nodes are destroyed. The
  test confirms `total_steps=20000` and ends with 10000. It first waits for the superseded ledgers, so it would need
  another wait after a fix. The argument covers only a recovery that gets confirmed, and does not excuse a loss to one
  that never was.

**Later fix.** A warning with a 7 s delay still lost a deposit in a script. Such a recovery is now refused unless the founders
sign `--accept-loss`. That is a separate action, because a new field would change the signed bytes of stored recoveries. Returning
nodes list the lost proposal IDs; amounts would need a new ledger record. The expected failure became
`recovery::recovery_from_minorities_is_refused_and_keeps_confirmed_entries`.
