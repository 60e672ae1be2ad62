"""The ends of the text files that a failed task wrote last, such as a model's log.

Only the failure that ends a run leaves its files. These go in the report, for `tessel failed`.
"""

import os
import time
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice
from stat import S_ISREG

from tessel.protocol.wording import as_text, last_lines
from tessel.protocol.work import SCRATCH_FOLDER
from tessel.system import clocks
from tessel.trees import tree
from tessel.values.uses import name_of

_MOST_LOOKED_AT, _MOST_OPENED, _MOST_FILES, _BYTES = 10_000, 100, 3, 2000
_TICK_NS = 2 * 10**7  # Files' times lag by less than this.


def of_newest(root: str, began: float) -> list[tuple[str, bytes]]:
    """`root` holds the private files of a task that began at this `perf_counter`."""
    since_ns = clocks.local().now_ns - int((time.perf_counter() - began) * 1e9) - _TICK_NS
    with suppress(OSError):  # The task may have closed one to itself.
        found = islice(tree.walk(root), _MOST_LOOKED_AT)
        written = [
            (status.st_mtime_ns, path, status.st_size)
            for path, status in found
            if S_ISREG(status.st_mode) and status.st_size and status.st_mtime_ns >= since_ns
        ]
        return list(islice(_texts(root, sorted(written, reverse=True)), _MOST_FILES))
    return []


def _texts(root: str, files: list[tuple[int, str, int]]) -> Iterator[tuple[str, bytes]]:
    for _, path, size in files[:_MOST_OPENED]:
        with open(root + path, "rb") as file:
            file.seek(max(0, size - _BYTES - 1))
            end = file.read(_BYTES + 1)
        if b"\0" not in end:
            # The text of a scratch folder, or of the job's, would tie the call to its place.
            name = SCRATCH_FOLDER.split(name_of(path))
            short = name[-1].lstrip(b"/") if len(name) > 1 else name[0]
            yield as_text(os.fsdecode(short)), last_lines(end, _BYTES)
