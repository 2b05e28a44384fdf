"""Checks the links of all Markdown files, and that the configuration reference lists every setting."""

import re
import shutil
import tomllib
from collections import Counter
from functools import cache
from itertools import pairwise
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt
from markdown_it.token import Token
from running_cluster import ROOT, run_command, try_command

SOURCE_DIRECTORIES = ["benchmarks", "configs", "crates", "docs", "journal", "packaging", "scenarios", "scripts"]
# Only `shapeshift import` writes these.
GENERATED_SECTIONS = {"imported_digests", "imported_model"}


@cache
def parse_markdown(path: Path) -> list[Token]:
    return MarkdownIt().enable("table").parse(path.read_text())


def list_anchors(path: Path) -> set[str]:
    """Returns the IDs that GitHub gives to the headings of `path`."""
    tokens, counts, anchors = parse_markdown(path), Counter[str](), set()
    for opening, heading in pairwise(tokens):
        if opening.type == "heading_open":
            text = "".join(child.content for child in heading.children or [])
            slug = re.sub(r"[^\w -]", "", text.lower()).replace(" ", "-")
            anchors.add(f"{slug}-{counts[slug]}" if counts[slug] else slug)
            counts[slug] += 1
    return anchors


def list_broken_links(path: Path) -> list[str]:
    """Returns the relative links and images of `path` whose file or heading does not exist."""
    children = [child for token in parse_markdown(path) for child in token.children or []]
    broken_links = []
    for link in [str(child.attrs[name]) for child in children for name in ["href", "src"] if name in child.attrs]:
        url = urlsplit(link)
        if url.scheme:
            continue
        target = (path.parent / unquote(url.path)).resolve() if url.path else path
        if not target.exists() or (url.fragment and unquote(url.fragment) not in list_anchors(target)):
            broken_links.append(link)
    return broken_links


def test_missing_files_and_headings_are_reported(tmp_path: Path) -> None:
    (tmp_path / "target.md").write_text("# The `f` bound\n\n## Limits\n\n## Limits\n\n```sh\n# Comment\n```\n")
    valid_links = ["target.md", "target.md#the-f-bound", "target.md#limits-1", "#source", "https://example.org/#a"]
    broken_links = ["missing.md", "target.md#comment", "target.md#limits-2", "#limits"]
    rows = "".join(f"| [text]({link}) |\n" for link in valid_links + broken_links)
    (tmp_path / "source.md").write_text(f"# Source\n\n| Link |\n| --- |\n{rows}\n![image](missing.png)\n")
    assert list_broken_links(tmp_path / "source.md") == [*broken_links, "missing.png"]


def test_relative_links_resolve() -> None:
    paths = [*ROOT.glob("*.md"), *(path for name in SOURCE_DIRECTORIES for path in (ROOT / name).rglob("*.md"))]
    assert ROOT / "docs/design/consensus.md" in paths
    assert [f"{path.relative_to(ROOT)}: {link}" for path in paths for link in list_broken_links(path)] == []


def test_archive_contains_every_link_target_of_the_manual(tmp_path: Path) -> None:
    [patterns] = re.findall(r"cp -r (README.*) \S+", (ROOT / "scripts/build-archives.sh").read_text())
    for path in [path for pattern in patterns.split() for path in ROOT.glob(pattern)]:
        (shutil.copytree if path.is_dir() else shutil.copy)(path, tmp_path / path.name)
    paths = [tmp_path / "README.md", *(tmp_path / "docs").rglob("*.md")]
    assert [f"{path.name}: {link}" for path in paths for link in list_broken_links(path)] == []


def list_accepted_keys(config_path: Path, header: str) -> set[str]:
    """Returns the keys that the error for an unknown key under the TOML table `header` lists."""
    config_path.write_text(f"{header}\nunknown = 1\n")
    message = try_command("estimate", "--config", config_path).stderr
    return set(re.findall(r"`(\w+)`", message.split("unknown field `unknown`, expected")[1]))


def test_configuration_reference_lists_every_setting(tmp_path: Path) -> None:
    tokens = parse_markdown(ROOT / "docs/reference/configuration.md")
    [text] = [token.content for token in tokens if token.info == "toml"]
    config_path = tmp_path / "run.toml"
    config_path.write_text(text)
    run_command("estimate", "--config", config_path)

    sections = tomllib.loads(re.sub(r"^# ", "", text, flags=re.MULTILINE))
    assert set(sections) == list_accepted_keys(config_path, "") - GENERATED_SECTIONS
    for name, settings in sections.items():
        assert set(settings) == list_accepted_keys(config_path, f"[{name}]"), name
