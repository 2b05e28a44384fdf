# A stage's last holder exited with 0 after an outage of the coordinator

**Found by** independent testing of 62b3678 (core).

**Symptom.** During an outage of 13 s, two of a stage's three replicas crashed and the third got SIGTERM. When the voters returned, it printed "Left the run", with the only
reachable copy of the saved version.

**Cause.** The leaver took contact with a coordinator as proof that its ledger was current. Contact returns at least one commit before the entry that marks the crashed
replicas as unavailable. For the same reason two leavers could count each other.

**Fix.** A vetted holder waits for 5 s of contact, then for a read barrier, and for a ledger in which it is no longer live. While it leads its stage, it also waits until the
ledger has dropped each replica that it does not hear, which a grace period can delay by a minute.

**Cost.** One more commit for a departure, and up to 5 s after a start or an outage. A leaver that follows a lead still counts another follower that has crashed within its
timeout and grace period. That equals a crash just after the departure.

**Test.** The scripted `departures::last_holder_does_not_leave_on_the_ledger_of_before_an_outage` and `two_leavers_do_not_count_each_other_after_an_outage`.
