# Published models

**Problem.** The served model changed with every step, so a member could not rely on it, and an evaluation needed a pause.

**Options,** compared by reasoning. Only the last was built.

| Option | Assessment |
| --- | --- |
| Serve a checkpoint in its own epoch, as after a divergence | Its boundaries never rotate |
| Fold each published model with every rotation | A second chain of digests, bases on disk, and seeds for a replica that restarts |
| The checkpoint's interior between the saved epoch's bases | No fold, file or commit of its own. The first job of an epoch decodes the bases and shares the matrices |

**The private basis.** The bases fit only an interior in the same private basis. The first fold creates that basis, and a
rollback to an earlier checkpoint creates another. The ledger therefore records the epoch of that fold for the saved version
and for each checkpoint, and compares them. Checkpoints of earlier releases have none, and cannot be published.

**A position is not a name.** After a rollback, training can reach a published step again, in the epoch whose bases the
published model uses. Chunks, pins and attestations therefore carry the checkpoint's position too. A scripted test serves both
models at one position.

**Unknown names.** Release 0.4.0 ignored `model`. Ignoring it for good would answer a misspelled or withdrawn name with another
model, so names are checked from a run's first publication on. A gateway checks again when its reservation commits, because its
ledger may have lacked that publication.

**Wrong guess.** A run that ends before its first rotation, or an import that only serves, has a checkpoint of its last step
without the private basis. I first let `propose checkpoint` add a second checkpoint of that step, which contradicted the
property test's model of ancestry. Now only `publish` adds one.

**Limits.** A replica without the memory for a published model refuses its streams, and routes learn that only from the refusal.
The optimizer state of a published checkpoint stays in memory. The required memory [includes one published model](bugs/required-memory-omits-published-models.md),
which I first rejected because it excludes some volunteers from runs that never publish. Taking the memory of the answers' pins would end long answers of the default model.
