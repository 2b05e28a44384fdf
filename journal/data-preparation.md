# Data preparation

The corpus may be larger than memory, and every replica of stage 0 must derive the same tokens and the same order from
it. All timings are from a dev build with 6 threads on a shared 32-core machine.

## Pipeline

One thread reads records into 8 MiB batches, the rayon pool parses and tokenizes a batch, and one thread hashes and
writes shards. Each queue holds one batch. Peak memory was 246 MiB for 100 MB of JSON Lines and 300 MiB for 1 GB.

With byte tokens only about 1.6 cores are busy, and more threads would not help. For 1 GB:

| Output | Time, 3 runs |
| --- | --- |
| synced shards on disk | 6.1, 3.4, 3.0 s |
| shards on tmpfs | 1.4, 2.4, 1.4 s |
| `dd bs=8M oflag=dsync` of the same file, one run | 4.2 s |

Preparation is as fast as a synced copy, so parallel reading of several files was not built. It would help only gzip
(3.9 to 5.2 s).

## Tokenizer library

I started with `tokenizers` 0.22, because 1.0 has a different API. Timed alternately on 50 MB with SmolLM2's tokenizer:

| Version | Time, 3 runs | Cores | Peak memory |
| --- | --- | --- | --- |
| 0.22 with Oniguruma | 7.22, 7.05, 6.37 s | 5.7 | 245 MiB |
| 1.0.1 | 0.79, 0.80, 0.63 s | 3.5 | 268 MiB |

The dataset digests were equal, so 1.0 replaced it: about 9 times faster, and one C dependency fewer.

A check of 3,000 documents against `transformers` 5.27.1 then failed: 3,847,821 tokens against 3,870,634. I suspected
the 64 KiB cuts. The cause is that `AutoTokenizer` builds SmolLM2's tokenizer without the `Digits` pre-tokenizer that
its `tokenizer.json` lists, which splits a run of whitespace before a digit differently. Python's `tokenizers` 0.23.3
on the same file matches all 3,847,821 tokens. We follow the file. When comparing with `transformers`, pass token IDs.
[import-fidelity.md](import-fidelity.md) reverses this decision and the next one.

## Blank lines

A file with extra blank lines must give the same tokens as a clean one. For JSON Lines that costs nothing. For text it
removes paragraph breaks, which a model of prose or code should learn. Collapsing runs of blank lines would keep
paragraphs, but a double-spaced file would still differ. So blank lines are dropped by default, `--keep-blank-lines`
keeps them, and text inside JSON and Parquet records is never changed. The effect on loss was not measured.

Records are cut after normalization. Cutting the raw file would be easier to parallelize, but CRLF would move the cuts
and so change BPE tokens.

Of 62 generated variants of a text and a JSON Lines sample, 25 gave the same digest, including every change of line
ending and byte-order mark. Nine malformed or empty files were rejected with the cause. The other 28 change the text
itself (NFD, no-break spaces, trailing spaces, other characters), and rightly change the tokens. Five Parquet encodings
written by pyarrow gave the digest of their JSON Lines source; Brotli is not compiled in and is refused by name. None
of 400 single-byte corruptions of a Parquet file caused a panic.

## Order

Random offsets would be simplest, but after one corpus's worth of tokens they leave 1/e of it unseen. A shuffled table
needs 8 bytes a sequence on every replica. A keyed Feistel permutation with cycle walking needs no memory and visits
each sequence once a pass. The data seed is the key, so other stages cannot predict which tokens a step holds.
