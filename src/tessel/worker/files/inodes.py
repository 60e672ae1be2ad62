"""What a call has done to files that may have other names; see `tessel.paths.twins`."""

import os
from collections import defaultdict
from collections.abc import Iterable
from stat import S_ISREG

from tessel.trees import tree
from tessel.trees.census import Changes
from tessel.values.times import squeeze
from tessel.values.uses import key_of, name_of
from tessel.worker.files.layout import Use

LINKED = "h"  #: An event: the task has made a hard link.


def twins(root: str, outputs: Iterable[str]) -> list[list[bytes]]:
    """Return the names of each file that has several, unless one output holds them all."""
    names: dict[int, list[str]] = defaultdict(list)
    for path, status in tree.walk(root):
        if status.st_nlink > 1 and S_ISREG(status.st_mode):
            names[status.st_ino].append(path)
    folders = tuple(path + "/" for path in outputs)
    several = (each for each in names.values() if len(each) > 1)
    apart = (each for each in several if not f"{os.path.commonpath(each)}/".startswith(folders))
    return [list(map(name_of, each)) for each in apart]


def fates(found: list[tuple[Use, Changes]], occupied: list[str], replaced: set[str]) -> bytes:
    """Encode the files that have lost a name, with any new one, and those changed in place.

    The call was not given the files at the `occupied` paths, and has `replaced` some of those.
    """
    gone = {key_of(path): b"" for path in occupied if path in replaced}
    changed = [key_of(path) for path in occupied if path not in replaced]
    rows = [
        (use.real + name, old, use.catalog.census.items.get(name))
        for use, changes in found
        for name, old in sorted(changes.items())
    ]
    # A new file may get a removed one's inode, but not its time.
    places = {(new[3], new[5]): path for path, _, new in rows if new}
    for path, old, new in rows:
        if not (old and S_ISREG(old[1])):
            continue
        if not new or new[5] != old[5] or path in replaced:
            place = places.get((old[3], old[5]))
            gone[key_of(path)] = key_of(place) if place else b""
        elif new[:4] != old[:4]:
            changed.append(key_of(path))
    return squeeze((gone, changed)) if gone or changed else b""
