# A full-width run at 2 Mbit/s saved no step (not reproduced)

**Found by** the project itself, on 33 VMs before 0.2.0 ([narrow-boundary.md](../narrow-boundary.md)). Four live replicas became unavailable, and no step was saved in 300 s.

**Attempts.** 62b3678 ran the same stage (width 512, FFN 1,408, 8-bit codecs, 32,768 tokens a step) on real processes, with 2 Mbit/s in each direction. One run a row, on a heavily loaded
machine. No replica became unavailable or was quarantined in any.

| Links | Stages x replicas | First step, s | Steps saved |
| --- | --- | --- | --- |
| Emulated, 20 ms round trip | 4 x 2 | 138 | 3 in 500 s |
| Network namespaces, `tbf` with a queue of 100 ms | 3 x 3 | 101 | 4 in 420 s |
| The same with 3 s | 7 x 2 | 181 | 4 in 600 s |
| The same with 20 ms | 7 x 2 | 196 | 3 in 600 s |

The last run had two needless elections. The namespaces add no propagation delay, and no run had the original's 16 stages.

**Probable cause.** That version excluded a replica after about 1 s of silence, whatever the step's duration. [Grace periods](../quarantine.md#long-steps) and the
[changes for symmetric links](../rehearsal.md#symmetric-links) came later. The old version was not run again. Its first step also took 142 s at 5 Mbit/s, which scales to more than 300 s at 2 Mbit/s.

**Test.** None was added. `test_slow_uplinks_keep_their_deep_queues_short` in `tests/python/test_real_links.py` saves a step over real uplinks of 1 Mbit/s.
