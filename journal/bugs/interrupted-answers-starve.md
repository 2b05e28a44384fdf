# After a replica's restart, started answers were silent for minutes

- **Found by:** an independent tester of the API.
- **Symptom:** One account had 300 streams on links of 5 Mbit/s, and one replica restarted. Between 165 and 259 streams got neither a token nor an error for 112 to 189 s.
- **Cause:** An answer rebuilds its caches by sending its tokens as a prompt, and a client sent no prompts while its decoding steps waited for the window. The first rebuilt answers filled that, so the others waited for their end.
- **Fix:** That rule holds back only answers without a token. While answers wait to rebuild, decoding keeps a quarter of its window. With a whole window each, the longest silence was still 41 s.
- **Cost:** The uninterrupted answers are slower meanwhile. The links still have to carry every rebuilt token, so the last answer waits for a little more than that time.
- **Test:** `interrupted_answers_continue_beside_those_that_fill_the_window`.
- **Only partly fixed.** In one rerun of the tester's case, 31 of 300 streams were silent for over 31 s, and the longest for 36 s. None failed.
