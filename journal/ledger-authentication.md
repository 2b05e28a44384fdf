# Authenticating the relayed ledger

## Problem

Only stage 0 runs consensus. Everyone else receives the ledger from a stage lead, and checked only that the sender was
in its own stage or in stage 0. One member with an open invitation could therefore:

- send its stage a false entry or snapshot, after which the replicas replaced their weights with a version of its choice;
- name a false coordinator with the largest term, which every node kept and passed on;
- report a false index or term to a voter, which then refused every candidate;
- give a joiner its first ledger, unasked;
- claim a high index in a founders' recovery, which then waited for it or adopted its ledger.

Every node applies every entry, and a benchmark runs 640 nodes on 32 cores, so the budget was one signature
verification per node and batch.

## Options

Only the chosen options were built. The other figures follow from the measured cost of one verification.

| Question | Option | Result |
| --- | --- | --- |
| Who signs | A majority of voters | It would also stop a lying voter. With 20 voters: 11 verifications and 700 bytes per node and entry, and one more round trip before every save is known. |
| | Any one voter (chosen) | The design already accepts that a voter can disrupt. |
| What is signed | Each entry | A node that lacks 800 entries verifies 800 signatures, and snapshots need a second scheme. |
| | The end of a hash chain | One verification per batch, but a lead cannot prove a snapshot, so every joiner would load a voter's uplink. |
| | The hash chain and the digest of the serialized state (chosen) | Any holder can serve entries or a snapshot with the same signature. The signer serializes the ledger once per entry. |
| Witnessed index | A signature in each report | A voter with an old disk may not know the signer, which is the one case that needs a witness. |
| | The voter pulls the ledger and witnesses its own index (chosen) | One more round trip, within the inquiry's 5 s. It needs no further proof. |
| Hints | Signed, in every heartbeat | 70 bytes, four times a second, on every link of a stage. |
| | A version in heartbeats; the signed hint goes to whoever is behind (chosen) | One hint per link every 3 s. |
| A lead that withholds | Members poll a voter | Every node would hold a connection to stage 0. |
| | The coordinator renews its hint, with its ledger index (chosen) | A member that has not reached a new hint's index for 12 s follows another lead. |

## Cost

Medians of 301 calls in one development build (`opt-level = 2`), on an overloaded 32-core AMD EPYC, with a synthetic
ledger of 32 stages and no plans. The effect on a whole cluster was not measured separately.

| | 640 members | 2,048 members |
| --- | --- | --- |
| Serialized ledger | 69 kB | 219 kB |
| The coordinator's endorsement of one entry | 0.17 ms | 0.97 ms |
| One verification, per node and batch, and once per 3 s for the hint | 0.06 ms | 0.06 ms |
| Added bytes per batch, and per hint | 98, 70 | 98, 70 |

In the simulator, 2,000 seeds with a lying member delivered 211,372 forgeries and broke no promise. They saved 22,511
steps, against 26,989 without the liar, which withholds in half of the seeds.

## Details that mattered

- **A former voter can truncate the chain** to a set that still has it. A snapshot's chain must therefore extend the
  receiver's, or hold a later recovery. Nothing helps a node whose own ledger still names that voter.
- **A recovery could be replayed.** Its founders' signatures stay valid, so a voter that it named could append it to
  the chain again and be the only voter. Generations in the chain must now increase.
- **The chain lags while a run forms**, so a new coordinator may not be in it. Ending the lag at once would send pledges
  among 64 voters instead of 3. Such a signer attaches its certificate for stage 0 instead.
- **A batch is one record on disk**, with its endorsement. Otherwise a power loss could leave a witness with a state
  that it cannot prove to a recovery.
- **One outstanding request was a denial of service.** A false claim held the slot for 1.5 s, again and again. Now a
  claim blocks others only during its first 1.5 s.
- **The fuzzing of entries would have become vacuous**, because the signature check rejects every mutation. The simulator
  now endorses its mutations with a voter's key.

## Wrong guesses

- That a false hint from a voter would expire when the voter is evicted. With the largest term it diverts all reports,
  so no eviction commits. It expires with a founders' recovery, and the test now shows that.
- That consensus should refuse evicted voters. An evicted member may return and vote again at will, so that gains
  nothing. Every member of stage 0 is trusted like a voter until the founders remove it.

## Left open

A lead still summarizes its members' health without their signatures, and a replica can accept work and not do it.
Either stalls training until the founders remove it. Signed health would cost the coordinator a verification per
member and change, and would not stop the second lie.
