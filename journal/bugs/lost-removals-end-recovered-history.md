# A history that was given up ended the recovered one through its removals

**Found by** an independent tester of forks.

**Symptom.** The founders removed four offline validators, lost the other six, and recovered from the four with `--accept-loss`. When the six returned,
the four exited as removed and the old generation committed again. A confirmed deposit was missing, and a revoked key was accepted.

**Cause.** A node accepted a signed removal from any history. The old history dropped the handshakes of removed peers, so it never saw the recovery.

**Fix.** The proof of a removal names the sender's generation. A node ignores it if that generation is earlier than its own or a rival of it, and the
founders have signed its restart after the removal. The other history reads the documents in removed peers' handshakes, applies the same comparison
to the first voter's removal, and halts. A removal of the node's own generation, or of a later one, ends it as before.

| Option, all reasoned | Verdict |
| --- | --- |
| Ignore every removal of an earlier generation | Rejected. If the old history also ignores the document, both commit for ever |
| Halt on every sealed document of a removed first voter | Rejected. A stolen machine could stop the run with a recovery that was refused before its removal |
| Compare the seal's time with the removal | Rejected. The removed machine signs that time |
| Compare the expiry times of the two proposals | **Chosen.** It is the only time that the founders sign, and both histories have both proposals |

**Cost.** The message has a further field. The expiry gives the order of signing only if `--expires-in` is the same: a stolen first voter can stop the
run once with an unused recovery that expires after its removal.

**What stays.** A lost removal that expires no earlier than the recovery still ends a node, which keeps its directory. That includes an operator's
revocation, which never expires. If such removals name the first voter and every other vetted member, the old history continues without a warning
(`known_issue_lost_removals_without_an_expiry_do_not_end_the_recovered_history`).

**Tests.** `rival_returns::lost_removals_do_not_end_the_recovered_history`. The other tests of removals in that file show that those in force still end a node.
