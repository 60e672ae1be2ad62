"""Letting go of all that the script cannot name, when the nodes are short of room.

The tables that follow the script's objects keep those alive, and so the versions behind them. Their
own sweeps go by the script's memory, and know nothing of the stores. So the thread that waits for
tasks sweeps them too, unless it is in the middle of changing them.
"""

import gc
import threading
from collections.abc import Callable
from typing import Any


class Tidying:
    def __init__(self, sweep: Callable[[], None], is_scripts_thread: Callable[[], bool]) -> None:
        self.lock: Any = threading.RLock()  #: That of the tables.
        self._sweep, self._is_scripts_thread = sweep, is_scripts_thread
        self._is_asked = self._is_urgent = False
        self._resting: list[int] = []  # Threads.

    def ask(self, *, is_urgent: bool) -> None:
        self._is_urgent |= is_urgent
        self._is_asked = True

    def __enter__(self) -> None:
        """This thread may hold the lock, but has the tables in order."""
        self._resting.append(threading.get_ident())

    def __exit__(self, *_: object) -> None:
        self._resting.remove(threading.get_ident())

    def is_due(self) -> bool:
        is_ours = self._is_asked and self._is_scripts_thread()
        return is_ours and (threading.get_ident() in self._resting or not self.lock._is_owned())

    def run(self) -> None:
        self._is_asked = False
        if not self.lock.acquire(blocking=False):
            return
        try:
            self._sweep()
            if self._is_urgent and gc.isenabled():  # A script that waits starts no collection.
                self._is_urgent = False
                gc.collect()
                self._sweep()
        finally:
            self.lock.release()
