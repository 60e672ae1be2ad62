"""The folders above a call's outputs that the disk lacks; see `protocol.work.FOLDERS`.

One is taken to be there if an earlier call has an output in it. That call may not have made it, and
any may have made one that it did not declare. So each such belief is a read, which is checked.
That holds back the call's results, so it is spared one that only made sure of the folder, as by
`os.makedirs(exist_ok=True)`, and left an output there.
"""

from collections.abc import Iterable, Iterator, Mapping
from itertools import takewhile
from pathlib import PurePath

from tessel.protocol.work import FOLDERS_FOUND
from tessel.trees.sights import FOLDER, MISSING
from tessel.values.uses import Read, name_of
from tessel.worker.files.table import Table

HAS_BELIEFS = 1 << 26  #: In the table's state.
_ENSURED, _QUESTIONED = "xq"  # Events: a folder was made if missing, or was used in another way.


class NewFolders:
    def __init__(self, description: bytes, paths: list[str], given: Mapping[str, bool]) -> None:
        """`paths` has the outputs', and then each input's.

        `given` says whether some folders are there, for a call that runs again.
        """
        self.missing: set[str] = set()
        #: By path in a pending folder: those above it that only that one's version can have.
        self.covered: dict[str, list[str]] = {}
        self._beliefs: dict[str, bool] = {}
        self._given, self._folders = given, set[str]()
        found = FOLDERS_FOUND.search(description)
        for row in found[2].split() if found else ():
            at, count, lacking = map(int, row.split(b":"))
            above = [str(each) for each in PurePath(paths[at]).parents]
            if lacking:
                self._add(above[:lacking], count)
            else:
                self.covered[paths[at]] = [*takewhile(lambda e: not given.get(e), above[:count])]

    def lacks(self, folder: str) -> None:
        """A pending folder's version does. An earlier task may have made it all the same."""
        self._beliefs[folder] = False
        self._folders.add(folder)

    def begin(self, found: list[str], table: Table) -> None:
        """`found` has the inputs whose folders are sure to be there."""
        self._beliefs = {k: v for k, v in self._beliefs.items() if not _holds_any(k, found)}
        if self._beliefs:
            table.state[0] |= HAS_BELIEFS

    def reads(self, left: list[str], table: Table) -> Iterator[Read]:
        """`left` has the outputs at which the call has left anything."""
        ensured, questioned = (
            map(table.paths_with, (_ENSURED, _QUESTIONED)) if self._beliefs else ([], [])
        )
        for folder, is_there in self._beliefs.items():
            is_sure = _holds_any(folder, ensured) and _holds_any(folder, left)
            if not is_sure or not self._folders.isdisjoint(questioned):
                yield Read(name_of(folder), FOLDER if is_there else MISSING, folder in self._given)

    def _add(self, folders: list[str], count: int) -> None:
        """They go outwards, and the first `count` hold no pending output."""
        are_there = [self._given.get(each, at >= count) for at, each in enumerate(folders)]
        missing = folders[: [*are_there, True].index(True)]
        self.missing.update(missing)
        self._folders.update(folders)
        if len(missing) > min(count, 1):
            self._beliefs[missing[-1]] = False
        if len(missing) < len(folders):
            self._beliefs[folders[len(missing)]] = True


def _holds_any(folder: str, paths: Iterable[str]) -> bool:
    return any(f"{path}/".startswith(folder + "/") for path in paths)
