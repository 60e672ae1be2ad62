"""The folders that tasks use in place and unwatched."""

import os
from functools import lru_cache

from tessel.values.software import installed_folders
from tessel.worker.files.table import DIRECT, EXEMPT, FOLDER, TRACKED

_TEMPORARY = "/tmp", "/var/tmp", "/dev/shm"


@lru_cache(maxsize=1024)
def with_parents(folder: str) -> frozenset[str]:
    """Return a folder and all above it. The top is ""."""
    return (with_parents(folder.rpartition("/")[0]) if folder else frozenset()) | {folder}


def temporary_folders() -> tuple[str, ...]:
    """Return those that are named for this node alone. Line by line, there is no such folder."""
    named = filter(None, map(os.environ.get, ("TMPDIR", "TMP", "TEMP")))
    own = set(map(os.path.realpath, named)).difference(map(_real, _TEMPORARY))
    return tuple(sorted(own, reverse=True))


def is_temporary(folder: str) -> bool:
    return folder in (*map(_real, _TEMPORARY), *temporary_folders())


@lru_cache(maxsize=1024)
def project_in(temporary: tuple[str, ...], folder: str) -> str | None:
    """If a folder of the user's lies in a temporary one, return the part to track there."""
    for each in temporary:
        if folder.startswith(each + "/"):
            return f"{each}/{folder[len(each) + 1 :].partition('/')[0]}"
    return None


@lru_cache(maxsize=1024)
def _real(folder: str) -> str:
    """For what does not move during a job."""
    return os.path.realpath(folder)


def lasting_marks(start: str, chosen: dict[str, int]) -> dict[str, int]:
    """Return the marks for a script that started in `start`. Those that are `chosen` prevail."""
    installed = installed_folders()
    home = os.environ.get("TESSEL_HOME") or os.path.expanduser("~/.cache/tessel")
    temporary, usual = temporary_folders(), [*map(_real, _TEMPORARY)]
    marks = dict.fromkeys([*installed, *map(_real, installed)], DIRECT)
    marks |= dict.fromkeys(usual, TRACKED)
    marks |= dict.fromkeys([os.path.realpath(home), *temporary], EXEMPT)
    marks[start] = marks[project_in(temporary, start) or start] = TRACKED
    marks |= chosen
    for path in frozenset().union(*map(with_parents, [start, *marks])):
        # The library need not look at a folder on the way again. Others may yet be removed.
        is_on_the_way = path not in marks or path == start or path in (*temporary, *usual)
        if is_on_the_way and os.path.isdir(path) and not os.path.islink(path):
            marks[path] = marks.get(path, 0) | FOLDER
    return marks
