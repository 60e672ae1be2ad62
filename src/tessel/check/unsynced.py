"""Objects that tasks wrote and the script has not synced. They are trapped, so that a use shows.

The script's code is not rewritten here. So a profiler takes the traps away before code that might
test an object's exact type.
"""

import sys
from collections.abc import Callable
from types import FrameType
from typing import Any

import numpy as np

from tessel.check.findings import Findings
from tessel.cpython import native
from tessel.objects.containers import Search
from tessel.objects.renaming.pointers import point_into
from tessel.objects.renaming.trap import Traps, disarm
from tessel.usercode.gating import sources
from tessel.values.members import mutable_objects
from tessel.values.modules import is_tessel_file


def overlap(first: object, second: object) -> bool:
    return first is second or (
        isinstance(first, np.ndarray)
        and isinstance(second, np.ndarray)
        and np.may_share_memory(first, second)
    )


class Unsynced:
    def __init__(self, findings: Findings) -> None:
        self._findings, self._traps = findings, Traps(self)
        self._objects: dict[int, tuple[object, str]] = {}  # With the task that wrote each.
        self._users_profiler = sys.getprofile()
        self._lifted_for: object = None

    def add(self, item: object, writer: str) -> None:
        # An object reads its `__dict__` without asking, so that must keep its type.
        if not (type(item) is dict and point_into([item])):
            self._objects[id(item)] = item, writer

    def arm(self) -> None:
        for key, entry in list(self._objects.items()):
            if sys.getrefcount(entry[0]) <= 2:  # Ours, and the argument.
                del self._objects[key]
            else:
                self._traps.arm(item := entry[0])
                if native.real_type(item) is list:  # Another list would refuse the trap.
                    type(item).__radd__ = lambda trapped, other: other + trapped[:]  # type: ignore[attr-defined]
                del item
        if self._objects:
            sys.setprofile(self._on_call)

    def disarm(self) -> None:
        sys.setprofile(self._users_profiler)
        self._lift()

    def sync(self, search: Search) -> None:
        while trapped := search.trapped:
            search.trapped = []
            for instance in trapped:
                self._forget(instance)
            search.add(trapped)

    def clear(self) -> None:
        self.disarm()
        self._objects.clear()

    def release(self, instance: object) -> None:
        _, writer = self._objects[id(instance)]
        self._forget(instance)
        kind = type(instance).__name__
        self._findings.note(f"this waits for the {kind} that {writer} wrote, as tessel.sync would")

    def peek(self, instance: object, name: str, look: Callable[[Any], Any]) -> Any:
        disarm(instance)
        try:
            answer = look(instance)
        finally:
            self._traps.arm(instance)
        if isinstance(answer, np.ndarray):
            self._objects[id(answer)] = answer, self._objects[id(instance)][1]
            self._traps.arm(answer)
        return answer

    def _lift(self) -> None:
        for instance, _ in self._objects.values():
            disarm(instance)

    def _on_call(self, frame: FrameType, event: str, function: Any) -> None:
        if event == "call":
            file, caller = frame.f_code.co_filename, frame.f_back
            is_library = not sources.is_users(file) and not is_tessel_file(file)
            if is_library and caller and sources.is_users(caller.f_code.co_filename):
                search = Search(paths=False)
                search.add(list(frame.f_locals.values()))
                for instance in search.trapped:
                    if id(instance) in self._objects:
                        self.release(instance)
        elif event == "c_call":
            module = str(function.__module__).partition(".")[0]
            is_lenient = function is not vars and module in ("builtins", "numpy", "None")
            if not is_lenient and sources.is_users(frame.f_code.co_filename):
                self._lifted_for = function
                self._lift()
        elif event != "return" and function is self._lifted_for:
            self._lifted_for = None
            self.arm()

    def _forget(self, instance: object) -> None:
        """Count an object as synced, with everything in it and every view of it."""
        self.disarm()
        inside = mutable_objects([instance])
        for key, (other, _) in list(self._objects.items()):
            if other is instance or any(overlap(other, item) for item in inside):
                del self._objects[key]
        self.arm()
