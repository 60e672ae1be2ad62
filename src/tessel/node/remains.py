"""Keeping the files of a task whose process has ended under it: a model's log, its restart files.

They are no outputs, since any may be half written. They go to a folder that outlasts the job.
"""

import os
import re
import shutil
import signal
import socket
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from stat import S_ISREG

from tessel.launch.embedded import home
from tessel.node.memory import family_of
from tessel.node.tails import open_stream
from tessel.protocol.peeks import DIRECT, PRINTED

_PRINTED_NAME = "standard-output.txt"
#: All such folders together may take this much of the room that the disk would have without them.
_SHARE_OF_ROOM = 0.25


def end_task(pid: int, worker: Path) -> bytes:
    """Kill a worker and its programs, and return what its task has printed.

    An MPI launcher gives each rank a process group of its own, so the worker's is not enough.
    """
    printed, family = b"", [pid]
    for link in PRINTED, DIRECT:
        with suppress(OSError), open_stream(bytes(worker / link), b"") as file:
            printed += file.read()
    with suppress(OSError):  # One has just ended.
        family = family_of(pid)
    for number in signal.SIGSTOP, signal.SIGKILL:  # None may see another end, and tidy up.
        for member in family:
            with suppress(OSError):
                os.kill(member, number)
    return printed


def keep(worker: Path, task: str, printed: bytes) -> tuple[Path | None, str]:
    """Move a dead worker's files away. Return their folder, and what to add to its task's error."""
    try:
        files = _own_files(worker / "files")
        if not (files or printed):
            return None, ""
        (killed := home() / "killed").mkdir(mode=0o700, parents=True, exist_ok=True)
        taken = _size_of(killed)
        room = _SHARE_OF_ROOM * (shutil.disk_usage(killed).free + taken) - taken
        label = re.sub(r"\W+", "-", task, flags=re.ASCII)[-40:].strip("-")
        kept = Path(tempfile.mkdtemp(prefix=time.strftime(f"%Y%m%d-%H%M%S-{label}-"), dir=killed))
        if printed:
            (kept / _PRINTED_NAME).write_bytes(printed)
    except (OSError, RuntimeError) as error:  # An account may have no home.
        return None, f". Its files could not be kept: {error}"
    top = os.path.commonpath([file.parent for file in files] or [worker])
    left = 0
    for file, size in files.items():
        room -= size
        left += room < 0 or not _move(file, kept / file.relative_to(top))
    lack = f", but for {left} that did not fit" if left else ""
    return kept, f". Its files are kept in {kept} on {socket.gethostname()}{lack}"


def _size_of(root: Path) -> int:
    size = 0
    for folder, _, names in os.walk(root):
        with suppress(OSError):  # It is being removed.
            size += sum(Path(folder, name).lstat().st_size for name in names)
    return size


def _own_files(root: Path) -> dict[Path, int]:
    """With sizes, smallest first. One that has a name elsewhere too is an input from the store."""
    paths = (Path(folder, name) for folder, _, names in os.walk(root) for name in names)
    found = {path: status for path in paths if S_ISREG((status := path.lstat()).st_mode)}
    names = Counter(status.st_ino for status in found.values())
    own = [path for path, status in found.items() if names[status.st_ino] >= status.st_nlink]
    return dict(sorted(((path, found[path].st_size) for path in own), key=lambda pair: pair[1]))


def _move(file: Path, place: Path) -> bool:
    try:
        place.parent.mkdir(parents=True, exist_ok=True)
        shutil.move(file, place)
    except OSError:
        return False
    return True
