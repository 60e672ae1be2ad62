"""A `sys.stdout` that is not descriptor 1, while tasks may still print to it."""

import contextlib
import io
import os
import signal
import sys
import threading
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from tessel.script.files import hooks
from tessel.script.link import JobStopped

if TYPE_CHECKING:
    from tessel.script.printing.output import Output

#: The script may call these on the stream itself, and they need all its text.
_LAST_USES = ("getvalue", "close")
_INTERRUPT_AGAIN_SECONDS = 0.05


class Redirect:
    """Stands in for the stream, and keeps the script's writes in turn."""

    def __init__(self, output: "Output", stream: Any) -> None:
        self._output, self._stream = output, stream

    def write(self, text: str) -> int:
        if not isinstance(text, str):
            raise TypeError(f"write() argument must be str, not {type(text).__name__}")
        self._output.write_in_turn(self._stream, text)
        return len(text)

    def writelines(self, lines: Any) -> None:
        for line in lines:
            self.write(line)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)

    def __del__(self) -> None:
        if hooks.unwatched.depth or isinstance(sys.exception(), KeyboardInterrupt):
            return
        try:
            self._output.drain()
        except JobStopped:
            pass  # The next call or sync says so.
        except KeyboardInterrupt:
            # A finalizer cannot raise, so Ctrl-C has to come again once this one has returned.
            threading.Timer(_INTERRUPT_AGAIN_SECONDS, os.kill, (os.getpid(), signal.SIGINT)).start()


def guard(stream: Any, drain: Callable[[], None]) -> None:
    def after_draining(method: Callable[[], Any]) -> Callable[[], Any]:
        def call() -> Any:
            drain()
            return method()

        return call

    if isinstance(stream, io.IOBase):
        methods = {name: getattr(stream, name, None) for name in _LAST_USES}
        with contextlib.suppress(TypeError):  # It has no attributes of its own.
            vars(stream).update({n: after_draining(m) for n, m in methods.items() if m})


def unguard(stream: Any) -> None:
    """Otherwise the stream would refer to itself, and not be flushed when the script drops it."""
    for name in _LAST_USES if isinstance(stream, io.IOBase) else ():
        getattr(stream, "__dict__", {}).pop(name, None)
