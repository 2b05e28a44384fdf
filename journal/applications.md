# Applications, and starting short

## Problem

A vetted invitation names a key, so the founders of the 8B run would collect 637 public keys and return 637 tokens by hand.
The run then started only once the last of them had joined.

## Where the queue lives

| Option | For | Against |
| --- | --- | --- |
| In the ledger | One order; survives any voter | Whoever has the public token makes every member store names and IP addresses, open members included. It needs a command, evidence and expiry rules |
| A web service of the founders | Familiar | Founders need no server for anything else |
| In a file at each contact of the token | No ledger rule; only up to four voters see the names | The copies can differ, so the command merges them. If all four leave, the founders need a new token |

The third was built. The queue only carries a public key to the founders and their ordinary vetted invitation back, so a
dishonest contact can delay or hide an applicant, or show a false name, but admits nobody. A waiting node repeats its
application, which refills a lost copy. It runs beside the protocol's state machine, so the simulator does not cover it.

A full queue defers newcomers instead of evicting, because eviction would let a flood remove applicants that are being
vetted. The limit of 16 a subnet makes a flood need 64 subnets; the founders then revoke the token and reject in bulk.

The marks use the address from which an applicant's packets arrived, because published addresses are the sender's choice.
Members that never applied have only published ones.

With 1,024 applications written into the files of three voters on loopback, `applications list` took 0.4 s, and each of two founders
approved 637 in 3.3 and 3.6 s (one run, a development build on a loaded machine).

The first version applied from the node's own port, which was still open when the approved node bound it. The test missed that
because it listened on port 0.

## Starting short

`propose start` lowers only the threshold of the start. Lowering the formation sizes instead would turn later volunteers
into spares and change the draw's targets, and those sizes are part of the genesis. The draw already fills the smallest
stage first, so a short run is balanced.
