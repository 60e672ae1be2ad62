"""Running a call with no effect, to see what it would do.

It runs in a forked child, behind a worker's view of the files. So it finds the script's folder at
the usual paths, and all that it writes goes to a private copy.
"""

import ctypes
import fcntl
import os
import re
import stat
import sys
import tempfile
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext, suppress
from pathlib import Path

from tessel.paths import hooks
from tessel.paths.merge import open_paths
from tessel.script.tasks import Task
from tessel.store.parts import checksum_all
from tessel.trees import tree
from tessel.values import codec
from tessel.worker.files import footprint
from tessel.worker.files.view import View

Outcome = dict[str, int]  #: A checksum for each thing that a call made, by its name for the user.
Prepare = Callable[[], None]
Around = Callable[[View], AbstractContextManager[object]]  #: If it raises, there is no outcome.
_MAX_COPY = 256 * 2**20
_SHARED_FILE = re.compile(r" rw-s .* /(?!dev/|memfd:|SYSV)")


def is_possible(task: Task) -> bool:
    """OpenMP's threads cannot be forked, and a write to a mapped file would pass the view by."""
    if task.options.cores > 1 or not hasattr(ctypes.pythonapi, "tessel_view_create"):
        return False
    with hooks.unwatched:
        return not _SHARED_FILE.search(Path("/proc/self/maps").read_text(errors="replace"))


def differences(
    call: Callable[[], object], named: list[str], usual: Prepare, others: list[Prepare]
) -> list[str]:
    """Name what a call makes that is another after one of the `others` than after `usual`."""
    with hooks.unwatched:
        first = trial(call, usual, named)
        for prepare in others if first else ():
            other = trial(call, prepare, named)
            names = sorted({*first, *other} - open_paths(to_write=True))  # Not a trial's own.
            if other and (changed := [n for n in names if first.get(n) != other.get(n)]):
                again = trial(call, usual, named)  # A time or an unseeded draw differs anyway.
                return [name for name in changed if again.get(name) == first.get(name)]
    return []


def trial(
    call: Callable[[], object], prepare: Prepare, named: list[str], around: Around = nullcontext
) -> Outcome:
    """Return what `call` makes after `prepare`, or nothing if the child does not get that far.

    In temporary folders, only the `named` paths count.
    """
    for stream in sys.stdout, sys.stderr:
        stream.flush()
    ctypes.pythonapi.fflush(None)
    folder = os.path.realpath(tempfile.mkdtemp(prefix="tessel-trial-"))
    try:
        if not (child := os.fork()):
            try:
                _run(folder, call, prepare, named, around)
            finally:
                os._exit(0)
        os.waitpid(child, 0)
        with suppress(FileNotFoundError):
            return dict(codec.decode(Path(folder, "outcome").read_bytes())[0])
        return {}
    finally:
        tree.remove(folder)


def _run(
    folder: str, call: Callable[[], object], prepare: Prepare, named: list[str], around: Around
) -> None:
    _detach(printed := f"{folder}/printed")
    prepare()
    os.mkdir(f"{folder}/view")
    view, temporary = View(f"{folder}/view"), os.path.dirname(folder)
    for each in {temporary, os.path.realpath("/tmp")}:
        view.track(each)
    view.clear()
    view.enter_directory(start := os.getcwd())
    with around(view):
        try:
            made = call()
        except Exception as error:
            made = repr(error)
    sys.stdout.flush()
    view.table.flush_streams()
    outcome = {"result": checksum_all(codec.encode([made]))}
    with view.table:
        outcome["output"] = checksum_all(tree.Packed(printed))
        for path, kind, private, *_ in footprint.take(view, dict(view.table.entries())).changes:
            is_named = path in named or footprint.is_inside(path, {start, *named})
            if is_named or not footprint.is_inside(path, {temporary, "/tmp"}):
                is_file = kind is footprint.Kind.FILE
                outcome[path] = checksum_all(tree.Packed(private)) if is_file else 0
        Path(folder, "outcome").write_bytes(b"".join(codec.encode([outcome])))


def _detach(printed: str) -> None:
    """Stop sharing the script's streams and open files, whose positions would move."""
    for number in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):
            status, access = os.fstat(number), fcntl.fcntl(number, fcntl.F_GETFL) & os.O_ACCMODE
            is_file = stat.S_ISREG(status.st_mode)
            is_read = is_file and access == os.O_RDONLY
            if number == 1:
                other = os.open(printed, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
            elif number > 2 and is_read:
                other = os.open(f"/proc/self/fd/{number}", os.O_RDONLY)
                os.lseek(other, os.lseek(number, 0, os.SEEK_CUR), os.SEEK_SET)
            elif number > 2 and is_file and access == os.O_RDWR and status.st_size < _MAX_COPY:
                other = os.open(f"{printed}.{number}", os.O_RDWR | os.O_CREAT)  # As Fortran reads.
                os.sendfile(other, number, 0, status.st_size)
                os.lseek(other, os.lseek(number, 0, os.SEEK_CUR), os.SEEK_SET)
            elif number <= 2 or is_file:
                other = os.open(os.devnull, os.O_RDWR)
            else:
                continue
            os.dup2(other, number, inheritable=number <= 2)
            os.close(other)
