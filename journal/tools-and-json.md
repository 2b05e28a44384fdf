# Tool calls and JSON

**The gateway runs the grammar, and the last stage gets masks.** Only stage 0 has the tokenizer, and only the last stage
samples. A grammar at the last stage would need the vocabulary there, and would let a customer spend another volunteer's
memory on a schema. A mask has one bit for each token: 6 KB for SmolLM2 and 19 KB for Qwen. It goes directly to the last
stage, beside the traversal, so the stages between carry nothing more. The gateway checks each returned token against its own
grammar. Sampling noise still depends only on the seed, the position and the token, so failovers and drafts change no token.

**Rejected: sampling again when a token does not match.** It costs a traversal for each attempt, and a weak model may never match.

**llguidance compiles the schemas.** It builds its lexer lazily, so an ordinary schema runs within milliseconds. Its limits
miss several parts of the work, so it runs in [child processes](grammar-workers.md). Precomputed automata take seconds for large schemas and cannot express recursion.
It needs `preserve_order` of `serde_json`, which applies to the whole workspace. Code that hashes or stores the text of a
`Value` therefore sorts it first.

**JSON has fixed whitespace.** With free whitespace, a small model repeats it until `max_tokens`.

**There is one call format,** that of Hermes and Qwen. Each further format needs its own grammar and parser. Other models get
instructions in the system message, and the grammar makes their calls valid anyway.

**A call is streamed whole.** An answer that `max_tokens` cuts off then never delivers half of a call's arguments as a call.

**The LangChain test installs `meteorjson`,** whose metadata names no author and describes a fork of `orjson`. `langgraph-sdk` and `langsmith`
require it, and `langchain-core` requires `langsmith`, so even `langchain-openai` alone installs it. Only dropping that client's test would
avoid it. The product does not use it.
