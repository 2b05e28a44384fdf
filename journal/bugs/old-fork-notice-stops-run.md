# A fork notice of 0.2.0 stopped all upgraded nodes

- **Found by:** independent testing of a cluster of 0.2.0 and 0.3.0.
- **Symptom:** One voter of 0.2.0 returned with unconfirmed entries, and all nine nodes stopped until a recovery.
- **Cause:** 0.2.0 announces every conflict, whereas 0.3.0 took the notice to mean that both histories may be confirmed.
- **Fix:** A notice or a stored fork replaces a node's own survey only if both ledgers have protocol version 34. An
  upgraded node with an old `fork.log` surveys again, and follows the confirmed history. In older runs every node now
  surveys, which costs N² messages per fork.
- **Test:** `fork_notice_of_an_earlier_release_does_not_stop_the_confirmed_history` in
  `simulator/tests/scripted/forks.rs`.
