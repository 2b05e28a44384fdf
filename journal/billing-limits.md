# What billing cannot guarantee

Four gaps remain in billing. Each follows from other promises. The arguments compare two executions that look the same to whoever has to decide.

## Lost charges

No crash may overcharge, and a failed answer is free. Take a gateway that has computed an answer. In execution A it writes the last byte to its client, and then loses
its power before it has synced or sent anything. In execution B it loses its power just before that byte. All disks and all peers have the same state in both, because the
client tells nobody. B must be free, so A is free too.

If the gateway is cut off and loses its disk, the same holds however long it runs after the write. Replicating the charge before the write does not help: the peers would
then have it in B too. An acknowledgement from the client would distinguish the two, but OpenAI's clients send none, and a client gains by withholding it.

The loss is bounded by that gateway's reservations, and a cut-off gateway computes no further token. [Charging after delivery](charging-after-delivery.md) and
[replicated charges](replicated-charges.md) have the measurements.

A recovery without `--accept-loss` is refused if it could lose a charge. With that option, the charges of the missing entries are lost for good unless a node returns with them. Not repeating them then is an [open bug](bugs/unreplicated-charge-is-lost.md).

A gateway may return at any time, and most never do, so a bounded ledger must also forget the reservations of some absent ones.

## Late charges

The ledger cannot distinguish a gateway that is lost for good from one that is cut off with uncommitted charges. It must release a lost gateway's reservations, and so it
releases the other's too. The account may then spend everything. When the gateway returns, more has been delivered than the account has ever paid in, so either the
balance is exceeded or the charge waits. It [waits as a debt](bugs/late-charge-dropped-whole.md). Only the customer can supply the funds.

## Idempotency keys

A key is any string of the client's. To charge every new key and no old one, the ledger must decide whether a key is among the `n` used ones. Two different sets of
used keys need two different states, since some key is old in one and new in the other. That takes at least `n` bits, so a ledger of bounded size forgets.

| Option | Limit |
| --- | --- |
| Keep keys for a fixed time | Any rate above the capacity divided by that time forgets, or has to refuse new requests. Refusing is safe, so the second charge of a prompt retry is an [open bug](bugs/old-idempotency-key-is-charged-again.md) |
| A Bloom filter of forgotten keys | It fills, and then new requests are free or refused |
| Keys that carry a time or a counter | Clients choose their keys, usually at random |

The number is a choice. Every node stores the receipts, and the coordinator hashes them for each entry: 16,384 take
[1.7 MB and 5 ms](bugs/batches-evict-idempotency-keys.md). The account with the most receipts loses its oldest, so each of `k` accounts keeps at least its last 16,384 / `k`.

## Revocations behind a partition

`--accept-loss` lets a side without a quorum continue. Let the other side have the quorum and a majority of every stage. In execution A, the founders recover the
first side and revoke a key. In execution B, the first side has crashed, and nobody has done anything. The other side receives the same messages in both. In B it must
answer, because a majority is enough. So it answers in A.

A lease from the founders, or from the missing nodes, would distinguish the two only by stopping B whenever they are absent. The gap ends when any node of that side learns of the recovery, and
the recovered ledger never charges for those answers.
