"""The log files of members that a launcher starts."""

import contextlib
import os
import shutil
import threading
import time
from collections import deque
from pathlib import Path

from tessel.net.cluster import Cluster

MAX_BYTES = 8 * 2**20
_CHECK_SECONDS = 10.0


def redirect_output(log_file: Path) -> None:
    """Send this process's output, and its children's, to a file that is kept short."""
    append_output(log_file)
    threading.Thread(target=_keep_short, args=[log_file], name="log", daemon=True).start()


def append_output(log_file: Path) -> None:
    log_file.parent.mkdir(mode=0o700, exist_ok=True)
    with log_file.open("ab") as file:
        os.dup2(file.fileno(), 1)
        os.dup2(file.fileno(), 2)


def tail(cluster: Cluster, name: str, lines: int, containing: str = "") -> list[str]:
    """Return the last lines of a member's log."""
    log_file, wanted = cluster.log_file(name), os.fsencode(containing)
    found: deque[bytes] = deque(maxlen=lines)
    for path in _older(log_file), log_file:
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            found.extend(line for line in file if wanted in line)
    return [line.decode(errors="replace").rstrip() for line in found]


def _keep_short(log_file: Path) -> None:
    while True:
        # Copied and not renamed, since etcd and other children have it open.
        with contextlib.suppress(OSError):  # On a full disk, it is left for later.
            if log_file.stat().st_size > MAX_BYTES:
                shutil.copyfile(log_file, _older(log_file))
                os.truncate(log_file, 0)
        time.sleep(_CHECK_SECONDS)


def _older(log_file: Path) -> Path:
    return log_file.with_name(f"{log_file.name}.1")
