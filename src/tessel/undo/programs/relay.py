"""A process that passes programs' output on, and keeps a copy. It imports nothing of Tessel.

It is no thread of the script, since a program may go on printing when that has ended. Each stream
comes as four descriptors: its source, its sink, its copy, and a socket. A byte on that socket says
that the program has ended. The answer says whether the copy is whole. Each later byte is answered
once all that came before it has been passed on.
"""

import os
import select
import signal
import socket
import termios
import threading
from contextlib import suppress

WHOLE, CUT = b"+", b"-"
_CHUNK_BYTES = 2**16
_MOST_UNREAD_CHUNKS = 1024  # With more, something is still printing.
_MOST_COPIED_BYTES = 2**28
_OUTPUT_MODES = 1  # Among a terminal's attributes.


class _Stream:
    def __init__(self, source: int, sink: int, copy: int, control: int) -> None:
        self._source, self._sink, self._copy, self._control = source, sink, copy, control
        self._due, self._copied = bytearray(), 0
        self._is_whole, self._has_ended, self._has_line = True, False, True
        self._modes = termios.tcgetattr(source) if os.isatty(source) else None
        os.set_blocking(source, False)

    def run(self) -> None:
        is_asked = False
        while not (is_asked and self._has_ended):
            waits = select.poll()
            if self._has_line:
                waits.register(self._control, select.POLLIN)
            if self._sink >= 0:
                waits.register(self._sink, select.POLLOUT if self._due else 0)
                if not self._due:
                    waits.register(self._source, select.POLLIN)
            ready = dict(waits.poll())
            if self._control in ready:
                is_asked = True
                self._has_line = False
                with suppress(OSError):
                    self._has_line = bool(os.read(self._control, 1))
                self._answer()
            elif self._source in ready:
                self._read()
            elif self._due:
                self._write()
            else:
                self._is_whole = False  # Its reader has gone.
                self._close()
        os.close(self._copy)
        os.close(self._control)

    def _read(self) -> bool:
        """Return whether there may be more at once."""
        try:
            data = os.read(self._source, _CHUNK_BYTES)
        except BlockingIOError:
            return False
        except OSError:  # This is how a terminal ends.
            data = b""
        self._due += data
        self._copied += len(data)
        try:
            self._is_whole &= self._copied <= _MOST_COPIED_BYTES
            self._is_whole = self._is_whole and os.write(self._copy, data) == len(data)
        except OSError:
            self._is_whole = False
        self._pass_modes_on()
        if not (data or self._due):
            self._close()
        return bool(data)

    def _write(self) -> None:
        try:
            del self._due[: os.write(self._sink, self._due)]
        except BlockingIOError:
            pass
        except OSError:
            self._is_whole = False
            self._close()

    def _answer(self) -> None:
        """The script's own pipes do not block, and it may read those later. Others come first."""
        for _ in range(_MOST_UNREAD_CHUNKS):
            if self._has_ended or not self._read():
                break
        has_writers = not self._has_ended and not _has_hung_up(self._source)
        while self._due and os.get_blocking(self._sink):
            self._write()
        with suppress(OSError):
            os.write(self._control, WHOLE if self._is_whole and not has_writers else CUT)

    def _pass_modes_on(self) -> None:
        """A full-screen program sets the keyboard's modes through its output."""
        with suppress(termios.error):
            if self._modes and (modes := termios.tcgetattr(self._source)) != self._modes:
                self._modes = list(modes)
                modes[_OUTPUT_MODES] = termios.tcgetattr(self._sink)[_OUTPUT_MODES]
                termios.tcsetattr(self._sink, termios.TCSANOW, modes)

    def _close(self) -> None:
        os.close(self._source)
        os.close(self._sink)
        self._source = self._sink = -1
        self._has_ended = True
        self._due.clear()


def _has_hung_up(source: int) -> bool:
    waits = select.poll()
    waits.register(source, select.POLLIN)
    return [events for _, events in waits.poll(0)] == [select.POLLHUP]


def main() -> None:
    if os.fork():  # So the script's own `os.wait` never meets it.
        os._exit(0)
    for name in "INT", "TERM", "HUP", "USR1", "USR2":  # A program may print as it handles them.
        signal.signal(signal.Signals[f"SIG{name}"], signal.SIG_IGN)
    script = socket.socket(fileno=0)
    while descriptors := socket.recv_fds(script, 1, 4)[1]:
        threading.Thread(target=_Stream(*descriptors).run).start()


if __name__ == "__main__":
    main()
