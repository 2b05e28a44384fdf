# Two equally wrong replicas give a wrong answer (open)

**Found by** the project itself ([verified-answers.md](../verified-answers.md)).

**Symptom.** Two operators of a stage that return the same wrong bits pass the verification. A single wrong replica is avoided only by the gateway that saw it.

**Why it stays.** Any number of lanes is defeated by as many colluders, and in a stage of three, two are the majority. Attestations are MACs for the gateway, so they
convince no third party, and a removal on one gateway's word would let a voter remove anybody.

**Second examination.** By reading; nothing was built. Neither half is impossible to fix. Requiring all three operators of a stage to agree would refuse the wrong
answer, but then one crash stops serving, and the two could claim that the third is silent. Removing a wrong replica needs signed attestations and a recomputation by
other operators, as for [training results](../verified-work.md), including the key-value cache of the whole sequence.

**Third examination.** By reading; nothing was built. In a stage of three, the first half has no fix that keeps the promise to answer despite one wrong operator. The
gateway lacks the stage's weights, so it sees the same two values, one attested twice, whether the pair or the single replica is wrong. For the same reason two bounded
changes for the second half were rejected, as they would make the first half worse. A quarantine on the gateways' word would let two wrong replicas remove the right one
from training too. Passing findings between gateways would let one of them steer all lanes to two replicas of its choice. Meanwhile a single wrong replica changes no
answer, and costs each gateway two traversals an hour.

**Tests.** `serving::verification::known_issue_two_equally_wrong_replicas_give_no_wrong_answer` and `known_issue_replica_with_wrong_answers_becomes_unavailable`.

**Independent check.** Another model read `serving/lanes.rs` and ran both tests, which fail at their last assertions. The first half has no fix in a stage of
three. In a stage of five, three lanes would outvote two colluders, at 1.5 times the inference work. The second half is unbuilt, not impossible: signed
attestations with a recomputation would fix it. The check found no bounded change that is safe.
