"""Telling a run's own rows from a stranger's, in a file that both have appended to."""

import mmap
import os
import zlib
from collections.abc import Iterable, Sequence
from contextlib import suppress
from typing import NamedTuple

from tessel.system import reading
from tessel.undo import files
from tessel.undo.records import Kind, Record
from tessel.undo.rewinding import Node

Span = tuple[int, int]
_MOST_COPIED_BYTES = 16 << 20
_SAMPLE_BYTES = 1 << 20


class Rows(NamedTuple):
    """Some bytes that a run appended, with no stranger's between them."""

    start: int
    stop: int
    digest: str  #: Of their end.
    #: A copy, after the byte that came before, by which they are found if they have shifted.
    text: str


class Appends:
    """What a log knows of who appended which bytes."""

    def __init__(self, records: Iterable[Record]) -> None:
        self._latest: dict[int, Record] = {}
        self._theirs: dict[int, list[Span]] = {}
        for record in records:
            if record.kind == Kind.ROWS:
                self._latest[record.inode], self._theirs[record.inode] = record, []
            elif record.kind == Kind.THEIRS:
                self._theirs.setdefault(record.inode, []).append((record.a, record.b))

    def is_exact(self, node: Node) -> bool:
        return self._end(node) >= 0

    def may_be_edited(self, node: Node) -> bool:
        """Whether others' rows, which excuse a new size and time, may hide an edit of the run's."""
        if not (node.status and is_appended(node) and self.is_exact(node)):
            return False
        record, spans = node.size or node.rows, self.own(node)
        if not (record and node.has_inode(record)):  # New files move with no record.
            return False
        latest, total = self._latest[record.inode], 0
        if not self._theirs[record.inode] and node.status.st_size <= latest.a:
            return False
        left = latest.c
        with suppress(OSError):
            for start, stop in spans:
                for chunk in files.read(node.now, start, min(stop, start + max(left, 0))):
                    total, left = zlib.adler32(chunk, total), left - len(chunk)
        return (total, left) != (latest.b, 0)

    def own(self, node: Node) -> list[Span]:
        """Return the run's rows. If some appends were unseen, that is all from its first on."""
        assert node.status
        start = node.size.a if node.size else 0
        record = node.size or node.rows
        return self.own_between(record.inode if record else -1, start, node.status.st_size)

    def own_between(self, inode: int, start: int, stop: int) -> list[Span]:
        if (latest := self._latest.get(inode)) is None or latest.a < 0:
            return gaps([], start, stop)
        return gaps(self._theirs[inode], start, min(latest.a, stop))

    def _end(self, node: Node) -> int:
        record = node.size or node.rows
        latest = record and self._latest.get(record.inode)
        return latest.a if latest else -1


def is_appended(node: Node) -> bool:
    """Whether appending is all that the run did to a file's bytes."""
    return node.is_file and not node.blocks and bool(node.size or (node.rows and not node.then))


def gaps(spans: Iterable[Span], start: int, stop: int) -> list[Span]:
    """Return the parts of a range that no span covers."""
    found = []
    for first, last in [*sorted(spans), (stop, stop)]:
        if start < min(first, stop):
            found.append((start, min(first, stop)))
        start = max(start, last)
    return found


def describe(path: str, spans: Sequence[Span]) -> list[Rows]:
    is_small = sum(stop - start for start, stop in spans) <= _MOST_COPIED_BYTES
    found = []
    for start, stop in spans:
        text = b"".join(files.read(path, max(start - 1, 0), stop)) if is_small else b""
        text = b"\n" + text if text and not start else text
        found.append(Rows(start, stop, _digest(path, start, stop), text.decode("latin-1")))
    return found


def locate(path: str, rows: Sequence[Rows]) -> list[Span] | None:
    """Return where these rows now are, or None if they are not all there.

    They shift when a stranger edits the lines above them, or another job takes its own rows out.
    """
    if all(_digest(path, each.start, each.stop) == each.digest for each in rows):
        return [(each.start, each.stop) for each in rows]
    if not all(each.text.startswith("\n") for each in rows) or not os.path.getsize(path):
        return None
    spans, at = [], 0
    with reading.opened(path) as file, mmap.mmap(file, 0, prot=mmap.PROT_READ) as content:
        for each in rows:
            text = each.text.encode("latin-1")
            if at == 0 and content[: len(text) - 1] == text[1:]:
                start = 0
            elif not (start := content.find(text, max(at - 1, 0)) + 1):
                return None
            spans.append((start, at := start + len(text) - 1))
        # If they are there twice, the other may be from before the run.
        if rows and content.find(rows[0].text.encode("latin-1"), spans[0][0]) >= 0:
            return None
    return spans


def are_in(path: str, source: str, spans: Iterable[Span]) -> bool:
    """Whether a file holds each of some spans of another, in any place."""
    with suppress(OSError, ValueError), reading.opened(path) as file:
        with mmap.mmap(file, 0, prot=mmap.PROT_READ) as content:
            at = 0
            for chunk in (each for span in spans for each in files.read(source, *span)):
                if (at := content.find(chunk, at)) < 0:
                    return False
                at += len(chunk)
        return True
    return False


def _digest(path: str, start: int, stop: int) -> str:
    return files.digest(path, max(start, stop - _SAMPLE_BYTES), stop)
