# Changing the optimizer, the batch and the data in mid-run

## Problem

After [amendments.md](amendments.md), a founder could change one factor on the rates, ten settings and the one dataset.
`propose configure training.batch_tokens=512` answered "cannot be changed", as did the sequence length, every codec
setting and each rate. Only the factor could start at a named step, datasets could not be mixed, and `prepare` refused a
`messages` record with `text_field "text" is missing`. The options below were compared by their design, not measured.

## When a change applies

| Option | Verdict |
| --- | --- |
| Settings as a function of the step | Keeps the pipeline full. But plans, message limits, memory budgets and every job read one configuration, and a reader that is missed decodes a tensor with the wrong codec and accuses its sender |
| **A barrier: the first step of a change starts once its predecessor is saved, in a new attempt** | Chosen. All unsaved steps share one configuration, and the attempt in each message already separates the two. It costs one refill of the pipeline per change |

A change with a step belongs to that step, so a rollback before it restores the earlier settings and passes through it
again. Otherwise a rollback from instruction tuning into pretraining would continue on conversations. Every point of the
schedule is therefore validated, also the past ones: a batch of 28 from step 10 is refused if sequences of 8 follow at 20.

The first version let every node start any microbatch that the ledger named. With a mistyped sequence length of 1,048,576,
nodes with `--max-memory 300MB` began such passes, and the only reason in `status` was a quarantine for slowness. Voters
that run out of memory at each start could not commit a correction. The ledger does not know the machines' memory, so each
node now decides: it declines the work, says why and keeps voting.

## Replaying updates

A restart and a lagging replica both replay updates from before a change.

| Option | Verdict |
| --- | --- |
| Write a snapshot at each change | A lagging replica would download a whole stage, and a learner's pinned snapshot would become useless |
| Look the settings up by the update's step | After a rollback or a change without a step, the ledger's schedule no longer says what a past step used |
| An index into a list of all past settings | The list grows, and a recovery may adopt a ledger with another list |
| **The record and the offer carry the changed names and values** | Chosen. A run without changes has the same bytes as before. An unsaved offer must equal the ledger; a saved one is checked by its digest |

The weights hold the sequence length for their table of rotations. The executor rewraps a state at its first pass with
another length, which shares the weights and leaves the digest as it is.

## `rope_theta` and the chat template

The served version, a checkpoint and a running answer can all be older than a change, so reading `rope_theta` from the ledger would
give them wrong outputs. Looking it up by the version's step fails after a rollback, as above. An update therefore writes the new
value into its result, whose digest and snapshot cover it. The first passes with it are those of the following step.

The template could have come from the manifest of the present dataset. A gateway that lacks that dataset serves with an earlier one's
tokenizer, and would then prompt in another format than the others, so the template is a setting. A published checkpoint also gets the present one.

## Data positions

A step's sequences followed from its number. With a changing batch they do not, so the ledger and each checkpoint count
the sequences of each dataset, from the first change on. A dataset that leaves the mixture and returns continues where it
stopped.

Drawing a dataset for each sequence at random would need all earlier draws to find its index. Rounding each share to
whole sequences would drop a share below one sequence a step. The cumulative shares are instead rounded with an offset
that is the step times the golden ratio. With 8 sequences a step and shares of 0.1%, 29% and 70.9%, each total is within
3 sequences of exact after 1,000 steps.

## Conversations

| Question | Choice |
| --- | --- |
| Which tokens are a reply? | What the template adds to the prompt that the API would build. `{% generation %}` marks are missing from most templates, and masks by character offsets break where a token spans the boundary. If a template rewrites earlier turns, each reply gets its own copy of the conversation |
| Where is the mask stored? | In the top bits of four-byte tokens. A second file would double the requests to a store; a flag in 16 bits would not fit a vocabulary of 49,152 |
| Where does a sequence start? | At the next conversation. A cut at a random offset, as for text, trains replies without their questions, and padding to a fixed length would tie the dataset to one sequence length |
| What is a target's weight? | One over the batch's tokens, as for text. The last stage does not know the step's number of targets when it sends a gradient, and a mean per microbatch would favor short replies. Muon and Adam remove the constant factor. The reported loss is the exact mean over the replies, from a count that travels with the summed loss |

The built-in template ends a reply at `\nUser:`, so that string is a target too. Without it, a model has no way to stop.

## S3

`object_store` and the AWS SDK look for credentials in the environment and at an instance metadata address, and have a
default endpoint. `rusty-s3` only computes signed URLs, so the node keeps its one HTTP client, which follows no redirect,
and contacts only the endpoint in its file.
