# Details of the stored formats

The exact rules and measurements behind the [formats](../../docs/reference/formats.md), as of 0.5.0. Measurements are of earlier builds.

## Upgrading a run

The run ID, saved step, checkpoints, accounts, statements, keys, invitations and signed proposals stay valid, except
[account proposals of 0.1.0](billing.md#runs-created-by-010), which would publish a name. Unsaved steps are repeated, and epoch numbers
skip 1,000,000. Other nodes can follow later. The first upgraded voter stops
every node that still runs the earlier release, so an upgrade cannot roll through a training run.

| Refusal | Remedy |
| --- | --- |
| `this node is too old`, exit code 13: a node of an earlier release has met an upgraded voter or inviter. 0.1.0 keeps running, and reports the mismatch in `status` | Upgrade that node. It keeps its data and returns to its stage |
| `ledger entry N of an earlier release cannot be replayed`: the present rules would drop a save, a charge or a proposal | No file was changed. Restart that node once with the earlier release, in the paused run; then upgrade again |

Each node converts its own ledger snapshot, and replays the later entries under the present rules. The upgrade is a
[signed restart](consensus.md#signed-restarts) from the newest result, which all nodes adopt. That includes an entry on which the validators of 0.5.0 are
locked. Nodes of earlier releases then delete their `consensus` directories.

## Formats

| Data | Encoding | Version marker |
| --- | --- | --- |
| Ledger entries and snapshots; records of the logs in `state/` | Tagged: MessagePack with named fields and variants | First byte: 1 postcard (read only), 2 tagged, 3 tagged and compressed, 4 an entry's evidence (only in proposals) |
| Protocol messages | A byte for the kind, then a record as above | Handshake, and the record's first byte |
| `genesis.json` | JSON | `protocol_version`; absent in version 1 |
| Signed statements | Postcard of a domain string and the value | The domain |
| Keys, invitations, proposals | One line of text | Prefix: `secret1_`, `invite1_`, `proposal1_` |
| Log files, token shards | Checksummed records; token arrays | Header |
| Stage snapshots and checkpoints | `safetensors` | `format_version` in the metadata |
| `node.json`, `traffic.json`, `applications.json`, `cluster.json`, `manifest.json`, `events.jsonl`, `steps.jsonl` | JSON | `format_version` |

An unknown version, variant or field in a stored record or a committed entry stops the node with an error that names it.
In a message, an unknown field is ignored, and an unknown variant rejects that message.

The **run ID** is the digest of the text of `genesis.json` without the whitespace between tokens. Line endings and
indentation may change; the order of keys and the spelling of numbers may not.

The **handshake** exchanges the run ID and the protocol version. Peers that differ in either close the
connection. Each side also says how many [parity](network.md#congestion-control) stripes it can read.

Control messages and entries are compressed by zstd with a fixed dictionary of field names, which offsets the cost of
the tags ([journal](../evolving-formats.md#sizes-on-the-wire)). Tensors and seeds are not.

## Changing a format

The first change after a release increments `PROTOCOL_VERSION`. No rule depends on a version: the code for stored data is in
`crates/migration`, which the protocol does not import.

| Change | How |
| --- | --- |
| A message | Change it freely |
| A field of the ledger, a command or a stored record | Add it with `#[serde(default, skip_serializing_if = "is_default")]`. If the default is wrong for a stored ledger, set it in `migrate_ledger`, through a method of `LedgerConverter` |
| What a command does | Change it. Stored entries are replayed under the new rule, so they must still lead to the same saved version, balances and members |
| A stricter check of a command, such as a new signature | Check it before the commit, where stored entries never pass. If the ledger must check it, skip the check while `Ledger::awaits_upgrade` |
| Removing a command or a field | Have `migration` remove it from the tagged record, as `entry.rs` and `replace_removed_fields` do |
| A collection of the ledger that grows with the run | Wrap it in `Segmented` (`ledger/src/segments.rs`) |
| A run setting | List the value that gives the earlier behavior in `formats/src/released_genesis/settings.rs`. A genesis without the setting gets that value, not the default |
| A signed statement, an invitation or a proposal | Append a variant, or use a new domain or prefix |

Never rename or retype a stored field, and never change a `version1.rs` or `compression.dictionary`.
`Option<Option<T>>` needs the adapter `encoding::nested_option`.

| Test | Pins |
| --- | --- |
| `migration/tests/released_formats.rs` | Run IDs, signed statements, and the saved step and balances after the replay of each release's ledgers. It takes seconds, so run it after each change of a rule |
| `cli/tests/cluster/released_data.rs` | Every stored file: it runs the clusters in `tests/fixtures`. Add a release's with `tests/fixtures/create.sh` |
| `simulator/tests/golden.rs` | The bytes of entries and snapshots. Before a release, add its new ones with `cargo run --example extend_golden_file` |
| `scripts/check-upgrade.sh` | The upgrade of a training run whose nodes, real processes of the previous release, were killed. Run it before a release |

## Logs

A `Store` owns one directory (mode 0700, files 0600, locked with `flock`). Files are replaced by writing `NAME.partial`, syncing it, renaming it and syncing the directory.

A checksum is the first 8 bytes of BLAKE3 over the file offset and the data. Reading stops at the first invalid record, and the next append removes the remainder. After a failed sync the log is rewritten, because the kernel may have dropped the dirty pages.

`votes.log` holds the last block, the inputs of the next height, and the entries that `ledger.log` has not synced. A block costs a
validator two syncs, on a thread of their own. The log is replaced after 1 MiB.

## Stage files

Snapshots and `export-stage` use safetensors. An export has its boundary bases multiplied into the matrices, so the
exports of one epoch fit together as they are. The table describes it; in a snapshot of a rounded state, each matrix and each
`optimizer.momentum.NAME` is U8, in the format of `crates/model/src/rounding`. A node's own snapshots hold the interior and name the bases in
`basis_digest`. The metadata has `format_version`, `stage_index`, `step`, `epoch`,
`update_count`, and `rope_theta` if a proposal has changed it.

| Tensor | Type | Shape |
| --- | --- | --- |
| `embedding`, `head` | F32 | `vocabulary_size x width` |
| `blocks.N.query`, `.key`, `.value`, `.attention_output`, `.gate`, `.up`, `.down`; `entry`, `token_entry`, `exit` | F32 | inputs x outputs |
| `optimizer.momentum` | BF16 | All trained matrices, flat; absent before the first update |
| `optimizer.second_moments` | F32 | One value for each row of the embedding and the head |
| `whitening.directions`, `whitening.eigenvalues` | F32 | Those of all trained matrices, flat; only after a whitened update |
| `data_seed` | U8 | 32 |

`N` counts blocks over the whole model. A stopped run with a protocol version up to 11 stores its matrices as F64.

## The dataset directory

| File | Contents |
| --- | --- |
| `manifest.json` | Format version, vocabulary size, tokenizer settings, and each shard's BLAKE3 hash and token count. Written last. |
| `HASH.tokens` | A 12-byte header (`SSTK`, version, token width), then up to 8 MiB of little-endian tokens of 1, 2 or 4 bytes. Those of conversations have 4, with two flag bits, and their manifest has format version 3, or 2 if release 0.3.0 wrote it. |
| `HASH.hashes` | The BLAKE3 subtree hash of each 16 KiB block of that shard. A node that lacks this file computes it from the whole shard. |
| `tokenizer.json` | The Hugging Face tokenizer with the settings of its directory applied, if there is one. |
| `template-time.txt` | The time of `strftime_now`, if the template of conversations uses it. Only `prepare` and `local` read it. |

A manifest has at most 512 MiB, which describes about 35 TB of tokens.
