# Checkpoints give newcomers all stages of one earlier epoch (open)

- **Found by:** an independent tester of secrecy.
- **Symptom:** Vetted identities that joined in the epochs 4, 8 and 12 held all three stages in the bases of epoch 2.
- **Cause:** A checkpoint's file includes its boundary bases, and vetted newcomers download it to keep it alive.
- **Test:** `known_issue_newcomer_receives_no_bases_from_before_its_admission`, an expected failure.

**No change of the nodes alone can fix it.** The manual promises that a recovery and a rollback need only one holder of a checkpoint in each stage.

1. Let one member of each stage join, download a checkpoint and leave, each several epochs after the previous one. Then let every other node be lost.
2. By that promise, their directories and the founders' proposals give a working model. `backups_of_newcomers_that_never_met_revive_the_run` does exactly this.
3. A coalition of those members has the same directories, and can run the same program.
4. So the proposals must contain a secret that the program cannot do without. The founders can create and sign them offline, from the genesis and a step. They then
   contain only public values and Ed25519 signatures, and a modified program just skips their verification.

This covers every encoding of the bases, and every sharing of keys among nodes. A fix must either give up that promise, which loses models that survive
today, or have the founders decrypt something for a rollback. One founder may belong to the coalition, so a majority of them would have to. That ends rollbacks
without a node's data, and a pinned checkpoint could be lost with their keys. Neither was built.

The options for a single lost stage were only reasoned.

| Option | Result |
| --- | --- |
| Newcomers get only the interior, and a rollback attaches the present bases | A lost stage has no present bases. Once a checkpoint's first holders have left one stage, no backup revives another |
| The ledger moves a checkpoint to the present epoch before a newcomer gets it | Each move makes all existing backups useless |
| Neighbors keep the transforms from old epochs | Those are equivalent to the old bases |
| The checkpoint has the activations of a known prompt, and a revival aligns them by least squares | So can the coalition |
| The bases are sealed for the founders, and every rollback opens them | A pinned checkpoint is lost with the keys of replaced founders, and cannot answer after a divergence |
| A newcomer's bases are encrypted with a key that only the neighbor stage's first holders have | The backups of all later members revive nothing |
| Neighbors keep a stage's present bases, encrypted with a secret of that stage | Any former member and any later neighbor then fit together, which undoes rotation |
| The file keeps its digest, its bases are encrypted with their own hash, and the signed rollback carries that key | It spares the second digest, but still needs agreed ciphertexts, new seals for new founders, and answers after a divergence between the present bases |
| Sealed bases only for a lost stage, and otherwise the present ones | Sound with a majority of founders, at the price above |

The last needs a rollback whose digests differ from the checkpoint's, reported by each stage; answers from a checkpoint between the present bases for the default model; a sealed
file whose digest the ledger records; a founders' action that opens it; new seals when founders change; and recoveries and departures that count the kinds of copy separately.
An error in any of these loses checkpoints. The gain is small meanwhile, because one least-squares fit [aligns stages](../../docs/design/security.md#rotation-is-not-enough) of
different epochs anyway.
