# Very many nodes on few cores lose the coordinator (open)

**Found by** the project's own runs ([audit-sources.md](../audit-sources.md), [headroom.md](../headroom.md)).

**Symptom.** One operator's 197 further machines lost the coordinator, with 285 processes on one core. A run of 288 nodes whose first voters had 2% of a core each did not form.

**Cause.** The voters starve for CPU time. An operator may put 1,024 machines in one stage, whose traffic grows with the square of its size.

**Not fixed,** and no attempt was made. A lower limit would refuse runs that work on separate machines.

**Test.** None. The failure needs hundreds of real processes on an overloaded machine, which is neither deterministic nor within CI's time, and the simulator charges no CPU time for messages.
