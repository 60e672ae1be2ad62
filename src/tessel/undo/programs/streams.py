"""A program's standard output and error. They reach their sinks as it runs, and are copied."""

import atexit
import fcntl
import os
import socket
import stat
import subprocess
import sys
import termios
import threading
import tty
from contextlib import suppress
from typing import Protocol

from tessel.intercept import observer
from tessel.undo import files
from tessel.undo.programs import relay

_MOST_BYTES = 2**28


class Stream(Protocol):
    descriptor: int  #: What the program is to write to.

    def finish(self, *, has_left_processes: bool) -> bool:
        """The program has ended. Return whether the copy has all that it wrote."""


class Relay:
    """The script's line to `relay`."""

    def __init__(self) -> None:
        self._line, far = socket.socketpair()
        # The script's hooks do not take a thread of Tessel's for a reason to wait for tasks.
        thread = threading.Thread(target=_start_relay, args=[far], name="tessel-relay")
        thread.start()
        thread.join()

    def add(self, source: int, sink: int, copy: str) -> socket.socket:
        control, far = socket.socketpair()
        with far, open(copy, "wb") as file:
            socket.send_fds(self._line, [b"."], [source, sink, file.fileno(), far.fileno()])
        control.settimeout(None)  # Whatever default the script has set.
        return control


def _start_relay(line: socket.socket) -> None:
    words = [sys.executable, "-I", "-S", relay.__file__]
    libraries = {name: os.environ[name] for name in os.environ.keys() & {"LD_LIBRARY_PATH"}}
    line.setblocking(True)
    with observer.paused(), line:
        subprocess.call(
            words,
            stdin=line.fileno(),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            cwd="/",
            env=libraries,
            start_new_session=True,
        )


class Relayed:
    """A pipe or a terminal. The program gets another of the same kind."""

    def __init__(self, relay: Relay, sink: int, copy: str, *, is_scripts: bool) -> None:
        """If the script itself reads the sink, the program finds its pipe under that number."""
        source, self.descriptor = _terminal_like(sink) if os.isatty(sink) else os.pipe()
        try:
            self._control = relay.add(source, sink, copy)
        except OSError:
            os.close(self.descriptor)
            raise
        finally:
            os.close(source)
        if is_scripts:
            os.set_blocking(sink, False)
            os.dup2(self.descriptor, sink, inheritable=False)
            os.close(self.descriptor)
            self.descriptor = sink
        self._is_own, self._sink = not is_scripts, os.fstat(sink)

    def finish(self, *, has_left_processes: bool) -> bool:
        is_joined = self._is_own and has_left_processes
        if is_joined:
            self._join()
        if self._is_own:
            os.close(self.descriptor)
        try:
            return self._catch_up()
        finally:
            if not is_joined:
                self._control.close()

    def _catch_up(self) -> bool:
        self._control.send(b".", socket.MSG_NOSIGNAL)
        return self._control.recv(1) == relay.WHOLE

    def _join(self) -> None:
        """From now on the script prints this way too, or its lines could overtake theirs."""
        for number in 1, 2:
            with suppress(OSError):
                if os.path.samestat(os.fstat(number), self._sink):
                    atexit.register(self._leave, os.getpid(), number, os.dup(number))
                    os.dup2(self.descriptor, number)

    def _leave(self, process: int, number: int, old: int) -> None:
        with suppress(OSError):
            if process == os.getpid():
                self._catch_up()
                os.dup2(old, number)


def _terminal_like(sink: int) -> tuple[int, int]:
    source, terminal = os.openpty()
    modes = termios.tcgetattr(sink)
    modes[tty.OFLAG] &= ~termios.OPOST  # The real one does that.
    termios.tcsetattr(terminal, termios.TCSANOW, modes)
    termios.tcsetwinsize(terminal, termios.tcgetwinsize(sink))
    return source, terminal


class Ranged:
    """A regular file. The program adds to it, and that is read back."""

    def __init__(self, sink: int, copy: str) -> None:
        self.descriptor, self._copy = sink, copy
        # This comes first: it can make standard output's spool give way to the real one.
        self._held = open(os.open(f"/proc/self/fd/{sink}", os.O_PATH), "rb", buffering=0)  # noqa: SIM115
        self.status = os.fstat(sink)
        if not stat.S_ISREG(self.status.st_mode):
            self._held.close()
            raise OSError("it is no longer a regular file")
        is_appending = fcntl.fcntl(sink, fcntl.F_GETFL) & os.O_APPEND
        self._is_at_end = is_appending or os.lseek(sink, 0, os.SEEK_CUR) == self.status.st_size

    def finish(self, *, has_left_processes: bool) -> bool:
        with self._held, open(self._copy, "wb") as copy:
            start, end = self.status.st_size, os.fstat(self._held.fileno()).st_size
            if is_whole := bool(self._is_at_end) and 0 <= end - start <= _MOST_BYTES:
                files.copy_range(
                    f"/proc/self/fd/{self._held.fileno()}", copy.fileno(), start, end, 0
                )
        return is_whole


def is_null(status: os.stat_result) -> bool:
    return stat.S_ISCHR(status.st_mode) and status.st_rdev == os.makedev(1, 3)
