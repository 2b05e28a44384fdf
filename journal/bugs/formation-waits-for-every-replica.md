# A large run never started under churn

**Found by** the project's own run of 2,048 nodes ([many-nodes.md](../many-nodes.md)).

**Symptom.** Some stage was always one replica short, so the founders had to sign `propose start`.

**Cause.** The run started only when all replicas of all stages were available at one moment. At that size, one leaves every 12 s.

**Fix.** It also starts once every stage has been assigned all its members, and seven eighths of each have been available for 10 s. Stages below eight replicas still need all.

**Test.** `surge::run_forms_although_a_few_of_its_members_have_left`.
