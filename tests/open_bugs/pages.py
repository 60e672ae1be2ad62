"""The parts of the docs that are made from the open bugs' entries."""

import re
import textwrap
from pathlib import Path

from tests.open_bugs.entries import KINDS, read_entries

ROOT = Path(__file__).parents[2]
_GENERATED = re.compile(r"(?s)(?<=<!-- From scripts/known-issues -->\n).*?(?=<!-- End -->)")


def current_pages():
    """Return the text that each page should have."""
    entries = read_entries()
    groups = {kind: [entry for entry in entries if entry.kind == kind] for kind in KINDS}
    lists = "".join(
        f"\n## {kind}\n\n{''.join(map(_item, group))}" for kind, group in groups.items() if group
    )
    parts = {
        "README.md": _counts(groups) + _losses(groups[KINDS[0]]),
        "docs/known-issues.md": lists,
    }
    return {ROOT / page: _filled(ROOT / page, part) for page, part in parts.items()}


def _counts(groups):
    rows = (
        f"| [{kind}](docs/known-issues.md#{_anchor(kind)}) | {len(group)} |\n"
        for kind, group in groups.items()
        if group
    )
    return f"\n| Kind | Open |\n| --- | --- |\n{''.join(rows)}"


def _anchor(title):
    return title.lower().replace(",", "").replace(" ", "-")


def _losses(group):
    items = "".join(f"- {_without_links(entry.text)} {_link(entry, '')}\n" for entry in group)
    return f"\n<details><summary>The ways to lose data</summary>\n\n{items}\n</details>\n"


def _without_links(text):
    return re.sub(r"\[([^][]*)\]\([\w-]+\.md[^)]*\)", r"\1", text)


def _link(entry, root):
    return f"([`{entry.script.stem}`]({root}{entry.script.relative_to(ROOT)}))"


def _item(entry):
    lines = textwrap.wrap(entry.text, 118, break_on_hyphens=False, break_long_words=False)
    return "- " + "\n  ".join([*lines, _link(entry, "../")]) + "\n"


def _filled(page, part):
    before, after = _GENERATED.split(page.read_text())
    return f"{before}{part}\n{after}"
