"""What an earlier run left at a path, while the path holds its original again.

Each file of a *leftover* ends in one of three ways. It is deleted, because this run has written or
removed the same path, as a second run line by line would have. Or it goes back to its path. Or,
where neither is right, it is *saved*: moved to a folder that Tessel never deletes from.
"""

import filecmp
import os
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from os import readlink  # By name, because the one in `os` gets wrapped.
from stat import S_ISLNK, S_ISREG

from tessel.script.files.databases import has_log
from tessel.script.files.merge import has_links, is_folder, is_in_use, merge
from tessel.script.files.stashes import (
    exists,
    folders_above,
    is_movable,
    move_out,
    opened,
    remove_from_stash,
)
from tessel.values import tree


@dataclass
class Leftover:
    path: str
    item: str  #: Where it waits.
    is_doubtful: bool  #: It may hold the user's changes, so no part that differs is deleted.
    #: Saves a file, given where it is and the path that it had.
    save: Callable[[str, str], None]
    written: set[str]  #: Paths that this run has written or removed, other than by publishing.

    def drop_remade(self, path: str, original: str) -> None:
        """Tasks' output has been put at `path`, which is at or under the leftover's."""
        inside = path[len(self.path) :]
        self._drop_remade(self.item + inside, path, original and original + inside, is_top=True)

    def give_back(self, original: str) -> None:
        """`original` is a copy of what this run found at the path. It may be called again."""
        path = self.path
        can_swap = exists(self.item) and not (has_links(path) or is_in_use(path))
        can_swap = can_swap and is_movable(path)
        if can_swap and not self.written and _is_untouched(path, original):
            tree.remove(path)  # So that what the earlier run removed is gone too.
        self._give_back(self.item, path, original, not self.written.isdisjoint(folders_above(path)))

    def _drop_remade(self, left: str, path: str, original: str, is_top: bool = False) -> None:
        if is_folder(left) and is_folder(path):
            for name in os.listdir(left):
                self._drop_remade(f"{left}/{name}", f"{path}/{name}", _under(original, name))
            if not original and not os.listdir(left):
                remove_from_stash(left)
        elif is_top or not _is_untouched(path, original):
            self._discard(left, path, is_remade=True)

    def _give_back(self, left: str, path: str, original: str, is_written: bool) -> None:
        is_written = is_written or path in self.written
        if is_folder(left) and is_folder(path):
            with opened(left, path):
                for name in os.listdir(left):
                    below = f"{left}/{name}", f"{path}/{name}", _under(original, name)
                    self._give_back(*below, is_written)
        elif not exists(left):
            return
        elif not exists(path) and not is_written and _can_hold(os.path.dirname(path)):
            os.makedirs(os.path.dirname(path), exist_ok=True)
            with opened(os.path.dirname(path)):
                move_out(left, path)
        elif exists(path) and _is_untouched(path, original):
            merge(left, path, set(), set(), set())
        else:
            self._discard(left, path, is_remade=is_written)

    def _discard(self, left: str, path: str, *, is_remade: bool) -> None:
        if exists(left) and (self.is_doubtful or not is_remade) and differs(left, path):
            self.save(left, path)
        else:
            remove_from_stash(left)


def differs(one: str, other: str) -> bool:
    return next(differences(one, other), None) is not None


def differences(one: str, other: str) -> Iterator[str]:
    """Yield the names under which two trees differ in content. A path of "" has no tree."""
    these, those = (dict(tree.walk(path)) if path else {} for path in (one, other))
    yield from these.keys() ^ those.keys()
    for name in these.keys() & those.keys():
        mode = these[name].st_mode
        filecmp.clear_cache()
        if (
            mode != those[name].st_mode
            or (S_ISLNK(mode) and readlink(one + name) != readlink(other + name))
            or (S_ISREG(mode) and not filecmp.cmp(one + name, other + name, shallow=False))
        ):
            yield name


def _is_untouched(path: str, original: str) -> bool:
    """Whether nothing has written at `path` since `original` was copied from it."""
    now, then = ([item[:4] for item in tree.signature(each)] for each in (path, original))
    return now == then and not differs(path, original) and not has_log(path)


def _under(original: str, name: str) -> str:
    return original and f"{original}/{name}"


def _can_hold(folder: str) -> bool:
    return is_folder(folder) if exists(folder) else _can_hold(os.path.dirname(folder))
