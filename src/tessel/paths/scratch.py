"""Paths for intermediate files, and how long the script can name them.

Each scratch path has a numbered folder of its own, which exists on disk only once the script looks
there. The path object, and those derived from it, share a `Claim`. When the last one goes, the
folder's versions can be freed, unless its text has got out:

- In the script, by `str(path)` or any other use that is not known to be harmless. That *pins* it.
- From a task that returned or stored its argument. Its report says so, and therefore versions are
  *parked* until every earlier task has settled. Naming a parked folder brings them back.
  If a folder has had just one version, the master is *lent* it meanwhile; see `core/loans.py`.
"""

import atexit
import os
import tempfile
from collections import deque
from collections.abc import Callable
from functools import cache
from pathlib import Path, PosixPath
from typing import Any

from tessel.client.link import Link
from tessel.cpython._collector import untrack
from tessel.paths.disk import Disk
from tessel.paths.table import Entry, Table
from tessel.protocol.work import FIRST_SCRATCH_NUMBER, SCRATCH_MARK
from tessel.system.removal import discard_folder
from tessel.trees import tree

_DERIVING = {"joinpath", "with_name", "with_stem", "with_suffix"}
_HARMLESS = {
    *("name", "stem", "suffix", "suffixes", "is_absolute", "exists", "is_file", "is_dir", "stat"),
    *("read_text", "read_bytes", "write_text", "write_bytes", "mkdir", "touch", "unlink"),
    "__class__",
}


class Claim:
    """Lives for as long as a path object can name a scratch folder."""

    __slots__ = ("_ended", "folder", "is_unused", "number", "pinned")

    def __init__(self, number: int, folder: str, ended: Callable[[int], None]) -> None:
        self.number, self.folder, self._ended, self.pinned = number, folder, ended, False
        self.is_unused = True  #: No call has been described with a path in it.

    def __del__(self) -> None:
        if not self.pinned:
            self._ended(self.number)


class ScratchPath(PosixPath):
    """A `Path` that knows when its text gets out.

    It leaves pathlib's own fields empty and passes every attribute on to a plain path, so that even
    `Path(path)`, which reads those fields, is seen.
    """

    __slots__ = ("_scratch",)

    def __getattribute__(self, name: str) -> Any:
        text, claim = unwrap(self)
        if name == "parent" and text != claim.folder:
            return _wrap(text.rpartition("/")[0], claim)
        if name in _DERIVING:
            return lambda *parts: _derive(getattr(PosixPath(text), name)(*parts), claim)
        if name not in _HARMLESS:
            claim.pinned = True
        return getattr(PosixPath(text), name)

    def __truediv__(self, key: Any) -> Any:
        text, claim = unwrap(self)
        return _derive(PosixPath(text, key), claim)

    def __rtruediv__(self, key: Any) -> Any:
        return self  # It is absolute.

    def __str__(self) -> str:
        text, claim = unwrap(self)
        claim.pinned = True
        return text

    __fspath__ = __str__

    def __repr__(self) -> str:
        return f"PosixPath({str(self)!r})"

    def __hash__(self) -> int:
        return hash(PosixPath(unwrap(self)[0]))

    def __eq__(self, other: object) -> bool:
        plain = PosixPath(unwrap(other)[0]) if type(other) is ScratchPath else other
        return PosixPath(unwrap(self)[0]) == plain


_slot: Any = ScratchPath.__dict__["_scratch"]
#: Returns a scratch path's text and claim, without pinning it.
unwrap: Callable[[Any], tuple[str, Claim]] = _slot.__get__


def _wrap(text: str, claim: Claim) -> ScratchPath:
    path = object.__new__(ScratchPath)
    _slot.__set__(path, [text, claim])  # `values.originals` would keep a tuple, and so the claim.
    return path


def _derive(path: PosixPath, claim: Claim) -> Path:
    text = str(path)
    if text.startswith(claim.folder + "/") and ".." not in text:
        return _wrap(text, claim)
    claim.pinned = True
    return path


