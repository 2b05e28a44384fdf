# Leavers exited without signing their eviction

**Found by** two independent testers, of consensus and of a volunteer collective.

**Symptom.** After a handover of over 5 s, or on disks with syncs of 0.6 s, several leavers exited with 0 and admission stopped
for good.

**Cause.** The wait for the signature ended 5 s after the signal. A removal gave up the same wait after 10 s.

**Fix.** Both timeouts are gone. A leaver signs the pending statement, and stays while the [departure rule](../departure-rule.md)
needs it for the next.

**Cost.** A departure on slow disks takes several commits longer.

**Test.** The scripted `departure_rule::leavers_sign_after_a_long_handover` and `half_of_the_validators_leave_on_slow_disks`.
