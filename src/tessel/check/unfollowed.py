"""Whether a program that cannot be followed needs a task's file under the script's name for it.

Such a program is handed a private copy, and in a normal run the name may have nothing yet. So a
line's first calls are tried with and without each input there. Only this run's own files are moved.
"""

import ctypes
import os
import shutil
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from types import FrameType

from tessel.check import rehearsal, trials
from tessel.check.findings import Findings
from tessel.paths import hooks
from tessel.paths.dates import this_run
from tessel.paths.merge import open_paths
from tessel.paths.names import shown
from tessel.script.tasks import Task
from tessel.trees import tree
from tessel.worker.files import untraced
from tessel.worker.files.footprint import is_inside
from tessel.worker.files.table import HAS_UNTRACED, ONLY_READ
from tessel.worker.files.view import View

_CALLS_TRIED = 2
_ASIDE = ".moved-by-tessel-check"


class Unfollowed:
    def __init__(self, findings: Findings) -> None:
        self._findings = findings
        self._tried: Counter[tuple[str, int]] = Counter()

    def try_call(
        self,
        task: Task,
        caller: FrameType,
        call: Callable[[], object],
        paths: list[str],
        only_read: list[str],
    ) -> None:
        line = caller.f_code.co_filename, caller.f_lineno
        if not paths or self._tried[line] >= _CALLS_TRIED or not trials.is_possible(task):
            return
        tops = sorted({path for path in paths if not is_inside(path, set(paths) - {path})})

        def without(missing: str = "") -> trials.Outcome:
            with ExitStack() as stack:
                for path in new:  # The program could change the original.
                    os.rename(path, path + _ASIDE)
                    stack.callback(os.rename, path + _ASIDE, path)
                    stack.callback(tree.remove, path)
                    if path != missing:
                        _copy(path + _ASIDE, path)
                return trials.trial(call, os.setsid, paths, partial(_handing, tops, only_read, new))

        with hooks.unwatched:
            new = list(filter(_may_move, tops))
            self._tried[line] += bool(new)
            if not new or not (usual := without()):
                return
            self._findings.note(
                f"{task.name} runs a program that Tessel cannot follow, and is tried with and"
                " without its inputs on the disk. What that does to other files is repeated"
            )
            for path in new:
                other = without(path)
                names = {name for name, _ in usual.items() ^ other.items()} if other else set()
                again = without() if (names := names - open_paths(to_write=True)) else {}
                if any(again.get(name) == usual.get(name) for name in names):
                    self._findings.fault(
                        f"{task.name}: its program needs {shown(path)} under that name, which a"
                        " normal run may lack. Have it use only the path that it is handed"
                    )


def _may_move(path: str) -> bool:
    is_free = not os.path.lexists(path + _ASIDE) and os.access(os.path.dirname(path), os.W_OK)
    is_in_use = os.path.ismount(path) or f"{os.getcwd()}/".startswith(path + "/")
    is_new = os.path.exists(path) and os.lstat(path).st_ctime_ns >= this_run().start
    return is_new and is_free and not is_in_use


@contextmanager
def _handing(
    paths: list[str], only_read: list[str], moved: list[str], view: View
) -> Iterator[None]:
    """Lay out a call's files as a worker does."""
    with view.table:
        view.declare(paths, set(map(os.path.dirname, paths)), set())
        for path in paths:
            view.table.mark(path, ONLY_READ * (path in only_read))
            if os.path.exists(source := path + _ASIDE * (path in moved)):
                _copy(source, view.root + path)
    ctypes.pythonapi.tessel_view_confine()
    rehearsal.end_before_being_seen()
    yield
    with view.table:
        if not view.table.state[0] & HAS_UNTRACED or untraced.find_fault(view.table, view.root):
            raise LookupError("no such program has run as it would in a normal run")


def _copy(source: str, target: str) -> None:
    if os.path.isdir(source):
        shutil.copytree(source, target, symlinks=True)
    else:
        shutil.copy2(source, target)