class Scratch:
    """A job's scratch folders."""

    def __init__(self, link: Link, table: Table, disk: Disk) -> None:
        self._link, self._table, self._disk = link, table, disk
        #: With a final slash, and the same in every run with one TMPDIR. At first, no path's start.
        self.root = "\0"
        self.on_disk: set[int] = set()
        self.ended: deque[int] = deque()
        self._first = self._count = 0
        self._parked: dict[int | None, dict[str, Entry]] = {}
        self.due: deque[tuple[int, int]] = deque()  # Ticket that has to settle, folder number.
        self._named: set[int] = set()
        table.parked = lambda path: self._parked.get(self.number(path), {})

    def new(self, name: str) -> Path:
        if self.root == "\0":
            self._make_root()
        claim = Claim(self._count, f"{self.root}{self._count}", self.ended.append)
        self._count += 1
        if type(name) is str and "/" not in name and name not in ("", ".", ".."):
            return _wrap(f"{claim.folder}/{name}", claim)
        return _derive(PosixPath(claim.folder, name), claim)

    def number(self, path: str) -> int | None:
        """Return the number of the scratch folder that a real path is in."""
        if not path.startswith(self.root):
            return None
        digits = path[len(self.root) :].partition("/")[0]
        is_known = digits.isdecimal() and self._first <= int(digits) < self._count
        return int(digits) if is_known else None

    def revive(self, number: int) -> None:
        """The script has named this folder by its text."""
        if (parked := self._parked.pop(number, None)) is not None:
            for path, entry in parked.items():
                self._table.add(path, entry)

    def create(self, number: int) -> None:
        if number not in self.on_disk:
            os.makedirs(f"{self.root}{number}", exist_ok=True)
            self.on_disk.add(number)

    def park(self) -> None:
        """Take the folders that no path object names any more out of the table."""
        table = self._table
        while self.ended:
            number = self.ended.popleft()
            paths = list(table.inside(f"{self.root}{number}"))
            if paths or number in self.on_disk:
                parked = self._parked[number] = {path: table.entries[path] for path in paths}
                untrack(parked)
                for path in paths:
                    table.remove(path)
                if len(parked) == 1 and number not in self.on_disk:
                    entry = parked[paths[0]]
                    if entry.first == entry.ticket:
                        self._link.lend(entry.version)
                self.due.append((self._link.next_ticket, number))

    def name(self, number: int) -> None:
        """A task has handed this folder's text to the script."""
        self._named.add(number)

    def free(self, settled: int) -> list[int]:
        """Free what no task can hand back any more. Return the folders that are on disk too."""
        on_disk = []
        while self.due and self.due[0][0] <= settled:
            number = self.due.popleft()[1]
            if number not in self._named and (parked := self._parked.pop(number, None)) is not None:
                for entry in parked.values():
                    self._link.drop(entry.version)
                if number in self.on_disk:
                    on_disk.append(number)
        return on_disk

    def _make_root(self) -> None:
        temporary = os.path.realpath(tempfile.gettempdir())
        root = temporary + SCRATCH_MARK.decode() + self._link.ready().job_id
        root += f"_{len(os.fsencode(temporary))}"  # So fingerprints can leave the first part out.
        self._first = self._count = FIRST_SCRATCH_NUMBER
        with self._disk.publishing():  # Every run of the job uses this name.
            self._disk.run.litter(root)
            tree.remove(root)
            os.mkdir(root, 0o700)
        self.root = root + "/"


@cache
def _sequential_root(process: int) -> str:
    root = tempfile.mkdtemp(prefix="tessel-")
    atexit.register(discard_folder, root)
    return root


def sequential_scratch(name: str = "data") -> Path:
    """Return a fresh path on this machine, which lasts until this process ends."""
    return Path(tempfile.mkdtemp(dir=tree.worker_folder or _sequential_root(os.getpid())), name)
