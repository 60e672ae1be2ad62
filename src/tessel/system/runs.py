"""The process behind a run, by which a paused script is told from one that has gone."""

import os
import socket
from pathlib import Path

import msgspec

_STATE, _START = 0, 19  # Fields of a process's `stat`, after its name.


class Runner(msgspec.Struct, array_like=True, gc=False, frozen=True):
    machine: str
    pid: int
    started: bytes  #: Tells it from a later process with that number.

    @classmethod
    def ourselves(cls) -> "Runner":
        return cls(socket.gethostname(), os.getpid(), _started(os.getpid()))

    def may_be_alive(self) -> bool:
        return self.machine != socket.gethostname() or _started(self.pid) == self.started


def _started(pid: int) -> bytes:
    try:
        fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b") ")[2].split()
    except OSError:
        return b""
    return b"" if fields[_STATE] == b"Z" else fields[_START]
