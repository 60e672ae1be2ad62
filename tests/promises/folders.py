"""Reads a job's folder as a user might, at its end or while its script runs."""

import contextlib
import os
import time

from tests.promises.scripts.marks import unpack_all


def describe(path):
    """A link is a pending file's stand-in, and opening what it leads to might wake the script."""
    with open(path, "rb", opener=lambda name, how: os.open(name, how | os.O_NOFOLLOW)) as file:
        data = file.read()
    return unpack_all(data) if path.suffix == ".bin" else data.decode("latin-1")


def _is_data(path):
    return path.suffix not in (".py", ".pyc")


def describe_files(folder):
    found = (path for path in folder.rglob("*") if not path.is_dir() and _is_data(path))
    return {
        str(path.relative_to(folder)): "a link" if path.is_symlink() else describe(path)
        for path in found
    }


def glimpse(folder):
    """Return the files that are there, and when the last was read.

    A listing can miss a file that comes meanwhile. So `early` has those of a first listing, and
    all that was there before any of them is in `files`.
    """
    files = {}
    for listing in "first", "second":
        for parent, _, names in os.walk(folder):
            for path in filter(_is_data, (folder / parent / name for name in names)):
                name = str(path.relative_to(folder))
                if name not in files and ".tessel-" not in name:  # That is on its way in or out.
                    with contextlib.suppress(OSError):
                        files[name] = describe(path)
        if listing == "first":
            early = list(files)
    return {"files": files, "early": early, "by": time.time()}
