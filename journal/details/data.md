# Details of datasets

The exact rules and measurements behind the [data reference](../../docs/reference/data.md), as of 0.5.0. Measurements are of earlier builds.

`--corpus` cannot be a pipe. `--chat-template` may have 32 KiB. `--output` must be outside the corpus.
A different dataset, `manifest.json` or `tokenizer.json` there is never replaced, and the same dataset is repaired, also if an earlier
release prepared it. A dataset that has lost only its manifest gets the newest rules that give its files. From 0.1.0, that works only with byte tokens.

What was read and skipped is printed to standard error:

```text
Read for training as text: "books/_posts/first.md", "books/novel.txt"
Read for validation as JSON Lines: "books/test.jsonl"
Skipped as hidden: "books/.git"
Skipped in --corpus as validation data: "books/test.jsonl"
Documents: 412 read, 3 skipped as null or empty
```

The built-in sample is 4 MiB of short stories that a grammar generates. `scripts/fetch-corpus.sh` downloads the
benchmark corpus, the 40 MB GCIDE dictionary from Debian's `dict-gcide`.

## Formats

| File | Format | One document is |
| --- | --- | --- |
| `.jsonl`, `.jsonlines`, `.ndjson`, `.ldjson`, `.json` | JSON Lines, at most 64 MiB a line | the text field of one line |
| `.parquet`, `.parq`, `.pq` | Parquet with Snappy, gzip, zstd, LZ4, Brotli or no compression | the text column of one row |
| any other, such as `.jl`, whose first line is an object with the text field or whose first two lines are objects | JSON Lines | the text field of one line |
| the rest | text | the file |

- Any file may be compressed with gzip or zstd, which is detected from its contents. `.gz`, `.zst` and shard numbers, as
  in `.jsonl.1` or `.jsonl-00000-of-00010`, do not count as the extension.
- A directory is read recursively in name order. Hidden entries and the metadata of other tools (`_SUCCESS`,
  `_metadata`, `_delta_log`, `__MACOSX`, `__pycache__` and the like) are skipped. Every other file is corpus, a
  `README.md` too. A file that a corpus names twice, also through a link, is read once.
- A byte-order mark, CRLF or CR line endings, blank lines between JSON records and a missing final newline do not change
  the tokens. UTF-16 with a byte-order mark is converted to UTF-8. Nothing else is normalized, and the text inside a
  JSON or Parquet record is kept as it is.
- Text need not be valid UTF-8. Byte tokens keep every byte; a Hugging Face tokenizer gets U+FFFD for invalid bytes,
  with a warning.
- Each document ends with the tokenizer's end-of-sequence token, or with a newline if it has none. Null and empty
  documents are skipped and counted.
- A malformed record stops preparation with its file and line (the row, for Parquet). So does a NUL byte in a text
  file, which usually means a binary file or an unsupported compression. Concatenated Parquet files are refused.

```
error: web.jsonl:4: text_field "text" is missing; the fields are ["body"]
```

## Tokenizers

A tokenizer gives the tokens of `AutoTokenizer` in `transformers` 5. The dataset carries it, its stop tokens and its chat
template to the [API](api.md). These files are read from beside `tokenizer.json`:

| File | Used for |
| --- | --- |
| `tokenizer_config.json` | Special and added tokens, `split_special_tokens`, `fix_mistral_regex`, the chat template, and the class with its `legacy` and `add_prefix_space`. |
| `special_tokens_map.json` | Special tokens, unless `tokenizer_config.json` has an `added_tokens_decoder`. |
| `generation_config.json`, or else `config.json` | `eos_token_id`, the tokens that end an answer. The tokenizer's end-of-sequence token ends one too, because it ends every training document. If no file names that token, the first `eos_token_id` takes its role, provided that it is a special token and the template does not use `eos_token`. |
| `chat_template.jinja` | The chat template, in preference to the one above. |
| `added_tokens.json` | Further declared tokens, unless `tokenizer_config.json` has an `added_tokens_decoder`. |

A new dataset or import is refused if `tokenizer.json` lacks a token that these files declare, or the class's default
`eos_token`. `save_pretrained` of `AutoTokenizer` adds them. The class's other default tokens are ordinary text if missing.
A byte-level vocabulary is refused if it has a token outside the byte-level alphabet that is not an added token.

