"""Holding back the standard error of a run that may get a second go.

It goes through a process of its own, which is this file. So the text outlasts a crash of the
script, and programs that have inherited the descriptor are heard for as long as they live.
"""

import os
import select
import socket
import subprocess
import sys
from contextlib import suppress
from posix import dup, dup2  # Those in `os` are watched.

_HOLDING, _SHOW, _DROP, _DONE = b"h", b"s", b"d", b"."
_NOTICE = b"tessel: "  # No line of the script's, and a second go may not give it.
_CHUNK_BYTES = 1 << 20  # No pipe holds more.


class HeldErrors:
    def __init__(self) -> None:
        self._orders, theirs = socket.socketpair()
        reader, writer = os.pipe()
        with theirs, open(reader, "rb") as text:
            shell = ["/bin/sh", "-c", 'trap "" HUP INT TERM; exec 3<&0; "$@" <&3 &', "sh"]
            command = [*shell, sys.executable, "-IS", __file__]
            subprocess.run(command, stdin=text, stdout=theirs.fileno(), start_new_session=True)
        self._real, self._pipe = dup(2), os.fstat(writer)
        dup2(writer, 2)
        os.close(writer)
        os.register_at_fork(after_in_child=self._orders.close)

    def has_any(self) -> bool:
        return bool(_ready([self._orders.fileno()], 0))

    def end(self, *, is_shown: bool) -> None:
        with self._orders, suppress(OSError):
            self._orders.send(_SHOW if is_shown else _DROP, socket.MSG_NOSIGNAL)
            while self._orders.recv(1) == _HOLDING:
                pass
        with suppress(OSError):  # The script may have closed it, or pointed it elsewhere.
            if not is_shown or os.path.samestat(os.fstat(2), self._pipe):
                dup2(self._real, 2)
            os.close(self._real)


def _ready(descriptors: list[int], milliseconds: int | None) -> list[int]:
    poll = select.poll()
    for each in descriptors:
        poll.register(each, select.POLLIN)
    return [each for each, _ in poll.poll(milliseconds)]


def _show(data: bytes) -> None:
    while data:
        select.select([], [2], [])
        with suppress(BlockingIOError):
            data = data[os.write(2, data) :]


def _relay(text: int = 0, orders: int = 1) -> None:
    held, sources, ready, order = bytearray(), [text, orders], list[int](), _SHOW
    with suppress(ConnectionError):  # The script has died.
        while orders not in ready:
            if text not in (ready := _ready(sources, None)):
                continue
            if not (data := os.read(text, _CHUNK_BYTES)):
                sources.remove(text)
            had_any = bool(held)
            for line in data.splitlines(keepends=True):
                _show(line) if line.startswith(_NOTICE) else held.extend(line)
            if held and not had_any:
                os.write(orders, _HOLDING)
        order = os.read(orders, 1)
    if _ready([text], 0):
        held += os.read(text, _CHUNK_BYTES)
    if order != _DROP:
        _show(bytes(held))
    with suppress(ConnectionError):
        os.write(orders, _DONE)
    while data := os.read(text, _CHUNK_BYTES):
        _show(data)


if __name__ == "__main__":
    _relay()
