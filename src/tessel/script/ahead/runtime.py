"""All that a scout changes in the runtime that it has inherited, apart from its link."""

import os
import resource
import threading
from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING, Any, NoReturn

from tessel.ambient import limits, signals
from tessel.paths import probes
from tessel.paths.describe import Describer
from tessel.paths.disk import Disk
from tessel.paths.hooks import unwatched
from tessel.paths.names import Name
from tessel.paths.operands import BY_SCRIPT, GONE, OCCUPIED
from tessel.paths.placing import Layer, build
from tessel.paths.undeclared.checks import Checker, Stale
from tessel.paths.undeclared.looks import Looks
from tessel.script.ahead.ending import end_scout
from tessel.system.conditions import Condition
from tessel.trees import tree
from tessel.undo import is_placeholder

if TYPE_CHECKING:
    from tessel.script.session import Session

_HUGE = b" %d" % 10**15


class _Unchecked(Checker):
    """A scout's disk is not the script's, which checks each attempt that it adopts."""

    def stale_reads(self, *_: Any) -> list[Stale]:
        return []

    def doubts(self, *_: Any) -> list[Stale]:
        return []


def _put_plainly(disk: Disk, path: str, layers: list[Layer], guarded: bool) -> None:
    """The script merges a task's files with what others have done. Here that would be itself."""
    if f"{os.getcwd()}/".startswith(f"{path}/"):
        Disk.put(disk, path, layers, guarded)
        return
    if not (layers[0].content.items or layers[1:]):
        tree.remove(path)
        return
    os.makedirs(folder := os.path.dirname(path), exist_ok=True)
    build(draft := f"{folder}/{disk._draft}.scout", layers, disk.old_content(path))
    try:
        os.rename(draft, path)
    except OSError:  # One of the two is a folder.
        tree.remove(path)
        os.rename(draft, path)


class Runtime:
    def __init__(self, session: "Session") -> None:
        self._session, self._files = session, session._files
        self._is_retiring, self._limits = False, dict[int, int]()
        self.is_pretending = False  #: Whether the last wait has ended with no true results.
        self._forgotten: set[str] = set()  # The outputs of the last turn that was left.

    def prepare_fork(self) -> bool:
        """In the script, which holds its locks. Return False if the retirer may hold others."""
        self._limits = {kind: resource.getrlimit(kind)[0] for kind in limits._inherited}
        return not self._files.retirer._is_busy or bool(self._files.retirer.behind)

    def leave_script(self, end: Callable[[object], NoReturn]) -> None:
        """This is a new fork of the script. None of its other threads is here."""
        session, files, here = self._session, self._files, threading.current_thread()
        for kind, soft in limits._inherited.items():  # The jail has lowered some.
            if self._limits[kind] == soft:
                limits._inherited[kind] = resource.getrlimit(kind)[0]
        session.unwind = session.finish = end  # type: ignore[method-assign,assignment]
        if session._waiter:
            session._waiter.paths.assumes_success = True
        files._shower._is_closed, files._shower._thread = True, here
        staging = files._publisher.staging
        staging.ask = lambda paths, is_due=False: None  # type: ignore[method-assign,misc]
        for table in session._link.staged, staging._asked, staging.written:
            table.clear()
        files._disk.put = partial(_put_plainly, files._disk)  # type: ignore[method-assign]
        files._disk.guard = lambda *_, **__: False  # type: ignore[method-assign]
        files._disk._aside.clear()
        files._describer._old_size = self._old_size  # type: ignore[method-assign]
        files._describer._mode_on_disk = self._mode_on_disk  # type: ignore[method-assign]
        files._watcher._looks._came = self._came  # type: ignore[method-assign,assignment]
        retirer = files.retirer
        retirer._queue.clear()
        retirer._failures.clear()
        retirer._is_busy, retirer.behind, retirer._changed = False, 0, Condition()
        retirer._thread = here
        parts = retirer._past, retirer._written, retirer._keepers, retirer._gifts.order
        retirer._new_checker = lambda: _Unchecked(*parts)  # type: ignore[method-assign]

    def leave_needless_wait(self) -> None:
        if self._session._waiter:
            self._session._waiter.paths.leave_wait()

    def give_way(self, niceness: int) -> None:
        """Lower this scout's priority. Its tasks are not to inherit that."""
        before = os.nice(0)
        signals._first_priority += os.nice(niceness) - before

    def retire(self) -> None:
        """Do what the retirer's thread would."""
        retirer = self._files.retirer
        if self._is_retiring or not retirer._is_busy:
            return
        self._is_retiring = True
        try:
            with unwatched:
                while retirer._is_busy:
                    retirer._waited_past = retirer._reported  # No failure holds writes back.
                    retirer._retire(retirer._before_failure())
        except Exception as error:
            end_scout(error)
        finally:
            self._is_retiring = False

    def forget_paths(self, ticket: int) -> list[str]:
        """Undo the declared writes of this call and later ones, and return their paths."""
        files = self._files
        with files.lock, unwatched:
            paths = []
            for path, entry in files._table.entries.items():
                if entry.refilled >= ticket:  # The turn before had removed it, so this one will.
                    entry.mode = tree.READ | tree.WRITE | BY_SCRIPT | GONE
                elif entry.ticket >= ticket:
                    paths.append(path)
            for path in reversed(paths):
                files._table.remove(path)
                files._publisher._shown.pop(path, None)
                files._disk.release(path)
        self._forgotten = set(paths) or self._forgotten
        return paths

    def _mode_on_disk(self, mode: int, name: Name) -> int | None:
        """If each turn writes one file, the script will find the last turn's there."""
        if mode & tree.WRITE and not mode & (tree.READ | tree.DIRECTORY):
            is_known = name.real in self._files._snapshots.known
            if is_placeholder(name.real) or (name.real in self._forgotten and not is_known):
                return mode | OCCUPIED | tree.REPLACES
        return Describer._mode_on_disk(self._files._describer, mode, name)

    def _old_size(self, path: str) -> bytes:
        """A call may adopt an attempt that was told of a larger old file than its own."""
        size = b" " if path in self._files._table.entries else _HUGE
        return b" 0" if Describer._old_size(self._files._describer, path) == b" 0" else size

    def _came(self, *look: Any) -> bool:
        """A line stops waiting once a wait has brought nothing, as a skipped one never does."""
        return self.is_pretending or Looks._came(self._files._watcher._looks, *look)

    def updated_paths(self) -> list[str]:
        """Return those that the call which was described last both reads and writes."""
        return [name.real for _, name, mode in self._files._describer.writes if mode & tree.READ]

    def are_paths(self, versions: list[int]) -> bool:
        """A call describes a path in the same way whether or not the script has synced it."""
        return any(each.version in versions[:1] for each in self._files._table.entries.values())

    @staticmethod
    def real(path: str) -> str:
        with unwatched:
            return os.path.realpath(path)

    @staticmethod
    def exists(path: str) -> bool:
        with unwatched:
            return probes.exists(path)
