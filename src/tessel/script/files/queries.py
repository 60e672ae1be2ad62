"""Paths inside the text of a query, which an engine such as DuckDB opens unseen."""

import os
import re

_QUERY = re.compile(r"^\s*from\b|\b(select|copy)\b", re.IGNORECASE)
#: A quoted name, or a list of them, in the place of a table.
_TABLE = re.compile(
    r"""(?:\b(?:from|join)\s+|\b(?:read_\w+|\w+_scan|glob)\s*\(\s*)(\[[^]]*]|'[^']*'|"[^"]*")""",
    re.IGNORECASE,
)
_QUOTED = re.compile(r"""['"]([^'"]+)['"]""")
_MAX_TEXT, _MAX_TEXTS = 1 << 20, 4096


def with_quoted(texts: list[object]) -> list[object]:
    """Add the paths that queries among a library's arguments may name."""
    found = [path for text in texts[:_MAX_TEXTS] for path in _quoted_in(text)]
    return [*found, *texts] if found else texts


def _quoted_in(text: object) -> list[str]:
    if not isinstance(text, str | bytes) or len(text) > _MAX_TEXT:
        return []
    if " " not in (query := os.fsdecode(text)) or not _QUERY.search(query):
        return []
    names = (name for table in _TABLE.findall(query) for name in _QUOTED.findall(table))
    return [name for name in names if "." in name]
