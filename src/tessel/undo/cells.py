"""Whether a notebook has made a killed kernel's file again, under another name.

Nothing says which cells a kernel will run, so each counts as an edit of the last, whose other files
return. Even the same cells can do other work, as by another answer to `input()`. But if they have
all run again, a name that was sure to differ is no sign of that. To return such a file beside its
new twin would double a data set.
"""

import os
import re
import time
from collections.abc import Iterable

from tessel.undo.jobs import LoggedRun

CELLS = "cells"  #: A kernel's list of the digests of those that it has begun.
_UUID = re.compile(r"[0-9a-f]{8}(-?)[0-9a-f]{4}\1[14][0-9a-f]{3}\1[89ab][0-9a-f]{3}\1[0-9a-f]{12}")
_NUMBERS = re.compile(r"\d[\d_.:T -]{8,}\d")
_DATE_TO_MINUTE, _DIGITS_OF_SECONDS = "%Y%m%d%H%M", 10


class Twins:
    def __init__(self, killed: LoggedRun, later: list[LoggedRun], new: Iterable[str]) -> None:
        """`new` has the paths that the later runs have made."""
        cells = set(killed.noted(CELLS))
        self._began, self._forms = killed.entry.began_ns // 10**9, set[str]()
        if cells and cells <= {cell for run in later for cell in run.noted(CELLS)}:
            now = int(time.time())
            self._forms = {form for p in new if (form := _form(p, self._began, now)) != p}

    def has_one(self, item: str, path: str) -> bool:
        """Ask about a leftover, and the path that it had."""
        return bool(self._forms) and (
            _form(path, self._began, int(os.lstat(item).st_mtime)) in self._forms
        )


def _form(path: str, first: int, last: int) -> str:
    """Blank out the UUIDs of a path, and the times in it that lie between these seconds."""
    first, last = first - 1, last + 1

    def blank(match: re.Match[str]) -> str:
        digits = re.sub(r"\D", "", match[0])
        spans = [(str(first), str(last))] if len(digits) >= _DIGITS_OF_SECONDS else []
        for zone in time.localtime, time.gmtime:
            low, high = (time.strftime(_DATE_TO_MINUTE, zone(each)) for each in (first, last))
            spans += [(low, high)] if len(digits) >= len(low) else []
        is_now = any(low <= digits[: len(low)] <= high for low, high in spans)
        return "\0" if is_now else match[0]

    return _NUMBERS.sub(blank, _UUID.sub("\0", path))
