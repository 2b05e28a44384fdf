# Supervising a local cluster

## No process left behind

`local` can be killed with SIGKILL, nodes can be stopped with SIGSTOP or restarted by hand, and the crate has no `unsafe`,
which rules out `pre_exec`.

| Option | Flaw |
| --- | --- |
| A shared process group | Does nothing when only `local` is killed, and Ctrl-C would make every node announce a departure. |
| A pipe whose closing ends the node | A stopped node never reads it, and a node restarted by hand does not have it. |
| The child sets its own parent-death signal | Covers only children. |
| A thread that waits for a lock that `local` holds | Does not run in a stopped node. |

Children use the third and nodes restarted by hand the fourth. What remains is a node that was restarted by hand and then
stopped, when `local` gets SIGKILL: it exits when it is continued. `local` always ends its nodes with SIGKILL, so every run
exercises crash recovery.

## Ports

The genesis names the voters' addresses, so ports must survive a restart. Ephemeral ports may be taken in between, and
two clusters that pick fixed ports can collide between the choice and the bind. Each cluster therefore takes a random
address in 127/8, and ports below the ephemeral range.

## Faults at a protocol event

Following the history files would fire a fault up to 100 ms late, when a rotation on unshaped links has moved on. So a node
that emits a matching event suspends its event loop and calls `local`, which applies the fault first. The filters are
in the node's settings, so they also work during the first moments after a restart.

## Progress

Polling one node's status misses steps, and loses them all when that node is the one that a fault kills. `local` instead
follows the histories of all of stage 0, takes each step's earliest `saved` event, and appends it to its own file, which
gives a resumed run its whole loss curve.

A first version of `status` locked a stopped node's state in order to read it. A status poll during start-up could then
make that node fail. This was found by reading the code; `status` now reads only the ledger's log, without a lock.

## The default run's length

The default run should pass three 30 s rotations and end within two minutes, which leaves a window of about 90 to 110 s of
training. No step count fits that window on every machine: on 32 cores shared with other builds, at a load average near 100,
a default step took 2 s, so the default 300 steps would have taken ten minutes.

A run that names no length, configuration, scenario or corpus therefore ends after 95 s of training, through the
founders' regular proposal. At that load it saved 48 steps, rotated three times, took the loss from 5.5 to 0.82, and
exited after 108 s. The cost is that such a run ends before its learning rate has decayed.
