"""A folder on another file system than TESSEL_HOME, as a shared one would be."""

import contextlib
import shutil
import tempfile
from pathlib import Path

_OTHER = Path("/dev/shm")


@contextlib.contextmanager
def shared_folder(homes):
    """Afterwards, remove the stashes of runs whose TESSEL_HOME was under `homes`."""
    try:
        with tempfile.TemporaryDirectory(dir=_OTHER) as folder:
            yield Path(folder)
    finally:
        for stash in stashes(homes):
            shutil.rmtree(stash, ignore_errors=True)


def stashes(homes):
    """Other tests keep theirs in the same place, so each is told by its link to a journal."""
    found = []
    for stash in _OTHER.glob(".tessel-*"):
        with contextlib.suppress(OSError):
            if (stash / "journal").readlink().is_relative_to(homes):
                found.append(stash)
    return found
