# The main job and the limits of consensus on separate machines

## Questions that one machine cannot answer

On one machine, 640 nodes are bound by its 32 cores, and 2,048 do not fit its memory. 160 machines with two cores are the fewest on which
[the baseline](time-profile-640-nodes.md) was bound by latency instead.

1. Where does a step of `dorado` go, now that false estimates of uplinks no longer decide the shares? What does each further change gain?
2. What is the coordinator's control traffic with relayed blocks, and how many paying clients does the run carry?
3. Does the run keep its coordinator when stage 0 has 10 Mbit/s, and after surges to 1,280 and 2,048 nodes? Does it save again when 40% of those are killed?
4. Do 2,048 nodes that start at once form a run?
6. Do routes from the planner's search beat equal ranges on such machines, and does `commons` still give slow links less work without `--uplink`?
5. Where do the hops of [the real size](whole-collective.md) queue? A real stage takes 6 GB, so its 32 stages of three need 99 machines.
