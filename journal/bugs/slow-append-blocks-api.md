# The first slow append blocked the API

- **Found by:** independent testing with slow disks ([history](../replicated-charges.md)).
- **Symptom:** With appends of 5 s, `/metrics` took 5 s, again every 10 minutes.
- **Cause:** The HTTP thread appended each charge inside a task. A writer thread had lost charges in crashes, during its wake-up.
- **Fix:** The same thread still appends before any other task runs, but outside `block_on`, so it does not hold the runtime. After 100 to
  200 ms, a standby thread runs the tasks. A slow disk counts as fast again only after a fast append in the background.
- **Rejected,** by reasoning: a file in `/dev/shm` and a helper process, which both end with a container.
- **Cost:** One `epoll_wait` after each task.
- **Test:** `first_slow_append_does_not_block_the_api` and
  `charge_is_appended_on_the_same_thread_before_the_next_answer_unless_an_append_was_slow`.
