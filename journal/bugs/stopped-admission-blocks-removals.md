# Stopped admission blocked removals and pauses

**Found by** an independent tester of departures.

**Symptom.** After a third of the validators was lost, no running validator could be removed or pause. Release 0.5.0 permitted both.

**Cause.** The [departure rule](../departure-rule.md) required two thirds of committees that lacked them with the member too.

**Fix.** Such a committee and its successors delay a removal only for the eviction timeout, and a pause for 20 s. That pause is
unconfirmed, so the node exits with 1.

**Cost.** If the lost validators return after a removal, admission may still need a recovery.

**Test.** The scripted `uncooperative_targets::removal_gives_up_stopped_admission_after_the_eviction_timeout` and
`unconfirmed_pauses::stopped_admission_permits_a_pause_but_no_exit`.
