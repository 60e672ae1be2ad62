"""Noticing that tasks have effects outside their views, where two attempts at once could collide.

Any untracked path counts, used or not, since nothing watches those. The rest is what Python's audit
events show: sockets, programs that are known to reach other machines, and temporary files whose
names `tempfile` did not make up. What compiled code does by itself is not seen.
"""

import os
import re
import socket
from collections.abc import Callable
from typing import Any
from weakref import WeakSet

from tessel.values import _audit, origin, untracked
from tessel.wire.work import SCRATCH_MARK
from tessel.worker.files import exempt

_SOCKETS = "socket.bind", "socket.connect", "socket.sendto", "socket.sendmsg"
_SIGNALS = "os.kill", "os.killpg", "signal.pthread_kill"
_MADE_UP = "tempfile.mkdtemp"
_MADE_UP_FLAGS = os.O_EXCL | os.O_NOFOLLOW  # As `tempfile` opens its files.
#: For each event, the argument that has a command, or a path that it changes.
_COMMANDS = {"subprocess.Popen": 1, "os.system": 0, "os.posix_spawn": 1}
_CHANGES = {"open": 0, "sqlite3.connect": 0, "os.rename": 1, "os.remove": 0}
_REMOTE = re.compile(
    r"(?<![\w.-])(ssh|scp|sftp|rsync|curl|wget|srun|sbatch|qsub|bsub|psql|mysql|aws|gsutil|globus"
    r"|rclone|docker|kubectl|mail|sendmail)(?![\w./-])|\b[a-z]+://"
)
_ABSOLUTE_PATH = re.compile(r"(?<![\w./-])/[\w./+@-]+")


class Effects:
    """One for a template, which its workers inherit with the connections that imports opened."""

    def __init__(self, folder: str) -> None:
        self._own = folder, os.path.realpath(folder)
        self._made_up: set[str] = set()
        self._temporary: tuple[str, ...] = ()
        self._sockets: WeakSet[socket.socket] = WeakSet()
        self._is_outward = False
        self.on_signal: Callable[[], None] = lambda: None  #: Hears before one is sent.
        _audit.install(self._hear)
        for event in *_SOCKETS, *_SIGNALS, _MADE_UP, *_COMMANDS, *_CHANGES:
            _audit.want(event)

    def begin(self) -> None:
        """Start a unit. Sending on a connection raises no event, so one that is open counts."""
        self._is_outward = bool(self._sockets) and any(s.fileno() >= 0 for s in self._sockets)
        self._made_up.clear()
        self._temporary = self._temporary or exempt.temporary_folders()

    @property
    def are_outward(self) -> bool:
        return self._is_outward or bool(untracked.paths)

    def _hear(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event in _CHANGES:
            path = arguments[_CHANGES[event]]
            flags = arguments[2] if event == "open" else os.O_RDWR
            if flags & (os.O_WRONLY | os.O_RDWR) and isinstance(path, str | bytes | os.PathLike):
                if flags & _MADE_UP_FLAGS == _MADE_UP_FLAGS:
                    self._made_up.add(os.fsdecode(path))
                self._is_outward |= self._is_shared(os.fsdecode(path))
        elif event == _MADE_UP:
            self._made_up.add(os.fsdecode(arguments[0]))
        elif event in _COMMANDS:
            command = str(arguments[_COMMANDS[event]])
            paths = _ABSOLUTE_PATH.findall(command)
            self._is_outward |= bool(_REMOTE.search(command)) or any(map(self._is_shared, paths))
        elif event in _SIGNALS:
            self.on_signal()
        elif event in _SOCKETS:
            self._is_outward = True
            if isinstance(arguments[0], socket.socket):
                self._sockets.add(arguments[0])

    def _is_shared(self, path: str) -> bool:
        """Whether it is in a temporary folder, and another attempt would use the same name."""
        if path.startswith(self._own) or SCRATCH_MARK.decode() in path:
            return False
        project = exempt.project_in(self._temporary, path)
        return (
            project is not None
            and project != exempt.project_in(self._temporary, origin.directory)
            and path not in self._temporary
            and "/__pycache__" not in path
            and self._made_up.isdisjoint(exempt.with_parents(path))
        )
