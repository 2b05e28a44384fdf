# Checkpoints give newcomers all stages of one earlier epoch (open)

- **Found by:** an independent tester of secrecy.
- **Symptom:** Vetted identities that joined in the epochs 4, 8 and 12 held all three stages in the bases of epoch 2.
- **Cause:** A checkpoint's file includes its boundary bases, and vetted newcomers download it to keep it alive.
- **Test:** `known_issue_newcomer_receives_no_bases_from_before_its_admission`, an expected failure.

**Not fixed.** The options below were only reasoned; none was built. Interiors do not fit together without bases, so withholding the bases would work. The obstacle is the
revival of a lost stage from one backup. It needs that backup's bases and its neighbors' from the same epoch, although all members of that epoch may have left.
Whatever a later neighbor holds for that purpose also serves a coalition with the backup's owner. A fix therefore needs a secret that no single node has.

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
| Sealed bases only for a lost stage, and otherwise the present ones | Sound, and the recommended design |

The last needs a rollback whose digests differ from the checkpoint's, reported by each stage; answers from a checkpoint between the present bases for the default model; a sealed
file whose digest the ledger records; a founders' action that opens it; new seals when founders change; and recoveries and departures that count the kinds of copy separately.
An error in any of these loses checkpoints. The gain is small meanwhile, because one least-squares fit [aligns stages](../../docs/design/security.md#rotation-is-not-enough) of
different epochs anyway.
