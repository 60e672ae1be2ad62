"""What the ledger knows of the inputs that a job has overwritten.

The journal is on the script's machine. So that a job can resume elsewhere, each original also has a
receipt in the ledger before it is overwritten: its checksum, where it is stashed, its content if
there is room, and later the checksum of what replaced it. Paths under the directory in which the
run started are recorded relative to it, so the whole directory may move.
"""

import marshal
import os
from collections.abc import Callable
from functools import cached_property
from typing import Any

import xxhash

from tessel.script.files.stashes import exists, is_placeholder, packed
from tessel.script.link import Link
from tessel.store.parts import checksum_all
from tessel.values import tree

_ORIGINAL, _CURRENT = "files.1.original.", "files.1.current."
#: Contents that are too large for their receipts, by checksum. A job notes each only once.
_COPY, _MAX_COPIED_BYTES = "files.1.copy.", 16 * 2**20
_MAX_NOTE_BYTES, _MAX_TOTAL_BYTES = 256 * 1024, 16 * 2**20


class Receipts:
    """One run's view of them."""

    def __init__(self, link: Link, on_update: Callable[[str, int], None]) -> None:
        """`on_update` hears each path's new checksum. The ledger keeps only the last."""
        self._link, self._on_update = link, on_update
        self.directory = os.getcwd().rstrip("/") + "/"
        self._room = _MAX_TOTAL_BYTES
        self._added: dict[str, list[Any]] = {}  # By name: the receipts noted with its own.

    def add(self, originals: dict[str, str]) -> None:
        """Record paths' originals, given where each is stashed: "" if there was nothing."""
        receipts, copies, room = [], {}, _MAX_NOTE_BYTES
        for path, item in originals.items():
            whole = packed(item)
            checksum, size = checksum_all(whole), sum(map(len, whole))
            content = b"".join(whole) if size <= min(room, self._room) else b""
            room, self._room = room - len(content), self._room - len(content)
            if item and not content and checksum not in self._copied and size <= self._spare:
                self._copied.add(checksum)
                self._spare -= size
                copies[checksum] = b"".join(whole)
            receipts.append((path.removeprefix(self.directory), checksum, item, content))
        if copies:
            self._link.note(f"{_COPY}{min(copies)}", marshal.dumps(list(copies.items()), 2))
        self._note(_ORIGINAL, receipts)
        self._added |= {receipt[0]: receipts for receipt in receipts}

    def withdraw(self, path: str) -> None:
        """This run's receipt for a path is to be ignored."""
        receipts = self._added.pop(name := path.removeprefix(self.directory), [])
        receipts[:] = [(name, None, "", b"") if each[0] == name else each for each in receipts]
        self._note(_ORIGINAL, receipts)

    def update(self, paths: list[str]) -> None:
        """The job has put something new at these paths."""
        states = [(p.removeprefix(self.directory), checksum_all(packed(p))) for p in paths]
        for path, (_, checksum) in zip(paths, states, strict=True):
            self._on_update(path, checksum)
        self._note(_CURRENT, states)

    def exist(self) -> bool:
        return bool(self._read(_ORIGINAL))

    def is_published(self, path: str) -> bool:
        """Whether a path holds, whatever its times, what an earlier run put there."""
        checksums = self._published.get(path.removeprefix(self.directory), ())
        return bool(checksums) and checksum_all(packed(path)) in checksums

    @cached_property
    def _published(self) -> dict[str, set[int]]:
        published: dict[str, set[int]] = {}
        for name, checksum in self._read(_CURRENT):
            published.setdefault(name, set()).add(checksum)
        return published

    @cached_property
    def _copies(self) -> dict[int, bytes]:
        """Those of earlier runs, by checksum."""
        return dict(self._read(_COPY))

    @cached_property
    def _copied(self) -> set[int]:
        return set(self._copies)

    @cached_property
    def _spare(self) -> int:
        return _MAX_COPIED_BYTES - sum(map(len, self._copies.values()))

    def overwritten(self, skip: set[str], known: set[str]) -> dict[str, tuple[tree.Tree, bool]]:
        """Return the originals to put back, and whether each path is sure to hold the job's work.

        Those in `known` are. What is in doubt may go only from a path that the job began without.
        """
        originals = {}
        for name, checksum, item, content in self._read(_ORIGINAL):
            path = os.path.join(self.directory, name)
            if path in skip or checksum in (None, now := checksum_all(packed(path))):
                continue
            content = content or self._copies.get(checksum, b"")
            ours = path in known or now in self._published.get(name, ())
            ours = ours or not exists(path) or is_placeholder(path)
            if item and not (ours and (content or checksum_all(packed(item)) == checksum)):
                raise RuntimeError(
                    f"an earlier run of this job changed its input {path}, and this run cannot "
                    f"undo that. To resume, put the original there (it was kept as {item});"
                    " or start again with --fresh"
                )
            originals[path] = tree.Tree(content or packed(item)), ours
        return originals

    def clear(self) -> None:
        """The originals are back in place. What replaced them may yet come back, so that stays."""
        for key, value in self._link.ready().notes.items():
            if key.startswith(_ORIGINAL) and value:
                self._link.note(key, b"")

    def _note(self, kind: str, items: list[Any]) -> None:
        """A later note about the same paths replaces this one."""
        names = xxhash.xxh3_64_hexdigest(ascii([item[0] for item in items]).encode())
        self._link.note(kind + names, marshal.dumps(items, 2))

    def _read(self, kind: str) -> list[Any]:
        notes = self._link.ready().notes.items()
        return [
            item
            for key, data in notes
            if key.startswith(kind) and data
            for item in marshal.loads(data)
        ]
