"""Paths inside the text of a query, which an engine such as DuckDB opens unseen."""

import os
import re

_FROM = re.compile(r"\bfrom\b", re.IGNORECASE)
_QUOTED = re.compile(r"""'([^'\n]*)'|"([^"\n]*)\"""")
_MAX_TEXT, _MAX_QUOTED = 1 << 16, 4096


def with_quoted(texts: list[object]) -> list[object]:
    """Add the paths that queries among a library's arguments may name."""
    found = [path for text in texts[:_MAX_QUOTED] for path in _quoted_in(text)]
    return [*found[:_MAX_QUOTED], *texts] if found else texts


def _quoted_in(text: object) -> list[str]:
    if not isinstance(text, str | bytes) or len(text) > _MAX_TEXT:
        return []
    if " " not in (query := os.fsdecode(text)) or not _FROM.search(query):
        return []
    quoted = (each[1] or each[2] or "" for each in _QUOTED.finditer(query))
    return [each for each in quoted if "." in each or "/" in each]
