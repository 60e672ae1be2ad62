"""What Python does for objects at their end, where Tessel has to do it or to hold it back.

In a worker, `__del__` must not run for a copy of an object that lives on. Copies of arguments and
results die between tasks. What dies while the user's code is running is the task's own.
"""

import gc
import io
import sys
from collections.abc import Callable
from contextlib import suppress
from types import FrameType
from typing import Any

from tessel.values.modules import is_user_file

_BUFFERED = io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom


def flush_open_files() -> None:
    for item in gc.get_objects():
        if issubclass(type(item), _BUFFERED):
            with suppress(OSError, ValueError):
                item.flush()


class Finalizer:
    def __init__(self, function: Any) -> None:
        self.function = function

    def __get__(self, instance: object, owner: type) -> Callable[..., Any]:
        method: Callable[..., Any] = self.function.__get__(instance, owner)
        frame: FrameType | None = sys._getframe().f_back
        while frame is not None and not is_user_file(frame.f_code.co_filename):
            frame = frame.f_back
        return method if frame is not None or instance is None else lambda: None
