"""A master's temporary folder. It is locked while in use, so that a dead one's can be cleared."""

import fcntl
import os
import shutil
import socket
import tempfile
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from tessel.intercept.preload import loaded
from tessel.system.locks import lock_if_supported


@contextmanager
def temporary_folder() -> Iterator[Path]:
    prefix = f"tessel-{socket.gethostname()}-master-"  # Another machine's locks may not show here.
    draft = Path(tempfile.mkdtemp(prefix="tessel-"))
    with _locked(draft):
        folder = draft.rename(draft.with_name(prefix + os.urandom(6).hex()))
        sweeper = threading.Thread(target=_sweep, args=(folder.parent, prefix))
        sweeper.start()
        try:
            yield folder
        finally:
            shutil.rmtree(folder, ignore_errors=True)
            sweeper.join()


def _sweep(parent: Path, prefix: str) -> None:
    # A task may have started this script. What the thread lists and removes is none of that task's.
    loaded().tessel_view_pause(1)
    for folder in parent.glob(prefix + "*"):
        with suppress(OSError), _locked(folder) as is_dead:  # Without locks, nobody can tell.
            if is_dead and folder.lstat().st_uid == os.getuid():
                shutil.rmtree(folder)


@contextmanager
def _locked(folder: Path) -> Iterator[bool]:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
    try:
        yield lock_if_supported(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    finally:
        os.close(descriptor)
