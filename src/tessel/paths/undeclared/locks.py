"""The locks that the script held on its files at each call, which its task would have found taken.

Closing a file raises no event, so each call looks at the descriptors that have been locked.
"""

import os
import threading
from contextlib import suppress
from os import readlink  # By name, because the one in `os` gets wrapped.

from tessel.client.link import Link
from tessel.values import locks
from tessel.values.locks import Lock

_FIRST_SWEEP = 4096


class Locks:
    def __init__(self, link: Link) -> None:
        self._link, self._sweep_at = link, _FIRST_SWEEP
        self.paths: dict[int, str] = {}  #: By descriptor: the files that may be locked.
        self._locked: set[str] = set()  # At the last call. Their descriptors may have been reused.
        self._held: dict[str, list[tuple[int, list[Lock]]]] = {}  # From each ticket on.
        self._touched: dict[str, int] = {}  # The next ticket, at the last request for a lock.

    def saw_request(self, descriptor: int) -> str | None:
        """The script is about to lock a file, or unlock it. Return the path if calls must look.

        Another thread's lock may be given up at any moment of a call.
        """
        with suppress(OSError):
            if os.path.isfile(path := readlink(f"/proc/self/fd/{descriptor}")):
                self._touched[path] = self._link.next_ticket
                if threading.current_thread() is threading.main_thread():
                    self.paths[descriptor] = path
                    return path
        return None

    def before_call(self) -> None:
        found: dict[str, list[Lock]] = {path: [] for path in self.paths.values()}
        found |= {path: [] for path in self._locked - found.keys()}
        for descriptor, path in self.paths.copy().items():
            held = []
            with suppress(OSError):
                is_same = readlink(f"/proc/self/fd/{descriptor}") == path
                held = locks.held_by(descriptor) if is_same else []
            found[path] += held
            if not held:
                del self.paths[descriptor]
        ticket, self._locked = self._link.next_ticket, set(self.paths.values())
        for path, held in found.items():
            if (held := sorted(set(held))) != self.at(path, ticket):
                self._held.setdefault(path, []).append((ticket, held))
        if len(self._touched) > self._sweep_at:
            self._sweep()

    def at(self, path: str, ticket: int) -> list[Lock]:
        states = reversed(self._held.get(path, ()))
        return next((held for since, held in states if since <= ticket), [])

    def may_have_changed(self, path: str, ticket: int) -> bool:
        """Whether a task that tries the real file may find other locks than those at its call."""
        return self._touched.get(path, 0) > ticket

    def _sweep(self) -> None:
        settled = self._link.settled
        for path, ticket in self._touched.copy().items():
            since, held = self._held.get(path, [(0, [])])[-1]
            if max(ticket, since) <= settled and not held:
                del self._touched[path]
                self._held.pop(path, None)
        self._sweep_at = _FIRST_SWEEP + 2 * len(self._touched)
