"""Saving for good what must leave its path, and has no other to go to.

Tessel destroys a user's bytes only where the script itself does, line by line. Any other removal
goes through `Saver.drop`.
"""

import itertools
import os
import shlex
import shutil
import stat

from tessel.intercept import observer
from tessel.system.removal import remove
from tessel.undo import asides, files, stores
from tessel.undo.choices import Notify, named
from tessel.undo.metadata import open_up


class Saver:
    def __init__(self, job_id: str) -> None:
        self._job_id = job_id
        self._saved: dict[str, list[str]] = {}  # The paths, by the folder that has their content.
        self._targets: dict[str, str] = {}  # With the path of each.
        self._folders: dict[str, str] = {}

    def drop(self, item: str, path: str, root: str = "") -> None:
        """Remove `item`, which is or was at `path`. Save each file of it that is not there too."""
        with observer.paused():
            for source, status in files.walk(item):
                place = path + source[len(item) :]
                if stat.S_ISDIR(status.st_mode):
                    open_up(source)
                elif asides.is_placeholder(source) or (
                    source != place and files.starts_with(place, source)
                ):
                    continue
                elif not observer.is_observed():
                    self.save(source, place, root)
                elif stat.S_ISREG(status.st_mode) or stat.S_ISLNK(status.st_mode):
                    # An undo may need the file itself.
                    self.save_copy(source, place, root or stores.root_of(item))
        remove(item)

    def save(self, item: str, path: str, root: str = "") -> None:
        """Move away `item`, which was once at `path`. It is in a store, or beside that `root`."""
        for source, status in files.walk(item):
            if stat.S_ISDIR(status.st_mode):
                open_up(source)
            else:
                target = self.place_for(path + source[len(item) :], root or stores.root_of(item))
                files.move(source, target)
        if files.is_folder(item):
            shutil.rmtree(item)

    def save_copy(self, item: str, path: str, root: str) -> str:
        shutil.copy2(item, target := self.place_for(path, root), follow_symlinks=False)
        files.sync([target])
        return target

    def place_for(self, path: str, root: str) -> str:
        """Return a free path that ends as `path` does."""
        if root not in self._folders:
            self._folders[root] = f"{stores.saved_folder(root)}/{self._job_id}"
            os.makedirs(self._folders[root], 0o700, exist_ok=True)
        for number in itertools.count(1):
            target = f"{self._folders[root]}/{number}{path}"
            nearest = next(filter(files.exists, files.upwards(target)))
            if nearest != target and files.is_folder(nearest):
                break
        os.makedirs(os.path.dirname(target), exist_ok=True)
        self._saved.setdefault(self._folders[root], []).append(path)
        self._targets[target] = path
        return target

    def commands(self) -> str:
        """Return a shell's line that puts back what was saved, where its path is free."""
        free: dict[str, list[str]] = {}
        for target, path in self._targets.items():
            if not files.exists(path):
                free.setdefault(target.removesuffix(path), []).append(path)
        lines = []
        for mirror, paths in free.items():
            top = next(filter(files.is_folder, files.upwards(os.path.commonpath(paths))), "")
            lines.append(shlex.join(["cp", "-dRn", f"{mirror}{top}/.", f"{top}/"]))
        return "; ".join(lines)

    def report(self, notify: Notify, what: str = "an earlier content of") -> None:
        """Make all that was saved durable, and say where it is."""
        files.sync(each for target in self._targets for each in files.upwards(target))
        for folder, paths in self._saved.items():
            where = min(self._targets) if len(self._targets) == 1 else folder
            notify(f"{what} {named(set(paths))} is now in {where}")
        self._saved, self._targets = {}, {}
