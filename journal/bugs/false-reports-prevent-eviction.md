# False reports prevented the eviction of a faulty replica

- **Found by:** a review of c5a8402, by reading the code.
- **Symptom:** With overlapped steps, one member could keep a faulty replica in its stage for ever, and the replica could do that itself. With
  three replicas, one false report in 100 steps sufficed. Each of its refused tensors could abort an attempt.
- **Cause:** [Reports that named a quorum](aborted-refusals-evict-honest-replicas.md) reset every count, whoever had sent them, and remained
  as evidence for the next reset.
- **Fix:** A reset needs, for each sender, two other operators among the reporters of the remaining senders. It discards those reporters, so
  that one member cannot keep an old incident alive. Otherwise the limit of 12 reports applies. This is part of protocol 36.
- **Cost:** Honest refusals that one sender and one reporter explain are no longer discarded, so 12 of them without a pause evict. The
  measurement with real processes was not repeated.
- **Limit:** One false report still raises the limit from 3 to 12. Two false reporters besides the sender can prevent its suspension.
- **Test:** `containment::false_reports_by_one_member_do_not_prevent_an_eviction`. It was not run without the fix.
