# One renderer for the API and for `prepare`

**Problem.** Testers tuned models on the API's own answers, and the API did not return what the models had learned. Calls came back as
text, were masked, or were repeated until `max_tokens`, and answers did not stop. The gateway and `prepare` each had their own path from
messages to tokens, and nothing compared the two.

**Decision.** `ChatPrompt` in `crates/data` is the only path from messages and tools to a prompt. One property ties the rest together:
each reply that `prepare` teaches follows the API's prompt, passes its grammar, parses back and stops. `taught_replies.rs` checks that through
HTTP and real grammar workers, for random templates, tokenizers and conversations. It runs 120 seeds, and 1,500 passed once.

The options below were compared by reasoning. Only the chosen ones were built, except where the table says so.

| Question | Chosen | Rejected |
| --- | --- | --- |
| A template writes calls with other whitespace than the grammar | The taught reply is always the grammar's text, as content. For Qwen's format that is the template's own text. For another, the conversation repeats for each reply | A grammar and a parser for each spelling. The parser relies on the line break before `</tool_call>`, which JSON cannot contain |
| A corpus has keys in another order than the schema | Sort them, then check the call with the real grammar over bytes | Refusing them, which fails most corpora. Or a validator, which accepts orders that the grammar forbids |
| Earlier calls in a chat without `tools` | They go to the template, as in `transformers`. A conversation that teaches a call is converted as with `tools`, because only such a chat can return one | Always converting them. It was built, and an imported model's prompt had 384 tokens where `transformers` has 316 |
| What may follow a call | Any text with `auto`, and whitespace or the stop string otherwise | Only the template's ending. A model that starts a sentence would still be forced into a call |
| The token that ends a reply | Derive it from the present template | Recording it in the dataset. That changes digests, repairs no existing run, and makes `propose dataset` see another tokenizer |
| A template ends a reply with ordinary text | Teach `eos_token` in its place | A stop string. An ending such as a line break would cut every answer short |
| Masks between conversations | Replace each conversation's last input when a sequence is read | Storing a separator. `prepare` does not know the run's token, stored datasets would stay unmasked, and runs without masks would change |

**What remains.** A conversation that follows a separator has that token in its context, which the API's prompt lacks. Texts have the same
difference when the separator is `eos_token`. Under the plain template, an answer starts with the space after `Assistant:`.

**Wrong guess.** The test was to use the ordinary harness. The gateway starts its own executable as a grammar worker, so the test needs its own `main`.

The first grammar for `required` allowed any two whitespace characters between calls. SmolLM2-135M-Instruct then started a new paragraph
after its call, and was left with another call as its best choice. Now only one line break separates calls, and a second one ends the answer.
