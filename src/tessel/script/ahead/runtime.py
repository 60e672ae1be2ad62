"""All that a scout changes in the runtime that it has inherited, apart from its link."""

import os
import resource
from collections.abc import Callable
from typing import TYPE_CHECKING, NoReturn

from tessel.ambient import limits, signals
from tessel.paths import probes
from tessel.paths.hooks import unwatched
from tessel.script.ahead.ending import end_scout
from tessel.script.start.hosted import ipython

if TYPE_CHECKING:
    from tessel.script.session import Session


class Runtime:
    def __init__(self, session: "Session") -> None:
        self._session, self.files = session, session._files.for_scouts
        self._limits: dict[int, int] = {}
        self._is_retiring = False

    def prepare_fork(self) -> bool:
        """In the script, which holds its locks. Return False if the retirer may hold others."""
        self._limits = {kind: resource.getrlimit(kind)[0] for kind in limits._inherited}
        return self._session._retirer.is_at_rest

    def leave_script(self, end: Callable[[object], NoReturn]) -> None:
        """This is a new fork of the script. None of its other threads is here."""
        session = self._session
        for kind, soft in limits._inherited.items():  # The jail has lowered some.
            if self._limits[kind] == soft:
                limits._inherited[kind] = resource.getrlimit(kind)[0]
        session.unwind = session.finish = end  # type: ignore[method-assign,assignment]
        if kernel := getattr(ipython(), "kernel", None):  # Its sockets' threads have gone too.
            kernel.session.send = lambda *_, **__: None
        if session._waiter:
            session._waiter.paths.assumes_success = True
        self.files.enter()
        session._retirer.enter_scout()

    def leave_needless_wait(self) -> None:
        if self._session._waiter:
            self._session._waiter.paths.leave_wait()

    def give_way(self, niceness: int) -> None:
        """Lower this scout's priority. Its tasks are not to inherit that."""
        before = os.nice(0)
        signals._first_priority += os.nice(niceness) - before

    def retire(self) -> None:
        if self._is_retiring:
            return
        self._is_retiring = True
        try:
            with unwatched:
                self._session._retirer.retire_here()
        except Exception as error:
            end_scout(error)
        finally:
            self._is_retiring = False

    @staticmethod
    def real(path: str) -> str:
        with unwatched:
            return os.path.realpath(path)

    @staticmethod
    def exists(path: str) -> bool:
        with unwatched:
            return probes.exists(path)
