"""The folders that a call has made, and would not have been as content to find.

To the view, `os.mkdir` and `os.makedirs(exist_ok=True)` are the same system call.
"""

import os
import sys
from types import FrameType
from typing import Any


class Claims:
    def __init__(self) -> None:
        self._claimed: dict[str, bool] = {}
        self._is_watching = False

    def watch(self) -> None:
        """An audit hook slows all code, so it waits for a function that seems to make folders."""
        if not self._is_watching:
            self._is_watching = True
            sys.addaudithook(self._hear)

    def take(self) -> dict[str, bool]:
        """Say of each folder that Python made whether it had to be new."""
        claimed, self._claimed = self._claimed, {}
        return {os.path.realpath(path): is_claimed for path, is_claimed in claimed.items()}

    def forget(self) -> None:
        self._claimed.clear()

    def _hear(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "os.mkdir":
            path = os.path.abspath(os.fsdecode(arguments[0]))
            self._claimed[path] = self._claimed.get(path) or not _is_content(sys._getframe(1))


def _is_content(frame: FrameType) -> bool:
    package = (frame.f_globals.get("__name__") or "").partition(".")[0]
    if package not in ("os", "pathlib"):
        return package in ("tessel", "tempfile")
    is_for_parent = frame.f_back is not None and frame.f_back.f_code is frame.f_code
    return is_for_parent or bool(frame.f_locals.get("exist_ok"))
