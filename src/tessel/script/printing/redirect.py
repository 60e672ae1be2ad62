"""A `sys.stdout` that is not descriptor 1, while tasks may still print to it."""

import sys
import threading
import weakref
from contextlib import suppress
from typing import TYPE_CHECKING, Any

from tessel.client.link import JobStopped
from tessel.paths import hooks
from tessel.script.printing.streams import USES

if TYPE_CHECKING:
    from tessel.script.printing.output import Output

_dropped: list["Redirect"] = []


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
        if name in USES:
            self._output.before_use()
        return getattr(self._stream, name)

    def __del__(self) -> None:
        try:
            if not (hooks.unwatched.depth or isinstance(sys.exception(), KeyboardInterrupt)):
                with suppress(JobStopped):  # The next call or sync says so.
                    self._output.drain()
        finally:
            self._outlast_prints()

    def _outlast_prints(self) -> None:
        """`print` only borrows `sys.stdout`, so another thread may still be using this."""
        others = sys._current_frames().keys() - {threading.get_ident()}
        others -= {each.ident for each in threading.enumerate() if each.name.startswith("tessel")}
        if not others:
            return _dropped.clear()
        with suppress(TypeError):  # The stream must still be closed when the script drops it.
            self._stream = weakref.proxy(self._stream)
        return _dropped.append(self)