The class is `tokenizer_class`, or else the default of `model_type` in `config.json`. Those of Llama, Code Llama, Cohere, Gemma,
GPT-2, GPT-NeoX, Qwen2, RoBERTa, T5 and XLM-RoBERTa determine the default special tokens, and how text is normalized and
split. With `PreTrainedTokenizerFast` or no class, `tokenizer.json` does. Any other class is refused for a new dataset or
import: write its pipeline with `save_pretrained`, then set `tokenizer_class` to `PreTrainedTokenizerFast`. Code Llama's
`<FILL_ME>` is ordinary text. A `model_type` whose default class is unknown is refused too, unless the files name a generic
class. With any other class, `added_tokens_decoder` must list every added token of `tokenizer.json`.

These settings are refused too, because `transformers` applies them differently:

- Code Llama without a `post_processor`.
- `lstrip`, `rstrip` or `single_word` on a special token of Qwen2.
- An added token that starts with whitespace, if it has `single_word` or any added token has `rstrip`.

Two kinds of documents and prompts are refused, because their tokens would differ from those of `transformers`:

- With NFD, NFKC or NFKD, a character whose decomposition is newer than Unicode 9, such as U+32FF.
- With T5 or XLM-RoBERTa, ordinary text that normalizes to the unknown token, such as `<unk>` in full-width letters.

Templates have the variables and functions of `transformers`: every named special token, `tools` and `documents` (both
`none`), `raise_exception`, `strftime_now`, Python's `tojson` and `{% generation %}`. Lists, tuples, dicts and floats print
as in Python. A method or filter that the template engine lacks, such as `partition`, gives an error.

Long documents are encoded in parts of at most 64 KiB, cut between words or lines, or before punctuation, which does
not change their tokens. Cuts before punctuation avoid the 64 bytes after an unclosed `<` or `[`, where an added token
may continue. Only 32 KiB of text without such a position can have one token split.

## Conversations

