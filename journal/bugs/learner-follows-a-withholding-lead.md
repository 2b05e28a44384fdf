# A learner followed a withholding lead for ever

**Found by** the simulator at 61933e7: seed 31488 with `--byzantine-member`, in which the run never formed.

**Symptom.** The third member of stage 1 restarted, followed a lead that withheld the ledger, and never saw its own registration.

**Cause.** A follower suspects a lead after 12 s without progress, but a higher demotion count restarted that time, because an honest lead
without a coordinator raises it. The stage was split, so the lead raised its count again and again. A replica would have followed the lower count of
the other lead, but a learner hears only the lead that it follows.

**Fix.** A higher count restarts the time only if the lead says that it has no coordinator. Ignoring the count altogether would make every
learner suspect its lead in an outage, and then report to the coordinator by itself. A lead that also denies its contact can still hold a learner.

**Test.** `relaying::learner_leaves_a_withholding_lead_that_keeps_raising_its_demotion_count`.
