# An answer timed out behind other gateways' answers

- **Found by:** a simulated load in which several gateways together exceeded `serving.cache_bytes`.
- **Symptom:** an answer ended with a free 503, although memory became free soon afterwards.
- **Cause:** each gateway lets its oldest answer grow beyond its share. If the replicas refused that growth, the wait counted toward the progress timeout.
- **Fix:** an answer that a replica refuses for a full cache waits for the other gateways' answers.
- **Test:** `oldest_answers_of_several_gateways_finish_although_they_outgrow_the_memory`.

## That wait had no end

- **Found by:** an independent tester of the clients.
- **Symptom:** A long answer was silent for 103 s, for as long as another gateway had short ones.
- **Cause:** The other gateway refilled its share with younger answers, and could not know of the wait.
- **Fix:** After five refusals, the gateway records the answer's start in its lease. Until that answer has a token, younger ones of all gateways get no memory, and give up their caches
  when they would grow. That is the rule within one gateway. The report of a gateway that is not live is ignored.
- **Rejected:** Subtracting the needed memory from the others' shares, which frees nothing if a replica's own limit is lower. Preferring the first report to the oldest
  answer, with which two long answers would keep evicting each other.
- **Cost:** New answers of all gateways wait meanwhile, for up to 256 tokens of the running ones, and can time out. A dishonest gateway can cause that wait, as it can by filling the caches.
- **Rerun:** The tester's stream was silent for 7 s, and all 39 short answers were complete (one run).
- **Test:** `long_answer_precedes_the_younger_answers_of_another_gateway`.

## An answer of a lost version waited too

- **Found by:** an independent tester of the clients.
- **Symptom:** After two restarts had lost its version, an answer was silent for 76 s with `progress_timeout = 15s`, and kept delaying another gateway's requests.
- **Cause:** A full cache in an earlier stage hid the missing version. Each such refusal restarted the timeout and made younger answers yield. The next attempt met the loss, and the caches filled again.
- **Fix:** Once a wait for memory has ended in a failure that free memory does not prevent, a full cache has neither effect until the answer's next token.
  That also covers an answer which only one replica of a stage can hold.
- **Rejected:** Two such failures, because each wait took 14 s in the simulator. Asking `lost_versions`, which omits the second case.
- **Cost:** An answer that loses a replica during its rebuild after such a wait can time out under cache pressure. A lost answer still lasts one wait longer than the timeout.
- **Rerun:** The answer failed after 18 s, and the other gateway's slowest request took 1.7 s (one run).
- **Test:** `answer_of_a_lost_version_times_out_while_another_gateway_fills_the_caches`.