A corpus whose first JSON line has a list of `messages` instead of the text field becomes a dataset of conversations.
`--text-field` can name another list. [`propose dataset`](../../docs/reference/operations.md#settings-and-datasets) switches a run to it or mixes it with text.

- Messages and `tools` are those of the [chat API](api.md), and the same code renders them. What it refuses stops preparation. So do
  other fields of a content part, and `system`, `system_prompt`, `functions` or `chat_template_kwargs` beside the messages.
  `"weight": 0` excludes a reply from the loss. A conversation has at most 1,024 messages and 1 MiB of content, and is skipped as
  empty if it has no reply.
- A reply's tool calls are taught as the text that the API's grammar enforces, whatever the template's own format. `arguments` is an
  object or its JSON text. With `tools`, its keys are sorted as in the schema, or in the member of a union that it satisfies. Numbers
  lose their exponent or zero fraction if the grammar requires it, and a call that the grammar still forbids is refused.
  Without `tools`, a conversation that teaches a call is rendered like a chat with them, less their description.
- If the template ends a reply with no special token, `eos_token` replaces that ending, and the conversation is repeated for each
  reply. A tokenizer without any stop token gets a warning.
- Each reply follows the tokens that the API would use as its prompt. If the chat template rewrites earlier turns, the
  conversation is repeated for each reply. Without a template the text is `User: ...\nAssistant: ...\nUser:`.
- A conversation is refused if a rendered reply does not continue its generation prompt. If that prompt opens a `<think>`
  block, start each reply with the same text, as in `<think>\n</think>\nLima.` A template that removes the block from the
  last reply has to be edited and passed as `--chat-template`.
- `strftime_now` gives the time at which the dataset was first prepared, which `template-time.txt` records.
- Only the replies and the tokens that end them are targets. The training and validation losses are means over those,
  and a step without targets has no loss. Batches, mixtures and work credit count all tokens. So does the gradient's
  divisor, which gives every target the same weight in every step.
- A sequence moves forward to the next start of a conversation within its length, and holds as many as fit. The last one
  is cut off, so choose a sequence length of several conversations. With `model.document_separator`, that token
  replaces the last input of each conversation, which has no target, unless the next one starts with it. One that
  is longer than a sequence is trained in parts, which include its end. Where two sequences overlap, only the
  first has those targets.

## Validation and sampling

A file in both corpora is used only for validation, or only for training if `--validation-corpus` contains all of
`--corpus`. If both name exactly the same files, both splits get them, with a warning.

Without `--validation-corpus`, the last of every 64 blocks of 4,096 tokens is held out. A corpus of fewer than 262,144
tokens holds out its last tenth. Conversations are held out whole, at about those rates, so at least two are needed.
Validation reads sequences that are spread evenly over that split, or the first one with a target if these have none.

A training sequence depends only on stage 0's secret data seed and the sequence's index in its dataset, so any replica can
redo any microbatch. Each pass cuts the corpus into disjoint sequences at a new offset and visits them in a new
pseudorandom order. No target repeats within a pass. Sequences may span documents. A change of the sequence
length starts a new order.

The holdout of release 0.3.0 cut conversations. In its datasets, a sequence has no targets from such a cut to the next
start of a conversation.

## How nodes read a dataset

The genesis records the manifest's digest, and only members of stage 0 receive the files. Every read is verified
against the manifest, and goes to the first of these sources that has the range intact:

1. the node's own `dataset/` directory;
2. `--dataset DIR`, which the node never writes;
3. `--dataset-url URL`;
4. the other members of stage 0, who answer from their first three sources.

| Dataset | A node that lacks it |
| --- | --- |
| Up to 256 MiB | Copies it before it takes work |
| Larger, without `--dataset-url` | Works at once. It copies the dataset in the background if that fits, with its other datasets, in `--max-disk` and half of the free disk |
| Larger, with `--dataset-url` | Works at once, and stores only the manifest and the tokenizer. After each start it requests one byte of every shard there, 16 at a time, and then of 16 shards a minute. It is a source once the store has served them all. If the store answers without one, it copies the dataset as in the row above |

No copy takes the last 16 MiB of the disk, plus 10 bytes for each parameter of stage 0. A dataset above 256 MiB also leaves a
working space of 64 MiB plus 32 bytes a parameter, less the node's present files other than checkpoints and datasets. The node
measures the free space before each shard, and otherwise reads on demand.

A whole local copy is a source once the node has hashed it, which it does in the background after each start. It also checks the
names, sizes and timestamps of its files every 10 s, or less often if that takes over 0.1 s, and hashes those that have changed.
To find disk faults, it hashes another 16 shards of each dataset a minute.

A node without a copy hashes a dataset of up to 256 MiB in its object store before it is a source. A larger one is an
*unverified* source once the sizes match, which lets only other unverified sources leave, and members whose process has copied all their shards from a store. A node downloads and hashes all of it,
without storing it, while exactly one verified source is reachable, or all are unreachable or leaving, or there is none and
the node has some shards itself. A store that has
returned wrong bytes is no source until it serves that range intact, or the node restarts.

A remote sequence costs its 16 KiB blocks and up to 16 KiB of hashes. The sequences of the next two steps are prefetched
into 64 MiB of memory, which all datasets share. A dataset that no other node has copied needs its source for the whole run.

A corrupt or deleted local file gives a `corruption_detected` event, and is fetched again. The replacement of a shard of `--dataset`
has the disk limits of a copy; without space, the node reads that shard remotely. If no source has a file,
training waits and the `status` of stage 0's nodes names the file. Repeating `prepare` with the same corpus repairs it.
Rotation and serving [continue](failure-handling.md#quarantine) meanwhile: a joiner fetches the tokenizer of the first dataset or of the saved step's. A replica reports missing data after 5 s without tokens, and
an HTTP range must arrive within 10 s plus a second for each 4 KiB. A peer's next chunk may take three times as long as its
recent ones, from 10 to 130 s.

An HTTP server must support range requests, and may answer one for a whole file with status 200. A 403 counts as a missing file, unless
it has another error code of S3 than `AccessDenied`. A query string or a password in its URL is sent with every request. S3
requests are signed with Signature Version 4. `PREFIX` is percent-decoded, so write a literal `%` as `%25`.
The node stores only the path of `s3.toml` and reads the file for each
request, so credentials can be renewed without a restart. It takes no credentials from the environment, has no default endpoint, follows no
redirect and uses no proxy.

With a manifest of 5 TB, a new replica of stage 0 contributed to a saved step this long after its process started:

| Source | Three runs | Peak memory |
| --- | --- | --- |
| SeaweedFS, through S3 | 9.3, 9.6, 10.1 s | 437 to 493 MB |
| Its peers | 10.2, 10.7, 12.0 s | 455 to 470 MB |

The command is `pytest -s tests/python/test_large_dataset.py`: a dev build on two cores of a loaded AMD EPYC, and a link of
100 Mbit/s without added delay. The manifest repeats three shards. It has 74 MB, which take 6 s on that link.
The [memory budget](node.md#memory) counts 640 bytes for each shard, which is 382 MB here.

## Speed

Parsing and tokenization use every core; `RAYON_NUM_THREADS` limits them. Reading, decompression and writing each run
on one thread, which bounds byte tokens.

1 GB of JSON Lines took 2.7 to 5.1 s with byte tokens and 8.4 to 9.5 s with SmolLM2's, in 300 MiB of memory. These are
three runs of a dev build on a loaded AMD EPYC:

```sh
RAYON_NUM_THREADS=6 python benchmarks/prepare.py corpus/gcide.txt --binary target/debug/shapeshift [--tokenizer DIR]
```
