"""All that a scout changes in the runtime that it has inherited, apart from its link."""

import os
import threading
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

from tessel.paths import probes
from tessel.paths.hooks import unwatched
from tessel.paths.undeclared.checks import Checker, Stale
from tessel.script.ahead.ending import end_scout
from tessel.system.conditions import Condition
from tessel.trees.tree import READ

if TYPE_CHECKING:
    from tessel.script.session import Session

_DEEPEST_PART = 4


class _Unchecked(Checker):
    """A scout's disk is not the script's, which checks each attempt that it adopts."""

    def stale_reads(self, *_: Any) -> list[Stale]:
        return []

    def doubts(self, *_: Any) -> list[Stale]:
        return []


class Runtime:
    def __init__(self, session: "Session") -> None:
        self._session, self._files = session, session._files
        self._is_retiring = False
        self._parts: list[Any] = []  # Those that know the script by its id.

    def leave_script(self) -> None:
        """This is a new fork of the script. None of its other threads is here."""
        session, files, here = self._session, self._files, threading.current_thread()
        session.unwind = session.finish = end_scout  # type: ignore[method-assign,assignment]
        self._parts = [part for part in _parts(session) if "_process" in vars(part)]
        files._shower._is_closed, files._shower._thread = True, here
        staging = files._publisher.staging
        staging.ask = lambda paths, is_due=False: None  # type: ignore[method-assign,misc]
        for table in session._link.staged, staging._asked, staging.written:
            table.clear()
        files._disk._draft += ".scout"
        retirer = files.retirer
        retirer._queue.clear()
        retirer._failures.clear()
        retirer._is_busy, retirer.behind, retirer._changed = False, 0, Condition()
        retirer._thread = here
        parts = retirer._past, retirer._written, retirer._keepers, retirer._gifts.order
        retirer._new_checker = lambda: _Unchecked(*parts)  # type: ignore[method-assign]

    def after_fork(self) -> None:
        """Parts that keep out of the script's children must work here as they do in the script."""
        for part in self._parts:
            part._process = os.getpid()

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
            paths = [path for path, each in files._table.entries.items() if each.ticket >= ticket]
            for path in reversed(paths):
                files._publisher._abandon(path)
        return paths

    def updated_paths(self) -> list[str]:
        """Return those that the call which was described last both reads and writes."""
        return [name.real for _, name, mode in self._files._describer.writes if mode & READ]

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


def _parts(session: "Session") -> Iterator[Any]:
    """Yield the objects of Tessel's that a session is made of."""
    seen, level = {id(session)}, [session]
    for _ in range(_DEEPEST_PART):
        found = (each for part in level for each in vars(part).values())
        level = []
        for each in found:
            is_own = type(each).__module__.startswith("tessel.") and type(each).__dictoffset__
            if is_own and id(each) not in seen:
                seen.add(id(each))
                level.append(each)
        yield from level
