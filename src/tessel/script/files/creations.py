"""New paths that no guard covers, and that a resumed run would notice if it found them.

They go back, like any other change. But a script may skip its programs by a look whose reach is
not known, such as a count of the files in a folder. So a program or a connection lets them stand.
"""

import os
import re
from collections.abc import Callable
from string import digits

from tessel.script.files.names import parents
from tessel.script.files.rewrites import Rewrites
from tessel.script.files.uses import Use, Uses

#: These add to what they find. Most libraries that look before they write keep a cache.
_STORES = "zarr", "tarfile"


class Creations:
    def __init__(self, mine: Uses, rewrites: Rewrites, stops: Callable[[str], bool]) -> None:
        """`stops` says if a look goes on to stop the script, as for the user to fill a folder."""
        self._uses, self._rewrites, self._stops = mine, rewrites, stops
        self._paths: set[str] = set()
        self._recent: set[str] = set()  # Looks since the last program or connection.
        self._may_be_markers = self._keeps_progress = False

    def saw_look(self, by: str) -> None:
        self._recent.add(by)

    def saw_lasting_work(self) -> None:
        self._recent.clear()
        self._keeps_progress |= self._may_be_markers
        self._release()

    def saw_standing(self, path: str) -> None:
        """What is to stay must not go with a folder around it."""
        for folder in self._paths.intersection(parents(path)):
            self._paths.remove(folder)
            self._rewrites.forget(folder)

    def admits_file(self, path: str, *, is_noticed: bool) -> bool:
        """`is_noticed` says that the opening itself goes by what it finds."""
        is_noticed = is_noticed or bool(self._uses.of(path) and self._uses.is_called_by(*_STORES))
        looks = self._uses.looks_at(path) + self._uses.listings_above(path)
        return self._admits(path, looks, is_noticed)

    def admits_folder(self, path: str) -> bool:
        """The script would go on if it found the folder, but a library may not."""
        stem = re.escape(os.fsencode(os.path.basename(path).rstrip(digits)))
        looks = self._uses.looks_at(path) + [
            listing
            for listing in self._uses.listings_above(path)
            if self._uses.mentions(stem, set().union(*self._uses.numbers_of(listing.by)))
        ]
        return self._admits(path, looks, self._uses.is_called_by("zarr"))

    def is_in_store(self, path: str) -> bool:
        """Whether Zarr is filling a new folder. Its own looks in there guard nothing."""
        return not self._paths.isdisjoint(parents(path)) and self._uses.is_called_by("zarr")

    def is_only_listed(self, path: str) -> bool:
        """There may be thousands of those, too many to sync one by one."""
        return path in self._paths and not self._uses.of(path)

    def _admits(self, path: str, looks: list[Use], is_noticed: bool) -> bool:
        if not (looks or is_noticed) or not self._uses.numbers():
            return False
        if self._uses.is_called_by("tempfile", "tessel.wire", "tessel.launch"):
            return False
        if any(self._stops(use.by) for use in looks):
            return False
        if not self._recent.issuperset(use.by for use in looks):
            self._keeps_progress = True
            self._release()
        if not self._keeps_progress:
            self._may_be_markers |= bool(looks)
            self._paths.add(path)
        return not self._keeps_progress

    def _release(self) -> None:
        while self._paths:
            self._rewrites.forget(self._paths.pop())
