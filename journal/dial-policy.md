# Which addresses a node dials

Members publish their own addresses, and the first release dialed all of them. A member that published its own relay
thereby learned the IP address of every node that dialed it, relay-only nodes included. Reading the code showed two more
leaks: a relay-only node resolved its peers' host names, which shows its resolver to the owner of the name, and it
published a stored `--advertise` address. A voter could also get its relay into new invitations, where it became the
invitee's default.

| Option | Result |
| --- | --- |
| The ledger refuses registrations with other relays | Rejected. A lying coordinator writes the ledger, and applicants receive addresses outside it. |
| Filter only on relay-only nodes | Rejected. Any member could still make every other node send an HTTP request to a host of its choice. |
| Every node filters when it dials (chosen) | Covers every source of addresses. Addresses that arrive before the genesis need no second pass. |

The cost is that two nodes behind NAT with different private relays no longer reach each other by default. They need
`--allow-relay`.

Private UDP addresses stay allowed on nodes that use iroh, because two volunteers in one home reach each other there
([later narrowed](bugs/published-addresses-are-dialed.md) for the others). Hole-punching candidates
travel inside iroh and do not pass the filter. They cause only QUIC probes, and a relay-only node has no socket for them.

## A replaced process that never exited

A peer told the older of two processes that it was superseded only at the moment when the newer one connected. A process
that was paused or cut off then was never told, and all replies went to its successor. Closing every connection with an
earlier start time would lock out a node whose clock was set back before a restart. A peer therefore closes it only after
the newer process has responded since the older one connected.

## cgroup limits

`sysinfo` 0.39 reads the limit at the path in `/proc/self/cgroup` and returns nothing if that path is not mounted, as in a
cgroup v1 container. The node instead takes the lowest limit along that path's ancestors. It compares with the limit and
not with the unused part, because usage includes the page cache.
