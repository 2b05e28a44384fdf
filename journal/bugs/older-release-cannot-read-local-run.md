# 0.2.0 cannot read what `init` and `local` write for its protocol version

**Found by** independent testing of 61933e7 (upgrades).

**Symptom.** With `SHAPESHIFT_MAX_PROTOCOL_VERSION=11`, 0.2.0 refuses the new `genesis.json` (`checkpoints`), and the `node.json` that `local` has
rewritten (`machine_node_count`). No data is lost, and nodes that are started with `node` do downgrade, unless they were given `--region`.

**Cause.** Both files get every field of the build that writes them, and 0.2.0 refuses unknown fields.

**Fix.** A genesis omits each setting that is newer than its protocol version and has the value that an omitted one reads as. Below their
versions, deep pipelines, extrapolation and int8 passes are no defaults, and `local` omits `machine_node_count`. A newer setting or option that the
user gives, such as `--region`, stays in the file, so that 0.2.0 refuses it by name instead of running with another value.

**Test.** `upgrades::run_in_the_protocol_version_of_release_0_2_0_has_only_the_fields_of_that_release` compares both files with those of 0.2.0.
