"""The process that clears up after scouts, which may be killed at any moment.

When one ends, the warden kills its programs and removes its files. It kills all of them when the
script ends, and while they leave too little room on their disk. It is started with no `site`.
"""

import ctypes
import enum
import os
import resource
import selectors
import signal
import socket
from contextlib import suppress
from typing import NamedTuple

from tessel.system import detached, removal

_MAIN = f"import sys; sys.path.append(sys.argv[1]); import {__name__} as w; w.main(*sys.argv[2:])"
_PIDFD_OPEN = 434
_LOOK_SECONDS = 0.1  # At the disk's room.
_ENOUGH_ROOM_BYTES = 8 * 2**30  # Or half of what there was at the start.
_MOST_REMEMBERED = 2**16
_libc = ctypes.CDLL(None, use_errno=True)


class Order(enum.Enum):
    WATCH = "watch"  #: From a new scout, with its family, its id, and a descriptor for itself.
    KILL = "kill"
    KILL_FAMILY = "family"
    END = "end"

    def text(self, *words: object) -> bytes:
        return " ".join(map(str, (self.value, *words))).encode()


def descriptor_of(pid: int) -> int:
    """Python's own `os.pidfd_open` is missing from conda's builds."""
    if (descriptor := int(_libc.syscall(_PIDFD_OPEN, pid, 0))) < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return descriptor


def start(folder: str) -> socket.socket:
    """Return the line to it."""
    line, wardens = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    line.settimeout(None)  # The script may have set a default.
    with wardens, open(descriptor_of(os.getpid()), "rb", buffering=0) as script:
        detached.start(_MAIN, [folder], [wardens.fileno(), script.fileno()])
    return line


class _Scout(NamedTuple):
    name: str  #: Of its folder.
    family: str
    pid: int  #: It leads a process group, which its programs cannot leave.


class _Warden:
    def __init__(self, folder: str, line: socket.socket, script: int) -> None:
        self._folder, self._line, self._script = folder, line, script
        self._scouts: dict[str, _Scout] = {}
        # Scouts and families. An order may come before the scout's own first word.
        self._doomed: dict[tuple[Order, str], None] = {}
        self._is_ending = False
        self._least_room = min(self._room() // 2, _ENOUGH_ROOM_BYTES)
        self._selector = selectors.DefaultSelector()
        for each in line, script:
            self._selector.register(each, selectors.EVENT_READ)

    def run(self) -> None:
        while self._selector.get_map():
            for key, _ in self._selector.select(_LOOK_SECONDS if self._scouts else None):
                if key.data:
                    self._clear_up(key.data, key.fd)
                elif key.fd == self._script:
                    self._begin_ending()
                else:
                    self._take_order()
            if self._scouts and self._room() < self._least_room:
                self._kill(*self._scouts.values())

    def _take_order(self) -> None:
        text, descriptors, _, _ = socket.recv_fds(self._line, 256, 1)
        if not text:
            self._selector.unregister(self._line)
            return self._begin_ending()
        word, name, *rest = text.decode().split(" ")
        if (order := Order(word)) is Order.WATCH:
            return self._watch(_Scout(name, rest[0], int(rest[1])), descriptors)
        if order is Order.END:
            return self._begin_ending()
        self._doomed[order, name] = None
        if len(self._doomed) > _MOST_REMEMBERED:
            del self._doomed[next(iter(self._doomed))]
        if order is Order.KILL_FAMILY:
            self._kill(*(each for each in self._scouts.values() if each.family == name))
        elif name in self._scouts:
            self._kill(self._scouts[name])
        else:
            removal.discard_folder(f"{self._folder}/{name}")
        return None

    def _watch(self, scout: _Scout, descriptors: list[int]) -> None:
        """With too many open files, the descriptor is lost."""
        for each in descriptors:
            self._scouts[scout.name] = scout
            self._selector.register(each, selectors.EVENT_READ, scout)
        orders = (Order.KILL, scout.name), (Order.KILL_FAMILY, scout.family)
        if self._is_ending or not descriptors or any(each in self._doomed for each in orders):
            self._kill(scout)

    def _begin_ending(self) -> None:
        """A scout that starts from now on cannot report here, and so ends by itself."""
        if not self._is_ending:
            self._is_ending = True
            self._selector.unregister(self._script)
            self._line.shutdown(socket.SHUT_RD)
            self._kill(*self._scouts.values())

    def _clear_up(self, scout: _Scout, descriptor: int) -> None:
        self._kill(self._scouts.pop(scout.name))
        self._selector.unregister(descriptor)
        os.close(descriptor)
        removal.discard_folder(f"{self._folder}/{scout.name}")

    def _kill(self, *scouts: _Scout) -> None:
        for each in scouts:
            with suppress(OSError):
                os.killpg(each.pid, signal.SIGKILL)

    def _room(self) -> int:
        try:
            disk = os.statvfs(self._folder)
        except OSError:
            return 0
        return disk.f_bavail * disk.f_frsize


def main(folder: str, line: str, script: str) -> None:
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    with socket.socket(fileno=int(line)) as orders:  # The script waits for this to close.
        orders.setblocking(True)
        _Warden(folder, orders, int(script)).run()
        for _ in range(3):  # A program may write once more between its signal and its end.
            removal.discard_folder(folder)
