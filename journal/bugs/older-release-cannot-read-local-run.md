# 0.2.0 cannot read what `init` and `local` write for its protocol version (open)

**Found by** independent testing of 61933e7 (upgrades).

**Symptom.** With `SHAPESHIFT_MAX_PROTOCOL_VERSION=11`, 0.2.0 refuses the new `genesis.json` (`checkpoints`), and the `node.json` that `local` has
rewritten (`machine_node_count`). No data is lost, and nodes that are started with `node` do downgrade, unless they were given `--region`.

**Cause.** Both files get every field of the build that writes them, and 0.2.0 refuses unknown fields.

**Not fixed.** An omitted setting reads as its value from before it existed, which for several is not today's default. A fix needs the protocol
version of each setting, and must refuse values that the version cannot express. It was not attempted.

**Test.** `known_issues::known_issue_genesis_of_an_older_protocol_version_omits_later_settings`.
