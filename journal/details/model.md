# Details of the model

The exact rules and measurements behind the [model's design](../../docs/design/model.md), as of 0.5.0. Measurements are of earlier builds.

## Architecture

The model is a Llama-style decoder: RMSNorm without gain, RoPE (half-split, as in Hugging Face),
grouped-query attention, SwiGLU, no biases, and an untied
embedding and head. Blocks are [balanced](configuration.md#large-stages) over the stages, and a stage may have none. Stage 0 adds the embedding and
the last stage the head. Every other stage ends in an `exit` matrix, which is never trained. At full width it is the identity, unless
0.2.0 or an earlier release has rotated the run.

With `embedding_width = e`, the embedding and the head have `e` columns. The model's first attention reads those channels
and its last feed-forward network writes them, around an untrained `entry` and `exit`, as at a narrow boundary. The first
and the last stage then need a block.

| Option | Effect |
| --- | --- |
| `key_shift` | After RoPE, the half of each key's channels with the lowest frequencies comes from the preceding position. One attention layer can then find what followed an earlier occurrence of a token |
| `token_shift_count = n` | A stage also reads the `"skip"` boundary's rows of the `n` preceding positions, times 0.25, in channels that would be empty. It sends no more bytes |
| `first_shifted_stage` | Earlier stages have neither shift. Set it above the last unguarded stage ([audit](audit.md#results)) |
| `qk_norm` | RMSNorm on each head's queries and keys |
| `qkv_bias`, `qk_gain` | Frozen biases of queries, keys and values, and an RMSNorm with frozen gains on query and key heads before RoPE. An import of Qwen2 or Qwen3 sets them |
| `document_separator = ID` | In training and scoring (validation, checks and `probe`), this token starts a document, which attention and the shifts do not leave. A prompt and its answer are always one document. Every stage learns the token's positions, at a bit a token. `"auto"` takes a token that occurs only between documents from the tokenizer, and the genesis stores its ID. Many chat templates put the end-of-text token after each message, so a dataset of such conversations gets a warning |

With any of them, small stages lose the [fused CPU kernels](devices.md).

### Narrow boundaries

With `boundary_width = r`, a stage sends `r` values a token instead of `width`. Its `exit` is then `width x r`, and the
next stage has an `r x width` matrix `entry`.

| `boundary_kind` | Layout |
| --- | --- |
| `"skip"` (default) | `entry` and `exit` are an untrained skip path. A stage's first attention reads the `r` incoming values and its last feed-forward network writes the outgoing ones, so no parameter serves a dropped channel |
| `"token_features"` | Like `"skip"`, but fixed features of the token fill the dropped channels. **Every stage then sees the text**, of prompts too |
| `"trained"` | A trained `entry` and `exit` around full-width blocks, as in runs that 0.1.0 created |

Only `"trained"` has a trained `entry` and `exit`. With the other kinds, a stage without blocks is `r` wide, embedding or
head included, and a larger `ffn_width` restores the parameter count.

A narrow boundary costs loss, so use one only when links limit the run. In short runs at width 512, a quarter of the width
needed about 1.3 times the steps for equal loss, and an eighth 1.7 times or more, or 1.3 with token features
([measurements.md](measurements.md#time-to-equal-loss)).

## Stage state

A version of a stage is immutable. An *update* (one optimizer step) or a *fold* (a change of basis) makes the next one.
Both give the same bits on every device and for every thread count, so a BLAKE3 digest identifies a version across
replicas.

A stage's initial weights come from its own 32-byte seed, and so does stage 0's data order. With `--seed N`, `local` and
`reference` derive the same stage seeds from `N`.

## Optimizer

Every rule commutes with an orthogonal change of basis, so training with rotation follows the curve of training without,
up to rounding. Training amplifies rounding: over 30 steps with 15 rotations, the test model's losses differ by up to
0.6%, and by a few percent with a `"trained"` boundary, whose low-rank gradients amplify the rounding of the momentum.

| Matrices | Rule | Size of one step |
| --- | --- | --- |
| Blocks | Muon: Nesterov momentum, orthogonalization, weight decay | `muon_learning_rate / sqrt(fan-in)` an entry |
| A `down` that writes a narrow boundary | The same | That times `boundary_width / width` |
| Trained `exit` and `entry` | Muon without weight decay | `boundary_learning_rate` in spectral norm |
| Embedding | Adam with one second moment a row | `embedding_learning_rate` an entry |
| Head | The same | `head_learning_rate / width` an entry |

The orthogonalization multiplies the momentum `X` by a rational function of `X Xᵀ`, which takes two symmetric inverses.
It maps singular values from 0.002 to 0.2 of the matrix's Schatten 4-norm to between 0.7 and 1, and larger ones to
between 0.4 and 0.7. `newton_schulz_iteration_count = 5` selects the published Muon, at three times the operations.

Each matrix's gradient is clipped to `max_gradient_norm`. Rates rise linearly over `warmup_fraction` of the run and fall
linearly over the last `decay_fraction`. Momentum is stored in bf16. A new run derives its defaults from
[its length](configuration.md#defaults-by-length).

## Rotation

A stage's matrices and optimizer state, its *interior*, stay in a private random basis. Two orthogonal *boundary bases*
map the interior's rows to the incoming and the outgoing boundary, and the passes apply them. A fold multiplies both
bases of a boundary by the same transform, so its cost depends only on the boundary's width
([journal](../boundary-folds.md)).

- A run's first rotation creates the private basis, by one fold of every matrix and of the optimizer state. A
  [rounded](#rounded-state) stage with random initial weights has it from the start.
- A transform is expanded from a 32-byte seed and applied in f64. Up to `max_haar_width` (256) it is Haar-distributed.
  Above that it is three rounds of random signs, a random permutation and Hadamard blocks, which is exactly orthogonal.
- A boundary of more than 1,024 channels is rotated in equal groups of at most 1,024.
- The bases are stored in 32-bit fixed point, whose rounding errors are too small to accumulate to 1e-3 of a
  log-probability in 100,000 rotations.

## Codecs

| Traffic | Setting | Values that share one bf16 scale |
| --- | --- | --- |
| Activations | `activation_bits` | One token's |
| Activation gradients | `gradient_bits` | One token's |
| Weight gradients | `reduction_bits` | 64 |

Each setting takes 2 to 8, 16, or 32 for plain f32. Values are rounded to the nearest multiple of the scale. A decoder
refuses a wrong length and any non-finite value. A weight gradient above `training.reduction_stripe_bytes`, at 8 bits or
fewer, is also entropy-coded on the wire, which saves 9% at 8 bits.

### Whitened rows

With `row_coding = "whitened"`, activations and their gradients of 8 bits or fewer are decorrelated, rounded and
entropy-coded. That saves about a bit a value at equal loss. Each message carries its own basis, so the codec has no
state. The bit settings become the codes' entropy. The basis adds 0.3 bits to a message of 512 tokens x 64 channels, and
0.7 to one of 128 x 64; raise `microbatch_sequences` to lower that.

A new run whose boundaries have 2,048 values or more has this coding by default, unless its model is imported:

| Stages | `activation_bits`, `gradient_bits` | Loss, one run each |
| --- | --- | --- |
| Up to 4 | 5, 4 | +0.04% at width 2,048 |
| 5 to 16 | 6, 5 | +0.13% at width 256 |
| 17 to 64 | 7, 6 | +0.22% at width 128 |
| More | 8, 7 | Not measured |

Encoding and decoding take 9 to 22 ns a value on one core, which is less than the time saved on a 100 Mbit/s link at 5
bits. On much faster links, set `row_coding = "fixed"`, which also restores 8 bits ([journal](../row-codec.md)).

### Whitened reduction

A stage with more trained values than `whitening_threshold` instead reduces, logs and transfers its gradients at about
2 bits a value, unless `reduction_bits` exceeds 8. Muon amplifies a gradient's weak directions, so the rounding noise has
to be small against those:

1. A gradient is a list of units: the vector of one token, head channel or feed-forward unit.
2. The stage keeps `width / 16` dominant directions for each matrix. They follow the reduced gradients, and are part
   of the digest.
3. A replica splits each unit into coefficients along those directions and a remainder, rounds both with a step of
   `whitening_step` times the remainder's RMS, and entropy-codes them with Zstandard. Shard owners round the sum again.
   A fine step grows until 127 steps cover the remainder's largest value.
4. It adds `whitening_feedback` times its rounding errors to its next contribution. This quantization residual belongs to one version.
   It is in no digest or file; a replica that restarts, or adopts a peer's update, loses it.

The embedding and the head use the same format. A token that did not occur takes almost no bytes of the embedding.

| Steps of a new run | `whitening_step` | `whitening_feedback` | Bits a value | Loss against uncompressed |
| --- | --- | --- | --- | --- |
| Up to 299 | 0.2 | 1/3 | 4.7, estimated | +0.6%, the mean of 15 runs from -0.8% to +2.8% (width 256, 20 to 200 steps) |
| 300 to 599, and imported models | 1.0 | 1/3 | 2.40 | +1.5% (width 512, 100 steps); +1.4% with a vocabulary of 8,192 |
| 600 or more | 1.0 | 1 | 2.42 | +1.2%, the mean of six runs from +0.5% to +1.6% (width 256, 600 steps). A step of 1.5 sends 1.87 bits, at +1.0% to +2.6% |

With `overlap_steps`, `whitening_step` defaults to at most 0.6, an estimated 3.1 bits a value: over 1,000 steps at width 64,
staleness and rounding together cost 1.8% to 1.9% of loss at 0.6, about 2.5% at 1.0, and 4% to 7% at 1.5 (two seeds).

## Rounded state

A stage with more trained values than `codec.state_rounding_threshold` (2²⁴) takes under 2 bytes a parameter instead of 6.
Each update rounds its results stochastically, from a hash of the stage, the step and the index, so replicas stay
bit-identical. Versions hold the entropy-coded matrices, which are also their snapshots
([journal](../compact-stage.md)).

| Values | Spacing | Bits |
| --- | --- | --- |
| Trained weights | About the RMS of an update at the peak rate. At lower rates it is halved, up to four times and up to 8.6 bits | About 8; about 14 at the rates of an import |
| Momentum | 1/16 of the RMS of a matrix, or of a row of the embedding or the head | Up to 6 |
| Frozen matrices, once | 2⁻¹⁵ of the largest value | About 14 |

Rounding raised the loss of a scale model by 0.06% with the shipped recipe (three seeds), by 0.3% with both shifts (six), and by 0.5% with neither (three), over at most 1,000 steps. [Long runs](../compact-stage.md#long-runs) lose more. A middle stage of `configs/dorado-8b.toml` takes 420 MB, which a joiner
copies in 44 s at 100 Mbit/s, and its replicas peaked at 6.0 GB of memory with emulated GPUs (`benchmarks/measure_stage.py`).

A weight without an update keeps its value, and an import is not rounded before its first update. Runs created by 0.4.0 or
earlier are not rounded, unless the founders set the threshold with `propose configure`.

## Jobs and backends

The protocol submits *jobs*: structs of wire bytes, numbers and reference-counted *handles* to states, tapes, gradient
sums and caches. Dropping a handle's last clone releases its resource. `model::compute::Executor` runs the jobs, with the
codecs, containment checks and sampling, on a `Device`: `CpuDevice` or [`backend-gpu`](devices.md).

A state always has a copy in host memory, from which its digest and its snapshots come. Everything else may exist only
on the device, and a failure costs time:

| Failure | Recovery |
| --- | --- |
| An update or a fold | The executor computes it on the host, with the same bits |
| A lost tape | The backward job repeats the forward pass |
| A pass | The replica runs it again after 1 s without progress |
| A lost gradient sum | The replica rebuilds it from the retained tensors, and encodes the stripes that it has not sent |
| A lost key-value cache | The gateway rebuilds the sequence on a new route |

## Importing a model

`shapeshift-import` reads a Hugging Face model of type `llama`, `mistral`, `qwen2` or `qwen3` from a directory, or downloads it by name. It takes
single or sharded safetensors in F32, BF16 or F16, multiplies the RMSNorm gains into the following matrices, and unties
the head. It refuses, naming the setting or tensor: other model types, biases other than Qwen2's, activations other than SiLU, partial
RoPE, RoPE scaling other than `llama3`, a context beyond a sliding window, bidirectional attention, and quantized weights.
The command also refuses a [tokenizer](data.md#tokenizers) that cannot be loaded or cannot render a test chat.

[serving.md](serving.md#imported-models) has the commands, and what an import means for secrecy.

`benchmarks/check_import.py` splits SmolLM2-135M-Instruct into stages and compares 1,023 tokens with `transformers`. In 8
stages, the `rotation_drift` example moved their log-probabilities by at most 7.5e-5 in 100,000 rotations. `benchmarks/check_chat.py` compares a
greedy chat, and got the same 48 tokens.

### Fine-tuning

An imported model has its own default learning rates: 0.0006 for Muon, 0.00002 for boundaries, 0.00015 for the embedding
and 0.03 for the head. They are a hundredth of those for random weights, which would erase the model within two steps.
Higher rates forget more of what the corpus does not cover.

```sh
shapeshift local --import HuggingFaceTB/SmolLM2-135M-Instruct --stages 4 --replicas 2 --context-length 256 \
  --batch-tokens 1024 --steps 8 --seed 1 --corpus train.txt --validation-corpus valid.txt
```

On 2 MB of GCIDE, this lowered the validation loss from 2.62 to 2.28.

## Trying a setting

`shapeshift reference` trains in one process, synchronously and without compression. With `--emulate-cluster` it predicts
a cluster's loss: it applies the configuration's codecs, microbatches, precision and stale weights. Every stage gets the
largest formation size, and the depth is always `max_steps_in_flight`. Rotation and faults are not emulated.

`benchmarks/configs/recipe-small.toml` is the scale model of `configs/dorado-8b.toml`. The corpus comes from the archive in
Debian's `linux-source-6.1`:

```sh
python benchmarks/source_corpus.py /usr/src/linux-source-6.1.tar.xz corpus/linux
shapeshift reference --emulate-cluster --config benchmarks/configs/recipe-small.toml --seed 1 \
  --corpus corpus/linux/training.jsonl --validation-corpus corpus/linux/validation.jsonl --tokenizer corpus/linux
```

The file's present recipe has run only [with 8 stages](../recipe.md#what-ships). These losses are with all microbatches stale, without masks or the
rounded state, and at the default rates of 1,000 steps:

| Model | Steps | Validation loss, seeds 1 to 3 |
| --- | --- | --- |
| Both shifts in all stages, and `ffn_width = 220` | 500 | 3.326, 3.335, 3.293 |
| No shift | 1,000 | 3.423, 3.427, 3.416 |

A real cluster of four replicas a stage, with churn and rotation, ended 0.75% above its emulation ([journal](../recipe-small.md#against-a-real-cluster)).
The shifts save less in longer runs, and a fifth to a third of the tokens on a dictionary ([journal](../recipe.md)).
Compare settings on at least three seeds.
