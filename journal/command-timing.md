# Command and endpoint timing

Each command was timed on a small and a large input, to find work that grows faster than its output. The small cluster
had 9 nodes at width 32. The large one had 96 nodes, in 32 stages of the default model. The binary was a dev build, on a
32-core virtual machine that other jobs kept at a load average of 120 to 170. A figure is one run unless it is a range,
and includes 15 to 50 ms of process startup.

| Command | Small | Large | Large, after the changes |
| --- | --- | --- | --- |
| `status`, running | 60 ms | 107 ms | |
| `status`, stopped | 15 to 36 ms | 1.3 to 1.7 s | 61 to 79 ms |
| `usage`, running | 54 ms | 32 ms | |
| `usage`, stopped | 59 ms | 0.9 to 1.4 s | 76 to 86 ms |
| `exposure` | 56 ms | 43 ms | |
| `probe` | 151 ms | 279 ms | |
| `generate`, 100 tokens | 0.5 to 2.3 s | 3.9 s | |
| `export-stage` | 44 to 72 ms | 189 ms | |
| `check-history`, 696 and 146,093 events | 48 ms | 891 ms | |
| `propose pause` | 304 to 325 ms | 308 ms | 102 ms |
| `submit`, 40 proposals | | 11.0 s | 2.4 s |
| `invite`, 100 and 10,000 | 83 ms | 2.7 to 7.5 s | 1.5 to 2.6 s |
| `sign`, 1 and 2,000 | 46 ms | 1.5 s | |
| `prepare`, 0.3 and 40 MB of text | 88 ms | 743 ms | |
| `/`, `/metrics`, `/overview.json`, `/v1/models` | 27 to 64 ms | 43 to 74 ms, of which 1 to 7 ms is the request | |
| `/v1/completions`, 40 tokens | 337 ms | 4.0 s | |

- **A stopped cluster** had the worst gap. To find the newest ledger, `status` and `usage` replayed every node's copy,
  which verifies every signature. They now follow only the entries' indices, and replay one copy. Reading only the first
  voters was rejected, because they may have left or lost their disks.
- **`submit`** slept 250 ms after each proposal. It now polls after 5 ms and backs off. Proposals stay sequential,
  because a later one may depend on an earlier one.
- **`invite`** verified each token once more only to print one notice.
- **Generation** passes through every stage in turn, so its time follows the stage count and the machine's run queue.
