"""Compares the chat templates of `shapeshift prepare` with those of transformers."""

import json
from pathlib import Path

from imported_models import TRANSFORMERS, read_tokens, save_byte_level_tokenizer, write_files
from running_cluster import run_command

TOKEN_MASK = (1 << 30) - 1
ARGUMENTS = {"path": "it's", "content": [1.5, None, True, {"z": 12345678901234567890123}]}
MESSAGES = [
    {"role": "system", "content": "\x1f page 1\x0cpage\u20282\r\n\x1e"},
    {
        "role": "assistant",
        "content": "",
        "weight": 0,
        "tool_calls": [{"function": {"arguments": ARGUMENTS, "name": "f"}}],
    },
    {"role": "user", "content": "Again."},
    {"role": "assistant", "content": "Yes."},
]
EXPRESSIONS = [
    "[text is sequence, messages[0] is sequence, 1 is sequence, true is number]",
    "[text | trim, text.strip(), text.lstrip(), text.rstrip(), 'abca' | trim('a'), 'abca'.rstrip('ac')]",
    "[text.splitlines(), text.splitlines(true), text.split(), text.split(none, 1), text.split(' ')]",
    "[''.isspace(), text[-1].isspace(), 'ab1'.islower(), 'A1'.isupper(), '½'.isdigit(), '12'.isdigit()]",
    "[\"it's a1b\".title(), \"it's a1b\" | title, text.find('2')]",
    "'</a \"b\" & \\'c\\'>' | e",
    "missing | length",
    "function | tojson",
    "[(1, 'a'), (1,), ()]",
    "function.arguments.items() | list",
    "function.arguments | dictsort",
    "'x' ~ function.arguments ~ none ~ (1, 2) ~ 2.0",
    "'%s %s' | format(function.arguments, none)",
    "'{} {}'.format(function.arguments, true)",
    "'%s %s %.6f' | format([text, 1e-5], 1e-5, 1e-5) ~ '%(a)s' | format(a={'b': 1e16})",
    "'{0} {0[1]} {a} {a[b]:.1f}'.format([text, [1e-5]], a={'b': 1e16})",
    "-1e-5 ~ 2 * -1e16 ~ 'é~' ~ (1e-5 ~ [1 ~ 1e16]) ~ 7 // 2 ~ missing ~ text[1:3] | upper",
    "'a' + 1e-5~1 + 'b' if not 1 ~ 2 == '1' and 1 ~ 2 not in ['a' ~ 1] else 'c' ~ 1",
    "{'a' ~ 1e16: 1 is not none ~ 1e-5, 'b': 1 is in [1] ~ 'c' 'd' ~ dict(e=1 ~ 1e16).e}",
]


def render_expressions(directory: Path, expressions: list[str]) -> tuple[list[str], list[str]]:
    """Returns the text of each expression in a dataset, and in transformers."""
    template = "{% set text = messages[0].content %}{% set function = messages[1].tool_calls[0].function %}"
    template += "".join(f"{{{{ {expression} }}}}</s>" for expression in expressions)
    template += "{% for message in messages[2:] %}{{ message.content }}{% endfor %}"
    # An `eos_token` would be appended to the reply, which this template does not end.
    settings = {"tokenizer_class": "PreTrainedTokenizerFast", "chat_template": template, "eos_token": None}
    save_byte_level_tokenizer(directory / "model", **settings)
    write_files(directory, {"chat.jsonl": json.dumps({"messages": MESSAGES})})
    options = [f"--{name}={directory}/chat.jsonl" for name in ["corpus", "validation-corpus"]]
    run_command("prepare", *options, "--tokenizer", directory / "model", "--output", directory / "dataset")
    tokenizer = TRANSFORMERS.AutoTokenizer.from_pretrained(directory / "model")
    text = tokenizer.decode([token & TOKEN_MASK for token in read_tokens(directory / "dataset", "training")])
    return text.split("</s>"), tokenizer.apply_chat_template(MESSAGES, tokenize=False).split("</s>")


def test_expressions_render_as_in_transformers(tmp_path: Path) -> None:
    actual, expected = render_expressions(tmp_path, EXPRESSIONS)
    assert dict(zip(EXPRESSIONS, actual[:-1], strict=True)) == dict(zip(EXPRESSIONS, expected[:-1], strict=True))


def test_concatenation_prints_exponents_and_escapes(tmp_path: Path) -> None:
    actual, expected = render_expressions(tmp_path, ["'x' ~ 0.00001 ~ [text]"])
    assert actual == expected
