# A history that was given up ended the recovered one through its removals

**Found by** an independent tester of forks.

**Symptom.** The founders removed four offline validators, lost the other six, and recovered from the four with `--accept-loss`. When the six returned,
the four exited as removed and the old generation committed again. A confirmed deposit was missing, and a revoked key was accepted.

**Cause.** A node accepted a signed removal from any history. The old history dropped the handshakes of removed peers, so it never saw the recovery.

**Fix.** The proof of a removal names the sender's generation. A node ignores it if that generation is earlier than its own or a rival of it. The other
history must then stop, but not for a stolen first voter that seals a refused recovery. So members sign their promises, and the seal includes four from
other operators. A history that has removed the first voter halts on a document with such a *witness*, which it may have removed too. Every real
recovery has one, because each stage must answer.

| Option | Verdict |
| --- | --- |
| Halt on every sealed document of a removed first voter | Rejected. One stolen machine could stop the run with a recovery that was refused before its removal |
| Compare the seal's time with the removal | Rejected. The removed machine signs that time |
| Compare the expiry times of the two proposals | Built first. An operator's revocation never expires, and `--expires-in` varies, so the bug remained for those. It now only serves a history that knows no witness |
| Compare the recovery's expiry with the removal's execution | Rejected. A hidden history can execute a removal at any later time |
| Count the removed operators that relay the document | Rejected. The two sides would decide on different facts, so both could continue |
| The seal has signed promises | **Chosen.** It depends on no clock |

**Cost.** About 400 bytes in a seal. Two stolen machines of different operators can stop the run once with an unused recovery that names one of them first,
and so can that one alone if the recovery expires after its removal. Nothing is lost by that stop.

**Tests.** `rival_returns::lost_removals_do_not_end_the_recovered_history` and `lost_removals_without_an_expiry_do_not_end_the_recovered_history`.
`signed_restarts::document_ends_a_generation_only_with_the_founders_signatures_and_its_first_voters_seal` has the stolen first voter.
