"""The folders that tasks use in place and unwatched."""

import os
from functools import lru_cache

from tessel.values.software import cache_folders, installed_folders
from tessel.worker.files.table import DIRECT, EXEMPT, FOLDER, TRACKED


@lru_cache(maxsize=1024)
def with_parents(folder: str) -> frozenset[str]:
    """Return a folder and all above it. The top is ""."""
    return (with_parents(folder.rpartition("/")[0]) if folder else frozenset()) | {folder}


def temporary_folders() -> tuple[str, ...]:
    named = (os.environ.get(name) for name in ("TMPDIR", "TMP", "TEMP"))
    usual = "/tmp", "/var/tmp", "/dev/shm"
    return tuple(sorted({os.path.realpath(folder) for folder in (*named, *usual) if folder})[::-1])


@lru_cache(maxsize=1024)
def project_in(temporary: tuple[str, ...], folder: str) -> str | None:
    """If a folder of the user's lies in a temporary one, return the part to track there."""
    for each in temporary:
        if folder.startswith(each + "/"):
            return f"{each}/{folder[len(each) + 1 :].partition('/')[0]}"
    return None


@lru_cache(maxsize=1024)
def _real(folder: str) -> str:
    """For installed software, which does not move during a job."""
    return os.path.realpath(folder)


def lasting_marks(start: str, chosen: dict[str, int]) -> dict[str, int]:
    """Return the marks for a script that started in `start`. Those that are `chosen` prevail."""
    installed, caches = installed_folders(), cache_folders()
    temporary = temporary_folders()
    marks = dict.fromkeys([*installed, *map(_real, installed)], DIRECT)
    marks |= dict.fromkeys([*map(os.path.realpath, caches), *temporary], EXEMPT)
    marks[start] = marks[project_in(temporary, start) or start] = TRACKED
    marks |= chosen
    for path in frozenset().union(*map(with_parents, [start, *marks])):
        # The library need not look at a folder on the way again. Others may yet be removed.
        is_on_the_way = path not in marks or path == start or path in temporary
        if is_on_the_way and os.path.isdir(path) and not os.path.islink(path):
            marks[path] = marks.get(path, 0) | FOLDER
    return marks
