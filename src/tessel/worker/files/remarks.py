"""What only a resume needs to know of a call: folders' times."""

from collections.abc import Iterator
from stat import S_ISDIR

from tessel.trees.sights import FOLDER, status_of
from tessel.trees.tree import DIRECTORY, WRITE
from tessel.values import times
from tessel.values.uses import Read, name_of
from tessel.worker.files.layout import Use
from tessel.worker.files.statuses import Asking
from tessel.worker.files.table import Entry
from tessel.worker.files.view import View


class Remarks:
    def __init__(self, view: View) -> None:
        self._view = view

    def on_folders(self, uses: list[Use], entries: dict[str, Entry]) -> list[Read]:
        """The call has ended, and its files are still in place."""
        folders = list(self._folders(uses, entries)) if self._view.statuses.has_asked() else []
        return [Read(b"", FOLDER, folders=folders)] if folders else []

    def _folders(
        self, uses: list[Use], entries: dict[str, Entry]
    ) -> Iterator[tuple[bytes, int, bool]]:
        for path, (_, found) in entries.items():
            if found and S_ISDIR(found.mode) and (asking := self._asking(path, found.inode)):
                yield name_of(path), found.mtime_ns, asking is Asking.SURE
        for use in (use for use in uses if use.mode & DIRECTORY):
            for path, when in _folders_from_disk(use):
                if asking := self._asking(path):
                    yield name_of(path), when, asking is Asking.SURE or not use.mode & WRITE

    def _asking(self, path: str, inode_on_disk: int = 0) -> Asking:
        ask, private = self._view.statuses.asking_of_folder, status_of(self._view.root + path)
        return max(ask(inode_on_disk), ask(private.st_ino if private else 0))


def _folders_from_disk(use: Use) -> Iterator[tuple[str, int]]:
    for (_, _, place), text in zip(use.sources, use.times, strict=True):
        real = times.decode(text)
        for name, when in real.by_name.items() if real.is_on_disk else ():
            if (item := use.catalog.census.items.get(place + name)) and S_ISDIR(item[1]):
                yield use.real + place + name, when
