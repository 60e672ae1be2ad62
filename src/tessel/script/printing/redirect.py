"""A `sys.stdout` that is not descriptor 1, while tasks may still print to it."""

import sys
from contextlib import suppress
from typing import TYPE_CHECKING, Any

from tessel.client.link import JobStopped
from tessel.paths import hooks
from tessel.script.printing.streams import USES

if TYPE_CHECKING:
    from tessel.script.printing.output import Output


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
        if hooks.unwatched.depth or isinstance(sys.exception(), KeyboardInterrupt):
            return
        with suppress(JobStopped):  # The next call or sync says so.
            self._output.drain()
