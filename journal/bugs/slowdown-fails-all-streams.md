# After an abrupt slowdown of the links, all streams timed out (open)

- **Found by:** a developer, in the control of another test. It has been seen only in the scripted cluster.
- **Symptom:** 400 answers start on unlimited links, which then carry 1 Mbit/s. With prompts of 12 tokens, the answers stop after 20 s, and all have failed with a timeout after 60 s.
  With prompts of 4 tokens, each gets a token every 5 s.
- **Cause:** Not traced. The errors call a stage unreachable, although no node has failed.
- **Test:** `known_issue_answers_continue_after_an_abrupt_slowdown_of_the_links`.
